package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.metrics.Metrics;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes items, commands and queries to one keyed stage, and catches its exceptions. As thread-safe as the stage. */
final class StageCalls<I> {
    private static final int LOGGED_FRAME_COUNT = 6;
    private static final Logger LOGGER = LoggerFactory.getLogger(StageCalls.class);

    private final Graph.KeyedVertex<I> vertex;

    /** Owned by the event loop. */
    long appliedCount;

    StageCalls(Graph.KeyedVertex<I> vertex, Metrics metrics) {
        this.vertex = vertex;
        metrics.registerCounter(
                "keyed_applied_items",
                "Items applied by the replicas on this node",
                () -> (double) appliedCount,
                "stage",
                vertex.name());
    }

    /** Returns null, or the class of the exception that the stage or its codec threw. */
    @Nullable
    String applyItem(StageTransaction transaction, KeyedState state, PendingItem pending) {
        Throwable failure = transaction.invoker.invokeStage(() -> vertex.stage()
                .applyItem(
                        state,
                        vertex.inputCodec().decode(pending.getItem().getValue().toByteArray()),
                        new BodyReference(pending.getBodyReference().toByteArray())));
        if (failure != null) {
            return reportFailure("the item id=" + PartitionLayout.decodeMessageId(pending.getLineage()), failure);
        }
        transaction.effects.appliedItemCounts.merge(vertex.name(), 1, Integer::sum);
        return null;
    }

    CommandResult applyCommand(StageInvoker invoker, KeyedState state, ByteString command) {
        return callStage(
                invoker,
                "a command",
                () -> ByteString.copyFrom(vertex.stage().applyCommand(state, command.toByteArray())));
    }

    CommandResult runQuery(StageInvoker invoker, KeyedView state, ByteString query) {
        return callStage(
                invoker,
                "a query",
                () -> UnsafeByteOperations.unsafeWrap(vertex.stage().runQuery(state, query.toByteArray())));
    }

    /** Returns false if the stage throws, so that the query runs. */
    boolean needsCommand(StageInvoker invoker, KeyedView state, ByteString query) {
        AtomicBoolean needsCommand = new AtomicBoolean();
        Throwable failure =
                invoker.invokeStage(() -> needsCommand.set(vertex.stage().needsCommand(state, query.toByteArray())));
        if (failure != null) {
            var _ = reportFailure("needsCommand", failure);
        }
        return needsCommand.get();
    }

    private CommandResult callStage(StageInvoker invoker, String description, Supplier<ByteString> call) {
        CommandResult.Builder result = CommandResult.newBuilder();
        Throwable failure = invoker.invokeStage(() -> result.setResult(call.get()));
        if (failure != null) {
            result.setFailure(reportFailure(description, failure));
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
