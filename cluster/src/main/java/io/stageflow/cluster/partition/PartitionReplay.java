package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.BatchOutcomes;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.KeyList;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.MergedBatches;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.ReplayEnd;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.repair.LogInventory;
import io.stageflow.cluster.log.repair.StoredRecord;
import io.stageflow.cluster.log.repair.StoredStream;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers again, from the message log, what the partitions that this node leads may have lost (I11). Owned by the
 * event loop.
 *
 * <p>The partition's state is a prefix of its history, so its applied sequences say exactly which records are missing.
 * A new leader starts again from them. After any other failure, such as a change of the map, the replay continues with
 * the windows that had not ended.
 */
public final class PartitionReplay {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartitionReplay.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** Lets the last appends of dead writers reach their disks. */
    private static final Duration START_DELAY = Duration.ofSeconds(2);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final int WINDOW_SEQUENCE_COUNT = 4096;
    private static final int MAX_CONCURRENT_RECORD_COUNT = 16;
    private static final int MAX_CONCURRENT_STREAM_COUNT = 4;
    private static final int MAX_REQUEST_SIZE_BYTES = 64 * 1024;

    private final NodeEnvironment environment;
    private final Membership membership;
    private final RaftGroups groups;
    private final LogInventory inventory;
    private final BiFunction<MessageId, RecordContent, CompletableFuture<RoutedItems>> itemFactory;
    private final Set<Integer> busyPartitionIds = new HashSet<>();
    private final Map<Integer, Replay> replays = new HashMap<>();
    private String lastFailure = "";
    private long replayedCount;

    /** Creates the component; {@code itemFactory} runs a record through the stateless stages. */
    public PartitionReplay(
            NodeEnvironment environment,
            Membership membership,
            RaftGroups groups,
            LogInventory inventory,
            BiFunction<MessageId, RecordContent, CompletableFuture<RoutedItems>> itemFactory) {
        this.environment = environment;
        this.membership = membership;
        this.groups = groups;
        this.inventory = inventory;
        this.itemFactory = itemFactory;
        environment
                .getMetrics()
                .registerCounter("keyed_replayed_records", "Records that this node replayed into partitions", () ->
                        (double) replayedCount);
    }

    public void start() {
        environment.scheduleUnlessIdle(POLL_INTERVAL, () -> {
            replays.values().removeIf(Replay::isObsolete);
            for (int partitionId : listReplayingPartitions()) {
                if (busyPartitionIds.add(partitionId)) {
                    boolean isRetry = replays.containsKey(partitionId);
                    environment
                            .getEventLoop()
                            .schedule(
                                    isRetry ? 0 : START_DELAY.toNanos(),
                                    replays.computeIfAbsent(partitionId, Replay::new)::run);
                }
            }
        });
    }

    /** Describes the replays that this node leads, if there are any. */
    public Optional<String> describeProblem() {
        List<Integer> partitionIds = listReplayingPartitions();
        return partitionIds.isEmpty()
                ? Optional.empty()
                : Optional.of("partitions " + partitionIds + " are replaying lost deliveries" + lastFailure);
    }

    private List<Integer> listReplayingPartitions() {
        return groups.listLocalGroups().stream()
                .filter(groupId -> groupId != ClusterMap.MAP_GROUP_ID && getReplayId(groupId) != 0)
                .toList();
    }

    private long getReplayId(int partitionId) {
        KeyValueReader state = groups.isLocalLeader(partitionId) ? groups.getLocalState(partitionId) : null;
        long replayId = state == null ? 0 : KeyedStateMachine.getReplayId(state);
        // The map selects the records, so a replay waits while a split has changed only the map or only the state.
        Partitioning partitioning = membership.getMap().partitioning();
        return state != null
                        && replayId != 0
                        && KeyRange.readRange(partitioning, partitionId, state).rangeCount()
                                == partitioning.getRangeCount(partitionId)
                ? replayId
                : 0;
    }

    private long countLostNodes() {
        ClusterMap map = membership.getMap();
        return map.removedNodeIds().size()
                + map.nodes().keySet().stream().filter(map::isLost).count();
    }

    private final class Replay {
        private final int partitionId;
        private final long replayId;

        private final long lostNodeCount = countLostNodes();
        private final List<StoredStream> remainingStreams = new ArrayList<>();
        private boolean isListed;

        Replay(int partitionId) {
            this.partitionId = partitionId;
            this.replayId = getReplayId(partitionId);
        }

        /** A further loss can change which gaps the replay may pass. */
        boolean isObsolete() {
            return getReplayId(partitionId) != replayId || countLostNodes() != lostNodeCount;
        }

        /** A parent that has lost its handover must not serve the keys of a complete child again. */
        private CompletableFuture<Void> requireIncompleteChild() {
            Partitioning partitioning = membership.getMap().partitioning();
            int childId = partitionId + partitioning.getRangeCount(partitionId);
            if (!partitioning.pendingIds().contains(childId)) {
                return CompletableFuture.completedFuture(null);
            }
            KeyedQuery query = KeyedQuery.newBuilder()
                    .setKeysAfter(KeyList.getDefaultInstance())
                    .setRangeCount(0)
                    .build();
            return groups.runQuery(childId, query.toByteArray(), REQUEST_TIMEOUT)
                    .thenAccept(result -> {
                        if (Codec.decodeTrusted(CommandResult::parseFrom, result)
                                .getIsMisrouted()) {
                            throw new UnavailableException("awaiting the activation of partitionId=" + childId);
                        }
                    });
        }

        private CompletableFuture<Void> listStreamsOnce() {
            return isListed
                    ? CompletableFuture.completedFuture(null)
                    : inventory.listStreams(partitionId).thenAccept(streams -> {
                        remainingStreams.addAll(streams);
                        isListed = true;
                    });
        }

        void run() {
            Futures.handleResult(
                    environment,
                    requireIncompleteChild()
                            .thenCompose(_ -> listStreamsOnce())
                            .thenCompose(_ -> inventory.locateStreams(remainingStreams))
                            .thenCompose(_ -> replayStreams(List.copyOf(remainingStreams)))
                            .thenCompose(_ -> replicateOperation(PartitionOperation.newBuilder()
                                    .setReplayEnd(ReplayEnd.newBuilder()
                                            .setReplayId(replayId)
                                            .setRequiresConfirmedLoss(true)
                                            .setEpochSeconds(
                                                    environment.getEventLoop().getEpochMillis() / 1000)
                                            .setMinLossGeneration(Math.clamp(
                                                    Duration.ofMillis(environment
                                                                    .getEventLoop()
                                                                    .getEpochMillis())
                                                            .toMinutes(),
                                                    0,
                                                    1 << 29)))))
                            .whenComplete((_, _) -> busyPartitionIds.remove(partitionId)),
                    _ -> {
                        lastFailure = "";
                        LOGGER.info("Replayed the message log into partitionId={}", partitionId);
                        reportConfirmedLoss();
                    },
                    failure -> lastFailure = ": " + failure.getMessage());
        }

        private void reportConfirmedLoss() {
            KeyValueReader state = groups.getLocalState(partitionId);
            if (state != null && PartitionLayout.readNumber(state, PartitionLayout.LOSS_GENERATION_KEY) >= replayId) {
                LOGGER.warn("partitionId={} has a new loss generation, and may lack confirmed commands", partitionId);
            }
        }

        /** The streams of one writer keep their order, because a session can span them. */
        private CompletableFuture<List<Void>> replayStreams(List<StoredStream> streams) {
            return Futures.collectResults(IntStream.range(0, MAX_CONCURRENT_STREAM_COUNT)
                    .mapToObj(index -> Futures.runSequentially(
                            environment,
                            streams.stream()
                                    .filter(stream ->
                                            stream.getStreamId().nodeId() % MAX_CONCURRENT_STREAM_COUNT == index)
                                    .toList(),
                            stream -> replayStream(stream).thenRun(() -> remainingStreams.remove(stream))))
                    .toList());
        }

        private CompletableFuture<Void> replayStream(StoredStream stream) {
            StreamKey streamKey = PartitionLayout.encodeStreamId(stream.getStreamId());
            KeyValueReader state = groups.getLocalState(partitionId);
            if (state == null || getReplayId(partitionId) != replayId) {
                throw new UnavailableException("this node no longer leads replayId=" + replayId);
            }
            if (StreamFloors.isClosed(state, streamKey)) {
                return CompletableFuture.completedFuture(null);
            }
            SequenceSet covered = AppliedSequenceTable.readSequences(state, streamKey);
            return Futures.repeatWhileTrue(
                    environment,
                    () -> inventory
                            .listNextRecords(stream, partitionId, covered, WINDOW_SEQUENCE_COUNT)
                            .thenCompose(window -> {
                                List<List<StoredRecord>> steps = window.records().stream()
                                        .gather(Gatherers.windowFixed(MAX_CONCURRENT_RECORD_COUNT))
                                        .toList();

                                return Futures.runSequentially(
                                                environment,
                                                steps,
                                                records -> Futures.collectResults(records.stream()
                                                                .map(record -> processRecord(record, window.missing()))
                                                                .toList())
                                                        .thenCompose(deliveries -> sendDeliveries(
                                                                stream,
                                                                new ArrayDeque<>(deliveries.stream()
                                                                        .flatMap(Optional::stream)
                                                                        .toList()))))
                                        .thenCompose(_ -> storeProgress(streamKey, window))
                                        .thenApply(_ -> {
                                            stream.completeWindow(window);
                                            return !window.isLast();
                                        });
                            }));
        }

        private CompletableFuture<Optional<DeliveryRecord>> processRecord(StoredRecord record, SequenceSet missing) {
            return record.recover(key -> membership.getMap().findPartitionId(key) == partitionId)
                    .exceptionallyCompose(failure -> {
                        if (!BodyUnreadableException.isUnreadableOrLost(failure)) {
                            return CompletableFuture.failedFuture(failure);
                        }
                        // A discarded copy counts too: the copy that replaced it may be lost.
                        missing.add(record.getMessageId().sequence());
                        return CompletableFuture.completedFuture(Optional.empty());
                    })
                    .thenCompose(recovered -> recovered.isEmpty()
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : itemFactory
                                    .apply(
                                            record.getMessageId(),
                                            recovered.get().content())
                                    .thenApply(item -> Optional.of(DeliveryRecord.newBuilder()
                                            .setSequence(record.getMessageId().sequence())
                                            .addAllKeys(
                                                    recovered.get().content().keys())
                                            .setItems(item)
                                            .setBodyReference(ByteString.copyFrom(
                                                    recovered.get().reference().encoded()))
                                            .build())));
        }

        private CompletableFuture<Void> sendDeliveries(StoredStream stream, ArrayDeque<DeliveryRecord> records) {
            return records.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : Futures.repeatWhileTrue(environment, () -> {
                        StreamDeliveries.Builder deliveries = StreamDeliveries.newBuilder()
                                .setStream(PartitionLayout.encodeStreamId(stream.getStreamId()));
                        boolean wereFinished =
                                stream.isFinished(records.element().getSequence());
                        int sizeBytes = 0;
                        while (!records.isEmpty()
                                && sizeBytes < MAX_REQUEST_SIZE_BYTES
                                && stream.isFinished(records.element().getSequence()) == wereFinished) {
                            sizeBytes += records.element().getSerializedSize();
                            deliveries.addRecords(records.remove());
                        }
                        return replicateBatch(DeliveryBatch.newBuilder()
                                        .setWereFinished(wereFinished)
                                        .addStreams(deliveries))
                                .thenApply(result -> {
                                    if (Codec.decodeTrusted(BatchOutcomes::parseFrom, result)
                                                    .getOutcomes(0)
                                            == BatchOutcome.BATCH_REJECTED) {
                                        throw new UnavailableException("replayId=" + replayId + " was superseded");
                                    }
                                    replayedCount += deliveries.getRecordsCount();
                                    return !records.isEmpty();
                                });
                    });
        }

        private CompletableFuture<byte[]> storeProgress(StreamKey stream, LogInventory.Window window) {
            return window.unrelated().isEmpty() && window.missing().isEmpty()
                    ? CompletableFuture.completedFuture(new byte[0])
                    : replicateBatch(DeliveryBatch.newBuilder()
                            .addStreams(StreamDeliveries.newBuilder()
                                    .setStream(stream)
                                    .addAllUnrelatedDeltas(window.unrelated().toDeltas())
                                    .addAllMissingDeltas(window.missing().toDeltas())));
        }

        private CompletableFuture<byte[]> replicateBatch(DeliveryBatch.Builder batch) {
            return replicateOperation(PartitionOperation.newBuilder()
                    .setDeliveries(MergedBatches.newBuilder()
                            .addBatches(batch.setReplayId(replayId).build().toByteString())));
        }

        private CompletableFuture<byte[]> replicateOperation(PartitionOperation.Builder operation) {
            return groups.replicate(
                    partitionId,
                    operation
                            .setFormatVersion(membership.getMap().formatVersion())
                            .build()
                            .toByteArray(),
                    REQUEST_TIMEOUT);
        }
    }
}
