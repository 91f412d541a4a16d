package io.stageflow.cluster.execution;

import io.stageflow.core.graph.Body;
import io.stageflow.core.metrics.Metrics;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a writer holds for requests (I1). Thread-safe.
 *
 * <p>An upload beyond {@link #SMALL_BODY_SIZE_BYTES} needs a permit, which covers all the buffers that it will use, so
 * an upload that has one is never refused. Granted permits and waiting ones each take 40% of the capacity at most, so
 * large bodies neither starve small ones nor deadlock with partly filled buffers.
 */
final class BodyMemory {
    static final int SMALL_BODY_SIZE_BYTES = 64 * 1024;

    /** A small body and the write that made it large. */
    static final int MAX_WAITING_SIZE_BYTES = 2 * SMALL_BODY_SIZE_BYTES;

    private static final int PERMIT_SIZE_BYTES = 2 * Body.CHUNK_SIZE_BYTES + MAX_WAITING_SIZE_BYTES;

    /** Completes when it is granted. */
    static final class Permit extends CompletableFuture<Void> {
        private final int waitingSizeBytes;

        private Permit(int waitingSizeBytes) {
            this.waitingSizeBytes = waitingSizeBytes;
        }
    }

    private final long capacityBytes;
    private final long permitShareBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Set<Permit> waitingPermits = new LinkedHashSet<>();
    private final AtomicLong grantedBytes = new AtomicLong();
    private final AtomicLong waitingBytes = new AtomicLong();

    BodyMemory(long capacityBytes, Metrics metrics) {
        this.capacityBytes = capacityBytes;
        permitShareBytes = Math.max(PERMIT_SIZE_BYTES, capacityBytes * 2 / 5);
        metrics.registerGauge("source_memory_bytes", "Bytes held or reserved for requests in flight", () ->
                (double) (usedBytes.get() + grantedBytes.get() + waitingBytes.get()));
    }

    /**
     * Returns the bytes in use divided by those at which admission stops, which leaves a quarter for admitted requests.
     */
    double getLoad() {
        return usedBytes.doubleValue() / (0.75 * (double) getUnreservedBytes());
    }

    boolean isExhausted() {
        return usedBytes.get() > getUnreservedBytes();
    }

    /** Counts bytes that no permit covers. */
    void addBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    /** Returns null if no permit is free and {@code waitingSizeBytes} exceed the memory for waiting uploads. */
    synchronized @Nullable Permit requestPermit(int waitingSizeBytes) {
        Permit permit = new Permit(waitingSizeBytes);
        long freeBytes = getUnreservedBytes() - usedBytes.get();
        if (PERMIT_SIZE_BYTES <= Math.min(freeBytes, permitShareBytes - grantedBytes.get())) {
            grantedBytes.addAndGet(PERMIT_SIZE_BYTES);
            permit.complete(null);
        } else if (grantedBytes.get() > 0
                && waitingSizeBytes <= Math.min(freeBytes, permitShareBytes - waitingBytes.get())) {
            waitingBytes.addAndGet(waitingSizeBytes);
            waitingPermits.add(permit);
        } else {
            return null;
        }
        return permit;
    }

    /** Passes a granted permit to the upload that has waited longest. Runs on the event loop. */
    synchronized void releasePermit(Permit permit) {
        if (waitingPermits.isEmpty()) {
            grantedBytes.addAndGet(-PERMIT_SIZE_BYTES);
            return;
        }
        Permit next = permit.isDone() ? waitingPermits.iterator().next() : permit;
        waitingPermits.remove(next);
        waitingBytes.addAndGet(-next.waitingSizeBytes);
        next.complete(null);
    }

    private long getUnreservedBytes() {
        return Math.max(1, capacityBytes - grantedBytes.get() - waitingBytes.get());
    }
}
