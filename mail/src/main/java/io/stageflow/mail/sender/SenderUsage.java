package io.stageflow.mail.sender;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Finds the senders that cause a surge: those with a large share of the recent cost, and far more than their usual one.
 * It takes 64 KiB for any number of senders, as two count-min sketches. Its caller synchronizes access.
 *
 * <p>The usual share is learned only while the node refuses nothing, so a surge does not become usual by lasting.
 */
final class SenderUsage {
    /** Any sender may have this share, in addition to a multiple of its usual one. */
    private static final double FREE_SHARE = 0.03;

    private static final double USUAL_SHARE_FACTOR = 2;

    /** On a small node, two ordinary connections of 10 messages a second exceed the free share. */
    private static final double FREE_COST = 200;

    private static final double RECENT_SECONDS = 10;
    private static final double USUAL_SECONDS = 3600;
    private static final long DECAY_INTERVAL_NANOS = 1_000_000_000;
    private static final long REFUSAL_MEMORY_NANOS = 10_000_000_000L;
    private static final int ROW_SIZE = 4096;

    /** Costs by sender that decay exponentially. */
    private static final class Sketch {
        private final float[] costs = new float[2 * ROW_SIZE];
        private double totalCost;

        void addCost(long hash, double cost) {
            costs[getFirstIndex(hash)] += (float) cost;
            costs[getSecondIndex(hash)] += (float) cost;
            totalCost += cost;
        }

        double getCost(long hash) {
            return Math.min(costs[getFirstIndex(hash)], costs[getSecondIndex(hash)]);
        }

        double getShare(long hash) {
            return getCost(hash) / Math.max(1, totalCost);
        }

        void decayCosts(double timeConstantCount) {
            float factor = (float) Math.exp(-timeConstantCount);
            for (int index = 0; index < costs.length; index++) {
                // Arithmetic on subnormal numbers is slow.
                costs[index] = costs[index] < 1e-6f ? 0 : costs[index] * factor;
            }
            totalCost *= factor;
        }

        private static int getFirstIndex(long hash) {
            return (int) hash & (ROW_SIZE - 1);
        }

        private static int getSecondIndex(long hash) {
            return ROW_SIZE + getFirstIndex(hash >>> Integer.SIZE);
        }
    }

    private final Sketch recent = new Sketch();
    private final Sketch usual = new Sketch();
    private long lastDecayNanos;
    private long lastRefusalNanos;

    SenderUsage(long nowNanos) {
        lastDecayNanos = nowNanos;
        lastRefusalNanos = nowNanos - REFUSAL_MEMORY_NANOS;
    }

    /** {@code cost} is 1 for a message to one recipient. */
    void recordMessage(long senderKey, double cost, long nowNanos) {
        decayCosts(nowNanos);
        long hash = HashCommon.murmurHash3(senderKey);
        recent.addCost(hash, cost);
        if (nowNanos - lastRefusalNanos >= REFUSAL_MEMORY_NANOS) {
            usual.addCost(hash, cost);
        }
    }

    /** A refusal counts as a message, so the shares are those of the offered load. */
    void recordRefusal(long senderKey, long nowNanos) {
        recent.addCost(HashCommon.murmurHash3(senderKey), 1);
        lastRefusalNanos = nowNanos;
    }

    boolean isSurging(long senderKey, long nowNanos) {
        decayCosts(nowNanos);
        long hash = HashCommon.murmurHash3(senderKey);
        return recent.getCost(hash) > FREE_COST
                && recent.getShare(hash) > FREE_SHARE + USUAL_SHARE_FACTOR * usual.getShare(hash);
    }

    private void decayCosts(long nowNanos) {
        if (nowNanos - lastDecayNanos >= DECAY_INTERVAL_NANOS) {
            double elapsedSeconds = (double) (nowNanos - lastDecayNanos) / 1e9;
            recent.decayCosts(elapsedSeconds / RECENT_SECONDS);
            usual.decayCosts(elapsedSeconds / USUAL_SECONDS);
            lastDecayNanos = nowNanos;
        }
    }
}
