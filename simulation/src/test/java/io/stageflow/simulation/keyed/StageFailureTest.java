package io.stageflow.simulation.keyed;

import static io.stageflow.simulation.SimulatedCluster.INTEGER_CODEC;
import static io.stageflow.simulation.keyed.LedgerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.cluster.partition.FailedItemClient.Item;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.StageFailureException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StageFailureTest {
    private final LedgerCluster cluster = new LedgerCluster();

    @AfterEach
    void assertNoNodeHalted() {
        assertThat(cluster.haltCauses).isEmpty();
    }

    @Test
    void keepsAnItemThatThrowsUntilAFixedVersionAppliesItOnce() {
        cluster.sendAmounts(100, Integer.MAX_VALUE, 5);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        List<Item> items = listFailedItems();
        assertThat(items).extracting(Item::exceptionClass).containsExactly("java.lang.ArithmeticException");
        assertThat(retryItems(items)).isEqualTo(items);
        assertThat(cluster.machines.sumMetric("keyed_failed_items")).isEqualTo(1);
        assertThat(cluster.readBalances()).containsExactly(105, 105, 105);
        assertThat(cluster.listExportedAmounts()).containsExactly(100, 5);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.restartNode(nodeId, new LedgerStage.WithFee());
        }
        assertThat(retryItems(items)).isEmpty();
        assertThat(retryItems(items)).isEmpty();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(listFailedItems()).isEmpty();
        assertThat(cluster.readBalances()).containsOnly(Integer.MAX_VALUE);
        assertThat(cluster.listExportedAmounts()).containsExactly(100, 5, Integer.MAX_VALUE);
    }

    @Test
    void discardsOnlyTheSelectedItem() {
        cluster.sendAmounts(100, Integer.MAX_VALUE, Integer.MAX_VALUE);
        List<Item> items = listFailedItems();

        cluster.runCall(node -> node.getFailedItemClient().discardItems(cluster.partitionId, items.subList(0, 1)));

        assertThat(listFailedItems()).containsExactly(items.get(1));
    }

    @Test
    void distinguishesAnIoExceptionOfTheStageFromAStorageFailure() {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.restartNode(nodeId, new LedgerStage() {
                @Override
                int computeBalance(KeyedView state, int balance, int amount) {
                    state.scan(new byte[0], new byte[] {-1}, (_, _) -> {
                        throw new UncheckedIOException(new IOException("malformed entry"));
                    });
                    return amount;
                }
            });
        }
        cluster.sendAmounts(100);

        assertThat(listFailedItems()).extracting(Item::exceptionClass).containsExactly("java.io.UncheckedIOException");
    }

    @Test
    void failsOnlyTheCommandOrQueryThatThrows() {
        cluster.sendAmounts(100);

        assertFails(client -> client.executeCommand(KEY, INTEGER_CODEC.encode(Integer.MAX_VALUE)));
        assertFails(client -> client.runQuery(KEY, new byte[1]));

        assertThat(cluster.readBalances()).containsExactly(100, 100, 100);
    }

    private void assertFails(Function<KeyedClient, CompletableFuture<byte[]>> call) {
        Throwable failure = cluster.runCall(
                node -> call.apply(node.getKeyedClient()).handle((_, thrown) -> Futures.unwrapFailure(thrown)));
        assertThat(failure).isInstanceOf(StageFailureException.class);
    }

    private List<Item> listFailedItems() {
        return cluster.runCall(
                        node -> node.getFailedItemClient().readPage(cluster.partitionId, FailedItemClient.LOWEST_ID, 0))
                .items();
    }

    private List<Item> retryItems(List<Item> items) {
        return cluster.runCall(node -> node.getFailedItemClient().retryItems(cluster.partitionId, items))
                .items();
    }
}
