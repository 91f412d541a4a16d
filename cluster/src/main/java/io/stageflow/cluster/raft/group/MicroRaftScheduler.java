package io.stageflow.cluster.raft.group;

import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * Runs a MicroRaft node on the event loop. Its configuration takes whole seconds, so its time runs faster than ours by
 * a constant factor.
 */
final class MicroRaftScheduler implements RaftNodeExecutor, InstantSource {
    private static final int TIME_FACTOR = 5;
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);
    /** MicroRaft takes time 0 for the last heartbeat before the start, so the clock starts well after it. */
    private static final Instant START_TIME = Instant.ofEpochSecond(1_000);

    private final EventLoop eventLoop;
    private long originNanos;

    MicroRaftScheduler(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        this.originNanos = eventLoop.getNanoTime();
    }

    /**
     * In real time, a request is repeated after 200 to 400 ms, and a follower refuses votes for 600 ms after it hears
     * from its leader.
     */
    static RaftConfig createConfig(int restoredEntryCount) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT.toSeconds())
                .setMaxPendingLogEntryCount(8 * GroupLog.MAX_BATCH_ENTRY_COUNT + restoredEntryCount)
                .setAppendEntriesRequestBatchSize(1)
                // A snapshot keeps a tenth of this count. From 20 on, the first snapshot after a restart can
                // claim to keep entries that precede the restored ones, and which the log does not hold.
                .setCommitCountToTakeSnapshot(19)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    /** Advances the clock so far that the member no longer refuses votes. */
    void skipHeartbeatTimeout() {
        originNanos -= HEARTBEAT_TIMEOUT.toNanos() / TIME_FACTOR;
    }

    @Override
    public Instant instant() {
        return START_TIME.plusNanos((eventLoop.getNanoTime() - originNanos) * TIME_FACTOR);
    }

    /** Runs {@code task} at once. Every call into MicroRaft is on the event loop, and none is nested in another. */
    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** Ignores MicroRaft's synchronous flush: {@link Leadership} reports the durable index after the shared fsync. */
    @Override
    public void submit(Runnable task) {
        if (!MicroRaftNode.isFlushTask(task)) {
            throw new IllegalArgumentException("Unexpected task=" + task);
        }
    }

    /**
     * Keeps only the retransmission timer. {@link GroupMember#onTick} replaces the heartbeat and election timers, so an
     * idle group has none.
     */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (MicroRaftNode.isRetransmissionTask(task)) {
            eventLoop.schedule(unit.toNanos(delay) / TIME_FACTOR, task);
        }
    }
}
