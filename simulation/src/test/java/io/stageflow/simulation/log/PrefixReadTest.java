package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Body;
import io.stageflow.core.scheduler.Priority;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrefixReadTest {
    @ParameterizedTest
    @CsvSource({
        "100,101,100",
        "100000,0,0",
        "100000,5000,5000",
        "600000,5000,5000",
        "600000,262144,262144",
        "524288,262145,524288"
    })
    void everyNodeGetsThePrefix(int sizeBytes, int prefixBytes, int expectedSizeBytes) {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.sendRequests(0, List.of("key"), 1, sizeBytes);
        var elements = cluster.awaitElements("key", 1);
        byte[] content = cluster.runCall(node -> LogCluster.readBody(node, elements.getFirst()));

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.clientNodeId = nodeId;
            Body prefix = cluster.runCall(
                    node -> node.getLog().openPrefix(elements.getFirst().reference(), prefixBytes, Priority.DEFERRED));

            assertThat(cluster.<byte[]>runCall(_ -> prefix.readRange(0, sizeBytes)))
                    .isEqualTo(Arrays.copyOf(content, expectedSizeBytes));
            cluster.assertReadable(elements);
        }
    }
}
