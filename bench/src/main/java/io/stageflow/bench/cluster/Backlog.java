package io.stageflow.bench.cluster;

/** Work that follows the acceptance of a message, with the metrics that describe it. */
public enum Backlog {
    DELIVERY(ClusterMonitor.UNDELIVERED, ClusterMonitor.OLDEST_UNDELIVERED),
    INDEX(ClusterMonitor.INDEX_BACKLOG, ClusterMonitor.OLDEST_UNINDEXED);

    /**
     * Only a partition's leader reports its index backlog, and a new leader reports an age of 0 until it has polled the
     * members. A backlog therefore counts as complete only when no node has reported it for this long.
     */
    public static final int CONFIRMATION_SECONDS = 15;

    /** One node's report. The time is that of the request, so a slow answer never makes the backlog younger. */
    public record Reading(double epochSeconds, double itemCount, double ageSeconds) {
        public boolean hasItemBefore(double limitEpochSeconds) {
            return ageSeconds > 0 && epochSeconds - ageSeconds < limitEpochSeconds;
        }
    }

    private final String countMetric;
    private final String ageMetric;

    Backlog(String countMetric, String ageMetric) {
        this.countMetric = countMetric;
        this.ageMetric = ageMetric;
    }

    Reading createReading(double epochSeconds, ClusterMonitor.NodeStatus status) {
        return new Reading(
                epochSeconds,
                status.streamMetric(countMetric).sum(),
                status.streamMetric(ageMetric).max().orElse(0));
    }
}
