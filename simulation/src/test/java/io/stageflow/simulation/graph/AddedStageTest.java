package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolling restarts that add the keyed stage "added". */
class AddedStageTest {
    /** Each node leads the partition of some of these keys. */
    private static final List<String> KEYS =
            IntStream.range(0, 12).mapToObj(index -> "key" + index).toList();

    private final Set<Integer> upgradedNodeIds = new HashSet<>();
    private final GraphSimulation<String> cluster = new GraphSimulation<>(1, 3, environment -> {
        GraphBuilder builder = new GraphBuilder();
        var source = builder.addSource("source", Codec.TEXT);
        var emitted = source.addKeyedStage("first", new RecordingStage.Emitting("first", _ -> KEYS.getFirst()));
        emitted.addKeyedStage("end", new RecordingStage("end"));
        if (upgradedNodeIds.contains(environment.getNodeId())) {
            emitted.merge(builder.addSource("new source", Codec.TEXT))
                    .addKeyedStage("added", new RecordingStage("added"));
        }
        return builder.build(source);
    });

    @ParameterizedTest
    @ValueSource(strings = {"source", "new source"})
    void appliesTheRequestOfAnUpgradedWriterThatIsKilled(String sourceName) {
        upgradeNode(0);
        sendRequest(sourceName);
        cluster.getMachines().getMachine(0).kill();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(10));
        IntStream.range(0, 3).forEach(this::upgradeNode);
        cluster.waitUntilIdle();

        assertThat(listItems("added")).hasSameSizeAs(KEYS);
        assertThat(listFailedItems()).isEmpty();
    }

    @Test
    void keepsAWaitingRequestAsFailedItemsAfterADowngrade() {
        upgradeNode(0);
        sendRequest("source");
        upgradedNodeIds.clear();
        restartNode(0);
        cluster.waitUntilIdle();

        assertThat(listFailedItems()).extracting(FailedItemClient.Item::key).containsExactlyInAnyOrderElementsOf(KEYS);
        assertThat(listItems("end")).isEmpty();
    }

    @Test
    void appliesTheItemsOfExactlyTheConfirmedCommands() {
        upgradeNode(0);
        List<String> confirmedKeys =
                KEYS.stream().filter(key -> tryCommand(key, key)).toList();
        assertThat(tryCommand(KEYS.getFirst(), ""))
                .as("a command that emits nothing")
                .isTrue();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(10));
        upgradeNode(1);
        upgradeNode(2);
        cluster.waitUntilIdle();
        assertThat(listItems("added")).hasSameSizeAs(confirmedKeys);
        assertThat(listItems("end")).hasSameSizeAs(confirmedKeys);

        KEYS.forEach(key -> assertThat(tryCommand(key, key)).isTrue());
        cluster.waitUntilIdle();
        assertThat(listItems("added")).hasSize(confirmedKeys.size() + KEYS.size());
    }

    /** Returns false if the partition refuses the command. */
    private boolean tryCommand(String key, String item) {
        return cluster.runCall(node -> node.getKeyedClient("first")
                .executeCommand(key, Codec.TEXT.encode(item))
                .thenApply(_ -> true)
                .exceptionally(failure -> {
                    assertThat(failure).hasCauseInstanceOf(UnavailableException.class);
                    return false;
                }));
    }

    private void upgradeNode(int nodeId) {
        upgradedNodeIds.add(nodeId);
        restartNode(nodeId);
    }

    private void restartNode(int nodeId) {
        cluster.getMachines().getMachine(nodeId).kill();
        cluster.getMachines().startNodes();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(5));
    }

    private void sendRequest(String sourceName) {
        cluster.runCall(node -> ((Admission.Admitted<String>)
                        node.getSource(sourceName, Codec.TEXT).openSession().admitRequest(0, 1))
                .upload()
                .commit(KEYS, "item"));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(10));
    }

    private List<String> listItems(String stageName) {
        return KEYS.stream()
                .flatMap(key -> cluster.runCall(
                                node -> node.getKeyedClient(stageName).runQuery(key, RecordingStage.LIST, ""))
                        .lines())
                .toList();
    }

    private List<FailedItemClient.Item> listFailedItems() {
        return IntStream.range(0, SimulatedCluster.createMap(3).getPartitionCount())
                .mapToObj(partitionId -> cluster.runCall(
                        node -> node.getFailedItemClient().readPage(partitionId, FailedItemClient.LOWEST_ID, 0)))
                .flatMap(page -> page.items().stream())
                .toList();
    }
}
