package io.stageflow.cluster.queue;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.delivery.ChannelLoad;
import io.stageflow.cluster.delivery.OutboxSender;
import io.stageflow.cluster.graph.proto.GraphItem;
import io.stageflow.cluster.graph.proto.ItemKind;
import io.stageflow.cluster.graph.proto.ItemPosition;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.graph.proto.StoredRequest;
import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.stage.ApplicationFailures;
import io.stageflow.core.stage.GraphTraversal;
import io.stageflow.core.stage.GraphTraversal.StageCaller;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the outputs of sources and keyed stages to the next keyed stages. An output on which an edge or a codec throws
 * becomes one failed item. Owned by the event loop.
 */
public final class OutputRouter implements OutboxSender.ItemRouter {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutputRouter.class);
    private static final int LOGGED_FRAME_COUNT = 6;

    /** Room for the stage name and the key of an item of the largest size. */
    private static final int MAX_ROUTING_BYTES = 4096;

    /** A load keeps the bodies of its feedback only until the stage has run, so it may hold more of those. */
    private static final int BODY_BYTES_PER_COUNTED_BYTE = 4;

    private final EventLoop eventLoop;
    private final Graph<?> graph;
    private final StatelessPipeline pipeline;
    private final MessageLog log;
    private final AttemptJournal attempts;
    private final StageRequirements requirements;
    private final PartnerClocks clocks;
    private final Function<String, KeyedClient> keyedClients;

    public OutputRouter(
            EventLoop eventLoop,
            Graph<?> graph,
            StatelessPipeline pipeline,
            MessageLog log,
            AttemptJournal attempts,
            StageRequirements requirements,
            PartnerClocks clocks,
            Function<String, KeyedClient> keyedClients) {
        this.eventLoop = eventLoop;
        this.graph = graph;
        this.pipeline = pipeline;
        this.log = log;
        this.attempts = attempts;
        this.requirements = requirements;
        this.clocks = clocks;
        this.keyedClients = keyedClients;
    }

    /** Never fails. Stops retrying stages once a takeover has finished {@code messageId}. */
    public CompletableFuture<RoutedItems> routeRequest(
            MessageId messageId, GraphRequest request, RecordContent content) {
        StoredRequest stored = request.stored();
        return routeOutput(
                        stored.getSourceName(),
                        request.input(),
                        stored.getInput(),
                        addRequestId(messageId, createCaller(content, false, () -> log.isFinished(messageId))))
                .thenCompose(items -> addTracking(items, stored));
    }

    /**
     * Routes a record that was read from the log. Stops retrying stages once {@code isFinished}. Fails while the record
     * needs a newer graph than this node's.
     */
    public CompletableFuture<RoutedItems> routeStoredRecord(
            MessageId messageId, RecordContent content, boolean usesFallback, BooleanSupplier isFinished) {
        return routeStoredRecord(messageId, content, usesFallback, isFinished, UnaryOperator.identity());
    }

    /** {@code callerDecorator} wraps the caller of the stateless stages. */
    public CompletableFuture<RoutedItems> routeStoredRecord(
            MessageId messageId,
            RecordContent content,
            boolean usesFallback,
            BooleanSupplier isFinished,
            UnaryOperator<StageCaller> callerDecorator) {
        StoredRequest stored = Codec.decodeTrusted(StoredRequest::parseFrom, content.input());
        String sourceName = findSourceName(stored);
        return requirements
                .listRemovedVertices(messageId.streamId().nodeId(), stored)
                .thenCompose(removedNames -> removedNames.isEmpty()
                        ? routeEncodedOutput(
                                sourceName,
                                stored.getInput(),
                                content,
                                usesFallback,
                                isFinished,
                                caller -> addRequestId(messageId, callerDecorator.apply(caller)))
                        : CompletableFuture.completedFuture(createFailedItem(
                                sourceName,
                                stored.getInput(),
                                new NoSuchElementException("the graph lacks vertices=" + removedNames))))
                .thenCompose(items -> addTracking(items, stored));
    }

    @Override
    public CompletableFuture<List<RoutedItems>> routeItems(
            String channelName, long startSequence, List<PendingItem> items, ChannelLoad load) {
        ItemPosition position = items.getFirst().getItem().getPosition();
        if (position.getKind() != ItemKind.VERTEX_OUTPUT) {
            return CompletableFuture.completedFuture(items.stream()
                    .map(pending -> requirements.addLaterStages(
                            RoutedItems.newBuilder().addItems(pending.getItem()).build()))
                    .toList());
        }
        long endSequence = attempts.selectEndSequence(channelName, startSequence, startSequence + items.size());
        boolean usesFallback = attempts.isFatal(channelName, startSequence);
        FeedbackInputs feedback = graph.findFeedbackStage(position.getVertexName())
                .map(stage -> new FeedbackInputs(stage, keyedClients.apply(position.getVertexName())))
                .orElse(null);
        Function<UnaryOperator<StageCaller>, CompletableFuture<List<RoutedItems>>> task =
                callerDecorator -> load.routeItems((int) (endSequence - startSequence), index -> {
                    UnaryOperator<StageCaller> decorator =
                            caller -> measureInputs(load, index, callerDecorator.apply(caller));
                    return feedback == null
                            ? routePendingItem(items.get(index), usesFallback, () -> !load.isRetained(index), decorator)
                            : routeFeedback(items.get(index), feedback, usesFallback, load, index, decorator);
                });
        boolean callsStages = graph.listEdgesFrom(position.getVertexName()).stream()
                .anyMatch(edge -> edge.to() instanceof Graph.StatelessVertex);
        if (!callsStages) {
            return task.apply(UnaryOperator.identity());
        }
        return attempts.runAttempt(channelName, startSequence, endSequence, attempt -> {
            OutageDetector detector = new OutageDetector(eventLoop, attempt::setSuspended);
            detector.startPolling();
            return task.apply(detector::trackCalls).whenComplete((_, _) -> detector.stopPolling());
        });
    }

    private CompletableFuture<RoutedItems> routePendingItem(
            PendingItem pending,
            boolean usesFallback,
            BooleanSupplier isFinished,
            UnaryOperator<StageCaller> callerDecorator) {
        String vertexName = pending.getItem().getPosition().getVertexName();
        ByteString value = pending.getItem().getValue();
        return log.readContent(new BodyReference(pending.getBodyReference().toByteArray()), Priority.ACCEPTED)
                .thenCompose(content ->
                        routeEncodedOutput(vertexName, value, content, usesFallback, isFinished, callerDecorator))
                .exceptionallyCompose(failure -> UnavailableException.isPermanentLoss(failure)
                        ? CompletableFuture.completedFuture(createFailedItem(vertexName, value, failure))
                        : CompletableFuture.failedFuture(failure));
    }

    /** An item whose body is lost takes the fallback, so that its key still gets it. */
    private CompletableFuture<RoutedItems> routeFeedback(
            PendingItem pending,
            FeedbackInputs feedback,
            boolean usesFallback,
            ChannelLoad load,
            int index,
            UnaryOperator<StageCaller> callerDecorator) {
        GraphItem item = pending.getItem();
        BiFunction<RecordContent, Boolean, CompletableFuture<RoutedItems>> route = (content, skipsStage) -> {
            load.addBytes(index, content.tail().length / BODY_BYTES_PER_COUNTED_BYTE);
            return feedback.runQuery(item.getKey())
                    .thenCompose(queryResult -> routeEncodedOutput(
                            item.getPosition().getVertexName(),
                            item.getValue(),
                            content,
                            skipsStage,
                            () -> !load.isRetained(index),
                            caller -> feedback.completeInputs(
                                    item.getKey(), queryResult, content, callerDecorator.apply(caller))));
        };
        var _ = feedback.runQuery(item.getKey()); // It overlaps with the read.
        return log.readContent(new BodyReference(pending.getBodyReference().toByteArray()), Priority.ACCEPTED)
                .thenCompose(content -> route.apply(content, usesFallback))
                .exceptionallyCompose(failure -> UnavailableException.isPermanentLoss(failure)
                        ? log.readContent(BodyReference.EMPTY, Priority.ACCEPTED)
                                .thenCompose(empty -> route.apply(empty, true))
                        : CompletableFuture.failedFuture(failure));
    }

    /** Returns a caller that adds its inputs to the item at {@code index}. Once that is dropped, no call completes. */
    private static StageCaller measureInputs(ChannelLoad load, int index, StageCaller caller) {
        return (vertex, input) -> {
            try {
                load.addBytes(index, vertex.inputCodec().encode(input).length);
            } catch (Throwable failure) {
                ApplicationFailures.rethrowIfFatal(failure); // Otherwise the stage runs locally, which needs no codec.
            }
            return load.isRetained(index) ? caller.callStage(vertex, input) : new CompletableFuture<>();
        };
    }

    private String findSourceName(StoredRequest stored) {
        try {
            return stored.getSourceName().isEmpty()
                    ? graph.selectSourceName(stored.getInput().toByteArray())
                    : stored.getSourceName();
        } catch (Throwable failure) {
            ApplicationFailures.rethrowIfFatal(failure);
            return graph.source().name(); // Its codec throws again, and the request becomes a failed item.
        }
    }

    private CompletableFuture<RoutedItems> routeEncodedOutput(
            String vertexName,
            ByteString encodedOutput,
            RecordContent content,
            boolean usesFallback,
            BooleanSupplier isFinished,
            UnaryOperator<StageCaller> callerDecorator) {
        Object output;
        try {
            output = graph.findOutputCodec(vertexName).orElseThrow().decode(encodedOutput.toByteArray());
        } catch (Throwable failure) {
            ApplicationFailures.rethrowIfFatal(failure);
            return CompletableFuture.completedFuture(createFailedItem(vertexName, encodedOutput, failure));
        }
        return log.hasUnreadableChunk(content)
                .thenCompose(isUnreadable -> routeOutput(
                        vertexName,
                        output,
                        encodedOutput,
                        callerDecorator.apply(createCaller(content, usesFallback || isUnreadable, isFinished))));
    }

    private static StageCaller addRequestId(MessageId messageId, StageCaller caller) {
        return (vertex, input) -> caller.callStage(vertex, vertex.stage().addRequestId(input, messageId::toString));
    }

    private StageCaller createCaller(RecordContent content, boolean usesFallback, BooleanSupplier isFinished) {
        return (vertex, input) -> pipeline.callStage(vertex.name(), input, content, usesFallback, isFinished);
    }

    /** An output whose items are too large for one operation becomes a failed item. */
    private CompletableFuture<RoutedItems> routeOutput(
            String vertexName, Object output, ByteString encodedOutput, StageCaller caller) {
        return GraphTraversal.computeKeyedInputs(graph, vertexName, output, caller)
                .thenApply(inputs -> {
                    RoutedItems items = encodeInputs(inputs);
                    if (items.getSerializedSize() > Graph.MAX_ITEM_SIZE_BYTES + MAX_ROUTING_BYTES) {
                        throw new IllegalArgumentException("the items have sizeBytes=" + items.getSerializedSize());
                    }
                    return requirements.addLaterStages(items);
                })
                .exceptionally(failure -> createFailedItem(vertexName, encodedOutput, failure));
    }

    private static RoutedItems encodeInputs(List<GraphTraversal.KeyedInput> inputs) {
        RoutedItems.Builder items = RoutedItems.newBuilder();
        for (GraphTraversal.KeyedInput input : inputs) {
            GraphItem.Builder item = GraphItem.newBuilder()
                    .setPosition(ItemPosition.newBuilder().setVertexName(input.stageName()))
                    .setValue(UnsafeByteOperations.unsafeWrap(input.value()));
            items.addItems(input.key() == null ? item : item.setKey(input.key()));
        }
        return items.build();
    }

    private CompletableFuture<RoutedItems> addTracking(RoutedItems items, StoredRequest request) {
        return request.hasTracking()
                ? clocks.correctTimes(request.getTracking())
                        .thenApply(tracking ->
                                items.toBuilder().setTracking(tracking).build())
                : CompletableFuture.completedFuture(items);
    }

    private RoutedItems createFailedItem(String vertexName, ByteString encodedOutput, Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        // The exception's message may quote the item, which must stay out of logs.
        LOGGER.warn(
                "An output of vertex={} is kept as a failed item after {} at {}",
                vertexName,
                cause.getClass().getName(),
                Stream.of(cause.getStackTrace()).limit(LOGGED_FRAME_COUNT).toList());
        return requirements.addLaterStages(RoutedItems.newBuilder()
                .addItems(GraphItem.newBuilder()
                        .setPosition(ItemPosition.newBuilder()
                                .setKind(ItemKind.VERTEX_OUTPUT)
                                .setVertexName(vertexName))
                        .setValue(encodedOutput)
                        .setExceptionClass(cause.getClass().getName()))
                .build());
    }
}
