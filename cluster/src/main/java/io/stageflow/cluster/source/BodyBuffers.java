package io.stageflow.cluster.source;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.append.StreamWriter;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.graph.Body;
import io.stageflow.core.scheduler.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** What the {@link BodyBuffer}s of a writer share. It moves those of slow clients to the spool. Thread-safe. */
final class BodyBuffers {
    /** A client is slow if it needs longer for a chunk, which is below 1 MiB/s. */
    private static final long MAX_FILL_NANOS = Duration.ofMillis(250).toNanos();

    private static final int MIN_REUSED_ARRAY_BYTES = 32 << 10;

    final EventLoop eventLoop;
    final MessageLog log;
    final BodyMemory memory;
    final UploadSpool spool;

    /** The buffers that hold an incomplete chunk in memory, oldest first. */
    private final LinkedHashMap<BodyBuffer, Long> startNanosByBuffer = new LinkedHashMap<>();

    /**
     * The latest arrays that bodies have outgrown or were trimmed from. Allocating them anew doubled the allocation of
     * a body.
     */
    private final ArrayDeque<byte[]> idleArrays = new ArrayDeque<>();

    private final long maxIdleArrayCount;

    /** The time of the last {@link #reclaimMemory}, which saves each upload a call of the clock. */
    private long coarseNanos;

    private final LoadMonitor monitor;
    private volatile int maxPendingChunkCount = StreamWriter.MAX_PENDING_CHUNK_COUNT;

    BodyBuffers(NodeEnvironment environment, MessageLog log, BodyMemory memory) {
        this.eventLoop = environment.getEventLoop();
        this.log = log;
        this.monitor = environment.getLoadMonitor();
        this.memory = memory;
        this.maxIdleArrayCount = Math.min(16, environment.getMemoryBudgetBytes() / 100 / Body.CHUNK_SIZE_BYTES);
        this.spool = new UploadSpool(environment);
        try {
            spool.deleteStaleFile();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns the capacity that follows {@code capacityBytes}. A large one is a power of two, which is reused. */
    static long selectCapacity(int capacityBytes, int neededBytes) {
        return capacityBytes == 0 || neededBytes <= MIN_REUSED_ARRAY_BYTES / 2
                ? 2L * capacityBytes
                : 2L * Integer.highestOneBit(neededBytes - 1);
    }

    private static boolean isReused(int capacityBytes) {
        return capacityBytes >= MIN_REUSED_ARRAY_BYTES && Integer.bitCount(capacityBytes) == 1;
    }

    /** Returns an array that starts with {@code length} bytes of {@code array}, which must not be used again. */
    byte[] replaceArray(byte[] array, int length, int capacityBytes) {
        byte[] replacement = isReused(capacityBytes) ? removeIdleArray(capacityBytes) : null;
        if (replacement == null) {
            replacement = Arrays.copyOf(array, capacityBytes);
        } else {
            System.arraycopy(array, 0, replacement, 0, length);
        }
        if (isReused(array.length)) {
            addIdleArray(array);
        }
        return replacement;
    }

    private synchronized byte @Nullable [] removeIdleArray(int capacityBytes) {
        for (byte[] array : idleArrays) {
            if (array.length == capacityBytes) {
                idleArrays.remove(array);
                return array;
            }
        }
        return null;
    }

    private synchronized void addIdleArray(byte[] array) {
        idleArrays.addFirst(array);
        if (idleArrays.size() > maxIdleArrayCount) {
            idleArrays.removeLast();
        }
    }

    synchronized void addFillingBuffer(BodyBuffer buffer) {
        startNanosByBuffer.put(buffer, coarseNanos);
    }

    synchronized void removeFillingBuffer(BodyBuffer buffer) {
        startNanosByBuffer.remove(buffer);
    }

    /** Returns how many chunks of one upload may wait to become durable. */
    int getMaxPendingChunkCount() {
        return memory.mustSpoolSlowUploads() ? StreamWriter.MAX_PENDING_CHUNK_COUNT : maxPendingChunkCount;
    }

    /** Runs periodically on the event loop. */
    void reclaimMemory() {
        maxPendingChunkCount = StreamWriter.getMaxPendingChunkCount(monitor);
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
