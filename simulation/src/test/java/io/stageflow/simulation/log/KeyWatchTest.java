package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeyWatchTest {
    private static final byte[] QUERY = {};

    @Test
    void cancelledWatchesDoNotUseUpTheWatcherLimit() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.queryKey("a");
        KeyedClient client = cluster.machines.getNode(0).getKeyedClient();
        byte[] result = cluster.runCall(_ -> client.runQuery("a", QUERY));
        CompletableFuture<Void> first = client.awaitChange("a", QUERY, result);
        for (int index = 0; index < 60_000; index++) {
            client.awaitChange("a", QUERY, result).cancel(false);
        }
        List<CompletableFuture<Void>> watches = List.of(first, client.awaitChange("a", QUERY, result));
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(watches).noneMatch(CompletableFuture::isDone);

        cluster.sendRequests(0, List.of("a"), 1, 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(watches).allMatch(CompletableFuture::isDone);
    }
}
