package io.stageflow.cluster.takeover;

import io.stageflow.cluster.delivery.DeliveryRouter;
import io.stageflow.cluster.delivery.Resequencer;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.StreamRecovery.FoundRecord;
import io.stageflow.cluster.log.StreamRecovery.RecoveredRecord;
import io.stageflow.cluster.log.StreamRecovery.StreamScan;
import io.stageflow.cluster.queue.ExecutionContext;
import io.stageflow.cluster.queue.OutageDetector;
import io.stageflow.core.stage.GraphTraversal.StageCaller;
import io.stageflow.core.util.SequenceSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
final class StreamTakeover {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamTakeover.class);
    private static final int MAX_CONCURRENT_RECORD_COUNT = 64;

    private final ExecutionContext context;
    private final NodeEnvironment environment;
    private final AttemptRegistry attempts;
    private final StreamId streamId;

    private final Map<Long, Resequencer> resequencersBySequence = new TreeMap<>();
    private final Map<Long, RecoveredRequest> unappliedRequests = new TreeMap<>();
    private final SequenceSet finishedSequences = new SequenceSet();
    private int processingCount;

    StreamTakeover(ExecutionContext context, AttemptRegistry attempts, StreamId streamId) {
        this.context = context;
        this.environment = context.environment();
        this.attempts = attempts;
        this.streamId = streamId;
    }

    /** Runs a pass, and returns the number of records that were deliverable and not finished at its start. */
    CompletableFuture<Integer> runPass(StreamScan scan) {
        finishedSequences.addAll(scan.checkpoint());
        unappliedRequests.keySet().removeIf(finishedSequences::contains);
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
                unappliedRequests.put(sequence, request);
            }
        }
        int unfinishedCount = resequencersBySequence.size();
        if (pass.waitingRequests.isEmpty()) {
            return CompletableFuture.completedFuture(unfinishedCount);
        }
        LOGGER.info(
                "Taking over recordCount={} of streamId={}, which has unfinishedCount={}",
                pass.waitingRequests.size(),
                streamId,
                unfinishedCount);
        return attempts.beginAttempt(streamId, AttemptRegistry.ALL_SEQUENCES)
                .thenCompose(pass::run)
                .thenApply(_ -> unfinishedCount);
    }

    int getProcessingCount() {
        return processingCount;
    }

    /** The age of a request counts from the scan that found it. */
    Stream<UndeliveredRequest> streamUndeliveredRequests() {
        return unappliedRequests.values().stream()
                .filter(request -> !context.log().isFinished(request.messageId))
                .map(RecoveredRequest::describeRequest);
    }

    private final class RecoveredRequest extends Resequencer.Request {
        private final long foundNanos;
        private final FoundRecord record;
        private final Resequencer resequencer;

        private List<String> keys = List.of();

        RecoveredRequest(FoundRecord record, Resequencer resequencer) {
            super(record.getMessageId());
            this.record = record;
            this.resequencer = resequencer;
            RecoveredRequest failedRequest = unappliedRequests.get(messageId.sequence());
            foundNanos = failedRequest == null ? environment.getEventLoop().getNanoTime() : failedRequest.foundNanos;
        }

        CompletableFuture<Void> process(
                RecoveredRecord recovered, boolean usesFallback, UnaryOperator<StageCaller> callerDecorator) {
            RecordContent content = recovered.content();
            keys = content.keys();
            processingCount++;
            return context.outputs()
                    .routeStoredRecord(
                            messageId,
                            content,
                            usesFallback,
                            () -> context.log().isFinished(messageId),
                            callerDecorator)
                    .whenComplete((_, _) -> processingCount--)
                    .thenAccept(items -> resequencer.releaseRequest(
                            this,
                            context.router().createRoute(messageId, content.keys()),
                            items,
                            recovered.reference()));
        }

        UndeliveredRequest describeRequest() {
            return new UndeliveredRequest(
                    messageId.toString(),
                    keys,
                    (double) (environment.getEventLoop().getNanoTime() - foundNanos) / 1e9,
                    "taken over by node " + environment.getNodeId() + ", "
                            + (keys.isEmpty()
                                    ? "waiting for a second copy of the body"
                                    : context.router().describeWait(keys)));
        }

        @Override
        public void onApplied() {
            unappliedRequests.remove(messageId.sequence());
        }

        @Override
        public void onFinished() {
            finishedSequences.add(messageId.sequence());
            resequencersBySequence.remove(messageId.sequence());
        }
    }

    private final class Pass {
        private final ArrayDeque<RecoveredRequest> waitingRequests = new ArrayDeque<>();
        private final CompletableFuture<Void> processed = new CompletableFuture<>();
        private CompletableFuture<Void> lastIsolatedRequest = CompletableFuture.allOf();
        private int runningCount;
        private boolean runsOneAtATime;

        CompletableFuture<List<Long>> run(List<Long> deadSequences) {
            runsOneAtATime = !deadSequences.isEmpty();
            startRequests();
            return processed.thenCompose(_ -> {
                for (Resequencer resequencer : List.copyOf(resequencersBySequence.values())) {
                    resequencer
                            .removeHeldRequests()
                            .forEach(request -> resequencersBySequence.remove(request.messageId.sequence()));
                }
                return attempts.endAttempt(streamId);
            });
        }

        private void startRequests() {

            while (!waitingRequests.isEmpty() && runningCount < MAX_CONCURRENT_RECORD_COUNT) {
                RecoveredRequest request = waitingRequests.remove();
                runningCount++;
                // The read can take long, and another holder may die on this record meanwhile.
                Futures.handleResult(
                        environment,
                        request.record
                                .recover()
                                .thenCompose(recovered -> runsOneAtATime
                                        ? enqueueRequest(request, recovered)
                                        : request.process(
                                                recovered, /* usesFallback= */ false, UnaryOperator.identity())),
                        _ -> endRequest(),
                        _ -> endRequest());
            }
            if (runningCount == 0) {
                processed.complete(null);
            }
        }

        /** Reading and copying run no application code, so only the stages must run one record at a time. */
        private CompletableFuture<Void> enqueueRequest(RecoveredRequest request, RecoveredRecord recovered) {
            long sequence = request.messageId.sequence();
            lastIsolatedRequest = lastIsolatedRequest
                    .exceptionally(_ -> null)
                    .thenCompose(_ -> attempts.beginAttempt(streamId, sequence))
                    .thenCompose(
                            deadSequences -> processInIsolation(request, recovered, deadSequences.contains(sequence)));
            return lastIsolatedRequest;
        }

        /** While the record waits for a service that is down, the end of this process does not count against it. */
        private CompletableFuture<Void> processInIsolation(
                RecoveredRequest request, RecoveredRecord recovered, boolean usesFallback) {
            AtomicBoolean wasSuspended = new AtomicBoolean();
            OutageDetector detector = new OutageDetector(environment.getEventLoop(), isSuspended -> {
                if (wasSuspended.getAndSet(isSuspended) != isSuspended) {
                    long sequence = isSuspended ? AttemptRegistry.ALL_SEQUENCES : request.messageId.sequence();
                    Futures.handleResult(environment, attempts.beginAttempt(streamId, sequence), _ -> {}, _ -> {});
                }
            });
            CompletableFuture<Void> routed = request.process(recovered, usesFallback, detector::trackCalls);
            detector.startPolling();
            return routed.whenComplete((_, _) -> detector.stopPolling());
        }

        private void endRequest() {
            environment.getEventLoop().execute(() -> {
                runningCount--;
                startRequests();
            });
        }
    }
}
