package io.stageflow.cluster.partition;

import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.partition.FailedItemClient.Item;

/** The failed items that an operator names with {@code id}: one item, all items of one request, or all. */
public record FailedItemSelector(String id) {
    public static final String ALL_IDS = "all";

    public FailedItemSelector {
        // Sequence 0 is no request: the items of all commands through one process share it.
        if (!id.matches(ALL_IDS + "|\\d+-\\d+-([1-9]\\d*|\\d+\\.\\d+\\.\\d+)")) {
            throw new IllegalArgumentException("expected the id of a failed item, the id of a request, or " + ALL_IDS);
        }
        var _ = parseStartId(id);
    }

    /** Returns an id that no other item has. Numbers are unique only within a partition. */
    public static String formatId(int partitionId, Item item) {
        return item.messageId() + "." + partitionId + "." + item.number();
    }

    /** Returns the lowest request id of the selected items. */
    public MessageId getStartId() {
        return parseStartId(id);
    }

    public boolean includesRequest(MessageId messageId) {
        return id.equals(ALL_IDS) || messageId.equals(getStartId());
    }

    public boolean includesItem(int partitionId, Item item) {
        return id.contains(".") ? id.equals(formatId(partitionId, item)) : includesRequest(item.messageId());
    }

    private static MessageId parseStartId(String id) {
        return id.equals(ALL_IDS) ? FailedItemClient.LOWEST_ID : MessageId.parseText(id.split("\\.", 2)[0]);
    }
}
