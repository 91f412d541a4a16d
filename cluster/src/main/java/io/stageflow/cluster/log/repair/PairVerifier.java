package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the state store, reads every batch that this node shares with a partner whose disk is about to be given up,
 * and replaces the corrupt ones. A verification outlasts a request, so the requests with one id continue it. Owned by
 * the event loop.
 */
public final class PairVerifier {
    /** A verification ends this long after its last request. */
    public static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration MAX_RESPONSE_DELAY = Duration.ofMillis(1500);
    private static final int STEP_BATCH_COUNT = 16;
    private static final Logger LOGGER = LoggerFactory.getLogger(PairVerifier.class);

    private record Pair(int copysetId, int excludedSlot) {}

    private final LogContext context;
    private final TaskExecutor executor;
    private final Function<BatchHeader, CompletableFuture<Void>> batchCopier;
    private final Map<Long, Verification> verifications = new HashMap<>();

    PairVerifier(LogContext context, Function<BatchHeader, CompletableFuture<Void>> batchCopier) {
        this.context = context;
        this.executor = context.environment().createBlockingExecutor("store-verify", 1);
        this.batchCopier = batchCopier;
    }

    /** Starts or continues a verification, and returns whether it is complete. Fails if a step has failed. */
    public CompletableFuture<Boolean> verifyPairs(int partnerNodeId, long verificationId) {
        List<Pair> pairs = listSharedPairs(partnerNodeId);
        verifications.values().removeIf(Verification::isExpired);
        Verification verification = verifications.computeIfAbsent(verificationId, _ -> new Verification());
        return verification.awaitProgress(pairs);
    }

    private List<Pair> listSharedPairs(int partnerNodeId) {
        return context.getMap().listCopysets(context.getNodeId()).stream()
                .filter(copyset -> partnerNodeId != context.getNodeId()
                        && copyset.nodeIds().contains(partnerNodeId))
                .map(copyset -> new Pair(
                        copyset.copysetId(),
                        3
                                - copyset.nodeIds().indexOf(context.getNodeId())
                                - copyset.nodeIds().indexOf(partnerNodeId)))
                .toList();
    }

    private final class Verification {
        private final Set<Pair> verifiedPairs = new HashSet<>();
        private final Map<Pair, byte[]> nextKeys = new HashMap<>();
        private List<Pair> requestedPairs = List.of();
        private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);
        private long requestNanos;
        private boolean isStoreVerified;
        private boolean isEndReported = true;

        boolean isExpired() {
            return context.getNanoTime() - requestNanos > IDLE_TIMEOUT.toNanos();
        }

        /** After a failure has been reported, the next request repeats the failed step. */
        CompletableFuture<Boolean> awaitProgress(List<Pair> pairs) {
            requestedPairs = pairs;
            requestNanos = context.getNanoTime();
            if (isEndReported) {
                isEndReported = false;
                reading = Futures.repeatWhileTrue(context.environment(), this::verifyNextBatches);
                Futures.handleResult(
                        context.environment(),
                        reading,
                        _ -> {},
                        failure -> LOGGER.warn("The verification for check-stop pauses: {}", failure.toString()));
            }
            return CompletableFuture.anyOf(reading, Futures.awaitDelay(context.environment(), MAX_RESPONSE_DELAY))
                    .whenComplete((_, _) -> isEndReported = reading.isDone())
                    .thenApply(_ -> verifiedPairs.containsAll(pairs));
        }

        private boolean verifyStore() throws IOException {
            context.environment().getKeyValueStore().verifyChecksums();
            context.store().evictCachedPages();
            return true;
        }

        private CompletableFuture<Boolean> verifyNextBatches() {
            Pair pair = requestedPairs.stream()
                    .filter(candidate -> !verifiedPairs.contains(candidate))
                    .findFirst()
                    .orElse(null);
            if (pair == null || isExpired()) {
                return CompletableFuture.completedFuture(false);
            }
            if (!isStoreVerified) {
                return executor.submit(Priority.REPAIR, this::verifyStore).thenApply(_ -> isStoreVerified = true);
            }
            return context.store()
                    .reader
                    .verifyBatches(
                            nextKeys.getOrDefault(
                                    pair, RecordLocation.createPairKey(pair.copysetId(), pair.excludedSlot())),
                            RecordLocation.createPairKey(pair.copysetId(), pair.excludedSlot() + 1),
                            STEP_BATCH_COUNT)
                    .thenCompose(page -> Futures.runSequentially(
                                    context.environment(), page.corruptBatches(), batchCopier::apply)
                            .thenApply(_ -> {
                                page.nextKey()
                                        .ifPresentOrElse(key -> nextKeys.put(pair, key), () -> verifiedPairs.add(pair));
                                return true;
                            }));
        }
    }
}
