package io.stageflow.cluster.raft;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of Raft groups. It runs on the event loop and keeps all state in the group's entries,
 * because state transfer may replace them between any two calls. Entry keys are private to the group.
 */
public interface GroupStateMachine {
    /** Applies a committed operation on every member, and returns the result for the caller. */
    byte[] applyOperation(int groupId, GroupTransaction state, byte[] operation);

    byte[] runQuery(int groupId, KeyValueReader state, byte[] query);

    /**
     * Returns a query whose result the leader may return instead of replicating {@code operation}, or null. Called only
     * for operations with a deadline. {@code state} may lack committed entries.
     */
    default byte @Nullable [] findAlternativeQuery(int groupId, KeyValueReader state, byte[] operation) {
        return null;
    }

    /**
     * Whether {@link #applyOperation} and {@link #runQuery} may run on any thread, concurrently with all other calls.
     * An operation may then be executed twice and stored once, so its only side effects are those of
     * {@link GroupTransaction#addEffect}.
     */
    default boolean isThreadSafe() {
        return false;
    }

    /**
     * Called on every member, at one point of the log, when operations that were acknowledged before that point may be
     * missing from {@code state}: members were declared lost, or a majority came back empty. Whatever can be replayed
     * must be. Without {@code hasLostMajority}, operations are missing only if a remaining member has lost synced data
     * too.
     */
    default void applyPossibleLoss(int groupId, KeyValueTransaction state, boolean hasLostMajority) {}

    /**
     * Adds the effects that the leader has passed to {@link GroupTransaction#allowCopies} to {@code state}, which then
     * gets the leader's writes. If the result is false, the operation is executed instead. As thread-safe as
     * {@link #applyOperation}.
     */
    default boolean adoptEffects(GroupTransaction state, ByteString encodedEffects) {
        return true;
    }

    /** Identifies this node's code for {@link #createTermOperation} on other nodes. */
    default ByteString describeCode() {
        return ByteString.EMPTY;
    }

    /** Whether {@link #createTermOperation} can return the first operation of a group. Polled until it is true. */
    default boolean canCreateGroup() {
        return true;
    }

    /**
     * Returns the operation with which this node starts each of its terms as leader, or no bytes for none. Members
     * compare checksums of their writes from the group's first such operation on.
     *
     * @param memberCodes what {@link #describeCode} returned on the members, when this replica last probed them
     */
    default byte[] createTermOperation(List<ByteString> memberCodes) {
        return new byte[0];
    }

    /**
     * Throws an {@link IncompatibleCodeException} if this node must not run with {@code state}, which it has loaded
     * from its disk or copied from a peer.
     */
    default void checkState(int groupId, KeyValueReader state) {}

    /**
     * Called when a start applies entries to {@code state} again and gets other writes than before. An exception
     * prevents these writes and the start.
     */
    default void checkChangedResults(int groupId, KeyValueReader state) {}
}
