package io.stageflow.control.batch;

import io.stageflow.control.ControlSettings;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether a replica delays a write, so that the batches of several writers share one fsync. Busy writers flush
 * together, once per {@link ControlSettings#APPEND_INTERVAL}. The first write of an interval therefore waits for as
 * many writers as the previous interval had. Not thread-safe.
 */
public final class GroupCommitPolicy {
    private final Set<Integer> writerIds = new HashSet<>();
    private long intervalIndex;
    private int expectedWriterCount;

    public void recordBatch(int writerId, long epochMillis) {
        long index = epochMillis / ControlSettings.APPEND_INTERVAL.toMillis();
        if (index != intervalIndex) {
            expectedWriterCount = index == intervalIndex + 1 ? writerIds.size() : 0;
            intervalIndex = index;
            writerIds.clear();
        }

        writerIds.add(writerId);
    }

    public void recordWrite() {
        expectedWriterCount = 0;
    }

    /** Returns how long the next write may wait for further batches, or 0 if none is expected. */
    public long getDelayNanos() {
        return writerIds.size() < expectedWriterCount ? ControlSettings.APPEND_INTERVAL.toNanos() / 5 : 0;
    }
}
