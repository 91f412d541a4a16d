package io.stageflow.core.stage;

import io.stageflow.core.graph.Body;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A body that is not in memory, and the progress of the first pass over it. Later passes are not progress, so a stage
 * that rereads the body for ever still times out.
 */
final class MonitoredBody implements Body {
    private final Body body;
    private final AtomicBoolean isOpened = new AtomicBoolean();
    private final AtomicBoolean hasRead = new AtomicBoolean();
    private volatile boolean isReading;

    MonitoredBody(Body body) {
        this.body = body;
    }

    /** Whether the stage has read since the last call, or waits for a read, which has a timeout of its own. */
    boolean pollProgress() {
        return hasRead.getAndSet(false) || isReading;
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

    @Override
    public InputStream openStream() {
        return isOpened.getAndSet(true) ? body.openStream() : new MonitoredStream();
    }

    private final class MonitoredStream extends FilterInputStream {
        private boolean isAtEnd;

        MonitoredStream() {
            super(body.openStream());
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            isReading = !isAtEnd && length > 0;
            try {
                int readCount = super.read(buffer, offset, length);
                isAtEnd = readCount < 0;
                hasRead.compareAndSet(false, readCount > 0);
                return readCount;
            } finally {
                isReading = false;
            }
        }
    }
}
