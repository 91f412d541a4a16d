package io.stageflow.cluster.membership;

/**
 * One node of the cluster map.
 *
 * @param address the {@code host:port} of its transport
 * @param weight its capacity relative to other nodes
 */
public record NodeInfo(int nodeId, String address, String failureDomain, double weight, State state) {
    public NodeInfo {
        if (nodeId < 0 || weight <= 0 || !Double.isFinite(weight)) {
            throw new IllegalArgumentException(
                    "nodeId=%d must not be negative and weight=%s must be positive".formatted(nodeId, weight));
        }
    }

    public NodeInfo withState(State newState) {
        return new NodeInfo(nodeId, address, failureDomain, weight, newState);
    }

    /** The administrative state. Whether a node answers is the failure detector's concern. */
    public enum State {
        ACTIVE,
        /** Its copyset slots are moving to other nodes. */
        DRAINING,
        /** An operator declared that its data is gone for good, so nobody waits for it (I11). */
        LOST
    }
}
