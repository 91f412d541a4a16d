package io.stageflow.cluster.raft.group;

import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The timing of a leader's attempts to hand over its group. It takes no operations during one. Owned by the event loop.
 */
final class LeadershipTransfer {
    /** In ticks, so that the target has longer to catch up with a node whose event loop is behind. */
    private static final int CATCH_UP_TIMEOUT_TICKS = 5;

    private static final Duration SLOW_ELECTION_TIMEOUT = Duration.ofSeconds(4);
    /** Bounds the share of time for which failing transfers block operations. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

    private static final Duration FIRST_ATTEMPT_DELAY = Duration.ofMillis(500);

    private final EventLoop clock;
    private @Nullable Integer targetId;
    private int ticksLeft;
    private long electionDeadlineNanos;
    private long nextAttemptNanos;

    LeadershipTransfer(EventLoop clock) {
        this.clock = clock;
        this.electionDeadlineNanos = clock.getNanoTime();
        this.nextAttemptNanos = electionDeadlineNanos + FIRST_ATTEMPT_DELAY.toNanos();
    }

    boolean isActive() {
        return ticksLeft > 0 || clock.getNanoTime() - electionDeadlineNanos < 0;
    }

    boolean canStart() {
        return !isActive() && clock.getNanoTime() - nextAttemptNanos >= 0;
    }

    void startAttempt(int followerId) {
        targetId = followerId;
        ticksLeft = CATCH_UP_TIMEOUT_TICKS;
        nextAttemptNanos = clock.getNanoTime() + RETRY_DELAY.toNanos();
    }

    /** Returns the follower that should campaign once it has the whole log, if any. */
    @Nullable
    Integer getTargetId() {
        return isActive() ? targetId : null;
    }

    /**
     * A slow node reads the vote request long after further operations. With one of those, it would refuse the vote.
     */
    void onElectionTriggered(boolean isNodeSlow) {
        targetId = null;
        if (isNodeSlow) {
            electionDeadlineNanos = clock.getNanoTime() + SLOW_ELECTION_TIMEOUT.toNanos();
            nextAttemptNanos = electionDeadlineNanos + RETRY_DELAY.toNanos();
        }
    }

    void onTick() {
        ticksLeft = Math.max(0, ticksLeft - 1);
    }
}
