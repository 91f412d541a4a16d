package io.stageflow.cluster.raft.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.cluster.raft.proto.StateChunkRequest;
import io.stageflow.cluster.raft.wal.GroupState;
import io.stageflow.cluster.raft.wal.PrefixedReader;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/**
 * Serves the chunks of state transfers. Each chunk holds the changes to the copied range since the previous chunk and,
 * unless more changes wait, the next key range of the current state. A finished copy is therefore current, however long
 * it took, and needs no old log entries. Owned by the event loop.
 */
public final class StateSender {
    static final int CHUNK_SIZE_BYTES = 128 << 10;
    private static final int MAX_RANGE_SIZE_BYTES = 4 * CHUNK_SIZE_BYTES;
    private static final long MIN_SPOOL_LIMIT_BYTES = 256 << 20;
    private static final int IDLE_TIMEOUT_TICKS = 300;

    private record Receiver(int nodeId, int groupId) {}

    /** The last chunk that a receiver requested, and the changes since then. */
    private static final class Session {
        final ChangeQueue changes;
        final LongAdder copiedBytes = new LongAdder();
        StateChunkRequest request;
        CompletableFuture<StateChunk> chunk = new CompletableFuture<>();
        int idleTicks;

        /** The size of the changes that no larger range has made up for. The copy must outpace the state's growth. */
        long growthBytes;

        Session(StateChunkRequest request, ChangeQueue changes) {
            this.request = request;
            this.changes = changes;
        }

        boolean hasLastChunk() {
            return chunk.state() == Future.State.SUCCESS && !chunk.resultNow().hasNextKey();
        }

        boolean canContinueWith(StateChunkRequest next) {
            return next.getTransferId() == request.getTransferId()
                    && changes.isComplete()
                    && chunk.state() == Future.State.SUCCESS
                    && !hasLastChunk()
                    && next.getPreviousIndex() == chunk.resultNow().getApplied().getIndex()
                    && next.getStartKey().equals(chunk.resultNow().getNextKey());
        }
    }

    private final RaftContext context;
    /** Not the background thread, on which a flush waits for the end of a write stall. */
    private final TaskExecutor executor;

    private final ChangeSpool spool;
    private final Map<Receiver, Session> sessions = new LinkedHashMap<>();
    private final LongAdder sentBytes = new LongAdder();

    public StateSender(RaftContext context) {
        this.context = context;
        this.executor = context.environment.createBlockingExecutor("raft-transfer", 1);
        this.spool = new ChangeSpool(context.environment, executor);
        context.environment
                .getMetrics()
                .registerCounter(
                        "raft_state_sent_bytes",
                        "Bytes of full state transfers to other replicas",
                        sentBytes::doubleValue);
    }

    /** Blocks. */
    public void deleteOldSpoolFiles() throws IOException {
        spool.deleteOldFiles();
    }

    /** A repeated request gets the same chunk, and keeps its transfer from expiring. */
    public CompletableFuture<StateChunk> readChunk(int receiverId, StateChunkRequest request, GroupState state) {
        Receiver receiver = new Receiver(receiverId, request.getGroupId());
        Session session = sessions.get(receiver);
        if (session != null && session.request.equals(request)) {
            session.idleTicks = 0;
            return session.chunk;
        }
        if (!request.hasPreviousIndex()
                && (session == null || session.request.getTransferId() != request.getTransferId())) {
            closeSession(receiver);
            session = new Session(request, new ChangeQueue(state, spool));
            sessions.put(receiver, session);
        } else if (session == null || !session.canContinueWith(request)) {
            throw new UnavailableException(
                    "the changes since index=" + request.getPreviousIndex() + " are not retained");
        }
        session.request = request;
        session.idleTicks = 0;
        session.chunk = createChunk(session, request.getStartKey(), state).thenApply(chunk -> {
            sentBytes.add(chunk.getSerializedSize());
            return chunk;
        });
        return session.chunk;
    }

    public void onTick() {
        for (Session session : sessions.values()) {
            session.idleTicks++;
            if (session.hasLastChunk()) {
                session.changes.close();
            }
        }
        sessions.entrySet().stream()
                .filter(entry -> entry.getValue().idleTicks > IDLE_TIMEOUT_TICKS
                        || (!entry.getValue().hasLastChunk() && exceedsSpoolLimits(entry.getValue())))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::closeSession);
    }

    /** A new copy is faster than a spool that exceeds the copied range. An old spool would keep erased data. */
    private boolean exceedsSpoolLimits(Session session) {
        return !session.changes.isComplete()
                || session.changes.getSpooledBytes() > Math.max(MIN_SPOOL_LIMIT_BYTES, session.copiedBytes.sum())
                || session.changes.getSpoolAgeNanos(
                                context.environment.getEventLoop().getNanoTime())
                        > context.environment.getErasurePeriod().toNanos() / 3;
    }

    private CompletableFuture<StateChunk> createChunk(Session session, ByteString startKey, GroupState state) {
        if (session.changes.getSpooledBytes() > 0) {
            return session.changes.takeSpooledChanges().thenApply(changes -> {
                session.growthBytes += changes.getSerializedSize();
                return selectCopiedKeys(changes, startKey).setNextKey(startKey).build();
            });
        }
        StateChunk changes = session.changes.takeRecentChanges();
        session.growthBytes += changes.getSerializedSize();
        int rangeSizeBytes = Math.clamp(session.growthBytes, CHUNK_SIZE_BYTES, MAX_RANGE_SIZE_BYTES);
        session.growthBytes = Math.max(0, session.growthBytes - rangeSizeBytes);
        KeyValueStore.Snapshot snapshot = context.environment.getKeyValueStore().openSnapshot();
        PrefixedReader reader = state.createReader(snapshot, state.getApplied().getGeneration());
        return executor.submit(Priority.CATCH_UP, () -> {
            try (snapshot) {
                StateChunk.Builder chunk = selectCopiedKeys(changes, startKey);
                session.copiedBytes.add(addRange(reader, chunk, startKey, rangeSizeBytes));
                return chunk.build();
            }
        });
    }

    private static StateChunk.Builder selectCopiedKeys(StateChunk changes, ByteString endKey) {
        Predicate<ByteString> isCopied =
                key -> ByteString.unsignedLexicographicalComparator().compare(key, endKey) < 0;
        StateChunk.Builder chunk = StateChunk.newBuilder().setApplied(changes.getApplied());
        changes.getDeletedKeysList().stream().takeWhile(isCopied).forEach(chunk::addDeletedKeys);
        for (int index = 0; index < changes.getKeysCount() && isCopied.test(changes.getKeys(index)); index++) {
            chunk.addKeys(changes.getKeys(index)).addValues(changes.getValues(index));
        }
        return chunk;
    }

    /** Adds about {@code maxSizeBytes} of entries from {@code startKey} on, and returns their size. */
    private static int addRange(
            PrefixedReader reader, StateChunk.Builder chunk, ByteString startKey, int maxSizeBytes) {
        AtomicInteger sizeBytes = new AtomicInteger();
        reader.scanFrom(startKey.toByteArray(), (key, value) -> {
            if (sizeBytes.get() >= maxSizeBytes) {
                chunk.setNextKey(UnsafeByteOperations.unsafeWrap(key));
                return false;
            }
            sizeBytes.addAndGet(key.length + value.length);
            chunk.addKeys(UnsafeByteOperations.unsafeWrap(key)).addValues(UnsafeByteOperations.unsafeWrap(value));
            return true;
        });
        return sizeBytes.get();
    }

    private void closeSession(Receiver receiver) {
        Session session = sessions.remove(receiver);
        if (session != null) {
            session.changes.close();
        }
    }
}
