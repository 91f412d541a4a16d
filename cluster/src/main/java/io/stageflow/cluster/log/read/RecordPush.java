package io.stageflow.cluster.log.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.scheduler.Clock;
import io.stageflow.core.scheduler.TaskExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The records that travel with their deliveries, so that a deferred stage on the partition's leader need not read them.
 * Owned by the event loop.
 *
 * <p>The bodies of one partition are spread over all nodes, so in a large cluster each read would be a request of its
 * own. A pushed record adds only bytes to a request that is sent anyway. Any record may be dropped; it is then read as
 * usual.
 */
public final class RecordPush {
    /** The records of a backlog of this age exceed the memory of a saturated node. */
    private static final long SPOOLED_BACKLOG_AGE_NANOS = Duration.ofSeconds(15).toNanos();

    /** A received record is kept this much longer than the deferred backlog is old. */
    private static final long RETENTION_MARGIN_NANOS = Duration.ofSeconds(5).toNanos();

    /**
     * The backlog's age is unknown while members fail to answer, so the retention shrinks only by this factor per
     * update.
     */
    private static final double RETENTION_DECAY = 0.98;
    /** A deferred stage reads this many records at a time, in one request per node. */
    private static final int READ_BATCH_RECORD_COUNT = 64;

    /** Relaying and spooling a record of this size costs as much CPU as a request that reads it. */
    private static final int MAX_RECORD_SIZE_BYTES = 32 << 10;

    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record Entry(byte[] record, long addedNanos) {}

    /** When full, passes its oldest records to {@code evictionListener}. */
    private final class Cache {
        final LinkedHashMap<ByteString, Entry> records = new LinkedHashMap<>();
        final long maxBytes;
        private final BiConsumer<ByteString, Entry> evictionListener;
        private long sizeBytes;

        Cache(long maxBytes, BiConsumer<ByteString, Entry> evictionListener) {
            this.evictionListener = evictionListener;
            this.maxBytes = maxBytes;
        }

        void addRecord(ByteString reference, byte[] record) {
            long nowNanos = clock.getNanoTime();
            if (record.length <= MAX_RECORD_SIZE_BYTES
                    && records.putIfAbsent(reference, new Entry(record, nowNanos)) == null) {
                sizeBytes += record.length + ENTRY_OVERHEAD_BYTES;
                while (sizeBytes > maxBytes) {
                    Map.Entry<ByteString, Entry> oldest = records.firstEntry();
                    removeRecord(oldest.getKey());
                    evictionListener.accept(oldest.getKey(), oldest.getValue());
                }
            }
        }

        byte @Nullable [] removeRecord(ByteString reference) {
            Entry entry = records.remove(reference);
            if (entry == null) {
                return null;
            }
            sizeBytes -= entry.record().length + ENTRY_OVERHEAD_BYTES;
            return entry.record();
        }
    }

    private final Clock clock;
    private final Membership membership;
    private final Cache appendedRecords;
    private final Cache receivedRecords;
    private final RecordSpool spool;
    private final BooleanSupplier isDiskFull;
    private long backlogAgeNanos;
    private long hitCount;

    public RecordPush(
            NodeEnvironment environment, Membership membership, TaskExecutor diskExecutor, BooleanSupplier isDiskFull) {
        this.isDiskFull = isDiskFull;
        this.clock = environment.getEventLoop();
        this.membership = membership;
        long budgetBytes = MemoryShare.PUSHED_RECORDS.getBytes(environment);
        long appendedBytes = budgetBytes / 4;
        appendedRecords = new Cache(appendedBytes, (_, _) -> {});
        long spoolBytes = budgetBytes / 4;
        spool = new RecordSpool(environment, diskExecutor, spoolBytes);
        receivedRecords = new Cache(budgetBytes - appendedBytes - spoolBytes, this::spoolRecord);
        environment.getMetrics().registerCounter("log_pushed_reads", "Record reads that a pushed record replaced", () ->
                (double) hitCount);
    }

    /**
     * Removes the appended records of {@code references}, and returns up to {@code maxBytes} that {@code nodeId} lacks.
     */
    public List<PushedRecord> takeAppendedRecords(List<ByteString> references, int nodeId, int maxBytes) {
        ClusterMap map = membership.getMap();
        // The fewer nodes there are, the more reads share a request, and the smaller a record must be to repay a spool.
        int maxRecordBytes = backlogAgeNanos < SPOOLED_BACKLOG_AGE_NANOS
                ? MAX_RECORD_SIZE_BYTES
                : MAX_RECORD_SIZE_BYTES
                        / Math.ceilDiv(READ_BATCH_RECORD_COUNT, map.nodes().size());
        List<PushedRecord> records = new ArrayList<>();
        int remainingBytes = maxBytes;
        for (ByteString reference : references) {
            byte[] record = appendedRecords.removeRecord(reference);
            if (record != null
                    && record.length <= Math.min(maxRecordBytes, remainingBytes)
                    && !RecordLocation.decode(reference.toByteArray())
                            .listNodeIds(map)
                            .contains(nodeId)) {
                remainingBytes -= record.length;
                records.add(wrapRecord(reference, record));
            }
        }
        return records;
    }

    public static boolean isEnabled(ClusterMap map) {
        return map.nodes().size() >= 6;
    }

    public void addReceivedRecords(List<PushedRecord> records) {
        records.forEach(pushed -> receivedRecords.addRecord(
                pushed.getBodyReference(), pushed.getRecord().toByteArray()));
    }

    /**
     * Sets the age of the oldest output that a deferred stage has yet to process. Called once per heartbeat interval.
     */
    public void setBacklogAgeNanos(long ageNanos) {
        backlogAgeNanos = Math.max(ageNanos, (long) ((double) backlogAgeNanos * RETENTION_DECAY));
        spool.deleteOldFiles(isDiskFull.getAsBoolean() ? 0 : backlogAgeNanos + RETENTION_MARGIN_NANOS);
    }

    /** Removes and returns received records of {@code references}, to pass them on to another node. */
    public CompletableFuture<List<PushedRecord>> takeReceivedRecords(List<BodyReference> references) {
        List<CompletableFuture<PushedRecord>> records = new ArrayList<>();
        long remainingBytes = receivedRecords.maxBytes / 2;
        for (BodyReference reference : references) {
            ByteString key = UnsafeByteOperations.unsafeWrap(reference.encoded());
            RecordSpool.Read read = remainingBytes > 0 ? takeRecord(key) : null;
            if (read != null) {
                remainingBytes -= read.sizeBytes();
                records.add(read.record().thenApply(record -> wrapRecord(key, record)));
            }
        }
        return Futures.collectResults(records);
    }

    public static PushedRecord wrapRecord(ByteString reference, byte[] record) {
        return PushedRecord.newBuilder()
                .setBodyReference(reference)
                .setRecord(UnsafeByteOperations.unsafeWrap(record))
                .build();
    }

    public void addAppendedRecords(RecordLocation first, List<byte[]> records) {
        for (int index = 0; index < records.size(); index++) {
            appendedRecords.addRecord(first.addToSequence(index).toByteString(), records.get(index));
        }
    }

    /** Removes and returns a received record. If there is no intact one, returns the result of {@code fallback}. */
    CompletableFuture<byte[]> takeReceivedRecord(
            RecordLocation location, Supplier<CompletableFuture<byte[]>> fallback) {
        RecordSpool.Read read = takeRecord(location.toByteString());
        if (read == null) {
            return fallback.get();
        }
        return read.record().thenCompose(record -> {
            if (!RecordCodec.isIntact(location.messageId(), record)) {
                return fallback.get();
            }
            hitCount++;
            return read.record();
        });
    }

    private RecordSpool.@Nullable Read takeRecord(ByteString reference) {
        byte[] record = receivedRecords.removeRecord(reference);
        return record == null
                ? spool.takeRecord(reference)
                : new RecordSpool.Read(0, record.length, CompletableFuture.completedFuture(record));
    }

    /** A record that is older than the backlog has been processed without its pushed copy. */
    private void spoolRecord(ByteString reference, Entry entry) {
        if (backlogAgeNanos > 0
                && clock.getNanoTime() - entry.addedNanos() < backlogAgeNanos + RETENTION_MARGIN_NANOS
                && !isDiskFull.getAsBoolean()) {
            spool.addRecord(reference, entry.record());
        }
    }
}
