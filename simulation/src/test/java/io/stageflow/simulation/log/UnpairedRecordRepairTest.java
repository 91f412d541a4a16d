package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 1 loses its segment, with a record whose append to node 2 had failed. The other disks are intact. */
class UnpairedRecordRepairTest {
    private static final int BODY_COUNT = 10;

    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    void repairTakesTheRecordFromAnotherPair() {
        cluster.machines.getMachine(2).kill();
        cluster.sendRequests(1, List.of("a"), BODY_COUNT, 1_000);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.machines.getMachine(1).kill();
        cluster.machines.getMachine(1).getDisk().destroyFile("log/00000001.segment");
        cluster.machines.getMachine(1).start();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.machines.getMachine(2).start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(30));

        cluster.assertReadable(cluster.awaitElements("a", BODY_COUNT));
        assertThat(List.of(0, 2))
                .map(nodeId -> cluster.machines.getMachine(nodeId).getProcess().sumMetric("log_corrupt_batches"))
                .as("corrupt batches on intact disks")
                .containsOnly(0.0);
        double corruptBatchCount = cluster.machines.sumMetric("log_corrupt_batches");
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(cluster.machines.sumMetric("log_corrupt_batches"))
                .as("corrupt batches after the repair")
                .isEqualTo(corruptBatchCount);
    }
}
