package io.stageflow.cluster.log.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.scheduler.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    /** The records of a backlog of this age exceed the memory of a saturated node, so none is pushed. */
    private static final long MAX_BACKLOG_AGE_NANOS = Duration.ofSeconds(15).toNanos();

    /** Relaying a larger record costs more CPU than a request that reads it. */
    private static final int MAX_RECORD_SIZE_BYTES = 32 << 10;

    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record Entry(byte[] record, long addedNanos) {}

    /**
     * When full, drops the new record rather than one younger than {@code retentionNanos}. Records are used in order,
     * so evicting the oldest would make every read of a backlog a miss.
     */
    private final class Cache {
        final LinkedHashMap<ByteString, Entry> records = new LinkedHashMap<>();
        final long maxBytes;
        private final long retentionNanos;
        private long sizeBytes;

        Cache(long maxBytes, long retentionNanos) {
            this.retentionNanos = retentionNanos;
            this.maxBytes = maxBytes;
        }

        void addRecord(ByteString reference, byte[] record) {
            long nowNanos = clock.getNanoTime();
            if (record.length <= MAX_RECORD_SIZE_BYTES
                    && records.putIfAbsent(reference, new Entry(record, nowNanos)) == null) {
                sizeBytes += record.length + ENTRY_OVERHEAD_BYTES;
                while (sizeBytes > maxBytes) {
                    Map.Entry<ByteString, Entry> oldest = records.firstEntry();
                    removeRecord(
                            nowNanos - oldest.getValue().addedNanos() < retentionNanos ? reference : oldest.getKey());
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
    private long backlogAgeNanos;
    private long hitCount;

    public RecordPush(NodeEnvironment environment, Membership membership) {
        this.clock = environment.getEventLoop();
        this.membership = membership;
        long budgetBytes = MemoryShare.PUSHED_RECORDS.getBytes(environment);
        long appendedBytes = budgetBytes / 4;
        appendedRecords = new Cache(appendedBytes, 0);
        receivedRecords = new Cache(budgetBytes - appendedBytes, MAX_BACKLOG_AGE_NANOS);
        environment.getMetrics().registerCounter("log_pushed_reads", "Record reads that a pushed record replaced", () ->
                (double) hitCount);
    }

    /**
     * Removes the appended records of {@code references}, and returns up to {@code maxBytes} that {@code nodeId} lacks.
     */
    public List<PushedRecord> takeAppendedRecords(List<ByteString> references, int nodeId, int maxBytes) {
        ClusterMap map = membership.getMap();
        List<PushedRecord> records = new ArrayList<>();
        int remainingBytes = maxBytes;
        for (ByteString reference : references) {
            byte[] record = appendedRecords.removeRecord(reference);
            if (record != null
                    && record.length <= remainingBytes
                    && backlogAgeNanos < MAX_BACKLOG_AGE_NANOS
                    && !RecordLocation.decode(reference.toByteArray())
                            .listNodeIds(map)
                            .contains(nodeId)) {
                remainingBytes -= record.length;
                records.add(wrapRecord(reference, record));
            }
        }
        return records;
    }

    public void addReceivedRecords(List<PushedRecord> records) {
        records.forEach(pushed -> receivedRecords.addRecord(
                pushed.getBodyReference(), pushed.getRecord().toByteArray()));
    }

    /**
     * Sets the age of the oldest output that a deferred stage has yet to process. Called once per heartbeat interval.
     */
    public void setBacklogAgeNanos(long ageNanos) {
        backlogAgeNanos = ageNanos;
    }

    /** Removes and returns received records of {@code references}, to pass them on to another node. */
    public List<PushedRecord> takeReceivedRecords(List<BodyReference> references) {
        List<PushedRecord> records = new ArrayList<>();
        long remainingBytes = receivedRecords.maxBytes / 3;
        for (BodyReference reference : references) {
            ByteString key = UnsafeByteOperations.unsafeWrap(reference.encoded());
            byte[] record = remainingBytes > 0 ? receivedRecords.removeRecord(key) : null;
            if (record != null) {
                remainingBytes -= record.length;
                records.add(wrapRecord(key, record));
            }
        }
        return records;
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
        byte[] record = receivedRecords.removeRecord(location.toByteString());
        if (record == null || !RecordCodec.isIntact(location.messageId(), record)) {
            return fallback.get();
        }
        hitCount++;
        return CompletableFuture.completedFuture(record);
    }
}
