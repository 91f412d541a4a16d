package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.LoginLimits.ACCOUNT_BURST_COUNT;
import static io.stageflow.mail.imap.LoginLimits.CLIENT_BURST_COUNT;
import static io.stageflow.mail.imap.LoginLimits.PAIR_BURST_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicInteger checkCount = new AtomicInteger();
    private final Node node = new Node();

    @Test
    void countsConcurrentAttempts() {
        runConcurrently(_ -> node.tryLogin(0, "bob", false));
        assertThat(checkCount.getAndSet(0)).isEqualTo(PAIR_BURST_COUNT);
        runConcurrently(
                index -> node.tryLogin(index, index % 2 == 0 ? "Ann@bücher.test" : "ann@xn--bcher-kva.test", false));
        assertThat(checkCount.getAndSet(0)).isEqualTo(ACCOUNT_BURST_COUNT);
        runConcurrently(index -> node.tryLogin(1000, "user" + index, false));
        assertThat(checkCount).hasValueLessThan(CLIENT_BURST_COUNT + LoginThrottle.MAX_CONCURRENT_ATTEMPT_COUNT);
        assertThat(runConcurrently(_ -> node.tryLogin(1001, "carol", true))).containsOnly(true);
    }

    @Test
    void keepsASharedHostUsable() {
        runConcurrently(index -> node.tryLogin(0, "outdated" + index % 5, false));
        for (int index = 0; index < 1000; index++) {
            node.tryLogin(0, "mistyped" + index, false);
            assertThat(node.tryLogin(0, "user" + index, true)).isTrue();
        }
        runConcurrently(index -> node.tryLogin(0, "guessed" + index, false));
        assertThat(node.tryLogin(0, "user0", true)).isTrue();
        assertThat(node.tryLogin(0, "outdated0", true)).isFalse();
        nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
        assertThat(node.tryLogin(0, "outdated0", true)).isTrue();
    }

    @Test
    void limitsAnAccountAcrossNodesExceptForItsKnownClients() {
        List<Node> nodes = List.of(node, new Node(), new Node());
        assertThat(node.tryLogin(1000, "ann", true)).isTrue();
        checkCount.set(0);
        for (int index = 1; index < 200; index++) {
            nodes.get(index % 3).tryLogin(index, "ann", false);
            for (int hop = index; hop < index + 3; hop++) {
                nodes.get(hop % 3).runtime.sendStateTo(nodes.get((hop + 1) % 3).runtime);
            }
        }
        assertThat(checkCount).hasValue(ACCOUNT_BURST_COUNT);
        assertThat(nodes).allMatch(member -> member.tryLogin(1000, "ann", true));
    }

    private static List<Boolean> runConcurrently(Function<Integer, Boolean> attempt) {
        return IntStream.range(0, 300)
                .boxed()
                .gather(Gatherers.mapConcurrent(300, attempt))
                .toList();
    }

    private final class Node {
        final InMemoryRuntime<Delivery> runtime =
                new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                        .addKeyedStage("mailbox-write", new MailboxStage()));
        final LoginThrottle throttle = new LoginThrottle(runtime, nowNanos::get);

        boolean tryLogin(int clientIndex, String userName, boolean isCorrect) {
            InetAddress address = InetAddress.ofLiteral("127.0.%d.%d".formatted(clientIndex / 256, clientIndex % 256));
            try {
                return throttle.runAttempt(address, userName, () -> {
                            checkCount.incrementAndGet();
                            LockSupport.parkNanos(50_000);
                            return Optional.of(userName).filter(_ -> isCorrect);
                        })
                        .isPresent();
            } catch (ImapException _) {
                return false;
            }
        }
    }
}
