package io.stageflow.cluster.delivery;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.partition.PartitionLayout;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries of one node to one partition. Owned by the event loop.
 *
 * <p>A request is a prefix of the queue and only one is outstanding, so a delivery is sent only behind all earlier ones
 * that are not known to be applied (I7).
 */
final class PartitionQueue {
    private static final int MAX_REQUEST_SIZE_BYTES = 64 * 1024;

    /** The part of a message that belongs to one partition. */
    static final class Entry {
        final PartitionQueue queue;
        final DeliveryRouter.Route route;
        final DeliveryRecord.Builder record = DeliveryRecord.newBuilder();
        /** The result of {@code record}, from the time that the entry is ready. */
        private DeliveryRecord readyRecord = DeliveryRecord.getDefaultInstance();

        private boolean isSent;
        /** The start of the entry's age, which excludes the time that it may linger. */
        private long dueNanos;

        Entry(PartitionQueue queue, DeliveryRouter.Route route) {
            this.queue = queue;
            this.route = route;
        }

        /** Replaces this entry in its route by one for each queue that {@code queueFinder} returns for its keys. */
        Collection<Entry> divideKeys(Function<String, PartitionQueue> queueFinder) {
            Map<PartitionQueue, Entry> parts = new LinkedHashMap<>();
            for (String key : record.getKeysList()) {
                parts.computeIfAbsent(queueFinder.apply(key), newQueue -> {
                            Entry part = new Entry(newQueue, route);
                            part.record.mergeFrom(record.build()).clearKeys();
                            part.isSent = isSent;
                            return part;
                        })
                        .record
                        .addKeys(key);
            }
            route.replaceEntry(this, parts.values());
            return parts.values();
        }
    }

    final int partitionId;

    /** Whether the queue waits for a response or a backoff. */
    boolean isBusy;

    /** Whether other queues have taken the entries. */
    boolean isReplaced;

    /** Whether the first entries are from a replaced queue, in which they have already waited. */
    boolean hasMovedEntries;

    /** The consecutive requests that were not applied. */
    int failureCount;

    /** The number of the router's floors that the partition has applied. */
    int appliedFloorCount;

    private final ArrayDeque<Entry> readyEntries = new ArrayDeque<>();

    /** The entries of this node's current stream in sequence order, from the lowest that no request has carried. */
    private final ArrayDeque<Entry> ownEntries = new ArrayDeque<>();

    private @Nullable MessageId lastOwnMessageId;
    private long readyBytes;
    private int awaitedCount;
    private int takenOverCount;

    PartitionQueue(int partitionId) {
        this.partitionId = partitionId;
    }

    /** Holds the watermark at or below an entry of this node's stream. Entries are added in sequence order. */
    void addOwnEntry(Entry entry) {
        if (lastOwnMessageId != null && !lastOwnMessageId.streamId().equals(entry.route.messageId.streamId())) {
            ownEntries.clear(); // The watermark of the previous stream never advances again; sealing ends that stream.
        }
        lastOwnMessageId = entry.route.messageId;
        ownEntries.add(entry);
    }

    void addReadyEntry(Entry entry, long dueNanos) {
        entry.dueNanos = dueNanos;
        entry.readyRecord = entry.record.build();
        readyEntries.add(entry);
        countEntry(entry, 1);
    }

    /**
     * After a split of the partition, moves the entries to new queues in the same order. The outstanding batch is sent
     * again from those, and each part of it fits one batch.
     */
    void moveEntries(Function<String, PartitionQueue> queueFinder) {
        Map<Entry, Collection<Entry>> partsByEntry = new HashMap<>();
        for (Entry entry = readyEntries.poll(); entry != null; entry = readyEntries.poll()) {
            for (Entry part : partsByEntry.computeIfAbsent(entry, whole -> whole.divideKeys(queueFinder))) {
                part.queue.addReadyEntry(part, entry.dueNanos);
                part.queue.hasMovedEntries = true;
            }
        }
        for (Entry entry : ownEntries) {
            if (!entry.isSent) {
                partsByEntry
                        .computeIfAbsent(entry, whole -> whole.divideKeys(queueFinder))
                        .forEach(part -> part.queue.addOwnEntry(part));
            }
        }
        isReplaced = true;
    }

    private void countEntry(Entry entry, int delta) {
        readyBytes += (long) delta * entry.readyRecord.getSerializedSize();
        awaitedCount += entry.route.isAwaited ? delta : 0;
        takenOverCount += entry.route.isOwn ? 0 : delta;
    }

    /** Whether linger would delay a client, or could add nothing to the next request. */
    boolean isUrgent() {
        return awaitedCount > 0 || readyBytes >= MAX_REQUEST_SIZE_BYTES;
    }

    boolean hasTakenOverEntries() {
        return takenOverCount > 0;
    }

    int getReadyCount() {
        return readyEntries.size();
    }

    long getOldestAgeNanos(long nowNanos) {
        return readyEntries.isEmpty() ? 0 : nowNanos - readyEntries.element().dueNanos;
    }

    /** Returns the keys of the first {@code entryCount} entries. */
    int countKeys(int entryCount) {
        int keyCount = 0;
        Iterator<Entry> entries = readyEntries.iterator();
        for (int index = 0; index < entryCount; index++) {
            keyCount += entries.next().record.getKeysCount();
        }
        return keyCount;
    }

    /**
     * Adds a prefix of the queue and the watermark to {@code batch}, and returns the number of entries added.
     * {@code newBodyReferences} receives the bodies of the entries that are sent for the first time.
     */
    int fillBatch(DeliveryBatch.Builder batch, List<ByteString> newBodyReferences) {
        int entryCount = 0;
        int sizeBytes = 0;
        StreamId streamId = null;
        StreamDeliveries.Builder deliveries = null;
        for (Entry entry : readyEntries) {
            DeliveryRecord record = entry.readyRecord;
            sizeBytes += record.getSerializedSize();
            if (entryCount > 0 && sizeBytes > MAX_REQUEST_SIZE_BYTES) {
                break;
            }
            if (deliveries == null || !entry.route.messageId.streamId().equals(streamId)) {
                streamId = entry.route.messageId.streamId();
                deliveries = batch.addStreamsBuilder().setStream(PartitionLayout.encodeStreamId(streamId));
            }
            deliveries.addRecords(record);
            if (!entry.isSent) {
                newBodyReferences.add(record.getBodyReference());
            }
            entry.isSent = true;
            entryCount++;
        }
        // A sent entry is either applied or in this batch, because a retry sends at least the same prefix.
        while (!ownEntries.isEmpty() && ownEntries.element().isSent) {
            ownEntries.remove();
        }
        if (lastOwnMessageId != null) {
            batch.setWatermarkStream(PartitionLayout.encodeStreamId(lastOwnMessageId.streamId()));
            batch.setWatermark(
                    ownEntries.isEmpty()
                            ? lastOwnMessageId.sequence() + 1
                            : ownEntries.element().route.messageId.sequence());
        }
        return entryCount;
    }

    void completeEntries(int entryCount, boolean hasDuplicates) {
        hasMovedEntries = false;
        for (int index = 0; index < entryCount; index++) {
            Entry entry = readyEntries.remove();
            countEntry(entry, -1);
            entry.route.completeEntry(hasDuplicates);
        }
    }
}
