package io.stageflow.simulation.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.scheduler.Priority;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReleasedBodyTest {
    private final LedgerCluster cluster = new LedgerCluster();

    @Test
    void reclaimsAReleasedBodyOnlyAfterItsOutputIsProcessed() {
        cluster.isExportFailing = true;
        cluster.sendAmounts(1, 2, 3);
        cluster.simulation.advanceTime(Duration.ofSeconds(90));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.restartNode(nodeId, new LedgerStage());
        }

        cluster.isExportFailing = false;
        cluster.simulation.advanceTime(Duration.ofSeconds(90));

        assertThat(cluster.listExportedAmounts()).containsExactly(1, 2, 3);
        assertThat(cluster.exportedOutputs.values()).noneMatch(this::isBodyReadable);
    }

    private boolean isBodyReadable(KeyedOutput output) {
        return cluster.runCall(node ->
                node.getBodyReader().openBody(output.body(), Priority.ACCEPTED).handle((body, _) -> body != null));
    }
}
