package io.stageflow.cluster.keyed;

import static io.stageflow.cluster.keyed.PartitionLayout.createCommandKey;
import static io.stageflow.cluster.keyed.PartitionLayout.createFloorKey;
import static io.stageflow.cluster.keyed.PartitionLayout.createStreamKey;
import static io.stageflow.cluster.keyed.PartitionLayout.readNumber;
import static io.stageflow.cluster.keyed.PartitionLayout.writeNumber;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.keyed.proto.AppliedSequences;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.BatchOutcomes;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.CompletedReleases;
import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.KeyedCommand;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.MergedBatches;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.ReplayEnd;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.raft.GroupStateMachine;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.util.SequenceSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs a keyed stage in a partition, and makes every operation idempotent. Owned by the event loop. */
public final class KeyedStateMachine<I> implements GroupStateMachine {
    private static final byte[] NO_RESULT = {};

    private final Graph.KeyedVertex<I> vertex;
    private Consumer<String> changeListener = _ -> {};
    private long appliedCount;
    private long duplicateCount;

    public KeyedStateMachine(Graph.KeyedVertex<I> vertex, Metrics metrics) {
        this.vertex = vertex;
        metrics.registerCounter(
                "keyed_applied_items", "Deliveries applied by the replicas on this node", () -> (double) appliedCount);
        metrics.registerCounter(
                "keyed_duplicate_items", "Repeated deliveries that the replicas on this node ignored", () ->
                        (double) duplicateCount);
    }

    /**
     * Sets the receiver of the keys that an operation may have changed. It is called before the operation is written.
     */
    void setChangeListener(Consumer<String> changeListener) {
        this.changeListener = changeListener;
    }

    @Override
    public byte[] applyOperation(int groupId, KeyValueTransaction state, byte[] encodedOperation) {
        PartitionOperation operation = Codec.decodeTrusted(PartitionOperation::parseFrom, encodedOperation);
        return switch (operation.getKindCase()) {
            case DELIVERIES -> applyBatches(state, operation.getDeliveries());
            case COMMAND -> applyCommand(state, operation.getCommand());
            case COMPLETED_RELEASES -> removeReleases(state, operation.getCompletedReleases());
            case REPLAY_END -> endReplay(state, operation.getReplayEnd());
            case KIND_NOT_SET ->
                throw new IllegalStateException("groupId=" + groupId + " committed an operation of a newer version");
        };
    }

    @Override
    public byte[] runQuery(int groupId, KeyValueReader state, byte[] encodedQuery) {
        KeyedQuery query = Codec.decodeTrusted(KeyedQuery::parseFrom, encodedQuery);
        return query.hasKey() && getReplayId(state) == 0
                ? CommandResult.newBuilder()
                        .setResult(UnsafeByteOperations.unsafeWrap(runStageQuery(state, query)))
                        .build()
                        .toByteArray()
                : NO_RESULT;
    }

    /** Starts a replay. Until it ends, the partition rejects ordinary deliveries, commands and queries. */
    @Override
    public void applyPossibleLoss(int groupId, KeyValueTransaction state, boolean hasLostMajority) {
        if (getReplayId(state) == 0) {
            writeNumber(
                    state, PartitionLayout.REPLAY_COUNT_KEY, readNumber(state, PartitionLayout.REPLAY_COUNT_KEY) + 1);
        }
        if (hasLostMajority) {
            writeNumber(state, PartitionLayout.CONFIRMED_LOSS_KEY, 1);
        }
        long generation = PartitionLayout.readOutputGeneration(state) + 1;
        writeNumber(state, PartitionLayout.OUTPUT_GENERATION_KEY, generation);
        writeNumber(state, PartitionLayout.REPLAY_ID_KEY, generation);
    }

    byte[] runStageQuery(KeyValueReader state, KeyedQuery query) {
        return vertex.stage()
                .runQuery(
                        new PrefixedView(state, query.getKey()),
                        query.getQuery().toByteArray());
    }

    /** Returns the id of the replay in progress, or 0. */
    static long getReplayId(KeyValueReader state) {
        return readNumber(state, PartitionLayout.REPLAY_ID_KEY);
    }

    static SequenceSet readAppliedSequences(KeyValueReader state, StreamKey stream) {
        return SequenceSet.fromDeltas(Codec.decodeTrusted(
                        AppliedSequences::parseFrom,
                        state.get(createStreamKey(stream, PartitionLayout.APPLIED_SEQUENCES)))
                .getDeltasList());
    }

    private static byte[] endReplay(KeyValueTransaction state, ReplayEnd end) {
        if (end.getReplayId() == getReplayId(state)) {
            state.delete(PartitionLayout.REPLAY_ID_KEY);
            long generation = Math.max(end.getReplayId(), end.getMinLossGeneration());
            writeNumber(state, PartitionLayout.OUTPUT_GENERATION_KEY, generation);
            if (!end.getRequiresConfirmedLoss() || readNumber(state, PartitionLayout.CONFIRMED_LOSS_KEY) != 0) {
                state.delete(PartitionLayout.CONFIRMED_LOSS_KEY);
                writeNumber(state, PartitionLayout.LOSS_GENERATION_KEY, generation);
            }
        }
        return NO_RESULT;
    }

    private byte[] applyBatches(KeyValueTransaction state, MergedBatches merged) {
        long replayId = getReplayId(state);
        StageTransaction transaction = new StageTransaction(state);
        BatchOutcomes.Builder outcomes = BatchOutcomes.newBuilder();
        for (ByteString encodedBatch : merged.getBatchesList()) {
            DeliveryBatch batch = Codec.decodeTrusted(DeliveryBatch::parseFrom, encodedBatch.toByteArray());
            outcomes.addOutcomes(
                    batch.getReplayId() == replayId
                            ? applyBatch(state, transaction, batch)
                            : BatchOutcome.BATCH_REJECTED);
        }
        transaction.flushOutputs();
        return outcomes.build().toByteArray();
    }

    private BatchOutcome applyBatch(KeyValueTransaction state, StageTransaction transaction, DeliveryBatch batch) {
        boolean hasDuplicates = false;
        Map<StreamKey, SequenceSet> appliedByStream = new LinkedHashMap<>();
        Function<StreamKey, SequenceSet> loader = stream -> readAppliedSequences(state, stream);
        for (StreamDeliveries deliveries : batch.getStreamsList()) {
            if (isClosed(state, deliveries.getStream())) {
                hasDuplicates = true;
                continue;
            }
            SequenceSet applied = appliedByStream.computeIfAbsent(deliveries.getStream(), loader);
            if (deliveries.getUnrelatedDeltasCount() > 0) {
                applied.addAll(SequenceSet.fromDeltas(deliveries.getUnrelatedDeltasList()));
            }
            if (deliveries.getMissingDeltasCount() > 0) {
                LostItemFinder.storeGaps(state, deliveries);
            }
            for (DeliveryRecord record : deliveries.getRecordsList()) {
                if (applied.contains(record.getSequence())) {
                    duplicateCount++;
                    hasDuplicates = true;
                } else {
                    if (batch.getWereFinished()) {
                        writeNumber(state, PartitionLayout.CONFIRMED_LOSS_KEY, 1);
                    }
                    applied.add(record.getSequence());
                    applyRecord(transaction, record);
                }
            }
        }
        appliedByStream.forEach((stream, applied) -> {
            if (stream.equals(batch.getWatermarkStream())) {
                applied.addRange(0, batch.getWatermark());
            }
            state.put(
                    createStreamKey(stream, PartitionLayout.APPLIED_SEQUENCES),
                    AppliedSequences.newBuilder()
                            .addAllDeltas(applied.toDeltas())
                            .build()
                            .toByteArray());
        });
        batch.getFloorsList().forEach(floor -> raiseFloor(state, floor));
        return hasDuplicates ? BatchOutcome.BATCH_APPLIED_WITH_DUPLICATES : BatchOutcome.BATCH_APPLIED;
    }

    private void applyRecord(StageTransaction transaction, DeliveryRecord record) {
        I item = Codec.decodeTrusted(
                vertex.inputCodec()::decode, record.getItem().toByteArray());
        BodyReference body = new BodyReference(record.getBodyReference().toByteArray());
        for (String key : record.getKeysList()) {
            vertex.stage().applyItem(transaction.openKey(key), item, body);
            changeListener.accept(key);
            appliedCount++;
        }
    }

    private byte[] applyCommand(KeyValueTransaction state, KeyedCommand command) {
        StreamKey stream = command.getStream();
        byte[] lowestPendingKey = createStreamKey(stream, PartitionLayout.LOWEST_PENDING_COMMAND);
        long lowestPendingId = readNumber(state, lowestPendingKey);
        if (isClosed(state, stream) || command.getCommandId() < lowestPendingId || getReplayId(state) != 0) {
            return NO_RESULT;
        }
        byte[] resultKey = createCommandKey(stream, command.getCommandId());
        byte[] storedResult = state.get(resultKey);
        if (storedResult != null) {
            return storedResult;
        }
        if (command.getLowestPendingId() > lowestPendingId) {
            PartitionLayout.deleteRange(
                    state,
                    createCommandKey(stream, lowestPendingId),
                    createCommandKey(stream, command.getLowestPendingId()));
            writeNumber(state, lowestPendingKey, command.getLowestPendingId());
        }
        StageTransaction transaction = new StageTransaction(state);
        byte[] stageResult = vertex.stage()
                .applyCommand(
                        transaction.openKey(command.getKey()),
                        command.getCommand().toByteArray());
        transaction.flushOutputs();
        changeListener.accept(command.getKey());
        byte[] result = CommandResult.newBuilder()
                .setResult(ByteString.copyFrom(stageResult))
                .build()
                .toByteArray();
        state.put(resultKey, result);
        return result;
    }

    private static byte[] removeReleases(KeyValueTransaction state, CompletedReleases releases) {
        releases.getReleaseIdsList().forEach(releaseId -> state.delete(PartitionLayout.createReleaseKey(releaseId)));
        return NO_RESULT;
    }

    private static void raiseFloor(KeyValueTransaction state, StreamKey floor) {
        byte[] floorKey = createFloorKey(floor.getNodeId());
        long storedEpoch = readNumber(state, floorKey);
        if (floor.getEpoch() > storedEpoch) {
            writeNumber(state, floorKey, floor.getEpoch());
            StreamKey storedFloor = floor.toBuilder().setEpoch(storedEpoch).build();
            PartitionLayout.deleteRange(
                    state, createStreamKey(storedFloor, (byte) 0), createStreamKey(floor, (byte) 0));
        }
    }

    static boolean isClosed(KeyValueReader state, StreamKey stream) {
        return stream.getEpoch() < readNumber(state, createFloorKey(stream.getNodeId()));
    }
}
