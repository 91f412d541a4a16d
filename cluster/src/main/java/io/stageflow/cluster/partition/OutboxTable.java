package io.stageflow.cluster.partition;

import io.stageflow.cluster.graph.proto.ChannelCursor;
import io.stageflow.cluster.graph.proto.ForwardedItems;
import io.stageflow.cluster.graph.proto.ForwardedRecord;
import io.stageflow.cluster.graph.proto.ItemPosition;
import io.stageflow.cluster.graph.proto.OutboxChannel;
import io.stageflow.cluster.graph.proto.OutboxProgress;
import io.stageflow.cluster.graph.proto.OutboxQueue;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * The items that a partition passes to other keys. Each position of the graph has a bounded queue, and each queue a
 * channel of consecutive sequences per root partition, so a split changes no channel. The target stores how far it has
 * applied each channel.
 */
public final class OutboxTable {
    /** A queue below this length is never full, so an idle one absorbs the start of a burst. */
    public static final int MIN_QUEUE_LIMIT = 128;

    private static final byte QUEUE_TABLE = 33;
    private static final byte CHANNEL_TABLE = 34;
    static final byte ITEM_TABLE = 35;
    private static final byte CURSOR_TABLE = 36;

    /** Learns of a new item, before the operation that adds it is written. */
    public interface Listener {
        void onItemAdded(int partitionId, ItemPosition position, int targetPartitionId);
    }

    private OutboxTable() {}

    public static long readGeneration(KeyValueReader state) {
        return PartitionLayout.readOutputGeneration(state);
    }

    public static OutboxQueue readQueue(KeyValueReader state, ItemPosition position) {
        return Codec.decodeTrusted(OutboxQueue::parseFrom, state.get(createQueueKey(position)));
    }

    public static OutboxChannel readChannel(KeyValueReader state, ItemPosition position, int targetPartitionId) {
        return Codec.decodeTrusted(
                OutboxChannel::parseFrom, state.get(createChannelKey(CHANNEL_TABLE, position, targetPartitionId)));
    }

    public static List<OutboxChannel> listPendingChannels(KeyValueReader state) {
        if (PartitionLayout.readSplitState(state).hasIncoming()) {
            return List.of();
        }
        List<OutboxChannel> channels = new ArrayList<>();
        state.scan(
                new byte[] {CHANNEL_TABLE},
                new byte[] {CHANNEL_TABLE + 1},
                (_, value) -> channels.add(Codec.decodeTrusted(OutboxChannel::parseFrom, value)));
        channels.removeIf(channel -> channel.getCompletedSequence() == channel.getLastSequence());
        return channels;
    }

    public static PendingItem readItem(KeyValueReader state, OutboxChannel channel, long sequence) {
        return Codec.decodeTrusted(
                PendingItem::parseFrom, Objects.requireNonNull(state.get(createItemKey(channel, sequence))));
    }

    static boolean isFull(KeyValueReader state, ItemPosition position) {
        OutboxQueue queue = readQueue(state, position);
        return queue.getItemCount() >= Math.max(MIN_QUEUE_LIMIT, queue.getMaxItemCount());
    }

    static void addItem(KeyValueTransaction state, PendingItem item, int targetPartitionId) {
        ItemPosition position = item.getItem().getPosition();
        OutboxChannel stored = readChannel(state, position, targetPartitionId);
        OutboxChannel channel = stored.toBuilder()
                .setPosition(position)
                .setTargetPartitionId(targetPartitionId)
                .setLastSequence(stored.getLastSequence() + 1)
                .build();
        writeChannel(state, channel, 1);
        long lossGeneration = PartitionLayout.readNumber(state, PartitionLayout.LOSS_GENERATION_KEY);
        state.put(
                createItemKey(channel, channel.getLastSequence()),
                item.toBuilder().setLossGeneration(lossGeneration).build().toByteArray());
    }

    /** Returns a stored item as the child of {@code parentId} keeps it. */
    static byte[] markInherited(byte[] encodedItem, int parentId) {
        PendingItem item = Codec.decodeTrusted(PendingItem::parseFrom, encodedItem);
        return item.hasSourcePartitionId()
                ? encodedItem
                : item.toBuilder().setSourcePartitionId(parentId).build().toByteArray();
    }

    static void applyProgress(KeyValueTransaction state, OutboxProgress progress) {
        if (progress.getOutputGeneration() != readGeneration(state)) {
            return;
        }
        for (OutboxChannel reported : progress.getChannelsList()) {
            OutboxChannel stored = readChannel(state, reported.getPosition(), reported.getTargetPartitionId());
            long sequence = Math.min(reported.getCompletedSequence(), stored.getLastSequence());
            if (sequence > stored.getCompletedSequence()) {
                LongStream.rangeClosed(stored.getCompletedSequence() + 1, sequence)
                        .forEach(completed -> state.delete(createItemKey(stored, completed)));
                writeChannel(
                        state,
                        stored.toBuilder().setCompletedSequence(sequence).build(),
                        stored.getCompletedSequence() - sequence);
            }
        }
        for (OutboxQueue reported : progress.getQueuesList()) {
            state.put(
                    createQueueKey(reported.getPosition()),
                    readQueue(state, reported.getPosition()).toBuilder()
                            .setMaxItemCount(reported.getMaxItemCount())
                            .build()
                            .toByteArray());
        }
    }

    /** On the target: returns the records that it has not applied, and counts them as applied. */
    static List<ForwardedRecord> takeNewRecords(KeyValueTransaction state, ForwardedItems items) {
        byte[] cursorKey = createChannelKey(CURSOR_TABLE, items.getPosition(), items.getSourcePartitionId());
        ChannelCursor applied = Codec.decodeTrusted(ChannelCursor::parseFrom, state.get(cursorKey));
        Comparator<ChannelCursor> order = Comparator.comparingLong(ChannelCursor::getLossGeneration)
                .thenComparingLong(ChannelCursor::getSequence);
        List<ForwardedRecord> records = items.getRecordsList().stream()
                .filter(record -> order.compare(record.getCursor(), applied) > 0)
                .toList();
        if (!records.isEmpty()) {
            state.put(cursorKey, records.getLast().getCursor().toByteArray());
        }
        return records;
    }

    private static void writeChannel(KeyValueTransaction state, OutboxChannel channel, long addedItemCount) {
        state.put(
                createChannelKey(CHANNEL_TABLE, channel.getPosition(), channel.getTargetPartitionId()),
                channel.toByteArray());
        OutboxQueue queue = readQueue(state, channel.getPosition());
        state.put(
                createQueueKey(channel.getPosition()),
                queue.toBuilder()
                        .setItemCount(queue.getItemCount() + addedItemCount)
                        .build()
                        .toByteArray());
    }

    private static byte[] createQueueKey(ItemPosition position) {
        return startKey(QUEUE_TABLE, position, 0).array();
    }

    private static byte[] createChannelKey(byte table, ItemPosition position, int partitionId) {
        return startKey(table, position, Integer.BYTES).putInt(partitionId).array();
    }

    private static byte[] createItemKey(OutboxChannel channel, long sequence) {
        return startKey(ITEM_TABLE, channel.getPosition(), Integer.BYTES + Long.BYTES)
                .putInt(channel.getTargetPartitionId())
                .putLong(sequence)
                .array();
    }

    private static ByteBuffer startKey(byte table, ItemPosition position, int remainingBytes) {
        byte[] prefix = PartitionLayout.createTextKey(table, position.getVertexName());
        return ByteBuffer.allocate(prefix.length + 1 + remainingBytes)
                .put(prefix)
                .put((byte) position.getKindValue());
    }
}
