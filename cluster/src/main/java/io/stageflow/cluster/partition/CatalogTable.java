package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.CatalogRow;
import io.stageflow.cluster.keyed.proto.CatalogUpdate;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The archive's catalog in one partition. A row is an opaque value, which changes by compare-and-set, and a set of
 * opaque releases. Every update is idempotent as long as no value recurs.
 */
final class CatalogTable {
    /** No stage has this name, so the rows share the table of the stages' states, which splits divide by key. */
    private static final String STATE_NAME = "";

    private static final byte STATE_TABLE = 32;
    private static final int MAX_RELEASE_PAGE_BYTES = 256 << 10;

    private CatalogTable() {}

    /** Returns a {@link CommandResult} with the row's value after the update. */
    static byte[] applyUpdate(KeyValueTransaction state, CatalogUpdate update) {
        byte[] rowKey = PartitionLayout.createTextKey(STATE_TABLE, STATE_NAME, update.getKey());
        ByteString value = readValue(state, rowKey);
        if (!update.getNewValue().isEmpty() && value.equals(update.getExpectedValue())) {
            value = update.getNewValue();
            state.put(rowKey, value.toByteArray());
            update.getRemovedReleasesList().forEach(release -> state.delete(createReleaseKey(rowKey, release)));
        }
        if (!value.isEmpty()) {
            update.getAddedReleasesList()
                    .forEach(release -> state.put(createReleaseKey(rowKey, release), release.toByteArray()));
        }
        return encodeResult(CatalogRow.newBuilder().setValue(value));
    }

    /** Returns a {@link CommandResult} with the row's value and, if {@code includesReleases}, its first releases. */
    static byte[] readRow(KeyValueReader state, String key, boolean includesReleases) {
        byte[] rowKey = PartitionLayout.createTextKey(STATE_TABLE, STATE_NAME, key);
        CatalogRow.Builder row = CatalogRow.newBuilder()
                .setValue(readValue(state, rowKey))
                .setRestoreEpochMicros(PartitionLayout.readNumber(state, PartitionLayout.RESTORE_TIME_KEY));
        if (includesReleases) {
            byte[] endKey = rowKey.clone();
            endKey[endKey.length - 1]++; // UTF-8 has no byte 0xFF.
            AtomicLong sizeBytes = new AtomicLong();
            state.scan(Arrays.copyOf(rowKey, rowKey.length + 1), endKey, (_, release) -> {
                row.addReleases(ByteString.copyFrom(release))
                        .setHasMoreReleases(sizeBytes.addAndGet(release.length) >= MAX_RELEASE_PAGE_BYTES);
                return !row.getHasMoreReleases();
            });
        }
        return encodeResult(row);
    }

    private static ByteString readValue(KeyValueReader state, byte[] rowKey) {
        byte[] value = state.get(rowKey);
        return value == null ? ByteString.EMPTY : ByteString.copyFrom(value);
    }

    private static byte[] createReleaseKey(byte[] rowKey, ByteString release) {
        return ByteString.copyFrom(rowKey).concat(release).toByteArray();
    }

    private static byte[] encodeResult(CatalogRow.Builder row) {
        return CommandResult.newBuilder()
                .setResult(row.build().toByteString())
                .build()
                .toByteArray();
    }
}
