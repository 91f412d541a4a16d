package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.wal.DetachedExecution;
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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the committed entries and the confirmed queries of one group, in order. Owned by the event loop.
 *
 * <p>With several cores, another thread computes the writes and results of the waiting steps, and the event loop stores
 * them. Only the event loop changes the state, so it can discard that work at any time and run the steps itself. It
 * does so for every entry that is not an operation, so terms and members take effect as soon as they commit.
 */
final class ApplyQueue {
    private static final int STEP_OVERHEAD_BYTES = 256;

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

    private record PreparedSteps(List<Supplier<byte[]>> completions, boolean hasFailed, long durationNanos) {}

    private final RaftContext context;
    private final GroupState state;
    private final Guard guard;
    private final @Nullable TaskExecutor executor;
    private final ArrayDeque<Step> steps = new ArrayDeque<>();
    private @Nullable DetachedExecution runningExecution;
    private long queuedBytes;

    /** The state then lacks an entry, so no later step may be executed on it. */
    private boolean hasMemberFailed;

    ApplyQueue(RaftContext context, GroupState state, Guard guard) {
        this.context = context;
        this.state = state;
        this.guard = guard;
        this.executor = state.isStateMachineThreadSafe() ? context.stateMachineExecutor : null;
    }

    /** Completes, as the {@link Guard} returns, once the entry's writes are in the state. */
    CompletableFuture<byte @Nullable []> addEntry(RaftEntry entry) {
        return addStep(entry.getSerializedSize(), entry.hasOperation(), () -> state.applyEntry(entry), execution -> {
            GroupState.PreparedEntry prepared = execution.prepareEntry(entry);
            return () -> state.storeEntry(prepared);
        });
    }

    /** The query sees all entries that were added before it. */
    CompletableFuture<byte @Nullable []> addQuery(byte[] query) {
        return addStep(query.length, true, () -> state.runQuery(state.getReader(), query), execution -> {
            byte[] result = execution.runQuery(query);
            return () -> result;
        });
    }

    /** Runs all steps before it returns, without waiting for another thread. */
    void drainSteps() {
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
                        context.followerBudget.recordMessages(0, prepared.durationNanos());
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
        Clock clock = context.environment.getEventLoop();
        long startNanos = clock.getNanoTime();
        List<Supplier<byte[]>> completions = new ArrayList<>(batch.size());
        boolean hasFailed = false;
        try {
            batch.forEach(step -> completions.add(step.prepare().apply(execution)));
        } catch (CancellationException | UncheckedIOException | IncompatibleCodeException _) {
            hasFailed = true;
        }
        return new PreparedSteps(completions, hasFailed, clock.getNanoTime() - startNanos);
    }

    private void completeFirstStep(Supplier<byte[]> completion) {
        Step step = steps.remove();
        queuedBytes -= step.sizeBytes();
        byte[] result = guard.callStep(completion);
        hasMemberFailed |= result == null;
        step.result().complete(result);
    }
}
