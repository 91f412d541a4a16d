package io.stageflow.cluster.log;

import org.jspecify.annotations.Nullable;

/** A stream of one writer. The epochs of a node are never reused, and those of one process increase. */
public record StreamId(int nodeId, long epoch) implements Comparable<StreamId> {
    /** The epochs from here on need not exceed those of the node's earlier processes. Lower ones do. */
    public static final long MIN_UNORDERED_EPOCH = 1L << 58;

    public static boolean isUnordered(long epoch) {
        return epoch >= MIN_UNORDERED_EPOCH;
    }

    @Override
    public int compareTo(StreamId other) {
        return nodeId != other.nodeId ? Integer.compare(nodeId, other.nodeId) : Long.compare(epoch, other.epoch);
    }

    // The generated methods are chains of method handles, which are slow until C2 inlines them.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StreamId id && nodeId == id.nodeId && epoch == id.epoch;
    }

    @Override
    public int hashCode() {
        return 31 * nodeId + Long.hashCode(epoch);
    }

    @Override
    public String toString() {
        return nodeId + "-" + epoch;
    }
}
