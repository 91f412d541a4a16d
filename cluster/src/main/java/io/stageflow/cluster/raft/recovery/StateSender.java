package io.stageflow.cluster.raft.recovery;

import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.cluster.raft.proto.StateChunkRequest;
import io.stageflow.cluster.raft.wal.GroupState;
import io.stageflow.cluster.raft.wal.PrefixedReader;
import io.stageflow.core.graph.OverlayTransaction;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Serves the chunks of state transfers. Each chunk holds the next key range of the current state, and the changes to
 * the earlier ranges since the previous chunk. A finished copy is therefore current, however long it took, and needs no
 * old log entries. Owned by the event loop.
 */
public final class StateSender {
    static final int CHUNK_SIZE_BYTES = 128 << 10;
    private static final int MAX_CHANGES_SIZE_BYTES = 7 * CHUNK_SIZE_BYTES;
    private static final int CHANGE_OVERHEAD_BYTES = 16;
    private static final int IDLE_TIMEOUT_TICKS = 300;

    private record Receiver(int nodeId, int groupId) {}

    /** The last chunk that a receiver requested, and the changes since then. */
    private static final class Session implements GroupState.ChangeListener {
        final StateChunkRequest request;
        final CompletableFuture<StateChunk> chunk;
        final GroupState state;
        final long chunkIndex;
        final NavigableMap<byte[], KeyValueStore.Mutation> changes = new TreeMap<>(Arrays::compareUnsigned);
        /** The last entry that {@code changes} includes. It falls behind the state when {@code changes} overflows. */
        long changesIndex;

        long changesSizeBytes;
        int idleTicks;

        Session(StateChunkRequest request, CompletableFuture<StateChunk> chunk, GroupState state) {
            this.request = request;
            this.chunk = chunk;
            this.state = state;
            this.chunkIndex = state.getIndex();
            this.changesIndex = chunkIndex;
        }

        @Override
        public void onEntryApplied(long index, OverlayTransaction writes) {
            if (index != changesIndex + 1) {
                return;
            }
            writes.visitWrites((key, value) -> {
                KeyValueStore.Mutation mutation = new KeyValueStore.Mutation(key, value);
                KeyValueStore.Mutation replaced = changes.put(key, mutation);
                changesSizeBytes += getSizeBytes(mutation) - (replaced == null ? 0 : getSizeBytes(replaced));
            });
            if (changesSizeBytes <= MAX_CHANGES_SIZE_BYTES) {
                changesIndex = index;
            } else {
                changes.clear();
            }
        }

        private static int getSizeBytes(KeyValueStore.Mutation mutation) {
            return CHANGE_OVERHEAD_BYTES
                    + mutation.key().length
                    + (mutation.value() == null ? 0 : mutation.value().length);
        }
    }

    private final RaftContext context;
    private final Map<Receiver, Session> sessions = new LinkedHashMap<>();
    private final LongAdder sentBytes = new LongAdder();

    public StateSender(RaftContext context) {
        this.context = context;
        context.environment
                .getMetrics()
                .registerCounter(
                        "raft_state_sent_bytes",
                        "Bytes of full state transfers to other replicas",
                        sentBytes::doubleValue);
    }

    public CompletableFuture<StateChunk> readChunk(int receiverId, StateChunkRequest request, GroupState state) {
        Receiver receiver = new Receiver(receiverId, request.getGroupId());
        Session previous = sessions.get(receiver);
        if (previous != null && previous.request.equals(request)) {
            return previous.chunk;
        }
        byte[] startKey = request.getStartKey().toByteArray();
        StateChunk.Builder chunk = StateChunk.newBuilder().setApplied(state.getApplied());
        if (request.hasPreviousIndex()) {
            if (previous == null
                    || previous.chunkIndex != request.getPreviousIndex()
                    || previous.changesIndex != state.getIndex()) {
                throw new UnavailableException(
                        "the changes since index=" + request.getPreviousIndex() + " are not retained");
            }
            previous.changes
                    .headMap(startKey)
                    .values()
                    .forEach(change -> addEntry(chunk, change.key(), change.value()));
        }
        KeyValueStore.Snapshot snapshot = context.environment.getKeyValueStore().openSnapshot();
        PrefixedReader reader = state.createReader(snapshot, state.getApplied().getGeneration());
        Session session = new Session(
                request,
                context.background.submit(Priority.CATCH_UP, () -> {
                    try (snapshot) {
                        return scanChunk(reader, chunk, startKey);
                    }
                }),
                state);
        closeSession(receiver);
        sessions.put(receiver, session);
        state.changeListeners.add(session);
        return session.chunk;
    }

    public void onTick() {
        sessions.entrySet().stream()
                .filter(entry -> ++entry.getValue().idleTicks > IDLE_TIMEOUT_TICKS)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeSession);
    }

    private StateChunk scanChunk(PrefixedReader reader, StateChunk.Builder chunk, byte[] startKey) {
        AtomicInteger sizeBytes = new AtomicInteger();
        reader.scanFrom(startKey, (key, value) -> {
            if (sizeBytes.get() >= CHUNK_SIZE_BYTES) {
                chunk.setNextKey(UnsafeByteOperations.unsafeWrap(key));
                return false;
            }
            sizeBytes.addAndGet(key.length + value.length);
            addEntry(chunk, key, value);
            return true;
        });
        StateChunk result = chunk.build();
        sentBytes.add(result.getSerializedSize());
        return result;
    }

    private static void addEntry(StateChunk.Builder chunk, byte[] key, byte @Nullable [] value) {
        if (value == null) {
            chunk.addDeletedKeys(UnsafeByteOperations.unsafeWrap(key));
        } else {
            chunk.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValues(UnsafeByteOperations.unsafeWrap(value));
        }
    }

    private void closeSession(Receiver receiver) {
        Session session = sessions.remove(receiver);
        if (session != null) {
            session.state.changeListeners.remove(session);
        }
    }
}
