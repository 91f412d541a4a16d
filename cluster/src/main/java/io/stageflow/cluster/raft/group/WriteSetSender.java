package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.raft.proto.AppendEntries;
import io.stageflow.cluster.raft.proto.EntryWrites;
import io.stageflow.cluster.raft.wal.GroupState;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Passes the writes of a leader's entries to one loaded follower, the <b>receiver</b>, which then skips the execution
 * and its reads. The other follower, the <b>verifier</b>, executes them, and no writes leave before its checksum has
 * confirmed them. The receiver thus stores only results on which a majority agrees, and which would outvote its own
 * (I14). Logs still hold the operations. See {@code journal/copied-writes.md}. Owned by the event loop.
 */
final class WriteSetSender {
    /** The receiver executes the entries itself if the verifier has confirmed nothing new for this long. */
    private static final int VERIFICATION_TIMEOUT_TICKS = 15;

    private static final int MAX_BYTES_PER_REQUEST = 128 << 10;

    /** A leader that has yet to apply more entries does not let the receiver wait for their writes. */
    private static final int MAX_AWAITED_ENTRY_COUNT = 32;

    private record Roles(int receiverId, int verifierId, WriteSetQueue queue) {}

    /** By follower id: the last index at which its checksum equalled the leader's, or 0 after a difference. */
    IntToLongFunction matchedIndexes = _ -> 0;

    private final RaftContext context;
    private final GroupState state;
    private final boolean isEnabled;
    private @Nullable Roles roles;
    private long lastVerifiedIndex;
    private int unverifiedTicks;

    WriteSetSender(RaftContext context, GroupState state) {
        this.context = context;
        this.state = state;
        this.isEnabled = context.environment.isEnabled(Mechanism.COPIED_WRITES);
    }

    /** The receiver is the follower that {@code isBatched}, if any, because that one learns of commits later. */
    void onTick(List<Integer> followerIds, boolean isSettled, IntPredicate isBatched) {
        if (!isEnabled || !isSettled || followerIds.size() != 2) {
            roles = null;
            return;
        }
        int firstId = followerIds.getFirst();
        int lastId = followerIds.getLast();
        boolean isFirstReceiver = isBatched.test(firstId) || (!isBatched.test(lastId) && isReceiver(firstId));
        int receiverId = isFirstReceiver ? firstId : lastId;
        int verifierId = isFirstReceiver ? lastId : firstId;
        long verifiedIndex = matchedIndexes.applyAsLong(verifierId);
        // A starved follower's backlog would outlast the writes.
        if (!context.health.isLoaded(receiverId)
                || context.health.isStarved(receiverId)
                || context.health.isSuspected(receiverId)
                || context.health.isAvoided(verifierId)
                || verifiedIndex == 0) {
            roles = null;
            return;
        }
        if (roles == null || roles.receiverId() != receiverId || roles.verifierId() != verifierId) {
            roles = new Roles(receiverId, verifierId, new WriteSetQueue(context));
        }
        boolean isWaiting = verifiedIndex == lastVerifiedIndex && verifiedIndex < state.getIndex();
        unverifiedTicks = isWaiting ? unverifiedTicks + 1 : 0;
        lastVerifiedIndex = verifiedIndex;
        if (unverifiedTicks > VERIFICATION_TIMEOUT_TICKS) {
            roles = null;
        }
    }

    private boolean isReceiver(int followerId) {
        return roles != null && roles.receiverId() == followerId;
    }

    void onEntryApplied(GroupState.PreparedEntry entry) {
        EntryWrites writes = roles == null ? null : entry.encodeWrites();
        if (roles != null && writes != null) {
            roles.queue().addWrites(writes);
        }
    }

    /** Whether verified writes of the entries up to {@code lastIndex} wait for a request to the follower. */
    boolean hasWrites(int followerId, long lastIndex) {
        return roles != null
                && roles.receiverId() == followerId
                && roles.queue().getFirstIndex() <= Math.min(lastIndex, matchedIndexes.applyAsLong(roles.verifierId()));
    }

    /** Moves such writes to {@code request}. */
    void attachWrites(int followerId, long lastIndex, AppendEntries.Builder request) {
        int sizeBytes = 0;
        while (roles != null && sizeBytes < MAX_BYTES_PER_REQUEST && hasWrites(followerId, lastIndex)) {
            EntryWrites writes = roles.queue().removeFirst();
            request.addAppliedWrites(writes);
            sizeBytes += writes.getSerializedSize();
        }
    }

    /**
     * Returns the commit index that the follower gets: it excludes the entries whose writes are still to be sent. It
     * includes every applied membership entry, because a follower supports only one that is uncommitted.
     */
    long limitCommitIndex(int followerId, long commitIndex) {
        if (roles == null
                || roles.receiverId() != followerId
                || commitIndex - state.getIndex() > MAX_AWAITED_ENTRY_COUNT) {
            return commitIndex;
        }
        long sentIndex = Math.min(state.getIndex(), roles.queue().getFirstIndex() - 1);
        return Math.min(commitIndex, Math.max(sentIndex, state.getApplied().getMembersIndex()));
    }
}
