package io.stageflow.cluster.log;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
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
    private static final int MAX_RECORD_SIZE_BYTES = 16 << 10;

    /** About a second of appends. A longer retention would only make the garbage collector copy the records. */
    private static final long MAX_APPENDED_BYTES_PER_CORE = 3 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** Evicts the oldest records. */
    private static final class Cache {
        final LinkedHashMap<ByteString, byte[]> records = new LinkedHashMap<>();
        private final long maxBytes;
        private long sizeBytes;

        Cache(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        void addRecord(ByteString reference, byte[] record) {
            if (record.length <= MAX_RECORD_SIZE_BYTES && records.putIfAbsent(reference, record) == null) {
                sizeBytes += record.length + ENTRY_OVERHEAD_BYTES;
                while (sizeBytes > maxBytes) {
                    removeRecord(records.firstEntry().getKey());
                }
            }
        }

        byte @Nullable [] removeRecord(ByteString reference) {
            byte[] record = records.remove(reference);
            if (record != null) {
                sizeBytes -= record.length + ENTRY_OVERHEAD_BYTES;
            }
            return record;
        }
    }

    private final Membership membership;
    private final Cache appendedRecords;
    private final Cache receivedRecords;
    private long hitCount;

    RecordPush(NodeEnvironment environment, Membership membership) {
        this.membership = membership;
        long budgetBytes = MemoryShare.PUSHED_RECORDS.getBytes(environment);
        long appendedBytes = Math.min(
                budgetBytes / 4,
                MAX_APPENDED_BYTES_PER_CORE * environment.getWorkers().getThreadCount());
        appendedRecords = new Cache(appendedBytes);
        receivedRecords = new Cache(budgetBytes - appendedBytes);
        environment.getMetrics().registerCounter("log_pushed_reads", "Record reads that a pushed record replaced", () ->
                (double) hitCount);
    }

    public static boolean isEnabled(ClusterMap map) {
        return map.nodes().size() >= MIN_NODE_COUNT;
    }

    /** Returns a record that this node has just appended, or null. */
    public byte @Nullable [] findAppendedRecord(ByteString reference) {
        return appendedRecords.records.get(reference);
    }

    public void addReceivedRecord(ByteString reference, byte[] record) {
        receivedRecords.addRecord(reference, record);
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
