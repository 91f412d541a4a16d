package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.raft.proto.AppendEntries;
import io.stageflow.cluster.raft.proto.EntryWrites;
import io.stageflow.cluster.raft.wal.GroupState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes the writes of the entries that a leader has applied to its loaded followers, which then skip the execution and
 * its reads. A follower learns of a commit only with the next request, so the writes need no request of their own, and
 * the leader executes nothing that is uncommitted. Logs still hold the operations. See
 * {@code journal/copied-writes.md}. Owned by the event loop.
 */
final class WriteSetSender {
    /** All members execute one entry in this many, so that their checksums still show nondeterminism (I14). */
    static final int EXECUTED_ENTRY_INTERVAL = 16;

    /** A leader that has yet to apply more entries does not let its followers wait for their writes. */
    private static final int MAX_AWAITED_ENTRY_COUNT = 32;

    private static final int MAX_BYTES_PER_REQUEST = 128 << 10;

    private final RaftContext context;
    private final GroupState state;
    private final boolean isEnabled;
    private final Map<Integer, WriteSetQueue> queuesByFollowerId = new HashMap<>();

    WriteSetSender(RaftContext context, GroupState state) {
        this.context = context;
        this.state = state;
        this.isEnabled = context.environment.isEnabled(Mechanism.COPIED_WRITES);
    }

    /** A starved follower gets no writes, because its backlog outlasts them. */
    void selectReceivers(List<Integer> followerIds) {
        queuesByFollowerId.keySet().retainAll(followerIds);
        for (int followerId : followerIds) {
            if (isEnabled
                    && context.health.isLoaded(followerId)
                    && !context.health.isStarved(followerId)
                    && !context.health.isSuspected(followerId)) {
                queuesByFollowerId.computeIfAbsent(followerId, _ -> new WriteSetQueue(context));
            } else {
                queuesByFollowerId.remove(followerId);
            }
        }
    }

    void onEntryApplied(GroupState.PreparedEntry entry) {
        EntryWrites writes = queuesByFollowerId.isEmpty() || entry.applied().getIndex() % EXECUTED_ENTRY_INTERVAL == 0
                ? null
                : entry.encodeWrites();
        if (writes != null) {
            queuesByFollowerId.values().forEach(queue -> queue.addWrites(writes));
        }
    }

    /** Whether writes of the entries up to {@code lastIndex} wait for a request to the follower. */
    boolean hasWrites(int followerId, long lastIndex) {
        WriteSetQueue queue = queuesByFollowerId.get(followerId);
        return queue != null && queue.getFirstIndex() <= lastIndex;
    }

    /** Moves waiting writes of the entries up to {@code lastIndex} to {@code request}. */
    void attachWrites(int followerId, long lastIndex, AppendEntries.Builder request) {
        WriteSetQueue queue = queuesByFollowerId.get(followerId);
        for (int sizeBytes = 0;
                queue != null && queue.getFirstIndex() <= lastIndex && sizeBytes < MAX_BYTES_PER_REQUEST; ) {
            EntryWrites writes = queue.removeFirst();
            request.addAppliedWrites(writes);
            sizeBytes += writes.getSerializedSize();
        }
    }

    /** Returns the commit index that the follower gets: it excludes the entries whose writes are still to be sent. */
    long limitCommitIndex(int followerId, long commitIndex) {
        WriteSetQueue queue = queuesByFollowerId.get(followerId);
        return queue == null || commitIndex - state.getIndex() > MAX_AWAITED_ENTRY_COUNT
                ? commitIndex
                : Math.min(commitIndex, Math.min(state.getIndex(), queue.getFirstIndex() - 1));
    }
}
