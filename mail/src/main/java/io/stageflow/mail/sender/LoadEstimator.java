package io.stageflow.mail.sender;

import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import java.util.function.LongSupplier;

/**
 * Adds the load that the source cannot see yet to {@link Source#getLoad}. Its caller synchronizes access.
 *
 * <p>A greeted client asks for admission some round trips later, and may then send further messages, so a step in the
 * arrival rate would overshoot. Only the excess of the open connections over their moving average counts: a steady
 * number of distant or idle clients adds no load, which keeps admission work-conserving. The event loop's delay counts
 * too, because TLS handshakes queue there.
 */
public final class LoadEstimator {
    private static final double AVERAGE_TIME_CONSTANT_NANOS = 500e6;
    /** A message waits for the event loop about twice, so this delay is worth one admission window. */
    private static final double FULL_LOAD_DELAY_NANOS = 100e6;

    /** A connection sends its next message after the acknowledgment, which takes about a third of the target delay. */
    private static final double MAX_SLOTS_PER_CONNECTION = 3;

    private static final int MIN_BUSY_CONNECTION_COUNT = 16;
    private static final double MEAN_LOAD_TIME_CONSTANT_NANOS = 1e9;

    /** Bounds the weight of one high sample, such as the first after a pause of the process. */
    private static final double MAX_SAMPLE_WEIGHT = 0.1;

    private static final double BURST_GAIN = 5;

    private final Source<?> source;
    private final LongSupplier eventLoopDelayNanos;
    private int connectionCount;
    private double meanConnectionCount;
    private long updateNanos;
    private double meanLoad = SourceSession.MAX_LOAD;
    private long meanLoadUpdateNanos;

    public LoadEstimator(Source<?> source, LongSupplier eventLoopDelayNanos) {
        this.source = source;
        this.eventLoopDelayNanos = eventLoopDelayNanos;
    }

    void reportRefusal() {
        source.reportRefusal();
    }

    int getWindowSize() {
        return source.getWindowSize();
    }

    double getSourceLoad() {
        return source.getLoad();
    }

    /** Returns the load that a client would meet if it were greeted now. */
    double estimateLoad(long nowNanos, double messagesPerConnection) {
        // A few connections cannot be what delays the loop: the code is cold or the host is busy, and only a long delay
        // counts.
        double delayWeight = connectionCount < MIN_BUSY_CONNECTION_COUNT ? 0.05 : 1;
        setConnectionCount(connectionCount, nowNanos);
        return source.getLoad()
                + Math.clamp(messagesPerConnection, 1, MAX_SLOTS_PER_CONNECTION)
                        * Math.max(0, connectionCount - meanConnectionCount)
                        / source.getWindowSize()
                + delayWeight * (double) eventLoopDelayNanos.getAsLong() / FULL_LOAD_DELAY_NANOS;
    }

    /** Adds {@code load} to the mean of about the last second. */
    void recordLoad(double load, long nowNanos) {
        double weight =
                1 - Math.exp((double) -Math.abs(nowNanos - meanLoadUpdateNanos) / MEAN_LOAD_TIME_CONSTANT_NANOS);
        meanLoad += (load > meanLoad ? Math.min(weight, MAX_SAMPLE_WEIGHT) : weight)
                * (Math.min(load, SourceSession.MAX_LOAD) - meanLoad);
        meanLoadUpdateNanos = nowNanos;
    }

    /**
     * Returns {@code threshold}, and up to twice that while the mean load is below it. A short burst or pause thus
     * refuses only the classes that the sustained load has reached.
     */
    double addBurstAllowance(double threshold) {
        return threshold + Math.clamp(BURST_GAIN * (threshold - meanLoad), 0, Math.max(0, threshold));
    }

    void setConnectionCount(int count, long nowNanos) {
        meanConnectionCount += (connectionCount - meanConnectionCount)
                * Math.clamp((double) (nowNanos - updateNanos) / AVERAGE_TIME_CONSTANT_NANOS, 0, 1);
        updateNanos = nowNanos;
        connectionCount = count;
    }
}
