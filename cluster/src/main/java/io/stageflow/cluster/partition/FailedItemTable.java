package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.FAILED_ITEM_COUNT_KEY;
import static io.stageflow.cluster.partition.PartitionLayout.createFailedItemKey;

import io.stageflow.cluster.graph.proto.ItemLineage;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.keyed.proto.FailedItem;
import io.stageflow.cluster.keyed.proto.FailedItems;
import io.stageflow.cluster.keyed.proto.ItemId;
import io.stageflow.cluster.keyed.proto.ItemIds;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.ArrayList;
import java.util.List;

/** The items of a partition for which a keyed stage or an edge threw an exception, ordered by request id and number. */
final class FailedItemTable {
    private static final int PAGE_SIZE = 32;
    private static final byte[] LAST_NUMBER_KEY = {40};

    private FailedItemTable() {}

    static long countItems(KeyValueReader state) {
        return PartitionLayout.readNumber(state, FAILED_ITEM_COUNT_KEY);
    }

    static FailedItem addItem(KeyValueTransaction state, PendingItem pending, String exceptionClass) {
        ItemLineage lineage = pending.getLineage();
        long number = lineage.getFailureNumber();
        if (number == 0) {
            number = PartitionLayout.readNumber(state, LAST_NUMBER_KEY) + 1;
            PartitionLayout.writeNumber(state, LAST_NUMBER_KEY, number);
        }
        FailedItem item = FailedItem.newBuilder()
                .setId(createId(lineage, number))
                .setPending(pending.toBuilder().setLineage(lineage.toBuilder().setFailureNumber(number)))
                .setExceptionClass(exceptionClass)
                .build();
        state.put(createFailedItemKey(item.getId()), item.toByteArray());
        PartitionLayout.writeNumber(state, FAILED_ITEM_COUNT_KEY, countItems(state) + 1);
        return item;
    }

    static FailedItem removeContent(FailedItem item) {
        FailedItem.Builder summary = item.toBuilder();
        summary.getPendingBuilder().getItemBuilder().clearValue();
        return summary.build();
    }

    /** Removes and returns those of the items that exist, so a repeated operation finds none. */
    static List<FailedItem> removeItems(KeyValueTransaction state, ItemIds ids) {
        List<FailedItem> items = new ArrayList<>();
        for (ItemId id : ids.getIdsList()) {
            byte[] entryKey = createFailedItemKey(id);
            byte[] value = state.get(entryKey);
            if (value != null) {
                state.delete(entryKey);
                items.add(Codec.decodeTrusted(FailedItem::parseFrom, value));
            }
        }
        PartitionLayout.writeNumber(state, FAILED_ITEM_COUNT_KEY, countItems(state) - items.size());
        return items;
    }

    static List<FailedItem> removeItems(KeyValueTransaction state, KeyRange range) {
        ItemIds.Builder ids = ItemIds.newBuilder();
        PartitionLayout.scanTable(state, PartitionLayout.FAILED_ITEM_TABLE, (_, value) -> {
            FailedItem item = Codec.decodeTrusted(FailedItem::parseFrom, value);
            if (range.containsKey(item.getPending().getItem().getKey())) {
                ids.addIds(item.getId());
            }
            return true;
        });
        return removeItems(state, ids.build());
    }

    /** Returns the first items from {@code startId} on, without their content. */
    static FailedItems readPage(KeyValueReader state, ItemId startId) {
        FailedItems.Builder page = FailedItems.newBuilder().setTotalCount(countItems(state));
        state.scan(createFailedItemKey(startId), FAILED_ITEM_COUNT_KEY, (_, value) -> {
            page.addItems(removeContent(Codec.decodeTrusted(FailedItem::parseFrom, value)));
            return page.getItemsCount() < PAGE_SIZE;
        });
        return page.build();
    }

    /** Returns those of the items that have failed again, without their content. */
    static FailedItems readRetriedItems(KeyValueReader state, ItemIds ids) {
        FailedItems.Builder result = FailedItems.newBuilder();
        for (ItemId id : ids.getIdsList()) {
            byte[] value = state.get(createFailedItemKey(id));
            if (value != null) {
                result.addItems(removeContent(Codec.decodeTrusted(FailedItem::parseFrom, value)));
            }
        }
        PartitionLayout.scanTable(state, OutboxTable.ITEM_TABLE, (_, value) -> {
            ItemLineage lineage =
                    Codec.decodeTrusted(PendingItem::parseFrom, value).getLineage();
            result.setHasQueuedItem(ids.getIdsList().contains(createId(lineage, lineage.getFailureNumber())));
            return !result.getHasQueuedItem();
        });
        return result.build();
    }

    private static ItemId createId(ItemLineage lineage, long number) {
        return ItemId.newBuilder()
                .setStream(StreamKey.newBuilder().setNodeId(lineage.getNodeId()).setEpoch(lineage.getEpoch()))
                .setSequence(lineage.getSequence())
                .setNumber(number)
                .build();
    }
}
