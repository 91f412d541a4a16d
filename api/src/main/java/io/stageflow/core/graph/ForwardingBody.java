package io.stageflow.core.graph;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The base of a body that wraps another. Chunks and streams have the default implementations. */
public abstract class ForwardingBody implements Body {
    protected final Body body;

    protected ForwardingBody(Body body) {
        this.body = body;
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
    public @Nullable Consumer<byte[]> getSummaryConsumer() {
        return body.getSummaryConsumer();
    }
}
