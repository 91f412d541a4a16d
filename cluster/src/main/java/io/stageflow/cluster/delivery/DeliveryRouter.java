package io.stageflow.cluster.delivery;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.partition.PartitionLayout;
import io.stageflow.control.ControlSettings;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Sends delivery records to partitions until they are applied. Owned by the event loop.
 *
 * <p>A request costs many times more than a record in it. All queues therefore flush together, once per round. This is
 * the only layer that repeats a delivery, and a retry that waits for the next round adds no request.
 */
public final class DeliveryRouter {

    static final long SLOW_PARTITION_AGE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Longer than an election, so that a failover refuses nothing. */
    private static final long STALLED_PARTITION_AGE_NANOS =
            Duration.ofMillis(2500).toNanos();

    /** The first attempts may fail, because no relay knows a new partition's leader yet. */
    private static final int URGENT_ATTEMPTS_AFTER_SPLIT = 3;

    /** The partitions of one message. */
    public static final class Route {
        final MessageId messageId;
        private final Partitioning partitioning;
        private final Map<Integer, PartitionQueue.Entry> entries = new TreeMap<>();
        boolean isOwn;
        boolean isAwaited;
        private int unappliedCount;
        private boolean mayBeDuplicate;
        private Runnable onApplied = () -> {};

        private Route(MessageId messageId, Partitioning partitioning) {
            this.partitioning = partitioning;
            this.messageId = messageId;
        }

        /** Marks, before its delivery, a message for whose application a client waits. No hop lets it linger. */
        public void markAwaited() {
            isAwaited = true;
        }

        /** Whether a partition may have applied another delivery of the message, which may refer to another copy. */
        public boolean mayBeDuplicate() {
            return mayBeDuplicate;
        }

        void replaceEntry(PartitionQueue.Entry entry, Collection<PartitionQueue.Entry> parts) {
            entries.remove(entry.queue.partitionId);
            parts.forEach(part -> entries.put(part.queue.partitionId, part));
            unappliedCount += parts.size() - 1;
        }

        void completeEntry(boolean hasDuplicates) {
            mayBeDuplicate |= hasDuplicates;
            if (--unappliedCount == 0) {
                onApplied.run();
            }
        }
    }

    private final NodeEnvironment environment;
    private final EventLoop eventLoop;
    private final Membership membership;
    private final DeliveryForwarder forwarder;
    private final Map<Integer, PartitionQueue> queues = new HashMap<>();
    private final Set<PartitionQueue> nonEmptyQueues = new LinkedHashSet<>();
    private final Set<PartitionQueue> lingeringQueues = new LinkedHashSet<>();
    private final Set<PartitionQueue> urgentQueues = new LinkedHashSet<>();

    /** The queues whose {@link DeliveryWindow} is limited. They may be empty. */
    private final Set<PartitionQueue> limitedQueues = new LinkedHashSet<>();

    /** The newest floor of each node, by the count of floors that had been announced when it was. */
    private final TreeMap<Integer, StreamKey> floors = new TreeMap<>();

    /** The partitions that are behind; see {@link #getLatenessNanos}. */
    private volatile Map<Integer, Long> latenessNanosByPartition = Map.of();

    private Partitioning partitioning;
    private boolean isRoundScheduled;

    public DeliveryRouter(NodeEnvironment environment, Membership membership, DeliveryForwarder forwarder) {
        this.environment = environment;
        this.eventLoop = environment.getEventLoop();
        this.membership = membership;
        this.forwarder = forwarder;
        partitioning = membership.getMap().partitioning();
        membership.addMapListener(map -> replaceSplitQueues(map.partitioning()));
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "delivery_queued_items",
                "Deliveries that wait for a partition",
                () -> nonEmptyQueues.stream()
                        .mapToInt(PartitionQueue::getReadyCount)
                        .sum());
        metrics.registerGauge(
                "delivery_behind_partitions",
                "Partitions for which this node refuses new requests",
                () -> latenessNanosByPartition.size());
    }

    /** Returns the route of a record that this node has just appended. The watermarks of its partitions wait for it. */
    public Route createOwnRoute(MessageId messageId, List<String> keys) {
        Route route = createRoute(messageId, keys);
        route.isOwn = true;
        route.entries.values().forEach(entry -> entry.queue.addOwnEntry(entry));
        return route;
    }

    /** Returns the route of a record that a takeover found. */
    public Route createRoute(MessageId messageId, List<String> keys) {
        Route route = new Route(messageId, partitioning);
        for (String key : keys) {
            route.entries
                    .computeIfAbsent(
                            partitioning.findPartitionId(key),
                            partitionId -> new PartitionQueue.Entry(getQueue(partitionId), route))
                    .record
                    .addKeys(key);
        }
        return route;
    }

    /**
     * Queues the message behind all earlier ones; {@code onApplied} runs when every partition of the route has applied
     * it.
     */
    public void deliverItem(Route route, RoutedItems items, BodyReference body, Runnable onApplied) {
        // A queue does not know every entry that is not ready, so a split may have missed some.
        if (!route.partitioning.equals(partitioning)) {
            List.copyOf(route.entries.values()).stream()
                    .filter(entry -> entry.queue.isReplaced)
                    .forEach(entry -> entry.divideKeys(this::findQueue));
        }
        route.onApplied = onApplied;
        route.unappliedCount = route.entries.size();
        long dueNanos = computeDueNanos();
        for (PartitionQueue.Entry entry : route.entries.values()) {
            entry.record
                    .setSequence(route.messageId.sequence())
                    .setItems(items)
                    .setBodyReference(UnsafeByteOperations.unsafeWrap(body.encoded()));
            entry.queue.addReadyEntry(entry, dueNanos);
            if (!entry.queue.isBusy) {
                scheduleFlush(entry.queue);
            }
        }
    }

    /**
     * Tells each partition, with the next delivery to it, that the streams of {@code floor.nodeId()} below
     * {@code floor} are closed.
     */
    public void announceFloor(StreamId floor) {
        int floorCount = floors.isEmpty() ? 1 : floors.lastKey() + 1;
        floors.values().removeIf(other -> other.getNodeId() == floor.nodeId() && other.getEpoch() <= floor.epoch());
        floors.put(floorCount, PartitionLayout.encodeStreamId(floor));
    }

    /**
     * Returns by how much the oldest delivery to the partition of {@code key} exceeds its age limit: 0 if the partition
     * is not behind, and {@code Long.MAX_VALUE} if its queue is full. Thread-safe.
     */
    public long getLatenessNanos(String key) {
        Map<Integer, Long> latenessNanos = latenessNanosByPartition;
        return latenessNanos.isEmpty()
                ? 0
                : latenessNanos.getOrDefault(membership.getMap().findPartitionId(key), 0L);
    }

    public boolean isPartitionBehind(int partitionId) {
        return latenessNanosByPartition.containsKey(partitionId);
    }

    /** Fails if an empty batch is late. Unlike an operation, it waits behind the batches of all writers. */
    public CompletableFuture<Void> probeLeaderQueue(int partitionId) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        RoutedBatch batch = RoutedBatch.newBuilder()
                .setPartitionId(partitionId)
                .setIsUrgent(true)
                .build();
        forwarder.forwardToLeader(new PendingBatch(batch, outcome -> {
            if (outcome != BatchOutcome.BATCH_FAILED) {
                result.complete(null);
            }
        }));
        eventLoop.schedule(
                SLOW_PARTITION_AGE_NANOS,
                () -> result.completeExceptionally(
                        new UnavailableException("deliveries queue at the leader of partitionId=" + partitionId)));
        return result;
    }

    /** Returns up to {@code maxCount} partitions to which this node's deliveries make no progress. */
    public List<Integer> listStalledPartitions(int maxCount) {
        long nowNanos = eventLoop.getNanoTime();
        return latenessNanosByPartition.keySet().stream()
                .sorted()
                .filter(partitionId -> getQueue(partitionId).getOldestAgeNanos(nowNanos) > STALLED_PARTITION_AGE_NANOS)
                .limit(maxCount)
                .toList();
    }

    /**
     * Marks the partitions whose oldest delivery is late, whose window is full, or that hold more than
     * {@code maxQueuedCount} deliveries.
     */
    public void updateBehindPartitions(int maxQueuedCount) {
        long nowNanos = eventLoop.getNanoTime();
        Map<Integer, Long> latenessNanos = new HashMap<>();
        for (PartitionQueue queue : nonEmptyQueues) {
            long maxAgeNanos = queue.isSlow() ? SLOW_PARTITION_AGE_NANOS : STALLED_PARTITION_AGE_NANOS;
            long excessNanos = queue.getReadyCount() > maxQueuedCount
                    ? Long.MAX_VALUE
                    : queue.getOldestAgeNanos(nowNanos) - maxAgeNanos;
            if (excessNanos > 0) {
                latenessNanos.put(queue.partitionId, excessNanos);
            }
        }
        limitedQueues.removeIf(queue -> queue.isReplaced || !queue.window.isLimited(nowNanos));
        for (PartitionQueue queue : limitedQueues) {
            if (queue.window.isFull(nowNanos, getQueueingNanos(queue, nowNanos), queue.getReadyCount())) {
                latenessNanos.put(queue.partitionId, Long.MAX_VALUE);
            }
            if (queue.getReadyCount() == 0 && queue.window.tryStartProbe(nowNanos)) {
                sendWindowProbe(queue);
            }
        }
        latenessNanosByPartition = latenessNanos;
    }

    /** The empty batch takes the path of a delivery, so it shares requests and operations with other writers. */
    private void sendWindowProbe(PartitionQueue queue) {
        long dueNanos = computeDueNanos();
        RoutedBatch batch =
                RoutedBatch.newBuilder().setPartitionId(queue.partitionId).build();
        Consumer<BatchOutcome> onOutcome = outcome -> {
            long nowNanos = eventLoop.getNanoTime();
            queue.window.endProbe(
                    nowNanos,
                    outcome != BatchOutcome.BATCH_FAILED,
                    environment.getLoadMonitor().subtractDeliveryRoundTrips(nowNanos - dueNanos));
        };
        forwarder.submitBatch(new PendingBatch(batch, onOutcome), 0);
    }

    /** A delivery lingers for up to a round here, and normally for less than half of one at the later hops. */
    private long computeDueNanos() {
        return eventLoop.getNanoTime() + forwarder.writerLinger.getMaxDelayNanos() * 3 / 2;
    }

    private void replaceSplitQueues(Partitioning newPartitioning) {
        List<PartitionQueue> splitQueues = queues.values().stream()
                .filter(queue -> partitioning.getRangeCount(queue.partitionId)
                        != newPartitioning.getRangeCount(queue.partitionId))
                .toList();
        partitioning = newPartitioning;
        for (PartitionQueue queue : splitQueues) {
            queues.remove(queue.partitionId);
            List.of(nonEmptyQueues, lingeringQueues, urgentQueues).forEach(listed -> listed.remove(queue));
        }
        Set<PartitionQueue> newQueues = new LinkedHashSet<>();
        splitQueues.forEach(queue -> queue.moveEntries(key -> {
            newQueues.add(findQueue(key));
            return findQueue(key);
        }));
        newQueues.forEach(this::scheduleFlush);
    }

    private PartitionQueue findQueue(String key) {
        return getQueue(partitioning.findPartitionId(key));
    }

    private PartitionQueue getQueue(int partitionId) {
        return queues.computeIfAbsent(partitionId, PartitionQueue::new);
    }

    private void scheduleFlush(PartitionQueue queue) {
        queue.isBusy = false;
        if (queue.getReadyCount() == 0) {
            nonEmptyQueues.remove(queue);
            return;
        }
        nonEmptyQueues.add(queue);
        if (skipsLinger(queue)) {
            queue.isBusy = true;
            lingeringQueues.remove(queue);
            if (urgentQueues.isEmpty()) {
                eventLoop.schedule(0, () -> flushQueues(urgentQueues, true));
            }
            urgentQueues.add(queue);
        } else if (lingeringQueues.add(queue) && !isRoundScheduled) {
            isRoundScheduled = true;
            eventLoop.schedule(
                    forwarder.writerLinger.getDelayNanos(eventLoop.getNanoTime(), eventLoop.getEpochMillis()), () -> {
                        isRoundScheduled = false;
                        forwarder.writerLinger.recordFlush(eventLoop.getNanoTime());
                        flushQueues(lingeringQueues, false);
                    });
        }
    }

    /** A takeover repeats another node's deliveries, so it needs the retry budget as a repeated request does. */
    private boolean skipsLinger(PartitionQueue queue) {
        if ((queue.isUrgent() && queue.failureCount == 0)
                || (queue.hasMovedEntries && queue.failureCount < URGENT_ATTEMPTS_AFTER_SPLIT)) {
            return true;
        }
        return (queue.isUrgent() || queue.hasTakenOverEntries()) && forwarder.retryBudget.tryAcquire(1);
    }

    private void flushQueues(Set<PartitionQueue> dueQueues, boolean isUrgent) {
        List<PartitionQueue> flushedQueues = List.copyOf(dueQueues);
        dueQueues.clear();
        flushedQueues.forEach(queue -> sendBatch(queue, isUrgent));
    }

    private void sendBatch(PartitionQueue queue, boolean isUrgent) {
        queue.isBusy = true;
        DeliveryBatch.Builder batch = DeliveryBatch.newBuilder()
                .addAllFloors(floors.tailMap(queue.appliedFloorCount, false).values());
        int floorCount = floors.isEmpty() ? 0 : floors.lastKey();
        List<ByteString> bodyReferences = new ArrayList<>();
        int entryCount = queue.fillBatch(batch, bodyReferences);
        RoutedBatch routedBatch = RoutedBatch.newBuilder()
                .setPartitionId(queue.partitionId)
                .setBatch(batch.build().toByteString())
                .setIsUrgent(isUrgent)
                .addAllPushedRecords(forwarder.listPushedRecords(queue.partitionId, bodyReferences))
                .build();
        Consumer<BatchOutcome> onOutcome = outcome -> {
            if (queue.isReplaced) {
                return;
            }
            switch (outcome) {
                case BATCH_APPLIED, BATCH_APPLIED_WITH_DUPLICATES -> {
                    queue.failureCount = 0;
                    queue.appliedFloorCount = floorCount;
                    updateWindow(queue);
                    queue.completeEntries(
                            entryCount, outcome == BatchOutcome.BATCH_APPLIED_WITH_DUPLICATES, eventLoop.getNanoTime());
                    scheduleFlush(queue);
                }
                default ->
                    eventLoop.schedule(
                            ControlSettings.FOREGROUND_RETRY.getBackoffNanos(++queue.failureCount),
                            () -> scheduleFlush(queue));
            }
        };
        forwarder.submitBatch(new PendingBatch(routedBatch, onOutcome), queue.failureCount);
    }

    private void updateWindow(PartitionQueue queue) {
        long nowNanos = eventLoop.getNanoTime();
        queue.window.recordRequest(
                nowNanos, getQueueingNanos(queue, nowNanos), queue.getReadyCount(), environment.getRandom());
        if (queue.window.isLimited(nowNanos)) {
            limitedQueues.add(queue);
        }
    }

    /** Returns the age of the oldest delivery of {@code queue}, without linger and network time. */
    private long getQueueingNanos(PartitionQueue queue, long nowNanos) {
        return environment.getLoadMonitor().subtractDeliveryRoundTrips(queue.getOldestAgeNanos(nowNanos));
    }

    /** Names the partitions of {@code keys} that are behind, or else all of them, with their nodes. */
    public String describeWait(List<String> keys) {
        ClusterMap map = membership.getMap();
        List<Integer> partitionIds =
                keys.stream().map(map::findPartitionId).distinct().toList();
        boolean isBehind = partitionIds.stream().anyMatch(this::isPartitionBehind);
        return partitionIds.stream()
                .filter(partitionId -> !isBehind || isPartitionBehind(partitionId))
                .map(partitionId -> "partition " + partitionId + " on nodes "
                        + map.getGroupCopyset(partitionId).nodeIds())
                .collect(Collectors.joining(
                        ", ", "waiting for ", isBehind ? " (behind)" : ", or for an earlier request of its session"));
    }
}
