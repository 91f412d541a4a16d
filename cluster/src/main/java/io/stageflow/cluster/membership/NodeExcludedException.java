package io.stageflow.cluster.membership;

/** The cause with which a node halts when it learns that it was removed or declared lost. */
public final class NodeExcludedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NodeExcludedException(int nodeId) {
        super("nodeId=" + nodeId
                + " was removed or declared lost; it can only join with a new id and an empty data directory");
    }
}
