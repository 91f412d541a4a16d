package io.stageflow.cluster.partition;

/**
 * The exponential backoff of one partition's outbox, in constant memory. Release ids ascend with time, so a poll only
 * needs the id at which it starts.
 *
 * <p>Level {@code k} is due at every {@code 2^k}-th poll, and repeats the releases that were first sent in its last two
 * intervals. The highest level repeats all.
 */
final class ReleaseSchedule {
    /** By level, the first unsent id when the level was last due, and the time before. */
    private final long[] lastStartIds;

    private final long[] earlierStartIds;
    private long pollCount;
    private long firstUnsentId;

    ReleaseSchedule(long maxIntervalPollCount) {
        int highestLevel = Long.numberOfTrailingZeros(Long.highestOneBit(Math.max(1, maxIntervalPollCount)));
        lastStartIds = new long[highestLevel];
        earlierStartIds = new long[highestLevel];
    }

    /** Begins a poll, and returns the id from which it sends the releases. */
    long startPoll() {
        int dueLevel = Long.numberOfTrailingZeros(++pollCount);
        long startId = dueLevel < earlierStartIds.length ? earlierStartIds[dueLevel] : 0;
        for (int level = 0; level <= dueLevel && level < lastStartIds.length; level++) {
            earlierStartIds[level] = lastStartIds[level];
            lastStartIds[level] = firstUnsentId;
        }
        return startId;
    }

    /** Records that each release before {@code endId} has been sent at least once. */
    void recordSent(long endId) {
        firstUnsentId = Math.max(firstUnsentId, endId);
    }
}
