package io.stageflow.cluster.log.store;

import io.stageflow.cluster.log.proto.IndexedBatch;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the index refers to in one segment.
 *
 * @param liveBytes the bytes that compaction of the segment would write
 * @param endOffset a file of this size holds all those batches
 */
record SegmentUsage(long liveBytes, long endOffset) {
    static long computeEndOffset(IndexedBatch batch) {
        long endOffset = batch.getPosition() & 0xFFFFFFFFL;
        for (int index = 0; index < batch.getHeader().getRecordSizesCount(); index++) {
            endOffset += batch.getHeader().getRecordSizes(index);
        }
        return endOffset;
    }

    static SegmentUsage decodeValue(byte @Nullable [] value) {
        return value == null
                ? new SegmentUsage(0, 0)
                : new SegmentUsage(
                        ByteBuffer.wrap(value).getLong(), ByteBuffer.wrap(value).getLong(Long.BYTES));
    }

    /** Returns null for a segment without batches. */
    byte @Nullable [] encodeValue() {
        return liveBytes <= 0
                ? null
                : ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(liveBytes)
                        .putLong(endOffset)
                        .array();
    }

    SegmentUsage addUsage(SegmentUsage other) {
        return new SegmentUsage(liveBytes + other.liveBytes, Math.max(endOffset, other.endOffset));
    }
}
