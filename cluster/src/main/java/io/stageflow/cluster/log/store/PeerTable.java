package io.stageflow.cluster.log.store;

import io.stageflow.cluster.log.proto.Exclusion;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The log state of this node and, from heartbeats, of its partners. Owned by the event loop. */
public final class PeerTable {
    /** The copysets that this process had repaired when it last left them. */
    public final Set<Integer> completeSourceCopysetIds = new HashSet<>();

    /** The ready copysets in which this process also has every unfinished record of its pairs. */
    public final Set<Integer> caughtUpCopysetIds = new TreeSet<>();

    public static final long UNKNOWN_EPOCH = -1;
    /** One node. */
    public static final class Peer {
        /** A random id of the node's current process. */
        public long incarnation;

        public long currentEpoch = UNKNOWN_EPOCH;
        public boolean isFull;
        public double diskFill;

        /** The copysets in which the node has every fence that it has confirmed, and therefore takes appends. */
        public final Set<Integer> readyCopysetIds = new TreeSet<>();

        public final Set<Integer> repairedCopysetIds = new TreeSet<>();

        /** Those that a partner has made. */
        public List<Exclusion> exclusions = List.of();

        public int outstandingReadCount;
        /** The last response to a read, or the start of the outstanding reads if that is later. */
        public long readProgressNanos;
    }

    private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();

    public Peer getPeer(int nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }
}
