package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.testing.InMemorySource;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.smtp.SmtpFixture;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SenderAdmissionTest {
    private static final String GOOD = "192.0.2.1";
    private static final String SPAM = "198.51.100.1";
    private static final String RELAY = "2001:db8::1";

    private final InMemorySource<Envelope> source = SmtpFixture.createRuntime().getSource();
    private long nowNanos;
    private final SenderRegistry registry =
            new SenderRegistry(List.of(IpRange.parseRange(RELAY)), () -> Instant.EPOCH.plusNanos(nowNanos));
    private final SenderAdmission admission = new SenderAdmission(registry, source, 1000, () -> nowNanos);
    private int unknownCount;

    SenderAdmissionTest() {
        IntStream.range(0, 3).forEach(_ -> registry.recordVerdict(IpRange.parseRange(GOOD), false));
        registry.recordVerdict(IpRange.parseRange(SPAM), true);
        registry.recordVerdict(IpRange.parseRange(SPAM), true);
    }

    @Test
    void refusesSpamFirstAndNobodyWhileThereIsCapacity() {
        assertThat(listAdmitted(0.4)).containsExactly(SPAM, "10.0.0.1", GOOD, RELAY);
        assertThat(listAdmitted(0.8)).containsExactly("10.0.0.1", GOOD, RELAY);
        assertThat(listAdmitted(1)).containsExactly(GOOD, RELAY);
        assertThat(listAdmitted(2)).containsExactly(RELAY);
        assertThat(listAdmitted(Double.POSITIVE_INFINITY)).isEmpty();
        assertThat(registry.listSenders(1))
                .containsExactly(new SenderRegistry.Report(SPAM, SenderClass.SPAM, 0, 2, 0, 4));
    }

    @Test
    void guaranteesUnknownSendersAShare() {
        source.setLoad(1.99);
        assertThat(countAdmitted(6400, this::createUnknownAddress)).isEqualTo(100);
    }

    @Test
    void raisesThePriorityOfAReturningSenderWithItsWaitUntilASpamVerdict() {
        assertThat(listAdmitted(1.2)).doesNotContain("10.0.0.1");
        nowNanos += 30_000_000_000L;
        assertThat(listAdmitted(1.2)).doesNotContain("10.0.0.1");
        nowNanos += 30_000_000_000L;
        assertThat(listAdmitted(1.2)).containsExactly("10.0.0.1", GOOD, RELAY);
        assertThat(listAdmitted(1.99)).doesNotContain("10.0.0.1");
        nowNanos += 900_000_000_000L;
        assertThat(listAdmitted(1.99)).contains("10.0.0.1");
        registry.recordVerdict(IpRange.parseRange("10.0.0.1"), true);
        assertThat(listAdmitted(0.8)).doesNotContain("10.0.0.1");
    }

    @Test
    void keepsThePriorityOfAConnectionUntilItsSenderSendsSpam() {
        SenderAdmission.Permit good = openConnection(GOOD).orElseThrow();
        source.setLoad(2.2);
        List<Boolean> outcomes = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            outcomes.add(sendMessage(good));
            registry.recordVerdict(IpRange.parseRange(GOOD), true);
        }
        assertThat(outcomes).containsExactly(true, true, true, true, true, true, false, false);
    }

    @Test
    void ignoresTheSpamOfARelayWithMostOfTheConnections() {
        assertThat(countAdmitted(20, () -> SPAM)).isEqualTo(20);
        assertThat(listAdmitted(0.8)).contains(SPAM);
        assertThat(countAdmitted(30, this::createUnknownAddress)).isEqualTo(30);
        assertThat(listAdmitted(0.8)).doesNotContain(SPAM);
    }

    @Test
    void countsFailedCommandsOnlyOnAConnectionWithoutAMessage() {
        for (boolean sendsMessage : List.of(true, false)) {
            SenderAdmission.Permit permit = openConnection("10.0.0.1").orElseThrow();
            permit.recordFailedCommand();
            assertThat(!sendsMessage || sendMessage(permit)).isTrue();
            permit.releaseConnection();
            assertThat(registry.describeSender(IpRange.parseRange("10.0.0.1")).spamCount())
                    .isEqualTo(sendsMessage ? 0 : 1);
        }
    }

    @Test
    void refusesASenderAboveItsShareBeforeItsPeers() {
        SenderAdmission.Permit heavy = openConnection("10.9.0.1").orElseThrow();
        assertThat(sendMessage(heavy)).isTrue();
        assertThat(countAdmitted(50, () -> "10.9.0.1") + countAdmitted(50, () -> RELAY))
                .isEqualTo(100);
        source.setLoad(0.9);
        assertThat(openConnection("10.9.0.1")).isEmpty();
        assertThat(sendMessage(openConnection("10.9.0.2").orElseThrow())).isTrue();
        source.setLoad(1.2);
        assertThat(sendMessage(heavy)).isFalse();
        source.setLoad(2.49);
        assertThat(openConnection(RELAY)).isPresent();
    }

    @Test
    void keepsConnectionsForOtherAndForGoodSenders() {
        assertThat(countAdmitted(1000, () -> "10.9.0.1")).isEqualTo(500);
        assertThat(countAdmitted(1000, this::createUnknownAddress)).isEqualTo(350);
        assertThat(openConnection(GOOD).orElseThrow().getStallTimeoutSeconds()).isEqualTo(3);
        assertThat(countAdmitted(1000, () -> RELAY)).isEqualTo(149);
    }

    @Test
    void refusesStallingSendersWhileBodyMemoryIsScarce() {
        SenderAdmission.Permit stalled = openConnection("10.0.0.1").orElseThrow();
        stalled.reportMisuse();
        stalled.reportMisuse();
        stalled.reportMemoryPressure();
        assertThat(listAdmitted(0)).containsExactly(GOOD, RELAY);
        assertThat(openConnection("10.0.1.2")).isPresent();
        nowNanos += 3_000_000_000L;
        assertThat(listAdmitted(0)).hasSize(4);
    }

    @Test
    void refusesASurgingSenderBeforeSpamUntilItsSurgeHasDecayed() {
        recordOrdinaryMail();
        recordMessages(GOOD, 500, 1);
        assertThat(listAdmitted(0.4)).contains(SPAM, RELAY).doesNotContain(GOOD);
        assertThat(listAdmitted(0.1)).contains(GOOD);
        nowNanos += 30_000_000_000L;
        assertThat(listAdmitted(1.5)).contains(GOOD);
    }

    @Test
    void countsRecipientsTowardASendersSurge() {
        recordOrdinaryMail();
        recordMessages(GOOD, 5, 1);
        assertThat(listAdmitted(0.4)).contains(GOOD);
        recordMessages(GOOD, 5, 1000);
        assertThat(listAdmitted(0.4)).doesNotContain(GOOD);
    }

    @Test
    void keepsThePriorityOfASenderThatUsuallyHasMostOfTheMail() {
        recordMessages(GOOD, 50_000, 1);
        recordOrdinaryMail();
        recordMessages(GOOD, 5000, 1);
        assertThat(listAdmitted(1.5)).contains(GOOD);
    }

    @Test
    void admitsLongListsOnlyWithSpareCapacityOrFromTrustedSenders() {
        SenderAdmission.Permit good = openConnection(GOOD).orElseThrow();
        SenderAdmission.Permit relay = openConnection(RELAY).orElseThrow();
        assertThat(sendMessage(good) && sendMessage(relay)).isTrue();
        assertThat(good.admitLongList()).isTrue();
        source.setLoad(0.4);
        assertThat(good.admitLongList()).isFalse();
        assertThat(relay.admitLongList()).isTrue();
    }

    /** An hour's mail from 500 senders, which has ended a minute ago. */
    private void recordOrdinaryMail() {
        IntStream.range(0, 500).forEach(_ -> recordMessages(createUnknownAddress(), 100, 1));
        nowNanos += 60_000_000_000L;
    }

    private void recordMessages(String address, int messageCount, int mailboxCount) {
        source.setLoad(0);
        SenderAdmission.Permit permit = openConnection(address).orElseThrow();
        IntStream.range(0, messageCount).forEach(_ -> permit.recordCommit(mailboxCount));
        permit.releaseConnection();
    }

    private String createUnknownAddress() {
        return "2001:db8:1:%x::1".formatted(++unknownCount);
    }

    private long countAdmitted(int attemptCount, Supplier<String> addresses) {
        return Stream.generate(addresses)
                .limit(attemptCount)
                .map(this::openConnection)
                .filter(Optional::isPresent)
                .count();
    }

    private List<String> listAdmitted(double load) {
        source.setLoad(load);
        List<String> admitted = new ArrayList<>();
        for (String address : List.of(SPAM, "10.0.0.1", GOOD, RELAY)) {
            openConnection(address).ifPresent(permit -> {
                admitted.add(address);
                permit.releaseConnection();
            });
        }
        return admitted;
    }

    private boolean sendMessage(SenderAdmission.Permit permit) {
        boolean isAdmitted = permit.admitMessage(source.openSession(), 0) instanceof Admission.Admitted;
        if (isAdmitted) {
            permit.recordCommit(1);
        }
        return isAdmitted;
    }

    private Optional<SenderAdmission.Permit> openConnection(String address) {
        IpRange range = IpRange.parseRange(address);
        return admission.admitConnection(range.high(), range.low()) instanceof SenderAdmission.Permit permit
                ? Optional.of(permit)
                : Optional.empty();
    }
}
