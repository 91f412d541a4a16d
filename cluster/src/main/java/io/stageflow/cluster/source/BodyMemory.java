package io.stageflow.cluster.source;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The bytes that a writer holds for requests (I1). Thread-safe, except where noted.
 *
 * <p>Uploads count by the bytes that they hold. Beyond their part of the capacity they use the {@link UploadSpool}, so
 * no upload waits for another client.
 */
final class BodyMemory {
    /** Bodies up to this size may fill more of the capacity than larger ones. */
    static final int SMALL_BODY_SIZE_BYTES = 64 * 1024;

    // Shares of the capacity.
    private static final double SLOW_UPLOAD_SHARE = 0.25;
    private static final double LARGE_UPLOAD_SHARE = 0.5;
    private static final double SMALL_UPLOAD_SHARE = 0.625;
    private static final double SPOOL_READ_SHARE = 0.125;

    /** Stays free for bytes on their way to the spool. */
    private static final double SPOOL_WRITE_SHARE = 0.125;

    /** The requests that hold the memory may be waiting for this read, as later commits of its session. */
    private static final long READ_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    private record PendingRead(int sizeBytes, long deadlineNanos, CompletableFuture<Void> grant) {}

    private final long capacityBytes;
    private final LongSupplier nanoClock;
    private final AtomicLong committedBytes = new AtomicLong();
    private final AtomicLong uploadBytes = new AtomicLong();
    private final AtomicLong readBytes = new AtomicLong();
    private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();

    BodyMemory(long capacityBytes, LongSupplier nanoClock, Metrics metrics) {
        this.nanoClock = nanoClock;
        this.capacityBytes = capacityBytes;
        metrics.registerGauge("source_memory_bytes", "Bytes held for requests in flight", this::getTotalBytes);
    }

    /**
     * Returns the bytes of committed requests divided by those at which admission stops, which leaves a quarter for
     * admitted requests.
     */
    double getLoad() {
        return committedBytes.doubleValue() / (0.75 * Math.max(1, capacityBytes - uploadBytes.get() - readBytes.get()));
    }

    boolean isExhausted() {
        return getTotalBytes() > capacityBytes;
    }

    /** Whether only the memory for writes to the spool is left. */
    boolean isNearlyExhausted() {
        return getTotalBytes() > (1 - SPOOL_WRITE_SHARE) * capacityBytes;
    }

    /** Counts bytes of committed requests. */
    void addBytes(long deltaBytes) {
        committedBytes.addAndGet(deltaBytes);
    }

    /** Counts buffers that are being filled, appended or spooled. */
    void addUploadBytes(long deltaBytes) {
        uploadBytes.addAndGet(deltaBytes);
    }

    /** Whether an upload that has received {@code bodySizeBytes} may enlarge its buffer. */
    boolean canGrowBuffer(long bodySizeBytes) {
        double share = bodySizeBytes <= SMALL_BODY_SIZE_BYTES ? SMALL_UPLOAD_SHARE : LARGE_UPLOAD_SHARE;
        return uploadBytes.get() < share * capacityBytes && !isNearlyExhausted();
    }

    boolean mustSpoolSlowUploads() {
        return uploadBytes.get() > SLOW_UPLOAD_SHARE * capacityBytes;
    }

    /** Completes when {@code sizeBytes} may be read from the spool. Runs on the event loop. */
    CompletableFuture<Void> reserveReadBytes(int sizeBytes) {
        PendingRead read =
                new PendingRead(sizeBytes, nanoClock.getAsLong() + READ_TIMEOUT_NANOS, new CompletableFuture<>());
        pendingReads.add(read);
        grantReads();
        return read.grant();
    }

    /** Runs on the event loop. */
    void releaseReadBytes(int sizeBytes) {
        readBytes.addAndGet(-sizeBytes);
        grantReads();
    }

    /** Runs on the event loop. */
    void grantReads() {
        while (!pendingReads.isEmpty()) {
            PendingRead read = pendingReads.element();
            if (canStartRead()) {
                readBytes.addAndGet(read.sizeBytes());
                pendingReads.remove().grant().complete(null);
            } else if (nanoClock.getAsLong() - read.deadlineNanos() > 0) {
                pendingReads.remove().grant().completeExceptionally(createExhaustedException());
            } else {
                return;
            }
        }
    }

    static UnavailableException createExhaustedException() {
        return new UnavailableException("the memory for bodies is exhausted");
    }

    /** Uploads alone never stop all reads, because they may be waiting for one. */
    private boolean canStartRead() {
        return (readBytes.get() == 0 && getLoad() < 1)
                || (readBytes.get() < SPOOL_READ_SHARE * capacityBytes && !isNearlyExhausted());
    }

    private long getTotalBytes() {
        return committedBytes.get() + uploadBytes.get() + readBytes.get();
    }
}
