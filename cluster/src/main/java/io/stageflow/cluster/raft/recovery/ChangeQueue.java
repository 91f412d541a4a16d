package io.stageflow.cluster.raft.recovery;

import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.cluster.raft.wal.GroupState;
import io.stageflow.core.graph.OverlayTransaction;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The changes of a group's state that one transfer has not sent yet, in order. The newest are in memory, and older ones
 * in the {@link ChangeSpool}. Owned by the event loop.
 */
final class ChangeQueue implements GroupState.ChangeListener {
    private static final int MAX_BATCH_SIZE_BYTES = 7 * StateSender.CHUNK_SIZE_BYTES;
    private static final int CHANGE_OVERHEAD_BYTES = 16;

    private final GroupState state;
    private final ChangeSpool spool;
    private final ArrayDeque<ChangeSpool.Batch> batches = new ArrayDeque<>();
    private final NavigableMap<byte[], KeyValueStore.Mutation> changes = new TreeMap<>(Arrays::compareUnsigned);
    private long changesSizeBytes;
    private long spooledBytes;

    /** The last entry whose changes were recorded. */
    private long lastIndex;

    ChangeQueue(GroupState state, ChangeSpool spool) {
        this.state = state;
        this.spool = spool;
        this.lastIndex = state.getIndex();
        state.changeListeners.add(this);
    }

    @Override
    public void onEntryApplied(long index, OverlayTransaction writes) {
        if (index != lastIndex + 1) {
            return;
        }
        writes.visitWrites((key, value) -> {
            KeyValueStore.Mutation mutation = new KeyValueStore.Mutation(key, value);
            KeyValueStore.Mutation replaced = changes.put(key, mutation);
            changesSizeBytes += getSizeBytes(mutation) - (replaced == null ? 0 : getSizeBytes(replaced));
        });
        if (changesSizeBytes > MAX_BATCH_SIZE_BYTES) {
            StateChunk batch = takeRecentChanges();
            if (!spool.hasCapacity()) {
                return;
            }
            spooledBytes += batch.getSerializedSize();
            batches.add(spool.writeBatch(batch, /* minFreeBytes= */ 2 * spooledBytes));
        }
        lastIndex = index;
    }

    /** Whether the queue has recorded every change since its creation. */
    boolean isComplete() {
        return lastIndex == state.getIndex()
                && (batches.isEmpty() || !batches.getLast().checksum().isCompletedExceptionally());
    }

    long getSpooledBytes() {
        return spooledBytes;
    }

    long getSpoolAgeNanos(long nowNanos) {
        return batches.isEmpty() ? 0 : nowNanos - batches.getFirst().creationNanos();
    }

    CompletableFuture<StateChunk> takeSpooledChanges() {
        ChangeSpool.Batch batch = batches.remove();
        spooledBytes -= batch.sizeBytes();
        return spool.takeBatch(batch);
    }

    /** Returns the changes that follow the spooled ones, with the descriptor of the current state. */
    StateChunk takeRecentChanges() {
        StateChunk.Builder batch = StateChunk.newBuilder().setApplied(state.getApplied());
        changes.forEach((key, change) -> {
            if (change.value() == null) {
                batch.addDeletedKeys(UnsafeByteOperations.unsafeWrap(key));
            } else {
                batch.addKeys(UnsafeByteOperations.unsafeWrap(key))
                        .addValues(UnsafeByteOperations.unsafeWrap(change.value()));
            }
        });
        changes.clear();
        changesSizeBytes = 0;
        return batch.build();
    }

    /** Discards the changes. May be repeated. */
    void close() {
        state.changeListeners.remove(this);
        batches.forEach(spool::deleteBatch);
        batches.clear();
        changes.clear();
    }

    private static int getSizeBytes(KeyValueStore.Mutation mutation) {
        return CHANGE_OVERHEAD_BYTES + mutation.key().length + (mutation.value() == null ? 0 : mutation.value().length);
    }
}
