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
    /** Without the spool, a received record is kept for this long before a newer one may replace it. */
    public static final long MEMORY_RETENTION_NANOS = Duration.ofSeconds(30).toNanos();
    /** A received record is kept this much longer than the deferred backlog is old. */
    private static final long RETENTION_MARGIN_NANOS = Duration.ofSeconds(5).toNanos();

    /**
     * The backlog's age is unknown while members fail to answer, so the retention shrinks only by this factor per
     * update.
     */
    private static final double RETENTION_DECAY = 0.995;
    /** In a smaller cluster, reads batch by themselves and many are local. */
    private static final int MIN_NODE_COUNT = 6;

    /** A larger record is worth a request. */
    private static final int MAX_RECORD_SIZE_BYTES = 32 << 10;

    /** About a second of appends. A longer retention would only make the garbage collector copy the records. */
    private static final long MAX_APPENDED_BYTES_PER_CORE = 3 << 20;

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

        /**
         * Drops {@code record} rather than one younger than {@code retentionNanos}. Records are used in order, so
         * evicting the oldest would make every read of a long backlog a miss.
         */
        void addRecord(ByteString reference, byte[] record, long retentionNanos) {
            long nowNanos = clock.getNanoTime();
            if (record.length <= MAX_RECORD_SIZE_BYTES
                    && records.putIfAbsent(reference, new Entry(record, nowNanos)) == null) {
                sizeBytes += record.length + ENTRY_OVERHEAD_BYTES;
                while (sizeBytes > maxBytes) {
                    Map.Entry<ByteString, Entry> oldest = records.firstEntry();
                    if (nowNanos - oldest.getValue().addedNanos() < retentionNanos) {
                        removeRecord(reference);
                        return;
                    }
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
    private boolean isSpoolEnabled;

    public RecordPush(
            NodeEnvironment environment, Membership membership, TaskExecutor diskExecutor, BooleanSupplier isDiskFull) {
        this.isDiskFull = isDiskFull;
        this.clock = environment.getEventLoop();
        this.membership = membership;
        long budgetBytes = MemoryShare.PUSHED_RECORDS.getBytes(environment);
        long appendedBytes = Math.min(
                budgetBytes / 4,
                MAX_APPENDED_BYTES_PER_CORE * environment.getWorkers().getThreadCount());
        appendedRecords = new Cache(appendedBytes, (_, _) -> {});
        long spoolBytes = budgetBytes / 4;
        spool = new RecordSpool(environment, diskExecutor, spoolBytes);
        receivedRecords = new Cache(budgetBytes - appendedBytes - spoolBytes, this::spoolRecord);
        environment.getMetrics().registerCounter("log_pushed_reads", "Record reads that a pushed record replaced", () ->
                (double) hitCount);
    }

    public static boolean isEnabled(ClusterMap map) {
        return map.nodes().size() >= MIN_NODE_COUNT;
    }

    /** Returns a record that this node has just appended, or null. */
    public byte @Nullable [] findAppendedRecord(ByteString reference) {
        Entry entry = appendedRecords.records.get(reference);
        return entry == null ? null : entry.record();
    }

    public void addReceivedRecords(List<PushedRecord> records) {
        records.forEach(pushed -> receivedRecords.addRecord(
                pushed.getBodyReference(),
                pushed.getRecord().toByteArray(),
                isSpoolEnabled ? 0 : MEMORY_RETENTION_NANOS));
    }

    public void setSpoolEnabled(boolean isSpoolEnabled) {
        this.isSpoolEnabled = isSpoolEnabled;
    }

    /** Sets the age of the oldest output that a deferred stage has yet to process. Called about every 50 ms. */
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
        if (isEnabled(membership.getMap())) {
            for (int index = 0; index < records.size(); index++) {
                appendedRecords.addRecord(first.addToSequence(index).toByteString(), records.get(index), 0);
            }
        }
    }

    /** Removes and returns a received record. If there is no intact one, returns the result of {@code fallback}. */
    CompletableFuture<byte[]> takeReceivedRecord(
            RecordLocation location, Supplier<CompletableFuture<byte[]>> fallback) {
        RecordSpool.Read read = isEnabled(membership.getMap()) ? takeRecord(location.toByteString()) : null;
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
        if (isSpoolEnabled
                && backlogAgeNanos > 0
                && clock.getNanoTime() - entry.addedNanos() < backlogAgeNanos + RETENTION_MARGIN_NANOS
                && !isDiskFull.getAsBoolean()) {
            spool.addRecord(reference, entry.record());
        }
    }
}
