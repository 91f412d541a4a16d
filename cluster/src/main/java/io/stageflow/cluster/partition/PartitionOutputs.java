package io.stageflow.cluster.partition;

import io.stageflow.core.graph.KeyedOutput;
import java.util.List;

/**
 * The output sequences of the partitions that have a replica on this node. They hold committed outputs only, and may
 * lag behind the leader. Owned by the event loop.
 */
public interface PartitionOutputs {
    /** The stage name of an output that only holds its sequence. */
    String DELETED_STAGE_NAME = "(deleted)";

    /** The stage name of an output whose value is the sequence (8) of one that a split has moved away. */
    String MOVED_STAGE_NAME = "(moved)";

    /** Whether the local replica has given up {@code key} in a split, or has not received it yet. */
    default boolean lacksKey(int partitionId, String key) {
        return false;
    }

    /** Returns the highest local output sequence, or 0 if there is none or this node has no complete replica. */
    long getLastSequence(int partitionId);

    /**
     * Returns a number that changes when output sequences may have been reassigned after a loss of committed
     * operations, or -1 if this node has no complete replica.
     */
    long getLossGeneration(int partitionId);

    /**
     * Returns the local outputs in {@code [startSequence, endSequence)}. The caller keeps the range to a few hundred.
     */
    List<KeyedOutput> readOutputs(int partitionId, long startSequence, long endSequence);
}
