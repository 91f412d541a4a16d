package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairTest {
    private final LogCluster cluster = new LogCluster(1, 3);
    private final SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(2);

    private List<Element> storeBodies() {
        cluster.sendRequests(2, List.of("a"), 40, 20_000);
        return cluster.awaitElements("a", 40);
    }

    @Test
    void restoresADiskThatWasRolledBackToBeforeADrain() {
        for (long seed = 1; seed <= 4; seed++) {
            LogCluster drained = new LogCluster(seed, 4);
            SimulatedMachine<ClusterNode<Integer>> writer = drained.machines.getMachine(0);
            SimulatedMachine.StorageImage image = writer.snapshotStorage();
            drained.sendRequests(0, List.of("a"), 40, 100);
            List<Element> elements = drained.awaitElements("a", 40);
            drained.runCall(node -> node.getAdministration().drainNode(3));
            drained.waitUntil(() -> !writer.getNode().getMembership().getMap().holdsData(3));
            drained.simulation.advanceTime(Duration.ofSeconds(10));

            writer.kill();
            writer.restoreStorage(image);
            writer.start();
            drained.awaitReady();
            for (int nodeId : List.of(1, 2)) {
                drained.machines.getMachine(nodeId).kill();
                drained.assertReadable(elements);
                drained.machines.getMachine(nodeId).start();
                drained.awaitReady();
            }
        }
    }

    @Test
    void restoresAnEmptyDisk() {
        List<Element> elements = storeBodies();
        machine.kill();
        machine.wipeStorage();
        machine.start();
        cluster.awaitReady();
        cluster.assertTwoCopies(elements);
    }

    @Test
    void reportsTheBytesThatAreLeftToCopy() {
        cluster.sendRequests(2, List.of("a"), 100, 200_000);
        machine.kill();
        machine.wipeStorage();
        machine.getDisk().setSlowdown(50);
        machine.start();

        cluster.simulation.runUntil(() -> cluster.machines.sumMetric("log_repaired_bytes") > 10e6, LogCluster.TIMEOUT);
        double expectedBytes = cluster.machines.sumMetric("log_repaired_bytes")
                + cluster.machines.sumMetric("log_repair_remaining_bytes");
        assertThat(cluster.machines.sumMetric("log_repair_bytes_per_second")).isPositive();

        cluster.awaitReady();
        assertThat(cluster.machines.sumMetric("log_repaired_bytes"))
                .isBetween(0.9 * expectedBytes, 1.1 * expectedBytes);
        assertThat(cluster.machines.sumMetric("log_repair_remaining_bytes")).isZero();
    }

    @Test
    void copiesNothingAfterARestartWithACurrentDisk() {
        storeBodies();
        machine.cutPower();
        machine.start();
        cluster.awaitReady();
        assertThat(cluster.machines.sumMetric("log_repaired_bytes")).isZero();
    }

    @Test
    void restartComparesOnlyTheBlocksThatDiffer() {
        cluster.sendRequests(2, List.of("a"), 300, 100);
        machine.kill();
        machine.start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        SimulatedMachine.StorageImage image = machine.snapshotStorage();
        cluster.sendRequests(2, List.of("b"), 10, 100);
        List<Element> laterElements = cluster.awaitElements("b", 10);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        machine.kill();
        machine.restoreStorage(image);
        double countOnOtherNodes = cluster.machines.sumMetric("log_compared_batches");
        machine.start();
        cluster.awaitReady();
        assertThat(cluster.machines.sumMetric("log_compared_batches") - countOnOtherNodes)
                .isBetween(10.0, 20.0);
        cluster.assertTwoCopies(laterElements);
    }

    @Test
    void scrubbingReplacesCorruptRecordsThatNobodyReads() {
        List<Element> elements = storeBodies();
        for (int index = 0; index < 5; index++) {
            machine.getDisk().flipBit("log/00000001.segment", 10_000 + 60_000L * index);
        }
        cluster.waitUntil(() -> cluster.machines.sumMetric("log_repaired_bytes") >= 5 * 20_000);
        cluster.assertTwoCopies(elements);
    }

    @Test
    void scrubbingRestoresADeletedSegment() {
        List<Element> elements = storeBodies();
        machine.kill();
        machine.start();
        cluster.awaitReady();
        machine.getDisk().deleteFile("log/00000001.segment");
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
        cluster.assertTwoCopies(elements);
    }

    @Test
    void replayDoesNotPassAnUnacknowledgedRecordWhoseOnlyCopyIsCorrupt() {
        SourceSession<Integer> session = machine.getNode().getSource().openSession();
        for (int requestId : List.of(0, 1)) {
            List.of(0, 1).forEach(nodeId -> cluster.machines.getNetwork().setLinkBlocked(2, nodeId, requestId == 0));
            Upload<Integer> upload = cluster.uploadBody(2, session, 10_000);
            var _ = cluster.startCall(2, _ -> upload.commit(List.of("a"), requestId));
            cluster.simulation.advanceTime(Duration.ofMillis(8));
        }
        int lostId = cluster.hasBodyBytes(0, 1) ? 1 : 0;
        assertThat(cluster.hasBodyBytes(1 - lostId, 1)).isTrue();
        machine.getProcess().getKeyValueStore().flush();
        cluster.machines.listMachines().forEach(SimulatedMachine::cutPower);
        machine.getDisk().flipBit("log/00000001.segment", 5_000);
        machine.start();
        cluster.machines.getMachine(1 - lostId).start();
        cluster.clientNodeId = 2;
        cluster.declareLost(lostId);
        assertThat(cluster.queryKey("a").replayCount()).isPositive();
        assertThat(cluster.queryKey("a").elements()).isEmpty();
    }
}
