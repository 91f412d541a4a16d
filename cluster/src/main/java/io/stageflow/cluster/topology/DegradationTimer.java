package io.stageflow.cluster.topology;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node that is slow or full asks to be replaced, and when it asks for slots again.
 *
 * <p>Its level rises with each degraded sample and falls with each other one, so a short recovery does not restart the
 * delay. A node without slots is never slow or full, so only a new attempt shows whether it has recovered: the wait for
 * it doubles each time.
 */
final class DegradationTimer {
    static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(DegradationTimer.class);
    private static final int MAX_DOUBLING_COUNT = 8;

    private long level;
    private int doublingCount;
    private boolean requestsReplacement;

    void addSample(boolean isDegraded, Duration delay) {
        long threshold = delay.dividedBy(SAMPLE_INTERVAL);
        if (!isDegraded) {
            level = Math.max(0, level - 1);
            requestsReplacement &= level > 0;
        } else if (!requestsReplacement && ++level >= threshold) {
            LOGGER.warn("This node has been slow or full for delay={}, and asks for its slots to be moved", delay);
            requestsReplacement = true;
            level = threshold << doublingCount;
            doublingCount = Math.min(doublingCount + 1, MAX_DOUBLING_COUNT);
        }
    }

    boolean requestsReplacement() {
        return requestsReplacement;
    }
}
