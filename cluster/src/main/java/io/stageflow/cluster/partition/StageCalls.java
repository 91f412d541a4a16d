package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.FailedItem;
import io.stageflow.cluster.keyed.proto.FailedItems;
import io.stageflow.cluster.keyed.proto.ItemId;
import io.stageflow.cluster.keyed.proto.ItemIds;
import io.stageflow.cluster.keyed.proto.KeyedCommand;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes items, commands and queries to the keyed stage, and records those that throw. Owned by the event loop. */
final class StageCalls<I> {
    private static final int LOGGED_FRAME_COUNT = 6;
    private static final Logger LOGGER = LoggerFactory.getLogger(StageCalls.class);

    private final Graph.KeyedVertex<I> vertex;
    private Consumer<String> changeListener = _ -> {};
    private long appliedCount;

    StageCalls(Graph.KeyedVertex<I> vertex, Metrics metrics) {
        this.vertex = vertex;
        metrics.registerCounter(
                "keyed_applied_items", "Deliveries applied by the replicas on this node", () -> (double) appliedCount);
    }

    /**
     * Sets the receiver of the keys that an operation may have changed. It is called before the operation is written.
     */
    void setChangeListener(Consumer<String> changeListener) {
        this.changeListener = changeListener;
    }

    /** Applies {@code record} to each of its keys. Stores and returns the items that fail. */
    List<FailedItem> applyRecord(StageTransaction transaction, StreamKey stream, DeliveryRecord record) {
        List<I> decoded = new ArrayList<>(1);
        Throwable decodingFailure = transaction.invoker.invokeStage(
                () -> decoded.add(vertex.inputCodec().decode(record.getItem().toByteArray())));
        BodyReference body = new BodyReference(record.getBodyReference().toByteArray());
        List<FailedItem> failedItems = new ArrayList<>();
        for (String key : record.getKeysList()) {
            Throwable failure = decodingFailure != null
                    ? decodingFailure
                    : transaction.applyCall(
                            key, keyState -> vertex.stage().applyItem(keyState, decoded.getFirst(), body));
            if (failure == null) {
                changeListener.accept(key);
                appliedCount++;
            } else {
                ItemId id = ItemId.newBuilder()
                        .setStream(stream)
                        .setSequence(record.getSequence())
                        .setKey(key)
                        .build();
                failedItems.add(FailedItem.newBuilder()
                        .setId(id)
                        .setItem(record.getItem())
                        .setBodyReference(record.getBodyReference())
                        .setExceptionClass(reportFailure("the item id=" + PartitionLayout.decodeMessageId(id), failure))
                        .build());
                FailedItemTable.addItem(transaction.partition, failedItems.getLast());
            }
        }
        return failedItems;
    }

    /** Returns the encoded items that fail again. */
    byte[] retryItems(StageTransaction transaction, ItemIds ids) {
        FailedItems.Builder failedAgain = FailedItems.newBuilder();
        for (FailedItem item : FailedItemTable.removeItems(transaction.partition, ids)) {
            DeliveryRecord record = DeliveryRecord.newBuilder()
                    .setSequence(item.getId().getSequence())
                    .addKeys(item.getId().getKey())
                    .setItem(item.getItem())
                    .setBodyReference(item.getBodyReference())
                    .build();
            applyRecord(transaction, item.getId().getStream(), record)
                    .forEach(failed -> failedAgain.addItems(failed.toBuilder().clearItem()));
        }
        transaction.flushOutputs();
        return failedAgain.build().toByteArray();
    }

    CommandResult applyCommand(StageTransaction transaction, KeyedCommand command) {
        CommandResult.Builder result = CommandResult.newBuilder();
        Throwable failure = transaction.applyCall(
                command.getKey(),
                state -> result.setResult(ByteString.copyFrom(
                        vertex.stage().applyCommand(state, command.getCommand().toByteArray()))));
        if (failure != null) {
            result.setFailure(reportFailure("a command", failure));
        }
        transaction.flushOutputs();
        changeListener.accept(command.getKey());
        return result.build();
    }

    CommandResult runQuery(KeyValueReader state, KeyedQuery query) {
        StageInvoker invoker = new StageInvoker(state);
        CommandResult.Builder result = CommandResult.newBuilder();
        Throwable failure = invoker.invokeStage(() -> result.setResult(UnsafeByteOperations.unsafeWrap(vertex.stage()
                .runQuery(
                        new PrefixedView(invoker, query.getKey()),
                        query.getQuery().toByteArray()))));
        if (failure != null) {
            result.setFailure(reportFailure("a query", failure));
        }
        return result.build();
    }

    /** Logs {@code failure}, and returns the part of it that is the same on all replicas. */
    private String reportFailure(String call, Throwable failure) {
        // The exception's message may quote the item, which must stay out of logs.
        LOGGER.warn(
                "stage={} threw an exception for {}, which changed nothing: {} at {}",
                vertex.name(),
                call,
                failure.getClass().getName(),
                Stream.of(failure.getStackTrace()).limit(LOGGED_FRAME_COUNT).toList());
        return failure.getClass().getName();
    }
}
