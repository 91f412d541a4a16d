package io.stageflow.cluster.source;

import io.stageflow.cluster.delivery.DeliveryRouter;
import io.stageflow.cluster.delivery.Resequencer;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.queue.ExecutionContext;
import io.stageflow.cluster.queue.GraphRequest;
import io.stageflow.cluster.source.BodyBuffer.CompleteBody;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.metrics.LatencyHistogram;
import io.stageflow.core.metrics.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes admitted requests from the end of their body to the keyed stage. Owned by the event loop. */
final class RequestWriter {
    /** A request whose client has sent the whole body. It has a {@code slot} if it was screened. */
    record Commit(
            List<String> keys,
            GraphRequest request,
            CompletableFuture<CompleteBody> body,
            CompletableFuture<String> acknowledgment,
            Runnable onApplied,
            AdmissionWindow.@Nullable Slot slot) {}

    /** Estimates of the objects that track a request until it is finished, and each of its keys until it is applied. */
    private static final int REQUEST_OVERHEAD_BYTES = 128;

    private static final int KEY_OVERHEAD_BYTES = 512;

    /**
     * After a change of stream, a commit waits this many intervals for the new stream and for its predecessor to
     * finish.
     */
    private static final int MAX_STREAM_POLL_COUNT = 100;

    private static final Duration STREAM_POLL_INTERVAL = Duration.ofMillis(50);

    private final ExecutionContext context;
    private final NodeEnvironment environment;
    private final MessageLog log;
    private final AdmissionWindow window;
    private final BodyMemory memory;

    /** The acknowledged requests that are not applied, oldest first. */
    private final Set<OwnRequest> undeliveredRequests = new LinkedHashSet<>();

    private long acknowledgedCount;
    private final LatencyHistogram acknowledgmentLatency;
    private final LatencyHistogram deliveryLatency;

    RequestWriter(ExecutionContext context, AdmissionWindow window, BodyMemory memory) {
        this.context = context;
        this.environment = context.environment();
        this.log = context.log();
        this.window = window;
        this.memory = memory;
        Metrics metrics = environment.getMetrics();
        acknowledgmentLatency = metrics.registerHistogram(
                "source_acknowledgment_seconds", "From the append of a request until two machines have synced it");
        deliveryLatency = metrics.registerHistogram(
                "source_delivery_seconds", "From the acknowledgment of a request until all its keys have applied it");
        metrics.registerCounter(
                "source_accepted_requests", "Requests that this node acknowledged", () -> (double) acknowledgedCount);
        metrics.registerCounter(
                "source_delivered_requests", "Acknowledged requests that all their keys have applied", () ->
                        (double) (acknowledgedCount - undeliveredRequests.size()));
        metrics.registerGauge(
                "source_undelivered_requests",
                "Acknowledged requests that are not applied, and the feedback of the partitions that this node leads",
                () -> (double) (undeliveredRequests.size() + context.outboxes().countFeedbackItems()));
        metrics.registerGauge(
                "source_oldest_undelivered_seconds",
                "Age of the oldest such request",
                () -> Math.max(
                        context.outboxes().getOldestFeedbackSeconds(),
                        undeliveredRequests.stream()
                                .filter(request -> !log.isFinished(request.messageId))
                                .mapToDouble(OwnRequest::getAgeSeconds)
                                .findFirst()
                                .orElse(0)));
    }

    /** Thread-safe. */
    Session openSession() {
        return new Session();
    }

    Stream<UndeliveredRequest> streamUndeliveredRequests() {
        return undeliveredRequests.stream().map(OwnRequest::describeRequest);
    }

    /** One ordering key. */
    final class Session {
        private final Resequencer resequencer = context.createResequencer();

        /**
         * Commits wait here for their own chunks and for those of earlier commits, so that appends keep their order.
         */
        private final ArrayDeque<Commit> waitingCommits = new ArrayDeque<>(2);

        /**
         * Completes when the last appended request is acknowledged. Once it fails, the session acknowledges nothing.
         */
        private CompletableFuture<?> lastAcknowledgment = CompletableFuture.completedFuture(null);

        void commitRequest(Commit commit) {
            waitingCommits.add(commit);
            commit.body().whenComplete((_, _) -> appendWaitingCommits(0));
        }

        /** Returns the request that the next record must name. One that a takeover has finished needs no mention. */
        private Resequencer.@Nullable Request findPredecessor() {
            Resequencer.Request last = resequencer.getLastUnfinished();
            return last != null && lastAcknowledgment.state() == Future.State.SUCCESS && log.isFinished(last.messageId)
                    ? null
                    : last;
        }

        /** A record cannot name a predecessor in another stream. */
        private boolean canAppend() {
            StreamId streamId = log.getCurrentStream();
            Resequencer.Request predecessor = findPredecessor();
            return streamId != null
                    && (predecessor == null || predecessor.messageId.streamId().equals(streamId));
        }

        private void appendWaitingCommits(int pollCount) {
            while (!waitingCommits.isEmpty() && waitingCommits.element().body().isDone()) {
                if (!canAppend() && pollCount < MAX_STREAM_POLL_COUNT) {
                    environment
                            .getEventLoop()
                            .schedule(STREAM_POLL_INTERVAL.toNanos(), () -> appendWaitingCommits(pollCount + 1));
                    return;
                }
                Commit next = waitingCommits.remove();
                Futures.handleResult(
                        environment,
                        next.body(),
                        body -> appendRecord(next, body),
                        failure -> refuseCommit(next, "the body was not stored: " + failure.getMessage()));
            }
        }

        private void refuseCommit(Commit commit, String reason) {
            if (commit.slot() != null) {
                commit.slot().release();
            }
            lastAcknowledgment = commit.acknowledgment();
            commit.acknowledgment().completeExceptionally(new RequestNotStoredException(reason));
        }

        private void appendRecord(Commit commit, CompleteBody body) {
            Resequencer.Request predecessor = findPredecessor();
            if (!canAppend() || lastAcknowledgment.isCompletedExceptionally()) {
                memory.addBytes(-body.tail().length);
                log.discardChunks(body.chunks());
                refuseCommit(commit, "this node has no open stream that can continue the session");
                return;
            }
            long predecessorSequence = predecessor == null ? 0 : predecessor.messageId.sequence();
            RecordContent content = new RecordContent(
                    predecessorSequence,
                    commit.keys(),
                    commit.request().stored().toByteArray(),
                    body.chunks(),
                    body.tail());
            MessageLog.Append append = log.append(content);
            DeliveryRouter.Route route = context.router().createOwnRoute(append.messageId(), commit.keys());
            if (!commit.onApplied().equals(Upload.NOT_AWAITED)) {
                log.endLinger();
                route.markAwaited();
            }
            OwnRequest request = new OwnRequest(append.messageId(), commit, body.tail().length);
            resequencer.addRequest(request);
            // The predecessor's own exception could state that this request is on no disk.
            CompletableFuture<BodyReference> durable = lastAcknowledgment
                    .handle((_, failure) -> failure == null
                            ? append.durable()
                            : CompletableFuture.<BodyReference>failedFuture(
                                    new UnavailableException("an earlier request of the session has failed")))
                    .thenCompose(Function.identity());
            CompletableFuture<?> previousAcknowledgment = lastAcknowledgment;
            lastAcknowledgment = commit.acknowledgment();
            Futures.handleResult(
                    environment,
                    durable,
                    reference -> {
                        request.markAcknowledged();
                        Futures.handleResult(
                                environment,
                                context.outputs()
                                        .routeRequest(
                                                append.messageId(),
                                                commit.request(),
                                                context.log().requestSummary(content, reference)),
                                items -> {
                                    request.markProcessed(items.getSerializedSize());
                                    resequencer.releaseRequest(request, route, items, reference);
                                },
                                environment::halt);
                        // In a task of its own, so that this client's callbacks run before those of its successor.
                        environment
                                .getEventLoop()
                                .execute(() -> commit.acknowledgment()
                                        .complete(append.messageId().toString()));
                    },
                    failure -> {
                        boolean isStored = !(failure instanceof RequestNotStoredException);
                        if (!isStored) {
                            log.discardChunks(content.chunks());
                        }
                        boolean canAcknowledge = isStored && !previousAcknowledgment.isCompletedExceptionally();
                        awaitTakeover(commit, request, failure, canAcknowledge ? MAX_STREAM_POLL_COUNT : 0);
                    });
        }

        /**
         * Acknowledges a request whose append was fenced if a takeover finishes it, since its client would repeat it.
         */
        private void awaitTakeover(Commit commit, OwnRequest request, Throwable failure, int remainingPollCount) {
            if (remainingPollCount == 0) {
                request.abandon();
                commit.acknowledgment().completeExceptionally(failure);
            } else if (log.isCheckpointed(request.messageId)) {
                request.markAcknowledged();
                request.markProcessed(0);
                // As for any acknowledgment, a task of its own keeps the session's order (I2).
                environment.getEventLoop().execute(() -> {
                    commit.acknowledgment().complete(request.messageId.toString());
                    resequencer.skipRequest(request);
                });
            } else {
                environment
                        .getEventLoop()
                        .schedule(
                                STREAM_POLL_INTERVAL.toNanos(),
                                () -> awaitTakeover(commit, request, failure, remainingPollCount - 1));
            }
        }
    }

    /** The window slot and the memory of one request of this node's stream. */
    private final class OwnRequest extends Resequencer.Request {
        private final AdmissionWindow.Slot slot;
        private final List<String> keys;
        private final Runnable appliedCallback;
        private boolean isProcessed;
        private long heldBytes;
        private final long appendedNanos = environment.getEventLoop().getNanoTime();
        private long acknowledgedNanos;

        OwnRequest(MessageId messageId, Commit commit, int tailSizeBytes) {
            super(messageId);
            appliedCallback = commit.onApplied();
            keys = commit.keys();
            slot = commit.slot() == null ? window.acquireSlot() : commit.slot();
            slot.markAppended(keys.size());
            heldBytes = tailSizeBytes; // The BodyBuffer has counted these bytes.
            setHeldBytes(getOverheadBytes() + tailSizeBytes);
        }

        double getAgeSeconds() {
            return (double) (environment.getEventLoop().getNanoTime() - acknowledgedNanos) / 1e9;
        }

        UndeliveredRequest describeRequest() {
            return new UndeliveredRequest(
                    messageId.toString(),
                    keys,
                    getAgeSeconds(),
                    isProcessed ? context.router().describeWait(keys) : "in a stateless stage");
        }

        void markAcknowledged() {
            acknowledgedNanos = environment.getEventLoop().getNanoTime();
            acknowledgmentLatency.recordNanos(acknowledgedNanos - appendedNanos);
            acknowledgedCount++;
            slot.markAcknowledged();
            undeliveredRequests.add(this);
        }

        void markProcessed(int itemsSizeBytes) {
            isProcessed = true;
            slot.markProcessed();
            setHeldBytes(Math.max(getOverheadBytes(), itemsSizeBytes));
        }

        /** The stream was fenced; the node that seals it decides whether the record is delivered. */
        void abandon() {
            slot.release();
            setHeldBytes(0);
        }

        @Override
        public void onApplied() {
            slot.complete();
            undeliveredRequests.remove(this);
            deliveryLatency.recordNanos(environment.getEventLoop().getNanoTime() - acknowledgedNanos);
            setHeldBytes(REQUEST_OVERHEAD_BYTES);
            appliedCallback.run();
        }

        @Override
        public void onFinished() {
            setHeldBytes(0);
        }

        private long getOverheadBytes() {
            return REQUEST_OVERHEAD_BYTES + (long) keys.size() * KEY_OVERHEAD_BYTES;
        }

        private void setHeldBytes(long sizeBytes) {
            memory.addBytes(sizeBytes - heldBytes);
            heldBytes = sizeBytes;
        }
    }
}
