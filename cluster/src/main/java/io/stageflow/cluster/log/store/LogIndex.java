package io.stageflow.cluster.log.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.KeyValueStore.Mutation;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.BlockDigest;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.StreamState;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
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

    private static final byte[] USAGE_PREFIX = {RecordLocation.INDEX_PREFIX, 3};

    private static final byte[] INSPECTED_SIZE_PREFIX = {RecordLocation.INDEX_PREFIX, 4};
    static final byte[] ERASURE_TIME_KEY = {RecordLocation.INDEX_PREFIX, 5};
    private static final int MAX_LAST_SEQUENCE_COUNT = 1024;
    private static final int UPGRADE_PAGE_SIZE = 4096;

    /** The segments whose size or usage has changed since compaction last examined them. */
    final NavigableSet<Long> changedSegmentIds = new ConcurrentSkipListSet<>();

    private final KeyValueStore store;

    private final RecentBatches recentBatches;

    /** By stream and pair, a sequence after which no batch ends. Owned by the write thread. */
    private final Map<RecordLocation, Long> lastSequences = new HashMap<>();

    /** Eviction leaves millions of tombstones in a row, over which a seek in the store would step one by one. */
    volatile boolean skipsEmptyBlocks;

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

    /** Returns the stored states of all streams, also before the log is opened. Blocks. */
    public static List<StreamState> readStreams(KeyValueStore store) {
        return new LogIndex(store, 0).listStreams();
    }

    SegmentUsage getUsage(long segmentId) {
        return SegmentUsage.decodeValue(store.get(createUsageKey(segmentId)));
    }

    Mutation createUsageMutation(long segmentId, SegmentUsage change) {
        return new Mutation(
                createUsageKey(segmentId), getUsage(segmentId).addUsage(change).encodeValue());
    }

    Mutation createDigestMutation(RecordLocation blockStart, long change) {
        byte[] key = BlockDigests.createKey(blockStart);
        return BlockDigests.createMutation(key, readNumber(key) + change);
    }

    /** Returns the first {@code maxCount} segments from {@code startSegmentId} that have a batch. */
    List<Long> listUsedSegmentIds(long startSegmentId, int maxCount) {
        List<Long> segmentIds = new ArrayList<>();
        store.scan(createUsageKey(startSegmentId), INSPECTED_SIZE_PREFIX, (key, _) -> {
            segmentIds.add(Integer.toUnsignedLong(ByteBuffer.wrap(key).getInt(USAGE_PREFIX.length)));
            return segmentIds.size() < maxCount;
        });
        return segmentIds;
    }

    /** Computes the digests and the usage of the segments, if a build without them has written last. Blocks. */
    void upgradeFormat() {
        byte[] position = store.get(POSITION_KEY);
        if (position == null || position.length > Long.BYTES) {
            return;
        }
        store.deleteRange(USAGE_PREFIX, INSPECTED_SIZE_PREFIX);
        store.deleteRange(BlockDigests.START_KEY, BlockDigests.END_KEY);
        byte[] endKey = RecordLocation.createPairKey(Integer.MAX_VALUE, 0);
        List<IndexedBatch> page = listBatches(RecordLocation.createPairKey(0, 0), endKey, UPGRADE_PAGE_SIZE);
        while (!page.isEmpty()) {
            IndexUpdate update = new IndexUpdate(this);
            page.forEach(batch -> update.addToTotals(batch, 1));
            store.write(update.createMutations());
            RecordLocation last = RecordLocation.getLast(page.getLast().getHeader());
            page = listBatches(last.addToSequence(1).toIndexKey(), endKey, UPGRADE_PAGE_SIZE);
        }
        new IndexUpdate(this).commit(getPosition());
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

    private static byte[] createUsageKey(long segmentId) {
        return ByteBuffer.allocate(6).put(USAGE_PREFIX).putInt((int) segmentId).array();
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
                POSITION_KEY,
                ByteBuffer.allocate(9).putLong(position).put((byte) 1).array()));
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
        byte[] firstKey = skipEmptyBlocks(startKey, endKey);
        return firstKey == null ? List.of() : listValues(IndexedBatch.parser(), firstKey, endKey, maxCount);
    }

    /** Returns a key from {@code startKey} on that no batch of the range precedes, or null if the range has none. */
    private byte @Nullable [] skipEmptyBlocks(byte[] startKey, byte[] endKey) {
        if (!skipsEmptyBlocks) {
            return startKey;
        }
        List<BlockDigest> blocks = listBlocks(BlockDigests.getStartKey(startKey), endKey, 1);
        if (blocks.isEmpty()) {
            return null;
        }
        byte[] blockKey = blocks.getFirst().getStartKey().toByteArray();
        return Arrays.compareUnsigned(blockKey, startKey) > 0 ? blockKey : startKey;
    }

    /** Returns the first {@code maxCount} blocks that start in a range of index keys. */
    List<BlockDigest> listBlocks(byte[] startKey, byte[] endKey, int maxCount) {
        return BlockDigests.listBlocks(store, startKey, endKey, maxCount);
    }

    /**
     * Returns the first {@code maxCount} batches of the range, except those of blocks that the requester has too. Ends
     * earlier at the request's size limit.
     */
    List<IndexedBatch> listUnknownBatches(ListRequest request, int maxCount) {
        byte[] startKey = request.getStartKey().toByteArray();
        byte[] endKey = request.getEndKey().toByteArray();
        Set<BlockDigest> knownBlocks = new HashSet<>(request.getKnownBlocksList());
        Page page = new Page(maxCount, request.getMaxSizeBytes() > 0 ? request.getMaxSizeBytes() : Long.MAX_VALUE);
        for (BlockDigest block : knownBlocks.isEmpty()
                ? List.<BlockDigest>of()
                : listBlocks(startKey, endKey, knownBlocks.size() + maxCount)) {
            if (knownBlocks.contains(block)) {
                page.addRange(startKey, block.getStartKey().toByteArray());
                startKey = BlockDigests.getEndKey(block);
            }
        }
        page.addRange(startKey, endKey);
        return page.batches;
    }

    /** Returns the batches of one stream on one pair that end at or after {@code start}. */
    public List<IndexedBatch> listBatchesFrom(RecordLocation start, int maxCount) {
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
    public @Nullable IndexedBatch getBatch(BatchHeader batch) {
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

    public List<RecordLocation> listFirstOfEachStreamAndPair() {
        return listFirstLocations(RecordLocation::toStreamEndKey);
    }

    public List<StreamId> listStoredStreams() {
        return listFirstOfEachStreamAndPair().stream()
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

    private final class Page {
        final List<IndexedBatch> batches = new ArrayList<>();
        private final int maxCount;
        private long remainingBytes;

        Page(int maxCount, long maxSizeBytes) {
            this.maxCount = maxCount;
            this.remainingBytes = maxSizeBytes;
        }

        void addRange(byte[] startKey, byte[] endKey) {
            byte[] firstKey = hasSpace() ? skipEmptyBlocks(startKey, endKey) : null;
            if (firstKey != null) {
                store.scan(firstKey, endKey, (_, value) -> {
                    batches.add(parseValue(IndexedBatch.parser(), value));
                    remainingBytes -= batches.getLast().getHeader().getSerializedSize();
                    return hasSpace();
                });
            }
        }

        private boolean hasSpace() {
            return batches.size() < maxCount && remainingBytes > 0;
        }
    }
}
