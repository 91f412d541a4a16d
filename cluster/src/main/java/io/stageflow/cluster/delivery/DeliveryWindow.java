package io.stageflow.cluster.delivery;

import static io.stageflow.control.ControlSettings.TARGET_DELIVERY_AGE_NANOS;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * One writer's congestion window for one partition: the queued deliveries at which the writer refuses the partition's
 * keys. Owned by the event loop.
 *
 * <p>The age limit of a queue does not bound the wait. Whenever its queue is empty, each writer admits seconds of
 * requests, and a slow partition may need minutes for those of all writers. The window outlasts the queue, and scales
 * until deliveries take {@code TARGET_DELIVERY_AGE_NANOS}. A size below 1 adds a pause after each request. Requests are
 * then too rare to show that the partition has recovered, so the writer also probes it with empty batches.
 */
final class DeliveryWindow {
    private static final long SLOW_REQUEST_NANOS = DeliveryRouter.SLOW_PARTITION_AGE_NANOS / 2;
    private static final double MIN_SIZE = 0.2;
    private static final double MAX_GROWTH_FACTOR = 1.5;
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** The window is unlimited again after this time without a slow request. It exceeds the longest pause. */
    private static final long EXPIRY_NANOS = Duration.ofSeconds(60).toNanos();

    private double size = Double.POSITIVE_INFINITY;
    private long lastSlowRequestNanos;
    private long lastReductionNanos;
    private long pauseEndNanos;
    private long nextProbeNanos;
    private boolean isProbeOutstanding;

    /**
     * Records an applied request.
     *
     * @param ageNanos the age of its oldest delivery, without linger and network time
     * @param queuedCount the deliveries in the queue, including those of the request
     */
    void recordRequest(long nowNanos, long ageNanos, int queuedCount, RandomGenerator random) {
        double factor = (double) TARGET_DELIVERY_AGE_NANOS / (double) Math.max(1, ageNanos);
        if (!isLimited(nowNanos)) {
            size = Double.POSITIVE_INFINITY;
        }
        if (factor >= 1) {
            size *= Math.min(MAX_GROWTH_FACTOR, Math.sqrt(factor));
        } else if (Double.isInfinite(size) || nowNanos - ageNanos - lastReductionNanos >= 0) {
            // Only later deliveries show the effect of a reduction, so one outage never causes a pause.
            size = Math.max(size > 2 ? 1 : MIN_SIZE, Math.min(size, queuedCount) * factor);
            lastReductionNanos = nowNanos;
        }
        if (ageNanos > SLOW_REQUEST_NANOS) {
            lastSlowRequestNanos = nowNanos;
        }
        // One operation completes the requests of many writers, which must not resume together.
        pauseEndNanos = nowNanos
                + (size < 1 ? (long) (TARGET_DELIVERY_AGE_NANOS * (1 / size - 1) * random.nextDouble(0.5, 1.5)) : 0);
        nextProbeNanos = nowNanos;
    }

    /** Returns whether a probe is due. If so, the caller must send it and call {@link #endProbe}. */
    boolean tryStartProbe(long nowNanos) {
        if (size >= 1 || isProbeOutstanding || nowNanos - nextProbeNanos < 0) {
            return false;
        }
        isProbeOutstanding = true;
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        return true;
    }

    /** A probe that did not queue shows an idle partition but not its capacity, so it raises the size only up to 1. */
    void endProbe(long nowNanos, boolean isApplied, long ageNanos) {
        isProbeOutstanding = false;
        if (isApplied && ageNanos <= SLOW_REQUEST_NANOS && size < 1) {
            size = Math.min(1, size * MAX_GROWTH_FACTOR);
            pauseEndNanos = size < 1 ? pauseEndNanos : nowNanos;
        }
    }

    boolean isLimited(long nowNanos) {
        return Double.isFinite(size) && nowNanos - lastSlowRequestNanos < EXPIRY_NANOS;
    }

    /** From a size of 1, only an overdue queue fills the window, so a partition that has recovered refuses nothing. */
    boolean isFull(long nowNanos, long ageNanos, int queuedCount) {
        return nowNanos - pauseEndNanos < 0 || (queuedCount >= size && (size < 1 || ageNanos > 0));
    }
}
