package io.stageflow.control.admission;

import java.util.random.RandomGenerator;

/**
 * One writer's token bucket for a partition whose rate is limited. One thread changes it, and any may call
 * {@link #hasCredit}.
 *
 * <p>In a large cluster, a writer's rate is far below one delivery per second, and one token for each writer would be
 * minutes of the partition's work. A request is therefore admitted at a balance of 0 and paid for afterwards, and the
 * balance starts at a random debt of up to one delivery. The expected sum of all writers' admissions then follows the
 * rate from the first moment. All other bounds are times, so their sum does not grow with the number of writers either.
 */
public final class CreditBalance {
    /** A request with a preference of 1 may borrow the credit of this time. */
    private static final double PREFERENCE_SECONDS = 1;

    private static final double MAX_SAVED_SECONDS = 1.5 * PREFERENCE_SECONDS;

    private double balance;
    private double rate;
    private long lastUpdateNanos;

    /** The balance divided by the rate. */
    private volatile double savedSeconds = Double.NEGATIVE_INFINITY;

    public CreditBalance(long nowNanos, RandomGenerator random) {
        balance = -random.nextDouble();
        lastUpdateNanos = nowNanos;
    }

    /** Adds the credit since the last call, and sets the deliveries per second from now on. */
    public void updateRate(long nowNanos, double newRate) {
        balance = Math.min(balance + rate * (double) (nowNanos - lastUpdateNanos) / 1e9, newRate * MAX_SAVED_SECONDS);
        lastUpdateNanos = nowNanos;
        rate = newRate;
        chargeCost(0);
    }

    public void chargeCost(int deliveryCount) {
        balance -= deliveryCount;
        savedSeconds = rate == 0 ? Double.NEGATIVE_INFINITY : balance / rate;
    }

    /** Requests with a higher {@code preference}, from -1 to 1, exclude the others while they use the whole rate. */
    public boolean hasCredit(double preference) {
        return savedSeconds + PREFERENCE_SECONDS * Math.clamp(preference, -1, 1) >= 0;
    }
}
