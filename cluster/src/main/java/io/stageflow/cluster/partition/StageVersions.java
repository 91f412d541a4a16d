package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.StageVersion;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.Comparator;
import java.util.stream.Stream;

/** Compares this node's keyed stage with the version that is in effect in a partition (I14). */
final class StageVersions {
    final StageVersion ownVersion;

    private final String stageName;
    private final int oldestNumber;

    StageVersions(Graph.KeyedVertex<?> vertex) {
        stageName = vertex.name();
        oldestNumber = vertex.stage().getOldestVersion();
        int number = vertex.stage().getVersion();
        if (oldestNumber < 1 || oldestNumber > number) {
            throw new IncompatibleCodeException("stage=%s needs 1 <= getOldestVersion()=%d <= getVersion()=%d"
                    .formatted(stageName, oldestNumber, number));
        }
        ownVersion = StageVersion.newBuilder()
                .setNumber(number)
                .setFingerprint(CodeFingerprint.computeFingerprint(vertex))
                .build();
    }

    /** Returns the version in effect. Operations that precede the first recorded version belong to version 1. */
    static int readNumber(KeyValueReader state) {
        return Math.max(1, readVersion(state).getNumber());
    }

    /** Returns the version in effect, if this node can apply operations with it. */
    int requireApplicableNumber(int partitionId, KeyValueReader state) {
        int number = readNumber(state);
        if (number < oldestNumber) {
            throw createRefusal(
                    partitionId,
                    number,
                    "this code implements only versions from %d. Return %d from getOldestVersion(), and keep the old results while getStageVersion() is %<d"
                            .formatted(oldestNumber, number));
        }
        return number;
    }

    /** Throws unless this node's code implements the recorded version, if there is one. */
    void checkRecordedVersion(int partitionId, KeyValueReader state) {
        if (readVersion(state).getNumber() != 0) {
            requireApplicableNumber(partitionId, state);
            checkDeclared(partitionId, readVersion(state));
        }
    }

    /** Returns the version with which a partition starts, when its members have {@code memberVersions}. */
    StageVersion selectInitialVersion(Stream<StageVersion> memberVersions) {
        return Stream.concat(Stream.of(ownVersion), memberVersions)
                .filter(version -> version.getNumber() >= oldestNumber)
                .min(Comparator.comparingInt(StageVersion::getNumber))
                .orElseThrow();
    }

    /** Records {@code version} if it is the partition's first, or if it is higher and not only an initial one. */
    void recordVersion(int partitionId, KeyValueTransaction state, StageVersion version, boolean isInitial) {
        int recordedNumber = readVersion(state).getNumber();
        if (recordedNumber == 0 || (!isInitial && version.getNumber() > recordedNumber)) {
            checkDeclared(partitionId, version);
            state.put(PartitionLayout.STAGE_VERSION_KEY, version.toByteArray());
        }
    }

    /**
     * Throws if newer code has changed the results of the version in effect. With that version's own code, the cause is
     * nondeterminism, and a refusal would leave no code with which the node starts.
     */
    void checkChangedResults(int partitionId, KeyValueReader state) {
        int number = readNumber(state);
        if (number != ownVersion.getNumber()) {
            throw createRefusal(
                    partitionId,
                    number,
                    "this code changes the results of items that were applied with it. Keep the old results while getStageVersion() is "
                            + number);
        }
    }

    private void checkDeclared(int partitionId, StageVersion version) {
        int number = version.getNumber();
        if (number > ownVersion.getNumber()) {
            throw createRefusal(
                    partitionId,
                    number,
                    "this code has version=%d. Install the newer application".formatted(ownVersion.getNumber()));
        }
        if (number == ownVersion.getNumber() && version.getFingerprint() != ownVersion.getFingerprint()) {
            throw createRefusal(
                    partitionId,
                    number,
                    "its code or parameters have changed. Restore them, or return %d from getVersion()"
                            .formatted(number + 1));
        }
    }

    private static StageVersion readVersion(KeyValueReader state) {
        return Codec.decodeTrusted(StageVersion::parseFrom, state.get(PartitionLayout.STAGE_VERSION_KEY));
    }

    private IncompatibleCodeException createRefusal(int partitionId, int number, String reason) {
        return new IncompatibleCodeException(
                "partitionId=%d runs version=%d of stage=%s, but %s".formatted(partitionId, number, stageName, reason));
    }
}
