package io.stageflow.bench.report;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One second of a run. Rates are per second.
 *
 * @param goodput accepted messages less the growth of the undelivered ones
 * @param deliveryMaxMillis the slowest sampled delivery that completed in this second, or 0
 * @param nodeCores the CPU seconds that all nodes used
 */
public record TimelinePoint(
        long epochSecond,
        String phase,
        double offered,
        double accepted,
        double goodput,
        double refused,
        double unanswered,
        double acknowledgmentP99Millis,
        double deliveryMaxMillis,
        double oldestUndeliveredSeconds,
        double indexBacklog,
        double oldestUnindexedSeconds,
        double acceptedBytes,
        double nodeCores,
        double generatorCores) {
    /**
     * Combines the timelines of generators that ran at the same time: rates add up, and the worst latency counts.
     *
     * @param areNodesShared whether all generators monitored the same nodes; otherwise each monitored different ones
     */
    public static List<TimelinePoint> mergeTimelines(List<TimelinePoint> points, boolean areNodesShared) {
        return List.copyOf(points.stream()
                .collect(Collectors.toMap(
                        TimelinePoint::epochSecond,
                        point -> point,
                        (point, other) -> point.mergeWith(other, areNodesShared),
                        TreeMap::new))
                .values());
    }

    /** With shared nodes, both points subtract the same growth of the backlog, so the sum subtracts it once. */
    public TimelinePoint mergeWith(TimelinePoint other, boolean areNodesShared) {
        return new TimelinePoint(
                epochSecond,
                phase,
                offered + other.offered,
                accepted + other.accepted,
                goodput + (areNodesShared ? other.accepted : other.goodput),
                refused + other.refused,
                unanswered + other.unanswered,
                Math.max(acknowledgmentP99Millis, other.acknowledgmentP99Millis),
                Math.max(deliveryMaxMillis, other.deliveryMaxMillis),
                Math.max(oldestUndeliveredSeconds, other.oldestUndeliveredSeconds),
                indexBacklog + (areNodesShared ? 0 : other.indexBacklog),
                Math.max(oldestUnindexedSeconds, other.oldestUnindexedSeconds),
                acceptedBytes + other.acceptedBytes,
                nodeCores + (areNodesShared ? 0 : other.nodeCores),
                generatorCores + other.generatorCores);
    }
}
