package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.StageVersion;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Compares this node's keyed stages with the versions that are in effect in a partition (I14). */
final class StageVersions {
    final GraphVersion ownVersion;

    /** {@link #ownVersion} with the {@link FieldFingerprint} of each stage, which may be specific to this node. */
    final GraphVersion ownVersionWithFields;

    private final Graph<?> graph;
    private final GraphVersion unrecordedVersion;

    StageVersions(Graph<?> graph) {
        this.graph = graph;
        ownVersion = GraphVersion.newBuilder()
                .addAllStages(graph.keyedVertices().stream()
                        .map(StageVersions::describeStage)
                        .toList())
                .build();
        ownVersionWithFields = GraphVersion.newBuilder()
                .addAllStages(graph.keyedVertices().stream()
                        .map(vertex -> findStage(ownVersion, vertex.name()).toBuilder()
                                .setFieldFingerprint(FieldFingerprint.computeFingerprint(vertex.stage()))
                                .build())
                        .toList())
                .build();
        unrecordedVersion = GraphVersion.newBuilder()
                .addStages(ownVersion.getStages(0).toBuilder().setNumber(1))
                .build();
    }

    /**
     * Returns the stages in effect. Operations that precede the first record belong to version 1 of the first stage.
     */
    GraphVersion readVersion(KeyValueReader state) {
        GraphVersion recorded = readRecordedVersion(state);
        return recorded.getStagesCount() == 0 ? unrecordedVersion : recorded;
    }

    static GraphVersion readRecordedVersion(KeyValueReader state) {
        return Codec.decodeTrusted(GraphVersion::parseFrom, state.get(PartitionLayout.STAGE_VERSION_KEY));
    }

    /** Returns the entry of {@code stageName}, or one with the number 0. */
    static StageVersion findStage(GraphVersion version, String stageName) {
        for (StageVersion stage : version.getStagesList()) {
            if (stage.getStageName().equals(stageName)) {
                return stage;
            }
        }
        return StageVersion.getDefaultInstance();
    }

    /** Whether this node has a stage, or a version of one, that is not in effect. */
    boolean isOutdated(KeyValueReader state) {
        return isOlder(readVersion(state), ownVersion);
    }

    /** Whether {@code other} has a stage, or a version of one, that {@code version} lacks. */
    static boolean isOlder(GraphVersion version, GraphVersion other) {
        return other.getStagesList().stream()
                .anyMatch(stage -> findStage(version, stage.getStageName()).getNumber() < stage.getNumber());
    }

    /** Whether a stage of this node has a {@link FieldFingerprint}, and the partition has recorded none for it. */
    boolean lacksFieldFingerprint(KeyValueReader state) {
        return ownVersionWithFields.getStagesList().stream()
                .anyMatch(own -> own.getFieldFingerprint() != 0
                        && findStage(readVersion(state), own.getStageName()).getFieldFingerprint() == 0);
    }

    /** Returns the stages in effect, if this node can apply operations with them. */
    GraphVersion requireApplicableVersion(int partitionId, KeyValueReader state) {
        GraphVersion version = readVersion(state);
        for (StageVersion stage : version.getStagesList()) {
            if (stage.getNumber() < getOldestNumber(stage)) {
                throw createRefusal(
                        partitionId,
                        stage,
                        "this code implements only versions from %d. Return %d from getOldestVersion(), and keep the old results while getStageVersion() is %<d"
                                .formatted(getOldestNumber(stage), stage.getNumber()));
            }
        }
        return version;
    }

    /** Throws unless this node's code implements the recorded versions, if there are any. */
    void checkRecordedVersion(int partitionId, KeyValueReader state) {
        GraphVersion recorded = readRecordedVersion(state);
        if (recorded.getStagesCount() > 0) {
            recorded.getStagesList().forEach(stage -> checkDeclared(partitionId, stage));
            requireApplicableVersion(partitionId, state);
        }
    }

    /** Returns the versions with which a partition starts: the oldest among its members that this node implements. */
    GraphVersion selectInitialVersion(Stream<GraphVersion> memberVersions) {
        return Stream.concat(Stream.of(ownVersion), memberVersions)
                .filter(version -> version.getStagesCount() > 0
                        && version.getStagesList().stream().allMatch(this::isImplemented))
                .min(Comparator.comparingLong(version -> version.getStagesList().stream()
                        .mapToLong(StageVersion::getNumber)
                        .sum()))
                .orElseThrow();
    }

    /**
     * Records the new stages, higher numbers and first field fingerprints of {@code version}. An initial one counts
     * only as the first record.
     */
    void recordVersion(int partitionId, KeyValueTransaction state, GraphVersion version, boolean isInitial) {
        GraphVersion recorded = readRecordedVersion(state);
        if (isInitial && recorded.getStagesCount() > 0) {
            return;
        }
        Map<String, StageVersion> stages = new LinkedHashMap<>();
        recorded.getStagesList().forEach(stage -> stages.put(stage.getStageName(), stage));
        for (StageVersion stage : version.getStagesList()) {
            StageVersion current = findStage(recorded, stage.getStageName());
            boolean addsFields = stage.getNumber() == current.getNumber()
                    && current.getFieldFingerprint() == 0
                    && stage.getFieldFingerprint() != 0;
            if (stage.getNumber() > current.getNumber() || addsFields) {
                checkDeclared(partitionId, stage);
                stages.put(stage.getStageName(), stage);
            }
        }
        state.put(
                PartitionLayout.STAGE_VERSION_KEY,
                recorded.toBuilder()
                        .clearStages()
                        .addAllStages(stages.values())
                        .build()
                        .toByteArray());
    }

    /**
     * Throws if newer code may have changed the results of a version in effect. With those versions' own code, the
     * cause is nondeterminism, and a refusal would leave no code with which the node starts.
     */
    void checkChangedResults(int partitionId, KeyValueReader state) {
        for (StageVersion stage : readVersion(state).getStagesList()) {
            if (stage.getNumber() != findStage(ownVersion, stage.getStageName()).getNumber()) {
                throw createRefusal(
                        partitionId,
                        stage,
                        "this code changes the results of items that were applied with it. Keep the old results while getStageVersion() is "
                                + stage.getNumber());
            }
        }
    }

    private static StageVersion describeStage(Graph.KeyedVertex<?> vertex) {
        int oldestNumber = vertex.stage().getOldestVersion();
        int number = vertex.stage().getVersion();
        if (oldestNumber < 1 || oldestNumber > number) {
            throw new IncompatibleCodeException("stage=%s needs 1 <= getOldestVersion()=%d <= getVersion()=%d"
                    .formatted(vertex.name(), oldestNumber, number));
        }
        return StageVersion.newBuilder()
                .setNumber(number)
                .setFingerprint(CodeFingerprint.computeFingerprint(vertex))
                .setStageName(vertex.name())
                .setStateName(vertex.stateName())
                .build();
    }

    private boolean isImplemented(StageVersion stage) {
        return stage.getNumber() <= findStage(ownVersion, stage.getStageName()).getNumber()
                && stage.getNumber() >= getOldestNumber(stage);
    }

    private int getOldestNumber(StageVersion stage) {
        return graph.getKeyedVertex(stage.getStageName()).stage().getOldestVersion();
    }

    private void checkDeclared(int partitionId, StageVersion stage) {
        StageVersion own = findStage(ownVersionWithFields, stage.getStageName());
        if (own.getNumber() == 0) {
            throw createRefusal(
                    partitionId,
                    stage,
                    "this graph has no keyed stage of that name. Restore it, or install the newer application");
        }
        if (!own.getStateName().equals(stage.getStateName())) {
            throw createRefusal(
                    partitionId,
                    stage,
                    "this graph gives it the state of stage=%s instead of stage=%s"
                            .formatted(own.getStateName(), stage.getStateName()));
        }
        if (stage.getNumber() > own.getNumber()) {
            throw createRefusal(
                    partitionId,
                    stage,
                    "this code has version=%d. Install the newer application".formatted(own.getNumber()));
        }
        if (stage.getNumber() == own.getNumber() && stage.getFingerprint() != own.getFingerprint()) {
            throw createRefusal(
                    partitionId,
                    stage,
                    "its code or parameters have changed. Restore them, or return %d from getVersion()"
                            .formatted(stage.getNumber() + 1));
        }
        if (stage.getNumber() == own.getNumber()
                && stage.getFieldFingerprint() != 0
                && stage.getFieldFingerprint() != own.getFieldFingerprint()) {
            throw createRefusal(
                    partitionId,
                    stage,
                    "the values of its fields have changed. Restore the settings, or return %d from getVersion()"
                            .formatted(stage.getNumber() + 1));
        }
    }

    private static IncompatibleCodeException createRefusal(int partitionId, StageVersion stage, String reason) {
        return new IncompatibleCodeException("partitionId=%d runs version=%d of stage=%s, but %s"
                .formatted(partitionId, stage.getNumber(), stage.getStageName(), reason));
    }
}
