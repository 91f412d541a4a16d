package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.proto.CoverageRequest;
import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.proto.RangeOutput;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.proto.SummaryQueryRequest;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One deferred stage on one node: its store, its processor and the schedulers of the partitions that the node leads.
 * Owned by the event loop, except for the methods of {@link DeferredClient}.
 */
final class StageDriver implements DeferredClient {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    final LocalStore store;
    final RangeProcessor processor;
    final ResultExporter exporter;
    final ResultImporter importer;
    private final ProcessorTable processors;
    private final QueryExecutor queries;
    private final SummaryQueries summaryQueries;
    private final DeferredContext context;
    private final NodeEnvironment environment;
    private final RaftGroups groups;
    private final Map<Integer, OutputHistory> histories = new TreeMap<>();
    private final Map<Integer, RangeScheduler> schedulers = new TreeMap<>();

    /** Those of partitions that this node has just stopped leading, and whose summaries it still has. */
    private final List<RangeScheduler> formerSchedulers = new ArrayList<>();

    private List<List<Integer>> holderOrders = List.of();
    private long holderOrderEpoch = -1;
    private long backlogAgeNanos;
    private double fillRatio;

    StageDriver(DeferredContext context, RaftGroups groups, BodyReader bodyReader, long memoryBytes) {

        this.context = context;
        this.environment = context.environment();
        this.groups = groups;
        this.queries = new QueryExecutor(context);
        this.store = new LocalStore(context, queries, memoryBytes / 5);
        this.summaryQueries = new SummaryQueries(context, groups, queries);
        this.processor = new RangeProcessor(context, bodyReader, memoryBytes * 3 / 5);
        this.processors = new ProcessorTable(context);
        CopyTasks copyTasks = new CopyTasks(context);
        this.exporter = new ResultExporter(context, store, copyTasks);
        this.importer = new ResultImporter(context, store, copyTasks);
        String[] labels = {"stage", context.vertex().name()};
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "deferred_backlog_items",
                "Outputs of the partitions that this node leads that no live member has processed.",
                () -> countOutputs(PartitionCoverage::findUncovered),
                labels);
        metrics.registerGauge(
                "deferred_under_replicated_items",
                "Outputs of those partitions with results on fewer than two live members.",
                () -> countOutputs(PartitionCoverage::findUnderReplicated),
                labels);
        metrics.registerGauge(
                "deferred_backlog_age_seconds",
                "Age of the oldest output of the backlog, up to 30 minutes.",
                () -> backlogAgeNanos / 1e9,
                labels);
        metrics.registerGauge(
                "deferred_backlog_pressure_ratio", "The backlog divided by its cap.", this::getFillRatio, labels);
    }

    /** Returns the mean of {@link RangeScheduler#getFillRatio} over the led partitions. */
    double getFillRatio() {
        return fillRatio;
    }

    CoverageStatus getStatus(CoverageRequest request) {
        DeferredTarget target = request.getTarget();
        OutputHistory history = histories.get(target.getPartitionId());
        if (history != null) {
            history.recordSequence(context.getNanoTime(), request.getLastSequence(), target.getLossGeneration());
        }
        store.skipOrdinaryOutputs(target, request.getOrdinarySequencesList());
        return store.getStatus(target).toBuilder()
                .setOutputsPerSecond(processor.getOutputsPerSecond() / Math.max(1, histories.size()))
                .build();
    }

    long getBacklogAgeNanos() {
        return backlogAgeNanos;
    }

    /** See {@link DeferredRunner#findReleasableSequence}. */
    long findReleasableSequence(int partitionId) {
        if (!context.vertex().stage().needsReleasedBodies()) {
            return Long.MAX_VALUE;
        }
        RangeScheduler scheduler = schedulers.get(partitionId);
        return scheduler != null && context.hasLocalGeneration(scheduler.coverage.target)
                ? scheduler.coverage.findLastDurableSequence()
                : 0;
    }

    /** See {@link DeferredRunner#findProcessedSequence}. */
    long findProcessedSequence(int partitionId) {
        RangeScheduler scheduler = schedulers.get(partitionId);
        return scheduler == null
                ? 0
                : scheduler
                                .coverage
                                .findComplement(scheduler.coverage.findUncovered())
                                .findNextAbsent(1)
                        - 1;
    }

    void start() {
        store.start();
        environment.scheduleMaintenance(TICK_INTERVAL, this::onTick);
    }

    @Override
    public CompletableFuture<List<DeferredStore.Answer>> runQuery(String key, byte[] query, long lastSequence) {
        CompletableFuture<List<DeferredStore.Answer>> result = new CompletableFuture<>();
        environment.getEventLoop().execute(() -> {
            int partitionId = context.membership().getMap().findPartitionId(key);
            new MemberQuery(context, partitionId, key, query, lastSequence, result)
                    .start(updateHolderOrders().get(partitionId));
        });
        return result;
    }

    @Override
    public CompletableFuture<DeferredStore.Answer> querySummaries(String key, byte[] query, List<KeyedOutput> outputs) {
        List<RangeOutput> encoded =
                outputs.stream().map(RangeOutputs::encodeOutput).toList();
        return CompletableFuture.supplyAsync(
                        () -> summaryQueries.sendQuery(key, query, encoded), environment.getEventLoop())
                .thenCompose(Function.identity());
    }

    CompletableFuture<Packet<ResultQueryResponse>> querySummaries(SummaryQueryRequest request) {
        RangeScheduler scheduler = schedulers.get(request.getTarget().getPartitionId());
        if (scheduler != null) {
            scheduler.recordQueriedOutputs(request.getOutputsCount());
        }
        return summaryQueries.runQuery(request);
    }

    @Override
    public void storeEarlyResults(
            DeferredStore.Partition partition, SequenceSet sequences, List<DeferredStore.Result> results) {
        environment.getEventLoop().execute(() -> {
            int partitionId = partition.partitionId();
            if (partitionId < holderOrders.size()) {
                new EarlyResultClient(context, context.createTarget(partitionId, partition.lossGeneration()))
                        .sendResults(holderOrders.get(partitionId), sequences, results);
            }
        });
    }

    @Override
    public CompletableFuture<Void> rebuildLocalStore() {
        CompletableFuture<LocalStore> onEventLoop = new CompletableFuture<>();
        CompletableFuture<Void> result = onEventLoop.thenCompose(localStore -> localStore.removePartitions(_ -> true));
        environment.getEventLoop().execute(() -> onEventLoop.complete(store));
        return result;
    }

    /**
     * Counts the selected outputs of the led partitions, and those that were emitted since the last tick. A partition
     * whose coverage a new leader does not know yet counts as 1.
     */
    private double countOutputs(Function<PartitionCoverage, SequenceSet> selector) {
        long count = 0;
        for (int partitionId : listLocalPartitions()) {
            if (groups.isLocalLeader(partitionId)) {
                RangeScheduler scheduler = schedulers.get(partitionId);
                long lastSequence = context.outputs().getLastSequence(partitionId);
                count += scheduler == null || !scheduler.coverage.isKnown()
                        ? Math.min(1, lastSequence)
                        : SequenceSets.countSequences(selector.apply(scheduler.coverage))
                                + lastSequence
                                - scheduler.coverage.getLastSequence();
            }
        }
        return (double) count;
    }

    private List<Integer> listLocalPartitions() {
        return groups.listLocalGroups().stream()
                .filter(groupId -> groupId != ClusterMap.MAP_GROUP_ID && groups.getLocalState(groupId) != null)
                .toList();
    }

    private List<List<Integer>> updateHolderOrders() {
        ClusterMap map = context.membership().getMap();
        if (map.epoch() != holderOrderEpoch) {
            holderOrderEpoch = map.epoch();
            holderOrders = computeHolderOrders(map);
            processors.setPartners(map.listPartners(environment.getNodeId()));
        }
        return holderOrders;
    }

    private void onTick() {
        ClusterMap map = context.membership().getMap();
        updateHolderOrders();
        List<Integer> partitionIds = listLocalPartitions();
        histories.keySet().retainAll(partitionIds);
        for (RangeScheduler scheduler : List.copyOf(schedulers.values())) {
            int partitionId = scheduler.coverage.target.getPartitionId();
            boolean isCurrent = scheduler.coverage.isCurrent(holderOrders.get(partitionId));
            if (!isCurrent || !groups.isLocalLeader(partitionId)) {
                schedulers.remove(partitionId);
                if (isCurrent) {
                    scheduler.endLeadership(context.outputs().getLastSequence(partitionId));
                    formerSchedulers.add(scheduler);
                }
            }
        }
        formerSchedulers.removeIf(RangeScheduler::hasEnded);
        long nowNanos = context.getNanoTime();
        backlogAgeNanos = 0;
        // The leader of a hot partition refuses requests before the others do. Its partners then process its ranges.
        boolean mustDefer =
                context.mustDefer() && !context.membership().getPeerHealth().havePartnersSpareCpu();
        for (int partitionId : partitionIds) {
            long lastSequence = context.outputs().getLastSequence(partitionId);
            if (lastSequence == 0 && map.partitioning().pendingIds().contains(partitionId)) {
                continue; // The outputs that a new partition copies are old, so they must precede its history.
            }
            OutputHistory history = histories.computeIfAbsent(partitionId, _ -> new OutputHistory());
            history.recordSequence(nowNanos, lastSequence, context.outputs().getLossGeneration(partitionId));
            if (lastSequence == 0 || !groups.isLocalLeader(partitionId)) {
                continue;
            }
            RangeScheduler scheduler = schedulers.computeIfAbsent(
                    partitionId,
                    _ -> new RangeScheduler(
                            context,
                            partitionId,
                            holderOrders.get(partitionId),
                            history,
                            processors,
                            this::assignRanges));
            scheduler.updateBacklog(lastSequence, mustDefer);
            backlogAgeNanos = Math.max(backlogAgeNanos, scheduler.getBacklogAgeNanos());
        }
        fillRatio = schedulers.values().stream()
                .mapToDouble(RangeScheduler::getFillRatio)
                .average()
                .orElse(0);
        processors.onTick();
        queries.onTick();
        schedulers.values().forEach(RangeScheduler::onTick);
        assignRanges();
    }

    /** The partition that would finish last uses the credits first. */
    private void assignRanges() {
        formerSchedulers.forEach(RangeScheduler::assignRanges);
        schedulers.values().stream()
                .sorted(Comparator.comparingDouble(RangeScheduler::getFillRatio).reversed())
                .forEach(RangeScheduler::assignRanges);
    }

    /**
     * Returns the members of each partition with its spare last, such that each node is the spare of about a third of
     * its partitions.
     */
    private static List<List<Integer>> computeHolderOrders(ClusterMap map) {
        Map<Integer, Integer> excessByNode = new HashMap<>();
        List<List<Integer>> orders = new ArrayList<>();
        for (int partitionId = 0; partitionId < map.getPartitionCount(); partitionId++) {
            List<Integer> order =
                    new ArrayList<>(map.getGroupCopyset(partitionId).nodeIds());
            order.forEach(nodeId -> excessByNode.merge(nodeId, 1, Integer::sum));
            order.sort(Comparator.comparingInt(nodeId -> excessByNode.getOrDefault(nodeId, 0)));
            excessByNode.merge(order.getLast(), -order.size(), Integer::sum);
            orders.add(order);
        }
        return orders;
    }
}
