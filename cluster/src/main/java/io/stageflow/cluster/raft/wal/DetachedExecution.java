package io.stageflow.cluster.raft.wal;

import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.EntryWrites;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.OverlayTransaction;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Executes consecutive entries and queries of a {@link GroupState} on another thread, without changing it.
 *
 * <p>The event loop creates it, and calls {@link #cancel} before it changes the state while the execution may still
 * run. Every read checks for cancellation after it has read, so the state machine never sees such a change.
 */
public final class DetachedExecution {
    private final GroupState state;
    private final KeyValueReader storedEntries;
    private final OverlayTransaction earlierWrites = new OverlayTransaction(new CancellableReader());
    private final AppliedState initialApplied;
    private GroupState.@Nullable PreparedEntry lastEntry;
    private boolean isLastEntryVisible;
    private volatile boolean isCancelled;

    public DetachedExecution(GroupState state) {
        this.state = state;
        this.storedEntries = state.getReader();
        this.initialApplied = state.getApplied();
    }

    /** The event loop passes the results to {@link GroupState#storeEntry}, in order. */
    public GroupState.PreparedEntry prepareEntry(RaftEntry entry, @Nullable EntryWrites leaderWrites) {
        lastEntry = state.prepareEntry(
                entry, leaderWrites, getReader(), lastEntry == null ? initialApplied : lastEntry.applied());
        isLastEntryVisible = false;
        return lastEntry;
    }

    public byte[] runQuery(byte[] query) {
        return state.runQuery(getReader(), query);
    }

    /** Makes all reads that have not returned throw {@link CancellationException}. Thread-safe. */
    public void cancel() {
        isCancelled = true;
    }

    /** Thread-safe. */
    public boolean isCancelled() {
        return isCancelled;
    }

    /** Most executions have one entry, whose writes are then never copied. */
    private KeyValueReader getReader() {
        if (lastEntry != null && !isLastEntryVisible) {
            lastEntry.transaction().copyWritesTo(earlierWrites);
            isLastEntryVisible = true;
        }
        return earlierWrites;
    }

    private final class CancellableReader implements KeyValueReader {
        @Override
        public byte @Nullable [] get(byte[] entryKey) {
            byte[] value = storedEntries.get(entryKey);
            checkNotCancelled();
            return value;
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
            storedEntries.scan(startKey, endKey, (entryKey, value) -> {
                checkNotCancelled();
                return visitor.visitEntry(entryKey, value);
            });
            checkNotCancelled();
        }

        private void checkNotCancelled() {
            if (isCancelled) {
                throw new CancellationException();
            }
        }
    }
}
