package io.stageflow.cluster.takeover;

import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.MergedBatches;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.StreamRecovery;
import io.stageflow.cluster.log.StreamRecovery.OpenStream;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.queue.ExecutionContext;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.source.DurableSource;
import io.stageflow.control.ControlSettings;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node takes over or seals a stream. Owned by the event loop.
 *
 * <p>Holders act in rank order. A holder of a later rank normally finds the checkpoint that an earlier one published,
 * and has nothing to do. Acting without need is harmless (I6).
 */
public final class TakeoverCoordinator implements DurableSource.Takeovers {
    private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverCoordinator.class);
    private static final long RANK_DELAY_NANOS = Duration.ofMillis(1500).toNanos();

    /**
     * A writer gets this long to reach a partition that a holder has reached. Otherwise the recovery of one partition
     * would start a takeover of every writer that was waiting for it.
     */
    private static final Duration STALLED_WRITER_DELAY = Duration.ofSeconds(2);

    /** A writer that moves to a new stream gets this long to complete its appends, which a fence would fail. */
    private static final long FENCE_DELAY_NANOS = Duration.ofMillis(1500).toNanos();

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final int PROBE_COUNT = 3;
    private static final byte[] PROBE_OPERATION = PartitionOperation.newBuilder()
            .setDeliveries(MergedBatches.getDefaultInstance())
            .build()
            .toByteArray();

    /** The takeover of one stream and its schedule. */
    private final class Watch {
        final StreamTakeover takeover;
        long triggeredNanos;
        long nextPassNanos;
        int passCount;
        long fenceNanos;
        boolean isSuperseded;
        boolean isWrittenByThisProcess;
        boolean isTriggered;
        boolean isRunning;
        boolean awaitsOnlyIndexGap;

        Watch(StreamId streamId) {
            takeover = new StreamTakeover(context, attempts, streamId);
        }
    }

    private final ExecutionContext context;
    private final NodeEnvironment environment;
    private final Membership membership;
    private final RaftGroups groups;
    private final StreamRecovery recovery;
    private final AttemptRegistry attempts;
    private final Map<StreamId, Watch> watches = new TreeMap<>();
    private final Map<Integer, List<Integer>> stalledPartitionIdsByWriter = new HashMap<>();
    private long passCount;

    public TakeoverCoordinator(
            ExecutionContext context, Rpc rpc, Membership membership, RaftGroups groups, StreamRecovery recovery) {
        this.context = context;
        this.environment = context.environment();
        this.membership = membership;
        this.groups = groups;
        this.recovery = recovery;
        this.attempts = new AttemptRegistry(environment, rpc, membership, recovery);
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter(
                "takeover_passes", "Takeover passes that found unfinished records", () -> (double) passCount);
        metrics.registerGauge(
                "takeover_unsealed_streams",
                "Superseded streams that are not closed, unless only a read error keeps them open",
                this::countUnsealedStreams);
    }

    public void start() {
        environment.scheduleMaintenance(Membership.HEARTBEAT_INTERVAL, () -> {
            List<OpenStream> streams = recovery.listOpenStreams();
            watches.keySet()
                    .retainAll(streams.stream().map(OpenStream::streamId).toList());
            streams.forEach(this::checkStream);
            attempts.retainStreams(watches.keySet());
        });
    }

    /** See {@link AttemptRegistry#withdrawAttempts}. */
    public CompletableFuture<Void> withdrawAttempts() {
        return attempts.withdrawAttempts();
    }

    @Override
    public int countRunningRecords() {
        int count = 0;
        for (var watch : watches.values()) {
            count += watch.takeover.getProcessingCount();
        }
        return count;
    }

    @Override
    public int countUnsealedStreams() {
        return (int) recovery.listOpenStreams().stream()
                .filter(OpenStream::isSuperseded)
                .map(stream -> watches.get(stream.streamId()))
                .filter(watch -> watch == null || !watch.awaitsOnlyIndexGap)
                .count();
    }

    public Stream<UndeliveredRequest> streamUndeliveredRequests() {
        return watches.values().stream().flatMap(watch -> watch.takeover.streamUndeliveredRequests());
    }

    public void setStalledPartitions(int writerNodeId, List<Integer> partitionIds) {
        if (partitionIds.isEmpty()) {
            stalledPartitionIdsByWriter.remove(writerNodeId);
            return;
        }
        environment.getLoadMonitor().idleness.recordActivity();
        // The writer's map may be newer.
        int partitionCount = membership.getMap().getPartitionCount();
        stalledPartitionIdsByWriter.put(
                writerNodeId,
                partitionIds.stream().filter(id -> id < partitionCount).toList());
    }

    /** A former partner sends no heartbeat that would replace its last report. */
    private List<Integer> listStalledPartitions(int writerNodeId) {
        List<Integer> partitionIds = stalledPartitionIdsByWriter.getOrDefault(writerNodeId, List.of());
        return partitionIds.isEmpty() || membership.listPartners().contains(writerNodeId) ? partitionIds : List.of();
    }

    private void checkStream(OpenStream stream) {
        int writerNodeId = stream.streamId().nodeId();
        Watch watch = watches.computeIfAbsent(stream.streamId(), Watch::new);
        List<Integer> stalledPartitionIds = listStalledPartitions(writerNodeId);
        boolean isAbandoned = stream.isSuperseded() || stream.isUnconfirmed() || membership.isSuspected(writerNodeId);
        long nowNanos = environment.getEventLoop().getNanoTime();
        if (!watch.isSuperseded) {
            watch.fenceNanos = nowNanos + FENCE_DELAY_NANOS;
            watch.isWrittenByThisProcess |= writerNodeId == environment.getNodeId() && !stream.isSuperseded();
        }
        watch.isSuperseded = stream.isSuperseded();
        if (!watch.isTriggered) {
            watch.triggeredNanos = nowNanos;
            // The writer is still delivering its requests, even after it has opened another stream.
            watch.nextPassNanos = watch.isWrittenByThisProcess ? watch.fenceNanos : nowNanos;
            watch.passCount = 0;
        }
        if (attempts.hasForeignPass(stream.streamId())) {
            // That pass's deliveries take a round more, so the holders start again in the order of their ranks.
            watch.triggeredNanos = nowNanos;
            watch.nextPassNanos = nowNanos + RANK_DELAY_NANOS;
        }
        watch.isTriggered = isAbandoned || !stalledPartitionIds.isEmpty();
        if (!watch.isTriggered
                || watch.isRunning
                || nowNanos - watch.nextPassNanos < 0
                || nowNanos - watch.triggeredNanos < computeRank(stream) * RANK_DELAY_NANOS) {
            return;
        }
        watch.isRunning = true;
        CompletableFuture<?> pass;
        if (stream.isSuperseded() && nowNanos - watch.fenceNanos >= 0) {
            pass = sealStream(stream.streamId(), watch);
        } else if (isAbandoned) {
            pass = takeOverStream(stream.streamId(), watch);
        } else {
            int partitionId = stalledPartitionIds.get(environment.getRandom().nextInt(stalledPartitionIds.size()));
            pass = probePartition(partitionId)
                    .thenCompose(_ -> Futures.awaitDelay(environment, STALLED_WRITER_DELAY))
                    .thenCompose(_ -> listStalledPartitions(writerNodeId).contains(partitionId)
                            ? takeOverStream(stream.streamId(), watch)
                            : CompletableFuture.completedFuture(0));
        }
        Futures.handleResult(environment, pass, _ -> scheduleNextPass(watch), _ -> scheduleNextPass(watch));
    }

    /**
     * Succeeds if the partition commits promptly for this node. One that is slow for every node gains nothing from a
     * takeover, which repeats all unfinished deliveries of the writer.
     */
    private CompletableFuture<Void> probePartition(int partitionId) {
        return Futures.runSequentially(
                        environment,
                        Collections.nCopies(PROBE_COUNT, PROBE_OPERATION),
                        operation -> context.router().isPartitionBehind(partitionId)
                                ? CompletableFuture.failedFuture(new UnavailableException(
                                        "partitionId=" + partitionId + " is behind for this node too"))
                                : groups.replicate(partitionId, operation, PROBE_TIMEOUT))
                .thenCompose(_ -> context.router().probeLeaderQueue(partitionId));
    }

    private void scheduleNextPass(Watch watch) {
        watch.isRunning = false;
        watch.nextPassNanos = environment.getEventLoop().getNanoTime()
                + ControlSettings.DELIVERY_RETRY.getBackoffNanos(++watch.passCount);
    }

    /** Returns the number of live holders before this node, counting cyclically from the writer. */
    private long computeRank(OpenStream stream) {
        int writerNodeId = stream.streamId().nodeId();
        int ownOffset = environment.getNodeId() - writerNodeId;
        return stream.holderNodeIds().stream()
                .filter(nodeId -> Integer.compareUnsigned(nodeId - writerNodeId, ownOffset) < 0
                        && !membership.isSuspected(nodeId))
                .count();
    }

    private CompletableFuture<Integer> takeOverStream(StreamId streamId, Watch watch) {
        return recovery.scanStream(streamId).thenCompose(scan -> runPass(watch, scan));
    }

    /**
     * Closes the stream once a fenced scan finds nothing left to deliver (I10). While the fence is impossible, delivers
     * what the reachable members hold.
     */
    private CompletableFuture<?> sealStream(StreamId streamId, Watch watch) {
        return recovery.fenceAndScanStream(streamId)
                .thenCompose(scan -> runPass(watch, scan)
                        .thenCompose(unfinishedCount -> unfinishedCount > 0 || scan.hasIndexGap()
                                ? CompletableFuture.completedFuture(unfinishedCount)
                                : closeStream(streamId)))
                .exceptionallyCompose(failure -> Futures.isOperatingError(Futures.unwrapFailure(failure))
                        ? takeOverStream(streamId, watch)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Integer> closeStream(StreamId streamId) {
        return recovery.closeStream(streamId).thenApply(floors -> {
            LOGGER.info("Closed streamId={}", streamId);
            context.router().announceFloors(floors);
            return 0;
        });
    }

    private CompletableFuture<Integer> runPass(Watch watch, StreamRecovery.StreamScan scan) {
        return watch.takeover.runPass(scan).thenApply(unfinishedCount -> {
            watch.awaitsOnlyIndexGap = watch.isSuperseded && unfinishedCount == 0 && scan.hasIndexGap();
            if (unfinishedCount > 0) {
                passCount++;
            }
            return unfinishedCount;
        });
    }
}
