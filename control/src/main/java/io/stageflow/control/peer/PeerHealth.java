package io.stageflow.control.peer;

import static io.stageflow.control.ControlSettings.CONDITION_HOLD_TICKS;
import static io.stageflow.control.ControlSettings.CONDITION_ONSET_TICKS;
import static io.stageflow.control.ControlSettings.LOOP_WAITS_PER_REQUEST;
import static io.stageflow.control.ControlSettings.MIN_CYCLE_UTILIZATION;
import static io.stageflow.control.ControlSettings.MIN_OFFLOAD_UTILIZATION;
import static io.stageflow.control.ControlSettings.REMOTE_COST_FACTOR;
import static io.stageflow.control.ControlSettings.SIGNIFICANT_DELAY_NANOS;
import static io.stageflow.control.ControlSettings.SLOW_DELAY_FACTOR;
import static io.stageflow.control.ControlSettings.STARVATION_DELAY_NANOS;
import static io.stageflow.control.ControlSettings.UNRESPONSIVE_LATENCY_NANOS;

import io.stageflow.control.load.Hysteresis;
import io.stageflow.control.load.NodeLoad;
import io.stageflow.control.load.StarvationDetector;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * All that a node knows about the speed of itself and its peers: the latencies of its requests by node and
 * {@link Resource}, and the {@link HealthReport} of each partner. Reports keep arriving from a node that gets no work,
 * so its recovery is seen without a probe. It affects routing only, never safety. Not thread-safe.
 */
public final class PeerHealth {
    private static final int MAX_HOLD_DOUBLING_COUNT = 4;
    private static final double BUSY_OFFLOAD_LEVEL = 0.5;
    /** Admission regulates the delay of an overloaded node, so a lower one would feign spare CPU. */
    private static final long MIN_OVERLOADED_DELAY_NANOS = STARVATION_DELAY_NANOS / 4;

    private static final long LONG_STALL_NANOS = 1_000_000_000;
    /** Two long stalls within this time make a node slow. */
    private static final long REPEATED_STALL_NANOS = 10_000_000_000L;

    public final SlowNodeGossip slowNodes;

    final int localNodeId;
    final LongSupplier clock;
    private final FailureDetector failureDetector;
    private final Map<Resource, Map<Integer, LatencyEstimate>> estimates = new EnumMap<>(Resource.class);
    private final Map<Integer, HealthReport> partnerReports = new HashMap<>();
    private final Set<Integer> starvedPartnerIds = new HashSet<>();
    private final Hysteresis busyFlag = new Hysteresis(
            CONDITION_ONSET_TICKS, CONDITION_HOLD_TICKS, CONDITION_HOLD_TICKS << MAX_HOLD_DOUBLING_COUNT);
    private final Hysteresis slowFlag =
            new Hysteresis(CONDITION_ONSET_TICKS, CONDITION_HOLD_TICKS, CONDITION_HOLD_TICKS);
    private final OffloadController offload = new OffloadController();
    private BooleanSupplier isOverloaded = () -> false;
    private StarvationDetector starvation = new StarvationDetector();
    private HealthReport localReport = HealthReport.UNKNOWN;
    private long lastLongStallNanos;
    private boolean isLocalCpuOverloaded;
    private boolean isStopping;
    private double relativeColdness;
    private double minLoadedUtilization = MIN_CYCLE_UTILIZATION;

    /** The reports of the live partners. A node that has lost them all still compares itself with the last ones. */
    private List<HealthReport> referenceReports = List.of();

    /** {@code clock} returns nanoseconds. */
    public PeerHealth(int localNodeId, LongSupplier clock, Duration heartbeatInterval) {
        this.localNodeId = localNodeId;
        this.clock = clock;
        this.slowNodes = new SlowNodeGossip(clock);
        this.lastLongStallNanos = clock.getAsLong() - REPEATED_STALL_NANOS;
        this.failureDetector = new FailureDetector(clock, heartbeatInterval.toNanos());
    }

    /** {@code isOverloaded} says whether this node refuses requests for lack of capacity. */
    public void setOverloadSignal(BooleanSupplier isOverloaded) {
        this.isOverloaded = isOverloaded;
    }

    public void setStarvationDetector(StarvationDetector starvation) {
        this.starvation = starvation;
    }

    /** See {@link io.stageflow.control.load.LoadMonitor#getRelativeColdness}. */
    public void setRelativeColdness(double relativeColdness) {
        this.relativeColdness = relativeColdness;
    }

    /**
     * The process will end soon. It counts as busy from now on, so that its work moves away. As a slow node, it would
     * make its partitions refuse requests if another member is slow after its own restart.
     */
    public void markStopping() {
        isStopping = true;
    }

    /** Whether a live partner is healthy, and so could take over work. */
    public boolean hasHealthyPartner() {
        return partnerReports.keySet().stream()
                .anyMatch(id -> !isSuspected(id) && getCondition(id) == NodeCondition.HEALTHY);
    }

    public boolean isStopping() {
        return isStopping;
    }

    public void recordLatency(int nodeId, Resource resource, double latencyNanos) {
        getEstimate(nodeId, resource).recordSample(Math.max(0, latencyNanos), clock.getAsLong());
    }

    /** Keeps a node that fails quickly from looking fast. */
    public void recordFailure(int nodeId, Resource resource) {
        recordLatency(nodeId, resource, Math.max(getLatencyNanos(nodeId, resource), UNRESPONSIVE_LATENCY_NANOS));
    }

    /**
     * Records the outcome of a request that starts now; until then, its age counts. The node must answer in order, so
     * that an older request without a response is known to be lost.
     */
    public <T> CompletableFuture<T> trackRequest(int nodeId, Resource resource, CompletableFuture<T> response) {
        LatencyEstimate estimate = getEstimate(nodeId, resource);
        long startNanos = clock.getAsLong();
        estimate.pendingStartNanos.add(startNanos);
        return response.whenComplete((_, failure) -> {
            long nowNanos = clock.getAsLong();
            if (failure == null) {
                estimate.pendingStartNanos.removeIf(otherNanos -> otherNanos - startNanos <= 0);
                estimate.recordSample((double) (nowNanos - startNanos), nowNanos);
            } else {
                estimate.pendingStartNanos.removeFirstOccurrence(startNanos);
                recordFailure(nodeId, resource);
            }
        });
    }

    /** Returns the recent mean latency, which decays to 0 while there are no samples. */
    public double getLatencyNanos(int nodeId, Resource resource) {
        LatencyEstimate estimate = getEstimates(resource).get(nodeId);
        return estimate == null ? 0 : estimate.getMeanNanos(clock.getAsLong());
    }

    boolean hasOverdueRequest(int nodeId, Resource resource) {
        LatencyEstimate estimate = getEstimates(resource).get(nodeId);
        return estimate != null && estimate.hasOverdueRequest(clock.getAsLong());
    }

    /** Returns the median of {@link #getLatencyNanos} among the nodes that have a sample, or 0 if none has. */
    public double getMedianLatencyNanos(Resource resource) {
        long nowNanos = clock.getAsLong();
        return findMedian(
                getEstimates(resource).values().stream().mapToDouble(estimate -> estimate.getMeanNanos(nowNanos)), 0);
    }

    public void recordReport(int partnerId, HealthReport report) {
        partnerReports.put(partnerId, report);
        slowNodes.recordCondition(partnerId, report.condition());
    }

    public void recordStarvation(int partnerId, boolean isStarved) {
        if (isStarved) {
            starvedPartnerIds.add(partnerId);
        } else {
            starvedPartnerIds.remove(partnerId);
        }
    }

    /** Whether this node or a partner is starved, as its {@link StarvationDetector} says. Such a node is also slow. */
    public boolean isStarved(int nodeId) {
        return nodeId == localNodeId ? starvation.isStarved() : starvedPartnerIds.contains(nodeId);
    }

    public void recordHeartbeat(int partnerId) {
        failureDetector.recordHeartbeat(partnerId);
    }

    /** Sets the nodes from which heartbeats are expected. */
    public void setPartners(List<Integer> partnerIds) {
        failureDetector.setPartners(partnerIds);
        partnerReports.keySet().retainAll(partnerIds);
        starvedPartnerIds.retainAll(partnerIds);
    }

    /**
     * Returns the time since the last heartbeat of a partner, not counting pauses of this node. Returns 0 for this node
     * and for nodes that are not partners.
     */
    public long getSilenceNanos(int nodeId) {
        return failureDetector.getSilenceNanos(nodeId);
    }

    /** Returns a partner's heartbeats that arrived since the last but one of this node's own. */
    public int countRecentHeartbeats(int partnerId) {
        return failureDetector.countRecentHeartbeats(partnerId);
    }

    /** Whether a partner has missed three heartbeats. */
    public boolean isSuspected(int nodeId) {
        return failureDetector.isSuspected(nodeId);
    }

    /**
     * Returns the last report of this node or a partner. Any other node counts as idle, and as healthy unless it is
     * known to be slow.
     */
    public HealthReport getReport(int nodeId) {
        HealthReport report = nodeId == localNodeId ? localReport : partnerReports.get(nodeId);
        if (report != null) {
            return report;
        }
        return slowNodes.isSlow(nodeId) ? HealthReport.UNKNOWN_SLOW : HealthReport.UNKNOWN;
    }

    public NodeCondition getCondition(int nodeId) {
        return getReport(nodeId).condition();
    }

    /** Whether the node is slow or stalled. */
    public boolean isSlow(int nodeId) {
        return getCondition(nodeId).compareTo(NodeCondition.SLOW) >= 0;
    }

    /** Whether the node should get no work that another node can do, or that can wait. */
    public boolean isAvoided(int nodeId) {
        return isSlow(nodeId) || isSuspected(nodeId);
    }

    /**
     * Whether this node gets the heartbeats of more than half of its partners, and so is not the one that is cut off.
     */
    public boolean hearsMostPartners() {
        return 2 * partnerReports.keySet().stream().filter(this::isSuspected).count() < partnerReports.size();
    }

    /**
     * Returns 0 while the node's CPU delay is insignificant, and 1 from twice that. Repair and moves slow down with it.
     */
    public double getSaturation(int nodeId) {
        return Math.clamp(
                LOOP_WAITS_PER_REQUEST * (double) getReport(nodeId).cpuDelayNanos() / SIGNIFICANT_DELAY_NANOS - 1,
                0,
                1);
    }

    /** Whether this node or a partner uses so much CPU that saving some is worth a little latency or redundancy. */
    public boolean isLoaded(int nodeId) {
        return getReport(nodeId).cpuUtilization() >= minLoadedUtilization;
    }

    /** Whether this node refuses requests while its CPU is loaded, so that saved CPU time becomes goodput. */
    public boolean isLocalCpuOverloaded() {
        return isLocalCpuOverloaded;
    }

    /** Lets a simulation run the paths of loaded nodes without the load. */
    public void setMinLoadedUtilization(double minLoadedUtilization) {
        this.minLoadedUtilization = minLoadedUtilization;
    }

    /** Whether the node refuses requests, or uses all its CPU without deferred work. */
    public boolean isFullyUsed(int nodeId) {
        return getReport(nodeId).cpuUtilization() >= 1;
    }

    /** Whether at least three in four of the partners that are not avoided have CPU for deferred work. */
    public boolean havePartnersSpareCpu() {
        int partnerCount = 0;
        int fullyUsedCount = 0;
        for (int partnerId : partnerReports.keySet()) {
            if (!isAvoided(partnerId)) {
                partnerCount++;
                fullyUsedCount += isFullyUsed(partnerId) ? 1 : 0;
            }
        }
        return partnerCount > 0 && 4 * fullyUsedCount <= partnerCount;
    }

    /** Unlike {@link #isSlow}, ignores a single stall. */
    public boolean isLocalNodeSlow() {
        return slowFlag.isSet() || starvation.isStarved();
    }

    /** Whether this node is slow, and its CPU is a cause. */
    public boolean isLocalCpuSlow() {
        return starvation.isStarved() || (slowFlag.isSet() && localReport.cpuDelayNanos() > MIN_OVERLOADED_DELAY_NANOS);
    }

    /** Whether this node has less spare CPU than its partners even now, after the work that it has shed so far. */
    public boolean hasExcessLoad() {
        return busyFlag.isCausePersistent();
    }

    /**
     * Compares this node with its partners, once per heartbeat interval, and returns the report for them. All
     * conditions but a stall are relative, so a uniform overload moves no work.
     */
    public HealthReport updateLocalReport(NodeLoad load) {
        isLocalCpuOverloaded = isOverloaded.getAsBoolean() && load.cpuUtilization() >= minLoadedUtilization;
        long stallNanos = failureDetector.recordTick();
        List<HealthReport> liveReports = partnerReports.keySet().stream()
                .filter(partnerId -> !isSuspected(partnerId))
                .map(this::getReport)
                .toList();
        referenceReports = liveReports.isEmpty() ? referenceReports : liveReports;
        boolean isStalled = stallNanos > 0;
        long nowNanos = clock.getAsLong();
        long cpuNanos = Math.max(
                Math.max(load.eventLoopDelayNanos(), stallNanos),
                isOverloaded.getAsBoolean() ? MIN_OVERLOADED_DELAY_NANOS : 0);
        // A node that sleeps between cycles has no slower disk or network than partners that do not.
        long waitNanos = cpuNanos + load.cycleNanos();
        long diskNanos =
                subtractLoopWaits(getEstimate(localNodeId, Resource.SYNC).getMedianNanos(nowNanos), waitNanos);
        long networkNanos = subtractLoopWaits(
                partnerReports.keySet().stream()
                        .filter(partnerId -> !isAvoided(partnerId))
                        .mapToDouble(partnerId ->
                                getEstimate(partnerId, Resource.HEARTBEAT).getMedianNanos(nowNanos))
                        .min()
                        .orElse(0),
                waitNanos);
        boolean lacksCpu = load.isStarved() || cpuNanos > STARVATION_DELAY_NANOS;
        boolean stallsRepeatedly = recordStall(stallNanos, nowNanos);
        // Short pauses delay an event loop that is neither busy nor overloaded.
        boolean pausesOften =
                isInterrupted(load, cpuNanos) && cpuNanos > MIN_OVERLOADED_DELAY_NANOS && !isOverloaded.getAsBoolean();
        boolean isSlow =
                ((lacksCpu || pausesOften) && exceedsMedian(cpuNanos, report -> (double) report.cpuDelayNanos()))
                        || exceedsMedian(diskNanos, report -> (double) report.diskDelayNanos())
                        || exceedsMedian(networkNanos, report -> (double) report.networkDelayNanos());
        // A node that lacks CPU has few ticks, so two in a row suffice.
        int weight = lacksCpu ? CONDITION_ONSET_TICKS / 2 : 1;
        slowFlag.recordTick(isSlow, stallsRepeatedly ? CONDITION_ONSET_TICKS : weight);
        double partnerUtilization = liveReports.stream()
                .filter(report -> report.condition() == NodeCondition.HEALTHY)
                .mapToDouble(HealthReport::cpuUtilization)
                .average()
                .orElse(1);
        double offloadLevel = offload.updateLevel(load.cpuUtilization(), partnerUtilization, relativeColdness);
        // One saturated thread overloads a node with many cores at a low utilization.
        boolean isOverloadedAlone = isOverloaded.getAsBoolean() && partnerUtilization < MIN_OFFLOAD_UTILIZATION;
        // After one pause, the mean delay falls by a third per tick. Those ticks are no new evidence.
        boolean isDecaying = cpuNanos < localReport.cpuDelayNanos() * 4 / 5;
        busyFlag.recordTick(
                isSlow || offloadLevel > BUSY_OFFLOAD_LEVEL || isOverloadedAlone || isInterrupted(load, cpuNanos),
                isDecaying ? 0 : 1);

        NodeCondition condition = busyFlag.isSet() || starvation.isBacklogged() || isStopping
                ? NodeCondition.BUSY
                : NodeCondition.HEALTHY;
        if (isStalled || isLocalNodeSlow()) {
            condition = isStalled ? NodeCondition.STALLED : NodeCondition.SLOW;
        }
        localReport = new HealthReport(
                cpuNanos,
                diskNanos,
                networkNanos,
                isOverloaded.getAsBoolean() ? 1 : load.cpuUtilization(),
                isStopping ? OffloadController.MAX_LEVEL : offloadLevel,
                condition);
        return localReport;
    }

    /** Returns whether this stall is long, and began soon after another. */
    private boolean recordStall(long stallNanos, long nowNanos) {
        if (stallNanos < LONG_STALL_NANOS) {
            return false;
        }
        boolean isRepeated = nowNanos - stallNanos - lastLongStallNanos < REPEATED_STALL_NANOS;
        lastLongStallNanos = nowNanos;
        return isRepeated;
    }

    static long subtractLoopWaits(double latencyNanos, long cpuDelayNanos) {
        return Math.max(0, (long) latencyNanos - LOOP_WAITS_PER_REQUEST * cpuDelayNanos);
    }

    /** Frequent short pauses delay a node whose utilization is low. A higher one would explain the delay. */
    private boolean isInterrupted(NodeLoad load, long cpuDelayNanos) {
        double medianNanos = findMedian(
                referenceReports.stream().mapToDouble(report -> (double) report.cpuDelayNanos()),
                Double.POSITIVE_INFINITY);
        return load.cpuUtilization() < MIN_OFFLOAD_UTILIZATION / 2
                && (double) cpuDelayNanos
                        > REMOTE_COST_FACTOR * medianNanos + SIGNIFICANT_DELAY_NANOS / LOOP_WAITS_PER_REQUEST;
    }

    /** The partners' CPU delay widens the margin, because it is the error of the other delays. */
    private boolean exceedsMedian(long delayNanos, ToDoubleFunction<HealthReport> getDelayNanos) {
        double medianNanos = findMedian(
                referenceReports.stream()
                        .mapToDouble(report ->
                                Math.max(getDelayNanos.applyAsDouble(report), (double) report.cpuDelayNanos())),
                Double.POSITIVE_INFINITY);
        return (double) delayNanos > SLOW_DELAY_FACTOR * medianNanos + SIGNIFICANT_DELAY_NANOS;
    }

    private static double findMedian(DoubleStream values, double defaultValue) {
        double[] sortedValues = values.toArray();
        Arrays.sort(sortedValues);
        return sortedValues.length == 0 ? defaultValue : sortedValues[(sortedValues.length - 1) / 2];
    }

    private Map<Integer, LatencyEstimate> getEstimates(Resource resource) {
        return estimates.computeIfAbsent(resource, _ -> new HashMap<>());
    }

    private LatencyEstimate getEstimate(int nodeId, Resource resource) {
        return getEstimates(resource).computeIfAbsent(nodeId, _ -> new LatencyEstimate(resource));
    }
}
