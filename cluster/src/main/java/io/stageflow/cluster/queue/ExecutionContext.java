package io.stageflow.cluster.queue;

import io.stageflow.cluster.delivery.DeliveryRouter;
import io.stageflow.cluster.delivery.Resequencer;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.Codec;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The components of one node that both the writer and takeovers use. */
public record ExecutionContext<I>(
        NodeEnvironment environment,
        Codec<I> inputCodec,
        MessageLog log,
        StatelessPipeline<I> pipeline,
        DeliveryRouter router) {
    /** Returns the encoded input of the keyed stage for a record that was read from the log. */
    public CompletableFuture<byte[]> processStoredRecord(RecordContent content, boolean usesFallback) {
        I input = Codec.decodeTrusted(inputCodec::decode, Objects.requireNonNull(content.input()));
        return log.hasUnreadableChunk(content).thenCompose(isUnreadable -> {
            CompletableFuture<byte[]> item = new CompletableFuture<>();
            if (usesFallback || isUnreadable) {
                item.complete(pipeline.createFallback(input));
            } else {
                pipeline.processItem(input, content, item::complete);
            }
            return item;
        });
    }

    public Resequencer createResequencer() {
        return new Resequencer(log, router);
    }
}
