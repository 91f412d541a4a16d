package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A slot returns to its source after the target of its move has confirmed releases (I5). */
class ReplacedTargetTest {
    private static final int NODE_COUNT = 9;
    private static final int REQUEST_COUNT = 40;
    private static final Duration STEP_DURATION = Duration.ofSeconds(20);

    private final LogCluster cluster = new LogCluster(1, NODE_COUNT);
    private final List<Integer> plannerIds =
            cluster.initialMap.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds();
    private final int partitionId = IntStream.range(0, cluster.initialMap.getPartitionCount())
            .filter(id -> plannerIds.stream().noneMatch(cluster.initialMap.getGroupCopyset(id)::holdsData))
            .findFirst()
            .orElseThrow();
    private final Copyset copyset = cluster.initialMap.getGroupCopyset(partitionId);
    private final int sourceId = copyset.nodeIds().get(0);
    private final int peerId = copyset.nodeIds().get(1);
    private final int targetId = IntStream.range(0, NODE_COUNT)
            .filter(id -> !plannerIds.contains(id) && !copyset.holdsData(id))
            .findFirst()
            .orElseThrow();

    @Test
    void releasesOutlastTheLossOfThePeersDisk() {
        String key = cluster.findKey(partitionId);
        cluster.clientNodeId = copyset.nodeIds().get(2);
        cluster.sendRequests(sourceId, List.of(key), REQUEST_COUNT, 1000);
        List<Element> elements = cluster.awaitElements(key, REQUEST_COUNT).stream()
                .filter(element -> {
                    RecordLocation location =
                            RecordLocation.decode(element.reference().encoded());
                    return location.copysetId() == copyset.copysetId() && location.excludedSlot() == 2;
                })
                .toList();
        assertThat(elements).isNotEmpty();

        // The planner cannot end the move, and the source neither drops its batches nor learns the releases.
        plannerIds.forEach(plannerId -> blockLink(plannerId, targetId));
        blockLink(sourceId, peerId);
        moveSlot(sourceId, targetId);
        cluster.releaseElements(key, elements);
        cluster.simulation.advanceTime(STEP_DURATION);
        moveSlot(targetId, sourceId);
        SimulatedMachine<ClusterNode<Integer>> peer = cluster.machines.getMachine(peerId);
        peer.wipeStorage();
        cluster.machines.getNetwork().clearFaults();
        peer.start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(STEP_DURATION);

        assertThat(elements)
                .allSatisfy(element -> assertThat(cluster.findFailure(node -> LogCluster.readBody(node, element)))
                        .containsInstanceOf(BodyReclaimedException.class));
    }

    private void blockLink(int nodeId, int otherNodeId) {
        cluster.machines.getNetwork().setLinkBlocked(nodeId, otherNodeId, true);
        cluster.machines.getNetwork().setLinkBlocked(otherNodeId, nodeId, true);
    }

    private void moveSlot(int memberId, int nextMemberId) {
        cluster.runCall(node -> node.getAdministration()
                .getMapGroup()
                .changeMap(map -> map.withCopyset(
                        map.copysets().get(copyset.copysetId()).replaceMember(memberId, nextMemberId, 0))));
        cluster.simulation.advanceTime(STEP_DURATION);
    }
}
