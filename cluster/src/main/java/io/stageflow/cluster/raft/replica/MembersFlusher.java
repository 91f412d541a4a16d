package io.stageflow.cluster.raft.replica;

import io.stageflow.cluster.raft.group.RaftContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Flushes the store after a replica has applied a membership entry. The write-ahead log proves an entry committed only
 * through a later one, so an idle group would otherwise restart with its former voters, and await them. Owned by the
 * event loop.
 */
final class MembersFlusher {
    private final RaftContext context;

    /** By group id, the index of the last membership entry whose application is durable. */
    private Map<Integer, Long> flushedIndexes = Map.of();

    private boolean isFlushing;

    MembersFlusher(RaftContext context) {
        this.context = context;
    }

    boolean areMembersDurable(int groupId, Replica replica) {
        return flushedIndexes.getOrDefault(groupId, 0L) == getMembersIndex(replica);
    }

    void onTick(Map<Integer, Replica> replicas) {
        if (isFlushing || areAllMembersDurable(replicas)) {
            return;
        }
        Map<Integer, Long> indexes = new HashMap<>();
        replicas.forEach((groupId, replica) -> indexes.put(groupId, getMembersIndex(replica)));
        isFlushing = true;
        context.runInBackground(
                context.environment.getKeyValueStore()::flush,
                () -> {
                    flushedIndexes = indexes;
                    isFlushing = false;
                },
                _ -> isFlushing = false);
    }

    private boolean areAllMembersDurable(Map<Integer, Replica> replicas) {
        for (Map.Entry<Integer, Replica> entry : replicas.entrySet()) {
            if (!areMembersDurable(entry.getKey(), entry.getValue())) {
                return false;
            }
        }
        return true;
    }

    private static long getMembersIndex(Replica replica) {
        return replica.state.getApplied().getMembersIndex();
    }
}
