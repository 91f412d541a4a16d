package io.stageflow.cluster.source;

import io.stageflow.cluster.graph.proto.RequestTracking;
import io.stageflow.cluster.graph.proto.StoredOutcome;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.control.ControlSettings;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.OutcomeUnknownException;
import io.stageflow.core.graph.RequestOutcome;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Names tracked requests, and reads their outcomes from their partitions. Thread-safe. */
public final class OutcomeReader {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The outcome of a request without an idempotency key has one reader. This also covers clock skew. */
    private static final Duration RESULT_RETENTION = Duration.ofMinutes(5);

    private final EventLoop eventLoop;
    private final Membership membership;
    private final RaftGroups groups;
    private final String tokenPrefix;
    private final AtomicLong tokenCount = new AtomicLong();

    public OutcomeReader(NodeEnvironment environment, Membership membership, RaftGroups groups) {
        this.eventLoop = environment.getEventLoop();
        this.membership = membership;
        this.groups = groups;
        this.tokenPrefix = Long.toHexString(environment.getRandom().nextLong()) + "-";
    }

    RequestTracking createTracking(String sourceName, TrackingOptions options) {
        String idempotencyKey = options.idempotencyKey();
        return RequestTracking.newBuilder()
                .setToken(
                        idempotencyKey == null
                                ? tokenPrefix + tokenCount.incrementAndGet()
                                : sourceName.length() + ":" + sourceName + idempotencyKey)
                .setContentHash(options.contentHash())
                .setEpochMillis(eventLoop.getEpochMillis())
                .setRetentionMillis(
                        (idempotencyKey == null ? RESULT_RETENTION : TrackingOptions.IDEMPOTENCY_PERIOD).toMillis())
                .setAwaitsResult(options.awaitsResult())
                .build();
    }

    /**
     * Returns the outcome of a stored request; see {@code Upload.commitTracked}. {@code applied} completes on the event
     * loop.
     */
    CompletableFuture<RequestOutcome> awaitOutcome(
            String requestId,
            String key,
            TrackingOptions options,
            RequestTracking tracking,
            CompletableFuture<Void> applied) {
        Wait wait = new Wait(requestId, key, options, tracking);
        eventLoop.execute(() -> {
            wait.future.thenRun(eventLoop.schedule(TIMEOUT.toNanos(), wait::handleTimeout)::cancel);
            applied.thenRun(wait::pollPartition);
        });
        return wait.future;
    }

    /** Owned by the event loop. */
    private final class Wait {
        final CompletableFuture<RequestOutcome> future = new CompletableFuture<>();
        private RequestOutcome outcome;
        private boolean isOutcomeStored;

        private final String key;
        private final TrackingOptions options;
        private final RequestTracking tracking;
        private int pollCount;

        Wait(String requestId, String key, TrackingOptions options, RequestTracking tracking) {
            this.key = key;
            this.options = options;
            this.tracking = tracking;
            this.outcome = new RequestOutcome(requestId, null, false);
        }

        /** Until the partition has answered, a request with an idempotency key may be a repetition or a conflict. */
        void handleTimeout() {
            if (isOutcomeStored || options.idempotencyKey() == null) {
                future.complete(outcome);
            } else {
                future.completeExceptionally(new OutcomeUnknownException(
                        "the idempotency key was not checked within timeoutSeconds=%d; repeat the request with the same key"
                                .formatted(TIMEOUT.toSeconds())));
            }
        }

        void pollPartition() {
            if (future.isDone()) {
                return;
            }
            byte[] query = KeyedQuery.newBuilder()
                    .setKey(key)
                    .setOutcomeToken(tracking.getToken())
                    .build()
                    .toByteArray();
            groups.runQuery(membership.getMap().findPartitionId(key), query, TIMEOUT)
                    .whenComplete((response, _) -> {
                        StoredOutcome stored = Codec.decodeTrusted(StoredOutcome::parseFrom, response);
                        if (!stored.getRequestId().isEmpty()) {
                            isOutcomeStored = true;
                            boolean isConflict = stored.getContentHash() != options.contentHash()
                                    && stored.getContentHash() != options.formerContentHash();
                            outcome = new RequestOutcome(
                                    stored.getRequestId(),
                                    stored.hasResult() && !isConflict
                                            ? stored.getResult().toByteArray()
                                            : null,
                                    isConflict);
                            if (isConflict
                                    || stored.hasResult()
                                    || !stored.getHasForwardedItems()
                                    || !tracking.getAwaitsResult()) {
                                future.complete(outcome);
                                return;
                            }
                        }
                        eventLoop.schedule(
                                ControlSettings.FOREGROUND_RETRY.getBackoffNanos(++pollCount), this::pollPartition);
                    });
        }
    }
}
