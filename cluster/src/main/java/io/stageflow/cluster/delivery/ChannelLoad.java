package io.stageflow.cluster.delivery;

import io.stageflow.cluster.graph.proto.RoutedItems;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Collects the results of consecutive items of a channel, and bounds their memory. An edge can expand a small item to
 * hundreds of kilobytes, so the sizes are known only while the items are routed. The load then drops its last items,
 * which a later load routes again. Owned by the event loop.
 */
public final class ChannelLoad {
    /** The item that reaches this size is the last one. */
    static final int MAX_SIZE_BYTES = 256 * 1024;

    /** The bytes that the channels of one queue have loaded and not yet sent. */
    static final class QueueMemory {
        /** No load starts above this size. A running one drops all its items if the others hold twice as much. */
        static final int MAX_USED_BYTES = 2 << 20;

        long usedBytes;
    }

    private final QueueMemory memory;
    private final int maxSizeBytes;
    private final NavigableMap<Integer, RoutedItems> resultsByIndex = new TreeMap<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private long[] itemSizesBytes = {};
    private int itemCount;
    private long sizeBytes;

    ChannelLoad(QueueMemory memory, int maxSizeBytes) {
        this.maxSizeBytes = maxSizeBytes;
        this.memory = memory;
    }

    /** Runs {@code router} for up to {@code maxItemCount} indexes, and returns the results of a prefix. Called once. */
    public CompletableFuture<List<RoutedItems>> routeItems(
            int maxItemCount, IntFunction<CompletableFuture<RoutedItems>> router) {
        itemCount = maxItemCount;
        itemSizesBytes = new long[maxItemCount];
        for (int index = 0; isRetained(index); index++) {
            int itemIndex = index;
            router.apply(index).whenComplete((result, failure) -> {
                if (failure == null) {
                    addResult(itemIndex, result);
                } else if (isRetained(itemIndex)) {
                    completion.completeExceptionally(failure);
                }
            });
        }
        // The unfinished stage calls of dropped items still refer to this object, so it must not keep the results.
        return completion.thenApply(_ -> List.copyOf(resultsByIndex.values())).whenComplete((_, _) -> {
            resultsByIndex.clear();
            memory.usedBytes -= sizeBytes;
        });
    }

    /** Whether the load still needs the result of the item at {@code index}. */
    public boolean isRetained(int index) {
        return index < itemCount && !completion.isDone();
    }

    /** Counts {@code byteCount} bytes that the item at {@code index} has become. This may drop it, or others. */
    public void addBytes(int index, long byteCount) {
        if (!isRetained(index)) {
            return;
        }
        changeSize(index, byteCount);
        boolean isQueueFull = memory.usedBytes - sizeBytes >= 2L * QueueMemory.MAX_USED_BYTES;
        while (itemCount > 0 && (isQueueFull || sizeBytes - itemSizesBytes[itemCount - 1] >= maxSizeBytes)) {
            itemCount--;
            changeSize(itemCount, -itemSizesBytes[itemCount]);
            resultsByIndex.remove(itemCount);
        }
        if (resultsByIndex.size() == itemCount) {
            completion.complete(null);
        }
    }

    /** Returns how many items of the retained ones' average size fit a load, up to {@code maxItemCount}. */
    int estimateCapacity(int maxItemCount) {
        return sizeBytes == 0 ? maxItemCount : Math.clamp((long) itemCount * maxSizeBytes / sizeBytes, 1, maxItemCount);
    }

    private void addResult(int index, RoutedItems result) {
        if (isRetained(index)) {
            resultsByIndex.put(index, result);
            addBytes(index, result.getSerializedSize());
        }
    }

    private void changeSize(int index, long byteCount) {
        itemSizesBytes[index] += byteCount;
        sizeBytes += byteCount;
        memory.usedBytes += byteCount;
    }
}
