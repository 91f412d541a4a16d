package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.partition.PartitionOutputs;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.control.ControlSettings;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.util.SequenceSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Applies retractions to this node's store. It reads them from the local replicas, so a member that was down misses
 * none. Owned by the event loop.
 *
 * <p>A result may arrive after its retraction was applied. Storing it therefore lowers the store's retraction cursor,
 * and the next pass reads from there again.
 */
final class RetractionSweeper {
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(5);
    private static final long STEP_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
    private static final int STEP_LENGTH = 256;
    private static final int MAX_SKIPPED_RANGE_COUNT = 1024;

    private final DeferredContext context;
    private final LocalStore store;
    private final ArrayDeque<Integer> remainingPartitionIds = new ArrayDeque<>();

    private final Map<DeferredTarget, SequenceSet> skippedOutputs = new HashMap<>();

    /** By partition, the end of the outputs that were reported since its last pass. */
    private final Map<Integer, Long> reportedEnds = new HashMap<>();

    private long overloadStartNanos;

    RetractionSweeper(DeferredContext context, LocalStore store) {
        this.overloadStartNanos = context.getNanoTime();
        this.context = context;
        this.store = store;
    }

    /** Like {@link #skipOutputs}. The next pass ends with them, because their successors will be reported too. */
    void recordProcessedOutputs(DeferredTarget target, SequenceSet sequences) {
        if (!sequences.isEmpty()) {
            skipOutputs(target, sequences);
            reportedEnds.merge(
                    target.getPartitionId(),
                    sequences.getRange(sequences.getRangeCount() - 1).end(),
                    Math::max);
        }
    }

    /** Saves reading {@code sequences}, which are known not to be retractions. */
    private void skipOutputs(DeferredTarget target, SequenceSet sequences) {
        SequenceSet skipped = skippedOutputs.computeIfAbsent(target, _ -> new SequenceSet());
        skipped.addAll(sequences);
        if (skipped.getRangeCount() > MAX_SKIPPED_RANGE_COUNT) {
            skippedOutputs.remove(target);
        }
    }

    /** Retractions only free space, so an overload postpones them as long as it postpones outputs. */
    void scheduleNextRound() {
        context.environment().getEventLoop().schedule(PASS_INTERVAL.toNanos(), () -> {
            if (!context.mustDefer()) {
                overloadStartNanos = context.getNanoTime();
            }
            if (!context.mustDefer()
                    || context.getNanoTime() - overloadStartNanos > ControlSettings.PACED_DEFERRAL_NANOS) {
                remainingPartitionIds.addAll(store.listPartitionIds());
            }
            startNextPass();
        });
    }

    private void startNextPass() {
        while (!remainingPartitionIds.isEmpty()) {
            int partitionId = remainingPartitionIds.remove();
            LocalStore.RetractionPass pass = store.startRetractionPass(
                    partitionId, Objects.requireNonNullElse(reportedEnds.remove(partitionId), Long.MAX_VALUE));
            if (pass != null) {
                runStep(pass, pass.range.start());
                return;
            }
        }
        scheduleNextRound();
    }

    private void runStep(LocalStore.RetractionPass pass, long cursor) {
        long startSequence = Math.min(
                pass.range.end(),
                skippedOutputs.getOrDefault(pass.target, new SequenceSet()).findNextAbsent(cursor));
        long endSequence = Math.min(pass.range.end(), startSequence + STEP_LENGTH);
        List<KeyedOutput> outputs =
                context.outputs().readOutputs(pass.target.getPartitionId(), startSequence, endSequence);
        if (!pass.isValid() || outputs.size() != endSequence - startSequence) {
            startNextPass();
            return;
        }
        List<DeferredStore.Retraction> retractions = new ArrayList<>();
        SequenceSet ordinarySequences = new SequenceSet();
        for (KeyedOutput output : outputs) {
            long sequence = findRetractedSequence(output);
            if (sequence != 0) {
                retractions.add(new DeferredStore.Retraction(sequence, output.key()));
            } else {
                ordinarySequences.add(output.sequence());
            }
        }
        // During a rebuild, every pass starts from the oldest new result.
        skipOutputs(pass.target, ordinarySequences);
        NodeEnvironment environment = context.environment();
        Runnable nextStep = endSequence == pass.range.end() ? this::startNextPass : () -> runStep(pass, endSequence);
        Futures.handleResult(
                environment,
                pass.applyRetractions(retractions, endSequence),
                _ -> environment
                        .getEventLoop()
                        .schedule(STEP_INTERVAL_NANOS / environment.getWorkers().getThreadCount(), nextStep),
                _ -> startNextPass());
    }

    private long findRetractedSequence(KeyedOutput output) {
        if (context.vertex().receivesOutput(output)) {
            return context.vertex().stage().findRetractedSequence(output);
        }
        return output.stageName().equals(PartitionOutputs.MOVED_STAGE_NAME)
                ? ByteBuffer.wrap(output.value()).getLong()
                : 0;
    }
}
