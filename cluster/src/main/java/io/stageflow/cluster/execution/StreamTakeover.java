package io.stageflow.cluster.execution;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.AttemptRegistry;
import io.stageflow.cluster.keyed.proto.TakeoverAttempt;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.StreamRecovery.FoundRecord;
import io.stageflow.cluster.log.StreamRecovery.RecoveredRecord;
import io.stageflow.cluster.log.StreamRecovery.StreamScan;
import io.stageflow.core.util.SequenceSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Runs the unfinished records of one stream through the graph, in passes. Owned by the event loop.
 *
 * <p>A pass ends when each of its records is with the {@link DeliveryRouter} or has failed, so an unavailable partition
 * does not delay the next pass.
 *
 * <p>A record may be what killed the writer. Each pass is therefore registered as an attempt. If an earlier attempt
 * never ended, the pass runs one record at a time and registers each; a record on which an attempt died takes the
 * fallback.
 */
final class StreamTakeover<I> {
    private static final int MAX_CONCURRENT_RECORD_COUNT = 64;

    /** An open attempt that does not change for this long is taken to be dead. */
    private static final Duration ATTEMPT_OBSERVATION_TIME = Duration.ofSeconds(1);

    /**
     * The same for an attempt at a single record, where a wrong guess skips the stages. Longer than a stage's timeout.
     */
    private static final Duration RECORD_OBSERVATION_TIME = Duration.ofSeconds(12);

    private final ExecutionContext<I> context;
    private final NodeEnvironment environment;
    private final AttemptRegistry attempts;
    private final StreamId streamId;
    private final long attemptId;
    private final Map<Long, Resequencer> resequencersBySequence = new TreeMap<>();
    private final SequenceSet finishedSequences = new SequenceSet();

    StreamTakeover(ExecutionContext<I> context, AttemptRegistry attempts, StreamId streamId) {
        this.context = context;
        this.environment = context.environment();
        this.attempts = attempts;
        this.streamId = streamId;
        this.attemptId = environment.getRandom().nextLong();
    }

    /** Runs a pass, and returns the number of records that were deliverable and not finished at its start. */
    CompletableFuture<Integer> runPass(StreamScan scan) {
        finishedSequences.addAll(scan.checkpoint());
        Pass pass = new Pass();
        for (FoundRecord record : scan.records()) {
            long sequence = record.getMessageId().sequence();
            if (finishedSequences.contains(sequence) || resequencersBySequence.containsKey(sequence)) {
                continue;
            }
            long predecessor = record.getPredecessorSequence();
            Resequencer resequencer = predecessor == 0 || finishedSequences.contains(predecessor)
                    ? context.createResequencer()
                    : resequencersBySequence.get(predecessor);
            // I9: a record whose predecessor is neither found nor finished is not delivered.
            if (resequencer != null) {
                RecoveredRequest request = new RecoveredRequest(record, resequencer);
                resequencer.addRequest(request);
                resequencersBySequence.put(sequence, resequencer);
                pass.waitingRequests.add(request);
            }
        }
        int unfinishedCount = resequencersBySequence.size();
        if (pass.waitingRequests.isEmpty()) {
            return CompletableFuture.completedFuture(unfinishedCount);
        }
        return findDeadAttempts().thenCompose(pass::run).thenApply(_ -> unfinishedCount);
    }

    /** Registers this attempt, and returns the others that stay unchanged for the observation time. */
    private CompletableFuture<List<TakeoverAttempt>> findDeadAttempts() {
        return attempts.updateAttempt(streamId, attemptId, AttemptRegistry.ALL_SEQUENCES)
                .thenCompose(earlier -> {
                    if (earlier.isEmpty()) {
                        return CompletableFuture.completedFuture(earlier);
                    }
                    boolean hasSuspect = earlier.stream()
                            .anyMatch(attempt -> resequencersBySequence.containsKey(attempt.getSequence()));
                    CompletableFuture<Void> delay = new CompletableFuture<>();
                    environment
                            .getEventLoop()
                            .schedule(
                                    (hasSuspect ? RECORD_OBSERVATION_TIME : ATTEMPT_OBSERVATION_TIME).toNanos(),
                                    () -> delay.complete(null));
                    return delay.thenCompose(
                                    _ -> attempts.updateAttempt(streamId, attemptId, AttemptRegistry.ALL_SEQUENCES))
                            .thenApply(later ->
                                    later.stream().filter(earlier::contains).toList());
                });
    }

    private final class RecoveredRequest extends Resequencer.Request {
        private final FoundRecord record;
        private final Resequencer resequencer;

        RecoveredRequest(FoundRecord record, Resequencer resequencer) {
            super(record.getMessageId());
            this.record = record;
            this.resequencer = resequencer;
        }

        CompletableFuture<Void> process(RecoveredRecord recovered, boolean usesFallback) {
            RecordContent content = recovered.content();
            return context.processStoredRecord(content, usesFallback)
                    .thenAccept(bytes -> resequencer.releaseRequest(
                            this,
                            context.router().createRoute(messageId, content.keys()),
                            bytes,
                            recovered.reference()));
        }

        @Override
        void onFinished() {
            finishedSequences.add(messageId.sequence());
            resequencersBySequence.remove(messageId.sequence());
        }
    }

    private final class Pass {
        private final ArrayDeque<RecoveredRequest> waitingRequests = new ArrayDeque<>();
        private final CompletableFuture<Void> processed = new CompletableFuture<>();
        private final Set<Long> deadSequences = new HashSet<>();
        private int runningCount;
        private boolean hasFailure;

        CompletableFuture<List<TakeoverAttempt>> run(List<TakeoverAttempt> deadAttempts) {
            deadAttempts.forEach(attempt -> deadSequences.add(attempt.getSequence()));
            startRequests();
            return processed.thenCompose(_ -> {
                for (Resequencer resequencer : List.copyOf(resequencersBySequence.values())) {
                    resequencer
                            .removeHeldRequests()
                            .forEach(request -> resequencersBySequence.remove(request.messageId.sequence()));
                }
                return attempts.endAttempt(
                        streamId,
                        attemptId,
                        hasFailure
                                ? List.of()
                                : deadAttempts.stream()
                                        .map(TakeoverAttempt::getAttemptId)
                                        .toList());
            });
        }

        private void startRequests() {
            boolean runsOneAtATime = !deadSequences.isEmpty();
            while (!waitingRequests.isEmpty() && runningCount < (runsOneAtATime ? 1 : MAX_CONCURRENT_RECORD_COUNT)) {
                RecoveredRequest request = waitingRequests.remove();
                long sequence = request.messageId.sequence();
                runningCount++;
                CompletableFuture<?> registered = runsOneAtATime
                        ? attempts.updateAttempt(streamId, attemptId, sequence)
                        : CompletableFuture.completedFuture(null);
                Futures.handleResult(
                        environment,
                        registered
                                .thenCompose(_ -> request.record.recover())
                                .thenCompose(recovered -> request.process(recovered, deadSequences.contains(sequence))),
                        _ -> endRequest(false),
                        _ -> endRequest(true));
            }
            if (runningCount == 0) {
                processed.complete(null);
            }
        }

        private void endRequest(boolean hasFailed) {
            hasFailure |= hasFailed;
            environment.getEventLoop().execute(() -> {
                runningCount--;
                startRequests();
            });
        }
    }
}
