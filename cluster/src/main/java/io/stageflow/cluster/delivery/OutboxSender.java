package io.stageflow.cluster.delivery;

import io.stageflow.cluster.graph.proto.ItemKind;
import io.stageflow.cluster.graph.proto.ItemPosition;
import io.stageflow.cluster.graph.proto.OutboxChannel;
import io.stageflow.cluster.graph.proto.OutboxProgress;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.partition.OutboxTable;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the outboxes of the partitions that this node leads, and sizes their queues. Owned by the event loop.
 *
 * <p>A new leader starts from the replicated progress, and the targets ignore what they have applied. A former leader
 * sends only committed items, in the same order, so it does no harm either.
 */
public final class OutboxSender {
    /**
     * Takes consecutive items of a channel to the next keyed stages. It may return the results of only the first ones.
     */
    public interface ItemRouter {
        CompletableFuture<List<RoutedItems>> routeItems(
                String channelName, long startSequence, List<PendingItem> items, ChannelLoad load);
    }

    private static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    /** A scan finds the items that arrived in a state transfer, without a call of {@link #onItemAdded}. */
    private static final int TICKS_PER_SCAN = 10;

    /** A queue holds what it passes on in this time, which exceeds a delivery's linger and an election. */
    private static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(3);

    /** Up to this length, the items for an unavailable partition do not delay those for others. */
    private static final int MAX_QUEUE_LIMIT = 65_536;

    /** Several loads. A full queue of feedback rejects deliveries, which makes all writers lower their rates. */
    private static final int MIN_FEEDBACK_QUEUE_LIMIT = 1024;

    final NodeEnvironment environment;
    final DeliveryForwarder forwarder;
    final ItemRouter router;

    private final RaftGroups groups;
    private final Graph<?> graph;
    private final Map<Integer, Outbox> outboxes = new TreeMap<>();
    private final Set<ChannelSender> lingeringChannels = new LinkedHashSet<>();

    public OutboxSender(
            NodeEnvironment environment,
            RaftGroups groups,
            DeliveryForwarder forwarder,
            ItemRouter router,
            Graph<?> graph) {
        this.environment = environment;
        this.groups = groups;
        this.graph = graph;
        this.forwarder = forwarder;
        this.router = router;
        forwarder.getCredits().refusedKeyLister = partitionId -> {
            Outbox outbox = outboxes.get(partitionId);
            return outbox == null
                    ? List.of()
                    : outbox.streamFeedback()
                            .flatMap(backlog -> backlog.refusedKeys.stream())
                            .toList();
        };
        for (Graph.KeyedVertex<?> vertex : graph.keyedVertices()) {
            environment
                    .getMetrics()
                    .registerGauge(
                            "keyed_outbox_items",
                            "Items to and from the stage in the outboxes of the partitions that this node leads",
                            () -> (double) outboxes.values().stream()
                                    .mapToLong(outbox -> outbox.countItems(vertex.name()))
                                    .sum(),
                            "stage",
                            vertex.name());
        }
    }

    public void start() {
        environment.scheduleUnlessIdle(TICK_INTERVAL, () -> {
            outboxes.values().removeIf(outbox -> outbox.getState() == null);
            for (int groupId : groups.listLocalGroups()) {
                KeyValueReader state = groupId != ClusterMap.MAP_GROUP_ID && groups.isLocalLeader(groupId)
                        ? groups.getLocalState(groupId)
                        : null;
                if (state != null) {
                    outboxes.computeIfAbsent(groupId, _ -> new Outbox(groupId, OutboxTable.readGeneration(state)))
                            .runTick(state);
                }
            }
        });
    }

    /** See {@link OutboxTable.Listener}. */
    public void onItemAdded(int partitionId, ItemPosition position, int targetPartitionId) {
        Outbox outbox = outboxes.get(partitionId);
        if (outbox != null) {
            outbox.getQueue(position).requestLoad(targetPartitionId);
        }
    }

    /** Returns the items that wait for a feedback stage, or for the application of its result. */
    public long countFeedbackItems() {
        return outboxes.values().stream()
                .flatMap(Outbox::streamFeedback)
                .mapToLong(FeedbackBacklog::getItemCount)
                .sum();
    }

    public double getOldestFeedbackSeconds() {
        return outboxes.values().stream()
                .flatMap(Outbox::streamFeedback)
                .mapToDouble(backlog ->
                        backlog.getOldestAgeSeconds(environment.getEventLoop().getNanoTime()))
                .max()
                .orElse(0);
    }

    /** Returns the oldest feedback of each partition, starting with the partition that is furthest behind. */
    public Stream<UndeliveredRequest> streamUndeliveredRequests() {
        long nowNanos = environment.getEventLoop().getNanoTime();
        return outboxes.values().stream()
                .flatMap(outbox -> outbox.streamFeedback().map(backlog -> Map.entry(outbox, backlog)))
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue().getOldestAgeSeconds(nowNanos)))
                .flatMap(entry -> entry.getValue()
                        .streamRequests(
                                Objects.requireNonNull(entry.getKey().getState()),
                                entry.getKey().partitionId,
                                nowNanos));
    }

    /** Lets the channel's next batch share the requests of this node's deliveries. */
    void sendInNextRound(ChannelSender channel) {
        EventLoop eventLoop = environment.getEventLoop();
        if (lingeringChannels.add(channel) && lingeringChannels.size() == 1) {
            eventLoop.schedule(
                    forwarder.writerLinger.getDelayNanos(eventLoop.getNanoTime(), eventLoop.getEpochMillis()), () -> {
                        forwarder.writerLinger.recordFlush(eventLoop.getNanoTime());
                        List<ChannelSender> channels = List.copyOf(lingeringChannels);
                        lingeringChannels.clear();
                        channels.forEach(due -> due.sendBatch(false));
                    });
        }
    }

    /** One partition's outbox, for as long as this node leads it in one generation. */
    final class Outbox {
        final int partitionId;

        private final long generation;
        private final Map<ItemPosition, ItemQueue> queues = new LinkedHashMap<>();
        private long tickCount;
        private boolean isReporting;
        private boolean isObsolete;

        private Outbox(int partitionId, long generation) {
            this.partitionId = partitionId;
            this.generation = generation;
        }

        /** Returns null for good once the leadership or the generation has ended. */
        @Nullable
        KeyValueReader getState() {
            KeyValueReader state = groups.isLocalLeader(partitionId) ? groups.getLocalState(partitionId) : null;
            isObsolete |= state == null || OutboxTable.readGeneration(state) != generation;
            return isObsolete ? null : state;
        }

        private ItemQueue getQueue(ItemPosition position) {
            return queues.computeIfAbsent(position, _ -> new ItemQueue(this, position));
        }

        private Stream<FeedbackBacklog> streamFeedback() {
            return queues.isEmpty() || getState() == null
                    ? Stream.empty()
                    : queues.values().stream()
                            .filter(queue -> queue.isFeedback)
                            .flatMap(queue -> queue.channels.values().stream())
                            .map(channel -> channel.feedbackBacklog);
        }

        private long countItems(String vertexName) {
            KeyValueReader state = getState();
            return state == null
                    ? 0
                    : queues.keySet().stream()
                            .filter(position -> position.getVertexName().equals(vertexName))
                            .mapToLong(position ->
                                    OutboxTable.readQueue(state, position).getItemCount())
                            .sum();
        }

        private void runTick(KeyValueReader state) {
            if (tickCount++ % TICKS_PER_SCAN == 0) {
                OutboxTable.listPendingChannels(state)
                        .forEach(
                                channel -> getQueue(channel.getPosition()).requestLoad(channel.getTargetPartitionId()));
            }
            OutboxProgress.Builder progress = OutboxProgress.newBuilder().setOutputGeneration(generation);
            queues.values().forEach(queue -> queue.addProgress(state, progress));
            if (progress.getQueuesCount() > 0 && !isReporting) {
                isReporting = true;
                byte[] operation = PartitionOperation.newBuilder()
                        .setOutboxProgress(progress)
                        .build()
                        .toByteArray();
                Futures.handleResult(
                        environment,
                        groups.replicate(partitionId, operation, MAX_QUEUE_DELAY)
                                .whenComplete((_, _) -> isReporting = false),
                        _ -> progress.getChannelsList()
                                .forEach(channel -> getQueue(channel.getPosition())
                                                .getChannel(channel.getTargetPartitionId())
                                                .reportedSequence =
                                        channel.getCompletedSequence()),
                        _ -> {});
            }
        }
    }

    /** The channels of one position, which take turns at the queue's memory. */
    final class ItemQueue {
        final Outbox outbox;
        final ItemPosition position;
        final boolean isFeedback;
        final ChannelLoad.QueueMemory memory = new ChannelLoad.QueueMemory();

        /** The items that targets applied in about the last {@link #MAX_QUEUE_DELAY}. */
        double recentItemCount;

        private final Map<Integer, ChannelSender> channels = new TreeMap<>();
        private final LinkedHashSet<ChannelSender> waitingChannels = new LinkedHashSet<>();

        private boolean isLoadScheduled;

        private ItemQueue(Outbox outbox, ItemPosition position) {
            this.outbox = outbox;
            this.position = position;
            this.isFeedback = position.getKind() == ItemKind.VERTEX_OUTPUT
                    && graph.findFeedbackStage(position.getVertexName()).isPresent();
        }

        void requestLoad(int targetPartitionId) {
            waitingChannels.add(getChannel(targetPartitionId));
            if (!isLoadScheduled) {
                isLoadScheduled = true;
                environment.getEventLoop().execute(() -> {
                    isLoadScheduled = false;
                    while (!waitingChannels.isEmpty() && memory.usedBytes < ChannelLoad.QueueMemory.MAX_USED_BYTES) {
                        waitingChannels.removeFirst().loadItems();
                    }
                });
            }
        }

        void addLoadedBytes(long byteCount) {
            memory.usedBytes += byteCount;
        }

        private ChannelSender getChannel(int targetPartitionId) {
            return channels.computeIfAbsent(
                    targetPartitionId, _ -> new ChannelSender(OutboxSender.this, this, targetPartitionId));
        }

        private void addProgress(KeyValueReader state, OutboxProgress.Builder progress) {
            recentItemCount *= 1 - (double) TICK_INTERVAL.toMillis() / MAX_QUEUE_DELAY.toMillis();
            int earlierChannelCount = progress.getChannelsCount();
            long stalledCount = 0;
            long ordinaryLimit = Math.max(
                    isFeedback ? MIN_FEEDBACK_QUEUE_LIMIT : OutboxTable.MIN_QUEUE_LIMIT, (long) recentItemCount);
            for (ChannelSender channel : channels.values()) {
                if (channel.appliedSequence > channel.reportedSequence) {
                    progress.addChannelsBuilder()
                            .setPosition(position)
                            .setTargetPartitionId(channel.targetPartitionId)
                            .setCompletedSequence(channel.appliedSequence);
                }
                if (isFeedback) {
                    channel.feedbackBacklog.updateItems(
                            state,
                            OutboxTable.readChannel(state, position, channel.targetPartitionId),
                            channel.appliedSequence,
                            ordinaryLimit,
                            environment.getEventLoop().getNanoTime());
                }
                if (channel.isTargetUnavailable()) {
                    OutboxChannel stored = OutboxTable.readChannel(state, position, channel.targetPartitionId);
                    stalledCount += stored.getLastSequence() - stored.getCompletedSequence();
                } else {
                    // Admission bounds these items, so they must not take the room of other keys.
                    stalledCount += channel.feedbackBacklog.refusedItemCount;
                }
            }
            long limit = Math.min(MAX_QUEUE_LIMIT, ordinaryLimit + stalledCount);
            if (progress.getChannelsCount() > earlierChannelCount
                    || limit > OutboxTable.readQueue(state, position).getMaxItemCount()) {
                progress.addQueuesBuilder().setPosition(position).setMaxItemCount(limit);
            }
        }
    }
}
