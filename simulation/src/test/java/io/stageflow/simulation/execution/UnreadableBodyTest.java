package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A stateless stage cannot read the body of request 1. */
class UnreadableBodyTest {
    private final StageCluster cluster = new StageCluster(3);
    private final SourceSession<Integer> session = cluster.openSession(0);

    static Stream<RuntimeException> listPermanentFailures() {
        return Stream.of(new BodyReclaimedException("reclaimed"), new RecordLostException("lost", false));
    }

    static Stream<RuntimeException> listTemporaryFailures() {
        return Stream.of(
                new UnavailableException("no copy answers"),
                new CompletionException(new UnavailableException("no copy answers")));
    }

    @ParameterizedTest
    @MethodSource("listPermanentFailures")
    void permanentFailureTakesFallbackAtWriter(RuntimeException failure) {
        failFirstRequest(failure);
        cluster.sendRequest(session, 1);
        cluster.sendRequest(session, 2);
        cluster.awaitItemCount(2);
        assertThat(cluster.appliedItems).containsExactly(-1, 2);
    }

    @ParameterizedTest
    @MethodSource("listPermanentFailures")
    void permanentFailureTakesFallbackInTakeover(RuntimeException failure) {
        failFirstRequest(new UnavailableException("no copy answers"));
        cluster.sendRequest(session, 1);
        cluster.sendRequest(session, 2);
        cluster.machines.getMachine(0).kill();
        failFirstRequest(failure);
        cluster.machines.getMachine(0).start();
        cluster.awaitItemCount(2);
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        assertThat(cluster.appliedItems).containsExactly(-1, 2);
        assertThat(cluster.machines.sumMetric("takeover_unsealed_streams")).isZero();
    }

    @ParameterizedTest
    @MethodSource("listTemporaryFailures")
    void temporaryFailureTakesNoFallback(RuntimeException failure) {
        failFirstRequest(failure);
        cluster.sendRequest(session, 1);
        cluster.sendRequest(session, 2);
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
        cluster.work = (_, _) -> {};
        cluster.awaitItemCount(2);
        assertThat(cluster.appliedItems).containsExactly(1, 2);
    }

    @Test
    void requestThatTakeoverFinishedBlocksNoLaterRequest() {
        failFirstRequest(new UnavailableException("no copy answers"));
        cluster.sendRequest(session, 1);
        cluster.machines.getMachine(0).pause();
        cluster.simulation.advanceTime(Duration.ofMillis(200));
        cluster.work = (_, _) -> {};
        cluster.awaitItemCount(1);
        failFirstRequest(new UnavailableException("no copy answers"));
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.machines.getMachine(0).resume();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));

        cluster.sendRequest(session, 2);
        cluster.awaitItemCount(2);
        cluster.simulation.advanceTime(Duration.ofSeconds(2));

        assertThat(cluster.appliedItems).containsExactly(1, 2);
        assertThat(cluster.machines.sumMetric("source_undelivered_requests")).isZero();
        assertThat(cluster.machines.sumMetric("stage_fallback_items")).isZero();
    }

    private void failFirstRequest(RuntimeException failure) {
        cluster.work = (_, requestId) -> {
            if (requestId == 1) {
                throw failure;
            }
        };
    }
}
