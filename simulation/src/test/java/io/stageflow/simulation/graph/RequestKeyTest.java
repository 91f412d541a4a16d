package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.EmittingStage;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Different keys, entry names and contents of requests are never taken for one. */
class RequestKeyTest {
    private static final int ABSENT_NODE_ID = 2;
    private static final String MALFORMED_TEXT = "bob\ud83d";

    private final Set<String> appliedItems = new HashSet<>();
    private int formatVersion = FormatVersions.NEWEST;
    private final SimulatedCluster<ClusterNode<String>> cluster = new SimulatedCluster<>(1, 3, environment -> {
        ClusterMap map = SimulatedCluster.createMap(3).withFormatVersion(formatVersion);
        ClusterNode<String> node = new ClusterNode<>(environment, map, createGraph());
        node.start();
        return node;
    });

    @Test
    void frontEndCannotPassMalformedKey() {
        startCluster();
        assertThatThrownBy(() -> startUpload().commit(List.of(MALFORMED_TEXT), "plain"))
                .hasMessageContaining("unpaired surrogate at index=3");
        assertThatThrownBy(() -> cluster.getNode(0).getKeyedClient().runQuery(MALFORMED_TEXT, new byte[0]))
                .hasMessageContaining("unpaired surrogate");
        assertThatThrownBy(() -> new TrackingOptions(MALFORMED_TEXT, 0, false))
                .hasMessageContaining("unpaired surrogate");
        sendRequest("bob\ud83d\ude00", "plain");
        assertThat(appliedItems).containsExactly("plain");
    }

    @ParameterizedTest
    @ValueSource(strings = {"keyBy", "emitItem", "putValue", "findValue"})
    void malformedKeyOrNameMakesFailedItem(String methodName) {
        startCluster();
        sendRequest("alice", methodName);
        assertThat(appliedItems).isEmpty();
        assertThat(cluster.sumMetric("keyed_failed_items")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"emitItem", "putValue", "findValue"})
    void replicasKeepTheirResultsDuringUpgrade(String methodName) {
        startPreviousFormat();
        sendRequest("alice", methodName);
        assertThat(cluster.getNode(0).getMembership().getMap().formatVersion()).isEqualTo(formatVersion);
        assertThat(appliedItems).containsExactly(methodName);
    }

    @Test
    void idempotencyKeyOutlivesUpgrade() {
        startPreviousFormat();
        assertThat(isConflict("old", 1, 1)).as("stored with the former hash").isFalse();
        assertThat(isConflict("old", 100, 1)).isFalse();
        cluster.getMachine(ABSENT_NODE_ID).start();
        cluster.getSimulation()
                .runUntil(
                        () -> cluster.getNode(0).getMembership().getMap().formatVersion() >= FormatVersions.FORMAT_2,
                        Duration.ofMinutes(1));
        assertThat(isConflict("old", 100, 1)).isFalse();
        assertThat(isConflict("old", 200, 2)).isTrue();

        assertThat(isConflict("new", 100, 1)).isFalse();
        assertThat(isConflict("new", 100, 1)).isFalse();
        assertThat(isConflict("new", 200, 1)).isTrue();
    }

    private boolean isConflict(String idempotencyKey, long contentHash, long formerContentHash) {
        TrackingOptions options = new TrackingOptions(idempotencyKey, contentHash, formerContentHash, false);
        return cluster.getSimulation()
                .awaitResult(startUpload().commitTracked("alice", "plain", options))
                .isConflict();
    }

    /** A node that does not answer keeps the cluster at its format version. */
    private void startPreviousFormat() {
        formatVersion = FormatVersions.FORMAT_2 - 1;
        cluster.startNodes();
        cluster.getSimulation()
                .runUntil(
                        () -> cluster.listRunningNodes().stream()
                                .allMatch(node -> node.listProblems().isEmpty()),
                        Duration.ofMinutes(1));
        cluster.getMachine(ABSENT_NODE_ID).kill();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(5));
    }

    private void startCluster() {
        cluster.startNodes();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(5));
    }

    private Upload<String> startUpload() {
        return ((Admission.Admitted<String>)
                        cluster.getNode(0).getSource().openSession().admitRequest(0, 1))
                .upload();
    }

    private void sendRequest(String key, String input) {
        cluster.getSimulation().awaitResult(startUpload().commit(List.of(key), input));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(5));
    }

    private Graph<String> createGraph() {
        GraphBuilder builder = new GraphBuilder();
        var source = builder.addSource("source", Codec.TEXT);
        source.addKeyedStage("first", new FirstStage())
                .keyBy(methodName -> methodName.equals("keyBy") ? MALFORMED_TEXT : "other")
                .addKeyedStage("last", new KeyedStage<String>() {
                    @Override
                    public void applyItem(KeyedState state, String item, BodyReference body) {
                        appliedItems.add(item);
                    }
                });
        return builder.build(source);
    }

    /** Passes {@link #MALFORMED_TEXT} to the method that the item names. */
    private static final class FirstStage implements EmittingStage<String, String> {
        @Override
        public Codec<String> getOutputCodec() {
            return Codec.TEXT;
        }

        @Override
        public void applyItem(KeyedState state, String methodName, BodyReference body) {
            state.findValue(methodName.equals("findValue") ? MALFORMED_TEXT : "name", Codec.TEXT);
            state.putValue(methodName.equals("putValue") ? MALFORMED_TEXT : "name", Codec.TEXT, "value");
            emitItem(state, methodName.equals("emitItem") ? MALFORMED_TEXT : "other", methodName);
        }
    }
}
