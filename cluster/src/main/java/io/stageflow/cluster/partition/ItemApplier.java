package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.graph.proto.ForwardedRecord;
import io.stageflow.cluster.graph.proto.GraphItem;
import io.stageflow.cluster.graph.proto.ItemKind;
import io.stageflow.cluster.graph.proto.ItemLineage;
import io.stageflow.cluster.graph.proto.ItemPosition;
import io.stageflow.cluster.graph.proto.OutcomeId;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.graph.proto.RequestTracking;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.FailedItem;
import io.stageflow.cluster.keyed.proto.FailedItems;
import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.ItemIds;
import io.stageflow.cluster.keyed.proto.KeyedCommand;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.StageVersion;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.log.BodyShares;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.metrics.Metrics;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies the items that keep their key to its keyed stages, and adds the others to the outbox. As thread-safe as the
 * stages; the listeners run on the event loop.
 *
 * <p>Nothing here reads the graph's edges, so replicas with different edges still agree (I14).
 */
final class ItemApplier {
    Consumer<String> changeListener = _ -> {};
    OutboxTable.Listener outboxListener = (_, _, _) -> {};

    private final Map<String, StageCalls<?>> stages = new HashMap<>();
    private final StageVersions versions;
    private final ToIntFunction<String> partitioner;

    ItemApplier(Graph<?> graph, StageVersions versions, ToIntFunction<String> partitioner, Metrics metrics) {
        this.versions = versions;
        this.partitioner = partitioner;
        graph.keyedVertices().forEach(vertex -> stages.put(vertex.name(), new StageCalls<>(vertex, metrics)));
    }

    /** Runs on the event loop, once the operation's writes are stored. */
    void reportEffects(OperationEffects effects) {
        effects.appliedItemCounts.forEach((stageName, itemCount) -> getStage(stageName).appliedCount += itemCount);
        effects.changedKeys.forEach(changeListener);
    }

    static ItemPosition createOutputPosition(String vertexName) {
        return ItemPosition.newBuilder()
                .setKind(ItemKind.VERTEX_OUTPUT)
                .setVertexName(vertexName)
                .build();
    }

    /**
     * Whether the stages that {@code batch} can reach are in effect, and the queues that it adds to have room. Those
     * queues follow the batch's own in the graph, so rejections cannot form a cycle. No queue drains during a replay.
     */
    static boolean canApply(StageTransaction transaction, DeliveryBatch batch) {
        boolean isReplay = batch.getReplayId() != 0;
        for (StreamDeliveries stream : batch.getStreamsList()) {
            for (DeliveryRecord record : stream.getRecordsList()) {
                if (!canApplyItems(transaction, record.getKeysList(), record.getItems(), isReplay)) {
                    return false;
                }
            }
        }
        for (ForwardedRecord record : batch.getForwarded().getRecordsList()) {
            boolean ignoresBounds = isReplay || isFeedback(batch.getForwarded().getPosition(), record.getItems());
            if (!canApplyItems(transaction, List.of(record.getKey()), record.getItems(), ignoresBounds)) {
                return false;
            }
        }
        return true;
    }

    /** Feedback drains the output queue of its own stage, so it must not wait for room there. */
    private static boolean isFeedback(ItemPosition origin, RoutedItems routed) {
        return origin.getKind() == ItemKind.VERTEX_OUTPUT
                && routed.getItemsCount() == 1
                && routed.getItems(0).getPosition().getVertexName().equals(origin.getVertexName());
    }

    private static boolean canApplyItems(
            StageTransaction transaction, List<String> keys, RoutedItems routed, boolean ignoresBounds) {
        for (GraphItem item : routed.getItemsList()) {
            if (item.getPosition().getKind() != ItemKind.KEYED_INPUT) {
                continue;
            }
            String stageName = item.getPosition().getVertexName();
            for (String key : keys) {
                boolean hasRoom = keepsKey(item, key)
                        ? transaction.hasStage(stageName)
                                && (ignoresBounds || !transaction.isOutputQueueFull(stageName))
                        : ignoresBounds || !OutboxTable.isFull(transaction.partition, item.getPosition());
                if (!hasRoom) {
                    return false;
                }
            }
        }
        return hasLaterStages(transaction, routed.getLaterStageNamesList());
    }

    void applyRecord(StageTransaction transaction, StreamKey stream, DeliveryRecord record) {
        RoutedItems routed = record.hasItems()
                ? record.getItems()
                : RoutedItems.newBuilder()
                        .addItems(GraphItem.newBuilder()
                                .setPosition(ItemPosition.newBuilder()
                                        .setVertexName(
                                                transaction.version.getStages(0).getStageName()))
                                .setValue(record.getFirstStageItem()))
                        .build();
        ItemLineage lineage = createLineage(stream, record.getSequence());
        for (String key : record.getKeysList()) {
            if (routed.hasTracking()) {
                applyTrackedItems(transaction, key, routed, record.getBodyReference(), lineage);
            } else {
                applyItems(transaction, key, routed, record.getBodyReference(), lineage);
            }
        }
    }

    /** Applies what one output has become at {@code key}. Each item gets a share of the key's reference to the body. */
    void applyItems(
            StageTransaction transaction, String key, RoutedItems routed, ByteString body, ItemLineage lineage) {
        int itemCount = routed.getItemsCount();
        ItemLineage itemLineage = itemCount == 1 ? lineage : removeUnappliedOutcome(lineage);
        if (itemCount == 0) {
            transaction.addRelease(key, body);
        }
        for (int index = 0; index < itemCount; index++) {
            GraphItem item = routed.getItems(index);
            boolean hasFailed = !item.getExceptionClass().isEmpty();
            PendingItem pending = PendingItem.newBuilder()
                    .setItem(item.hasKey() ? item : item.toBuilder().setKey(key).build())
                    .setBodyReference(
                            body.isEmpty() || (itemCount == 1 && keepsKey(item, key))
                                    ? body
                                    : BodyShares.appendShare(body, key, index, itemCount))
                    .setLineage(hasFailed ? itemLineage : removeFailureNumber(itemLineage))
                    .build();
            if (hasFailed) {
                FailedItemTable.addItem(transaction.partition, pending, item.getExceptionClass());
            } else if (item.getPosition().getKind() == ItemKind.REQUEST_RESULT && lineage.hasUnappliedOutcome()) {
                deleteOutcome(transaction, key, lineage);
            } else if (item.getPosition().getKind() == ItemKind.REQUEST_RESULT) {
                passResult(transaction, key, item.getValue(), lineage);
            } else if (keepsKey(item, key)) {
                applyInput(transaction, pending);
            } else {
                addToOutbox(transaction, pending);
            }
        }
    }

    /** Returns the items that fail again in their keyed stage. An output passes its edges later, from the outbox. */
    FailedItems retryItems(StageTransaction transaction, ItemIds ids) {
        FailedItems.Builder failedAgain = FailedItems.newBuilder();
        for (FailedItem item : FailedItemTable.removeItems(transaction.partition, ids)) {
            if (item.getPending().getItem().getPosition().getKind() == ItemKind.KEYED_INPUT) {
                applyInput(transaction, item.getPending())
                        .map(FailedItemTable::removeContent)
                        .ifPresent(failedAgain::addItems);
            } else {
                addToOutbox(transaction, item.getPending());
            }
        }
        transaction.flushOutputs();
        return failedAgain.build();
    }

    /** If an item is all that its request has become, a repetition of the request counts as a new one. */
    void discardItems(StageTransaction transaction, ItemIds ids) {
        for (FailedItem item : FailedItemTable.removeItems(transaction.partition, ids)) {
            PendingItem pending = item.getPending();
            transaction.addRelease(pending.getItem().getKey(), pending.getBodyReference());
            if (pending.getLineage().hasUnappliedOutcome()) {
                deleteOutcome(transaction, pending.getItem().getKey(), pending.getLineage());
            }
        }
    }

    /**
     * Returns an empty result, and changes nothing, if the stage is not in effect, or emits to a full queue or to a
     * stage that is not in effect.
     */
    CommandResult applyCommand(StageTransaction transaction, KeyedCommand command) {
        String stageName = command.getStageName().isEmpty()
                ? transaction.version.getStages(0).getStageName()
                : command.getStageName();
        if (!transaction.hasStage(stageName)) {
            return CommandResult.getDefaultInstance();
        }
        StageTransaction.KeyState state = transaction.openState(stageName, command.getKey());
        CommandResult result = getStage(stageName).applyCommand(transaction.invoker, state, command.getCommand());
        if (result.hasFailure()) {
            return result;
        }
        if (!state.emittedItems.isEmpty()
                && (transaction.isOutputQueueFull(stageName)
                        || !hasLaterStages(transaction, command.getLaterStageNamesList()))) {
            return CommandResult.getDefaultInstance();
        }
        commitCall(transaction, state, createLineage(command.getStream(), 0));
        transaction.flushOutputs();
        return result;
    }

    CommandResult runQuery(KeyValueReader partition, KeyedQuery query) {
        StageInvoker invoker = new StageInvoker(partition);
        KeyedView view = openView(partition, invoker, query);
        return view == null
                ? CommandResult.getDefaultInstance()
                : getStage(query.getStageName()).runQuery(invoker, view, query.getQuery());
    }

    boolean needsCommand(KeyValueReader partition, KeyedQuery query) {
        StageInvoker invoker = new StageInvoker(partition);
        KeyedView view = openView(partition, invoker, query);
        return view != null && getStage(query.getStageName()).needsCommand(invoker, view, query.getQuery());
    }

    /** Returns null if the partition has not switched to the stage of {@code query}. */
    private @Nullable KeyedView openView(KeyValueReader partition, StageInvoker invoker, KeyedQuery query) {
        String stageName = query.getStageName();
        // A node opens no partition with a stage that it lacks, so a graph's only stage needs no lookup.
        GraphVersion layout = stages.size() == 1 ? versions.ownVersion : versions.readVersion(partition);
        StageVersion stage = StageVersions.findStage(layout, stageName);
        if (stage.getNumber() == 0) {
            return null;
        }
        return new PrefixedView(
                invoker,
                query.getKey(),
                PartitionLayout.createStatePrefix(layout, stage, query.getKey()),
                () -> StageVersions.findStage(versions.readVersion(invoker), stageName)
                        .getNumber());
    }

    private Optional<FailedItem> applyInput(StageTransaction transaction, PendingItem pending) {
        String stageName = pending.getItem().getPosition().getVertexName();
        StageTransaction.KeyState state =
                transaction.openState(stageName, pending.getItem().getKey());
        String exceptionClass = getStage(stageName).applyItem(transaction, state, pending);
        if (exceptionClass != null) {
            return Optional.of(FailedItemTable.addItem(transaction.partition, pending, exceptionClass));
        }
        commitCall(transaction, state, removeUnappliedOutcome(removeFailureNumber(pending.getLineage())));
        return Optional.empty();
    }

    private void commitCall(StageTransaction transaction, StageTransaction.KeyState state, ItemLineage lineage) {
        state.commitChanges();
        transaction.effects.changedKeys.add(state.getKey());
        ItemLineage nextLineage = lineage;
        if (state.result != null && !lineage.getResultToken().isEmpty()) {
            passResult(transaction, state.getKey(), state.result, lineage);
            nextLineage =
                    lineage.toBuilder().clearResultKey().clearResultToken().build();
        }
        for (PendingItem.Builder item : state.emittedItems) {
            addToOutbox(transaction, item.setLineage(nextLineage).build());
        }
    }

    private void passResult(StageTransaction transaction, String key, ByteString result, ItemLineage lineage) {
        if (key.equals(lineage.getResultKey())) {
            OutcomeTable.updateOutcome(
                    transaction.partition, key, lineage.getResultToken(), outcome -> outcome.setResult(result));
        } else {
            forwardResult(transaction, lineage.getResultKey(), result, lineage);
        }
    }

    private void deleteOutcome(StageTransaction transaction, String key, ItemLineage lineage) {
        OutcomeId id = lineage.getUnappliedOutcome();
        if (key.equals(id.getKey())) {
            OutcomeTable.deleteOutcome(
                    transaction.partition,
                    id,
                    PartitionLayout.decodeMessageId(lineage).toString());
        } else {
            forwardResult(transaction, id.getKey(), ByteString.EMPTY, lineage);
        }
    }

    private void forwardResult(StageTransaction transaction, String key, ByteString result, ItemLineage lineage) {
        GraphItem.Builder item = GraphItem.newBuilder()
                .setPosition(ItemPosition.newBuilder().setKind(ItemKind.REQUEST_RESULT))
                .setKey(key)
                .setValue(result);
        addToOutbox(
                transaction,
                PendingItem.newBuilder().setItem(item).setLineage(lineage).build());
    }

    private void applyTrackedItems(
            StageTransaction transaction, String key, RoutedItems routed, ByteString body, ItemLineage lineage) {
        RequestTracking tracking = routed.getTracking();
        if (OutcomeTable.readOutcome(transaction.partition, key, tracking.getToken()) != null) {
            transaction.addRelease(key, body);
            return;
        }
        OutcomeTable.addOutcome(
                transaction.partition,
                key,
                tracking,
                PartitionLayout.decodeMessageId(lineage).toString());
        int earlierForwardedCount = transaction.forwardedCount;
        ItemLineage.Builder tracked = lineage.toBuilder();
        if (tracking.getAwaitsResult()) {
            tracked.setResultKey(key).setResultToken(tracking.getToken());
        }
        if (transaction.formatVersion >= FormatVersions.FORMAT_2) {
            tracked.setUnappliedOutcome(OutcomeTable.createId(key, tracking));
        }
        applyItems(transaction, key, routed, body, tracked.build());
        if (tracking.getAwaitsResult() && transaction.forwardedCount != earlierForwardedCount) {
            OutcomeTable.updateOutcome(
                    transaction.partition, key, tracking.getToken(), outcome -> outcome.setHasForwardedItems(true));
        }
    }

    private void addToOutbox(StageTransaction transaction, PendingItem pending) {
        int targetPartitionId = partitioner.applyAsInt(pending.getItem().getKey());
        transaction.addToOutbox(pending, targetPartitionId);
        transaction.partition.addEffect(() -> outboxListener.onItemAdded(
                transaction.partitionId, pending.getItem().getPosition(), targetPartitionId));
    }

    private StageCalls<?> getStage(String stageName) {
        return Objects.requireNonNull(stages.get(stageName));
    }

    private static boolean hasLaterStages(StageTransaction transaction, Collection<String> stageNames) {
        return transaction.formatVersion < FormatVersions.FORMAT_2
                || stageNames.isEmpty()
                || stageNames.stream().allMatch(transaction::hasStage);
    }

    private static boolean keepsKey(GraphItem item, String key) {
        return !item.hasKey() || item.getKey().equals(key);
    }

    private static ItemLineage createLineage(StreamKey stream, long sequence) {
        return ItemLineage.newBuilder()
                .setNodeId(stream.getNodeId())
                .setEpoch(stream.getEpoch())
                .setSequence(sequence)
                .build();
    }

    private static ItemLineage removeUnappliedOutcome(ItemLineage lineage) {
        return lineage.hasUnappliedOutcome()
                ? lineage.toBuilder().clearUnappliedOutcome().build()
                : lineage;
    }

    private static ItemLineage removeFailureNumber(ItemLineage lineage) {
        return lineage.getFailureNumber() == 0
                ? lineage
                : lineage.toBuilder().clearFailureNumber().build();
    }
}
