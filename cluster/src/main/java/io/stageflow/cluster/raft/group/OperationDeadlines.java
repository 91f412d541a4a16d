package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.LeaderTime;
import io.stageflow.core.scheduler.Clock;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Enforces the deadlines of operations during one term as leader. Deadlines are times of this leader's monotonic clock,
 * so they need no synchronized clocks. Owned by the event loop.
 */
final class OperationDeadlines {
    private final Clock clock;
    private final long clockId;
    private final NavigableMap<Long, Long> deadlineNanosByIndex = new TreeMap<>();

    OperationDeadlines(Clock clock, long clockId) {
        this.clock = clock;
        this.clockId = clockId;
    }

    LeaderTime getTime() {
        return LeaderTime.newBuilder()
                .setClockId(clockId)
                .setNanos(clock.getNanoTime())
                .build();
    }

    boolean isInFuture(LeaderTime deadline) {
        return deadline.getClockId() == clockId && !hasPassed(deadline.getNanos());
    }

    void recordEntry(long index, LeaderTime deadline, long commitIndex) {
        removeCommittedEntries(commitIndex);
        deadlineNanosByIndex.put(index, deadline.getNanos());
    }

    /** Whether an entry after {@code commitIndex} has passed its deadline. */
    boolean hasExpiredEntry(long commitIndex) {
        removeCommittedEntries(commitIndex);
        for (long deadlineNanos : deadlineNanosByIndex.values()) {
            if (hasPassed(deadlineNanos)) {
                return true;
            }
        }
        return false;
    }

    private void removeCommittedEntries(long commitIndex) {
        while (!deadlineNanosByIndex.isEmpty() && deadlineNanosByIndex.firstKey() <= commitIndex) {
            deadlineNanosByIndex.pollFirstEntry();
        }
    }

    private boolean hasPassed(long deadlineNanos) {
        return clock.getNanoTime() - deadlineNanos >= 0;
    }
}
