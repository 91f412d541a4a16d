package io.stageflow.cluster.log;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.KeyValueStore.Mutation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.SegmentEntry;
import io.stageflow.cluster.log.proto.StreamState;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds stored batches and stream states. It has one entry per batch, on disk, so memory does not grow with the log.
 * Thread-safe.
 */
final class LogIndex {
    private static final byte[] POSITION_KEY = {RecordLocation.INDEX_PREFIX, 0};
    private static final byte[] STREAMS_START_KEY = {RecordLocation.INDEX_PREFIX, 2};
    private static final byte[] STREAMS_END_KEY = {RecordLocation.INDEX_PREFIX, 3};

    private final KeyValueStore store;

    LogIndex(KeyValueStore store) {
        this.store = store;
    }

    static Mutation createMutation(SegmentEntry entry, long position) {
        if (entry.hasBatch()) {
            return new Mutation(
                    RecordLocation.getLast(entry.getBatch()).toIndexKey(),
                    IndexedBatch.newBuilder()
                            .setHeader(entry.getBatch())
                            .setPosition(position)
                            .build()
                            .toByteArray());
        }
        StreamState stream = entry.getStream();
        return new Mutation(
                ByteBuffer.allocate(14)
                        .put(STREAMS_START_KEY)
                        .putInt(stream.getNodeId())
                        .putLong(stream.getEpoch())
                        .array(),
                stream.toByteArray());
    }

    /** Returns the position up to which the segments are indexed. */
    long getPosition() {
        byte[] position = store.get(POSITION_KEY);
        return position == null ? 0 : ByteBuffer.wrap(position).getLong();
    }

    /** Writes {@code mutations}, to which it adds the new position. */
    void addEntries(List<Mutation> mutations, long position) {
        mutations.add(new Mutation(
                POSITION_KEY, ByteBuffer.allocate(8).putLong(position).array()));
        store.write(mutations);
    }

    List<StreamState> listStreams() {
        return listValues(StreamState.parser(), STREAMS_START_KEY, STREAMS_END_KEY, Integer.MAX_VALUE);
    }

    List<IndexedBatch> listBatches(byte[] startKey, byte[] endKey, int maxCount) {
        return listValues(IndexedBatch.parser(), startKey, endKey, maxCount);
    }

    /** Returns the batches of one stream on one pair that end at or after {@code start}. */
    List<IndexedBatch> listBatchesFrom(RecordLocation start, int maxCount) {
        return listBatches(start.toIndexKey(), start.toStreamEndKey(), maxCount);
    }

    boolean containsBatch(BatchHeader batch) {
        return store.get(RecordLocation.getLast(batch).toIndexKey()) != null;
    }

    private <M> List<M> listValues(Parser<M> parser, byte[] startKey, byte[] endKey, int maxCount) {
        List<M> values = new ArrayList<>();
        store.scan(startKey, endKey, (_, value) -> {
            try {
                return values.add(parser.parseFrom(value)) && values.size() < maxCount;
            } catch (InvalidProtocolBufferException exception) {
                throw new UncheckedIOException(exception);
            }
        });
        return values;
    }
}
