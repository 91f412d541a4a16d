package io.stageflow.core.stage;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.ForwardingBody;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A body that is not in memory, and the progress of the first pass over it. Later passes are not progress, so a stage
 * that rereads the body for ever still times out.
 */
final class MonitoredBody extends ForwardingBody {
    private final AtomicBoolean isOpened = new AtomicBoolean();
    private final AtomicBoolean hasRead = new AtomicBoolean();
    private volatile boolean isReading;

    MonitoredBody(Body body) {
        super(body);
    }

    /** Whether the stage has read since the last call, or waits for a read, which has a timeout of its own. */
    boolean pollProgress() {
        return hasRead.getAndSet(false) || isReading;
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
