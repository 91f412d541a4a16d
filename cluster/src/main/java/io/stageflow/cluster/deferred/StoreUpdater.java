package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serializes the updates of this node's {@link DeferredStore}, commits it, and reopens it after an I/O failure. Its
 * content is recomputable, so such a failure never stops the node. Owned by the event loop.
 */
final class StoreUpdater {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreUpdater.class);
    /** Long, because a commit costs a flush and its loss costs only the work since the previous one. */
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(60);

    private static final Duration REOPEN_DELAY = Duration.ofSeconds(10);

    interface Update {
        void applyTo(DeferredStore store) throws IOException;
    }

    private final DeferredContext context;
    private final NodeEnvironment environment;
    private final long maxPendingBytes;
    private final TaskExecutor commitExecutor;
    private final ArrayDeque<Runnable> pendingUpdates = new ArrayDeque<>();
    private final CostEstimate commitCost = new CostEstimate(/* windowSize= */ 64 << 20, /* initialNanos= */ 0);
    private @Nullable StoreSession currentSession;
    private boolean isUpdating;

    StoreUpdater(DeferredContext context, long maxPendingBytes) {
        this.context = context;
        this.environment = context.environment();
        this.maxPendingBytes = maxPendingBytes;
        this.commitExecutor =
                environment.createLowPriorityExecutor(context.vertex().name() + "-commit");
    }

    void start() {
        openSession();
        // The random phase keeps the members of a partition from flushing at the same time.
        environment.getEventLoop().schedule(environment.getRandom().nextLong(COMMIT_INTERVAL.toNanos()), () -> {
            runMaintenance();
            environment.getEventLoop().scheduleRepeatedly(COMMIT_INTERVAL, this::runMaintenance);
        });
    }

    @Nullable
    StoreSession getSession() {
        return currentSession;
    }

    /** Returns the CPU time that results of {@code sizeBytes} add to a commit. */
    long estimateCommitNanos(long sizeBytes) {
        return (long) (commitCost.getNanosPerUnit() * (double) sizeBytes);
    }

    /** Removes the partitions that {@code filter} selects. */
    CompletableFuture<Void> removePartitions(IntPredicate filter) {
        StoreSession session = requireSession();
        List<Integer> partitionIds = session.coverage.keySet().stream()
                .filter(storedId -> filter.test(storedId < 0 ? StoreSession.getMarkerId(storedId) : storedId))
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
                    session.startIncarnation(environment.getRandom().nextLong());
                });
    }

    void changeGeneration(StoreSession session, int partitionId, long generation) {
        session.isChangingGeneration = true;
        Futures.handleResult(
                environment,
                submitUpdate(session, commitExecutor, Priority.DEFERRED, store -> {
                    store.removePartition(partitionId);
                    store.removePartition(StoreSession.getMarkerId(partitionId));
                    store.addResults(
                            StoreSession.getMarkerId(partitionId),
                            new SequenceSet.Range(generation, generation + 1),
                            List.of());
                }),
                _ -> {
                    session.coverage.remove(partitionId);
                    session.coverage.put(
                            StoreSession.getMarkerId(partitionId),
                            SequenceSets.createRange(generation, generation + 1));
                    session.startIncarnation(environment.getRandom().nextLong());
                    session.isChangingGeneration = false;
                },
                _ -> {});
    }

    StoreSession requireSession() {
        if (currentSession == null) {
            throw new UnavailableException(
                    "the store of stage=" + context.vertex().name() + " is not open");
        }
        return currentSession;
    }

    /** Runs {@code update} after all earlier ones, and returns its duration. */
    CompletableFuture<Long> submitUpdate(
            StoreSession session, TaskExecutor executor, Priority priority, Update update) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        pendingUpdates.add(() -> Futures.handleResult(
                environment,
                executor.submit(priority, () -> {
                    long startNanos = environment.getThreadCpuNanos();
                    try {
                        update.applyTo(session.store);
                    } catch (RuntimeException failure) {
                        // The same results go to two members, so a defect here would stop both.
                        throw new IOException("the update failed: " + failure, failure);
                    }
                    return environment.getThreadCpuNanos() - startNanos;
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

    /** Also starts a commit if the store needs one. */
    void startNextUpdate() {
        StoreSession session = currentSession;
        long overlapBytes = 0;
        if (session != null && session.store.isCommitNeeded()) {
            commitSession(session);
            overlapBytes = session.bytesSinceCommitStart;
        }
        // On a saturated node, a commit of low priority would block the updates beyond the timeout of their requests.
        commitExecutor.setBoosted(overlapBytes > maxPendingBytes / 2);
        // Updates overlap the commit up to a bound, which limits the store's buffer when its disk is slow.
        if (overlapBytes <= maxPendingBytes && !isUpdating && !pendingUpdates.isEmpty()) {
            isUpdating = true;
            pendingUpdates.remove().run();
        }
    }

    private void runMaintenance() {
        StoreSession session = currentSession;
        if (session != null) {
            Futures.handleResult(
                    environment,
                    removePartitions(partitionId ->
                            partitionId < context.membership().getMap().getPartitionCount()
                                    && !context.listMemberIds(partitionId).contains(environment.getNodeId())),
                    _ -> {
                        if (session.version != session.committedVersion) {
                            commitSession(session);
                        }
                    },
                    _ -> {});
        }
    }

    private void commitSession(StoreSession session) {
        if (session.isCommitting) {
            return;
        }
        session.isCommitting = true;
        long sizeBytes = session.bytesSinceCommitStart;
        session.bytesSinceCommitStart = 0;
        session.committedVersion = session.version;
        long incarnation = session.incarnation;
        Map<Integer, SequenceSet> coverage = SequenceSet.copySets(session.coverage);
        Futures.handleResult(
                environment,
                commitExecutor.submit(Priority.DEFERRED, () -> {
                    long startNanos = environment.getThreadCpuNanos();
                    session.store.commit();
                    return environment.getThreadCpuNanos() - startNanos;
                }),
                costNanos -> {
                    commitCost.recordCost(sizeBytes, costNanos);
                    session.isCommitting = false;
                    if (session.incarnation == incarnation
                            && context.vertex().stage().needsReleasedBodies()) {
                        session.committedCoverage = coverage;
                    }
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
                    return new StoreSession(
                            store != null
                                    ? store
                                    : new CoverageFileStore(
                                            environment.getDisk(),
                                            context.vertex().name()));
                }),
                session -> {
                    session.startIncarnation(environment.getRandom().nextLong());
                    currentSession = session;
                },
                this::scheduleReopen);
    }

    private void failSession(StoreSession session, Throwable failure) {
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
