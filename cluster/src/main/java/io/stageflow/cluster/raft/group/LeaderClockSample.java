package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.LeaderTime;

/** A reading of a leader's clock, which this node received when its own clock showed {@code receiveNanos}. */
record LeaderClockSample(LeaderTime time, long receiveNanos) {
    /** A leader refuses the deadlines of this sample, and its refusal has a valid one. */
    static final LeaderClockSample UNKNOWN = new LeaderClockSample(LeaderTime.getDefaultInstance(), 0);

    /** The leader's clock may run slower than this node's by one part in this many. */
    private static final int DRIFT_DIVISOR = 10;

    private static final long MAX_AGE_NANOS = 75_000_000_000L;

    /** Whether the deadline of a command with a timeout of 10 s could soon be too early for its request to arrive. */
    boolean isStale(long nowNanos) {
        return equals(UNKNOWN) || nowNanos - receiveNanos > MAX_AGE_NANOS;
    }

    /** Returns a time that the leader's clock has reached when this node's shows {@code deadlineNanos}. */
    LeaderTime convertDeadline(long deadlineNanos) {
        long elapsedNanos = deadlineNanos - receiveNanos;
        return time.toBuilder()
                .setNanos(time.getNanos() + elapsedNanos - elapsedNanos / DRIFT_DIVISOR)
                .build();
    }
}
