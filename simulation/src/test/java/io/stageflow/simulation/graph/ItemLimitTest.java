package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedCluster;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ItemLimitTest {
    @ParameterizedTest
    @CsvSource({"1, 4096, 4096", "4096, 1, 4096", "1, 4097, 0", "2, 2049, 0", "4097, 0, 0"})
    void countsAnItemOnceOnItsPath(int firstFanOut, int secondFanOut, int expectedCount) {
        GraphSimulation<String> cluster = new GraphSimulation<>(1, 3, _ -> {
            GraphBuilder builder = new GraphBuilder();
            var source = builder.addSource("source", Codec.TEXT);
            source.flatMap(item -> Collections.nCopies(firstFanOut, item), Codec.TEXT)
                    .addStatelessStage(
                            "relay", StatelessStage.<String, String>of(item -> item, _ -> "fallback"), Codec.TEXT)
                    .flatMap(item -> Collections.nCopies(secondFanOut, item), Codec.TEXT)
                    .addKeyedStage("end", new RecordingStage("end"));
            return builder.build(source);
        });

        cluster.runCall(node -> ((Admission.Admitted<String>)
                        node.getSource().openSession().admitRequest(0, 1))
                .upload()
                .commit(List.of("key"), "item"));
        cluster.waitUntilIdle();

        String items = cluster.runCall(node -> node.getKeyedClient("end").runQuery("key", RecordingStage.LIST, ""));
        assertThat(items.lines().filter("item end@key"::equals).count()).isEqualTo(expectedCount);
        int partitionId = SimulatedCluster.createMap(3).findPartitionId("key");
        assertThat(cluster.runCall(
                                node -> node.getFailedItemClient().readPage(partitionId, FailedItemClient.LOWEST_ID, 0))
                        .items())
                .hasSize(expectedCount == 0 ? 1 : 0);
    }
}
