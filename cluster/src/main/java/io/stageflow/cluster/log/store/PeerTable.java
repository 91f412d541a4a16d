package io.stageflow.cluster.log.store;

import io.stageflow.control.peer.LatencyEstimate;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The log state of this node and, from heartbeats, of its partners. Owned by the event loop. */
public final class PeerTable {
    /** The copysets that this process had repaired when it last left them. */
    public final Set<Integer> completeSourceCopysetIds = new HashSet<>();

    public static final long UNKNOWN_EPOCH = -1;
    /** One node. */
    public static final class Peer {
        /** A random id of the node's current process. */
        public long incarnation;

        public long currentEpoch = UNKNOWN_EPOCH;
        public boolean isFull;
        public double sourceLoad;
        public final Set<Integer> readyCopysetIds = new TreeSet<>();
        public final Set<Integer> repairedCopysetIds = new TreeSet<>();
        public final LatencyEstimate appendLatency = new LatencyEstimate();
        public final LatencyEstimate readLatencyPerRecord = new LatencyEstimate();
        public int outstandingReadCount;
        public long answeredReadCount;

        /** The start times of the appends that the node has not answered, oldest first. */
        public final ArrayDeque<Long> appendStartNanos = new ArrayDeque<>();
    }

    private final Map<Integer, Peer> peers = new HashMap<>();

    public Peer getPeer(int nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }
}
