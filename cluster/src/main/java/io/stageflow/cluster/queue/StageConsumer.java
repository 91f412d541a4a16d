package io.stageflow.cluster.queue;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.execution.proto.ConsumerReport;
import io.stageflow.cluster.execution.proto.ItemResult;
import io.stageflow.cluster.execution.proto.StageItem;
import io.stageflow.cluster.execution.proto.StageRequest;
import io.stageflow.cluster.execution.proto.StageResponse;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.stage.StageResult;
import io.stageflow.core.stage.StageRunner;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The consumer side of a distributed queue: runs the items of any producer on this node. Owned by the event loop. */
final class StageConsumer<I, O> {
    /** The work that one producer's credits represent. A paused consumer delays that much until it is hedged. */
    private static final double CREDIT_WINDOW_NANOS = 20e6;

    /** After this time a batch is answered with the results so far, so that one hung item does not hold the others. */
    private static final Duration PARTIAL_RESPONSE_DELAY = Duration.ofSeconds(2);

    private final NodeEnvironment environment;
    private final MessageLog log;
    private final Graph.StatelessVertex<I, O> vertex;
    private final StageRunner<I, O> runner;

    StageConsumer(
            NodeEnvironment environment, MessageLog log, Graph.StatelessVertex<I, O> vertex, StageRunner<I, O> runner) {
        this.environment = environment;
        this.log = log;
        this.vertex = vertex;
        this.runner = runner;
    }

    ConsumerReport createReport() {
        double creditWindowNanos = Math.max(CREDIT_WINDOW_NANOS, runner.getServiceNanosPerItem());
        return ConsumerReport.newBuilder()
                .setCredits((int)
                        Math.min(runner.getRemainingCapacity(), 1 + creditWindowNanos / runner.getDrainNanosPerItem()))
                .setCompletionNanos((long) (runner.getExpectedWaitNanos() + runner.getServiceNanosPerItem()))
                .setDrainNanosPerItem((long) runner.getDrainNanosPerItem())
                .build();
    }

    long getQueueDelayNanos() {
        return (long) runner.getExpectedWaitNanos();
    }

    /** Returns the time that an item waits for an external service. */
    long getBlockingNanos() {
        return vertex.stage().isBlocking() ? (long) runner.getServiceNanosPerItem() : 0;
    }

    void processItem(I input, RecordContent content, Consumer<StageResult<O>> callback) {
        runner.submitItem(input, log.createBody(content, Priority.ACCEPTED), callback);
    }

    CompletableFuture<Packet<StageResponse>> handleRequest(Packet<StageRequest> request) {
        List<StageItem> items = request.message().getItemsList();
        StageResponse.Builder response = StageResponse.newBuilder()
                .addAllResults(Collections.nCopies(items.size(), ItemResult.getDefaultInstance()));
        CompletableFuture<Packet<StageResponse>> future = new CompletableFuture<>();
        Runnable respond = () ->
                future.complete(Packet.of(response.setReport(createReport()).build()));
        AtomicInteger pendingCount = new AtomicInteger(items.size());
        for (int index = 0; index < items.size(); index++) {
            int itemIndex = index;
            List<BodyReference> chunks = items.get(index).getChunkReferencesList().stream()
                    .map(chunk -> new BodyReference(chunk.toByteArray()))
                    .toList();
            RecordContent content = new RecordContent(
                    0, List.of(), null, chunks, request.attachments().get(index));
            processItem(
                    Codec.decodeTrusted(
                            vertex.inputCodec()::decode,
                            items.get(index).getInput().toByteArray()),
                    content,
                    result -> {
                        response.setResults(itemIndex, encodeResult(result));
                        if (pendingCount.decrementAndGet() == 0) {
                            respond.run();
                        }
                    });
        }
        if (items.size() > 1) {
            future.thenRun(environment
                    .getEventLoop()
                    .schedule(PARTIAL_RESPONSE_DELAY.toNanos() + 2 * getBlockingNanos(), respond)::cancel);
        }
        return future;
    }

    StageResult<O> decodeResult(ItemResult result) {
        return switch (result.getKindCase()) {
            case OUTPUT ->
                new StageResult.Completed<>(Codec.decodeTrusted(
                        vertex.outputCodec()::decode, result.getOutput().toByteArray()));
            case FAILURE -> new StageResult.Failed<>(result.getFailure());
            case KIND_NOT_SET ->
                result.getIsInterrupted() ? new StageResult.Interrupted<>() : new StageResult.Unavailable<>();
        };
    }

    private ItemResult.Builder encodeResult(StageResult<O> result) {
        return switch (result) {
            case StageResult.Completed<O>(O output) ->
                ItemResult.newBuilder()
                        .setOutput(ByteString.copyFrom(vertex.outputCodec().encode(output)));
            case StageResult.Failed<O>(String cause) -> ItemResult.newBuilder().setFailure(cause);
            case StageResult.Interrupted<O> _ -> ItemResult.newBuilder().setIsInterrupted(true);
            case StageResult.Unavailable<O> _ -> ItemResult.newBuilder();
        };
    }
}
