package io.stageflow.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.cluster.deferred.DeferredRunner;
import io.stageflow.cluster.delivery.DeliveryForwarder;
import io.stageflow.cluster.delivery.DeliveryRouter;
import io.stageflow.cluster.delivery.OutboxSender;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.execution.proto.ExecutionHeartbeat;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.StreamRecovery;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.partition.KeyedStateMachine;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.cluster.queue.ExecutionContext;
import io.stageflow.cluster.queue.OutputRouter;
import io.stageflow.cluster.queue.PartnerClocks;
import io.stageflow.cluster.queue.StageRequirements;
import io.stageflow.cluster.queue.StatelessPipeline;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.source.DurableSource;
import io.stageflow.cluster.source.OutcomeReader;
import io.stageflow.cluster.source.VertexSource;
import io.stageflow.cluster.takeover.TakeoverCoordinator;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.core.scheduler.Priority;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects the sources, the stateless stages, delivery, outboxes and takeover of one node. Owned by the event loop. */
public final class GraphExecutor {
    private static final int MAX_REPORTED_PARTITION_COUNT = 16;

    private final ExecutionContext context;
    private final DeliveryForwarder forwarder;
    private final DurableSource source;
    private final TakeoverCoordinator takeovers;
    private final OutboxSender outboxSender;

    public GraphExecutor(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            DeliveryForwarder forwarder,
            MessageLog log,
            StreamRecovery recovery,
            KeyedStateMachine stateMachine,
            PartitionClient keyedClient,
            AttemptJournal attempts,
            Graph<?> graph) {
        this.forwarder = forwarder;
        StatelessPipeline pipeline = new StatelessPipeline(environment, rpc, membership, log, graph);
        DeliveryRouter router = new DeliveryRouter(environment, membership, forwarder);
        StageRequirements requirements = new StageRequirements(rpc, membership, graph);
        OutputRouter outputs = new OutputRouter(
                environment.getEventLoop(),
                graph,
                pipeline,
                log,
                attempts,
                requirements,
                new PartnerClocks(environment, rpc, membership),
                stageName -> new PartitionClient(keyedClient, stageName));
        outboxSender = new OutboxSender(environment, groups, forwarder, outputs, graph);
        context = new ExecutionContext(environment, log, pipeline, outputs, router, outboxSender);
        source = new DurableSource(context, graph, requirements, new OutcomeReader(environment, membership, groups));
        membership.getPeerHealth().setOverloadSignal(source::isOverloaded);
        stateMachine.setOutboxListener(outboxSender::onItemAdded);
        takeovers = new TakeoverCoordinator(context, rpc, membership, groups, recovery);
        membership.registerHeartbeatExtension(Membership.HeartbeatTopic.EXECUTION, new Membership.HeartbeatExtension() {
            @Override
            public ByteString createPayload(int partnerNodeId) {
                return ExecutionHeartbeat.newBuilder()
                        .setVersion(1)
                        .addAllReports(pipeline.createReports())
                        .addAllStalledPartitionIds(router.listStalledPartitions(MAX_REPORTED_PARTITION_COUNT))
                        .addAllCreditLimits(forwarder.getCredits().takeNewLimits(partnerNodeId))
                        .build()
                        .toByteString();
            }

            @Override
            public void onPayload(int partnerNodeId, ByteString payload) throws InvalidProtocolBufferException {
                ExecutionHeartbeat heartbeat = ExecutionHeartbeat.parseFrom(payload);
                pipeline.updateReports(partnerNodeId, heartbeat.getReportsList());
                takeovers.setStalledPartitions(partnerNodeId, heartbeat.getStalledPartitionIdsList());
                forwarder.getCredits().mergeLimits(partnerNodeId, heartbeat.getCreditLimitsList());
            }
        });
    }

    /** Starts admission and takeover. */
    public void start(DeferredRunner deferredRunner) {
        source.start(deferredRunner, takeovers);
        takeovers.start();
        outboxSender.start();
        context.environment()
                .getEventLoop()
                .scheduleRepeatedly(
                        Membership.HEARTBEAT_INTERVAL,
                        () -> forwarder.setDeferredBacklogAgeNanos(deferredRunner.getBacklogAgeNanos()));
    }

    /** Runs a record of the message log through the stateless stages, and returns the inputs of the keyed stages. */
    public CompletableFuture<RoutedItems> processStoredRecord(MessageId messageId, RecordContent content) {
        return context.outputs().routeStoredRecord(messageId, content, false, () -> false);
    }

    public CompletableFuture<Void> withdrawTakeoverAttempts() {
        return takeovers.withdrawAttempts();
    }

    public Stream<UndeliveredRequest> streamUndeliveredRequests() {
        // Feedback that is not late would displace older requests from a listing.
        return Stream.of(
                        outboxSender.streamUndeliveredRequests().filter(request -> request.ageSeconds() >= 1),
                        takeovers.streamUndeliveredRequests(),
                        source.streamUndeliveredRequests())
                .flatMap(requests -> requests);
    }

    public <I> Source<I> createSource(Graph.SourceVertex<I> vertex) {
        return new VertexSource<>(source, vertex);
    }

    /** See {@link DurableSource#isOverloaded}. */
    public boolean isOverloaded() {
        return source.isOverloaded();
    }

    /** Returns why the node admits nothing whatever its load, or null. Thread-safe. */
    public @Nullable OverloadReason getClosedReason() {
        return source.getClosedReason();
    }

    /** Returns the number of earlier streams known here that may still hold undelivered records. */
    public int countUnsealedStreams() {
        return takeovers.countUnsealedStreams();
    }

    /** See {@link io.stageflow.core.graph.GraphRuntime#callStage}. Thread-safe. */
    @SuppressWarnings("unchecked") // The caller names the stage and therefore its types.
    public <O> CompletableFuture<O> callStage(String stageName, Object input, BodyReference body) {
        CompletableFuture<O> result = new CompletableFuture<>();
        context.environment()
                .getEventLoop()
                .execute(() -> Futures.handleResult(
                        context.environment(),
                        context.log()
                                .readContent(body, Priority.ACCEPTED)
                                .thenCompose(content ->
                                        context.pipeline().callStage(stageName, input, content, false, result::isDone)),
                        output -> result.complete((O) output),
                        result::completeExceptionally));
        return result;
    }

    /** See {@link io.stageflow.core.graph.GraphRuntime#addOutputListener}. */
    @SuppressWarnings("unchecked") // The caller names the stage and therefore its types.
    public <S, O> void addOutputListener(String stageName, BiConsumer<S, O> listener) {
        context.pipeline()
                .findQueue(stageName)
                .orElseThrow(() ->
                        new IllegalArgumentException("the graph has no stateless stage with stageName=" + stageName))
                .addOutputListener((BiConsumer<Object, Object>) listener);
    }
}
