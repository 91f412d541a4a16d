package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.Exclusion;
import io.stageflow.cluster.log.proto.StoredExclusions;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The exclusions that this node has made or witnesses. Owned by the event loop.
 *
 * <p>A member that excludes an absent node completes no append, release or seal with it, and copies nothing from it. An
 * exclusion counts from before it is stored until after its removal is durable. {@code journal/log-exclusions.md} has
 * the counterexample behind each rule.
 */
public final class ExclusionTable {
    private static final byte[] KEY = {RecordLocation.INDEX_PREFIX, 0x20};

    private record RunningCopy(int copysetId, int nodeId, CompletableFuture<Void> done) {}

    private final NodeEnvironment environment;
    private final LogStore store;
    private final List<Exclusion> exclusions = new ArrayList<>();
    private final List<RunningCopy> runningCopies = new ArrayList<>();
    private CompletableFuture<Void> lastUpdate = CompletableFuture.allOf();

    public ExclusionTable(NodeEnvironment environment, LogStore store) {
        this.environment = environment;
        this.store = store;
    }

    /** Blocks. */
    public void restoreExclusions() {
        byte[] value = environment.getKeyValueStore().get(KEY);
        if (value != null) {
            exclusions.addAll(
                    Codec.decodeTrusted(StoredExclusions::parseFrom, value).getExclusionsList());
        }
    }

    /** Returns those that {@code memberNodeId} has made: this node's own, or those that it witnesses. */
    public List<Exclusion> listExclusions(int memberNodeId) {
        return listExclusions(exclusion -> exclusion.getMemberNodeId() == memberNodeId);
    }

    public List<Exclusion> listExclusions(Predicate<Exclusion> filter) {
        return exclusions.isEmpty()
                ? List.of()
                : exclusions.stream().filter(filter).toList();
    }

    /** Whether this node excludes {@code nodeId}. */
    public boolean isExcluded(int copysetId, int nodeId) {
        return !exclusions.isEmpty()
                && listExclusions(environment.getNodeId()).stream()
                        .anyMatch(own -> own.getCopysetId() == copysetId && own.getAbsentNodeId() == nodeId);
    }

    /** Runs {@code copy}, which stores batches that {@code nodeId} has listed. Fails if that node is excluded. */
    public CompletableFuture<Void> runCopy(int copysetId, int nodeId, Supplier<CompletableFuture<Void>> copy) {
        if (isExcluded(copysetId, nodeId)) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("nodeId=" + nodeId + " is excluded in copysetId=" + copysetId));
        }
        RunningCopy running = new RunningCopy(copysetId, nodeId, copy.get());
        runningCopies.add(running);
        return running.done().whenComplete((_, _) -> runningCopies.remove(running));
    }

    /**
     * Adds {@code added} at once. Once the table is durable without those that satisfy {@code isRemoved}, removes them.
     * The same flush makes the index durable with every batch that this node shares with an added absent node.
     */
    public CompletableFuture<Void> updateExclusions(List<Exclusion> added, Predicate<Exclusion> isRemoved) {
        List<Exclusion> removed = listExclusions(exclusion -> isRemoved.test(exclusion) && !added.contains(exclusion));
        added.stream().filter(exclusion -> !exclusions.contains(exclusion)).forEach(exclusions::add);
        if (added.isEmpty() && removed.isEmpty()) {
            return CompletableFuture.allOf();
        }
        lastUpdate = Futures.recoverFromOperatingError(lastUpdate, () -> {})
                .thenCompose(_ -> {
                    List<Exclusion> stored = listExclusions(exclusion -> !removed.contains(exclusion));
                    return awaitRunningCopies()
                            .thenCompose(_ -> store.awaitPendingEntries())
                            .thenCompose(_ -> writeTable(stored));
                })
                .thenRun(() -> exclusions.removeAll(removed));
        return lastUpdate;
    }

    private CompletableFuture<Void> awaitRunningCopies() {
        return Futures.recoverFromOperatingError(
                Futures.awaitAll(runningCopies.stream()
                        .filter(copy -> isExcluded(copy.copysetId(), copy.nodeId()))
                        .map(RunningCopy::done)
                        .toList()),
                () -> {});
    }

    private CompletableFuture<Boolean> writeTable(List<Exclusion> stored) {
        byte[] value =
                StoredExclusions.newBuilder().addAllExclusions(stored).build().toByteArray();
        return store.readExecutor.submit(Priority.ACCEPTED, () -> {
            environment.getKeyValueStore().write(List.of(new KeyValueStore.Mutation(KEY, value)));
            environment.getKeyValueStore().flush();
            return true;
        });
    }
}
