package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitOutboxTest {
    private static final int NODE_COUNT = 6;

    /** Two items fill a batch of the channel. A repeated batch still reaches the available partitions of its items. */
    private static final int ITEM_SIZE_BYTES = 20_000;

    /** Stage "first" emits each item to the key that is its first word. */
    private final GraphSimulation<String> cluster = new GraphSimulation<>(1, NODE_COUNT, _ -> {
        GraphBuilder builder = new GraphBuilder();
        var source = builder.addSource("source", Codec.TEXT);
        source.addKeyedStage(
                        "first", new RecordingStage.Emitting("first", item -> item.substring(0, item.indexOf(' '))))
                .addKeyedStage("end", new RecordingStage("end"));
        return builder.build(source);
    });

    private final SimulatedCluster<ClusterNode<String>> machines = cluster.getMachines();

    @Test
    void unavailablePartitionDelaysNoItemOfItsChild() {
        int rootCount = getMap().getPartitionCount();
        machines.listRunningNodes().forEach(node -> node.getAdministration().setMinPartitionsPerNode(5));
        cluster.getSimulation().runUntil(() -> getMap().getPartitionCount() > rootCount, Duration.ofMinutes(1));
        cluster.waitUntilIdle();
        // A new node takes slots, which separates some children from their parents.
        cluster.runCall(node -> node.getAdministration().joinNode(SimulatedCluster.createNodeInfo(NODE_COUNT)));
        machines.addMachine().start();
        cluster.getSimulation().advanceTime(Duration.ofMinutes(1));
        int parentId = IntStream.range(0, rootCount)
                .filter(partitionId -> {
                    List<Integer> nodeIds = selectMembersToStop(partitionId, partitionId + rootCount);
                    return keepsMajority(partitionId + rootCount, nodeIds);
                })
                .findFirst()
                .orElseThrow();
        int childId = parentId + rootCount;
        List<Integer> stoppedIds = selectMembersToStop(parentId, childId);
        int sourceId = IntStream.range(0, rootCount)
                .filter(partitionId -> keepsMajority(partitionId, stoppedIds))
                .findFirst()
                .orElseThrow();
        stoppedIds.forEach(nodeId -> machines.getMachine(nodeId).kill());
        cluster.getSimulation().advanceTime(Duration.ofSeconds(10));
        sendItem(sourceId, childId);
        assertThat(countItems("end", childId)).isEqualTo(1);

        sendItem(sourceId, parentId);
        sendItem(sourceId, parentId);
        sendItem(sourceId, childId);

        assertThat(countItems("first", sourceId)).isEqualTo(4);
        assertThat(countItems("end", childId))
                .as("items of the available child partition")
                .isEqualTo(2);

        machines.startNodes();
        sendItem(sourceId, childId);
        assertThat(countItems("end", parentId)).isEqualTo(2);
        assertThat(countItems("end", childId)).isEqualTo(3);
    }

    /** Returns two members of the parent, preferring those outside the child. Node 0 is the client, and never stops. */
    private List<Integer> selectMembersToStop(int parentId, int childId) {
        Copyset child = getMap().getGroupCopyset(childId);
        return getMap().getGroupCopyset(parentId).nodeIds().stream()
                .filter(nodeId -> nodeId != 0)
                .sorted(Comparator.comparing(child::holdsData))
                .limit(2)
                .toList();
    }

    private boolean keepsMajority(int partitionId, List<Integer> stoppedIds) {
        return stoppedIds.stream()
                        .filter(getMap().getGroupCopyset(partitionId)::holdsData)
                        .count()
                < 2;
    }

    private void sendItem(int sourcePartitionId, int targetPartitionId) {
        cluster.runCall(node -> ((Admission.Admitted<String>)
                        node.getSource().openSession().admitRequest(0, 1))
                .upload()
                .commit(List.of(findKey(sourcePartitionId)), findKey(targetPartitionId) + " ".repeat(ITEM_SIZE_BYTES)));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(15));
    }

    private long countItems(String stageName, int partitionId) {
        return cluster.runCall(
                        node -> node.getKeyedClient(stageName).runQuery(findKey(partitionId), RecordingStage.LIST, ""))
                .lines()
                .count();
    }

    private String findKey(int partitionId) {
        return IntStream.range(0, 10_000)
                .mapToObj(index -> "key" + index)
                .filter(key -> getMap().findPartitionId(key) == partitionId)
                .findFirst()
                .orElseThrow();
    }

    private ClusterMap getMap() {
        return machines.getNode(0).getMembership().getMap();
    }
}
