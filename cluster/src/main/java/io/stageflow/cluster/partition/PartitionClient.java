package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.CatalogRow;
import io.stageflow.cluster.keyed.proto.CatalogUpdate;
import io.stageflow.cluster.keyed.proto.ChangeWatch;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.KeyList;
import io.stageflow.cluster.keyed.proto.KeyedCommand;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.Restore;
import io.stageflow.cluster.keyed.proto.UnfinishedRecord;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.StageFailureException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commands and queries of one keyed stage, from any thread. */
public final class PartitionClient implements KeyedClient, KeyDirectory {

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration REROUTE_DELAY = Duration.ofMillis(100);
    private static final int MARKED_KEY_PAGE_SIZE = 64;
    private static final long MAX_REROUTE_COUNT = TIMEOUT.dividedBy(REROUTE_DELAY);

    private final EventLoop eventLoop;
    private final Membership membership;
    private final RaftGroups groups;
    private final MessageLog log;
    private final KeyWatchers watchers;
    private final KeyedStateMachine stateMachine;
    private final String stageName;
    private final Map<String, Set<String>> laterStageNamesByVertex;
    private final int nodeId;

    /** Owned by the event loop, and shared by the clients of all stages. */
    private final Int2ObjectMap<CommandIds> commandIdsByPartition;

    /** A partition gets consecutive ids, so it can delete the results of finished commands without a scan. */
    private static final class CommandIds {
        final TreeSet<Long> pendingIds = new TreeSet<>();
        long lastId;
    }

    /** Creates the client of the first keyed stage of {@code graph}. */
    public PartitionClient(
            NodeEnvironment environment,
            Membership membership,
            RaftGroups groups,
            MessageLog log,
            KeyWatchers watchers,
            KeyedStateMachine stateMachine,
            Graph<?> graph) {
        this.stageName = graph.keyedVertices().getFirst().name();
        this.laterStageNamesByVertex = LaterStages.computeLaterStageNames(graph);
        this.commandIdsByPartition = new Int2ObjectOpenHashMap<>();
        this.stateMachine = stateMachine;
        this.eventLoop = environment.getEventLoop();
        this.nodeId = environment.getNodeId();
        this.membership = membership;
        this.groups = groups;
        this.log = log;
        this.watchers = watchers;
    }

    /** Creates the client of another stage on the same node. */
    public PartitionClient(PartitionClient other, String stageName) {
        this.stageName = stageName;
        this.commandIdsByPartition = other.commandIdsByPartition;
        this.laterStageNamesByVertex = other.laterStageNamesByVertex;
        this.stateMachine = other.stateMachine;
        this.eventLoop = other.eventLoop;
        this.nodeId = other.nodeId;
        this.membership = other.membership;
        this.groups = other.groups;
        this.log = other.log;
        this.watchers = other.watchers;
    }

    @Override
    public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
        return sendCommand(key, command, /* alternativeQuery= */ null);
    }

    @Override
    public CompletableFuture<byte[]> runQueryOrCommand(String key, byte[] query, byte[] command) {
        return sendCommand(key, command, query);
    }

    @Override
    public void prepareCommand(String key) {
        Graph.checkKey(key);
        eventLoop.execute(() -> groups.prepareCommand(membership.getMap().findPartitionId(key)));
    }

    @Override
    public boolean isUpgradePending() {
        return membership.getMap().formatVersion() < FormatVersions.NEWEST;
    }

    private CompletableFuture<byte[]> sendCommand(String key, byte[] command, byte @Nullable [] alternativeQuery) {
        return sendToOwner(key, partitionId -> {
            StreamId streamId = log.getCommandStreamId();
            // A leader of the previous release would always run the command.
            if (alternativeQuery != null && (streamId == null || isUpgradePending())) {
                return groups.runQuery(
                        partitionId, createQuery(key, alternativeQuery).toByteArray(), TIMEOUT);
            }
            if (streamId == null) {
                throw new UnavailableException("this node has no open stream");
            }
            CommandIds commandIds = commandIdsByPartition.computeIfAbsent(partitionId, _ -> new CommandIds());
            long commandId = ++commandIds.lastId;
            commandIds.pendingIds.add(commandId);
            KeyedCommand.Builder keyedCommand = KeyedCommand.newBuilder()
                    .setStream(PartitionLayout.encodeStreamId(streamId))
                    .setCommandId(commandId)
                    .setStageName(stageName)
                    .setLowestPendingId(commandIds.pendingIds.first())
                    .setKey(key)
                    .setCommand(ByteString.copyFrom(command));
            laterStageNamesByVertex.getOrDefault(stageName, Set.of()).forEach(keyedCommand::addLaterStageNames);
            if (alternativeQuery != null) {
                keyedCommand.setAlternativeQuery(ByteString.copyFrom(alternativeQuery));
            }
            byte[] operation = PartitionOperation.newBuilder()
                    .setCommand(keyedCommand)
                    .setFormatVersion(membership.getMap().formatVersion())
                    .build()
                    .toByteArray();
            return (alternativeQuery == null
                            ? groups.replicateWithDeadline(partitionId, operation, TIMEOUT)
                            : groups.replicateOrQuery(partitionId, operation, TIMEOUT))
                    .whenComplete((_, _) -> commandIds.pendingIds.remove(commandId));
        });
    }

    @Override
    public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
        byte[] encodedQuery = createQuery(key, query).toByteArray();
        return sendToOwner(key, partitionId -> groups.runQuery(partitionId, encodedQuery, TIMEOUT));
    }

    @Override
    public CompletableFuture<byte[]> runStaleQuery(String key, byte[] query) {
        byte[] encodedQuery = createQuery(key, query).toByteArray();
        return sendToOwner(key, partitionId -> {
            var state = groups.getLocalState(partitionId);
            return state == null
                    ? groups.runQuery(partitionId, encodedQuery, TIMEOUT)
                    : CompletableFuture.completedFuture(stateMachine.runQuery(partitionId, state, encodedQuery));
        });
    }

    @Override
    public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
        return startWatch(key, query, knownResult, /* isLasting= */ false);
    }

    @Override
    public CompletableFuture<Void> watchKey(String key, byte[] query, byte[] knownResult) {
        return startWatch(key, query, knownResult, /* isLasting= */ true);
    }

    private CompletableFuture<Void> startWatch(String key, byte[] query, byte[] knownResult, boolean isLasting) {
        Graph.checkKey(key);
        ChangeWatch watch = ChangeWatch.newBuilder()
                .setQuery(createQuery(key, query))
                .setKnownResult(ByteString.copyFrom(knownResult))
                .build();
        CompletableFuture<Void> changed = new CompletableFuture<>();
        eventLoop.execute(
                () -> watchers.awaitChange(membership.getMap().findPartitionId(key), watch, isLasting, changed));
        return changed;
    }

    @Override
    public List<Integer> listAssignedPartitionIds() {
        ClusterMap map = membership.getMap();
        return IntStream.range(0, map.getPartitionCount())
                .filter(partitionId ->
                        map.getGroupCopyset(partitionId).nodeIds().get(partitionId % Placement.COPYSET_SIZE) == nodeId)
                .boxed()
                .toList();
    }

    @Override
    public CompletableFuture<List<String>> listMarkedKeys(String mark, @Nullable String previousKey) {
        return CompletableFuture.supplyAsync(
                () -> groups.listLocalGroups().stream()
                        .filter(groupId -> groupId != ClusterMap.MAP_GROUP_ID && groups.isLocalLeader(groupId))
                        .flatMap(groupId -> Stream.ofNullable(groups.getLocalState(groupId)))
                        .flatMap(state -> MarkTable.listKeys(state, mark, previousKey, MARKED_KEY_PAGE_SIZE).stream())
                        .distinct()
                        .sorted(KeyListing.STORED_ORDER)
                        .limit(MARKED_KEY_PAGE_SIZE)
                        .toList(),
                eventLoop);
    }

    @Override
    public int getPartitionCount() {
        return membership.getMap().getPartitionCount();
    }

    @Override
    public CompletableFuture<List<String>> listKeys(int partitionId, int partitionCount, @Nullable String previousKey) {
        return repeatWhileMisrouted(
                        () -> new KeyListing(groups, membership.getMap().partitioning(), partitionId, partitionCount)
                                .readPage(previousKey, TIMEOUT))
                .thenApply(result ->
                        Codec.decodeTrusted(KeyList::parseFrom, result).getKeysList());
    }

    /**
     * Makes {@code key} release a record unless it has applied it. Its stream and the writer's earlier ones are closed.
     */
    public CompletableFuture<?> releaseIfUnapplied(BodyReference reference, String key) {
        byte[] operation = PartitionOperation.newBuilder()
                .setUnfinishedRecord(UnfinishedRecord.newBuilder()
                        .setKey(key)
                        .setBodyReference(ByteString.copyFrom(reference.encoded())))
                .build()
                .toByteArray();
        return sendToOwner(key, partitionId -> groups.replicate(partitionId, operation, TIMEOUT));
    }

    /** Applies an update to the archive's catalog, and returns the row without its releases. */
    public CompletableFuture<CatalogRow> updateCatalogRow(CatalogUpdate update) {
        byte[] operation =
                PartitionOperation.newBuilder().setCatalogUpdate(update).build().toByteArray();
        return sendToOwner(update.getKey(), partitionId -> groups.replicate(partitionId, operation, TIMEOUT))
                .thenApply(result -> Codec.decodeTrusted(CatalogRow::parseFrom, result));
    }

    /** Reads a row of the archive's catalog linearizably, also during a replay. */
    public CompletableFuture<CatalogRow> readCatalogRow(String key, boolean includesReleases, Duration timeout) {
        byte[] query = KeyedQuery.newBuilder()
                .setKey(key)
                .setCatalogWithReleases(includesReleases)
                .build()
                .toByteArray();
        return sendToOwner(key, partitionId -> groups.runQuery(partitionId, query, timeout))
                .thenApply(result -> Codec.decodeTrusted(CatalogRow::parseFrom, result));
    }

    /** Declares that the partition has lost acknowledged operations, which raises its loss generation. */
    public CompletableFuture<?> declareRestore(int partitionId) {
        return runOnEventLoop(() -> groups.replicate(
                partitionId,
                PartitionOperation.newBuilder()
                        .setRestore(Restore.newBuilder()
                                .setEpochMicros(TimeUnit.MILLISECONDS.toMicros(eventLoop.getEpochMillis()))
                                .setIsDeclared(true))
                        .build()
                        .toByteArray(),
                TIMEOUT));
    }

    /**
     * Sets the time at which this node found that its data directory is a copy, or 0 once it has caught up. A partition
     * with two such members replays the message log.
     */
    public void setCopyEpochMicros(long copyEpochMicros) {
        stateMachine.setCopyEpochMicros(copyEpochMicros);
    }

    /** Calls {@code request} with the partition of {@code key}. Its result is a {@link CommandResult}. */
    private CompletableFuture<byte[]> sendToOwner(String key, IntFunction<CompletableFuture<byte[]>> request) {
        Graph.checkKey(key);
        return repeatWhileMisrouted(() -> request.apply(membership.getMap().findPartitionId(key))
                .thenApply(result -> Codec.decodeTrusted(CommandResult::parseFrom, result)));
    }

    private CompletableFuture<byte[]> repeatWhileMisrouted(Supplier<CompletableFuture<CommandResult>> request) {
        return repeatWhileMisrouted(request, MAX_REROUTE_COUNT);
    }

    /** A partition gives up keys shortly before the map names their new one. */
    private CompletableFuture<byte[]> repeatWhileMisrouted(
            Supplier<CompletableFuture<CommandResult>> request, long remainingRetryCount) {
        return runOnEventLoop(request).thenCompose(result -> {
            if (!result.getIsMisrouted() || remainingRetryCount == 0) {
                return CompletableFuture.completedFuture(decodeResult(result));
            }
            CompletableFuture<Void> delay = new CompletableFuture<>();
            eventLoop.schedule(REROUTE_DELAY.toNanos(), () -> delay.complete(null));
            return delay.thenCompose(_ -> repeatWhileMisrouted(request, remainingRetryCount - 1));
        });
    }

    private <T> CompletableFuture<T> runOnEventLoop(Supplier<CompletableFuture<T>> task) {
        return CompletableFuture.supplyAsync(task, eventLoop).thenCompose(Function.identity());
    }

    private KeyedQuery createQuery(String key, byte[] query) {
        return KeyedQuery.newBuilder()
                .setStageName(stageName)
                .setKey(key)
                .setQuery(ByteString.copyFrom(query))
                .build();
    }

    private static byte[] decodeResult(CommandResult result) {
        if (result.hasFailure()) {
            throw new StageFailureException("the keyed stage threw " + result.getFailure());
        }
        if (!result.hasResult()) {
            throw new UnavailableException(
                    "the partition is splitting or replaying lost deliveries, has a full outbox or has not switched to the stage, or this node's stream was closed");
        }
        return result.getResult().toByteArray();
    }
}
