package io.stageflow.bench.timetable;

import io.stageflow.bench.load.LoadStatistics;
import java.util.Set;

/**
 * One phase of a run, as all generators together have measured it.
 *
 * @param postponedCoreSeconds the CPU time of the work that the phase left for later, or NaN if it was not measured
 */
public record MeasuredPhase(
        String name,
        long startEpochSecond,
        long endEpochSecond,
        LoadStatistics.Interval total,
        Set<Integer> faultyNodeIds,
        double postponedCoreSeconds) {
    double getSeconds() {
        return (double) (endEpochSecond - startEpochSecond);
    }
}
