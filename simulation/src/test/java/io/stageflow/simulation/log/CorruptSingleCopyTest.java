package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer dies with the only copy of an unacknowledged record, and its disk damages that copy. */
class CorruptSingleCopyTest {
    private static final Duration ERASURE_PERIOD = Duration.ofMinutes(2);
    private static final int TAIL_SIZE_BYTES = 50_000;

    private final LogCluster cluster = new LogCluster(1, 3);
    private final SimulatedMachine<ClusterNode<Integer>> writer = cluster.machines.getMachine(0);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void erasesTheRecordAndReportsNoCorruptionOnIntactDisks(int chunkCount) {
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(ERASURE_PERIOD));
        cluster.sendRequests(0, List.of("a"), 1, 1000);
        storeCorruptRecord(chunkCount * Body.CHUNK_SIZE_BYTES + TAIL_SIZE_BYTES);

        writer.start();
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(List.of(1, 2))
                .map(nodeId -> cluster.machines.getMachine(nodeId).getProcess().sumMetric("log_corrupt_batches"))
                .as("corrupt batches on intact disks")
                .containsOnly(0.0);
        assertThat(cluster.getTotalLogSizeBytes()).isLessThan(TAIL_SIZE_BYTES);
        assertThat(writer.getProcess().sumMetric("log_corrupt_batches")).isPositive();
        assertThat(cluster.awaitElements("a", 1)).hasSize(1);
        cluster.assertTwoCopies(cluster.awaitElements("a", 1));
    }

    private void storeCorruptRecord(int sizeBytes) {
        Upload<Integer> upload =
                cluster.uploadBody(0, writer.getNode().getSource().openSession(), sizeBytes);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        long startOffset = cluster.getLogSizeBytes(0);
        cluster.machines.getNetwork().setNodeIsolated(0, true);
        var reply = cluster.startCall(0, _ -> upload.commit(List.of("a"), 1));
        cluster.simulation.advanceTime(Duration.ofMillis(100));
        assertThat(reply).isNotDone();
        writer.kill();
        cluster.machines.getNetwork().setNodeIsolated(0, false);

        long endOffset = cluster.getLogSizeBytes(0);
        assertThat(endOffset).isGreaterThan(startOffset + TAIL_SIZE_BYTES);
        // A hedged append has stored the record for a second pair.
        for (long offset = startOffset + TAIL_SIZE_BYTES / 2; offset < endOffset; offset += TAIL_SIZE_BYTES) {
            writer.getDisk().flipBit("log/00000001.segment", offset);
        }
    }
}
