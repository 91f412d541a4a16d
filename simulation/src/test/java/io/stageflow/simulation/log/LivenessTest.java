package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.topology.ClusterAdministration;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LivenessTest {
    @Test
    void deliversAcceptedRequestsAfterAnotherProcessFillsEveryDisk() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        List<SimulatedDisk> disks = cluster.machines.listMachines().stream()
                .map(SimulatedMachine::getDisk)
                .toList();
        long reservedBytes = disks.getFirst().getReservedBytes();
        cluster.sendRequests(0, List.of("a"), 5, 100);
        assertThat(cluster.machines.sumMetric("source_undelivered_requests")).isPositive();

        disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));

        assertThat(cluster.awaitElements("a", 5)).hasSize(5);
        assertThat(cluster.machines.getNode(0).getLog().checkWritable()).isEqualTo(OverloadReason.STORAGE_FULL);
        disks.forEach(disk -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
        cluster.sendRequests(0, List.of("a"), 1, 100);
        cluster.waitUntil(() -> disks.getFirst().getReservedBytes() >= reservedBytes);
    }

    @Test
    void reclaimsABodyWhoseLastReleaseReachesARolledBackMember() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.clientNodeId = 1;
        SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(0);
        cluster.sendRequests(0, List.of("a", "b"), 20, 100);
        List<ReferenceStage.Element> elements = cluster.awaitElements("b", 20);
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        SimulatedMachine.StorageImage image = machine.snapshotStorage();
        cluster.releaseElements("a", elements);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));

        machine.kill();
        machine.restoreStorage(image);
        cluster.machines.getMachine(2).kill(); // Delays the repair.
        machine.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(2));
        List<ReferenceStage.Element> pendingElements = new ArrayList<>(elements);
        Predicate<ReferenceStage.Element> tryRelease =
                element -> cluster.findFailure(node -> node.getLog().releaseBody(element.reference(), "b"))
                        .isEmpty();
        SimulatedMachine<ClusterNode<Integer>> peer = cluster.machines.getMachine(1);
        SimulatedMachine.StorageImage peerImage = peer.snapshotStorage();
        pendingElements.removeIf(tryRelease);
        peer.kill();
        peer.restoreStorage(peerImage);
        peer.start();
        cluster.machines.getMachine(2).start();
        pendingElements.forEach(element -> cluster.waitUntil(() -> tryRelease.test(element)));
        cluster.awaitReady();

        cluster.clientNodeId = 0;
        for (ReferenceStage.Element element : elements) {
            assertThat(cluster.findFailure(node -> LogCluster.readBody(node, element)))
                    .containsInstanceOf(BodyReclaimedException.class);
        }
    }

    @Test
    void moveTargetCopiesTheStateInsteadOfApplyingALongLog() {
        LogCluster cluster = new LogCluster(1, 4);
        for (int count = 1; count <= 300; count++) {
            cluster.sendRequests(0, List.of("a"), 1, 10);
            cluster.awaitElements("a", count);
        }
        double appliedCount = cluster.machines.sumMetric("keyed_applied_items");
        int sourceId = cluster.listMemberIds("a").getFirst();
        cluster.runCall(node -> node.getAdministration().drainNode(sourceId));
        cluster.waitUntil(
                () -> !cluster.machines.getNode(0).getMembership().getMap().holdsData(sourceId));

        assertThat(cluster.machines.sumMetric("keyed_applied_items") - appliedCount)
                .isLessThan(30);
        assertThat(cluster.queryKey("a").elements()).hasSize(300);
    }

    @Test
    void repairsTheOtherRecordsOfABatchWithALostRecord() {
        LogCluster cluster = new LogCluster(1, 3);
        List<Upload<Integer>> uploads = Stream.of(100_000, 100)
                .map(sizeBytes -> cluster.uploadBody(
                        0, cluster.machines.getNode(0).getSource().openSession(), sizeBytes))
                .toList();
        cluster.runCall(_ -> CompletableFuture.allOf(
                uploads.get(0).commit(List.of("a"), 0), uploads.get(1).commit(List.of("b"), 1)));
        List<ReferenceStage.Element> elements = cluster.awaitElements("b", 1);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        cluster.machines.listMachines().stream()
                .filter(machine -> cluster.getLogSizeBytes(machine.getNodeId()) > 100_000)
                .forEach(machine -> machine.getDisk().flipBit("log/00000001.segment", 50_000));

        for (SimulatedMachine<ClusterNode<Integer>> machine : cluster.machines.listMachines()) {
            machine.wipeStorage();
            machine.start();
            cluster.awaitReady();
        }

        cluster.assertReadable(elements);
    }

    @Test
    void replacesAMoveTargetThatStaysDown() {
        LogCluster cluster = new LogCluster(1, 5);
        Supplier<ClusterMap> map =
                () -> cluster.machines.getNode(0).getMembership().getMap();
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(5)));
        cluster.sendRequests(0, List.of("a"), 30, 100);
        cluster.runCall(node -> node.getAdministration().drainNode(4));
        cluster.waitUntil(() -> !map.get().holdsData(4));
        cluster.runCall(node -> node.getAdministration().undrainNode(4));
        cluster.sendRequests(4, List.of("a"), 30, 100);
        cluster.machines.getMachine(4).cutPower();
        assertThat(map.get().listCopysets(4)).isNotEmpty().allMatch(copyset -> copyset.isMoveTarget(4));

        cluster.waitUntil(() -> !map.get().holdsData(4));

        cluster.awaitReady();
        List<ReferenceStage.Element> elements = cluster.awaitElements("a", 60);
        for (int nodeId = 1; nodeId < 4; nodeId++) {
            cluster.machines
                    .listRunningNodes()
                    .forEach(node -> node.getAdministration()
                            .setReplacementDelay(ClusterAdministration.DEFAULT_REPLACEMENT_DELAY));
            cluster.machines.getMachine(nodeId).kill();
            cluster.assertReadable(elements);
            cluster.machines.getMachine(nodeId).start();
            cluster.awaitReady();
        }
    }

    @Test
    void acknowledgesASlowAppendThatBeganBeforeASlotMove() {
        LogCluster cluster = new LogCluster(1, 5);
        List<Upload<Integer>> uploads = cluster.machines.listMachines().stream()
                .map(machine -> cluster.uploadBody(
                        machine.getNodeId(), machine.getNode().getSource().openSession(), 100))
                .toList();
        CompletableFuture<?> drain =
                cluster.startCall(0, node -> node.getAdministration().drainNode(4));
        CompletableFuture<CompletableFuture<String>> commit = new CompletableFuture<>();
        for (SimulatedMachine<ClusterNode<Integer>> machine : cluster.machines.listMachines()) {
            machine.getNode().getMembership().addMapListener(map -> {
                if (!commit.isDone()
                        && map.copysets().stream().anyMatch(copyset -> copyset.isMoveTarget(machine.getNodeId()))) {
                    commit.complete(uploads.get(machine.getNodeId()).commit(List.of("a"), 0));
                }
            });
        }
        CompletableFuture<String> acknowledgment = cluster.simulation.awaitResult(commit);

        cluster.machines.listMachines().forEach(machine -> machine.setDiskStalled(true));
        cluster.simulation.advanceTime(Duration.ofMillis(1400));
        cluster.machines.listMachines().forEach(machine -> machine.setDiskStalled(false));

        assertThat(cluster.simulation.awaitResult(acknowledgment)).isNotEmpty();
        cluster.simulation.awaitResult(drain);
    }
}
