package io.stageflow.cluster.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.graph.proto.GraphItem;
import io.stageflow.cluster.graph.proto.RoutedItems;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChannelLoadTest {
    @Test
    void returnsPrefixesWithinTheMemoryLimitIfLargeResultsArriveInAnyOrder() {
        var memory = new ChannelLoad.QueueMemory();
        ByteString value = ByteString.copyFrom(new byte[100_000]);
        List<RoutedItems> results = IntStream.range(0, 32)
                .mapToObj(index -> RoutedItems.newBuilder()
                        .addItems(GraphItem.newBuilder().setKey("key" + index).setValue(value))
                        .build())
                .toList();
        List<Runnable> completions = new ArrayList<>();
        var loads = IntStream.range(0, 100)
                .mapToObj(_ -> new ChannelLoad(memory, ChannelLoad.MAX_SIZE_BYTES)
                        .routeItems(
                                results.size(),
                                index -> new CompletableFuture<RoutedItems>()
                                        .completeAsync(() -> results.get(index), completions::add)))
                .toList();

        Collections.shuffle(completions, new Random(1));
        for (Runnable completion : completions) {
            completion.run();
            assertThat(memory.usedBytes).isLessThan(5 << 20);
        }

        assertThat(loads.stream().map(CompletableFuture::resultNow)).containsOnly(List.of(), results.subList(0, 3));
        assertThat(memory.usedBytes).isZero();
    }
}
