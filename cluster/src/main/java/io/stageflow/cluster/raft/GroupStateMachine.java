package io.stageflow.cluster.raft;

import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;

/**
 * The deterministic state machine of Raft groups. It runs on the event loop and keeps all state in the group's entries,
 * because state transfer may replace them between any two calls. Entry keys are private to the group.
 */
public interface GroupStateMachine {
    /** Applies a committed operation on every member, and returns the result for the caller. */
    byte[] applyOperation(int groupId, KeyValueTransaction state, byte[] operation);

    byte[] runQuery(int groupId, KeyValueReader state, byte[] query);

    /**
     * Called on every member, at one point of the log, when operations that were acknowledged before that point may be
     * missing from {@code state}: members were declared lost, or a majority came back empty. Whatever can be replayed
     * must be. Without {@code hasLostMajority}, operations are missing only if a remaining member has lost synced data
     * too.
     */
    default void applyPossibleLoss(int groupId, KeyValueTransaction state, boolean hasLostMajority) {}
}
