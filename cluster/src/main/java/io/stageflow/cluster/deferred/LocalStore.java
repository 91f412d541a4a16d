package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.proto.ProcessRangeRequest;
import io.stageflow.cluster.proto.ResultQueryRequest;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.proto.StoreResultsRequest;
import io.stageflow.cluster.proto.StoreResultsResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives this node's {@link DeferredStore}: it serializes updates, commits, reports coverage and reopens the store
 * after an I/O failure. The store's content is recomputable, so such a failure never stops the node. Owned by the event
 * loop.
 */
final class LocalStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalStore.class);
    /** Long, because a commit costs a flush and its loss costs only the work since the previous one. */
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(60);

    private static final Duration REOPEN_DELAY = Duration.ofSeconds(10);
    private static final int QUERY_THREAD_COUNT = 4;
    private static final int MAX_PENDING_QUERY_COUNT = 256;

    private interface Update {
        void applyTo(DeferredStore store) throws IOException;
    }

    /** A store between its opening and its failure. */
    private static final class Session {
        final DeferredStore store;
        final Map<Integer, SequenceSet> coverage;
        /** By partition, the span of the results that were submitted since its last retraction pass started. */
        final Map<Integer, SequenceSet.Range> addedSpans = new HashMap<>();

        long incarnation;
        long version;
        long committedVersion;
        long bytesSinceCommitStart;
        boolean isCommitting;
        boolean isChangingGeneration;

        Session(DeferredStore store) {
            this.store = store;
            this.coverage = new TreeMap<>(store.getCoverage());
        }
    }

    /** One pass of the {@link RetractionSweeper} over the outputs {@code range} of a partition. */
    final class RetractionPass {
        final DeferredTarget target;
        final SequenceSet.Range range;
        private final Session session;

        private RetractionPass(Session session, DeferredTarget target, SequenceSet.Range range) {
            this.session = session;
            this.target = target;
            this.range = range;
        }

        boolean isValid() {
            return session.equals(currentSession) && context.hasLocalGeneration(target);
        }

        /** Applies the last {@code retractions} before {@code endSequence}, and advances the cursor. */
        CompletableFuture<?> applyRetractions(List<DeferredStore.Retraction> retractions, long endSequence) {
            int partitionId = target.getPartitionId();
            SequenceSet.Range added = session.addedSpans.get(partitionId);
            long cursor = added == null ? endSequence : Math.min(endSequence, added.start());
            // Updates run in order, so a lower priority would delay the results behind this one.
            return submitUpdate(session, environment.getWorkers(), Priority.ACCEPTED, store -> {
                store.removeResults(partitionId, retractions);
                store.setRetractionCursor(partitionId, cursor);
            });
        }
    }

    private final DeferredContext context;
    private final NodeEnvironment environment;
    private final RetractionSweeper sweeper;
    private final long maxPendingBytes;
    private final TaskExecutor commitExecutor;
    private final TaskExecutor queryExecutor;
    private final ArrayDeque<Runnable> pendingUpdates = new ArrayDeque<>();
    private @Nullable Session currentSession;
    private boolean isUpdating;
    private long pendingBytes;
    private int pendingQueryCount;

    LocalStore(DeferredContext context, long maxPendingBytes) {
        this.context = context;
        this.environment = context.environment();
        this.sweeper = new RetractionSweeper(context, this);
        this.maxPendingBytes = maxPendingBytes;
        this.commitExecutor =
                environment.createBlockingExecutor(context.vertex().name() + "-commit", 1);
        this.queryExecutor = environment.createBlockingExecutor(context.vertex().name() + "-query", QUERY_THREAD_COUNT);
    }

    void start() {
        openSession();
        sweeper.scheduleNextRound();
        // The random phase keeps the members of a partition from flushing at the same time.
        environment.getEventLoop().schedule(environment.getRandom().nextLong(COMMIT_INTERVAL.toNanos()), () -> {
            runMaintenance();
            environment.getEventLoop().scheduleRepeatedly(COMMIT_INTERVAL, this::runMaintenance);
        });
    }

    CoverageStatus getStatus(DeferredTarget target) {
        requireDiskSpace();
        Session session = requireGeneration(target);
        int partitionId = target.getPartitionId();
        return CoverageStatus.newBuilder()
                .setIncarnation(session.incarnation)
                .setVersion(session.version)
                .addAllCoverage(session.coverage
                        .getOrDefault(partitionId, new SequenceSet())
                        .toDeltas())
                .setCreditCount(context.getCreditCount())
                .build();
    }

    CompletableFuture<StoreResultsResponse> storeResults(StoreResultsRequest request, List<byte[]> values) {
        requireDiskSpace();
        Session session = requireGeneration(request.getTarget());
        if (pendingBytes > maxPendingBytes) {
            throw new UnavailableException(
                    "pendingBytes=" + pendingBytes + " exceeds maxPendingBytes=" + maxPendingBytes);
        }
        int partitionId = request.getTarget().getPartitionId();
        SequenceSet.Range range = new SequenceSet.Range(request.getStartSequence(), request.getEndSequence());
        List<DeferredStore.Result> results = new ArrayList<>();
        for (int index = 0; index < values.size(); index++) {
            results.add(
                    new DeferredStore.Result(request.getSequences(index), request.getKeys(index), values.get(index)));
        }
        long sizeBytes = request.getSerializedSize()
                + values.stream().mapToLong(value -> value.length).sum();
        pendingBytes += sizeBytes;
        sweeper.skipOutputs(request.getTarget(), SequenceSet.fromDeltas(request.getOrdinarySequencesList()));
        session.addedSpans.merge(
                partitionId,
                range,
                (left, right) -> new SequenceSet.Range(
                        Math.min(left.start(), right.start()), Math.max(left.end(), right.end())));
        // Results hold memory, so storing them precedes producing more.
        Priority priority =
                request.getUrgency() == ProcessRangeRequest.Urgency.CAPPED ? Priority.ACCEPTED : Priority.CATCH_UP;
        return submitUpdate(session, environment.getWorkers(), priority, store -> {
                    store.setRetractionCursor(
                            partitionId, Math.min(range.start(), store.getRetractionCursor(partitionId)));
                    store.addResults(partitionId, range, results);
                })
                .whenComplete((_, _) -> pendingBytes -= sizeBytes)
                .thenApply(elapsedNanos -> {
                    session.bytesSinceCommitStart += sizeBytes;
                    session.coverage
                            .computeIfAbsent(partitionId, _ -> new SequenceSet())
                            .addRange(range.start(), range.end());
                    return StoreResultsResponse.newBuilder()
                            .setStatus(getStatus(request.getTarget()))
                            .setCostNanos(
                                    elapsedNanos / environment.getWorkers().getThreadCount())
                            .build();
                });
    }

    CompletableFuture<Packet<ResultQueryResponse>> runQuery(ResultQueryRequest request) {
        int partitionId = request.getTarget().getPartitionId();
        DeferredStore store = requireGeneration(context.createTarget(
                        partitionId, Math.max(0, context.outputs().getLossGeneration(partitionId))))
                .store;
        if (pendingQueryCount >= MAX_PENDING_QUERY_COUNT) {
            throw new UnavailableException("pendingQueryCount=" + pendingQueryCount + " is at its bound");
        }
        pendingQueryCount++;
        return queryExecutor
                .submit(Priority.INTERACTIVE, () -> {
                    DeferredStore.Answer answer = store.runQuery(
                            partitionId, request.getKey(), request.getQuery().toByteArray());
                    return new Packet<>(
                            ResultQueryResponse.newBuilder()
                                    .addAllCoverage(answer.coverage().toDeltas())
                                    .build(),
                            List.of(answer.value()));
                })
                .whenComplete((_, _) -> pendingQueryCount--);
    }

    List<Integer> listPartitionIds() {
        return currentSession == null
                ? List.of()
                : currentSession.coverage.keySet().stream()
                        .filter(storedId -> storedId >= 0)
                        .toList();
    }

    /**
     * Returns a pass over the outputs that may retract a stored result of {@code partitionId}, or null if there are
     * none.
     */
    @Nullable
    RetractionPass startRetractionPass(int partitionId) {
        Session session = currentSession;
        DeferredTarget target =
                context.createTarget(partitionId, context.outputs().getLossGeneration(partitionId));
        if (session == null || !hasGeneration(session, target)) {
            return null;
        }
        long startSequence = session.store.getRetractionCursor(partitionId);
        long endSequence = context.outputs().getLastSequence(partitionId) + 1;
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

    /** Removes the partitions that {@code filter} selects. */
    CompletableFuture<Void> removePartitions(java.util.function.IntPredicate filter) {
        Session session = requireSession();
        List<Integer> partitionIds = session.coverage.keySet().stream()
                .filter(storedId -> filter.test(storedId < 0 ? ~storedId : storedId))
                .toList();
        if (partitionIds.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return submitUpdate(session, commitExecutor, Priority.DEFERRED, store -> {
                    for (int partitionId : partitionIds) {
                        store.removePartition(partitionId);
                    }
                    store.commit();
                })
                .thenRun(() -> {
                    partitionIds.forEach(session.coverage::remove);
                    session.incarnation = environment.getRandom().nextLong();
                });
    }

    /**
     * Returns the session if its results belong to the generation of {@code target}, and otherwise starts to discard
     * them. The generation is stored as the coverage of the id {@code ~partitionId}, so that it is committed with the
     * results.
     */
    private Session requireGeneration(DeferredTarget target) {
        Session session = requireSession();
        int partitionId = target.getPartitionId();
        long generation = target.getLossGeneration();
        if (context.hasLocalGeneration(target)) {
            if (hasGeneration(session, target)) {
                return session;
            }
            if (!session.isChangingGeneration) {
                changeGeneration(session, partitionId, generation);
            }
        }
        throw new UnavailableException("partitionId=" + partitionId + " is not at lossGeneration=" + generation);
    }

    private static boolean hasGeneration(Session session, DeferredTarget target) {
        SequenceSet marker = session.coverage.get(~target.getPartitionId());
        return marker == null ? target.getLossGeneration() == 0 : marker.contains(target.getLossGeneration());
    }

    private void changeGeneration(Session session, int partitionId, long generation) {
        session.isChangingGeneration = true;
        Futures.handleResult(
                environment,
                submitUpdate(session, commitExecutor, Priority.DEFERRED, store -> {
                    store.removePartition(partitionId);
                    store.removePartition(~partitionId);
                    store.addResults(~partitionId, new SequenceSet.Range(generation, generation + 1), List.of());
                }),
                _ -> {
                    session.coverage.remove(partitionId);
                    session.coverage.put(~partitionId, SequenceSets.createRange(generation, generation + 1));
                    session.incarnation = environment.getRandom().nextLong();
                    session.isChangingGeneration = false;
                },
                _ -> {});
    }

    /** To the schedulers, a member without disk space is down. It still answers queries and applies retractions. */
    private void requireDiskSpace() {
        if (context.isDiskExhausted().getAsBoolean()) {
            throw new UnavailableException("the remaining disk space is reserved for accepted items");
        }
    }

    private Session requireSession() {
        if (currentSession == null) {
            throw new UnavailableException(
                    "the store of stage=" + context.vertex().name() + " is not open");
        }
        return currentSession;
    }

    /** Runs {@code update} after all earlier ones, and returns its duration. */
    private CompletableFuture<Long> submitUpdate(
            Session session, TaskExecutor executor, Priority priority, Update update) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        pendingUpdates.add(() -> Futures.handleResult(
                environment,
                executor.submit(priority, () -> {
                    long startNanos = context.getNanoTime();
                    try {
                        update.applyTo(session.store);
                    } catch (RuntimeException failure) {
                        // The same results go to two members, so a defect here would stop both.
                        throw new IOException("the update failed: " + failure, failure);
                    }
                    return context.getNanoTime() - startNanos;
                }),
                elapsedNanos -> {
                    session.version++;
                    result.complete(elapsedNanos);
                    isUpdating = false;
                    startNextUpdate();
                },
                failure -> {
                    failSession(session, failure);
                    result.completeExceptionally(failure);
                    isUpdating = false;
                    startNextUpdate();
                }));
        startNextUpdate();
        return result;
    }

    private void startNextUpdate() {
        Session session = currentSession;
        if (session != null && session.store.isCommitNeeded()) {
            commitSession(session);
            // Updates overlap the commit up to a bound, which limits the store's buffer when its disk is slow.
            if (session.bytesSinceCommitStart > maxPendingBytes) {
                return;
            }
        }
        if (!isUpdating && !pendingUpdates.isEmpty()) {
            isUpdating = true;
            pendingUpdates.remove().run();
        }
    }

    private void runMaintenance() {
        Session session = currentSession;
        if (session != null) {
            Futures.handleResult(
                    environment,
                    removePartitions(
                            partitionId -> !context.listMemberIds(partitionId).contains(environment.getNodeId())),
                    _ -> {
                        if (session.version != session.committedVersion) {
                            commitSession(session);
                        }
                    },
                    _ -> {});
        }
    }

    private void commitSession(Session session) {
        if (session.isCommitting) {
            return;
        }
        session.isCommitting = true;
        session.bytesSinceCommitStart = 0;
        session.committedVersion = session.version;
        Futures.handleResult(
                environment,
                commitExecutor.submit(Priority.DEFERRED, () -> {
                    session.store.commit();
                    return true;
                }),
                _ -> {
                    session.isCommitting = false;
                    startNextUpdate();
                },
                failure -> {
                    failSession(session, failure);
                    startNextUpdate();
                });
    }

    private void openSession() {
        Futures.handleResult(
                environment,
                commitExecutor.submit(Priority.DEFERRED, () -> {
                    DeferredStore store = context.vertex().stage().openStore();
                    return new Session(
                            store != null
                                    ? store
                                    : new CoverageFileStore(
                                            environment.getDisk(),
                                            context.vertex().name()));
                }),
                session -> {
                    session.incarnation = environment.getRandom().nextLong();
                    currentSession = session;
                },
                this::scheduleReopen);
    }

    private void failSession(Session session, Throwable failure) {
        if (session.equals(currentSession)) {
            currentSession = null;
            Futures.handleResult(
                    environment,
                    commitExecutor.submit(Priority.DEFERRED, () -> {
                        session.store.close();
                        return true;
                    }),
                    _ -> scheduleReopen(failure),
                    _ -> scheduleReopen(failure));
        }
    }

    private void scheduleReopen(Throwable failure) {
        LOGGER.warn(
                "The store of stage={} failed and reopens after {}: {}",
                context.vertex().name(),
                REOPEN_DELAY,
                failure.toString());
        environment.getEventLoop().schedule(REOPEN_DELAY.toNanos(), this::openSession);
    }
}
