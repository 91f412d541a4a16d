package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReclamationTest {
    private static final int BODY_SIZE_BYTES = 100_000;
    /** Three nodes, each with fewer dead bytes than compaction's minimum. */
    private static final int RESIDUAL_BYTES = 3 * (300 << 10);

    @Test
    void reclaimsBodyAndChunksOnlyAfterTheLastKey() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.sendRequests(0, List.of("a", "b"), 4, 3 * Body.CHUNK_SIZE_BYTES + 7);
        List<Element> elements = cluster.awaitElements("a", 4);
        cluster.releaseElements("a", elements);
        cluster.releaseElements("a", elements);
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        cluster.assertTwoCopies(elements);

        cluster.releaseElements("b", elements);
        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < RESIDUAL_BYTES);
        assertThat(cluster.findFailure(node -> LogCluster.readBody(node, elements.getFirst())))
                .containsInstanceOf(BodyReclaimedException.class);
    }

    @ParameterizedTest
    @CsvSource({
        "1,1", "2,4", "3,9", "4,16", "5,25", "6,36", "7,2", "8,3", "9,5", "10,6", "11,7", "12,8", "13,10", "14,11",
        "15,12", "16,13", "17,14", "18,15"
    })
    void keepsLiveRecordsThroughPowerLossDuringCompaction(long seed, int operationCount) {
        LogCluster cluster = new LogCluster(seed, 3);
        cluster.sendRequests(0, List.of("a"), 60, BODY_SIZE_BYTES);
        List<Element> elements = cluster.awaitElements("a", 60);
        cluster.releaseElements(
                "a",
                elements.stream()
                        .filter(element -> element.requestId() % 10 != 0)
                        .toList());
        SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(0);
        cluster.simulation.runUntil(() -> machine.getDisk().listFiles("log").size() > 1, LogCluster.TIMEOUT);
        machine.cutPowerAfterDiskOperations(operationCount);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        // If compaction has ended, the disk operations of these deliveries trigger the power loss.
        cluster.waitUntil(() -> !cluster.sendRequests(1, List.of("b"), 1, 10).isEmpty() && !machine.isRunning());
        machine.start();
        cluster.awaitReady();

        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < 2 * 2 * 6 * BODY_SIZE_BYTES + RESIDUAL_BYTES);
        cluster.assertTwoCopies(elements.stream()
                .filter(element -> element.requestId() % 10 == 0)
                .toList());
    }

    @Test
    void rolledBackDiskLearnsReleasesAndRestoresNothing() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.sendRequests(0, List.of("a"), 30, BODY_SIZE_BYTES);
        SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(0);
        SimulatedMachine.StorageImage image = machine.snapshotStorage();
        cluster.releaseElements("a", cluster.awaitElements("a", 30));
        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < RESIDUAL_BYTES);

        machine.kill();
        machine.restoreStorage(image);
        assertThat(cluster.getTotalLogSizeBytes()).isGreaterThan(2L * RESIDUAL_BYTES);
        machine.start();
        cluster.machines.getMachine(1).kill();
        cluster.machines.getMachine(1).start();
        cluster.awaitReady();
        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < RESIDUAL_BYTES);
        assertThat(cluster.machines.sumMetric("log_repaired_bytes")).isLessThan(BODY_SIZE_BYTES);
    }

    @Test
    void erasesSingleRecordsWithinThePeriodDespiteRestarts() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(Duration.ofMinutes(2)));
        cluster.sendRequests(0, List.of("a"), 20, 1000);
        List<Element> elements = cluster.awaitElements("a", 20);
        // The second release finds segments that a pass has recorded as free of dead records.
        for (Element element : elements.subList(0, 2)) {
            assertThat(List.of(0, 1, 2)).anyMatch(nodeId -> cluster.hasBodyBytes(nodeId, element.requestId()));
            cluster.releaseElements("a", List.of(element));
            cluster.simulation.advanceTime(Duration.ofMinutes(2));
            assertThat(List.of(0, 1, 2)).noneMatch(nodeId -> cluster.hasBodyBytes(nodeId, element.requestId()));
        }
        cluster.releaseElements("a", elements.subList(2, 3));
        for (int restartCount = 0; restartCount < 6; restartCount++) {
            cluster.simulation.advanceTime(Duration.ofSeconds(20));
            cluster.machines.listMachines().forEach(SimulatedMachine::kill);
            cluster.machines.listMachines().forEach(SimulatedMachine::start);
        }
        assertThat(List.of(0, 1, 2)).noneMatch(nodeId -> cluster.hasBodyBytes(nodeId, 2));
        cluster.awaitReady();
        cluster.assertTwoCopies(elements.subList(3, 20));
    }

    @Test
    void compactionKeepsTheRecordsBehindACorruptEntryHeader() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.sendRequests(0, List.of("a"), 30, BODY_SIZE_BYTES);
        List<Element> elements = cluster.awaitElements("a", 30);
        cluster.machines.listMachines().forEach(machine -> machine.getDisk().flipBit("log/00000001.segment", 21));
        cluster.releaseElements("a", elements.subList(0, 27));
        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < 2 * 2 * 3 * BODY_SIZE_BYTES + RESIDUAL_BYTES);
        cluster.assertTwoCopies(elements.subList(27, 30));
    }

    @Test
    void reclaimsChunksOfAnAbortedUpload() {
        LogCluster cluster = new LogCluster(1, 3);
        Upload<Integer> upload =
                cluster.uploadBody(0, cluster.machines.getNode(0).getSource().openSession(), 8 * Body.CHUNK_SIZE_BYTES);
        assertThat(cluster.getTotalLogSizeBytes()).isGreaterThan(2L * RESIDUAL_BYTES);
        upload.abort();
        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < RESIDUAL_BYTES);
    }

    @Test
    void reclaimsTheLosingCopiesOfHedgedAppends() {
        LogCluster cluster = new LogCluster(1, 3);
        for (int index = 0; index < 30; index++) {
            cluster.machines.getMachine(index % 3).setDiskStalled(true);
            cluster.sendRequests(index % 3, List.of("a"), 1, 2 * BODY_SIZE_BYTES);
            cluster.machines.getMachine(index % 3).setDiskStalled(false);
            cluster.simulation.advanceTime(Duration.ofSeconds(5));
        }
        assertThat(cluster.getTotalLogSizeBytes())
                .isGreaterThan(30L * 4 * BODY_SIZE_BYTES
                        + 2 * RESIDUAL_BYTES
                        - (long) cluster.machines.sumMetric("log_deleted_bytes"));
        List<Element> elements = cluster.awaitElements("a", 30);
        cluster.assertReadable(elements);
        cluster.releaseElements("a", elements);
        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < RESIDUAL_BYTES);
    }

    @Test
    void drainedNodeDropsItsPairs() {
        LogCluster cluster = new LogCluster(1, 4);
        cluster.sendRequests(3, List.of("a"), 30, BODY_SIZE_BYTES);
        List<Element> elements = cluster.awaitElements("a", 30);
        assertThat(cluster.getLogSizeBytes(3)).isGreaterThan(RESIDUAL_BYTES);
        cluster.runCall(node -> node.getAdministration().drainNode(3));
        cluster.waitUntil(() -> cluster.getLogSizeBytes(3) < RESIDUAL_BYTES / 3);
        cluster.machines.getMachine(3).kill();
        cluster.assertReadable(elements);
    }
}
