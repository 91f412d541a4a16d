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
import io.stageflow.control.admission.CreditBalance;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends delivery records to partitions until they are applied. Owned by the event loop.
 *
 * <p>A request costs many times more than a record in it. All queues therefore flush together, once per round. This is
 * the only layer that repeats a delivery after a timeout, and a retry that waits for the next round adds no request.
 */
public final class DeliveryRouter {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    /** Longer than an election, so that a failover causes no takeover. */
    private static final long STALL_REPORT_NANOS = Duration.ofMillis(2500).toNanos();

    /** For delays that no member sees or reports: a broken path, a full outbox, or a leader without credits. */
    private static final long STALL_REFUSAL_NANOS = Duration.ofMillis(3500).toNanos();

    /** A writer has a queue per partition, too many to read in every tick. Less than {@link #STALL_REPORT_NANOS}. */
    private static final long SCAN_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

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
    private final DeliveryCredits credits;
    private final RoundTimer rounds;
    private final Map<Integer, PartitionQueue> queues = new HashMap<>();
    private final Set<PartitionQueue> nonEmptyQueues = new LinkedHashSet<>();
    private final Set<PartitionQueue> lingeringQueues = new LinkedHashSet<>();
    private final Set<PartitionQueue> urgentQueues = new LinkedHashSet<>();

    /** The newest floors, by the count of floors that had been announced when each was. */
    private final TreeMap<Integer, StreamKey> floors = new TreeMap<>();

    /** The partitions whose oldest delivery is older than {@link #STALL_REFUSAL_NANOS}. */
    private volatile Set<Integer> unresponsivePartitionIds = Set.of();

    /** The partitions whose oldest delivery is older than {@link #STALL_REPORT_NANOS}, in ascending order. */
    private List<Integer> stalledPartitionIds = List.of();

    /** The queues that can stall before {@link #nextScanNanos}. */
    private List<PartitionQueue> oldQueues = List.of();

    private long nextScanNanos;
    private Partitioning partitioning;

    public DeliveryRouter(NodeEnvironment environment, Membership membership, DeliveryForwarder forwarder) {
        this.environment = environment;
        this.eventLoop = environment.getEventLoop();
        this.membership = membership;
        this.forwarder = forwarder;
        credits = forwarder.getCredits();
        nextScanNanos = eventLoop.getNanoTime();
        rounds = new RoundTimer(
                environment, forwarder, pace -> flushQueues(lingeringQueues, false, pace), this::flushLateQueues);
        partitioning = membership.getMap().partitioning();
        membership.addMapListener(map -> replaceSplitQueues(map.partitioning()));
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge("delivery_queued_items", "Deliveries that wait for a partition", this::countQueuedItems);
        metrics.registerGauge(
                "delivery_behind_partitions",
                "Partitions for which this node refuses new requests",
                () -> Stream.concat(unresponsivePartitionIds.stream(), credits.listLimitedPartitions().stream())
                        .distinct()
                        .filter(partitionId -> !hasCredit(partitionId, 0))
                        .count());
    }

    /** Returns the route of a record that this node has just appended. The watermarks of its partitions wait for it. */
    public Route createOwnRoute(MessageId messageId, List<String> keys) {
        Route route = createRoute(messageId, keys);
        route.isOwn = true;
        for (PartitionQueue.Entry entry : route.entries.values()) {
            entry.queue.addOwnEntry(entry);
            credits.chargeCost(entry.queue.partitionId, entry.record.getKeysCount());
        }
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
        long dueNanos = rounds.addDeliveries(route.entries.size());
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

    /** Replaces the floors that each partition gets with the next delivery to it. See {@code closeStream}. */
    public void announceFloors(List<StreamId> newFloors) {
        if (!newFloors.isEmpty()) {
            int floorCount = floors.isEmpty() ? 0 : floors.lastKey();
            floors.clear();
            for (StreamId floor : newFloors) {
                floors.put(++floorCount, PartitionLayout.encodeStreamId(floor));
            }
        }
    }

    /**
     * Whether the partition of {@code key} can take another delivery. See {@link CreditBalance#hasCredit} for
     * {@code preference}. Thread-safe.
     */
    public boolean hasCredit(String key, double preference) {
        return (unresponsivePartitionIds.isEmpty()
                        && credits.listLimitedPartitions().isEmpty())
                || hasCredit(membership.getMap().findPartitionId(key), preference);
    }

    private boolean hasCredit(int partitionId, double preference) {
        return !unresponsivePartitionIds.contains(partitionId) && credits.hasCredit(partitionId, preference);
    }

    /** See {@link DeliveryCredits#isKeyRefused}. Thread-safe. */
    public boolean isKeyRefused(String key) {
        return credits.isKeyRefused(key);
    }

    /** Whether this node's deliveries to the partition are stalled, or its members limit its rate. */
    public boolean isPartitionBehind(int partitionId) {
        return stalledPartitionIds.contains(partitionId)
                || credits.listLimitedPartitions().contains(partitionId);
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
                PROBE_TIMEOUT.toNanos(),
                () -> result.completeExceptionally(
                        new UnavailableException("deliveries queue at the leader of partitionId=" + partitionId)));
        return result;
    }

    /** Returns up to {@code maxCount} partitions to which this node's deliveries make no progress. */
    public List<Integer> listStalledPartitions(int maxCount) {
        return stalledPartitionIds.stream().limit(maxCount).toList();
    }

    /** Updates the credits, and finds the partitions that make no progress. */
    public void endTick() {
        credits.endTick();
        long nowNanos = eventLoop.getNanoTime();
        List<Integer> stalledIds = new ArrayList<>();
        Set<Integer> unresponsiveIds = new HashSet<>();
        if (nowNanos - nextScanNanos >= 0) {
            nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
            oldQueues = new ArrayList<>(nonEmptyQueues);
            oldQueues.removeIf(queue -> queue.getOldestAgeNanos(nextScanNanos) <= STALL_REPORT_NANOS);
        }
        for (PartitionQueue queue : oldQueues) {
            long ageNanos = queue.getOldestAgeNanos(nowNanos);
            if (ageNanos > STALL_REPORT_NANOS) {
                stalledIds.add(queue.partitionId);
                if (environment.getLoadMonitor().subtractDeliveryRoundTrips(ageNanos) > STALL_REFUSAL_NANOS) {
                    unresponsiveIds.add(queue.partitionId);
                }
            }
        }
        stalledIds.sort(null);
        stalledPartitionIds = stalledIds;
        unresponsivePartitionIds = unresponsiveIds;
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
        nextScanNanos = eventLoop.getNanoTime();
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
                eventLoop.schedule(0, () -> flushQueues(urgentQueues, true, RoutedBatch.Pace.EVERY_ROUND));
            }
            urgentQueues.add(queue);
        } else if (lingeringQueues.add(queue)) {
            rounds.requestRound();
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

    private void flushQueues(Set<PartitionQueue> dueQueues, boolean isUrgent, RoutedBatch.Pace pace) {
        List<PartitionQueue> flushedQueues = List.copyOf(dueQueues);
        dueQueues.clear();
        flushedQueues.forEach(queue -> sendBatch(queue, isUrgent, pace));
    }

    private int countQueuedItems() {
        int count = 0;
        for (PartitionQueue queue : nonEmptyQueues) {
            count += queue.getReadyCount();
        }
        return count;
    }

    private void flushLateQueues() {
        Set<PartitionQueue> lateQueues =
                lingeringQueues.stream().filter(this::isOverdue).collect(Collectors.toCollection(LinkedHashSet::new));
        lingeringQueues.removeAll(lateQueues);
        flushQueues(lateQueues, false, RoutedBatch.Pace.OVERDUE);
    }

    private boolean isOverdue(PartitionQueue queue) {
        return queue.failureCount > 0
                || queue.hasTakenOverEntries()
                || queue.getOldestAgeNanos(eventLoop.getNanoTime()) > 0;
    }

    private void sendBatch(PartitionQueue queue, boolean isUrgent, RoutedBatch.Pace pace) {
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
                .setPace(isOverdue(queue) ? RoutedBatch.Pace.OVERDUE : pace)
                .setDeliveryCount(queue.countKeys(entryCount))
                .build();
        Consumer<BatchOutcome> onOutcome = outcome -> {
            if (queue.isReplaced) {
                return;
            }
            switch (outcome) {
                case BATCH_APPLIED, BATCH_APPLIED_WITH_DUPLICATES -> {
                    queue.failureCount = 0;
                    queue.appliedFloorCount = floorCount;
                    queue.completeEntries(entryCount, outcome == BatchOutcome.BATCH_APPLIED_WITH_DUPLICATES);
                    scheduleFlush(queue);
                }
                default ->
                    eventLoop.schedule(
                            ControlSettings.FOREGROUND_RETRY.getBackoffNanos(++queue.failureCount),
                            () -> scheduleFlush(queue));
            }
        };
        PushedRecords pushes = new PushedRecords(forwarder.listPushedRecords(queue.partitionId, bodyReferences));
        forwarder.submitBatch(new PendingBatch(routedBatch, pushes, onOutcome), queue.failureCount);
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
