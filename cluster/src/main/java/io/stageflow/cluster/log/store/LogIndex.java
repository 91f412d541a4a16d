package io.stageflow.cluster.log.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.KeyValueStore.Mutation;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.StreamState;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds stored batches and stream states. It has one entry per batch, on disk, so memory does not grow with the log.
 * Thread-safe.
 */
public final class LogIndex {
    private static final byte[] POSITION_KEY = {RecordLocation.INDEX_PREFIX, 0};
    private static final byte[] STREAMS_START_KEY = {RecordLocation.INDEX_PREFIX, 2};
    private static final byte[] STREAMS_END_KEY = {RecordLocation.INDEX_PREFIX, 3};

    private static final byte[] LIVE_BYTES_PREFIX = {RecordLocation.INDEX_PREFIX, 3};

    private static final byte[] INSPECTED_SIZE_PREFIX = {RecordLocation.INDEX_PREFIX, 4};
    static final byte[] ERASURE_TIME_KEY = {RecordLocation.INDEX_PREFIX, 5};
    private static final int MAX_LAST_SEQUENCE_COUNT = 1024;

    private final KeyValueStore store;

    private final RecentBatches recentBatches;

    /** By stream and pair, a sequence after which no batch ends. Owned by the write thread. */
    private final Map<RecordLocation, Long> lastSequences = new HashMap<>();

    LogIndex(KeyValueStore store, long cacheSizeBytes) {
        this.recentBatches = new RecentBatches(cacheSizeBytes);
        this.store = store;
    }

    static byte[] createStreamKey(StreamState stream) {
        return ByteBuffer.allocate(14)
                .put(STREAMS_START_KEY)
                .putInt(stream.getNodeId())
                .putLong(stream.getEpoch())
                .array();
    }

    /** Returns the bytes that compaction of the segment would write. */
    long getLiveBytes(long segmentId) {
        return readNumber(createLiveBytesKey(segmentId));
    }

    Mutation createLiveBytesMutation(long segmentId, long changeBytes) {
        long liveBytes = getLiveBytes(segmentId) + changeBytes;
        return new Mutation(
                createLiveBytesKey(segmentId),
                liveBytes <= 0
                        ? null
                        : ByteBuffer.allocate(8).putLong(liveBytes).array());
    }

    /** Returns the key of the size at which the segment held live records only. */
    static byte[] createInspectedSizeKey(long segmentId) {
        return ByteBuffer.allocate(6)
                .put(INSPECTED_SIZE_PREFIX)
                .putInt((int) segmentId)
                .array();
    }

    void writeNumber(byte[] key, long number) {
        store.write(
                List.of(new Mutation(key, ByteBuffer.allocate(8).putLong(number).array())));
    }

    private static byte[] createLiveBytesKey(long segmentId) {
        return ByteBuffer.allocate(6)
                .put(LIVE_BYTES_PREFIX)
                .putInt((int) segmentId)
                .array();
    }

    long readNumber(byte[] key) {
        byte[] value = store.get(key);
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    /** Returns the position up to which the segments are indexed. */
    long getPosition() {
        return readNumber(POSITION_KEY);
    }

    /** Writes {@code mutations}, to which it adds the new position. */
    void addEntries(List<Mutation> mutations, long position) {
        mutations.add(new Mutation(
                POSITION_KEY, ByteBuffer.allocate(8).putLong(position).array()));
        store.write(mutations);
        if (lastSequences.size() > MAX_LAST_SEQUENCE_COUNT) {
            lastSequences.clear();
        }
        for (Mutation mutation : mutations) {
            if (RecordLocation.isIndexKey(mutation.key())) {
                recentBatches.applyMutation(mutation);
            }
        }
    }

    List<StreamState> listStreams() {
        return listValues(StreamState.parser(), STREAMS_START_KEY, STREAMS_END_KEY, Integer.MAX_VALUE);
    }

    public List<IndexedBatch> listBatches(byte[] startKey, byte[] endKey, int maxCount) {
        return listValues(IndexedBatch.parser(), startKey, endKey, maxCount);
    }

    /** Returns the batches of one stream on one pair that end at or after {@code start}. */
    List<IndexedBatch> listBatchesFrom(RecordLocation start, int maxCount) {
        return listBatches(start.toIndexKey(), start.toStreamEndKey(), maxCount);
    }

    /**
     * Takes every batch before it is added, and returns true if it certainly has no local copy, which saves reading the
     * store.
     */
    boolean registerBatch(BatchHeader batch) {
        RecordLocation last = RecordLocation.getLast(batch);
        long sequence = last.messageId().sequence();
        RecordLocation streamOnPair = last.addToSequence(-sequence);
        Long lastSequence = lastSequences.get(streamOnPair);
        boolean isNewest = lastSequence == null ? listBatchesFrom(last, 1).isEmpty() : sequence > lastSequence;
        if (isNewest) {
            lastSequences.put(streamOnPair, sequence);
        }
        return isNewest;
    }

    /** Returns the local copy of {@code batch}. */
    @Nullable
    IndexedBatch getBatch(BatchHeader batch) {
        byte[] value = store.get(RecordLocation.getLast(batch).toIndexKey());
        return value == null ? null : parseValue(IndexedBatch.parser(), value);
    }

    /** Returns the batch that contains {@code location}. */
    public @Nullable IndexedBatch findBatch(RecordLocation location) {
        byte[] recentValue = recentBatches.findCeilingValue(location.toIndexKey());
        IndexedBatch recent = recentValue == null ? null : parseValue(IndexedBatch.parser(), recentValue);
        if (recent != null && location.isIn(recent.getHeader())) {
            return recent;
        }
        List<IndexedBatch> batches = listBatchesFrom(location, 1);
        return batches.isEmpty() || !location.isIn(batches.getFirst().getHeader()) ? null : batches.getFirst();
    }

    public List<RecordLocation> listFirstOfEachPair() {
        return listFirstLocations(
                location -> RecordLocation.createPairKey(location.copysetId(), location.excludedSlot() + 1));
    }

    public List<RecordLocation> listCopies(MessageId messageId) {
        return listFirstOfEachPair().stream()
                .map(pair -> new RecordLocation(pair.copysetId(), pair.excludedSlot(), false, messageId))
                .flatMap(original -> Stream.of(
                        original, new RecordLocation(original.copysetId(), original.excludedSlot(), true, messageId)))
                .filter(location -> findBatch(location) != null)
                .toList();
    }

    public List<StreamId> listStoredStreams() {
        return listFirstLocations(RecordLocation::toStreamEndKey).stream()
                .map(location -> location.messageId().streamId())
                .distinct()
                .toList();
    }

    /**
     * Returns the first location of each group of batches; {@code groupEnd} gives the key at which a location's group
     * ends.
     */
    private List<RecordLocation> listFirstLocations(Function<RecordLocation, byte[]> groupEnd) {
        List<RecordLocation> locations = new ArrayList<>();
        byte[] endKey = RecordLocation.createPairKey(Integer.MAX_VALUE, 0);
        List<IndexedBatch> next = listBatches(RecordLocation.createPairKey(0, 0), endKey, 1);
        while (!next.isEmpty()) {
            locations.add(RecordLocation.getFirst(next.getFirst().getHeader()));
            next = listBatches(groupEnd.apply(locations.getLast()), endKey, 1);
        }
        return locations;
    }

    private static <M> M parseValue(Parser<M> parser, byte[] value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private <M> List<M> listValues(Parser<M> parser, byte[] startKey, byte[] endKey, int maxCount) {
        List<M> values = new ArrayList<>();
        store.scan(startKey, endKey, (_, value) -> values.add(parseValue(parser, value)) && values.size() < maxCount);
        return values;
    }
}
