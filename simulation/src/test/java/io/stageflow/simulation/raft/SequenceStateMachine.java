package io.stageflow.simulation.raft;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.raft.GroupStateMachine;
import io.stageflow.cluster.raft.GroupTransaction;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each distinct operation id the next sequence number, and stores the operation. A query returns the last number.
 */
final class SequenceStateMachine implements GroupStateMachine {
    private static final byte[] LAST_SEQUENCE_KEY = {};
    private static final byte[] LOSS_KEY = {(byte) 0xFF};
    private static final byte[] LOST_MAJORITY_KEY = {(byte) 0xFF, 0};
    private static final byte[] TERM_OPERATION = {0};

    private final Runnable onApply;
    private final boolean hasChecksum;

    SequenceStateMachine(Runnable onApply, boolean hasChecksum) {
        this.hasChecksum = hasChecksum;
        this.onApply = onApply;
    }

    static byte[] encodeNumber(long number, int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).putLong(number).array();
    }

    static long decodeNumber(byte[] value) {
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    static long findSequence(KeyValueReader state, long operationId) {
        return decodeNumber(state.get(encodeNumber(operationId, Long.BYTES)));
    }

    static boolean hasPossibleLoss(KeyValueReader state) {
        return state.get(LOSS_KEY) != null;
    }

    static boolean hasLostMajority(KeyValueReader state) {
        return state.get(LOST_MAJORITY_KEY) != null;
    }

    /** A term operation starts the state checksum. */
    @Override
    public byte[] createTermOperation(List<ByteString> memberCodes) {
        return hasChecksum ? TERM_OPERATION : new byte[0];
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    @Override
    public byte[] applyOperation(int groupId, GroupTransaction state, byte[] operation) {
        if (Arrays.equals(operation, TERM_OPERATION)) {
            return new byte[0];
        }
        onApply.run();
        state.allowCopies(() -> ByteString.EMPTY);
        long sequence = findSequence(state, decodeNumber(operation));
        if (sequence == 0) {
            sequence = decodeNumber(state.get(LAST_SEQUENCE_KEY)) + 1;
            state.put(LAST_SEQUENCE_KEY, encodeNumber(sequence, Long.BYTES));
            // The toggled entries precede all operations, so a state transfer must forward their deletion.
            byte[] toggledKey = new byte[1 + (int) (sequence % 7)];
            if (state.get(toggledKey) == null) {
                state.put(toggledKey, toggledKey);
            } else {
                state.delete(toggledKey);
            }
            state.put(Arrays.copyOf(operation, Long.BYTES), encodeNumber(sequence, operation.length));
        }
        return encodeNumber(sequence, Long.BYTES);
    }

    @Override
    public byte @Nullable [] findAlternativeQuery(int groupId, KeyValueReader state, byte[] operation) {
        return operation.length == 0 ? operation : null;
    }

    @Override
    public byte[] runQuery(int groupId, KeyValueReader state, byte[] query) {
        return encodeNumber(decodeNumber(state.get(LAST_SEQUENCE_KEY)), Long.BYTES);
    }

    @Override
    public void applyPossibleLoss(int groupId, KeyValueTransaction state, boolean hasLostMajority) {
        state.put(LOSS_KEY, LOSS_KEY);
        if (hasLostMajority) {
            state.put(LOST_MAJORITY_KEY, LOST_MAJORITY_KEY);
        }
    }
}
