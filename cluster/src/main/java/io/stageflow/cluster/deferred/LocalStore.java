package io.stageflow.cluster.deferred;

import com.google.protobuf.MessageLite;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.proto.EarlyResultsRequest;
import io.stageflow.cluster.proto.EarlySequences;
import io.stageflow.cluster.proto.EarlySequencesRequest;
import io.stageflow.cluster.proto.ProcessRangeRequest;
import io.stageflow.cluster.proto.ResultQueryRequest;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.proto.StoreResultsRequest;
import io.stageflow.cluster.proto.StoreResultsResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves the requests to this node's {@link DeferredStore}: coverage, results and queries. Owned by the event loop. */
final class LocalStore {
    /** One pass of the {@link RetractionSweeper} over the outputs {@code range} of a partition. */
    final class RetractionPass {
        final DeferredTarget target;
        final SequenceSet.Range range;
        private final StoreSession session;

        private RetractionPass(StoreSession session, DeferredTarget target, SequenceSet.Range range) {
            this.session = session;
            this.target = target;
            this.range = range;
        }

        boolean isValid() {
            return session.equals(updater.getSession()) && context.hasLocalGeneration(target);
        }

        /** Applies the last {@code retractions} before {@code endSequence}, and advances the cursor. */
        CompletableFuture<?> applyRetractions(List<DeferredStore.Retraction> retractions, long endSequence) {
            int partitionId = target.getPartitionId();
            SequenceSet.Range added = session.addedSpans.get(partitionId);
            long cursor = added == null ? endSequence : Math.min(endSequence, added.start());
            // Updates run in order, so a lower priority would delay the results behind this one.
            return updater.submitUpdate(session, environment.getWorkers(), Priority.ACCEPTED, store -> {
                store.removeResults(partitionId, retractions);
                store.setRetractionCursor(partitionId, cursor);
            });
        }
    }

    private final DeferredContext context;
    private final NodeEnvironment environment;
    private final StoreUpdater updater;
    private final RetractionSweeper sweeper;
    private final long maxPendingBytes;
    private final QueryExecutor queries;
    private long pendingBytes;

    LocalStore(DeferredContext context, QueryExecutor queries, long maxPendingBytes) {
        this.context = context;
        this.environment = context.environment();
        this.updater = new StoreUpdater(context, maxPendingBytes);
        this.sweeper = new RetractionSweeper(context, this);
        this.maxPendingBytes = maxPendingBytes;
        this.queries = queries;
    }

    void start() {
        updater.start();
        sweeper.scheduleNextRound();
    }

    CoverageStatus getStatus(DeferredTarget target) {
        requireDiskSpace();
        StoreSession session = requireGeneration(target);
        int partitionId = target.getPartitionId();
        ResultCopier copier = session.store.getCopier();
        return CoverageStatus.newBuilder()
                .setIncarnation(session.incarnation)
                .setVersion(session.version)
                .addAllCoverage(session.coverage
                        .getOrDefault(partitionId, new SequenceSet())
                        .toDeltas())
                .addAllCommittedCoverage(session.committedCoverage
                        .getOrDefault(partitionId, new SequenceSet())
                        .toDeltas())
                .setMinCopiedCount(copier == null ? 0 : copier.getMinOutputCount())
                .setHasEarlyResults(session.earlySequences.hasSequences(partitionId))
                .build();
    }

    /** {@code deltas} encodes outputs that a processor has found not to be retractions. */
    void skipOrdinaryOutputs(DeferredTarget target, List<Long> deltas) {
        sweeper.recordProcessedOutputs(target, SequenceSet.fromDeltas(deltas));
    }

    CompletableFuture<StoreResultsResponse> storeResults(StoreResultsRequest request, List<byte[]> values) {
        StoreSession session = requireCapacity(request.getTarget());
        int partitionId = request.getTarget().getPartitionId();
        SequenceSet.Range range = new SequenceSet.Range(request.getStartSequence(), request.getEndSequence());
        List<DeferredStore.Result> results = listResults(request.getSequencesList(), request.getKeysList(), values);
        SequenceSet omitted = SequenceSet.fromDeltas(request.getOmittedSequencesList());
        BooleanSupplier hasOmittedResults =
                () -> session.findMissing(partitionId, omitted).isEmpty();
        skipOrdinaryOutputs(request.getTarget(), request.getOrdinarySequencesList());

        long sizeBytes = computeSizeBytes(request, values);
        // Results hold memory, so storing them precedes producing more.
        Priority priority =
                request.getUrgency() == ProcessRangeRequest.Urgency.CAPPED ? Priority.ACCEPTED : Priority.CATCH_UP;
        return submitResults(session, partitionId, range, sizeBytes, priority, store -> {
                    if (hasOmittedResults.getAsBoolean()) {
                        store.addResults(partitionId, range, results);
                    }
                })
                .thenApply(elapsedNanos -> {
                    if (!hasOmittedResults.getAsBoolean()) {
                        throw new UnavailableException("the store lacks omitted results of range=" + range);
                    }
                    session.earlySequences.removeRange(partitionId, range);
                    session.coverage
                            .computeIfAbsent(partitionId, _ -> new SequenceSet())
                            .addRange(range.start(), range.end());
                    return StoreResultsResponse.newBuilder()
                            .setStatus(getStatus(request.getTarget()))
                            .setCostNanos(elapsedNanos + updater.estimateCommitNanos(sizeBytes))
                            .build();
                });
    }

    CompletableFuture<EarlySequences> storeEarlyResults(EarlyResultsRequest request, List<byte[]> values) {
        StoreSession session = requireCapacity(request.getTarget());
        int partitionId = request.getTarget().getPartitionId();
        SequenceSet offered = SequenceSet.fromDeltas(request.getOutputSequencesList());
        SequenceSet.Range span = findSpan(offered);
        List<DeferredStore.Result> results = listResults(request.getSequencesList(), request.getKeysList(), values);
        SequenceSet added = new SequenceSet();
        // The next query of the key repeats the work until the results are stored.
        return submitResults(
                        session, partitionId, span, computeSizeBytes(request, values), Priority.ACCEPTED, store -> {
                            SequenceSet missing = session.findMissing(partitionId, offered);
                            if (!missing.isEmpty() && store.addEarlyResults(partitionId, missing, results)) {
                                added.addAll(missing);
                            }
                        })
                .thenApply(_ -> {
                    // Retractions and removals visit the partitions that have an entry.
                    session.coverage.computeIfAbsent(partitionId, _ -> new SequenceSet());
                    session.earlySequences.addSequences(partitionId, added);
                    return encodeEarlySequences(session, partitionId, offered);
                });
    }

    /** Returns the session for an export or an import of {@code target}, either of which needs disk space. */
    StoreSession requireCopySession(DeferredTarget target) {
        requireDiskSpace();
        return requireGeneration(target);
    }

    /** Adds {@code received}, an import that {@code session} has started. */
    CompletableFuture<Void> storeCopy(
            StoreSession session, DeferredTarget target, SequenceSet sequences, ResultCopier.Import received) {
        if (!session.equals(requireCopySession(target))) {
            throw new UnavailableException("the store has reopened during the copy of target=" + target);
        }
        int partitionId = target.getPartitionId();
        return submitResults(
                        session,
                        partitionId,
                        findSpan(sequences),
                        /* sizeBytes= */ 0,
                        Priority.CATCH_UP,
                        _ -> received.addResults(partitionId, sequences))
                .thenRun(() -> {
                    sequences.listRanges().forEach(range -> session.earlySequences.removeRange(partitionId, range));
                    session.coverage
                            .computeIfAbsent(partitionId, _ -> new SequenceSet())
                            .addAll(sequences);
                });
    }

    private static SequenceSet.Range findSpan(SequenceSet sequences) {
        return new SequenceSet.Range(
                sequences.getRange(0).start(),
                sequences.getRange(sequences.getRangeCount() - 1).end());
    }

    EarlySequences getEarlySequences(EarlySequencesRequest request) {
        return encodeEarlySequences(
                requireGeneration(request.getTarget()),
                request.getTarget().getPartitionId(),
                SequenceSets.createRange(request.getStartSequence(), request.getEndSequence()));
    }

    private static EarlySequences encodeEarlySequences(StoreSession session, int partitionId, SequenceSet sequences) {
        return EarlySequences.newBuilder()
                .addAllSequences(session.earlySequences
                        .selectSequences(partitionId, sequences)
                        .toDeltas())
                .build();
    }

    private StoreSession requireCapacity(DeferredTarget target) {
        requireDiskSpace();
        StoreSession session = requireGeneration(target);
        if (pendingBytes > maxPendingBytes) {
            throw new UnavailableException(
                    "pendingBytes=" + pendingBytes + " exceeds maxPendingBytes=" + maxPendingBytes);
        }
        return session;
    }

    private static List<DeferredStore.Result> listResults(
            List<Long> sequences, List<String> keys, List<byte[]> values) {
        return IntStream.range(0, values.size())
                .mapToObj(index -> new DeferredStore.Result(sequences.get(index), keys.get(index), values.get(index)))
                .toList();
    }

    private static long computeSizeBytes(MessageLite request, List<byte[]> values) {
        return request.getSerializedSize()
                + values.stream().mapToLong(value -> value.length).sum();
    }

    /** Runs {@code update}, which adds results within {@code span}, and returns its duration. */
    private CompletableFuture<Long> submitResults(
            StoreSession session,
            int partitionId,
            SequenceSet.Range span,
            long sizeBytes,
            Priority priority,
            StoreUpdater.Update update) {
        pendingBytes += sizeBytes;
        session.addedSpans.merge(
                partitionId,
                span,
                (left, right) -> new SequenceSet.Range(
                        Math.min(left.start(), right.start()), Math.max(left.end(), right.end())));
        return updater.submitUpdate(session, environment.getWorkers(), priority, store -> {
                    store.setRetractionCursor(
                            partitionId, Math.min(span.start(), store.getRetractionCursor(partitionId)));
                    update.applyTo(store);
                })
                .whenComplete((_, _) -> {
                    pendingBytes -= sizeBytes;
                    session.bytesSinceCommitStart += sizeBytes;
                });
    }

    CompletableFuture<Packet<ResultQueryResponse>> runQuery(ResultQueryRequest request) {
        int partitionId = request.getTarget().getPartitionId();
        long generation = Math.max(0, context.outputs().getLossGeneration(partitionId));
        StoreSession session = requireGeneration(context.createTarget(partitionId, generation));
        if (request.getIsAnswerOptional() && queries.isExpensive(request.getKey())) {
            return CompletableFuture.completedFuture(Packet.of(ResultQueryResponse.newBuilder()
                    .addAllCoverage(session.coverage
                            .getOrDefault(partitionId, new SequenceSet())
                            .toDeltas())
                    .build()));
        }
        SequenceSet answered = SequenceSet.fromDeltas(request.getAnsweredSequencesList());
        return queries.submitQuery(
                        request.getKey(),
                        generation,
                        () -> session.store.runQuery(
                                partitionId,
                                request.getKey(),
                                request.getQuery().toByteArray(),
                                answered))
                .thenApply(answer -> {
                    // After the query, because a split removes the key's results only once the replica has given it up.
                    if (context.outputs().lacksKey(partitionId, request.getKey())) {
                        throw new UnavailableException("the key is not in partitionId=" + partitionId);
                    }
                    return answer;
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        // A store in which the query found damage asks for a commit, whose failure reopens it.
                        updater.startNextUpdate();
                    }
                });
    }

    CompletableFuture<Void> removePartitions(IntPredicate filter) {
        return updater.removePartitions(filter);
    }

    List<Integer> listPartitionIds() {
        StoreSession session = updater.getSession();
        return session == null
                ? List.of()
                : session.coverage.keySet().stream()
                        .filter(storedId -> storedId >= 0)
                        .toList();
    }

    /**
     * Returns a pass over the outputs that may retract a stored result of {@code partitionId}, or null if there are
     * none.
     */
    @Nullable
    RetractionPass startRetractionPass(int partitionId, long maxEndSequence) {
        StoreSession session = updater.getSession();
        DeferredTarget target =
                context.createTarget(partitionId, context.outputs().getLossGeneration(partitionId));
        if (session == null || !session.hasGeneration(target)) {
            return null;
        }
        long startSequence = session.store.getRetractionCursor(partitionId);
        long endSequence = Math.min(maxEndSequence, context.outputs().getLastSequence(partitionId) + 1);
        SequenceSet.Range added = session.addedSpans.remove(partitionId);
        if (added != null) {
            startSequence = Math.min(startSequence, added.start());
            // Reading ahead of a backlog is wasted, because its results lower the cursor again.
            endSequence = Math.min(endSequence, added.end());
        }
        return startSequence < endSequence
                ? new RetractionPass(session, target, new SequenceSet.Range(startSequence, endSequence))
                : null;
    }

    /**
     * Returns the session if its results belong to the generation of {@code target}, and otherwise starts to discard
     * them.
     */
    private StoreSession requireGeneration(DeferredTarget target) {
        StoreSession session = updater.requireSession();
        int partitionId = target.getPartitionId();
        long generation = target.getLossGeneration();
        if (context.hasLocalGeneration(target)) {
            if (session.hasGeneration(target)) {
                return session;
            }
            if (!session.isChangingGeneration) {
                updater.changeGeneration(session, partitionId, generation);
            }
        }
        throw new UnavailableException("partitionId=" + partitionId + " is not at lossGeneration=" + generation);
    }

    /** To the schedulers, a member without disk space is down. It still answers queries and applies retractions. */
    private void requireDiskSpace() {
        if (context.isDiskExhausted().getAsBoolean()) {
            throw new UnavailableException("the remaining disk space is reserved for accepted items");
        }
    }
}
