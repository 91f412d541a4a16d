package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CopySweepTest {
    private static final Duration ERASURE_PERIOD = Duration.ofMinutes(2);

    private final LogCluster cluster = new LogCluster(1, 3);
    private final SimulatedMachine<ClusterNode<Integer>> writer = cluster.machines.getMachine(0);

    @BeforeEach
    void setErasurePeriod() {
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(ERASURE_PERIOD));
    }

    @Test
    void erasesAHedgedCopyThatItsWriterDidNotDiscard() {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.machines.getMachine(nodeId).setDiskStalled(true);
            cluster.sendRequests(nodeId, List.of("a"), 1, 1000);
            cluster.machines.getMachine(nodeId).setDiskStalled(false);
            cluster.awaitElements("a", nodeId + 1);
            restartMachine(cluster.machines.getMachine(nodeId));
        }
        List<Element> elements = cluster.awaitElements("a", 3);

        cluster.releaseElements("a", elements.subList(0, 2));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(List.of(0, 1, 2))
                .noneMatch(nodeId -> cluster.hasBodyBytes(nodeId, 0) || cluster.hasBodyBytes(nodeId, 1));
        cluster.assertTwoCopies(elements.subList(2, 3));
    }

    @Test
    void erasesOnlyTheChunksOfTheUploadThatACrashInterrupted() {
        int sizeBytes = 2 * Body.CHUNK_SIZE_BYTES + 7;
        Upload<Integer> upload =
                cluster.uploadBody(0, writer.getNode().getSource().openSession(), sizeBytes);
        cluster.uploadBody(0, writer.getNode().getSource().openSession(), sizeBytes);
        // New copysets close the stream of the chunks, and sweeps run while both uploads are open.
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(5));
        cluster.simulation.advanceTime(ERASURE_PERIOD.dividedBy(2));
        cluster.runCall(_ -> upload.commit(List.of("a"), 0));

        restartMachine(writer);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(cluster.getTotalLogSizeBytes())
                .isBetween(2L * sizeBytes, 2L * sizeBytes + Body.CHUNK_SIZE_BYTES / 2);
        cluster.assertTwoCopies(cluster.awaitElements("a", 1));
    }

    @Test
    void keepsTheChunksOfAProcessWhoseEpochsSurroundThoseOfItsSuccessor() {
        Upload<Integer> upload =
                cluster.uploadBody(0, writer.getNode().getSource().openSession(), 2 * Body.CHUNK_SIZE_BYTES + 7);
        StreamId chunkStreamId = getCurrentStream();
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
        cluster.runCall(node -> node.getLog().getRecovery().fenceAndScanStream(chunkStreamId));
        StreamId recordStreamId = getCurrentStream();
        cluster.runCall(_ -> upload.commit(List.of("a"), 0));

        writer.wipeStorage();
        writer.shiftWallClock(Duration.ofSeconds(-20));
        cluster.machines.getNetwork().setNodeIsolated(0, true);
        writer.start();
        assertThat(getCurrentStream()).isStrictlyBetween(chunkStreamId, recordStreamId);
        cluster.machines.getNetwork().setNodeIsolated(0, false);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        cluster.assertTwoCopies(cluster.awaitElements("a", 1));
    }

    private StreamId getCurrentStream() {
        cluster.waitUntil(() -> writer.getNode().getLog().getCurrentStream() != null);
        return Objects.requireNonNull(writer.getNode().getLog().getCurrentStream());
    }

    @Test
    void erasesARecordInTheSegmentOfALostRecord() {
        List<Upload<Integer>> uploads = Stream.of(100_000, 1000)
                .map(sizeBytes ->
                        cluster.uploadBody(0, writer.getNode().getSource().openSession(), sizeBytes))
                .toList();
        cluster.runCall(_ -> CompletableFuture.allOf(
                uploads.get(0).commit(List.of("a"), 0), uploads.get(1).commit(List.of("b"), 1)));
        List<Element> elements = cluster.awaitElements("b", 1);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        cluster.machines.listMachines().stream()
                .filter(machine -> cluster.getLogSizeBytes(machine.getNodeId()) > 100_000)
                .forEach(machine -> machine.getDisk().flipBit("log/00000001.segment", 50_000));
        assertThat(List.of(0, 1, 2)).anyMatch(nodeId -> cluster.hasBodyBytes(nodeId, 1));

        cluster.releaseElements("b", elements);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(List.of(0, 1, 2)).noneMatch(nodeId -> cluster.hasBodyBytes(nodeId, 1));
    }

    private void restartMachine(SimulatedMachine<?> machine) {
        machine.kill();
        machine.start();
        cluster.awaitReady();
    }
}
