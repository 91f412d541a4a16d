package io.stageflow.cluster.raft.recovery;

import io.stageflow.cluster.raft.proto.StateChecksum;
import io.stageflow.cluster.raft.wal.GroupState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the state checksums in the heartbeats of other members with this replica's at the same index (I14). Of two
 * members, the one that is not behind makes the comparison. Owned by the event loop.
 */
public final class ChecksumComparison {
    private static final int HISTORY_LENGTH = 512;
    private static final Logger LOGGER = LoggerFactory.getLogger(ChecksumComparison.class);

    private final int groupId;
    private final GroupState state;
    private final Set<Integer> divergentNodeIds = new TreeSet<>();

    // A ring buffer of the recently applied entries.
    private final long[] indexes = new long[HISTORY_LENGTH];
    private final int[] checksums = new int[HISTORY_LENGTH];

    public ChecksumComparison(int groupId, GroupState state) {
        this.groupId = groupId;
        this.state = state;
        state.changeListeners.add((_, _) -> recordChecksum());
    }

    public void compareChecksum(int nodeId, StateChecksum checksum) {
        recordChecksum();
        long index = checksum.getPosition().getIndex();
        int slot = (int) (index % HISTORY_LENGTH);
        if (indexes[slot] != index) {
            return;
        }
        if (checksums[slot] == checksum.getValue()) {
            divergentNodeIds.remove(nodeId);
        } else if (divergentNodeIds.add(nodeId)) {
            LOGGER.error("The state of groupId={} differs from that on nodeId={} at index={}", groupId, nodeId, index);
        }
    }

    /** Returns those of {@code peerIds} whose last comparable checksum differed, and forgets all other nodes. */
    public List<Integer> retainDivergentPeers(List<Integer> peerIds) {
        divergentNodeIds.retainAll(peerIds);
        return List.copyOf(divergentNodeIds);
    }

    private void recordChecksum() {
        int slot = (int) (state.getIndex() % HISTORY_LENGTH);
        indexes[slot] = state.getIndex();
        checksums[slot] = state.getApplied().getChecksum();
    }
}
