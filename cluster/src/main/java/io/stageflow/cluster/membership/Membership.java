package io.stageflow.cluster.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.function.Consumer;

/** A node's view of the cluster map and of its partners' liveness. Owned by the event loop. */
public interface Membership {
    /** The interval between heartbeats to each partner. */
    Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    double STARVED_PENALTY_NANOS = 1e12;

    /** The components that piggyback state on heartbeats. */
    enum HeartbeatTopic {
        MESSAGE_LOG,
        RAFT,
        EXECUTION,
        DEFERRED,
        APPLICATION
    }

    /** One component's part of the heartbeats between partners. */
    interface HeartbeatExtension {
        /** Returns the payload for the next heartbeat to {@code partnerNodeId}; an empty one is not delivered. */
        ByteString createPayload(int partnerNodeId);

        void onPayload(int partnerNodeId, ByteString payload) throws InvalidProtocolBufferException;
    }

    /** Returns the newest map that this node knows. Thread-safe. */
    ClusterMap getMap();

    /** Calls {@code listener} after each change of {@link #getMap}. */
    void addMapListener(Consumer<ClusterMap> listener);

    /** Returns the random number, never 0, that distinguishes this process from the node's earlier ones. */
    long getIncarnation();

    void registerHeartbeatExtension(HeartbeatTopic topic, HeartbeatExtension extension);

    /**
     * Returns the time since the last heartbeat of a partner, not counting pauses of this node. Returns 0 for this node
     * and for nodes that are not partners.
     */
    long getSilenceNanos(int nodeId);

    /**
     * Whether a partner is slow and lacks the CPU for its work. It then gets only work that no other node can do, so
     * that it still answers the Raft groups whose majority needs it.
     */
    boolean isPartnerCpuStarved(int nodeId);

    boolean isLocalNodeCpuStarved();

    void setLocalNodeCpuStarved(boolean isStarved);

    /**
     * Returns what a selector adds to a node's estimated latency. A CPU-starved partner then ranks behind every other
     * live node, and a suspected one last.
     */
    default double getRoutingPenaltyNanos(int nodeId) {
        if (isSuspected(nodeId)) {
            return Double.POSITIVE_INFINITY;
        }
        return isPartnerCpuStarved(nodeId) ? STARVED_PENALTY_NANOS : 0;
    }

    /** Whether {@code nodeId} should get no work that this node can do itself, or postpone. */
    default boolean isAvoided(int nodeId) {
        return getRoutingPenaltyNanos(nodeId) > 0;
    }

    /** Whether a partner has missed three heartbeats. Suspicion affects routing only, never safety. */
    default boolean isSuspected(int nodeId) {
        return getSilenceNanos(nodeId) > 3 * HEARTBEAT_INTERVAL.toNanos();
    }
}
