package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class OutputDeletionTest {
    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    void deletesOnlyTheNamedOutputsOfTheCallingKeyFromEveryReplica() {
        String key = cluster.findKey(cluster.initialMap.findPartitionId("other"));
        cluster.sendRequests(0, List.of(key), 3, 100);
        cluster.awaitElements(key, 3);
        cluster.sendRequests(0, List.of(key, "other"), 1, 100);
        cluster.awaitElements(key, 4);
        assertThat(listStoredOutputs(0)).contains("output-0", "output-1", "output-2");
        for (byte sequence : new byte[] {-1, 0, 1, 1, 3, 4, 5, 6}) {
            cluster.runCall(node -> node.getKeyedClient().executeCommand(key, new byte[] {sequence}));
        }
        for (int nodeId : List.of(0, 1, 2)) {
            cluster.waitUntil(() -> listStoredOutputs(nodeId).equals(List.of("output-1", "output-3")));
        }
        assertThat(cluster.runCall(node -> node.listLostItems(cluster.initialMap.findPartitionId(key), 1))
                        .getItemsList())
                .isEmpty();
    }

    private List<String> listStoredOutputs(int nodeId) {
        List<String> outputs = new ArrayList<>();
        cluster.machines
                .getMachine(nodeId)
                .getProcess()
                .getKeyValueStore()
                .scan(new byte[] {0}, new byte[] {-1}, (_, value) -> {
                    Pattern.compile("output-[0-9]")
                            .matcher(new String(value, StandardCharsets.ISO_8859_1))
                            .results()
                            .forEach(match -> outputs.add(match.group()));
                    return true;
                });
        return outputs;
    }
}
