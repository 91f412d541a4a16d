package io.stageflow.cluster.delivery;

import io.stageflow.core.scheduler.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;

/** Collects batches by destination and flushes all destinations together. Owned by the event loop. */
final class BatchOutbox {
    /** A larger batch is sent alone. Requests stay on the transport's connection for small frames. */
    private static final int MAX_REQUEST_SIZE_BYTES = 192 * 1024;

    private final EventLoop eventLoop;
    private final LongUnaryOperator delayNanos;
    private final BiConsumer<Integer, List<PendingBatch>> sender;
    private Map<Integer, List<PendingBatch>> batchesByDestination = new LinkedHashMap<>();
    private long lastFlushNanos;

    /** {@code delayNanos} maps the time since the last flush to the time until the next. */
    BatchOutbox(EventLoop eventLoop, LongUnaryOperator delayNanos, BiConsumer<Integer, List<PendingBatch>> sender) {
        this.eventLoop = eventLoop;
        this.delayNanos = delayNanos;
        this.sender = sender;
        this.lastFlushNanos = eventLoop.getNanoTime();
    }

    void addBatch(int destinationId, PendingBatch batch) {
        if (batchesByDestination.isEmpty()) {
            eventLoop.schedule(delayNanos.applyAsLong(eventLoop.getNanoTime() - lastFlushNanos), this::flushBatches);
        }
        batchesByDestination
                .computeIfAbsent(destinationId, _ -> new ArrayList<>())
                .add(batch);
    }

    private void flushBatches() {
        lastFlushNanos = eventLoop.getNanoTime();
        Map<Integer, List<PendingBatch>> flushedBatches = batchesByDestination;
        batchesByDestination = new LinkedHashMap<>();
        flushedBatches.forEach(this::sendBatches);
    }

    private void sendBatches(int destinationId, List<PendingBatch> batches) {
        int startIndex = 0;
        int sizeBytes = 0;
        for (int index = 0; index < batches.size(); index++) {
            int batchSizeBytes = batches.get(index).batch().getSerializedSize();
            if (index > startIndex && sizeBytes + batchSizeBytes > MAX_REQUEST_SIZE_BYTES) {
                sender.accept(destinationId, batches.subList(startIndex, index));
                startIndex = index;
                sizeBytes = 0;
            }
            sizeBytes += batchSizeBytes;
        }
        sender.accept(destinationId, batches.subList(startIndex, batches.size()));
    }
}
