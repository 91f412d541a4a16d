package io.stageflow.cluster.delivery;

import io.stageflow.cluster.graph.proto.ChannelCursor;
import io.stageflow.cluster.graph.proto.ForwardedItems;
import io.stageflow.cluster.graph.proto.ForwardedRecord;
import io.stageflow.cluster.graph.proto.OutboxChannel;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.partition.OutboxTable;
import io.stageflow.control.ControlSettings;
import io.stageflow.core.graph.KeyValueReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one channel of an outbox, routes its items and sends them to their partitions. One batch is outstanding, and it
 * starts at the first item that is not known to be applied. Owned by the event loop.
 *
 * <p>After splits, a channel leads to several partitions. While some are unavailable, a second sender, the bypass,
 * passes the later items to the others. Its progress is not recorded: this sender repeats those items, and their
 * targets ignore them.
 */
final class ChannelSender {
    private static final int MAX_BATCH_SIZE_BYTES = 32 * 1024;

    /** Items wait for the slowest stateless call among those that were loaded with them. */
    private static final int MAX_LOAD_ITEM_COUNT = 256;

    /** The consecutive failures after which a bypass starts. */
    private static final int BYPASS_FAILURE_COUNT = 2;

    /**
     * A partition's feedback has one channel, and each load waits for remote reads. Its loads and batches are this many
     * times larger, or that latency would limit the rate. See {@code journal/filters.md}.
     */
    private static final int FEEDBACK_SIZE_FACTOR = 6;

    private static final Duration LOAD_RETRY_DELAY = Duration.ofMillis(250);

    /** A load of feedback that takes longer waits for a body that no node can read. */
    private static final long MAX_FEEDBACK_LOAD_NANOS = Duration.ofSeconds(2).toNanos();

    private record ReadyRecord(int sourcePartitionId, ForwardedRecord record) {}

    final int targetPartitionId;
    final FeedbackBacklog feedbackBacklog = new FeedbackBacklog();
    long appliedSequence;
    long reportedSequence;

    private final OutboxSender sender;
    private final int maxBatchSizeBytes;
    private final int maxLoadSizeBytes;
    private final OutboxSender.ItemQueue queue;
    private final ArrayDeque<ReadyRecord> readyRecords = new ArrayDeque<>();

    /** Null unless this is a bypass. */
    private final @Nullable SkippedKeys skippedKeys;

    private @Nullable ChannelSender bypass;
    private boolean isClosed;
    private long readyBytes;
    private long loadedSequence;
    private int loadItemCount = MAX_LOAD_ITEM_COUNT;
    private int failureCount;
    /** Since when loads of feedback have run or failed without a result. */
    private OptionalLong feedbackStartNanos = OptionalLong.empty();

    private boolean isLoading;
    private boolean isSending;

    ChannelSender(OutboxSender sender, OutboxSender.ItemQueue queue, int targetPartitionId) {
        this(sender, queue, targetPartitionId, null);
    }

    private ChannelSender(
            OutboxSender sender,
            OutboxSender.ItemQueue queue,
            int targetPartitionId,
            @Nullable SkippedKeys skippedKeys) {
        int sizeFactor = queue.isFeedback ? FEEDBACK_SIZE_FACTOR : 1;
        this.maxBatchSizeBytes = sizeFactor * MAX_BATCH_SIZE_BYTES;
        this.maxLoadSizeBytes = sizeFactor * ChannelLoad.MAX_SIZE_BYTES;
        this.skippedKeys = skippedKeys;
        this.sender = sender;
        this.queue = queue;
        this.targetPartitionId = targetPartitionId;
    }

    /**
     * Whether the last batch got no answer, or feedback waits for a body. A target that rejects batches is available,
     * and signals backpressure.
     */
    boolean isTargetUnavailable() {
        long nowNanos = sender.environment.getEventLoop().getNanoTime();
        return failureCount > 0 || nowNanos - feedbackStartNanos.orElse(nowNanos) > MAX_FEEDBACK_LOAD_NANOS;
    }

    void loadItems() {
        if (bypass != null) {
            bypass.loadItems();
        }
        KeyValueReader state = isLoading || readyBytes >= maxBatchSizeBytes ? null : queue.outbox.getState();
        if (state == null) {
            return;
        }
        OutboxChannel stored = OutboxTable.readChannel(state, queue.position, targetPartitionId);
        long startSequence = Math.max(loadedSequence, stored.getCompletedSequence()) + 1;
        List<PendingItem> items = readItems(state, stored, startSequence);
        if (items.isEmpty()) {
            return;
        }
        long sizeBytes =
                items.stream().mapToLong(PendingItem::getSerializedSize).sum();
        isLoading = true;
        queue.addLoadedBytes(sizeBytes);
        String name = "outbox " + queue.position.getVertexName() + " " + queue.outbox.partitionId + " "
                + targetPartitionId + (skippedKeys == null ? "" : " without " + skippedKeys.formatPartitionIds());
        ChannelLoad load = new ChannelLoad(queue.memory, maxLoadSizeBytes);
        CompletableFuture<List<RoutedItems>> results = sender.router.routeItems(name, startSequence, items, load);
        if (queue.isFeedback && feedbackStartNanos.isEmpty()) {
            feedbackStartNanos =
                    OptionalLong.of(sender.environment.getEventLoop().getNanoTime());
        }
        Futures.handleResult(
                sender.environment,
                results.whenComplete((_, _) -> {
                    isLoading = false;
                    queue.addLoadedBytes(-sizeBytes);
                }),
                routed -> {
                    feedbackStartNanos = OptionalLong.empty();
                    loadItemCount = routed.isEmpty() ? 1 : load.estimateCapacity(MAX_LOAD_ITEM_COUNT);
                    addRecords(startSequence, items, routed);
                },
                _ -> sender.environment
                        .getEventLoop()
                        .schedule(LOAD_RETRY_DELAY.toNanos(), () -> queue.requestLoad(targetPartitionId)));
    }

    void sendBatch(boolean isUrgent) {
        if (isSending || readyRecords.isEmpty() || queue.outbox.getState() == null) {
            return;
        }
        isSending = true;
        int sourcePartitionId = readyRecords.element().sourcePartitionId();
        ClusterMap map = sender.forwarder.membership.getMap();
        Map<Integer, ForwardedItems.Builder> itemsByPartitionId = new TreeMap<>();
        long sizeBytes = 0;
        int recordCount = 0;
        for (ReadyRecord ready : readyRecords) {
            if (sizeBytes >= maxBatchSizeBytes || ready.sourcePartitionId() != sourcePartitionId) {
                break;
            }
            itemsByPartitionId
                    .computeIfAbsent(
                            map.findPartitionId(ready.record().getKey()),
                            _ -> ForwardedItems.newBuilder()
                                    .setSourcePartitionId(sourcePartitionId)
                                    .setPosition(queue.position))
                    .addRecords(ready.record());
            sizeBytes += ready.record().getSerializedSize();
            recordCount++;
        }
        submitParts(itemsByPartitionId, recordCount, isUrgent);
    }

    /** Sends each partition its part of the batch. Unless all apply theirs, the whole batch is repeated. */
    private void submitParts(
            Map<Integer, ForwardedItems.Builder> itemsByPartitionId, int recordCount, boolean isUrgent) {
        Map<Integer, BatchOutcome> outcomes = new TreeMap<>();
        itemsByPartitionId.forEach((partitionId, items) -> {
            Consumer<BatchOutcome> onOutcome = outcome -> {
                outcomes.put(partitionId, outcome);
                if (outcomes.size() == itemsByPartitionId.size() && !isClosed) {
                    handleOutcomes(outcomes.values(), recordCount);
                    updateBypass(outcomes);
                }
            };
            RoutedBatch batch = RoutedBatch.newBuilder()
                    .setPartitionId(partitionId)
                    .setBatch(DeliveryBatch.newBuilder()
                            .setForwarded(items)
                            .build()
                            .toByteString())
                    .setIsUrgent(isUrgent)
                    .setDeliveryCount(items.getRecordsCount())
                    .build();
            sender.forwarder.submitBatch(new PendingBatch(batch, onOutcome), failureCount);
        });
    }

    private List<PendingItem> readItems(KeyValueReader state, OutboxChannel stored, long startSequence) {
        List<PendingItem> items = new ArrayList<>();
        long maxCount = Math.min(loadItemCount, stored.getLastSequence() + 1 - startSequence);
        for (long sizeBytes = 0;
                items.size() < maxCount && sizeBytes < maxBatchSizeBytes;
                sizeBytes += items.getLast().getSerializedSize()) {
            items.add(OutboxTable.readItem(state, stored, startSequence + items.size()));
        }
        return items;
    }

    private void addRecords(long startSequence, List<PendingItem> items, List<RoutedItems> routed) {
        if (isClosed) {
            return;
        }
        for (int index = 0; index < routed.size(); index++) {
            PendingItem item = items.get(index);
            loadedSequence = startSequence + index;
            if (skippedKeys != null && skippedKeys.containsKey(item.getItem().getKey())) {
                continue;
            }
            ForwardedRecord record = ForwardedRecord.newBuilder()
                    .setCursor(ChannelCursor.newBuilder()
                            .setLossGeneration(item.getLossGeneration())
                            .setSequence(loadedSequence))
                    .setKey(item.getItem().getKey())
                    .setItems(routed.get(index))
                    .setBodyReference(item.getBodyReference())
                    .setLineage(item.getLineage())
                    .build();
            readyRecords.add(new ReadyRecord(
                    item.hasSourcePartitionId() ? item.getSourcePartitionId() : queue.outbox.partitionId, record));
            addReadyBytes(record.getSerializedSize());
        }
        scheduleNextSteps();
    }

    /**
     * A target keeps only its last sequence, so a bypass skips a fixed set of keys, and starts at the first pending
     * item.
     */
    private void updateBypass(Map<Integer, BatchOutcome> outcomes) {
        Set<Integer> failedIds = new TreeSet<>();
        outcomes.keySet().stream()
                .filter(partitionId -> outcomes.get(partitionId) == BatchOutcome.BATCH_FAILED)
                .forEach(failedIds::add);
        if (bypass != null
                && !Objects.requireNonNull(bypass.skippedKeys).partitionIds().equals(failedIds)) {
            closeBypass();
        }
        if (bypass == null && failureCount >= BYPASS_FAILURE_COUNT) {
            Partitioning current = sender.forwarder.membership.getMap().partitioning();
            if (current.getRangeCount(targetPartitionId) > current.rootCount()) {
                bypass = new ChannelSender(
                        sender, queue, targetPartitionId, new SkippedKeys(skippedKeys, current, failedIds));
                bypass.loadedSequence = appliedSequence;
                queue.requestLoad(targetPartitionId);
            }
        }
    }

    private void closeBypass() {
        if (bypass != null) {
            bypass.closeBypass();
            bypass.isClosed = true;
            bypass.readyRecords.clear();
            bypass.addReadyBytes(-bypass.readyBytes);
            bypass = null;
        }
    }

    private void handleOutcomes(Collection<BatchOutcome> outcomes, int recordCount) {
        failureCount = outcomes.contains(BatchOutcome.BATCH_FAILED) ? failureCount + 1 : 0;
        boolean isApplied = failureCount == 0 && !outcomes.contains(BatchOutcome.BATCH_REJECTED);
        if (isApplied) {
            queue.recentItemCount += recordCount;
            for (int index = 0; index < recordCount; index++) {
                ForwardedRecord record = readyRecords.remove().record();
                appliedSequence = record.getCursor().getSequence();
                addReadyBytes(-record.getSerializedSize());
            }
        }
        long delayNanos = isApplied
                ? 0
                : failureCount == 0
                        ? ControlSettings.ROUND_STEP.toNanos()
                        : ControlSettings.FOREGROUND_RETRY.getBackoffNanos(failureCount);
        sender.environment.getEventLoop().schedule(delayNanos, () -> {
            isSending = false;
            scheduleNextSteps();
        });
    }

    /** A batch lingers unless it is full or a client awaits the result of one of its items. */
    private void scheduleNextSteps() {
        queue.requestLoad(targetPartitionId);
        if (isSending || readyRecords.isEmpty()) {
            return;
        }
        if (failureCount == 0
                && (readyBytes >= MAX_BATCH_SIZE_BYTES
                        || readyRecords.stream()
                                .anyMatch(ready -> !ready.record()
                                        .getLineage()
                                        .getResultToken()
                                        .isEmpty()))) {
            sendBatch(true);
        } else {
            sender.sendInNextRound(this);
        }
    }

    private void addReadyBytes(long byteCount) {
        readyBytes += byteCount;
        queue.addLoadedBytes(byteCount);
    }
}
