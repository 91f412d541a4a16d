package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Flow;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.RequestOutcome;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request with an idempotency key gets no confirmation if it is going to be dropped. */
class RequestOutcomeTest {
    private boolean isStageFailing;

    @Test
    void confirmsNoRequestWhoseIdempotencyKeyIsUnchecked() {
        StatelessStage<String, String> stage = StatelessStage.of(
                item -> {
                    if (isStageFailing) {
                        throw new UnavailableException("the service is down");
                    }
                    return item;
                },
                item -> item);
        var cluster = startCluster(flow ->
                flow.addStatelessStage("check", stage, Codec.TEXT).addKeyedStage("end", new RecordingStage("end")));
        String requestId = cluster.runCall(node -> commitRequest(node, "one")).requestId();

        isStageFailing = true;
        for (String input : List.of("one", "two")) {
            Object answer = cluster.runCall(node -> commitRequest(node, input)
                    .handle((outcome, failure) -> failure == null ? outcome : Futures.unwrapFailure(failure)));
            assertThat(answer).isInstanceOf(UnavailableException.class);
        }

        isStageFailing = false;
        cluster.waitUntilIdle();
        assertThat(cluster.runCall(node -> commitRequest(node, "one")).requestId())
                .isEqualTo(requestId);
        assertThat(cluster.runCall(node -> commitRequest(node, "two")).isConflict())
                .isTrue();
        assertThat(listItems(cluster, "end", "a")).containsExactly("one end@a");
    }

    @ParameterizedTest
    @CsvSource({"a, false", "b, false", "a, true"})
    void appliesARepetitionOnlyIfTheWholeRequestWasDiscarded(String key, boolean hasAppliedItem) {
        var cluster = startCluster(flow -> {
            flow.filter(_ -> hasAppliedItem).addKeyedStage("other", new RecordingStage("other"));
            flow.keyBy(_ -> key).addKeyedStage("end", new RecordingStage("end") {
                @Override
                public void applyItem(KeyedState state, String item, BodyReference body) {
                    if (isStageFailing) {
                        throw new IllegalStateException();
                    }
                    super.applyItem(state, item, body);
                }
            });
        });
        int partitionId = SimulatedCluster.createMap(3).findPartitionId(key);
        isStageFailing = true;
        cluster.runCall(node -> commitRequest(node, "one"));
        cluster.waitUntilIdle();
        cluster.runCall(node -> node.getFailedItemClient()
                .readPage(partitionId, FailedItemClient.LOWEST_ID, 0)
                .thenCompose(page -> node.getFailedItemClient().discardItems(partitionId, page.items())));
        cluster.waitUntilIdle();

        isStageFailing = false;
        cluster.runCall(node -> commitRequest(node, "one"));
        cluster.runCall(node -> commitRequest(node, "one"));
        cluster.waitUntilIdle();

        assertThat(listItems(cluster, "end", key)).hasSize(hasAppliedItem ? 0 : 1);
        assertThat(listItems(cluster, "other", "a")).hasSize(hasAppliedItem ? 1 : 0);
    }

    private static GraphSimulation<String> startCluster(Consumer<Flow<String>> definition) {
        return new GraphSimulation<>(1, 3, _ -> {
            GraphBuilder builder = new GraphBuilder();
            var source = builder.addSource("source", Codec.TEXT);
            definition.accept(source);
            return builder.build(source);
        });
    }

    private static CompletableFuture<RequestOutcome> commitRequest(ClusterNode<String> node, String input) {
        return ((Admission.Admitted<String>) node.getSource().openSession().admitRequest(0, 1))
                .upload()
                .commitTracked("a", input, new TrackingOptions("token", input.hashCode(), false));
    }

    private static List<String> listItems(GraphSimulation<String> cluster, String stageName, String key) {
        return cluster.runCall(node -> node.getKeyedClient(stageName).runQuery(key, RecordingStage.LIST, ""))
                .lines()
                .toList();
    }
}
