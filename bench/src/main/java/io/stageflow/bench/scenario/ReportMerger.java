package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.load.LoadStatistics.EncodedInterval;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Combines the JSON reports of generators that ran at the same time. Each has checked its own history. */
public final class ReportMerger {
    private ReportMerger() {}

    /**
     * Computes each phase's figures from the counts and latency histograms of all {@code files}. Any two generators
     * must have monitored either the same nodes or disjoint ones.
     */
    public static Report mergeFiles(List<Path> files, LoadOptions options) throws IOException {
        Map<List<Integer>, List<TimelinePoint>> pointsByNodeIds = new LinkedHashMap<>();
        Map<String, List<Interval>> totalsByPhase = new LinkedHashMap<>();
        List<Report> reports = new ArrayList<>();
        for (Path file : files) {
            Report report = ClusterMonitor.JSON.readValue(Files.readAllBytes(file), Report.class);
            reports.add(report);
            pointsByNodeIds
                    .computeIfAbsent(report.monitoredNodeIds().stream().sorted().toList(), _ -> new ArrayList<>())
                    .addAll(report.timeline());
            for (Map.Entry<String, EncodedInterval> total :
                    report.totalsByPhase().entrySet()) {
                totalsByPhase
                        .computeIfAbsent(total.getKey(), _ -> new ArrayList<>())
                        .add(total.getValue().decode());
            }
        }
        List<Integer> nodeIds =
                pointsByNodeIds.keySet().stream().flatMap(List::stream).sorted().toList();
        if (Set.copyOf(nodeIds).size() < nodeIds.size()) {
            throw new IOException("The generators monitored overlapping nodeIds=" + pointsByNodeIds.keySet());
        }
        Report merged = Report.createEmpty("merge", nodeIds);
        merged.timeline()
                .addAll(TimelinePoint.mergeTimelines(
                        pointsByNodeIds.values().stream()
                                .flatMap(points ->
                                        TimelinePoint.mergeTimelines(points, /* areNodesShared= */ true).stream())
                                .toList(),
                        /* areNodesShared= */ false));
        merged.requireValid(options.assumedPeak == null, PeakScenario.ASSUMED_PEAK_REASON);
        reports.forEach(report -> merged.invalidReasons().addAll(report.invalidReasons()));
        List<PhaseReport> phases = new ArrayList<>();
        for (Map.Entry<String, List<Interval>> entry : totalsByPhase.entrySet()) {
            String name = entry.getKey();
            List<Interval> totals = entry.getValue();
            Interval total = Interval.combine(totals, totals.getFirst().seconds());
            List<TimelinePoint> points = merged.timeline().stream()
                    .filter(point -> point.phase().equals(name))
                    .toList();
            if (points.isEmpty()) {
                throw new IOException("phase=" + name + " has no timeline; --merge takes the reports of `bench load`");
            }
            phases.add(new PhaseReport(new Phase(name, points, List.of(total)), total, PhaseReport.GoodputRule.NONE));
        }
        PhaseReport.reportPhases(phases, merged);
        merged.figures()
                .put(
                        Report.CHECK_INTERVAL_FIGURE,
                        reports.stream()
                                .mapToInt(report ->
                                        (Integer) report.figures().getOrDefault(Report.CHECK_INTERVAL_FIGURE, 1))
                                .max()
                                .orElseThrow());
        reports.forEach(report -> merged.failures().addAll(report.failures()));
        return merged;
    }
}
