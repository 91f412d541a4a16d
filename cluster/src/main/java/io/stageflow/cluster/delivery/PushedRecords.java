package io.stageflow.cluster.delivery;

import io.stageflow.cluster.keyed.proto.PushedRecord;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The records that travel with one batch. They are many times its size and are sent only once, so a hop frees them when
 * it passes them on, long before the batch has its outcome. Owned by the event loop.
 */
final class PushedRecords {
    private final IntConsumer onRelease;
    private List<PushedRecord> records;
    private int sizeBytes;

    PushedRecords(List<PushedRecord> records) {
        this(records, _ -> {});
    }

    /** {@code onRelease} gets the bytes that each call of {@link #takeRecords} frees. */
    PushedRecords(List<PushedRecord> records, IntConsumer onRelease) {
        this.records = records;
        this.onRelease = onRelease;
        for (PushedRecord record : records) {
            sizeBytes += record.getSerializedSize();
        }
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    /** Only the first call returns any. */
    List<PushedRecord> takeRecords() {
        List<PushedRecord> takenRecords = records;
        onRelease.accept(sizeBytes);
        records = List.of();
        sizeBytes = 0;
        return takenRecords;
    }
}
