package io.stageflow.cluster.log.append;

import io.stageflow.cluster.io.Compression;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.StreamTable.KnownStream;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.batch.LingerPolicy;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.graph.Body;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Assigns the sequences of one stream and collects its records into batches. Owned by the event loop.
 *
 * <p>A batch costs two fsyncs and a round trip whatever its size, so batches linger as the {@link LingerPolicy} says.
 */
public final class StreamWriter {
    /** Before compression, and per {@code APPEND_INTERVAL} of the current interval. */
    private static final int MAX_BATCH_SIZE_BYTES = 4 * Body.CHUNK_SIZE_BYTES;

    /** A batch's index value lists the keys that have released its records, and each release rewrites it. */
    private static final int MAX_BATCH_KEY_COUNT = 256;

    /**
     * An upload stops reading while this many of its chunks are not durable, so a batch with as many does not linger.
     * It is scaled like the size of a batch.
     */
    public static final int MAX_PENDING_CHUNK_COUNT = 2;
    /** Compressing a smaller batch costs less than passing it to a worker. */
    private static final int MIN_WORKER_BATCH_SIZE_BYTES = 32 << 10;

    private final LogContext context;
    private final PairAppender appender;
    private final RecordPush recordPush;
    private final KnownStream stream;
    private final List<RecordContent> contents = new ArrayList<>();
    private final List<Long> predecessorDistances = new ArrayList<>();
    private final List<MessageLog.Append> appends = new ArrayList<>();
    private final LingerPolicy linger = new LingerPolicy(ControlSettings.APPEND_INTERVAL.toMillis());
    private EventLoop.Timer flushTimer = () -> {};
    private CompletableFuture<Void> flushedBatches = CompletableFuture.completedFuture(null);
    private int batchSizeBytes;
    private int keyCount;
    private int chunkCount;
    private long lastSequence;
    private long previousBatchStartSequence;
    private int previousBatchRecordCount;

    /** The records of the previous batch whose session has a record in the current one. */
    private int succeededRecordCount;

    public StreamWriter(LogContext context, PairAppender appender, RecordPush recordPush, KnownStream stream) {
        this.recordPush = recordPush;
        this.context = context;
        this.appender = appender;
        this.stream = stream;
    }

    /** Returns how many chunks of one upload may wait to become durable. Called on the event loop. */
    public static int getMaxPendingChunkCount(LoadMonitor monitor) {
        return MAX_PENDING_CHUNK_COUNT * getBatchScale(monitor);
    }

    /** A longer interval saves fsyncs only if the limits that end a batch early grow with it. */
    private static int getBatchScale(LoadMonitor monitor) {
        return (int) (monitor.getAppendInterval().toMillis() / ControlSettings.APPEND_INTERVAL.toMillis());
    }

    /** Returns the last message id so far, once every append up to it is durable or has failed. */
    public CompletableFuture<MessageId> awaitSettled() {
        MessageId last = new MessageId(stream.streamId, lastSequence);
        return (appends.isEmpty()
                        ? flushedBatches
                        : CompletableFuture.allOf(
                                flushedBatches, appends.getLast().durable()))
                .handle((_, _) -> last);
    }

    public StreamId getStreamId() {
        return stream.streamId;
    }

    public MessageLog.Append append(RecordContent content) {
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
        contents.add(content);
        batchSizeBytes += content.tail().length;
        keyCount += content.keys().size();
        chunkCount += content.tail().length / Body.CHUNK_SIZE_BYTES;
        long predecessorIndex = content.predecessorSequence() - previousBatchStartSequence;
        // A session waits for each acknowledgment, so once all have returned, linger would only limit their rate.
        boolean haveAllSessionsReturned = predecessorIndex >= 0
                && predecessorIndex < previousBatchRecordCount
                && ++succeededRecordCount == previousBatchRecordCount;
        LoadMonitor monitor = context.environment().getLoadMonitor();
        if (batchSizeBytes >= MAX_BATCH_SIZE_BYTES * getBatchScale(monitor) || keyCount >= MAX_BATCH_KEY_COUNT) {
            flushTimer.cancel();
            flushBatch();
        } else if (haveAllSessionsReturned || chunkCount >= getMaxPendingChunkCount(monitor)) {
            endLinger();
        } else if (appends.size() == 1) {
            linger.setInterval(monitor.getAppendInterval().toMillis(), 0);
            flushTimer = context.schedule(
                    linger.getDelayNanos(
                            context.getNanoTime(),
                            context.environment().getEventLoop().getEpochMillis()),
                    this::flushBatch);
        }
        return append;
    }

    /** Sends the current batch after the running task. */
    public void endLinger() {
        flushTimer.cancel();
        if (!appends.isEmpty()) {
            flushTimer = context.schedule(0, this::flushBatch);
        }
    }

    private CompletableFuture<PairAppender.Batch> encodeBatch() {
        MessageId first = appends.getFirst().messageId();
        List<RecordContent> batchContents = List.copyOf(contents);
        List<Long> distances = List.copyOf(predecessorDistances);
        Compression compression = context.environment().getBodyCompression();
        Compression.Effort effort = context.environment().isCpuSaturated()
                        && context.environment().isEnabled(Mechanism.ADAPTIVE_COMPRESSION)
                ? Compression.Effort.LOW
                : Compression.Effort.NORMAL;
        Supplier<PairAppender.Batch> encoder = () -> {
            List<byte[]> records = new ArrayList<>(batchContents.size());
            for (RecordContent content : batchContents) {
                records.add(RecordCodec.encodeRecord(
                        new MessageId(first.streamId(), first.sequence() + records.size()),
                        content,
                        compression,
                        effort));
            }
            return new PairAppender.Batch(first, records, distances);
        };
        TaskExecutor workers = context.environment().getWorkers();
        return workers.getThreadCount() > 1 && batchSizeBytes >= MIN_WORKER_BATCH_SIZE_BYTES
                ? workers.submit(Priority.INTERACTIVE, encoder::get)
                : CompletableFuture.completedFuture(encoder.get());
    }

    private void flushBatch() {
        List<MessageLog.Append> flushed = List.copyOf(appends);
        CompletableFuture<PairAppender.Batch> encoded = encodeBatch();
        flushedBatches =
                CompletableFuture.allOf(flushedBatches, flushed.getLast().durable());
        appends.clear();
        contents.clear();
        predecessorDistances.clear();
        batchSizeBytes = 0;
        keyCount = 0;
        chunkCount = 0;
        stream.lastAppendEpochMillis = context.environment().getEventLoop().getEpochMillis();
        linger.recordFlush(context.getNanoTime());
        previousBatchStartSequence = flushed.getFirst().messageId().sequence();
        previousBatchRecordCount = flushed.size();
        succeededRecordCount = 0;
        Futures.handleResult(
                context.environment(),
                encoded.thenCompose(batch -> appender.appendBatch(batch, stream)),
                first -> {
                    recordPush.addAppendedRecords(first, encoded.resultNow().records());
                    for (int index = 0; index < flushed.size(); index++) {
                        flushed.get(index)
                                .durable()
                                .complete(first.addToSequence(index).toReference());
                    }
                },
                failure -> flushed.forEach(append -> append.durable().completeExceptionally(failure)));
    }
}
