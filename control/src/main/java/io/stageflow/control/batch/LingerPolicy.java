package io.stageflow.control.batch;

import io.stageflow.control.ControlSettings;
import java.util.concurrent.TimeUnit;

/**
 * Decides when one hop flushes a batch that has a fixed cost, such as an fsync or a packet. It never reads the load.
 * Not thread-safe.
 *
 * <p>An idle hop flushes at once. A busy one flushes at fixed times of the wall clock, which all nodes share, so that
 * the batches of several senders also share their receiver's wake-up and fsync. Clock skew costs only that sharing.
 */
public final class LingerPolicy {
    /** A flush adds this many intervals of debt, so a hop stays busy while it flushes in every second interval. */
    private static final int DEBT_INTERVAL_COUNT = 2;

    private long intervalNanos;
    private long periodMillis;
    private long phaseMillis;
    private long lastFlushNanos;
    private long debtNanos;

    /** Creates the policy of a hop that flushes once per {@code intervalMillis}; 0 never lingers. */
    public LingerPolicy(long intervalMillis) {
        setInterval(intervalMillis, 0);
    }

    /** Returns the shortest round in which {@code requestCount} requests are cheap, within the delivery budget. */
    public static long computeRoundMillis(int requestCount) {
        long stepMillis = ControlSettings.ROUND_STEP.toMillis();
        return Math.min(
                ControlSettings.MAX_ROUND.toMillis(),
                stepMillis
                        * Math.ceilDiv(requestCount * 1000L / ControlSettings.ROUND_REQUESTS_PER_SECOND, stepMillis));
    }

    /**
     * Sets the interval of the hop that follows {@code hopIndex} others. Each hop flushes an eighth of the interval
     * after the one before it, so an item waits for one interval and not for one per hop. Later hops flush again after
     * half an interval, for the batches that arrived late.
     */
    public void setInterval(long intervalMillis, int hopIndex) {
        intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
        periodMillis = hopIndex == 0 ? intervalMillis : intervalMillis / 2;
        phaseMillis = hopIndex * intervalMillis / 8;
    }

    /** Returns the longest result of {@link #getDelayNanos}. */
    public long getMaxDelayNanos() {
        return TimeUnit.MILLISECONDS.toNanos(periodMillis);
    }

    /** Returns how long the first item of a batch waits. */
    public long getDelayNanos(long nowNanos, long epochMillis) {
        return periodMillis == 0 || getDebtNanos(nowNanos) < getIdleDebtNanos()
                ? 0
                : TimeUnit.MILLISECONDS.toNanos(periodMillis - Math.floorMod(epochMillis - phaseMillis, periodMillis));
    }

    public void recordFlush(long nowNanos) {
        debtNanos = Math.min(2 * getIdleDebtNanos(), getDebtNanos(nowNanos) + DEBT_INTERVAL_COUNT * intervalNanos);
        lastFlushNanos = nowNanos;
    }

    private long getIdleDebtNanos() {
        return intervalNanos * ControlSettings.IDLE_FLUSH_COUNT * DEBT_INTERVAL_COUNT;
    }

    private long getDebtNanos(long nowNanos) {
        return debtNanos == 0 ? 0 : Math.max(0, debtNanos - (nowNanos - lastFlushNanos));
    }
}
