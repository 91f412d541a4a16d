package io.stageflow.cluster.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.scheduler.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    /** With an older backlog, pushed records are probably evicted before they are used. */
    public static final long MAX_BACKLOG_AGE_NANOS = Duration.ofSeconds(30).toNanos();
    /** In a smaller cluster, reads batch by themselves and many are local. */
    private static final int MIN_NODE_COUNT = 6;

    /** A larger record is worth a request. */
    private static final int MAX_RECORD_SIZE_BYTES = 32 << 10;

    /** About a second of appends. A longer retention would only make the garbage collector copy the records. */
    private static final long MAX_APPENDED_BYTES_PER_CORE = 3 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record Entry(byte[] record, long addedNanos) {}

    /**
     * When full, evicts records older than {@code retentionNanos}, or else the new one. Records are used in order, so
     * evicting the oldest would make every read of a backlog that exceeds the cache a miss.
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
                            nowNanos - oldest.getValue().addedNanos() >= retentionNanos ? oldest.getKey() : reference);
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
    private long hitCount;

    public RecordPush(NodeEnvironment environment, Membership membership) {
        this.clock = environment.getEventLoop();
        this.membership = membership;
        long budgetBytes = MemoryShare.PUSHED_RECORDS.getBytes(environment);
        long appendedBytes = Math.min(
                budgetBytes / 4,
                MAX_APPENDED_BYTES_PER_CORE * environment.getWorkers().getThreadCount());
        appendedRecords = new Cache(appendedBytes, 0);
        receivedRecords = new Cache(budgetBytes - appendedBytes, MAX_BACKLOG_AGE_NANOS);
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
                pushed.getBodyReference(), pushed.getRecord().toByteArray()));
    }

    /** Removes and returns received records of {@code references}, to pass them on to another node. */
    public List<PushedRecord> takeReceivedRecords(List<BodyReference> references) {
        List<PushedRecord> records = new ArrayList<>();
        long remainingBytes = receivedRecords.maxBytes / 4;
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

    void addAppendedRecords(RecordLocation first, List<byte[]> records) {
        if (isEnabled(membership.getMap())) {
            for (int index = 0; index < records.size(); index++) {
                appendedRecords.addRecord(first.addToSequence(index).toByteString(), records.get(index));
            }
        }
    }

    /** Removes and returns a received record, or returns null. */
    byte @Nullable [] takeReceivedRecord(RecordLocation location) {
        byte[] record =
                receivedRecords.records.isEmpty() ? null : receivedRecords.removeRecord(location.toByteString());
        if (record == null || !RecordCodec.isIntact(location.messageId(), record)) {
            return null;
        }
        hitCount++;
        return record;
    }
}
