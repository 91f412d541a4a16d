package io.stageflow.cluster.raft;

import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.cluster.raft.proto.StateChunkRequest;
import io.stageflow.core.scheduler.Priority;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Serves the chunks of state transfers from snapshots of the key-value store. Owned by the event loop. */
final class StateSender {
    private static final int CHUNK_SIZE_BYTES = 128 << 10;
    private static final int IDLE_TIMEOUT_TICKS = 300;

    private record Receiver(int nodeId, int groupId) {}

    private static final class Session {
        final long transferId;
        final AppliedState applied;
        final KeyValueStore.Snapshot snapshot;
        int idleTicks;

        Session(long transferId, AppliedState applied, KeyValueStore.Snapshot snapshot) {
            this.transferId = transferId;
            this.applied = applied;
            this.snapshot = snapshot;
        }
    }

    private final RaftContext context;
    private final Map<Receiver, Session> sessions = new LinkedHashMap<>();
    private final LongAdder sentBytes = new LongAdder();

    StateSender(RaftContext context) {
        this.context = context;
        context.environment
                .getMetrics()
                .registerCounter(
                        "raft_state_sent_bytes",
                        "Bytes of full state transfers to other replicas",
                        sentBytes::doubleValue);
    }

    CompletableFuture<StateChunk> readChunk(int receiverId, StateChunkRequest request, GroupState state) {
        Receiver receiver = new Receiver(receiverId, request.getGroupId());
        Session session = sessions.get(receiver);
        if (session == null || session.transferId != request.getTransferId()) {
            closeSession(receiver);
            session = new Session(
                    request.getTransferId(),
                    state.getApplied(),
                    context.environment.getKeyValueStore().openSnapshot());
            sessions.put(receiver, session);
        }
        session.idleTicks = 0;
        AppliedState applied = session.applied;
        PrefixedReader reader = state.createReader(session.snapshot, applied.getGeneration());
        return context.background.submit(
                Priority.CATCH_UP,
                () -> scanChunk(reader, applied, request.getStartKey().toByteArray()));
    }

    void onTick() {
        sessions.entrySet().stream()
                .filter(entry -> ++entry.getValue().idleTicks > IDLE_TIMEOUT_TICKS)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeSession);
    }

    private StateChunk scanChunk(PrefixedReader reader, AppliedState applied, byte[] startKey) {
        StateChunk.Builder chunk = StateChunk.newBuilder().setApplied(applied);
        AtomicInteger sizeBytes = new AtomicInteger();
        reader.scanFrom(startKey, (key, value) -> {
            if (sizeBytes.get() >= CHUNK_SIZE_BYTES) {
                chunk.setNextKey(UnsafeByteOperations.unsafeWrap(key));
                return false;
            }
            sizeBytes.addAndGet(key.length + value.length);
            chunk.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValues(UnsafeByteOperations.unsafeWrap(value));
            return true;
        });
        sentBytes.add(sizeBytes.get());
        return chunk.build();
    }

    /** Closes the snapshot on the background thread, after any scan that still reads it. */
    private void closeSession(Receiver receiver) {
        Session session = sessions.remove(receiver);
        if (session != null) {
            context.runInBackground(session.snapshot::close, () -> {}, _ -> {});
        }
    }
}
