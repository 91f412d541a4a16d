package io.stageflow.cluster.log.read;

import io.stageflow.core.graph.Body;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A body of which a stage may leave a summary. */
public record SummarizedBody(Body body, Consumer<byte[]> summaryConsumer) implements Body {
    @Override
    public Consumer<byte[]> getSummaryConsumer() {
        return summaryConsumer;
    }

    @Override
    public long getSizeBytes() {
        return body.getSizeBytes();
    }

    @Override
    public byte @Nullable [] getBytesIfInMemory() {
        return body.getBytesIfInMemory();
    }

    @Override
    public CompletableFuture<byte[]> readRange(long offset, int length) {
        return body.readRange(offset, length);
    }

    @Override
    public CompletableFuture<Body> readChunk(int index) {
        return body.readChunk(index);
    }

    @Override
    public InputStream openStream() {
        return body.openStream();
    }
}
