package io.stageflow.control.load;

import static io.stageflow.control.ControlSettings.MAX_BACKLOG_AGE_NANOS;
import static io.stageflow.control.ControlSettings.MIN_WINDOW_SIZE;

import java.util.ArrayDeque;

/**
 * Measures how long most accepted requests wait for delivery, in constant time per request. Not thread-safe.
 *
 * <p>Consecutive requests form a cohort. The backlog starts after the newest cohort of which a quarter is delivered, so
 * a slow partition, which delays a part of every cohort, does not count.
 */
public final class BacklogTracker {
    /** Consecutive requests. */
    public static final class Cohort {
        private int requestCount;
        private int deliveredCount;
        private long endNanos;

        public void recordDelivery() {
            deliveredCount++;
        }
    }

    private final ArrayDeque<Cohort> closedCohorts = new ArrayDeque<>();
    private Cohort openCohort = new Cohort();

    public Cohort addRequest() {
        openCohort.requestCount++;
        return openCohort;
    }

    /** Ends a tick, and returns the age of the backlog. */
    public long updateAgeNanos(long nowNanos) {
        if (openCohort.requestCount >= MIN_WINDOW_SIZE) {
            openCohort.endNanos = nowNanos;
            closedCohorts.add(openCohort);
            openCohort = new Cohort();
        }
        int waitingCount = 0;
        for (Cohort cohort : closedCohorts.reversed()) {
            // Admitting less has not drained an older cohort, so it waits for unavailable partitions.
            if (4 * cohort.deliveredCount >= cohort.requestCount
                    || nowNanos - cohort.endNanos >= 2 * MAX_BACKLOG_AGE_NANOS) {
                break;
            }
            waitingCount++;
        }
        while (closedCohorts.size() > waitingCount) {
            closedCohorts.remove();
        }
        return closedCohorts.isEmpty() ? 0 : nowNanos - closedCohorts.element().endNanos;
    }
}
