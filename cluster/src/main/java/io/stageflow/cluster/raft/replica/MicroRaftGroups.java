package io.stageflow.cluster.raft.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.GroupStateMachine;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.cluster.raft.group.Leadership;
import io.stageflow.cluster.raft.group.LeadershipBalancer;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.group.RequestKind;
import io.stageflow.cluster.raft.group.RequestRouter;
import io.stageflow.cluster.raft.proto.AppendEntries;
import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.GroupMessageBatch;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.WalRecord;
import io.stageflow.cluster.raft.recovery.StateSender;
import io.stageflow.cluster.raft.wal.WriteAheadLog;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.control.load.IdleDetector;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.metrics.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RaftGroups} of a node, on MicroRaft. It creates the replicas that the cluster map assigns to the node and
 * passes them their messages and ticks. Owned by the event loop.
 */
public final class MicroRaftGroups implements RaftGroups {
    /** Per replica: the entries of a few seconds. */
    private static final int SIGNIFICANT_BACKLOG_ENTRY_COUNT = 16;

    /** An idle node runs one tick in this many. */
    private static final int IDLE_TICK_FACTOR = 5;

    /** A silent partner ends the idleness in the third tick after its last heartbeat. */
    private static final int OWED_TICK_COUNT = 2;

    private final RaftContext context;
    private final IdleDetector idleness;
    private final GroupStateMachine partitionStateMachine;
    private final GroupStateMachine mapStateMachine;
    private final WriteAheadLog wal;
    private final RequestRouter router;
    private final StateSender stateSender;
    private final LeadershipBalancer balancer;
    private final MembersFlusher membersFlusher;
    private final NavigableMap<Integer, Replica> replicas = new TreeMap<>();
    private List<Integer> partnerIds = List.of();
    private List<Integer> sourceGroupIds = List.of();

    /** The result of {@link #listLocalGroups}, which most periodic tasks need, or null after a change. */
    private @Nullable List<Integer> localGroupIds;

    private int listedPartitionCount;
    private long tickCount;
    private boolean hasSkippedTicks;

    public MicroRaftGroups(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            GroupStateMachine partitionStateMachine,
            GroupStateMachine mapStateMachine) {
        this.context = new RaftContext(environment, rpc, membership);
        this.idleness = environment.getLoadMonitor().idleness;
        this.partitionStateMachine = partitionStateMachine;
        this.mapStateMachine = mapStateMachine;
        this.wal = new WriteAheadLog(environment, context.background, context.health, new WalOwner());
        this.router = new RequestRouter(context);
        this.stateSender = new StateSender(context);
        this.balancer = new LeadershipBalancer(context);
        this.membersFlusher = new MembersFlusher(context);
        Metrics metrics = environment.getMetrics();
        for (ReplicaStatus.Phase phase : ReplicaStatus.Phase.values()) {
            metrics.registerGauge(
                    "raft_replicas",
                    "Replicas on this node",
                    () -> (double) listReplicaStatuses().stream()
                            .filter(status -> status.phase() == phase)
                            .count(),
                    "phase",
                    phase.name().toLowerCase(Locale.ROOT));
        }
        metrics.registerGauge("raft_two_voter_replicas", "Replicas whose group needs both of two voters", () ->
                (double) listTwoVoterStatuses().size());
        metrics.registerGauge("raft_backlog_entries", "Committed entries that are not applied yet", () ->
                (double) countBacklogEntries());
        metrics.registerGauge(
                "raft_log_memory_bytes",
                "Cached entries and log positions of all replicas",
                () -> (double) replicas.values().stream()
                        .mapToLong(replica -> replica.log.getMemoryBytes())
                        .sum());
    }

    /** Replays the write-ahead log into the state machines, which blocks, and starts the replicas. */
    public void start() {
        try {
            context.highWaterMarks.loadMarks();
            stateSender.deleteOldSpoolFiles();
            wal.open(() -> {
                replicas.values().forEach(Replica::endReplay);
                replicas.values().removeIf(Replica::isRemoved);
                updateMap(context.membership.getMap());
            });
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read the Raft log: " + exception.getMessage(), exception);
        }
        Rpc rpc = context.rpc;
        rpc.registerListener(RaftMethods.MESSAGES, (senderId, request) -> handleMessages(senderId, request.message()));
        new GroupRequestHandler(context, wal, replicas, stateSender).registerHandlers();
        rpc.addDisconnectListener(context.partnerAbsences::recordDisconnect);
        rpc.addDisconnectListener(nodeId -> replicas.values().forEach(replica -> replica.onDisconnect(nodeId)));
        context.membership.registerHeartbeatExtension(Membership.HeartbeatTopic.RAFT, new Heartbeats());
        context.membership.addMapListener(this::updateMap);
        context.environment.scheduleMaintenance(RaftContext.TICK_INTERVAL, wal::checkStore);
        context.environment.getEventLoop().scheduleRepeatedly(RaftContext.TICK_INTERVAL, this::onTimer);
    }

    @Override
    public void setDemotionDelay(Duration demotionDelay) {
        context.partnerAbsences.setDemotionDelay(demotionDelay);
    }

    @Override
    public CompletableFuture<byte[]> replicate(int groupId, byte[] operation, Duration timeout) {
        return submitOperation(groupId, operation, timeout, RequestKind.OPERATION);
    }

    @Override
    public CompletableFuture<byte[]> replicateWithDeadline(int groupId, byte[] operation, Duration timeout) {
        return submitOperation(groupId, operation, timeout, RequestKind.COMMAND);
    }

    @Override
    public CompletableFuture<byte[]> replicateOrQuery(int groupId, byte[] operation, Duration timeout) {
        return submitOperation(groupId, operation, timeout, RequestKind.COMMAND_OR_QUERY);
    }

    @Override
    public void prepareCommand(int groupId) {
        router.prepareCommand(groupId);
    }

    private CompletableFuture<byte[]> submitOperation(
            int groupId, byte[] operation, Duration timeout, RequestKind kind) {
        if (operation.length > MAX_OPERATION_SIZE_BYTES) {
            throw new IllegalArgumentException("operation has sizeBytes=%d, above the limit of %d"
                    .formatted(operation.length, MAX_OPERATION_SIZE_BYTES));
        }
        return router.submitRequest(kind, groupId, operation, timeout);
    }

    @Override
    public CompletableFuture<byte[]> runQuery(int groupId, byte[] query, Duration timeout) {
        return router.submitRequest(RequestKind.QUERY, groupId, query, timeout);
    }

    @Override
    public int getLeaderHint(int groupId) {
        return router.getLeaderHint(groupId);
    }

    @Override
    public int selectReachableMember(int groupId) {
        return router.selectReceiver(groupId);
    }

    @Override
    public int getLeaderTerm(int groupId) {
        return router.getLeaderTerm(groupId);
    }

    @Override
    public void recordLeader(int groupId, int leaderId, int term) {
        router.updateLeader(groupId, leaderId, term);
    }

    @Override
    public int getPreferredLeaderId(int groupId) {
        return context.leaderPlacement.getPreferredLeaderId(groupId);
    }

    @Override
    public boolean isLocalNodeSlow() {
        return context.health.isLocalNodeSlow();
    }

    @Override
    public boolean isLocalLeader(int groupId) {
        Replica replica = replicas.get(groupId);
        return replica != null && replica.getLeadership() != null;
    }

    @Override
    public List<Integer> listLocalGroups() {
        ClusterMap map = context.membership.getMap();
        if (localGroupIds == null || listedPartitionCount != map.getPartitionCount()) {
            listedPartitionCount = map.getPartitionCount();
            localGroupIds = List.copyOf(getMappedReplicas().keySet());
        }
        return localGroupIds;
    }

    /** After a start, the stored map may lack a new partition. Its replica only answers probes until the map has it. */
    private Map<Integer, Replica> getMappedReplicas() {
        return replicas.headMap(context.membership.getMap().getPartitionCount());
    }

    @Override
    public @Nullable KeyValueReader getLocalState(int groupId) {
        Replica replica = replicas.get(groupId);
        return replica != null && replica.canAnswerClients() ? replica.state.getReader() : null;
    }

    /** Reads the part of the write-ahead log that a start needs, and returns whether it is intact. */
    public CompletableFuture<Boolean> verifyLog() {
        return wal.verifyRecords();
    }

    /** Returns the condition of each local replica, in ascending order of group id. */
    public List<ReplicaStatus> listReplicaStatuses() {
        return getMappedReplicas().values().stream().map(Replica::getStatus).toList();
    }

    @Override
    public List<Integer> listDemotedNodeIds() {
        return listDemotedNodeIds(listTwoVoterStatuses().stream());
    }

    /** Only a leader's view is current. A member that was paused or isolated does not know of its own demotion. */
    public List<Integer> listDemotedFollowerIds() {
        return listDemotedNodeIds(
                listTwoVoterStatuses().stream().filter(status -> status.phase() == ReplicaStatus.Phase.LEADER));
    }

    private List<Integer> listDemotedNodeIds(Stream<ReplicaStatus> statuses) {
        return statuses.flatMap(status -> context.getCopysetNodeIds(status.groupId()).stream()
                        .filter(nodeId -> !status.voterIds().contains(nodeId)))
                .distinct()
                .sorted()
                .toList();
    }

    private List<ReplicaStatus> listTwoVoterStatuses() {
        return listReplicaStatuses().stream()
                .filter(status -> status.voterIds().size() == 2)
                .toList();
    }

    /**
     * Whether this node is a caught-up voter in each group of the copyset. The target of a move also waits until no
     * former member votes, even after a restart.
     */
    public boolean isCopysetComplete(int copysetId) {
        ClusterMap map = context.membership.getMap();
        return IntStream.range(ClusterMap.MAP_GROUP_ID, map.getPartitionCount())
                .filter(groupId -> map.getGroupCopyset(groupId).copysetId() == copysetId)
                .mapToObj(replicas::get)
                .allMatch(replica -> replica != null && isSettledVoter(replica));
    }

    private boolean isSettledVoter(Replica replica) {
        ReplicaStatus status = replica.getStatus();
        Copyset copyset = context.membership.getMap().getGroupCopyset(status.groupId());
        return (status.phase() == ReplicaStatus.Phase.FOLLOWER || status.phase() == ReplicaStatus.Phase.LEADER)
                && status.voterIds().contains(context.nodeId)
                && (!copyset.isMoveTarget(context.nodeId)
                        || (copyset.nodeIds().containsAll(status.voterIds())
                                && membersFlusher.areMembersDurable(status.groupId(), replica)));
    }

    private void updateMap(ClusterMap map) {
        localGroupIds = null;
        partnerIds = map.listPartners(context.nodeId);
        IntStream.range(ClusterMap.MAP_GROUP_ID, map.getPartitionCount())
                .filter(groupId -> map.getGroupCopyset(groupId).nodeIds().contains(context.nodeId))
                .forEach(this::openReplica);
        // The source of a move may still be a voter, even if no stored record names the group. One probe tells.
        List<Integer> previousIds = sourceGroupIds;
        sourceGroupIds = IntStream.range(ClusterMap.MAP_GROUP_ID, map.getPartitionCount())
                .filter(groupId ->
                        map.getGroupCopyset(groupId).listMoveSources().contains(context.nodeId))
                .boxed()
                .toList();
        sourceGroupIds.stream()
                .filter(groupId -> !previousIds.contains(groupId))
                .forEach(this::openReplica);
        context.setReplicaCount(replicas.size());
    }

    private Replica openReplica(int groupId) {
        return replicas.computeIfAbsent(groupId, id -> {
            localGroupIds = null;
            return new Replica(
                    context, id, wal, id == ClusterMap.MAP_GROUP_ID ? mapStateMachine : partitionStateMachine);
        });
    }

    private void handleMessages(int senderId, GroupMessageBatch batch) {
        if (context.isGone(senderId)) {
            return;
        }
        boolean hasCapacity = wal.hasCapacity();
        // A replica that stored members whom its map lacks would make others' probes take them for removed nodes.
        boolean isMapStale = batch.getMapEpoch() > context.membership.getMap().epoch();
        for (GroupMessage message : batch.getMessagesList()) {
            Replica replica = replicas.get(message.getGroupId());
            if (replica != null
                    && (hasCapacity || (!wal.isFailing() && isAwaitedByCommit(message)))
                    && !(isMapStale
                            && message.getAppend().getEntriesList().stream().anyMatch(RaftEntry::hasMembers))) {
                replica.handleMessage(senderId, message);
            }
        }
    }

    /** Such messages need no capacity, because the leader's budget bounds the uncommitted entries. */
    private static boolean isAwaitedByCommit(GroupMessage message) {
        AppendEntries append = message.getAppend();
        return message.hasAppendResult()
                || (append.getEntriesCount() > 0 && append.getPrevious().getIndex() >= append.getCommitIndex());
    }

    /** While a node is idle, every heartbeat resets the timeouts that its ticks advance. */
    private void onTimer() {
        tickCount++;
        if (idleness.isIdle() && context.membership.isAnyHeartbeatLate()) {
            idleness.recordDelay();
        }
        if (idleness.isIdle() && tickCount % IDLE_TICK_FACTOR != 0) {
            hasSkippedTicks = true;
            router.onTick();
            return;
        }
        if (hasSkippedTicks && !idleness.isIdle()) {
            hasSkippedTicks = false;
            IntStream.range(0, OWED_TICK_COUNT).forEach(_ -> runTick());
        }
        runTick();
    }

    private void runTick() {
        // A starved node that only follows has little to decide.
        if (tickCount % 2 == 0
                && context.health.isStarved(context.nodeId)
                && replicas.values().stream()
                        .allMatch(replica -> replica.getLeaderId() != null && replica.getLeadership() == null)) {
            return;
        }
        balancer.onTick();
        if (replicas.values().removeIf(Replica::isRemoved)) {
            updateMap(context.membership.getMap());
        }

        for (int groupId : listLocalGroups()) {
            Replica replica = openReplica(groupId);
            replica.onTick(wal.isFailing());
            Integer leaderId = replica.getLeaderId();
            if (leaderId != null) {
                router.updateLeader(groupId, leaderId, replica.log.getCurrentTerm());
            }
            Leadership leadership = replica.getLeadership();
            if (leadership != null) {
                balancer.balanceGroup(groupId, leadership);
            }
            sendHeartbeatsOutsidePartners(replica);
            if (!replica.isQuiescent() || wal.isFailing()) {
                idleness.recordActivity();
            }
        }
        router.onTick();
        context.highWaterMarks.onTick();
        stateSender.onTick();
        membersFlusher.onTick(replicas);
        limitLogs();
    }

    /** A node may lag only as far as its disk and the memory for log positions allow. */
    private void limitLogs() {
        long positionBytes = 0;
        for (Replica replica : replicas.values()) {
            positionBytes += replica.log.getPositionBytes();
        }
        long backlogCount = countBacklogEntries();
        context.environment
                .getLoadMonitor()
                .starvation
                .setBacklogged(backlogCount > (long) SIGNIFICANT_BACKLOG_ENTRY_COUNT * replicas.size());
        context.applyPacer.setLagPossible(context.membership.getMap().formatVersion() >= FormatVersions.LAGGING_APPLY
                && backlogCount * Long.BYTES < context.getPositionBudgetBytes() / 2
                && wal.canRetainBacklog());
        if (positionBytes > context.getPositionBudgetBytes()) {
            Collections.max(replicas.values(), Comparator.comparingLong(replica -> replica.log.getPositionBytes()))
                    .log
                    .discardOldestPositions();
        }
    }

    private long countBacklogEntries() {
        long entryCount = 0;
        for (Replica replica : replicas.values()) {
            entryCount += replica.log.getCommitIndex() - replica.state.getIndex();
        }
        return entryCount;
    }

    /** While a group moves, some of its members share no copyset, and exchange no node heartbeats. */
    private void sendHeartbeatsOutsidePartners(Replica replica) {
        for (int peerId : replica.listPeerIds()) {
            GroupMessage heartbeat = partnerIds.contains(peerId) ? null : replica.createHeartbeat(peerId);
            if (heartbeat != null) {
                context.sendMessage(peerId, heartbeat);
            }
        }
    }

    private final class Heartbeats implements Membership.HeartbeatExtension {
        private final Map<Integer, ByteString> lastPayloadsByPartnerId = new HashMap<>();

        @Override
        public ByteString createPayload(int partnerNodeId) {
            GroupMessageBatch.Builder batch = GroupMessageBatch.newBuilder();
            for (Replica replica : replicas.values()) {
                GroupMessage heartbeat = replica.createHeartbeat(partnerNodeId);
                if (heartbeat != null) {
                    batch.addMessages(heartbeat);
                }
            }
            for (int partnerId : partnerIds) {
                if (context.membership.isSuspected(partnerId)) {
                    batch.addSuspectedNodeIds(partnerId);
                }
            }
            return batch.setIsUnwritable(wal.isFailing()).build().toByteString();
        }

        @Override
        public void onPayload(int partnerNodeId, ByteString payload) throws InvalidProtocolBufferException {
            if (!payload.equals(lastPayloadsByPartnerId.put(partnerNodeId, payload))) {
                idleness.recordActivity();
            }
            GroupMessageBatch batch = GroupMessageBatch.parseFrom(payload);
            context.partnerAbsences.recordHeartbeat(
                    partnerNodeId, batch.getSuspectedNodeIdsList(), batch.getIsUnwritable());
            handleMessages(partnerNodeId, batch);
        }
    }

    private final class WalOwner implements WriteAheadLog.Owner {
        @Override
        public void visitRecord(WalRecord record, long position) {
            openReplica(record.getGroupId()).replayRecord(record, position);
        }

        @Override
        public void appendCheckpoint() {
            // A checkpoint repeats every cached entry that is not applied.
            context.applyPacer.admitDueEntries();
            replicas.values().forEach(replica -> replica.log.appendCheckpoint());
        }

        @Override
        public long getFirstNeededPosition() {
            return replicas.values().stream()
                    .mapToLong(replica -> replica.log.getFirstNeededWalPosition())
                    .min()
                    .orElse(Long.MAX_VALUE);
        }

        @Override
        public void onSegmentsDeleted(long firstPosition) {
            replicas.values().forEach(replica -> replica.log.discardBeforeWalPosition(firstPosition));
        }
    }
}
