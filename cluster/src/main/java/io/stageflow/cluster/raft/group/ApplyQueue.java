package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import io.stageflow.cluster.raft.proto.EntryWrites;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.wal.DetachedExecution;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.cluster.raft.wal.GroupState;
import io.stageflow.core.scheduler.Clock;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the committed entries and the confirmed queries of one group, in order. Owned by the event loop.
 *
 * <p>A follower acknowledges entries first, and leaves the committed ones in the backlog of its {@link GroupLog}. The
 * {@link ApplyPacer} admits them from there.
 *
 * <p>With several cores, another thread computes the writes and results of the waiting steps, and the event loop stores
 * them. Only the event loop changes the state, so it can discard that work at any time and run the steps itself. It
 * does so for every entry that is not an operation, so terms and members take effect as soon as they commit.
 */
final class ApplyQueue {
    private static final int STEP_OVERHEAD_BYTES = 256;
    private static final int MAX_QUEUED_BACKLOG_BYTES = 256 << 10;
    private static final byte[] EMPTY_RESULT = new byte[0];

    /** Calls a step, and returns null if the member has failed, in that call or before. */
    interface Guard {
        byte @Nullable [] callStep(Supplier<byte[]> step);
    }

    /** {@code prepare} runs on any thread, and returns the rest of what {@code run} does. */
    private record Step(
            int sizeBytes,
            Supplier<byte[]> run,
            Function<DetachedExecution, Supplier<byte[]>> prepare,
            CompletableFuture<byte @Nullable []> result) {}

    private record PreparedSteps(List<Supplier<byte[]>> completions, boolean hasFailed) {}

    private final RaftContext context;
    private final int groupId;
    private final GroupLog log;
    private final GroupState state;
    private final Guard guard;
    private final Consumer<GroupState.PreparedEntry> onStored;
    private final WriteSetQueue leaderWrites;
    private final @Nullable TaskExecutor executor;
    private final ArrayDeque<Step> steps = new ArrayDeque<>();
    private @Nullable DetachedExecution runningExecution;
    private long queuedBytes;
    /** The last entry that has become a step. */
    private long admittedIndex;

    private boolean isStopped;

    /** The state then lacks an entry, so no later step may be executed on it. */
    private boolean hasMemberFailed;

    ApplyQueue(
            RaftContext context,
            int groupId,
            GroupLog log,
            GroupState state,
            Guard guard,
            Consumer<GroupState.PreparedEntry> onStored) {
        this.context = context;
        this.groupId = groupId;
        this.log = log;
        this.admittedIndex = state.getIndex();
        this.state = state;
        this.guard = guard;
        this.onStored = onStored;
        this.leaderWrites = new WriteSetQueue(context);
        this.executor = state.isStateMachineThreadSafe() ? context.stateMachineExecutor : null;
    }

    /**
     * Takes the next committed entry. If it {@code isAwaited} and no backlog precedes it, the result completes as the
     * {@link Guard} returns, once the entry's writes are in the state. Otherwise the result is null.
     */
    @Nullable
    CompletableFuture<byte @Nullable []> commitEntry(long index, boolean isAwaited) {
        boolean hadBacklog = hasBacklog();
        log.raiseCommitIndex(index);
        if (isAwaited && !hadBacklog) {
            return addEntry(log.loadEntry(index), /* needsResult= */ true);
        }
        if (!isLagAllowed()) {
            context.applyPacer.addDueEntry(this);
        }
        return null;
    }

    /** Keeps the writes that a leader has sent, until their entries are admitted. */
    void addLeaderWrites(List<EntryWrites> writeSets) {
        for (EntryWrites writes : writeSets) {
            if (writes.getPosition().getIndex() > admittedIndex) {
                leaderWrites.addWrites(writes);
            }
        }
    }

    /** The cluster map is small, and the node acts on it. */
    boolean isLagAllowed() {
        return context.applyPacer.isLagAllowed() && groupId != ClusterMap.MAP_GROUP_ID;
    }

    boolean hasBacklog() {
        return admittedIndex < log.getCommitIndex() && !isStopped && !hasMemberFailed;
    }

    /** Hands the backlog to the pacer. A leader answers nothing before its end, so it also takes half of the time. */
    void onTick(boolean isLeader) {
        Clock clock = context.environment.getEventLoop();
        long endNanos = clock.getNanoTime() + RaftContext.TICK_INTERVAL.toNanos();
        while (isLeader && hasBacklog() && hasCapacity() && clock.getNanoTime() - endNanos < 0) {
            admitEntry();
        }
        if (hasBacklog()) {
            context.applyPacer.addQueue(this);
        }
    }

    /** Returns the position of the backlog in the write-ahead log, or less than any position if it is in memory. */
    long getRank() {
        long position = log.getFirstNeededWalPosition();
        if (position == Long.MAX_VALUE) {
            return groupId == ClusterMap.MAP_GROUP_ID ? -2 : -1;
        }
        return position;
    }

    /** Whether the other thread, if any, should get more steps. */
    boolean hasCapacity() {
        return queuedBytes < MAX_QUEUED_BACKLOG_BYTES;
    }

    /** Turns the first entry of the backlog into a step. */
    void admitEntry() {
        byte[] result = guard.callStep(() -> {
            var _ = addEntry(log.loadEntry(admittedIndex + 1), /* needsResult= */ false);
            return EMPTY_RESULT;
        });
        hasMemberFailed |= result == null;
    }

    /** Runs the steps. The backlog stays in the log, for the next member. */
    void stop() {
        isStopped = true;
        drainSteps();
    }

    private CompletableFuture<byte @Nullable []> addEntry(RaftEntry entry, boolean needsResult) {
        admittedIndex = entry.getIndex();
        EntryWrites receivedWrites = leaderWrites.removeThrough(admittedIndex);
        EntryWrites writes = needsResult ? null : receivedWrites;
        return addStep(
                entry.getSerializedSize() + (writes == null ? 0 : writes.getSerializedSize()),
                entry.hasOperation(),
                () -> storeEntry(state.prepareEntry(entry, writes)),
                execution -> {
                    GroupState.PreparedEntry prepared = execution.prepareEntry(entry, writes);
                    return () -> storeEntry(prepared);
                });
    }

    private byte[] storeEntry(GroupState.PreparedEntry entry) {
        byte[] result = state.storeEntry(entry);
        context.copiedEntryCount += entry.isCopied() ? 1 : 0;
        onStored.accept(entry);
        return result;
    }

    /** The query sees all entries that were added before it. */
    CompletableFuture<byte @Nullable []> addQuery(byte[] query) {
        return addStep(query.length, true, () -> state.runQuery(state.getReader(), query), execution -> {
            byte[] result = execution.runQuery(query);
            return () -> result;
        });
    }

    /** Runs all steps before it returns, without waiting for another thread. */
    private void drainSteps() {
        if (runningExecution != null) {
            runningExecution.cancel();
        }
        while (!steps.isEmpty()) {
            completeFirstStep(steps.element().run());
        }
    }

    private CompletableFuture<byte @Nullable []> addStep(
            int sizeBytes,
            boolean canWait,
            Supplier<byte[]> run,
            Function<DetachedExecution, Supplier<byte[]>> prepare) {
        Step step = new Step(STEP_OVERHEAD_BYTES + sizeBytes, run, prepare, new CompletableFuture<>());
        steps.add(step);
        queuedBytes += step.sizeBytes();
        if (executor == null || !canWait || queuedBytes > context.getGroupBudgetBytes()) {
            drainSteps();
        } else {
            startExecution(executor);
        }
        return step.result();
    }

    private void startExecution(TaskExecutor threads) {
        if (runningExecution != null || steps.isEmpty()) {
            return;
        }
        DetachedExecution execution = new DetachedExecution(state);
        runningExecution = execution;
        List<Step> batch = List.copyOf(steps);
        Futures.handleResult(
                context.environment,
                threads.submit(Priority.INTERACTIVE, () -> prepareSteps(execution, batch)),
                prepared -> {
                    if (!execution.isCancelled()) {
                        prepared.completions().forEach(this::completeFirstStep);
                        if (prepared.hasFailed() || hasMemberFailed) {
                            drainSteps();
                        }
                    }
                    runningExecution = null;
                    startExecution(threads);
                },
                context.environment::halt);
    }

    /** Stops at a failure that the {@link Guard} handles, because the event loop then repeats the step. */
    private PreparedSteps prepareSteps(DetachedExecution execution, List<Step> batch) {
        List<Supplier<byte[]>> completions = new ArrayList<>(batch.size());
        boolean hasFailed = false;
        try {
            batch.forEach(step -> completions.add(step.prepare().apply(execution)));
        } catch (CancellationException | UncheckedIOException | IncompatibleCodeException _) {
            hasFailed = true;
        }
        return new PreparedSteps(completions, hasFailed);
    }

    private void completeFirstStep(Supplier<byte[]> completion) {
        Step step = steps.remove();
        queuedBytes -= step.sizeBytes();
        byte[] result = guard.callStep(completion);
        hasMemberFailed |= result == null;
        step.result().complete(result);
    }
}
