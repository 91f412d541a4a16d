package io.stageflow.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.EntryChange;
import io.stageflow.core.graph.KeyValueReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Says which entries of a partition a split passes to the child. {@code package-info.java} lists the tables. Command
 * results, reported gaps and the changes of the feed stay with the parent.
 */
final class MovedEntries {
    /** The tables that both halves need. The handover copies them. */
    static final List<Integer> SHARED_TABLES = List.of(
            3, 4, 5, 7, 8, 10, 11, 15, 20, 21, 28, 29, 33, 34, 35, 36, 39, 40, (int) MarkTable.BITMAP_TABLE, (int)
                    ChangeTable.STATE_TABLE);

    static final byte CHANGE_TABLE = 41;

    /** The tables that are divided by key, and the change log, which must be last. */
    private static final byte[] SCANNED_TABLES = {1, PartitionLayout.OUTPUT_TABLE, 32, 37, 38, CHANGE_TABLE};

    /** Consecutive entries of the scanned tables, of both halves. */
    record Page(List<Map.Entry<byte[], byte[]>> entries, ByteString nextKey, boolean isLast) {}

    private MovedEntries() {}

    /** Reads from {@code startKey} until the entries have {@code maxSizeBytes}, without the later outputs. */
    static Page readPage(KeyValueReader state, ByteString startKey, long lastOutputSequence, int maxSizeBytes) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        AtomicLong sizeBytes = new AtomicLong();
        for (byte table : SCANNED_TABLES) {
            byte[] tableStartKey =
                    startKey.isEmpty() || startKey.byteAt(0) < table ? new byte[] {table} : startKey.toByteArray();
            byte[] endKey = table == PartitionLayout.OUTPUT_TABLE
                    ? PartitionLayout.createOutputKey(lastOutputSequence + 1)
                    : new byte[] {(byte) (table + 1)};
            if (sizeBytes.get() < maxSizeBytes && Arrays.compareUnsigned(tableStartKey, endKey) < 0) {
                state.scan(
                        tableStartKey,
                        endKey,
                        (entryKey, value) -> entries.add(Map.entry(entryKey, value))
                                && sizeBytes.addAndGet((long) entryKey.length + value.length) < maxSizeBytes);
            }
        }
        ByteString nextKey = entries.isEmpty()
                ? startKey
                : ByteString.copyFrom(entries.getLast().getKey()).concat(ByteString.copyFrom(new byte[1]));
        return new Page(entries, nextKey, sizeBytes.get() < maxSizeBytes);
    }

    /** Returns the part of a write of the parent that the child needs before the handover. */
    static Optional<EntryChange> selectChange(KeyRange childRange, byte[] entryKey, byte @Nullable [] value) {
        if (entryKey[0] == PartitionLayout.OUTPUT_TABLE) {
            return Optional.of(createChange(
                    entryKey,
                    value == null
                            ? null
                            : OutputTable.retainOutputs(value, output -> childRange.containsKey(output.getKey()))));
        }
        return Arrays.equals(entryKey, PartitionLayout.LAST_OUTPUT_KEY) || isInRange(childRange, entryKey)
                ? Optional.of(createChange(entryKey, value))
                : Optional.empty();
    }

    /** Whether the entry belongs to one key, and that key is in {@code range}. */
    static boolean isInRange(KeyRange range, byte[] entryKey) {
        ByteBuffer bytes = ByteBuffer.wrap(entryKey);
        int lengthOffset = switch (entryKey[0]) {
            case 1, 37 -> 1;
            case 32 -> 1 + Short.BYTES + bytes.getShort(1);
            case 38 -> 2 + Long.BYTES;
            default -> 0;
        };
        return lengthOffset > 0
                && range.containsKey(
                        new String(entryKey, lengthOffset + Short.BYTES, bytes.getShort(lengthOffset), UTF_8));
    }

    static EntryChange createChange(byte[] entryKey, byte @Nullable [] value) {
        EntryChange.Builder change = EntryChange.newBuilder().setKey(ByteString.copyFrom(entryKey));
        return (value == null ? change : change.setValue(ByteString.copyFrom(value))).build();
    }

    static byte[] createChangeKey(long number) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(CHANGE_TABLE)
                .putLong(number)
                .array();
    }
}
