package io.stageflow.cluster.log;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.StreamTable.KnownStream;
import io.stageflow.core.control.BatchController;
import io.stageflow.core.graph.Body;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Assigns the sequences of one stream and collects its records into batches. Owned by the event loop.
 *
 * <p>A batch costs two fsyncs and a round trip whatever its size, so batches start at most once per
 * {@link #BATCH_INTERVAL_NANOS}. A record that arrives after a quiet interval is sent at once.
 */
final class StreamWriter {
    private static final long BATCH_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();
    private static final long MAX_BATCH_INTERVAL_NANOS = Duration.ofMillis(16).toNanos();
    private static final int MAX_BATCH_SIZE_BYTES = Body.CHUNK_SIZE_BYTES;

    private final LogContext context;
    private final PairAppender appender;
    private final KnownStream stream;
    private final List<byte[]> records = new ArrayList<>();
    private final List<Long> predecessorDistances = new ArrayList<>();
    private final List<MessageLog.Append> appends = new ArrayList<>();
    private EventLoop.Timer flushTimer = () -> {};
    private CompletableFuture<Void> flushedBatches = CompletableFuture.completedFuture(null);
    private int batchSizeBytes;
    private long lastSequence;
    private long lastFlushNanos;

    StreamWriter(LogContext context, PairAppender appender, KnownStream stream) {
        this.context = context;
        this.appender = appender;
        this.stream = stream;
        this.lastFlushNanos = context.getNanoTime();
    }

    /** Returns the last message id so far, once every append up to it is durable or has failed. */
    CompletableFuture<MessageId> awaitSettled() {
        MessageId last = new MessageId(stream.streamId, lastSequence);
        return (appends.isEmpty()
                        ? flushedBatches
                        : CompletableFuture.allOf(
                                flushedBatches, appends.getLast().durable()))
                .handle((_, _) -> last);
    }

    StreamId getStreamId() {
        return stream.streamId;
    }

    MessageLog.Append append(RecordContent content, double sourceLoad) {
        MessageLog.Append append =
                new MessageLog.Append(new MessageId(stream.streamId, ++lastSequence), new CompletableFuture<>());
        if (content.input() == null) {
            stream.checkpoint.add(lastSequence);
            predecessorDistances.add(-1L);
        } else {
            predecessorDistances.add(
                    content.predecessorSequence() == 0 ? 0 : lastSequence - content.predecessorSequence());
        }
        appends.add(append);
        records.add(RecordCodec.encodeRecord(append.messageId(), content));
        batchSizeBytes += records.getLast().length;
        if (batchSizeBytes >= MAX_BATCH_SIZE_BYTES) {
            flushTimer.cancel();
            flushBatch();
        } else if (appends.size() == 1) {
            flushTimer = context.schedule(
                    Math.max(
                            0,
                            lastFlushNanos
                                    + BatchController.scaleInterval(
                                            BATCH_INTERVAL_NANOS, MAX_BATCH_INTERVAL_NANOS, sourceLoad)
                                    - context.getNanoTime()),
                    this::flushBatch);
        }
        return append;
    }

    private void flushBatch() {
        List<MessageLog.Append> flushed = List.copyOf(appends);
        PairAppender.Batch batch = new PairAppender.Batch(
                flushed.getFirst().messageId(), List.copyOf(records), List.copyOf(predecessorDistances));
        flushedBatches =
                CompletableFuture.allOf(flushedBatches, flushed.getLast().durable());
        appends.clear();
        records.clear();
        predecessorDistances.clear();
        batchSizeBytes = 0;
        lastFlushNanos = context.getNanoTime();
        Futures.handleResult(
                context.environment(),
                appender.appendBatch(batch, stream),
                first -> {
                    for (int index = 0; index < flushed.size(); index++) {
                        flushed.get(index)
                                .durable()
                                .complete(first.addToSequence(index).toReference());
                    }
                },
                failure -> flushed.forEach(append -> append.durable().completeExceptionally(failure)));
    }
}
