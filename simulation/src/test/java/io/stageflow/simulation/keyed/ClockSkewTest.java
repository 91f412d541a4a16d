package io.stageflow.simulation.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.Upload;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClockSkewTest {
    private final LedgerCluster cluster = new LedgerCluster();

    @Test
    void clockOfAnotherNodeExpiresNoIdempotencyKey() {
        sendAmount(0, "first", 100);
        sendAmount(0, "first", 100);
        assertThat(cluster.readBalances()).containsExactly(100, 100, 100);

        cluster.machines.getMachine(1).shiftWallClock(TrackingOptions.IDEMPOTENCY_PERIOD);
        sendAmount(1, "second", 1);
        sendAmount(0, "first", 100);

        assertThat(cluster.readBalances())
                .as("balances after the repeated request")
                .containsExactly(101, 101, 101);
    }

    @Test
    void idempotencyKeyFromANodeWhoseClockIsBehindDoesNotExpireEarly() {
        cluster.machines.getMachine(0).shiftWallClock(TrackingOptions.IDEMPOTENCY_PERIOD.negated());
        sendAmount(0, "first", 100);
        sendAmount(1, "second", 1);
        sendAmount(1, "first", 100);

        assertThat(cluster.readBalances()).containsExactly(101, 101, 101);
    }

    private void sendAmount(int nodeId, String idempotencyKey, int amount) {
        SourceSession<Integer> session =
                cluster.machines.getNode(nodeId).getSource().openSession();
        Upload<Integer> upload = ((Admission.Admitted<Integer>) session.admitRequest(0, 1)).upload();
        cluster.simulation.awaitResult(
                upload.commitTracked(LedgerCluster.KEY, amount, new TrackingOptions(idempotencyKey, amount, false)));
        cluster.simulation.advanceTime(Duration.ofSeconds(2));
    }
}
