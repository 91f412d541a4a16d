package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.ChangeWatch;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.KeyList;
import io.stageflow.cluster.keyed.proto.KeyedCommand;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.Restore;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.StageFailureException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commands and queries of one keyed stage, from any thread. */
public final class PartitionClient implements KeyedClient, KeyDirectory {

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final EventLoop eventLoop;
    private final Membership membership;
    private final RaftGroups groups;
    private final MessageLog log;
    private final KeyWatchers watchers;
    private final KeyedStateMachine stateMachine;
    private final String stageName;
    private final int nodeId;

    /** Owned by the event loop, and shared by the clients of all stages. */
    private final Map<Integer, CommandIds> commandIdsByPartition;

    /** A partition gets consecutive ids, so it can delete the results of finished commands without a scan. */
    private static final class CommandIds {
        final TreeSet<Long> pendingIds = new TreeSet<>();
        long lastId;
    }

    public PartitionClient(
            NodeEnvironment environment,
            Membership membership,
            RaftGroups groups,
            MessageLog log,
            KeyWatchers watchers,
            KeyedStateMachine stateMachine,
            String stageName) {
        this.stageName = stageName;
        this.commandIdsByPartition = new HashMap<>();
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
        int partitionId = findPartitionId(key);
        return runOnEventLoop(() -> {
            StreamId streamId = log.getCurrentStream();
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
            return groups.replicate(
                            partitionId,
                            PartitionOperation.newBuilder()
                                    .setCommand(keyedCommand)
                                    .build()
                                    .toByteArray(),
                            TIMEOUT)
                    .whenComplete((_, _) -> commandIds.pendingIds.remove(commandId))
                    .thenApply(PartitionClient::decodeResult);
        });
    }

    @Override
    public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
        int partitionId = findPartitionId(key);
        byte[] encodedQuery = createQuery(key, query).toByteArray();
        return runOnEventLoop(() -> groups.runQuery(partitionId, encodedQuery, TIMEOUT))
                .thenApply(PartitionClient::decodeResult);
    }

    @Override
    public CompletableFuture<byte[]> runStaleQuery(String key, byte[] query) {
        int partitionId = findPartitionId(key);
        return runOnEventLoop(() -> {
            var state = groups.getLocalState(partitionId);
            return state == null
                    ? runQuery(key, query)
                    : CompletableFuture.completedFuture(decodeResult(stateMachine.runQuery(
                            partitionId, state, createQuery(key, query).toByteArray())));
        });
    }

    @Override
    public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
        int partitionId = findPartitionId(key);
        ChangeWatch watch = ChangeWatch.newBuilder()
                .setQuery(createQuery(key, query))
                .setKnownResult(ByteString.copyFrom(knownResult))
                .build();
        CompletableFuture<Void> changed = new CompletableFuture<>();
        eventLoop.execute(() -> watchers.awaitChange(partitionId, watch, changed));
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
    public int getPartitionCount() {
        return membership.getMap().getPartitionCount();
    }

    @Override
    public CompletableFuture<List<String>> listKeys(int partitionId, int partitionCount, @Nullable String previousKey) {
        byte[] query = KeyedQuery.newBuilder()
                .setKeysAfter(KeyList.newBuilder()
                        .addAllKeys(Stream.ofNullable(previousKey).toList()))
                .build()
                .toByteArray();
        return runOnEventLoop(() -> groups.runQuery(partitionId, query, TIMEOUT))
                .thenApply(result -> Codec.decodeTrusted(KeyList::parseFrom, decodeResult(result))
                        .getKeysList());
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

    private int findPartitionId(String key) {
        Graph.checkKeyLength(key);
        return membership.getMap().findPartitionId(key);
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

    private static byte[] decodeResult(byte[] encodedResult) {
        CommandResult result = Codec.decodeTrusted(CommandResult::parseFrom, encodedResult);
        if (result.hasFailure()) {
            throw new StageFailureException("the keyed stage threw " + result.getFailure());
        }
        if (!result.hasResult()) {
            throw new UnavailableException(
                    "the partition is replaying lost deliveries, has a full outbox or has not switched to the stage, or this node's stream was closed");
        }
        return result.getResult().toByteArray();
    }
}
