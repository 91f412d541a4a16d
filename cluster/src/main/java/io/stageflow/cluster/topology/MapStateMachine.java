package io.stageflow.cluster.topology;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.raft.GroupStateMachine;
import io.stageflow.cluster.raft.GroupTransaction;
import io.stageflow.core.graph.KeyValueReader;
import java.util.Objects;

/**
 * The state machine of the map group: a register that takes a {@link MapRecord} only if its epoch is higher than the
 * stored one, and always returns the stored map.
 *
 * <p>A proposer derives epoch {@code e + 1} from the committed epoch {@code e}, so this is an idempotent
 * compare-and-set. A group that lost its state accepts the next proposal, which restores it.
 */
public final class MapStateMachine implements GroupStateMachine {
    private static final byte[] MAP_KEY = {'m'};

    @Override
    public byte[] applyOperation(int groupId, GroupTransaction state, byte[] operation) {
        byte[] storedMap = state.get(MAP_KEY);
        if (storedMap != null
                && parseRecord(storedMap).getEpoch() >= parseRecord(operation).getEpoch()) {
            return storedMap;
        }
        state.put(MAP_KEY, operation);
        return operation;
    }

    /** Returns the stored map, which has epoch 0 before the first change. */
    @Override
    public byte[] runQuery(int groupId, KeyValueReader state, byte[] query) {
        return Objects.requireNonNullElse(state.get(MAP_KEY), new byte[0]);
    }

    static MapRecord parseRecord(byte[] encodedMap) {
        try {
            return MapRecord.parseFrom(encodedMap);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("The map group holds a malformed map", exception);
        }
    }
}
