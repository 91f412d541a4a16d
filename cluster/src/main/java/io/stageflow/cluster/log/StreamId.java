package io.stageflow.cluster.log;

/** A stream of one writer. The epochs of a node increase and are never reused. */
public record StreamId(int nodeId, long epoch) implements Comparable<StreamId> {
    @Override
    public int compareTo(StreamId other) {
        return nodeId != other.nodeId ? Integer.compare(nodeId, other.nodeId) : Long.compare(epoch, other.epoch);
    }

    @Override
    public String toString() {
        return nodeId + "-" + epoch;
    }
}
