package io.stageflow.cluster.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.PeerSelector;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A node's view of the cluster map and of its partners' liveness. Owned by the event loop. */
public interface Membership {
    /** The interval between heartbeats to each partner. */
    Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    /** The components that piggyback state on heartbeats. */
    enum HeartbeatTopic {
        HEALTH,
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

    /** Returns {@link ClusterMap#listPartners} of this node, without reading all copysets. */
    List<Integer> listPartners();

    /** Whether the next heartbeat of any partner is overdue by a quarter of the interval. */
    boolean isAnyHeartbeatLate();

    /** Calls {@code listener} after each change of {@link #getMap}. */
    void addMapListener(Consumer<ClusterMap> listener);

    /** Returns the random number, never 0, that distinguishes this process from the node's earlier ones. */
    long getIncarnation();

    void registerHeartbeatExtension(HeartbeatTopic topic, HeartbeatExtension extension);

    PeerHealth getPeerHealth();

    PeerSelector getPeerSelector();

    /** Whether a partner has missed three heartbeats. Suspicion affects routing only, never safety. */
    default boolean isSuspected(int nodeId) {
        return getPeerHealth().isSuspected(nodeId);
    }
}
