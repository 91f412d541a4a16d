package io.stageflow.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.cluster.graph.proto.ItemLineage;
import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.ItemId;
import io.stageflow.cluster.keyed.proto.SplitState;
import io.stageflow.cluster.keyed.proto.StageVersion;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The entry keys and value encodings that {@code package-info.java} specifies. */
public final class PartitionLayout {
    static final byte[] LAST_OUTPUT_KEY = {3};
    static final byte[] LAST_RELEASE_KEY = {7};
    static final byte[] LOSS_GENERATION_KEY = {8};
    static final byte[] REPLAY_ID_KEY = {9};
    static final byte[] OUTPUT_GENERATION_KEY = {10};
    static final byte[] REPLAY_COUNT_KEY = {11};
    static final byte[] CONFIRMED_LOSS_KEY = {12};
    static final byte[] GAPS_START_KEY = {13};
    static final byte[] GAPS_END_KEY = {14};
    static final byte[] STAGE_VERSION_KEY = {15};
    static final byte[] FAILED_ITEM_COUNT_KEY = {17};
    static final byte[] SPLIT_KEY = {18};
    static final byte[] PARTIAL_VALUE_KEY = {19};
    static final byte[] LOSS_TIME_KEY = {28};
    static final byte[] LOSS_NUMBER_KEY = {29};
    static final byte[] RESTORE_TIME_KEY = {30};

    static final byte OUTPUT_TABLE = 2;
    static final byte DELETING_FLOOR_TABLE = 5;
    static final byte RELEASE_TABLE = 6;
    static final byte FAILED_ITEM_TABLE = 16;
    static final byte FLOOR_TABLE = 20;
    static final byte SEQUENCE_BLOCK_TABLE = 21;

    static final byte APPLIED_SEQUENCES = 0;
    static final byte LOWEST_PENDING_COMMAND = 2;

    private static final byte COMMAND_RESULT = 3;

    /** This many deletions cost less than one scan. */
    private static final int MAX_BLIND_DELETION_COUNT = 16;

    /** Each listed key costs one seek on the event loop. */
    private static final int KEY_PAGE_SIZE = 64;

    private PartitionLayout() {}

    /** Returns a page of the keys that have entries and follow the last of {@code previousKeys}, if there is one. */
    static List<String> listKeys(KeyValueReader state, List<String> previousKeys) {
        List<String> keys = new ArrayList<>();
        for (int keyCount = 0; keyCount == keys.size() && keyCount < KEY_PAGE_SIZE; keyCount++) {
            List<String> listedKeys = keys.isEmpty() ? previousKeys : keys;
            byte[] startKey = {1};
            if (!listedKeys.isEmpty()) {
                startKey = createTextKey((byte) 1, listedKeys.getLast());
                startKey[startKey.length - 1]++; // UTF-8 has no byte 0xFF.
            }
            state.scan(startKey, new byte[] {2}, (entryKey, _) -> {
                keys.add(new String(entryKey, 3, ByteBuffer.wrap(entryKey).getShort(1), UTF_8));
                return false;
            });
        }
        return keys;
    }

    /** Returns the prefix of the entries that {@code stage} of {@code version} keeps for {@code key}. */
    static byte[] createStatePrefix(GraphVersion version, StageVersion stage, String key) {
        return stage.getStateName().equals(version.getStages(0).getStateName())
                ? createTextKey((byte) 1, key)
                : createTextKey((byte) 32, stage.getStateName(), key);
    }

    /** Returns {@code table}, followed by the length (2) and the UTF-8 bytes of each text. */
    static byte[] createTextKey(byte table, String... texts) {
        byte[] entryKey = {table};
        for (String text : texts) {
            byte[] bytes = text.getBytes(UTF_8);
            entryKey = ByteBuffer.allocate(entryKey.length + Short.BYTES + bytes.length)
                    .put(entryKey)
                    .putShort((short) bytes.length)
                    .put(bytes)
                    .array();
        }
        return entryKey;
    }

    static byte[] createOutputKey(long lastSequence) {
        return ByteBuffer.allocate(9).put(OUTPUT_TABLE).putLong(lastSequence).array();
    }

    static byte[] createStreamKey(StreamKey stream, byte field) {
        return ByteBuffer.allocate(14)
                .put((byte) 4)
                .putInt(stream.getNodeId())
                .putLong(stream.getEpoch())
                .put(field)
                .array();
    }

    static byte[] createCommandKey(StreamKey stream, long commandId) {
        return ByteBuffer.allocate(22)
                .put(createStreamKey(stream, COMMAND_RESULT))
                .putLong(commandId)
                .array();
    }

    static boolean isCommandKey(byte[] entryKey) {
        return entryKey[0] == 4 && entryKey[13] != APPLIED_SEQUENCES;
    }

    static byte[] createGapsKey(StreamKey stream) {
        return ByteBuffer.allocate(13)
                .put(GAPS_START_KEY)
                .putInt(stream.getNodeId())
                .putLong(stream.getEpoch())
                .array();
    }

    static byte[] createFloorKey(byte table, int nodeId) {
        return ByteBuffer.allocate(5).put(table).putInt(nodeId).array();
    }

    static byte[] createReleaseKey(long releaseId) {
        return ByteBuffer.allocate(9).put(RELEASE_TABLE).putLong(releaseId).array();
    }

    static byte[] createFailedItemKey(ItemId id) {
        return ByteBuffer.allocate(29)
                .put(FAILED_ITEM_TABLE)
                .putInt(id.getStream().getNodeId())
                .putLong(id.getStream().getEpoch())
                .putLong(id.getSequence())
                .putLong(id.getNumber())
                .array();
    }

    public static StreamKey encodeStreamId(StreamId streamId) {
        return StreamKey.newBuilder()
                .setNodeId(streamId.nodeId())
                .setEpoch(streamId.epoch())
                .build();
    }

    public static MessageId decodeMessageId(ItemLineage lineage) {
        return new MessageId(new StreamId(lineage.getNodeId(), lineage.getEpoch()), lineage.getSequence());
    }

    static MessageId decodeMessageId(ItemId id) {
        return new MessageId(
                new StreamId(id.getStream().getNodeId(), id.getStream().getEpoch()), id.getSequence());
    }

    /** Returns the number at {@code entryKey}, or 0 if there is none. */
    static long readNumber(KeyValueReader state, byte[] entryKey) {
        byte[] value = state.get(entryKey);
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    /** Returns a number that increases with every replay, since any replay may reassign output sequences. */
    static long readOutputGeneration(KeyValueReader state) {
        long generation = readNumber(state, OUTPUT_GENERATION_KEY);
        return generation != 0 ? generation : readNumber(state, LOSS_GENERATION_KEY);
    }

    static long readLossNumber(KeyValueReader state) {
        long number = readNumber(state, LOSS_NUMBER_KEY);
        return number != 0 ? number : readNumber(state, LOSS_GENERATION_KEY);
    }

    static SplitState readSplitState(KeyValueReader state) {
        return Codec.decodeTrusted(SplitState::parseFrom, state.get(SPLIT_KEY));
    }

    static void scanTable(KeyValueReader state, byte table, KeyValueReader.EntryVisitor visitor) {
        state.scan(new byte[] {table}, new byte[] {(byte) (table + 1)}, visitor);
    }

    static void writeNumber(KeyValueTransaction state, byte[] entryKey, long number) {
        state.put(entryKey, ByteBuffer.allocate(8).putLong(number).array());
    }

    /** Deletes the results of the commands of {@code stream} whose ids are in {@code [startId, endId)}. */
    static void deleteCommandResults(KeyValueTransaction state, StreamKey stream, long startId, long endId) {
        if (endId - startId <= MAX_BLIND_DELETION_COUNT) {
            LongStream.range(startId, endId).forEach(commandId -> state.delete(createCommandKey(stream, commandId)));
        } else {
            deleteRange(state, createCommandKey(stream, startId), createCommandKey(stream, endId));
        }
    }

    private static void deleteRange(KeyValueTransaction state, byte[] startKey, byte[] endKey) {
        List<byte[]> entryKeys = new ArrayList<>();
        state.scan(startKey, endKey, (entryKey, _) -> entryKeys.add(entryKey));
        entryKeys.forEach(state::delete);
    }
}
