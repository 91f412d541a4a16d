package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.core.scheduler.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a loaded leader commit with one <b>prompt</b> follower, while the other gets its entries in batches. That saves
 * half of an operation's frames and a third of its fsyncs. A late commit ends the wait of the batch, and the follower
 * that then answers first is the prompt one. It affects latency only, never safety. See
 * {@code journal/follower-batching.md}. Owned by the event loop.
 */
final class FollowerBatching {
    /** A batch fits one request, so that a starved leader can abdicate to either follower. */
    private static final int MAX_BATCH_SIZE_BYTES = FollowerProgress.MAX_BATCH_SIZE_BYTES / 2;

    /** Limits a batch to half of the entries of a request too. */
    private static final int ENTRY_OVERHEAD_BYTES =
            FollowerProgress.MAX_BATCH_SIZE_BYTES / GroupLog.MAX_BATCH_ENTRY_COUNT;

    // A commit is late after the minimum plus twice the mean.
    private static final long MIN_HEDGE_DELAY_NANOS = 5_000_000;
    private static final long MAX_HEDGE_DELAY_NANOS = 200_000_000;
    private static final double LATENCY_SMOOTHING = 0.1;

    /** After a late commit, both followers get every entry at once for this long. */
    private static final int PAUSE_TICKS = 2;

    private final RaftContext context;
    private final EventLoop eventLoop;
    private final GroupLog log;
    private final MicroRaftNode node;
    private final Runnable onLateCommit;
    private final boolean isEnabled;
    private @Nullable Integer promptId;
    private boolean isActive;
    private int pauseTicks;
    private long batchSizeBytes;

    /** The entry whose commit is being timed, or 0. */
    private long timedIndex;

    private long timedStartNanos;
    private boolean isCommitLate;
    private EventLoop.Timer hedgeTimer = () -> {};
    private double meanCommitNanos;

    FollowerBatching(RaftContext context, GroupLog log, MicroRaftNode node, Runnable onLateCommit) {
        this.context = context;
        this.eventLoop = context.environment.getEventLoop();
        this.log = log;
        this.node = node;
        this.onLateCommit = onLateCommit;
        this.isEnabled = context.environment.isEnabled(Mechanism.FOLLOWER_BATCHING);
    }

    /** {@code isSettled} says that neither the members nor the leader are changing. */
    void onTick(List<Integer> followerIds, boolean isSettled) {
        pauseTicks = isCommitLate ? PAUSE_TICKS : Math.max(0, pauseTicks - 1);
        isActive = isEnabled
                && isSettled
                && pauseTicks == 0
                && context.health.isLoaded(context.nodeId)
                && !context.health.isSlow(context.nodeId)
                && followerIds.size() == 2
                && promptId != null
                && followerIds.contains(promptId)
                && isHealthyVoter(followerIds.getFirst())
                && isHealthyVoter(followerIds.getLast());
    }

    private boolean isHealthyVoter(int followerId) {
        return node.isVoter(followerId) && !context.health.isAvoided(followerId);
    }

    /** Ends the batching for at least a tick. */
    void pause() {
        isActive = false;
        pauseTicks = PAUSE_TICKS;
    }

    /** Whether the follower gets batches. */
    boolean isBatched(int followerId) {
        return isActive && promptId != null && promptId != followerId;
    }

    void recordOperation(int sizeBytes) {
        batchSizeBytes += sizeBytes + ENTRY_OVERHEAD_BYTES;
    }

    /** Returns whether the follower's next request may wait. If so, it starts to time the uncommitted entries. */
    boolean delayRequest(int followerId) {
        if (!isBatched(followerId)
                || batchSizeBytes > Math.min(MAX_BATCH_SIZE_BYTES, context.getGroupBudgetBytes() / 2)) {
            return false;
        }
        timeLastEntry();
        return true;
    }

    void recordRequest(int followerId) {
        if (promptId == null || promptId != followerId) {
            batchSizeBytes = 0;
        }
    }

    /** Notes that no other follower has acknowledged as much as {@code followerId}. */
    void recordFirstAcknowledgment(int followerId) {
        if (!isActive) {
            promptId = followerId;
        }
    }

    /** Called whenever the commit index may have advanced. */
    void onCommit() {
        if (timedIndex == 0 || node.getCommitIndex() < timedIndex) {
            return;
        }
        long latencyNanos = Math.min(MAX_HEDGE_DELAY_NANOS, eventLoop.getNanoTime() - timedStartNanos);
        meanCommitNanos += LATENCY_SMOOTHING * ((double) latencyNanos - meanCommitNanos);
        hedgeTimer.cancel();
        timedIndex = 0;
        isCommitLate = false;
        if (isActive) {
            timeLastEntry();
        }
    }

    private void timeLastEntry() {
        if (timedIndex == 0 && node.getCommitIndex() < log.getLastIndex()) {
            timedIndex = log.getLastIndex();
            timedStartNanos = eventLoop.getNanoTime();
            hedgeTimer = eventLoop.schedule(
                    Math.min(MAX_HEDGE_DELAY_NANOS, MIN_HEDGE_DELAY_NANOS + 2 * (long) meanCommitNanos), () -> {
                        context.lateCommitCount++;
                        isCommitLate = true;
                        pause();
                        onLateCommit.run();
                    });
        }
    }
}
