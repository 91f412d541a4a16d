package io.stageflow.bench.report;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.load.LoadStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The outcome of a scenario.
 *
 * @param summary the lines that precede the verdict
 * @param failures the broken promises
 * @param invalidReasons the reasons for which the run is invalid
 */
public record Report(
        String scenario,
        List<Integer> monitoredNodeIds,
        Map<String, Object> figures,
        List<String> summary,
        List<String> failures,
        List<String> invalidReasons,
        List<TimelinePoint> timeline,
        Map<String, LoadStatistics.EncodedInterval> totalsByPhase) {
    public static final String CHECK_INTERVAL_FIGURE = "checked_one_mailbox_in";
    public static final String PEAK_FIGURE = "peak_messages_per_second";

    public static Report createEmpty(String scenario, List<Integer> monitoredNodeIds) {
        return new Report(
                scenario,
                monitoredNodeIds,
                new LinkedHashMap<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new LinkedHashMap<>());
    }

    public static double roundFigure(double value) {
        return Math.round(value * 10_000) / 10_000.0;
    }

    /** Omits a {@code value} of NaN, which stands for a figure that could not be measured. */
    public void addFigure(String name, double value) {
        if (Double.isFinite(value)) {
            figures.put(name, roundFigure(value));
        }
    }

    public void requireThat(boolean condition, String failure) {
        if (!condition) {
            failures.add(failure);
        }
    }

    public void requireValid(boolean condition, String reason) {
        if (!condition) {
            invalidReasons.add(reason);
        }
    }

    public Verdict computeVerdict() {
        return !failures.isEmpty() ? Verdict.FAILED : invalidReasons.isEmpty() ? Verdict.PASSED : Verdict.INVALID;
    }

    public String formatText() {
        String scope = figures.get(CHECK_INTERVAL_FIGURE) instanceof Integer interval && interval > 1
                ? " on a sample of 1 in " + interval + " mailboxes"
                : "";
        String verdict = computeVerdict() == Verdict.PASSED
                ? "PASSED" + scope
                        + ": every accepted message is in its mailboxes once, in connection order and byte for byte\n"
                : Stream.concat(
                                failures.stream().map(failure -> "FAILED: " + failure + "\n"),
                                invalidReasons.stream().map(reason -> "INVALID: " + reason + "\n"))
                        .collect(Collectors.joining());
        return summary.stream().map(line -> line + "\n").collect(Collectors.joining()) + verdict + formatFigures();
    }

    public String formatFigures() {
        return figures.entrySet().stream()
                .map(figure -> figure.getKey() + " " + ClusterMonitor.JSON.writeValueAsString(figure.getValue()) + "\n")
                .collect(Collectors.joining());
    }

    /** Writes the charts alone if the name of {@code file} ends in {@code .svg}, and otherwise an HTML page. */
    public void writeCharts(Path file) throws IOException {
        String charts = SvgChart.drawTimeline(timeline, (Double) figures.get(PEAK_FIGURE));
        Files.writeString(
                file,
                file.toString().endsWith(".svg")
                        ? charts
                        : "<!doctype html>\n<meta charset='utf-8'>\n<title>" + scenario
                                + "</title>\n<h1>stageflow bench " + scenario + "</h1>\n" + charts + "<pre>"
                                + formatText().replace("&", "&amp;").replace("<", "&lt;") + "</pre>\n");
    }
}
