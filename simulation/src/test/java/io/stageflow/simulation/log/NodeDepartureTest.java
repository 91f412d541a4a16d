package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeDepartureTest {
    private static final int LEAVING_NODE_ID = 3;

    private final LogCluster cluster = new LogCluster(1, 4);

    @Test
    void restartRightAfterAReplacementDoesNotAwaitTheReplacedNode() {
        cluster.sendRequests(0, List.of("a"), 10, 100);
        List<Element> elements = cluster.awaitElements("a", 10);
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(5)));
        cluster.machines.getMachine(LEAVING_NODE_ID).kill();
        cluster.waitUntil(
                () -> !cluster.machines.getNode(0).getMembership().getMap().holdsData(LEAVING_NODE_ID));
        var survivors = cluster.machines.listMachines().subList(0, LEAVING_NODE_ID);
        survivors.forEach(machine -> machine.restoreStorage(machine.snapshotStorage()));
        survivors.forEach(SimulatedMachine::start);
        cluster.awaitReady();
        cluster.assertReadable(elements);
    }

    @Test
    void drainedNodeDeletesEveryBodyIncludingOneThatOnlyItHolds() {
        List<Integer> requestIds = new ArrayList<>(cluster.sendRequests(LEAVING_NODE_ID, List.of("a"), 10, 100));
        // A lost append leaves an incomplete pair.
        for (int nodeId = 0; nodeId < LEAVING_NODE_ID; nodeId++) {
            cluster.machines.getNetwork().setLinkBlocked(LEAVING_NODE_ID, nodeId, true);
            requestIds.addAll(cluster.sendRequests(LEAVING_NODE_ID, List.of("a"), 10, 100));
            cluster.machines.getNetwork().setLinkBlocked(LEAVING_NODE_ID, nodeId, false);
            cluster.simulation.advanceTime(Duration.ofSeconds(10));
        }
        List<Element> elements = cluster.awaitElements("a", requestIds.size());
        assertThat(requestIds).anyMatch(requestId -> cluster.hasBodyBytes(LEAVING_NODE_ID, requestId));
        cluster.runCall(node -> node.getAdministration().drainNode(LEAVING_NODE_ID));
        cluster.waitUntil(cluster.machines.getNode(LEAVING_NODE_ID).getLog()::isEvacuated);
        assertThat(requestIds).noneMatch(requestId -> cluster.hasBodyBytes(LEAVING_NODE_ID, requestId));
        cluster.assertTwoCopies(elements);
    }

    @Test
    void nodeThatRegainsASlotCopiesItEvenIfItNeverSawTheMapsWithoutIt() {
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(5)));
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.machines.getNetwork().setNodeIsolated(LEAVING_NODE_ID, true);
        cluster.waitUntil(() -> !getMap(cluster).holdsData(LEAVING_NODE_ID));
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofHours(1)));
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        IntStream.range(0, LEAVING_NODE_ID).forEach(nodeId -> cluster.sendRequests(nodeId, List.of("a"), 20, 100));
        List<Element> elements = cluster.awaitElements("a", 60);
        for (Copyset initial : cluster.initialMap.listCopysets(LEAVING_NODE_ID)) {
            int successorId = getMap(cluster)
                    .copysets()
                    .get(initial.copysetId())
                    .nodeIds()
                    .get(initial.nodeIds().indexOf(LEAVING_NODE_ID));
            startMove(cluster, initial.copysetId(), successorId, LEAVING_NODE_ID);
        }
        cluster.machines.getNetwork().setNodeIsolated(LEAVING_NODE_ID, false);
        cluster.waitUntil(() -> getMap(cluster).copysets().stream().allMatch(copyset -> copyset.move() == null));
        cluster.assertTwoCopies(elements);
    }

    @Test
    void sourceOfAMoveVotesEvenIfItsRaftLogDoesNotNameTheGroup() {
        LogCluster larger = new LogCluster(1, 5);
        List<Integer> mapMemberIds =
                larger.initialMap.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds();
        List<Integer> otherIds = IntStream.range(0, 5)
                .boxed()
                .filter(nodeId -> !mapMemberIds.contains(nodeId))
                .toList();
        Copyset copyset = larger.initialMap.copysets().stream()
                .filter(each -> each.nodeIds().containsAll(otherIds))
                .findFirst()
                .orElseThrow();
        int targetId = mapMemberIds.stream()
                .filter(nodeId -> !copyset.holdsData(nodeId))
                .findFirst()
                .orElseThrow();
        larger.clientNodeId = targetId;
        var source = larger.machines.getMachine(otherIds.getFirst());
        source.wipeStorage();
        larger.machines.getMachine(otherIds.getLast()).kill();
        startMove(larger, copyset.copysetId(), source.getNodeId(), targetId);
        // The first start only stores the map in which the node is no member.
        source.start();
        larger.simulation.advanceTime(Duration.ofSeconds(2));
        source.kill();
        source.start();
        larger.declareLost(otherIds.getLast());
        larger.waitUntil(
                () -> getMap(larger).copysets().get(copyset.copysetId()).isSettled(getMap(larger)));
    }

    private static ClusterMap getMap(LogCluster cluster) {
        return cluster.machines.getNode(cluster.clientNodeId).getMembership().getMap();
    }

    private static void startMove(LogCluster cluster, int copysetId, int sourceId, int targetId) {
        cluster.runCall(node -> node.getAdministration()
                .getMapGroup()
                .changeMap(map -> map.withCopyset(
                        map.copysets().get(copysetId).replaceMember(sourceId, targetId, /* targetIncarnation= */ 0))));
    }
}
