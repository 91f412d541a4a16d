package io.stageflow.cluster.execution;

import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.UnavailableException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that a writer holds for requests (I1). Thread-safe, except for the permit methods.
 *
 * <p>An upload beyond {@link #SMALL_BODY_SIZE_BYTES} needs a permit, which covers all the buffers that it will use.
 * Permits take half the capacity at most, so large bodies neither starve small ones nor deadlock with partly filled
 * buffers.
 */
final class BodyMemory {
    static final int SMALL_BODY_SIZE_BYTES = 64 * 1024;

    private static final int PERMIT_SIZE_BYTES = 3 * Body.CHUNK_SIZE_BYTES;

    /** Completes when it is granted. Fails it if too many uploads wait, because each of them holds a buffer. */
    static final class Permit extends CompletableFuture<Void> {}

    private final long capacityBytes;
    private final int permitCount;
    private final AtomicLong usedBytes = new AtomicLong();

    /** Granted permits first, then waiting ones. Owned by the event loop. */
    private final Set<Permit> permits = new LinkedHashSet<>();

    private volatile boolean isPermitQueueFull;

    BodyMemory(NodeEnvironment environment) {
        capacityBytes = MemoryShare.SOURCE_BODIES.getBytes(environment);
        permitCount = (int) Math.max(1, capacityBytes / 2 / PERMIT_SIZE_BYTES);
        environment
                .getMetrics()
                .registerGauge("source_memory_bytes", "Bytes held for requests in flight", usedBytes::doubleValue);
    }

    /** Leaves a quarter of the capacity for the bodies of requests that are already admitted. */
    boolean canAdmit(long declaredSizeBytes) {
        return getLoad() < 1 && !(isPermitQueueFull && declaredSizeBytes > SMALL_BODY_SIZE_BYTES);
    }

    /** Returns the bytes in use divided by those at which admission stops. */
    double getLoad() {
        return usedBytes.doubleValue() / (0.75 * (double) capacityBytes);
    }

    boolean isExhausted() {
        return usedBytes.get() > capacityBytes;
    }

    void addBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    void requestPermit(Permit permit) {
        if (permits.size() >= 3 * permitCount) {
            permit.completeExceptionally(new UnavailableException("too many large bodies are being received"));
            return;
        }
        permits.add(permit);
        grantPermits();
    }

    void releasePermit(Permit permit) {
        permits.remove(permit);
        grantPermits();
    }

    private void grantPermits() {
        isPermitQueueFull = permits.size() >= 2 * permitCount;
        permits.stream()
                .limit(permitCount)
                .filter(permit -> !permit.isDone())
                .toList()
                .forEach(permit -> permit.complete(null));
    }
}
