package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.core.util.SequenceSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What this node knows about each stream. Knowledge only grows. Owned by the event loop. */
public final class StreamTable {
    /** Bounds a published checkpoint. Leaving out finished sequences only repeats work. */
    private static final int MAX_CHECKPOINT_DELTA_COUNT = 16_384;

    /** One stream. */
    public static final class KnownStream {
        public final StreamId streamId;
        public final List<Integer> copysetIds;
        public final SequenceSet checkpoint = new SequenceSet();

        /** The sequences for which the writer is known to have seen a complete pair. */
        public final SequenceSet durableSequences = new SequenceSet();
        /** The records of incomplete pairs whose only copy is corrupt. Scans treat them as never written. */
        public final Set<RecordLocation> corruptLocations = new HashSet<>();

        /** The sequences that the archive has stored or erased, and whose batches every node therefore deletes. */
        public final SequenceSet evicted = new SequenceSet();

        public boolean isFenced;
        public boolean isClosed;
        public boolean hasLostPair;
        public long lastAppendEpochMillis;
        private StreamState durableState = StreamState.getDefaultInstance();

        private KnownStream(StreamId streamId, List<Integer> copysetIds) {
            this.streamId = streamId;
            this.copysetIds = copysetIds;
        }

        public StreamState.Builder encodeIdentity() {
            return StreamState.newBuilder()
                    .setNodeId(streamId.nodeId())
                    .setEpoch(streamId.epoch())
                    .addAllCopysetIds(copysetIds)
                    .setLastAppendEpochMillis(lastAppendEpochMillis);
        }

        public StreamState encodeState() {
            StreamState.Builder state = encodeIdentity();
            checkpoint.visitDeltas(MAX_CHECKPOINT_DELTA_COUNT, state::addCheckpointDeltas);
            evicted.visitDeltas(Integer.MAX_VALUE, state::addEvictedDeltas);
            return state.setIsFenced(isFenced)
                    .setIsClosed(isClosed)
                    .setHasLostPair(hasLostPair)
                    .setDurableSequence(durableSequences.findNextAbsent(1) - 1)
                    .build();
        }
    }

    private final LogStore store;
    private final TreeMap<StreamId, KnownStream> streams = new TreeMap<>();

    /** The last result of {@link #getStream}, which is nearly always this node's own stream. */
    private @Nullable KnownStream recentStream;

    /** The streams that are not durably closed. */
    private final Map<StreamId, KnownStream> activeStreams = new TreeMap<>();

    /** The epochs of the streams that this process has created. */
    private final TreeSet<Long> ownEpochs = new TreeSet<>();

    /**
     * The evicted sequences of open streams of which this node holds only a takeover's copies. It would never learn of
     * their end, so it does not adopt them.
     */
    private final Map<StreamId, SequenceSet> foreignEvictions = new HashMap<>();

    private boolean hasEvictedRecords;

    public StreamTable(LogStore store) {
        this.store = store;
    }

    public void restoreStreams(List<StreamState> states) {
        states.forEach(state -> markDurable(mergeState(state), state));
    }

    public KnownStream mergeState(StreamState state) {
        KnownStream stream = streams.computeIfAbsent(new StreamId(state.getNodeId(), state.getEpoch()), streamId -> {
            KnownStream created = new KnownStream(streamId, state.getCopysetIdsList());
            activeStreams.put(streamId, created);
            return created;
        });
        stream.checkpoint.addAll(SequenceSet.fromDeltas(state.getCheckpointDeltasList()));
        stream.durableSequences.addRange(1, state.getDurableSequence() + 1);
        if (state.getEvictedDeltasCount() > 0) {
            stream.evicted.addAll(SequenceSet.fromDeltas(state.getEvictedDeltasList()));
            hasEvictedRecords = true;
        }
        stream.isClosed |= state.getIsClosed();
        stream.hasLostPair |= state.getHasLostPair();
        stream.lastAppendEpochMillis = Math.max(stream.lastAppendEpochMillis, state.getLastAppendEpochMillis());
        stream.isFenced |= state.getIsFenced() || stream.isClosed;
        return stream;
    }

    /** Returns the epoch of the first stream that this process has created, or 0. */
    public long getFirstOwnEpoch() {
        return ownEpochs.isEmpty() ? 0 : ownEpochs.first();
    }

    /** Whether this process has created the stream of this node that has {@code epoch}. */
    public boolean isOwnEpoch(long epoch) {
        return ownEpochs.contains(epoch);
    }

    /** Returns the stream of {@code writerNodeId} with the highest epoch. */
    public @Nullable KnownStream findLastStream(int writerNodeId) {
        Map.Entry<StreamId, KnownStream> last = streams.floorEntry(new StreamId(writerNodeId, Long.MAX_VALUE));
        return last == null || last.getKey().nodeId() != writerNodeId ? null : last.getValue();
    }

    public KnownStream addOwnStream(StreamState state) {
        ownEpochs.add(state.getEpoch());
        return mergeState(state);
    }

    /**
     * Completes when the evicted sequences of {@code state} are durable, unless its stream is open and unknown here.
     */
    public CompletableFuture<Void> storeEviction(StreamState state) {
        StreamId streamId = new StreamId(state.getNodeId(), state.getEpoch());
        if (streams.containsKey(streamId) || state.getIsClosed()) {
            return persistStream(mergeState(state));
        }
        hasEvictedRecords = true;
        foreignEvictions
                .computeIfAbsent(streamId, _ -> new SequenceSet())
                .addAll(SequenceSet.fromDeltas(state.getEvictedDeltasList()));
        return CompletableFuture.completedFuture(null);
    }

    /** The caller must not change the result. */
    public SequenceSet getEvictedSequences(StreamId streamId) {
        KnownStream stream = streams.get(streamId);
        return stream != null ? stream.evicted : foreignEvictions.getOrDefault(streamId, new SequenceSet());
    }

    public boolean isEvicted(MessageId messageId) {
        return hasEvictedRecords && getEvictedSequences(messageId.streamId()).contains(messageId.sequence());
    }

    public @Nullable KnownStream findStream(StreamId streamId) {
        return streams.get(streamId);
    }

    /** Stores a stream ahead of its first batch, so that a restarted node knows every stream whose records it holds. */
    CompletableFuture<Void> persistIdentity(KnownStream stream) {
        return stream.durableState.getEpoch() == 0 ? persistStream(stream) : CompletableFuture.completedFuture(null);
    }

    public KnownStream getStream(StreamId streamId) {
        KnownStream stream = recentStream;
        if (stream == null || !stream.streamId.equals(streamId)) {
            stream = Objects.requireNonNull(streams.get(streamId));
            recentStream = stream;
        }
        return stream;
    }

    public List<KnownStream> listStreams(Predicate<KnownStream> filter) {
        return streams.values().stream().filter(filter).toList();
    }

    public List<KnownStream> listOpenStreams() {
        return activeStreams.values().stream()
                .filter(stream -> !stream.isClosed)
                .toList();
    }

    /**
     * Completes when the stream's present state is durable. A durable fence follows every append that it did not stop.
     */
    public CompletableFuture<Void> persistStream(KnownStream stream) {
        StreamState state = stream.encodeState();
        return state.equals(stream.durableState)
                ? CompletableFuture.completedFuture(null)
                : store.appendStream(state).thenRun(() -> markDurable(stream, state));
    }

    public CompletableFuture<Void> persistStreams() {
        return Futures.awaitAll(
                activeStreams.values().stream().map(this::persistStream).toList());
    }

    /** Stores every stream again, so that an index that is rebuilt after compaction still has them. */
    public CompletableFuture<Void> rewriteStreams() {
        return Futures.awaitAll(streams.values().stream()
                .map(stream -> store.appendStream(stream.encodeState()))
                .toList());
    }

    private void markDurable(KnownStream stream, StreamState state) {
        stream.durableState = state;
        if (state.getIsClosed()) {
            activeStreams.remove(stream.streamId);
        }
    }
}
