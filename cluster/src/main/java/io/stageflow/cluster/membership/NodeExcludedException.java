package io.stageflow.cluster.membership;

import io.stageflow.cluster.io.PeerDirectory;

/** The cause with which a node halts when it learns that it was removed or declared lost. */
public final class NodeExcludedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NodeExcludedException(int nodeId) {
        super(PeerDirectory.describeExclusion(nodeId));
    }
}
