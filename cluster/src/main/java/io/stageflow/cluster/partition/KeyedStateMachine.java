package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.createCommandKey;
import static io.stageflow.cluster.partition.PartitionLayout.createStreamKey;
import static io.stageflow.cluster.partition.PartitionLayout.readNumber;
import static io.stageflow.cluster.partition.PartitionLayout.writeNumber;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.graph.proto.ForwardedRecord;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.BatchOutcomes;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.CompletedReleases;
import io.stageflow.cluster.keyed.proto.CopiedEffects;
import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.FeedSwitch;
import io.stageflow.cluster.keyed.proto.ItemIds;
import io.stageflow.cluster.keyed.proto.KeyList;
import io.stageflow.cluster.keyed.proto.KeyedCommand;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.MemberDescription;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.ReplayEnd;
import io.stageflow.cluster.keyed.proto.Restore;
import io.stageflow.cluster.keyed.proto.SplitChunk;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.keyed.proto.UnfinishedRecord;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.raft.GroupStateMachine;
import io.stageflow.cluster.raft.GroupTransaction;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.util.SequenceSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the keyed stages in a partition, and makes every operation idempotent. Its counters and listeners are owned by
 * the event loop.
 */
public final class KeyedStateMachine implements GroupStateMachine {
    private static final byte[] NO_RESULT = {};
    private static final byte[] MISROUTED =
            CommandResult.newBuilder().setIsMisrouted(true).build().toByteArray();

    final StageVersions versions;

    private final Partitioning partitioning;
    private final ItemApplier applier;
    private final boolean isThreadSafe;
    private final int codeFingerprint;
    private @Nullable ClusterVersions clusterVersions;
    private long duplicateCount;
    private volatile long copyEpochMicros;

    /** {@code partitioning} is that of any map of the cluster: results depend only on its root count. */
    public KeyedStateMachine(Graph<?> graph, Partitioning partitioning, Metrics metrics) {
        this.partitioning = partitioning;
        this.versions = new StageVersions(graph);
        this.codeFingerprint = Arrays.hashCode(versions.ownVersion.toByteArray());
        this.isThreadSafe =
                graph.keyedVertices().stream().allMatch(vertex -> vertex.stage().isThreadSafe());
        this.applier = new ItemApplier(
                graph, versions, key -> partitioning.findRangeId(key, partitioning.rootCount()), metrics);
        metrics.registerCounter(
                "keyed_duplicate_items", "Repeated deliveries that the replicas on this node ignored", () ->
                        (double) duplicateCount);
    }

    public void setOutboxListener(OutboxTable.Listener listener) {
        applier.outboxListener = listener;
    }

    /**
     * Sets the receiver of the keys that an operation may have changed. It is called after the operation is written.
     */
    void setChangeListener(Consumer<String> changeListener) {
        applier.changeListener = changeListener;
    }

    /** Returns the stage's result, or no bytes if it throws. */
    byte[] runStageQuery(KeyValueReader state, KeyedQuery query) {
        return applier.runQuery(state, query).getResult().toByteArray();
    }

    void setCopyEpochMicros(long copyEpochMicros) {
        this.copyEpochMicros = copyEpochMicros;
    }

    void setClusterVersions(ClusterVersions clusterVersions) {
        this.clusterVersions = clusterVersions;
    }

    @Override
    public boolean canCreateGroup() {
        return clusterVersions == null || clusterVersions.pollVersions();
    }

    @Override
    public ByteString describeCode() {
        return MemberDescription.newBuilder()
                .setVersion(versions.ownVersion)
                .setCopyEpochMicros(copyEpochMicros)
                .build()
                .toByteString();
    }

    @Override
    public byte[] createTermOperation(List<ByteString> memberCodes) {
        List<MemberDescription> members = Stream.concat(Stream.of(describeCode()), memberCodes.stream())
                .map(code -> Codec.<MemberDescription>decodeTrusted(MemberDescription::parseFrom, code.toByteArray()))
                .toList();
        PartitionOperation.Builder operation = PartitionOperation.newBuilder()
                .setInitialVersion(versions.selectInitialVersion(Stream.concat(
                        members.stream().map(MemberDescription::getVersion),
                        clusterVersions == null ? Stream.empty() : clusterVersions.streamVersions())));
        LongSummaryStatistics copyTimes = members.stream()
                .mapToLong(MemberDescription::getCopyEpochMicros)
                .filter(micros -> micros != 0)
                .distinct()
                .summaryStatistics();
        // Two copies may both lack an operation that only they had acknowledged.
        if (copyTimes.getCount() >= 2) {
            operation.getRestoreBuilder().setEpochMicros(copyTimes.getMax());
        }
        return operation.build().toByteArray();
    }

    @Override
    public void checkState(int groupId, KeyValueReader state) {
        versions.checkRecordedVersion(groupId, state);
    }

    @Override
    public void checkChangedResults(int groupId, KeyValueReader state) {
        versions.checkChangedResults(groupId, state);
    }

    @Override
    public boolean isThreadSafe() {
        return isThreadSafe;
    }

    @Override
    public byte[] applyOperation(int groupId, GroupTransaction state, byte[] encodedOperation) {
        PartitionOperation operation = Codec.decodeTrusted(PartitionOperation::parseFrom, encodedOperation);
        if (operation.hasRestore()) {
            applyRestore(groupId, state, operation.getRestore());
        }
        KeyRange range = readRange(groupId, state);
        byte[] result = applyInRange(range, state, operation);
        if (SplitParent.isLogging(state)) {
            SplitParent.logWrites(state, range);
        }
        return result;
    }

    KeyRange readRange(int partitionId, KeyValueReader state) {
        return KeyRange.readRange(partitioning, partitionId, state);
    }

    private byte[] applyInRange(KeyRange range, GroupTransaction state, PartitionOperation operation) {
        int groupId = range.partitionId();
        return switch (operation.getKindCase()) {
            case SPLIT_STEP ->
                SplitParent.applyStep(state, range, operation.getSplitStep()).toByteArray();
            case SPLIT_CHUNK -> applyChunk(range, state, operation.getSplitChunk());
            case UNFINISHED_RECORD -> releaseIfUnapplied(range, state, operation.getUnfinishedRecord());
            case CATALOG_UPDATE ->
                range.containsKey(operation.getCatalogUpdate().getKey())
                        ? CatalogTable.applyUpdate(state, operation.getCatalogUpdate())
                        : MISROUTED;
            case FEED_SWITCH -> switchFeed(range, state, operation.getFeedSwitch());
            case FEED_EXPIRY -> {
                if (!range.isEmpty()) {
                    ChangeTable.applyExpiry(state, operation.getFeedExpiry());
                }
                yield NO_RESULT;
            }
            case DELIVERIES -> applyBatches(range, state, operation);
            case COMMAND -> applyCommand(range, state, operation);
            case COMPLETED_RELEASES -> removeReleases(state, operation.getCompletedReleases());
            case REPLAY_END -> endReplay(state, operation.getReplayEnd(), operation.getFormatVersion());
            case INITIAL_VERSION -> {
                versions.recordVersion(groupId, state, operation.getInitialVersion(), /* isInitial= */ true);
                yield NO_RESULT;
            }
            case NEXT_VERSION -> {
                versions.recordVersion(groupId, state, operation.getNextVersion(), /* isInitial= */ false);
                yield NO_RESULT;
            }
            case RETRIED_ITEMS ->
                range.isEmpty()
                        ? NO_RESULT
                        : applier.retryItems(openTransaction(groupId, state, operation), operation.getRetriedItems())
                                .toByteArray();
            case OUTBOX_PROGRESS -> {
                OutboxTable.applyProgress(state, operation.getOutboxProgress());
                yield NO_RESULT;
            }
            case DISCARDED_ITEMS ->
                range.isEmpty() ? NO_RESULT : discardItems(groupId, state, operation.getDiscardedItems());
            case KIND_NOT_SET -> {
                if (!operation.hasRestore()) {
                    throw new IllegalStateException(
                            "groupId=" + groupId + " committed an operation of a newer version");
                }
                yield NO_RESULT;
            }
        };
    }

    private static byte[] switchFeed(KeyRange range, KeyValueTransaction state, FeedSwitch feedSwitch) {
        if (feedSwitch.getRangeCount() != range.rangeCount()
                || StageVersions.isOlder(StageVersions.readRecordedVersion(state), feedSwitch.getMinVersion())) {
            return NO_RESULT;
        }
        ChangeTable.switchFeed(state, feedSwitch.getStartId());
        return CommandResult.newBuilder().setResult(ByteString.EMPTY).build().toByteArray();
    }

    private byte[] applyChunk(KeyRange range, KeyValueTransaction state, SplitChunk chunk) {
        int childId = range.partitionId();
        if (range.isEmpty()
                && SplitChild.applyChunk(state, KeyRange.ofChild(partitioning, childId), chunk)
                && chunk.getPrevious().getFollowsPossibleLoss()) {
            applyPossibleLoss(childId, state, chunk.getPrevious().getHasLostMajority());
        }
        versions.checkRecordedVersion(childId, state);
        return NO_RESULT;
    }

    private byte[] releaseIfUnapplied(KeyRange range, GroupTransaction state, UnfinishedRecord record) {
        if (getReplayId(state) != 0 || !range.containsKey(record.getKey())) {
            return NO_RESULT;
        }
        MessageId messageId = MessageId.fromReference(
                new BodyReference(record.getBodyReference().toByteArray()));
        StreamKey stream = PartitionLayout.encodeStreamId(messageId.streamId());
        StreamFloors.raiseFloor(
                state, stream.toBuilder().setEpoch(stream.getEpoch() + 1).build());
        if (StreamFloors.hasAppliedSequences(state, stream)
                && !AppliedSequenceTable.readSequences(state, stream).contains(messageId.sequence())) {
            openTransaction(range.partitionId(), state).addRelease(record.getKey(), record.getBodyReference());
        }
        return CommandResult.newBuilder().setResult(ByteString.EMPTY).build().toByteArray();
    }

    private void applyRestore(int groupId, KeyValueTransaction state, Restore restore) {
        if (restore.getEpochMicros() > readNumber(state, PartitionLayout.RESTORE_TIME_KEY)) {
            writeNumber(state, PartitionLayout.RESTORE_TIME_KEY, restore.getEpochMicros());
            applyPossibleLoss(groupId, state, /* hasLostMajority= */ restore.getIsDeclared());
        }
    }

    @Override
    public byte[] runQuery(int groupId, KeyValueReader state, byte[] encodedQuery) {
        KeyedQuery query = Codec.decodeTrusted(KeyedQuery::parseFrom, encodedQuery);
        KeyRange range = readRange(groupId, state);
        if ((query.hasKey() && !range.containsKey(query.getKey()))
                || (query.hasKeysAfter() && query.getRangeCount() != range.rangeCount())) {
            return query.getOutcomeToken().isEmpty() ? MISROUTED : NO_RESULT;
        }
        if (query.hasCatalogWithReleases()) {
            return CatalogTable.readRow(state, query.getKey(), query.getCatalogWithReleases());
        }
        if (query.hasFeed() && !range.isEmpty() && getReplayId(state) == 0) {
            return CommandResult.newBuilder()
                    .setResult(ChangeTable.readPage(state, query.getFeed()).toByteString())
                    .build()
                    .toByteArray();
        }
        if (query.hasSplitChunk()) {
            return SplitChunkReader.readChunk(state, partitioning, query.getSplitChunk())
                    .toByteArray();
        }
        if (query.hasKeysAfter() && getReplayId(state) == 0) {
            return CommandResult.newBuilder()
                    .setResult(KeyList.newBuilder()
                            .addAllKeys(PartitionLayout.listKeys(
                                    state, query.getKeysAfter().getKeysList()))
                            .build()
                            .toByteString())
                    .build()
                    .toByteArray();
        }
        if (query.hasRetriedItems()) {
            return FailedItemTable.readRetriedItems(state, query.getRetriedItems())
                    .toByteArray();
        }
        if (query.hasFailedItemsFrom()) {
            return FailedItemTable.readPage(state, query.getFailedItemsFrom()).toByteArray();
        }
        if (!query.getOutcomeToken().isEmpty()) {
            return Objects.requireNonNullElse(
                    OutcomeTable.readOutcome(state, query.getKey(), query.getOutcomeToken()), NO_RESULT);
        }
        return query.hasKey() && getReplayId(state) == 0
                ? applier.runQuery(state, query).toByteArray()
                : NO_RESULT;
    }

    @Override
    public byte @Nullable [] findAlternativeQuery(int groupId, KeyValueReader state, byte[] operation) {
        KeyedCommand command =
                Codec.decodeTrusted(PartitionOperation::parseFrom, operation).getCommand();
        if (!command.hasAlternativeQuery()) {
            return null;
        }
        KeyedQuery query = KeyedQuery.newBuilder()
                .setStageName(command.getStageName())
                .setKey(command.getKey())
                .setQuery(command.getAlternativeQuery())
                .build();
        // The repetition of an applied command must get the stored result.
        return applier.needsCommand(state, query) || findStoredResult(state, command) != null
                ? null
                : query.toByteArray();
    }

    /** Starts a replay. Until it ends, the partition rejects ordinary deliveries, commands and queries. */
    @Override
    public void applyPossibleLoss(int groupId, KeyValueTransaction state, boolean hasLostMajority) {
        if (readRange(groupId, state).isEmpty()) {
            SplitChild.recordPossibleLoss(state, hasLostMajority);
            return;
        }
        if (getReplayId(state) == 0) {
            writeNumber(
                    state, PartitionLayout.REPLAY_COUNT_KEY, readNumber(state, PartitionLayout.REPLAY_COUNT_KEY) + 1);
            ChangeTable.recordReplay(state);
        }
        if (hasLostMajority) {
            writeNumber(state, PartitionLayout.CONFIRMED_LOSS_KEY, 1);
        }
        long generation = PartitionLayout.readOutputGeneration(state) + 1;
        writeNumber(state, PartitionLayout.OUTPUT_GENERATION_KEY, generation);
        writeNumber(state, PartitionLayout.REPLAY_ID_KEY, generation);
    }

    private StageTransaction openTransaction(int groupId, GroupTransaction state) {
        StageTransaction transaction =
                new StageTransaction(groupId, state, versions.requireApplicableVersion(groupId, state));
        addEffects(state, transaction.effects);
        return transaction;
    }

    private void addEffects(GroupTransaction state, OperationEffects effects) {
        state.addEffect(() -> {
            duplicateCount += effects.duplicateCount;
            applier.reportEffects(effects);
        });
    }

    /** A replica with other stages executes the operation, so that it notices if it cannot apply their version. */
    @Override
    public boolean adoptEffects(GroupTransaction state, ByteString encodedEffects) {
        CopiedEffects copied = Codec.decodeTrusted(CopiedEffects::parseFrom, encodedEffects.toByteArray());
        if (copied.getCodeFingerprint() != codeFingerprint) {
            return false;
        }
        addEffects(state, new OperationEffects(copied));
        return true;
    }

    /** Opens the transaction of an operation that calls stages. */
    private StageTransaction openTransaction(int groupId, GroupTransaction state, PartitionOperation operation) {
        StageTransaction transaction = openTransaction(groupId, state);
        transaction.formatVersion = operation.getFormatVersion();
        // The copied effects omit the calls of the outbox listener.
        state.allowCopies(
                () -> transaction.forwardedCount == 0 ? transaction.effects.encodeEffects(codeFingerprint) : null);
        return transaction;
    }

    /** Returns the id of the replay in progress, or 0. */
    static long getReplayId(KeyValueReader state) {
        return readNumber(state, PartitionLayout.REPLAY_ID_KEY);
    }

    private static byte[] endReplay(KeyValueTransaction state, ReplayEnd end, int formatVersion) {
        if (end.getReplayId() == getReplayId(state)) {
            state.delete(PartitionLayout.REPLAY_ID_KEY);
            long generation = Math.max(end.getReplayId(), end.getMinLossGeneration());
            writeNumber(state, PartitionLayout.OUTPUT_GENERATION_KEY, generation);
            if (!end.getRequiresConfirmedLoss() || readNumber(state, PartitionLayout.CONFIRMED_LOSS_KEY) != 0) {
                state.delete(PartitionLayout.CONFIRMED_LOSS_KEY);
                long previousSeconds = readNumber(state, PartitionLayout.LOSS_TIME_KEY);
                if (previousSeconds != 0 || formatVersion >= FormatVersions.FORMAT_2) {
                    writeNumber(
                            state, PartitionLayout.LOSS_TIME_KEY, Math.max(previousSeconds + 1, end.getEpochSeconds()));
                    writeNumber(state, PartitionLayout.LOSS_NUMBER_KEY, PartitionLayout.readLossNumber(state) + 1);
                }
                writeNumber(state, PartitionLayout.LOSS_GENERATION_KEY, generation);
            }
        }
        return NO_RESULT;
    }

    private byte[] applyBatches(KeyRange range, GroupTransaction state, PartitionOperation operation) {
        long replayId = getReplayId(state);
        StageTransaction transaction = openTransaction(range.partitionId(), state, operation);
        AppliedSequenceTable sequences = new AppliedSequenceTable(state, operation.getFormatVersion());
        BatchOutcomes.Builder outcomes = BatchOutcomes.newBuilder();
        for (ByteString encodedBatch : operation.getDeliveries().getBatchesList()) {
            DeliveryBatch batch = Codec.decodeTrusted(DeliveryBatch::parseFrom, encodedBatch.toByteArray());
            outcomes.addOutcomes(
                    batch.getReplayId() == replayId
                                    && range.containsKeys(batch)
                                    && ItemApplier.canApply(transaction, batch)
                            ? applyBatch(state, transaction, sequences, batch)
                            : BatchOutcome.BATCH_REJECTED);
        }
        sequences.flushBlocks();
        transaction.flushOutputs();
        return outcomes.build().toByteArray();
    }

    private BatchOutcome applyBatch(
            GroupTransaction state, StageTransaction transaction, AppliedSequenceTable sequences, DeliveryBatch batch) {
        boolean hasDuplicates = false;
        Map<StreamKey, SequenceSet> appliedByStream = new LinkedHashMap<>();
        for (StreamDeliveries deliveries : batch.getStreamsList()) {
            if (StreamFloors.isClosed(state, deliveries.getStream())) {
                hasDuplicates = true;
                continue;
            }
            SequenceSet applied = appliedByStream.computeIfAbsent(deliveries.getStream(), sequences::getSequences);
            if (deliveries.getUnrelatedDeltasCount() > 0) {
                applied.addAll(SequenceSet.fromDeltas(deliveries.getUnrelatedDeltasList()));
            }
            if (deliveries.getMissingDeltasCount() > 0) {
                LostItemFinder.storeGaps(state, deliveries);
            }
            for (DeliveryRecord record : deliveries.getRecordsList()) {
                if (applied.contains(record.getSequence())) {
                    transaction.effects.duplicateCount++;
                    hasDuplicates = true;
                } else {
                    if (batch.getWereFinished()) {
                        writeNumber(state, PartitionLayout.CONFIRMED_LOSS_KEY, 1);
                    }
                    applied.add(record.getSequence());
                    applier.applyRecord(transaction, deliveries.getStream(), record);
                }
            }
        }
        appliedByStream.forEach((stream, applied) -> {
            if (stream.equals(batch.getWatermarkStream())) {
                applied.addRange(0, batch.getWatermark());
            }
            sequences.putSequences(stream, applied);
        });
        if (batch.hasForwarded()) {
            List<ForwardedRecord> records = OutboxTable.takeNewRecords(state, batch.getForwarded());
            transaction.effects.duplicateCount += batch.getForwarded().getRecordsCount() - records.size();
            records.forEach(record -> applier.applyItems(
                    transaction, record.getKey(), record.getItems(), record.getBodyReference(), record.getLineage()));
        }
        batch.getFloorsList().forEach(floor -> StreamFloors.raiseFloor(state, floor));
        batch.getDeletingFloorsList().forEach(floor -> StreamFloors.raiseDeletingFloor(state, floor));
        return hasDuplicates ? BatchOutcome.BATCH_APPLIED_WITH_DUPLICATES : BatchOutcome.BATCH_APPLIED;
    }

    private byte[] discardItems(int groupId, GroupTransaction state, ItemIds ids) {
        applier.discardItems(openTransaction(groupId, state), ids);
        return NO_RESULT;
    }

    private byte[] applyCommand(KeyRange range, GroupTransaction state, PartitionOperation operation) {
        KeyedCommand command = operation.getCommand();
        StreamKey stream = command.getStream();
        byte[] lowestPendingKey = createStreamKey(stream, PartitionLayout.LOWEST_PENDING_COMMAND);
        long lowestPendingId = readNumber(state, lowestPendingKey);
        if (range.isEmpty() || StreamFloors.isClosed(state, stream) || command.getCommandId() < lowestPendingId) {
            return NO_RESULT;
        }
        byte[] resultKey = createCommandKey(stream, command.getCommandId());
        boolean storesRefusal = operation.getFormatVersion() >= FormatVersions.FORMAT_2;
        if (getReplayId(state) != 0 && !storesRefusal) {
            return NO_RESULT;
        }
        byte[] storedResult = findStoredResult(state, command);
        if (storedResult != null) {
            return storedResult;
        }
        if (!range.containsKey(command.getKey())) {
            return MISROUTED;
        }
        if (command.getLowestPendingId() > lowestPendingId) {
            PartitionLayout.deleteCommandResults(state, stream, lowestPendingId, command.getLowestPendingId());
            writeNumber(state, lowestPendingKey, command.getLowestPendingId());
        }
        // The caller reports a refusal, so a duplicate that arrives after the replay must get it too.
        byte[] result = getReplayId(state) != 0
                ? NO_RESULT
                : applier.applyCommand(openTransaction(range.partitionId(), state, operation), command)
                        .toByteArray();
        state.put(resultKey, result);
        return result;
    }

    /** An earlier application of the command would have raised the lowest pending id, which the store caches. */
    private static byte @Nullable [] findStoredResult(KeyValueReader state, KeyedCommand command) {
        StreamKey stream = command.getStream();
        return command.getLowestPendingId()
                        > readNumber(state, createStreamKey(stream, PartitionLayout.LOWEST_PENDING_COMMAND))
                ? null
                : state.get(createCommandKey(stream, command.getCommandId()));
    }

    private static byte[] removeReleases(KeyValueTransaction state, CompletedReleases releases) {
        releases.getReleaseIdsList().forEach(releaseId -> state.delete(PartitionLayout.createReleaseKey(releaseId)));
        return NO_RESULT;
    }
}
