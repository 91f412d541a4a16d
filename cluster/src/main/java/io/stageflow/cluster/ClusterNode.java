package io.stageflow.cluster;

import io.stageflow.cluster.archive.Archive;
import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.deferred.DeferredRunner;
import io.stageflow.cluster.delivery.DeliveryForwarder;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.StoreMonitor;
import io.stageflow.cluster.keyed.proto.LostItemsResponse;
import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.cluster.log.repair.LogInventory;
import io.stageflow.cluster.log.replicated.ReplicatedLog;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.membership.proto.StorageReport;
import io.stageflow.cluster.membership.proto.StorageRequest;
import io.stageflow.cluster.partition.ChangeFeedClient;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.cluster.partition.KeyWatchers;
import io.stageflow.cluster.partition.KeyedStateMachine;
import io.stageflow.cluster.partition.LocalPartitionOutputs;
import io.stageflow.cluster.partition.LostItemFinder;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.cluster.partition.PartitionReplay;
import io.stageflow.cluster.partition.ReleaseOutbox;
import io.stageflow.cluster.partition.SplitDriver;
import io.stageflow.cluster.partition.VersionActivator;
import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.cluster.raft.replica.MicroRaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.topology.ClusterAdministration;
import io.stageflow.cluster.topology.MapStateMachine;
import io.stageflow.cluster.topology.PartitionActivator;
import io.stageflow.cluster.topology.StopCheck;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.core.scheduler.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node of a cluster that runs {@code graph}. Production and the simulation both use this class. It is created and
 * started on the event loop; the methods of {@link GraphRuntime} are thread-safe.
 */
public final class ClusterNode<I> implements GraphRuntime<I> {
    private final NodeEnvironment environment;
    private final Graph<I> graph;
    private final Source<I> mainSource;
    private final Rpc rpc;
    private final MembershipService membership;
    private final MicroRaftGroups groups;
    private final ReplicatedLog log;
    private final PartitionClient keyedClient;
    private final DeliveryForwarder deliveryForwarder;
    private final AttemptJournal attempts;
    private final GraphExecutor executor;
    private final DeferredRunner deferredRunner;
    private final PartitionReplay replay;
    private final LostItemFinder lostItemFinder;
    private final FailedItemClient failedItemClient;
    private final VersionActivator versionActivator;
    private final ChangeFeedClient changeFeed;
    private final SplitDriver splitDriver;
    private final ClusterAdministration administration;
    private final SharedState sharedState;
    private final StoreMonitor storeMonitor;
    private final StopCheck stopCheck;
    private volatile @Nullable Archive archive;
    private volatile boolean isStopping;

    public ClusterNode(NodeEnvironment environment, ClusterMap initialMap, Graph<I> graph) {
        this.environment = environment;
        this.graph = graph;
        environment.getLoadMonitor().setCyclesEnabled(environment.isEnabled(Mechanism.CYCLES));
        rpc = new Rpc(environment);
        membership = new MembershipService(environment, rpc, initialMap);
        KeyedStateMachine stateMachine =
                new KeyedStateMachine(graph, initialMap.partitioning(), environment.getMetrics());
        groups = new MicroRaftGroups(environment, rpc, membership, stateMachine, new MapStateMachine());
        log = new ReplicatedLog(environment, rpc, membership, this::isDemoted);
        KeyWatchers watchers = new KeyWatchers(environment, rpc, membership, groups, stateMachine);
        keyedClient = new PartitionClient(environment, membership, groups, log, watchers, stateMachine, graph);
        attempts = new AttemptJournal(environment);
        LocalPartitionOutputs outputs = new LocalPartitionOutputs(groups, stateMachine);
        deliveryForwarder = new DeliveryForwarder(environment, rpc, membership, groups, log.getRecordPush());
        executor = new GraphExecutor(
                environment,
                rpc,
                membership,
                groups,
                deliveryForwarder,
                log,
                log.getRecovery(),
                stateMachine,
                keyedClient,
                attempts,
                graph);
        mainSource = executor.createSource(graph.source());
        replay =
                new PartitionReplay(environment, membership, groups, log.getInventory(), executor::processStoredRecord);
        lostItemFinder = new LostItemFinder(environment, rpc, groups, log, outputs);
        failedItemClient = new FailedItemClient(environment, membership, groups);
        versionActivator = new VersionActivator(environment, rpc, membership, groups, stateMachine);
        changeFeed = new ChangeFeedClient(environment, membership, groups, stateMachine);
        sharedState = new SharedState(environment.getEventLoop(), membership);
        storeMonitor = new StoreMonitor(environment);
        stopCheck = new StopCheck(environment, rpc, membership, this::verifyStorage);
        deferredRunner = new DeferredRunner(
                environment,
                rpc,
                membership,
                groups,
                outputs,
                log,
                log.getRecordPush(),
                log::isDiskExhausted,
                executor::isOverloaded,
                attempts,
                graph.deferredVertices());
        splitDriver = new SplitDriver(
                environment,
                rpc,
                membership,
                groups,
                deferredRunner::findProcessedSequence,
                new PartitionActivator(environment, rpc, membership, groups)::requestActivation);
        administration =
                new ClusterAdministration(environment, rpc, membership, groups, this::isCopysetComplete, log::isFull);
    }

    /** Must precede {@link #start}, so that the archive gets every release. */
    public void enableArchive(ArchiveSettings settings) {
        Archive created =
                new Archive(environment, rpc, membership, log, keyedClient, administration.getMapGroup(), settings);
        created.start();
        archive = created;
    }

    /** A node without the store must still forward releases, and must not call an archived body lost. */
    private void ensureArchive(ClusterMap map) {
        if (map.hasArchive() && archive == null) {
            enableArchive(ArchiveSettings.WITHOUT_STORE);
        }
    }

    /** Thread-safe. */
    public Optional<Archive> findArchive() {
        return Optional.ofNullable(archive);
    }

    public void start() {
        administration.requireKnownFormats();
        membership.addMapListener(this::ensureArchive);
        ensureArchive(membership.getMap());
        groups.start();
        log.start();
        membership.startHeartbeats();
        deferredRunner.start();
        replay.start();
        storeMonitor.start();
        executor.start(deferredRunner);
        new ReleaseOutbox(environment, groups, log, deferredRunner::findReleasableSequence).start();
        versionActivator.start(changeFeed::expireChanges);
        splitDriver.start();
        log.startCopySweeps(keyedClient::releaseIfUnapplied);
        administration.start();
    }

    /** Returns why this node is not fully in service, naming the nodes that it awaits. Empty if it is. */
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        describeServiceProblem().ifPresent(problems::add);
        OverloadReason closedReason = executor.getClosedReason();
        if (closedReason != null) {
            problems.add("refusing requests: " + closedReason.name().toLowerCase(Locale.ROOT));
        }
        if (!log.listAwaitedNodeIds().isEmpty()) {
            problems.add("the message log is awaiting nodes " + log.listAwaitedNodeIds());
        }
        List<ReplicaStatus> replicas = groups.listReplicaStatuses().stream()
                .filter(status ->
                        status.phase() != ReplicaStatus.Phase.LEADER && status.phase() != ReplicaStatus.Phase.FOLLOWER)
                .toList();
        if (!replicas.isEmpty()) {
            problems.add("%d replicas are out of service here, awaiting nodes %s"
                    .formatted(
                            replicas.size(),
                            replicas.stream()
                                    .flatMap(status -> status.awaitedNodeIds().stream())
                                    .distinct()
                                    .sorted()
                                    .toList()));
        }
        List<Integer> silentMemberIds = membership.getMap().listCopysets(environment.getNodeId()).stream()
                .filter(copyset -> copyset.isMoveTarget(environment.getNodeId()))
                .flatMap(copyset -> copyset.nodeIds().stream())
                .filter(nodeId ->
                        membership.isSuspected(nodeId) && !membership.getMap().isLost(nodeId))
                .distinct()
                .sorted()
                .toList();
        if (!silentMemberIds.isEmpty()) {
            problems.add("a slot move to this node may need nodes " + silentMemberIds);
        }
        membership.getMap().listCopysets(environment.getNodeId()).stream()
                .flatMap(copyset -> listUnreadableMoveSources(copyset.copysetId()).stream())
                .distinct()
                .forEach(nodeId -> problems.add("a slot move to this node awaits the end of a read error on nodeId="
                        + nodeId + "; if that node is down, start it or declare it lost"));
        replay.describeProblem().ifPresent(problems::add);
        replicas.stream()
                .flatMap(status -> Stream.ofNullable(status.incompatibility()))
                .limit(1)
                .forEach(problems::add);
        problems.addAll(listStateMismatches());
        return problems;
    }

    /**
     * Lists the items of a partition whose body has no copy left. See {@link LostItemFinder#listLostItems}.
     * Thread-safe.
     */
    public CompletableFuture<LostItemsResponse> listLostItems(int partitionId, long startSequence) {
        return CompletableFuture.supplyAsync(
                        () -> lostItemFinder.listLostItems(partitionId, startSequence), environment.getEventLoop())
                .thenCompose(Function.identity());
    }

    /** See {@link LogInventory#listGaps}. Thread-safe. */
    public CompletableFuture<List<StreamGaps>> listStreamGaps() {
        return CompletableFuture.supplyAsync(() -> log.getInventory().listGaps(), environment.getEventLoop())
                .thenCompose(Function.identity());
    }

    private boolean isDemoted(int copysetId, int nodeId) {
        return groups.listReplicaStatuses().stream()
                .noneMatch(status -> status.voterIds().contains(nodeId)
                        && membership.getMap().getGroupCopyset(status.groupId()).copysetId() == copysetId);
    }

    /** Whether this node is in service in the copyset and holds all data of its slot. */
    public boolean isCopysetComplete(int copysetId) {
        return groups.isCopysetComplete(copysetId)
                && log.isRepaired(environment.getNodeId(), copysetId)
                && listUnreadableMoveSources(copysetId).isEmpty();
    }

    /**
     * A move to this node must not end while these nodes may hold an only copy, since readers would no longer ask them.
     */
    private List<Integer> listUnreadableMoveSources(int copysetId) {
        Copyset copyset = membership.getMap().copysets().get(copysetId);
        return log.listUnreadableSources(copysetId).stream()
                .filter(nodeId -> copyset.isMoveTarget(environment.getNodeId())
                        && !copyset.nodeIds().contains(nodeId))
                .toList();
    }

    /** See {@link StopCheck#listDiskObstacles}. Thread-safe. */
    public CompletableFuture<List<String>> checkStop(int nodeId) {
        return stopCheck.listDiskObstacles(nodeId);
    }

    /** See {@link StopCheck#listObstacles}. Thread-safe. */
    public CompletableFuture<List<String>> checkRestart(int nodeId) {
        return stopCheck.listObstacles(nodeId);
    }

    /** See {@link StopCheck#reserveRestart}. Thread-safe. */
    public CompletableFuture<List<String>> reserveRestart() {
        return stopCheck.reserveRestart();
    }

    /** Whether the copyset is complete here, and no damage to the message log awaits repair. */
    public boolean isCopysetIntact(int copysetId) {
        return isCopysetComplete(copysetId) && log.isIntact(copysetId);
    }

    private CompletableFuture<StorageReport> verifyStorage(StorageRequest request) {
        CompletableFuture<Boolean> verified = request.hasDiscardedNodeId()
                ? log.verifyPairs(request.getDiscardedNodeId(), request.getVerificationId())
                : CompletableFuture.completedFuture(true);
        return verified.thenCompose(isComplete -> createStorageReport(!isComplete));
    }

    private CompletableFuture<StorageReport> createStorageReport(boolean isVerifying) {
        return CompletableFuture.allOf(log.verifySegmentSizes(), storeMonitor.verifyFileSizes())
                .thenCombine(groups.verifyLog(), (_, isRaftLogIntact) -> {
                    ClusterMap map = membership.getMap();
                    StorageReport.Builder report = StorageReport.newBuilder()
                            .setMapEpoch(map.epoch())
                            .setIsVerifying(isVerifying)
                            .setHasIndexGap(log.hasIndexGap())
                            .addAllDemotedNodeIds(groups.listDemotedFollowerIds());
                    map.listCopysets(environment.getNodeId()).stream()
                            .map(Copyset::copysetId)
                            .filter(copysetId -> isRaftLogIntact && isCopysetIntact(copysetId))
                            .forEach(report::addIntactCopysetIds);
                    map.listCopysets(environment.getNodeId())
                            .forEach(copyset -> report.addAllUnreadableSourceNodeIds(
                                    log.listUnreadableSources(copyset.copysetId())));
                    describeServiceProblem().ifPresent(report::setStoreProblem);
                    return report.build();
                });
    }

    /** Describes each replica on this node whose state differs from another member's (I14). */
    public List<String> listStateMismatches() {
        return groups.listReplicaStatuses().stream()
                .filter(status -> !status.divergentNodeIds().isEmpty())
                .map(status -> "the state of partition %d differs from that on nodes %s"
                        .formatted(status.groupId(), status.divergentNodeIds()))
                .toList();
    }

    /** Announces that an operator is stopping this process, so that its end counts against no running item. */
    public CompletableFuture<Void> prepareStop() {
        return CompletableFuture.allOf(attempts.withdrawAttempts(), executor.withdrawTakeoverAttempts());
    }

    /** Like {@link #prepareStop}, and moves the node's leadership and movable work to its partners. */
    public CompletableFuture<Void> beginHandover() {
        isStopping = true;
        membership.getPeerHealth().markStopping();
        return prepareStop();
    }

    /** Whether {@link #beginHandover} was called. Thread-safe. */
    public boolean isStopping() {
        return isStopping;
    }

    /** Whether the node leads no group and has no undelivered request, or no healthy partner could take them over. */
    public boolean isHandoverComplete() {
        return !membership.getPeerHealth().hasHealthyPartner()
                || (executor.streamUndeliveredRequests().findAny().isEmpty()
                        && groups.listReplicaStatuses().stream()
                                .noneMatch(status -> status.phase() == ReplicaStatus.Phase.LEADER));
    }

    private Optional<String> describeServiceProblem() {
        return isStopping ? Optional.of("stopping") : storeMonitor.describeProblem();
    }

    public LostItemFinder getLostItemFinder() {
        return lostItemFinder;
    }

    public FailedItemClient getFailedItemClient() {
        return failedItemClient;
    }

    public ClusterAdministration getAdministration() {
        return administration;
    }

    /** Whether the node admits requests when it has capacity. Thread-safe. */
    public boolean isAccepting() {
        return executor.getClosedReason() == null;
    }

    /** Returns the oldest matching undelivered requests: those that this process took over, then its own. */
    public List<UndeliveredRequest> listUndeliveredRequests(Predicate<UndeliveredRequest> filter, int maxCount) {
        return executor.streamUndeliveredRequests()
                .filter(filter)
                .limit(maxCount)
                .toList();
    }

    public EventLoop getEventLoop() {
        return environment.getEventLoop();
    }

    public DeliveryForwarder getDeliveryForwarder() {
        return deliveryForwarder;
    }

    public Rpc getRpc() {
        return rpc;
    }

    public MembershipService getMembership() {
        return membership;
    }

    public ReplicatedLog getLog() {
        return log;
    }

    @Override
    public Source<I> getSource() {
        return mainSource;
    }

    @Override
    public <T> Source<T> getSource(String sourceName, Codec<T> codec) {
        return executor.createSource(graph.getSourceVertex(sourceName, codec));
    }

    @Override
    public PartitionClient getKeyedClient() {
        return keyedClient;
    }

    @Override
    public KeyedClient getKeyedClient(String stageName) {
        return new PartitionClient(keyedClient, graph.getKeyedVertex(stageName).name());
    }

    @Override
    public ChangeFeed getChangeFeed() {
        return changeFeed;
    }

    @Override
    public BodyReader getBodyReader() {
        return log;
    }

    @Override
    public DeferredClient getDeferredClient(String stageName) {
        return deferredRunner.getClient(stageName);
    }

    @Override
    public <S, O> CompletableFuture<O> callStage(String stageName, S input, BodyReference body) {
        return executor.callStage(graph.getStatelessVertex(stageName).name(), input, body);
    }

    @Override
    public <S, O> void addOutputListener(String stageName, BiConsumer<S, O> listener) {
        executor.addOutputListener(stageName, listener);
    }

    @Override
    public void shareState(String name, Supplier<byte[]> producer, Consumer<byte[]> consumer) {
        environment.getEventLoop().execute(() -> sharedState.addState(name, producer, consumer));
    }
}
