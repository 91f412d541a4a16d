package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.DELETING_FLOOR_TABLE;
import static io.stageflow.cluster.partition.PartitionLayout.FLOOR_TABLE;
import static io.stageflow.cluster.partition.PartitionLayout.createFloorKey;
import static io.stageflow.cluster.partition.PartitionLayout.createStreamKey;
import static io.stageflow.cluster.partition.PartitionLayout.readNumber;

import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** For each writer, the epoch below which a partition takes nothing from its streams (I10). */
final class StreamFloors {
    private StreamFloors() {}

    static boolean isClosed(KeyValueReader state, StreamKey stream) {
        return stream.getEpoch() < readNumber(state, createFloorKey(FLOOR_TABLE, stream.getNodeId()))
                || !hasAppliedSequences(state, stream);
    }

    /** Whether the partition still knows which sequences of the stream it has applied. */
    static boolean hasAppliedSequences(KeyValueReader state, StreamKey stream) {
        return stream.getEpoch() >= readNumber(state, createFloorKey(DELETING_FLOOR_TABLE, stream.getNodeId()));
    }

    /** Deletes the command results of the closed streams. */
    static void raiseFloor(KeyValueTransaction state, StreamKey floor) {
        storeFloor(state, FLOOR_TABLE, floor, PartitionLayout::isCommandKey);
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
            List<byte[]> entryKeys = new ArrayList<>();
            state.scan(
                    createStreamKey(storedFloor, (byte) 0),
                    createStreamKey(floor, (byte) 0),
                    (entryKey, _) -> entryKeys.add(entryKey));
            entryKeys.stream().filter(isObsolete).forEach(state::delete);
        }
    }
}
