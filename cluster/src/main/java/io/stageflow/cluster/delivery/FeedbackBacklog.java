package io.stageflow.cluster.delivery;

import io.stageflow.cluster.graph.proto.OutboxChannel;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.partition.OutboxTable;
import io.stageflow.cluster.partition.PartitionLayout;
import io.stageflow.core.graph.KeyValueReader;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The items that wait in one feedback channel. Their writers count them as delivered, so the partition's leader reports
 * them, and has their keys refused while they are late. An age counts from when this leader first saw the item. Owned
 * by the event loop.
 */
final class FeedbackBacklog {
    /** Exceeds the two rounds of a delivery on saturated nodes. */
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
    private static final int MAX_SAMPLE_COUNT = 128;
    private static final int MAX_REFUSED_KEY_COUNT = 16;
    private static final int MAX_LISTED_ITEM_COUNT = 1000;

    /** A key with this part of a half-full queue is refused at once, or the queue would reject all keys' deliveries. */
    private static final double MIN_FLOOD_SHARE = 0.25;

    /** The keys with the most items, if the channel is behind. */
    List<String> refusedKeys = List.of();

    /** An estimate of the items of {@link #refusedKeys}. */
    long refusedItemCount;

    /** When the channel first had each of these last sequences. */
    private final TreeMap<Long, Long> nanosByLastSequence = new TreeMap<>();

    private OutboxChannel channel = OutboxChannel.getDefaultInstance();
    private long appliedSequence;
    private long sampleNanos;

    void updateItems(KeyValueReader state, OutboxChannel stored, long appliedSequence, long queueLimit, long nowNanos) {
        this.channel = stored;
        this.appliedSequence = Math.max(appliedSequence, stored.getCompletedSequence());
        nanosByLastSequence.putIfAbsent(stored.getLastSequence(), nowNanos);
        nanosByLastSequence.headMap(this.appliedSequence, true).clear();
        boolean isLate = getAgeNanos(this.appliedSequence + 1, nowNanos) > MAX_AGE_NANOS;
        if (!isLate && getItemCount() < queueLimit / 2) {
            refusedKeys = List.of();
            refusedItemCount = 0;
        } else if (refusedKeys.isEmpty() || nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            sampleNanos = nowNanos;
            selectRefusedKeys(state, isLate ? 0 : MIN_FLOOD_SHARE * getItemCount());
        }
    }

    private void selectRefusedKeys(KeyValueReader state, double minItemCount) {
        long stride = Math.ceilDiv(getItemCount(), MAX_SAMPLE_COUNT);
        Map<String, Long> itemCountsByKey = new HashMap<>();
        for (long sequence = appliedSequence + 1; sequence <= channel.getLastSequence(); sequence += stride) {
            itemCountsByKey.merge(
                    OutboxTable.readItem(state, channel, sequence).getItem().getKey(), stride, Long::sum);
        }
        List<Map.Entry<String, Long>> largest = itemCountsByKey.entrySet().stream()
                .filter(entry -> entry.getValue() >= minItemCount)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_REFUSED_KEY_COUNT)
                .toList();
        refusedKeys = largest.stream().map(Map.Entry::getKey).toList();
        refusedItemCount = largest.stream().mapToLong(Map.Entry::getValue).sum();
    }

    long getItemCount() {
        return Math.max(0, channel.getLastSequence() - appliedSequence);
    }

    double getOldestAgeSeconds(long nowNanos) {
        return (double) getAgeNanos(appliedSequence + 1, nowNanos) / 1e9;
    }

    /** Returns the oldest items. */
    Stream<UndeliveredRequest> streamRequests(KeyValueReader state, int partitionId, long nowNanos) {
        OutboxChannel stored = OutboxTable.readChannel(state, channel.getPosition(), channel.getTargetPartitionId());
        return LongStream.rangeClosed(
                        Math.max(appliedSequence, stored.getCompletedSequence()) + 1, stored.getLastSequence())
                .limit(MAX_LISTED_ITEM_COUNT)
                .mapToObj(sequence -> {
                    PendingItem item = OutboxTable.readItem(state, stored, sequence);
                    return new UndeliveredRequest(
                            PartitionLayout.decodeMessageId(item.getLineage()).toString(),
                            List.of(item.getItem().getKey()),
                            (double) getAgeNanos(sequence, nowNanos) / 1e9,
                            "in the feedback queue of partition " + partitionId);
                });
    }

    private long getAgeNanos(long sequence, long nowNanos) {
        Map.Entry<Long, Long> seen = nanosByLastSequence.ceilingEntry(sequence);
        return seen == null ? 0 : nowNanos - seen.getValue();
    }
}
