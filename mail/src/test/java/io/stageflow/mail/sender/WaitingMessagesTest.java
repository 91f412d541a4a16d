package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.testing.InMemorySource;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.smtp.SmtpFixture;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingMessagesTest {
    private static final String GOOD = "192.0.2.1";
    private static final String UNKNOWN = "10.0.0.1";
    private static final String RELAY = "2001:db8::1";
    /** Above the priority of a good sender's first message, and below that of a relay's. */
    private static final double FULL_LOAD = 3.2;

    private final InMemorySource<Envelope> source = SmtpFixture.createRuntime().getSource();
    private final SenderRegistry registry =
            new SenderRegistry(List.of(IpRange.parseRange(RELAY)), InstantSource.system());
    private long nowNanos;
    private final SenderAdmission admission = new SenderAdmission(registry, source, 1000, () -> nowNanos);
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final WaitingMessages waitingMessages =
            new WaitingMessages(source, () -> nowNanos, (_, task) -> timers.add(task));
    private final List<String> releasedNames = new ArrayList<>();

    WaitingMessagesTest() {
        IntStream.range(0, 3).forEach(_ -> registry.recordVerdict(IpRange.parseRange(GOOD), false));
    }

    @Test
    void releasesOneMessagePerFreeSlotInArrivalOrder() {
        sendMail("first", GOOD, FULL_LOAD);
        sendMail("second", GOOD, FULL_LOAD);
        sendMail("late", GOOD, 0);
        assertThat(releasedNames).isEmpty();

        timers.remove().run();
        assertThat(releasedNames).containsExactly("first");
        for (int index = 0; index < 2; index++) {
            source.setLoad(0);
            timers.remove().run();
        }
        assertThat(releasedNames).containsExactly("first", "second", "late");
        assertThat(timers).isEmpty();
    }

    @Test
    void holdsNeitherAHigherPriorityNorASenderWithoutAGoodHistory() {
        sendMail("good", GOOD, FULL_LOAD);
        sendMail("relay", RELAY, FULL_LOAD);
        sendMail("unknown", UNKNOWN, FULL_LOAD);
        assertThat(releasedNames).containsExactly("relay", "unknown");
    }

    @Test
    void endsTheWaitAfterTheTimeout() {
        sendMail("good", GOOD, FULL_LOAD);
        nowNanos += WaitingMessages.TIMEOUT.toNanos() - 1;
        timers.remove().run();
        assertThat(releasedNames).isEmpty();
        nowNanos++;
        timers.remove().run();
        assertThat(releasedNames).containsExactly("good");
    }

    @Test
    void holdsNothingWhileTheSourceIsClosed() {
        sendMail("good", GOOD, Double.POSITIVE_INFINITY);
        assertThat(releasedNames).containsExactly("good");
    }

    @Test
    void delaysAConnectionOfASurgeBehindNewOnesUntilTheYieldTimeout() {
        IpRange address = IpRange.parseRange(GOOD);
        var permit = (SenderAdmission.Permit) admission.admitConnection(address.high(), address.low());
        source.setLoad(FULL_LOAD);
        for (int attempt = 0; attempt < 2005; attempt++) {
            nowNanos += attempt < 2000 ? 1_000_000 : 100_000_000;
            IpRange sender = attempt % 100 == 0 ? address : IpRange.parseRange(UNKNOWN);
            var _ = admission.admitConnection(sender.high(), sender.low());
        }
        source.setLoad(1);
        waitingMessages.awaitTurn(permit, () -> releasedNames.add("old"));
        sendMail("new", GOOD, 1);
        source.setLoad(1);
        nowNanos += WaitingMessages.YIELD_TIMEOUT.toNanos() - 1;
        timers.remove().run();
        assertThat(releasedNames).containsExactly("new");
        nowNanos++;
        timers.remove().run();
        assertThat(releasedNames).containsExactly("new", "old");
    }

    /** Opens a connection to an idle node, and sends MAIL at {@code load}. A released message fills the window. */
    private void sendMail(String name, String sender, double load) {
        IpRange address = IpRange.parseRange(sender);
        source.setLoad(0);
        var permit = (SenderAdmission.Permit) admission.admitConnection(address.high(), address.low());
        source.setLoad(load);
        waitingMessages.awaitTurn(permit, () -> {
            releasedNames.add(name);
            source.setLoad(FULL_LOAD);
        });
    }
}
