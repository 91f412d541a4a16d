package io.stageflow.cluster.delivery;

import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.control.batch.LingerPolicy;
import io.stageflow.core.scheduler.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the batches of one hop by destination, and flushes all destinations together. Urgent batches travel in
 * requests of their own. Owned by the event loop.
 */
final class BatchOutbox {
    /** A larger batch is sent alone. Requests stay on the transport's connection for small frames. */
    static final int MAX_REQUEST_SIZE_BYTES = 192 * 1024;

    final LingerPolicy linger = new LingerPolicy(0);

    /** Null at the writer, whose {@link RoundTimer} has waited already. */
    private final @Nullable LongRoundSchedule longRounds;

    private final EventLoop eventLoop;
    private final BiConsumer<Integer, List<PendingBatch>> sender;
    private final Map<Integer, List<PendingBatch>> lingeringBatches = new LinkedHashMap<>();
    private final Map<Integer, List<PendingBatch>> urgentBatches = new LinkedHashMap<>();
    private final Map<Integer, List<PendingBatch>> longRoundBatches = new LinkedHashMap<>();

    BatchOutbox(
            EventLoop eventLoop,
            @Nullable LongRoundSchedule longRounds,
            BiConsumer<Integer, List<PendingBatch>> sender) {
        this.longRounds = longRounds;
        this.eventLoop = eventLoop;
        this.sender = sender;
    }

    void addBatch(int destinationId, PendingBatch batch) {
        scheduleFlush(batch.batch())
                .computeIfAbsent(destinationId, _ -> new ArrayList<>())
                .add(batch);
    }

    /** Returns the batches with which {@code batch} leaves. */
    private Map<Integer, List<PendingBatch>> scheduleFlush(RoutedBatch batch) {
        if (batch.getIsUrgent()) {
            if (urgentBatches.isEmpty()) {
                eventLoop.execute(() -> flushBatches(urgentBatches));
            }
            return urgentBatches;
        }
        if (longRounds != null
                && longRounds.recordBatch(batch.getPace(), eventLoop.getNanoTime())
                && !longRounds.hasJustFlushed(eventLoop.getEpochMillis())) {
            if (longRoundBatches.isEmpty()) {
                eventLoop.schedule(
                        longRounds.getDelayNanos(eventLoop.getEpochMillis()),
                        () -> flushLingeringBatches(longRoundBatches));
            }
            return longRoundBatches;
        }
        if (lingeringBatches.isEmpty()) {
            eventLoop.schedule(
                    linger.getDelayNanos(eventLoop.getNanoTime(), eventLoop.getEpochMillis()),
                    () -> flushLingeringBatches(lingeringBatches));
        }
        return lingeringBatches;
    }

    private void flushLingeringBatches(Map<Integer, List<PendingBatch>> batchesByDestination) {
        linger.recordFlush(eventLoop.getNanoTime());
        flushBatches(batchesByDestination);
    }

    private void flushBatches(Map<Integer, List<PendingBatch>> batchesByDestination) {
        Map<Integer, List<PendingBatch>> flushedBatches = new LinkedHashMap<>(batchesByDestination);
        batchesByDestination.clear();
        flushedBatches.forEach(this::sendBatches);
    }

    private void sendBatches(int destinationId, List<PendingBatch> batches) {
        int startIndex = 0;
        int sizeBytes = 0;
        for (int index = 0; index < batches.size(); index++) {
            int batchSizeBytes = batches.get(index).getSizeBytes();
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
