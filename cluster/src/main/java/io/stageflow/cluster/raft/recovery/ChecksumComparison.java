package io.stageflow.cluster.raft.recovery;

import io.stageflow.cluster.raft.proto.StateChecksum;
import io.stageflow.cluster.raft.wal.GroupState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the state checksums in the heartbeats of other members with this replica's at the same index (I14). Of two
 * members, the one that is not behind makes the comparison.
 *
 * <p>Only the leader sees both other members, so it tells a follower that it is in the minority. A leader that differs
 * from both followers steps down once, for the verdict of its successor. Owned by the event loop.
 */
public final class ChecksumComparison {
    private static final int HISTORY_LENGTH = 512;
    private static final int STEP_DOWN_TICKS = 30;
    /** An hour. A replica that differs again sooner probably runs other code, which no copy repairs. */
    private static final int REBUILD_INTERVAL_TICKS = 36_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ChecksumComparison.class);

    private final int groupId;
    private final GroupState state;
    private final NavigableMap<Integer, Long> firstMismatchIndexes = new TreeMap<>();
    private final Map<Integer, Long> lastMatchIndexes = new TreeMap<>();
    private boolean isInMinority;
    private boolean hasSteppedDown;
    private int stepDownTicksLeft;
    private int rebuildPauseTicksLeft;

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
            firstMismatchIndexes.remove(nodeId);
            lastMatchIndexes.put(nodeId, index);
        } else if (firstMismatchIndexes.putIfAbsent(nodeId, index) == null) {
            lastMatchIndexes.remove(nodeId);
            LOGGER.error("The state of groupId={} differs from that on nodeId={} at index={}", groupId, nodeId, index);
        }
    }

    /** Returns those of {@code peerIds} whose last comparable checksum differed, and forgets all other nodes. */
    public List<Integer> retainDivergentPeers(List<Integer> peerIds) {
        firstMismatchIndexes.keySet().retainAll(peerIds);
        return List.copyOf(firstMismatchIndexes.keySet());
    }

    /** Returns a leader's verdict on {@code followerId}, if the checksums allow one. */
    public Optional<Boolean> findMinorityVerdict(int followerId) {
        Long mismatchIndex = firstMismatchIndexes.get(followerId);
        if (mismatchIndex == null) {
            return lastMatchIndexes.containsKey(followerId) ? Optional.of(false) : Optional.empty();
        }
        return lastMatchIndexes.values().stream().anyMatch(index -> index >= mismatchIndex)
                ? Optional.of(true)
                : Optional.empty();
    }

    public void acceptMinorityVerdict(boolean isInMinority) {
        if (isInMinority && !this.isInMinority) {
            LOGGER.error("The replica of groupId={} differs from both other members, and answers no client", groupId);
        }
        this.isInMinority = isInMinority;
    }

    /** Whether this replica may lead and answer clients. */
    public boolean isStateTrusted() {
        return !isInMinority && stepDownTicksLeft == 0;
    }

    /** Whether this replica must replace its state with a copy of its leader's. */
    public boolean needsRebuild() {
        return isInMinority && rebuildPauseTicksLeft == 0;
    }

    /** The state stays untrusted until a leader has compared the copy. */
    public void reportRebuild() {
        LOGGER.warn("The replica of groupId={} was rebuilt from its leader at index={}", groupId, state.getIndex());
        rebuildPauseTicksLeft = REBUILD_INTERVAL_TICKS;
        hasSteppedDown = false;
    }

    /** Returns the last index at which the follower's checksum equalled this leader's, or 0 after a difference. */
    public long getMatchedIndex(int followerId) {
        return lastMatchIndexes.getOrDefault(followerId, 0L);
    }

    public boolean isDivergent(int nodeId) {
        return firstMismatchIndexes.containsKey(nodeId);
    }

    /** {@code followerIds} is empty unless this replica leads. */
    public void onTick(List<Integer> followerIds) {
        stepDownTicksLeft = Math.max(0, stepDownTicksLeft - 1);
        rebuildPauseTicksLeft = Math.max(0, rebuildPauseTicksLeft - 1);
        if (followerIds.isEmpty()) {
            // A match with an earlier leader says nothing about that node's state in a later term.
            lastMatchIndexes.clear();
        } else if (!hasSteppedDown
                && followerIds.size() > 1
                && firstMismatchIndexes.keySet().containsAll(followerIds)) {
            hasSteppedDown = true;
            stepDownTicksLeft = STEP_DOWN_TICKS;
        }
    }

    private void recordChecksum() {
        int slot = (int) (state.getIndex() % HISTORY_LENGTH);
        indexes[slot] = state.getIndex();
        checksums[slot] = state.getApplied().getChecksum();
    }
}
