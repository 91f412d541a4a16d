package io.stageflow.cluster.queue;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.execution.proto.ConsumerReport;
import io.stageflow.cluster.execution.proto.ItemResult;
import io.stageflow.cluster.execution.proto.StageItem;
import io.stageflow.cluster.execution.proto.StageRequest;
import io.stageflow.cluster.execution.proto.StageResponse;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.stage.ApplicationFailures;
import io.stageflow.core.stage.StageResult;
import io.stageflow.core.stage.StageRunner;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The consumer side of a distributed queue: runs the items of any producer on this node. Owned by the event loop. */
final class StageConsumer<I, O> {
    private static final Logger LOGGER = LoggerFactory.getLogger(StageConsumer.class);

    /** The work that one producer's credits represent. A paused consumer delays that much until it is hedged. */
    private static final double CREDIT_WINDOW_NANOS = 20e6;

    /** After this time a batch is answered with the results so far, so that one hung item does not hold the others. */
    private static final Duration PARTIAL_RESPONSE_DELAY = Duration.ofSeconds(2);

    private final NodeEnvironment environment;
    private final MessageLog log;
    private final Graph.StatelessVertex<I, O> vertex;
    private final StageRunner<I, O> runner;
    private long codecFailureCount;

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
        List<I> inputs = items.stream()
                .map(item -> callCodec(
                        () -> vertex.inputCodec().decode(item.getInput().toByteArray())))
                .toList();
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
            AtomicReference<byte[]> summary = new AtomicReference<>();
            RecordContent content = new RecordContent(
                    0,
                    List.of(),
                    null,
                    chunks,
                    request.attachments().get(index),
                    items.get(index).getNeedsSummary() ? summary::set : null);
            processItem(inputs.get(index), content, result -> {
                try {
                    ItemResult.Builder encoded = encodeResult(result);
                    byte[] summaryBytes = summary.get();
                    if (summaryBytes != null && summaryBytes.length <= Body.MAX_SUMMARY_BYTES) {
                        encoded.setSummary(UnsafeByteOperations.unsafeWrap(summaryBytes));
                    }
                    response.setResults(itemIndex, encoded);
                } catch (UnavailableException failure) {
                    future.completeExceptionally(failure);
                }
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

    /** Throws {@link UnavailableException} if the codec throws. */
    ByteString encodeInput(I input) {
        return callCodec(() -> ByteString.copyFrom(vertex.inputCodec().encode(input)));
    }

    /** Throws {@link UnavailableException} if the codec throws. */
    StageResult<O> decodeResult(ItemResult result) {
        return switch (result.getKindCase()) {
            case OUTPUT ->
                new StageResult.Completed<>(callCodec(
                        () -> vertex.outputCodec().decode(result.getOutput().toByteArray())));
            case FAILURE -> new StageResult.Failed<>(result.getFailure());
            case KIND_NOT_SET ->
                result.getIsInterrupted() ? new StageResult.Interrupted<>() : new StageResult.Unavailable<>();
        };
    }

    private ItemResult.Builder encodeResult(StageResult<O> result) {
        return switch (result) {
            case StageResult.Completed<O>(O output) ->
                ItemResult.newBuilder()
                        .setOutput(callCodec(
                                () -> ByteString.copyFrom(vertex.outputCodec().encode(output))));
            case StageResult.Failed<O>(String cause) -> ItemResult.newBuilder().setFailure(cause);
            case StageResult.Interrupted<O> _ -> ItemResult.newBuilder().setIsInterrupted(true);
            case StageResult.Unavailable<O> _ -> ItemResult.newBuilder();
        };
    }

    /**
     * A failure of the application's codec leaves the remote attempt unanswered. The producer then runs the item
     * itself, which needs no codec.
     */
    private <T> T callCodec(Callable<T> call) {
        try {
            return call.call();
        } catch (Throwable failure) {
            ApplicationFailures.rethrowIfFatal(failure);
            // The exception's message may quote the item, which must stay out of logs.
            String message = "A codec of stage=" + vertex.name() + " threw "
                    + failure.getClass().getName();
            if (Long.bitCount(++codecFailureCount) == 1) {
                LOGGER.warn("{} in a remote attempt: codecFailureCount={}", message, codecFailureCount);
            }
            throw new UnavailableException(message);
        }
    }
}
