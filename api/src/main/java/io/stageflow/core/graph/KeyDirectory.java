package io.stageflow.core.graph;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists the keys of the graph's first keyed stage, for example for a backup. Thread-safe. */
public interface KeyDirectory {
    /** Returns the present number of partitions, which grows with the cluster. */
    int getPartitionCount();

    /**
     * Returns the next keys that have entries, from the start if {@code previousKey} is null. The last page is empty.
     * Keys are ordered by their length in UTF-8 and then by their bytes, and {@code previousKey} need not exist. The
     * keys are those that {@code partitionId} had when there were {@code partitionCount} partitions, so a listing that
     * keeps one count has each key once.
     */
    CompletableFuture<List<String>> listKeys(int partitionId, int partitionCount, @Nullable String previousKey);

    /**
     * Returns the next keys that have {@code mark}, in the order of {@link #listKeys}, from the partitions that this
     * node leads. The last page is empty. It asks no other node, so during an election or a split no node may list a
     * key, or two may.
     */
    default CompletableFuture<List<String>> listMarkedKeys(String mark, @Nullable String previousKey) {
        throw new UnsupportedOperationException("this directory has no marks");
    }

    /** Returns the partitions whose periodic work this node does. Each belongs to one of its members. */
    List<Integer> listAssignedPartitionIds();
}
