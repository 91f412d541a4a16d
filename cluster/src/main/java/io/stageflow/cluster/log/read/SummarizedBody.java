package io.stageflow.cluster.log.read;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.ForwardingBody;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A body of which a stage may leave a summary. */
public final class SummarizedBody extends ForwardingBody {
    private final Consumer<byte[]> summaryConsumer;

    public SummarizedBody(Body body, Consumer<byte[]> summaryConsumer) {
        super(body);
        this.summaryConsumer = summaryConsumer;
    }

    @Override
    public Consumer<byte[]> getSummaryConsumer() {
        return summaryConsumer;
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
