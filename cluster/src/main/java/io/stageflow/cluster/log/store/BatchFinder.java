package io.stageflow.cluster.log.store;

import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.IndexedBatch;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the batches of many locations, and reads each batch from the index once. For one task of one thread. */
public final class BatchFinder {
    private final LogIndex index;
    private final NavigableMap<byte[], IndexedBatch> batchesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private long readBytes;

    public BatchFinder(LogIndex index) {
        this.index = index;
    }

    public @Nullable IndexedBatch findBatch(RecordLocation location) {
        Map.Entry<byte[], IndexedBatch> known = batchesByKey.ceilingEntry(location.toIndexKey());
        if (known != null && location.isIn(known.getValue().getHeader())) {
            return known.getValue();
        }
        IndexedBatch batch = index.findBatch(location);
        if (batch != null) {
            batchesByKey.put(RecordLocation.getLast(batch.getHeader()).toIndexKey(), batch);
            readBytes += batch.getSerializedSize();
        }
        return batch;
    }

    /** Returns the size of the index values that were found so far. */
    public long getReadBytes() {
        return readBytes;
    }
}
