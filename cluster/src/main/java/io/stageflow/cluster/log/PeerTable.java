package io.stageflow.cluster.log;

import io.stageflow.core.control.LatencyEstimate;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The log state of this node and, from heartbeats, of its partners. Owned by the event loop. */
final class PeerTable {
    /** The copysets that this process had repaired when it last left them. */
    final Set<Integer> completeSourceCopysetIds = new HashSet<>();

    static final long UNKNOWN_EPOCH = -1;
    /** One node. */
    static final class Peer {
        /** A random id of the node's current process. */
        long incarnation;

        long currentEpoch = UNKNOWN_EPOCH;
        boolean isFull;
        double sourceLoad;
        final Set<Integer> readyCopysetIds = new TreeSet<>();
        final Set<Integer> repairedCopysetIds = new TreeSet<>();
        final LatencyEstimate appendLatency = new LatencyEstimate();
        final LatencyEstimate readLatencyPerRecord = new LatencyEstimate();
        int outstandingReadCount;
        long answeredReadCount;

        /** The start times of the appends that the node has not answered, oldest first. */
        final ArrayDeque<Long> appendStartNanos = new ArrayDeque<>();
    }

    private final Map<Integer, Peer> peers = new HashMap<>();

    Peer getPeer(int nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }
}
