package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.FAILED_ITEM_COUNT_KEY;
import static io.stageflow.cluster.partition.PartitionLayout.createFailedItemKey;

import io.stageflow.cluster.keyed.proto.FailedItem;
import io.stageflow.cluster.keyed.proto.FailedItems;
import io.stageflow.cluster.keyed.proto.ItemId;
import io.stageflow.cluster.keyed.proto.ItemIds;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.ArrayList;
import java.util.List;

/** The items of a partition for which the keyed stage threw an exception, ordered by message id and key. */
final class FailedItemTable {
    private static final int PAGE_SIZE = 32;

    private FailedItemTable() {}

    static long countItems(KeyValueReader state) {
        return PartitionLayout.readNumber(state, FAILED_ITEM_COUNT_KEY);
    }

    static void addItem(KeyValueTransaction state, FailedItem item) {
        state.put(createFailedItemKey(item.getId()), item.toByteArray());
        PartitionLayout.writeNumber(state, FAILED_ITEM_COUNT_KEY, countItems(state) + 1);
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

    /** Returns the first items from {@code startId} on, without their content. */
    static FailedItems readPage(KeyValueReader state, ItemId startId) {
        FailedItems.Builder page = FailedItems.newBuilder().setTotalCount(countItems(state));
        state.scan(createFailedItemKey(startId), FAILED_ITEM_COUNT_KEY, (_, value) -> {
            page.addItems(Codec.decodeTrusted(FailedItem::parseFrom, value).toBuilder()
                    .clearItem());
            return page.getItemsCount() < PAGE_SIZE;
        });
        return page.build();
    }
}
