package io.stageflow.cluster.source;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.core.scheduler.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** What the {@link BodyBuffer}s of a writer share. It moves those of slow clients to the spool. Thread-safe. */
final class BodyBuffers {
    /** A client is slow if it needs longer for a chunk, which is below 1 MiB/s. */
    private static final long MAX_FILL_NANOS = Duration.ofMillis(250).toNanos();

    final EventLoop eventLoop;
    final MessageLog log;
    final BodyMemory memory;
    final UploadSpool spool;

    /** The buffers that hold an incomplete chunk in memory, oldest first. */
    private final LinkedHashMap<BodyBuffer, Long> startNanosByBuffer = new LinkedHashMap<>();

    /** The time of the last {@link #reclaimMemory}, which saves each upload a call of the clock. */
    private long coarseNanos;

    BodyBuffers(NodeEnvironment environment, MessageLog log, BodyMemory memory) {
        this.eventLoop = environment.getEventLoop();
        this.log = log;
        this.memory = memory;
        this.spool = new UploadSpool(environment);
        try {
            spool.deleteStaleFile();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    synchronized void addFillingBuffer(BodyBuffer buffer) {
        startNanosByBuffer.put(buffer, coarseNanos);
    }

    synchronized void removeFillingBuffer(BodyBuffer buffer) {
        startNanosByBuffer.remove(buffer);
    }

    /** Runs periodically on the event loop. */
    void reclaimMemory() {
        for (BodyBuffer buffer = findBufferToSpool(); buffer != null; buffer = findBufferToSpool()) {
            buffer.spoolBuffer();
        }
        memory.grantReads();
    }

    private synchronized @Nullable BodyBuffer findBufferToSpool() {
        coarseNanos = eventLoop.getNanoTime();
        var oldest = startNanosByBuffer.firstEntry();
        return oldest != null && memory.mustSpoolSlowUploads() && coarseNanos - oldest.getValue() > MAX_FILL_NANOS
                ? oldest.getKey()
                : null;
    }
}
