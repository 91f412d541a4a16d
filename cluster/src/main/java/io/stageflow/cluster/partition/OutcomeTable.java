package io.stageflow.cluster.partition;

import io.stageflow.cluster.graph.proto.OutcomeId;
import io.stageflow.cluster.graph.proto.RequestTracking;
import io.stageflow.cluster.graph.proto.StoredOutcome;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The outcomes of a partition's tracked requests, by key and token, and an index of their expiry times. */
final class OutcomeTable {
    private static final byte OUTCOME_TABLE = 37;
    private static final byte EXPIRY_TABLE = 38;

    /** No outcome expires before this time, so a scan need not pass deleted entries. */
    private static final byte[] EXPIRY_CURSOR_KEY = {39};

    private static final int EXPIRY_PREFIX_BYTES = 1 + Long.BYTES;
    private static final int MAX_EXPIRED_COUNT = 64;
    private static final long MIN_SCANNED_MILLIS = 1000;

    private OutcomeTable() {}

    static byte @Nullable [] readOutcome(KeyValueReader state, String key, String token) {
        return state.get(PartitionLayout.createTextKey(OUTCOME_TABLE, key, token));
    }

    static void addOutcome(KeyValueTransaction state, String key, RequestTracking tracking, String requestId) {
        byte[] outcomeKey = PartitionLayout.createTextKey(OUTCOME_TABLE, key, tracking.getToken());
        state.put(
                outcomeKey,
                StoredOutcome.newBuilder()
                        .setRequestId(requestId)
                        .setContentHash(tracking.getContentHash())
                        .build()
                        .toByteArray());
        long expiryMillis = getExpiryMillis(tracking);
        state.put(createExpiryKey(expiryMillis, outcomeKey), new byte[0]);
        if (expiryMillis < PartitionLayout.readNumber(state, EXPIRY_CURSOR_KEY)) {
            PartitionLayout.writeNumber(state, EXPIRY_CURSOR_KEY, expiryMillis);
        }
        deleteExpiredOutcomes(state, tracking.getEpochMillis());
    }

    static OutcomeId createId(String key, RequestTracking tracking) {
        return OutcomeId.newBuilder()
                .setKey(key)
                .setToken(tracking.getToken())
                .setExpiryMillis(getExpiryMillis(tracking))
                .build();
    }

    /** Deletes the outcome of {@code requestId}, and its expiry entry, which would delete a later one early. */
    static void deleteOutcome(KeyValueTransaction state, OutcomeId id, String requestId) {
        byte[] outcomeKey = PartitionLayout.createTextKey(OUTCOME_TABLE, id.getKey(), id.getToken());
        StoredOutcome outcome = Codec.decodeTrusted(StoredOutcome::parseFrom, state.get(outcomeKey));
        if (outcome.getRequestId().equals(requestId)) {
            state.delete(outcomeKey);
            state.delete(createExpiryKey(id.getExpiryMillis(), outcomeKey));
        }
    }

    /** Changes an outcome, unless it has expired or has its result. */
    static void updateOutcome(
            KeyValueTransaction state, String key, String token, UnaryOperator<StoredOutcome.Builder> update) {
        StoredOutcome outcome = Codec.decodeTrusted(StoredOutcome::parseFrom, readOutcome(state, key, token));
        if (!outcome.getRequestId().isEmpty() && !outcome.hasResult()) {
            state.put(
                    PartitionLayout.createTextKey(OUTCOME_TABLE, key, token),
                    update.apply(outcome.toBuilder()).build().toByteArray());
        }
    }

    private static void deleteExpiredOutcomes(KeyValueTransaction state, long nowMillis) {
        long cursorMillis = PartitionLayout.readNumber(state, EXPIRY_CURSOR_KEY);
        if (nowMillis - cursorMillis < MIN_SCANNED_MILLIS) {
            return;
        }
        List<byte[]> expiryKeys = new ArrayList<>();
        state.scan(
                createExpiryKey(cursorMillis, new byte[0]),
                createExpiryKey(nowMillis, new byte[0]),
                (expiryKey, _) -> expiryKeys.add(expiryKey) && expiryKeys.size() < MAX_EXPIRED_COUNT);
        for (byte[] expiryKey : expiryKeys) {
            state.delete(expiryKey);
            state.delete(Arrays.copyOfRange(expiryKey, EXPIRY_PREFIX_BYTES, expiryKey.length));
        }
        PartitionLayout.writeNumber(
                state,
                EXPIRY_CURSOR_KEY,
                expiryKeys.size() < MAX_EXPIRED_COUNT
                        ? nowMillis
                        : ByteBuffer.wrap(expiryKeys.getLast()).getLong(1));
    }

    private static long getExpiryMillis(RequestTracking tracking) {
        return tracking.getEpochMillis() + tracking.getRetentionMillis();
    }

    private static byte[] createExpiryKey(long expiryMillis, byte[] outcomeKey) {
        return ByteBuffer.allocate(EXPIRY_PREFIX_BYTES + outcomeKey.length)
                .put(EXPIRY_TABLE)
                .putLong(expiryMillis)
                .put(outcomeKey)
                .array();
    }
}
