package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.core.graph.KeyValueReader;

/**
 * The keys that a partition serves according to its own state, which decides. A sender's map may be older.
 *
 * @param rangeCount as in {@link Partitioning#getRangeCount}
 */
record KeyRange(Partitioning partitioning, int partitionId, int rangeCount) {
    static KeyRange readRange(Partitioning partitioning, int partitionId, KeyValueReader state) {
        int rootCount = partitioning.rootCount();
        int storedCount = PartitionLayout.readSplitState(state).getRangeCount();
        return new KeyRange(
                partitioning, partitionId, storedCount == 0 && partitionId < rootCount ? rootCount : storedCount);
    }

    /** Returns the keys that the partition {@code childId} gets from its parent. */
    static KeyRange ofChild(Partitioning partitioning, int childId) {
        return new KeyRange(partitioning, childId, 2 * (childId - partitioning.getParentId(childId)));
    }

    /** Whether the partition is a child that has not copied its state yet. */
    boolean isEmpty() {
        return rangeCount == 0;
    }

    /** Returns the partition that the next split creates. */
    int getNextChildId() {
        return partitionId + rangeCount;
    }

    boolean containsKey(String key) {
        return isUnsplitRoot() || (!isEmpty() && partitioning.findRangeId(key, rangeCount) == partitionId);
    }

    boolean containsKeys(DeliveryBatch batch) {
        if (isUnsplitRoot() || isEmpty()) {
            return !isEmpty();
        }
        for (StreamDeliveries deliveries : batch.getStreamsList()) {
            for (DeliveryRecord record : deliveries.getRecordsList()) {
                for (String key : record.getKeysList()) {
                    if (!containsKey(key)) {
                        return false;
                    }
                }
            }
        }
        return !batch.hasForwarded()
                || batch.getForwarded().getRecordsList().stream().allMatch(record -> containsKey(record.getKey()));
    }

    /** No map routes another key to such a partition. */
    private boolean isUnsplitRoot() {
        return rangeCount == partitioning.rootCount();
    }
}
