package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.DELETING_FLOOR_TABLE;
import static io.stageflow.cluster.partition.PartitionLayout.FLOOR_TABLE;
import static io.stageflow.cluster.partition.PartitionLayout.createFloorKey;
import static io.stageflow.cluster.partition.PartitionLayout.createStreamKey;
import static io.stageflow.cluster.partition.PartitionLayout.readNumber;

import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The streams from which a partition takes nothing (I10). A floor closes all lower ordered epochs of its writer. A
 * later process can have a lower unordered epoch, so a floor above such an epoch closes only the stream directly below
 * it.
 */
final class StreamFloors {
    private StreamFloors() {}

    static boolean isClosed(KeyValueReader state, StreamKey stream) {
        if (StreamId.isUnordered(stream.getEpoch())) {
            return state.get(createClosedStreamKey(stream)) != null;
        }
        return stream.getEpoch() < readNumber(state, createFloorKey(FLOOR_TABLE, stream.getNodeId()))
                || !hasAppliedSequences(state, stream);
    }

    /** Whether the partition still knows which sequences of the stream it has applied. */
    static boolean hasAppliedSequences(KeyValueReader state, StreamKey stream) {
        return stream.getEpoch() >= readNumber(state, createFloorKey(DELETING_FLOOR_TABLE, stream.getNodeId()));
    }

    /** Deletes the command results of the closed streams. */
    static void raiseFloor(KeyValueTransaction state, StreamKey floor) {
        StreamKey stream = floor.toBuilder().setEpoch(floor.getEpoch() - 1).build();
        if (!StreamId.isUnordered(stream.getEpoch())) {
            storeFloor(state, FLOOR_TABLE, floor, PartitionLayout::isCommandKey);
        } else if (!isClosed(state, stream)) {
            state.put(createClosedStreamKey(stream), new byte[] {1});
            deleteEntries(state, stream, floor, PartitionLayout::isCommandKey);
        }
    }

    /** Applies a floor of release 0.1.0. */
    static void raiseDeletingFloor(KeyValueTransaction state, StreamKey floor) {
        storeFloor(state, DELETING_FLOOR_TABLE, floor, _ -> true);
    }

    private static void storeFloor(
            KeyValueTransaction state, byte table, StreamKey floor, Predicate<byte[]> isObsolete) {
        byte[] floorKey = createFloorKey(table, floor.getNodeId());
        StreamKey storedFloor =
                floor.toBuilder().setEpoch(readNumber(state, floorKey)).build();
        if (floor.getEpoch() > storedFloor.getEpoch()) {
            PartitionLayout.writeNumber(state, floorKey, floor.getEpoch());
            deleteEntries(state, storedFloor, floor, isObsolete);
        }
    }

    private static void deleteEntries(
            KeyValueTransaction state, StreamKey start, StreamKey end, Predicate<byte[]> isObsolete) {
        List<byte[]> entryKeys = new ArrayList<>();
        state.scan(
                createStreamKey(start, (byte) 0),
                createStreamKey(end, (byte) 0),
                (entryKey, _) -> entryKeys.add(entryKey));
        entryKeys.stream().filter(isObsolete).forEach(state::delete);
    }

    private static byte[] createClosedStreamKey(StreamKey stream) {
        return ByteBuffer.allocate(13)
                .put(createFloorKey(FLOOR_TABLE, stream.getNodeId()))
                .putLong(stream.getEpoch())
                .array();
    }
}
