package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.keyed.proto.LostItem;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.partition.LostItemFinder;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayTest {
    @Test
    void replaysWithoutASilentNodeWhosePeersAreRepaired() {
        LogCluster cluster = new LogCluster(1, 16);
        ClusterMap map = cluster.initialMap;
        List<Integer> memberIds = cluster.listMemberIds("a");
        int lostId = memberIds.getLast();
        int silentId = map.nodes().keySet().stream()
                .filter(nodeId -> nodeId != lostId && !map.listPartners(lostId).contains(nodeId))
                .findFirst()
                .orElseThrow();
        cluster.clientNodeId = memberIds.getFirst();
        memberIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        List<Integer> expectedIds = cluster.sendRequests(silentId, List.of("a"), 10, 100);

        memberIds
                .subList(0, 2)
                .forEach(nodeId -> cluster.machines.getMachine(nodeId).start());
        cluster.waitUntil(() -> map.listCopysets(silentId).stream()
                .allMatch(copyset -> copyset.nodeIds().stream()
                        .allMatch(nodeId ->
                                cluster.machines.getNode(nodeId).getLog().isRepaired(nodeId, copyset.copysetId()))));
        cluster.machines.getMachine(silentId).pause();
        cluster.declareLost(lostId);

        ReferenceStage.Listing firstAnswer = cluster.queryKey("a");
        assertThat(firstAnswer.replayCount()).isPositive();
        assertThat(firstAnswer.elements().stream().map(Element::requestId).toList())
                .isEqualTo(expectedIds);
        assertThat(cluster.machines
                        .getNode(cluster.clientNodeId)
                        .getMembership()
                        .getMap()
                        .holdsData(silentId))
                .isTrue();
    }

    @Test
    void takesNoLongerAfterMoreRequestsForOtherPartitions() {
        assertThat(measureReplay(8000)).isLessThan(measureReplay(500).plusSeconds(1));
    }

    /** Returns the time from the declaration of a loss to the partition's first answer. */
    private static Duration measureReplay(int otherRequestCount) {
        LogCluster cluster = new LogCluster(1, 9);
        List<Integer> memberIds = cluster.listMemberIds("a");
        int writerId = cluster.initialMap.nodes().keySet().stream()
                .filter(nodeId -> !memberIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
        String otherKey = IntStream.range(0, cluster.initialMap.getPartitionCount())
                .filter(partitionId -> Collections.disjoint(
                        cluster.initialMap.getGroupCopyset(partitionId).nodeIds(), memberIds))
                .mapToObj(cluster::findKey)
                .findFirst()
                .orElseThrow();
        cluster.clientNodeId = writerId;
        memberIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        List<Integer> expectedIds = cluster.sendRequests(writerId, List.of("a"), 5, 100);
        memberIds
                .subList(0, 2)
                .forEach(nodeId -> cluster.machines.getMachine(nodeId).start());
        cluster.sendRequests(writerId, List.of(otherKey), otherRequestCount, 1000);
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        cluster.machines.listMachines().forEach(machine -> machine.getDisk().setSlowdown(10));

        long startNanos = cluster.simulation.getNanoTime();
        cluster.declareLost(memberIds.getLast());

        assertThat(cluster.queryKey("a").elements()).map(Element::requestId).isEqualTo(expectedIds);
        System.out.println(
                "DBG " + otherRequestCount + " " + (cluster.simulation.getNanoTime() - startNanos) / 1000000);
        return Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsTheLossGenerationIfBothSurvivorsAreCurrent(long seed) {
        LogCluster cluster = new LogCluster(seed, 4);
        int lostId = cluster.listMemberIds("a").getLast();
        cluster.clientNodeId = cluster.listMemberIds("a").getFirst();
        List<Integer> expectedIds = cluster.sendRequests(lostId, List.of("a"), 50, 100);
        List<Element> prefix = cluster.awaitElements("a", 50);
        expectedIds.addAll(cluster.sendRequests(lostId, List.of("a"), 20, 100));

        cluster.machines.listMachines().forEach(SimulatedMachine::cutPower);
        cluster.machines.listMachines().stream()
                .filter(machine -> machine.getNodeId() != lostId)
                .forEach(SimulatedMachine::start);
        cluster.declareLost(lostId);

        List<Element> elements = cluster.awaitElements("a", expectedIds.size());
        assertThat(elements.stream().map(Element::requestId).toList()).isEqualTo(expectedIds);
        assertThat(elements.subList(0, prefix.size())).isEqualTo(prefix);
        assertThat(cluster.queryKey("a").replayCount()).isPositive();
        assertThat(cluster.queryKey("a").lossGeneration()).isZero();
        cluster.awaitReady();
        assertThat(cluster.<List<StreamGaps>>runCall(ClusterNode::listStreamGaps))
                .isEmpty();
        assertThat(cluster.runCall(node -> node.listLostItems(cluster.initialMap.findPartitionId("a"), 1))
                        .getGapsList())
                .isEmpty();
    }

    @Test
    void keepsItsProgressWhileTheMapChanges() {
        LogCluster cluster = new LogCluster(1, 4);
        int lostId = cluster.listMemberIds("a").getLast();
        cluster.clientNodeId = cluster.listMemberIds("a").getFirst();
        cluster.machines
                .listMachines()
                .forEach(machine -> cluster.sendRequests(machine.getNodeId(), List.of("a"), 5, 100));
        cluster.machines.listMachines().forEach(SimulatedMachine::cutPower);
        for (SimulatedMachine<ClusterNode<Integer>> machine : cluster.machines.listMachines()) {
            cluster.machines.getNetwork().setNodeDelay(machine.getNodeId(), Duration.ofMillis(40));
            if (machine.getNodeId() != lostId) {
                machine.start();
            }
        }
        cluster.declareLost(lostId);
        NodeInfo info = SimulatedCluster.createNodeInfo(cluster.clientNodeId);
        for (int index = 1; index <= 200; index++) {
            NodeInfo reweighted =
                    new NodeInfo(info.nodeId(), info.address(), info.failureDomain(), 1 + index * 1e-6, info.state());
            cluster.simulation.schedule(
                    Duration.ofMillis(700L * index),
                    () -> cluster.startCall(
                            info.nodeId(), node -> node.getAdministration().updateNode(reweighted)));
        }

        assertThat(cluster.awaitElements("a", 20)).hasSize(20);
        assertThat(cluster.queryKey("a").replayCount()).isPositive();
    }

    @Test
    void raisesTheLossGenerationIfASurvivorLostFinishedDeliveries() {
        LogCluster cluster = new LogCluster(1, 5);
        List<SimulatedMachine<ClusterNode<Integer>>> members = cluster.listMemberIds("a").stream()
                .map(cluster.machines::getMachine)
                .toList();
        cluster.clientNodeId = cluster.machines.listMachines().stream()
                .filter(machine -> !members.contains(machine))
                .findFirst()
                .orElseThrow()
                .getNodeId();
        cluster.sendRequests(cluster.clientNodeId, List.of("a"), 10, 100);
        cluster.awaitElements("a", 10);
        SimulatedMachine.StorageImage image = members.get(1).snapshotStorage();
        members.get(0).kill();
        cluster.sendRequests(cluster.clientNodeId, List.of("a"), 50, 100);
        cluster.awaitElements("a", 60);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        members.get(1).kill();
        members.get(2).kill();
        members.get(1).restoreStorage(image);
        members.get(0).start();
        members.get(1).start();
        cluster.declareLost(members.get(2).getNodeId());

        assertThat(cluster.queryKey("a").lossGeneration()).isPositive();
        assertThat(cluster.queryKey("a").elements()).hasSizeGreaterThan(10);
    }

    @Test
    void sealingDeliversPastALostPairAfterItsWriterRestarted() {
        LogCluster cluster = new LogCluster(1, 9);
        ClusterMap map = cluster.initialMap;
        List<Integer> memberIds = map.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds();
        String key = cluster.findKey(map.partitionCopysetIds().indexOf(map.mapCopysetId()));
        List<Integer> copysetNodeIds = map.copysets().stream()
                .map(Copyset::nodeIds)
                .filter(nodeIds -> Collections.disjoint(nodeIds, memberIds))
                .findFirst()
                .orElseThrow();
        int writerId = copysetNodeIds.getFirst();
        List<Integer> lostIds = copysetNodeIds.subList(1, 3);
        memberIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        SourceSession<Integer> session =
                cluster.machines.getNode(writerId).getSource().openSession();
        // Full disks force the first request onto the pair that will be lost, and the second off it.
        for (boolean usesLostPair : List.of(true, false)) {
            cluster.machines
                    .listMachines()
                    .forEach(machine -> machine.getDisk()
                            .setCapacityBytes(
                                    lostIds.contains(machine.getNodeId()) == usesLostPair
                                            ? SimulatedDisk.DEFAULT_CAPACITY_BYTES
                                            : machine.getDisk().getUsedBytes() + (1 << 20)));
            cluster.simulation.advanceTime(Duration.ofSeconds(3));
            cluster.sendRequests(writerId, session, List.of(key), 1, 100);
        }
        copysetNodeIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        memberIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).start());
        cluster.machines.getMachine(writerId).start();
        cluster.clientNodeId = writerId;
        lostIds.forEach(cluster::declareLost);

        assertThat(cluster.awaitElements(key, 1)).extracting(Element::requestId).containsExactly(1);
    }

    /** Until its timeout, a relay can still deliver the writer's first batch, whose bodies may be lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sealingDeliversTheSuccessorsOfALostRecordAndReportsTheGaps(boolean awaitsRelayTimeout) {
        LogCluster cluster = new LogCluster(1, 9);
        ClusterMap map = cluster.initialMap;
        List<Integer> memberIds = map.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds();
        String key = cluster.findKey(map.partitionCopysetIds().indexOf(map.mapCopysetId()));
        List<Integer> lostIds = map.copysets().stream()
                .map(copyset -> copyset.nodeIds().subList(0, 2))
                .filter(pair -> Collections.disjoint(pair, memberIds))
                .findFirst()
                .orElseThrow();
        memberIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        List<Integer> survivorIds = map.nodes().keySet().stream()
                .filter(nodeId -> !lostIds.contains(nodeId))
                .toList();
        List<Integer> expectedIds = new ArrayList<>();
        SourceSession<Integer> session =
                cluster.machines.getNode(lostIds.getFirst()).getSource().openSession();
        for (int index = 0; index < 40; index++) {
            long earlierBytes =
                    survivorIds.stream().mapToLong(cluster::getLogSizeBytes).sum();
            List<Integer> requestIds = cluster.sendRequests(lostIds.getFirst(), session, List.of(key), 1, 10_000);
            if (survivorIds.stream().mapToLong(cluster::getLogSizeBytes).sum() >= earlierBytes + 10_000) {
                expectedIds.addAll(requestIds);
            }
        }
        assertThat(expectedIds.getLast())
                .as("a lost request precedes a surviving one")
                .isGreaterThanOrEqualTo(expectedIds.size());

        lostIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        if (awaitsRelayTimeout) {
            cluster.simulation.advanceTime(Duration.ofSeconds(4));
        }
        memberIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).start());
        cluster.clientNodeId = memberIds.getFirst();
        lostIds.forEach(cluster::declareLost);
        List<Element> relayedLostElements = cluster.awaitElements(key, expectedIds.size()).stream()
                .filter(element -> !awaitsRelayTimeout && !expectedIds.contains(element.requestId()))
                .toList();
        for (Element element : relayedLostElements) {
            assertThat(cluster.findFailure(node -> LogCluster.readBody(node, element)))
                    .containsInstanceOf(RecordLostException.class);
        }
        List<Element> elements =
                new ArrayList<>(cluster.awaitElements(key, expectedIds.size() + relayedLostElements.size()));
        elements.removeIf(element -> !awaitsRelayTimeout && !expectedIds.contains(element.requestId()));
        assertThat(elements.stream().map(Element::requestId).toList()).isEqualTo(expectedIds);
        cluster.assertReadable(elements);
        cluster.waitUntil(() -> cluster.findFailure(ClusterNode::listStreamGaps).isEmpty());
        StreamId streamId =
                MessageId.fromReference(elements.getFirst().reference()).streamId();
        StreamGaps gaps = cluster.runCall(ClusterNode::listStreamGaps).stream()
                .filter(stream -> stream.streamId().equals(streamId))
                .findFirst()
                .orElseThrow();
        assertThat(IntStream.range(0, 1000)
                        .filter(requestId -> !gaps.sequences().contains(requestId + 1L)))
                .isEqualTo(expectedIds);
        assertThat(gaps.lastAppendEpochMillis()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void replaysEveryRequestThatHasACopyAndListsTheOthers(long seed) {
        LogCluster cluster = new LogCluster(seed, 7);
        ClusterMap map = cluster.initialMap;
        List<Integer> mapNodeIds = map.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds();
        int partitionId = IntStream.range(0, map.getPartitionCount())
                .filter(id -> !mapNodeIds.containsAll(
                        map.getGroupCopyset(id).nodeIds().subList(1, 3)))
                .skip(seed)
                .findFirst()
                .orElseThrow();
        List<Integer> memberIds = map.getGroupCopyset(partitionId).nodeIds();
        List<Integer> lostIds = memberIds.subList(1, 3);
        SimulatedMachine<ClusterNode<Integer>> survivor = cluster.machines.getMachine(memberIds.getFirst());
        int writerId = map.nodes().keySet().stream()
                .filter(nodeId -> !memberIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
        cluster.clientNodeId = writerId;
        String key = cluster.findKey(partitionId);
        cluster.sendRequests(lostIds.getFirst(), List.of(key), 50, 100);
        List<Element> prefix = cluster.awaitElements(key, 50);
        cluster.simulation.advanceTime(Duration.ofSeconds(2));

        survivor.kill();
        cluster.sendRequests(lostIds.getFirst(), List.of(key), 50, 100);
        cluster.sendRequests(writerId, List.of(key), 50, 100);
        List<Element> applied = cluster.awaitElements(key, 150);
        assertThat(cluster.queryKey(key).lossGeneration()).isZero();
        lostIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        survivor.start();
        List<Integer> queuedIds = cluster.sendRequests(writerId, List.of(key), 3, 100);
        lostIds.forEach(cluster::declareLost);
        if (seed % 2 == 0) {
            cluster.simulation.runUntil(
                    () -> cluster.simulation.getEventCount() % 16 == 0
                            && cluster.machines.sumMetric("keyed_replayed_records") > 0,
                    LogCluster.TIMEOUT);
            survivor.cutPower();
            survivor.start();
        }

        ReferenceStage.Listing firstAnswer = cluster.queryKey(key);
        cluster.awaitReady();
        List<Element> unreadable = applied.stream()
                .filter(element -> cluster.findFailure(node -> LogCluster.readBody(node, element))
                        .isPresent())
                .toList();
        List<Element> lostInPrefix =
                prefix.stream().filter(unreadable::contains).toList();
        List<Integer> expectedIds = new ArrayList<>(applied.stream()
                .filter(element -> prefix.contains(element) || !unreadable.contains(element))
                .map(Element::requestId)
                .toList());
        expectedIds.addAll(queuedIds);
        List<Integer> actualIds =
                firstAnswer.elements().stream().map(Element::requestId).toList();
        assertThat(actualIds).containsAll(expectedIds).doesNotHaveDuplicates();
        assertThat(actualIds.stream().filter(id -> id < 100).toList()).isSorted();
        assertThat(actualIds.stream().filter(id -> id >= 100).toList()).isSorted();
        assertThat(firstAnswer.lossGeneration()).isPositive();
        cluster.assertReadable(firstAnswer.elements().stream()
                .filter(element -> !lostInPrefix.contains(element))
                .toList());
        assertThat(cluster.runCall(node -> node.listLostItems(partitionId, 1)).getItemsList())
                .isNotEmpty()
                .isEqualTo(lostInPrefix.stream()
                        .map(element -> LostItem.newBuilder()
                                .setKey(key)
                                .setMessageId(MessageId.fromReference(element.reference())
                                        .toString())
                                .build())
                        .toList());

        List<StreamGaps> gaps = LostItemFinder.decodeGaps(cluster.runCall(node -> node.listLostItems(partitionId, 1)));
        cluster.waitUntil(() -> cluster.findFailure(ClusterNode::listStreamGaps).isEmpty());
        List<StreamGaps> streamGaps = cluster.runCall(ClusterNode::listStreamGaps);
        for (Element element : applied) {
            MessageId messageId = MessageId.fromReference(element.reference());
            // list-lost also prints the open range after the last sequence that a surviving node knows.
            boolean isInOpenRange = streamGaps.stream()
                    .anyMatch(stream -> stream.streamId().equals(messageId.streamId())
                            && messageId.sequence()
                                    >= stream.sequences().listRanges().getLast().start());
            assertThat(isInOpenRange
                            || gaps.stream()
                                    .anyMatch(stream -> stream.streamId().equals(messageId.streamId())
                                            && stream.sequences().contains(messageId.sequence())))
                    .as("messageId=%s is in a gap", messageId)
                    .isEqualTo(!actualIds.contains(element.requestId()));
        }
        int nextId = cluster.sendRequests(writerId, List.of(key), 1, 100).getFirst();
        assertThat(cluster.awaitElements(key, actualIds.size() + 1)
                        .get(actualIds.size())
                        .requestId())
                .isEqualTo(nextId);
    }
}
