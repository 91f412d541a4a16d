package io.stageflow.bench.report;

import io.stageflow.bench.cluster.ClusterMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The outcome of a scenario.
 *
 * @param failures the broken promises, and the reasons for which the run is invalid
 */
public record Report(
        String scenario, Map<String, Object> figures, List<String> failures, List<TimelinePoint> timeline) {
    public static final String CHECK_INTERVAL_FIGURE = "checked_one_mailbox_in";
    public static final String PEAK_FIGURE = "peak_messages_per_second";

    /** Combines the JSON reports of generators that ran at the same time. Each has checked its own history. */
    public static Report mergeFiles(List<Path> files) throws IOException {
        Report all = new Report("merge", new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>());
        for (Path file : files) {
            Report report = ClusterMonitor.JSON.readValue(Files.readAllBytes(file), Report.class);
            all.figures.put(file.toString(), report.figures);
            all.failures.addAll(report.failures);
            all.timeline.addAll(report.timeline);
        }
        List<TimelinePoint> timeline = TimelinePoint.mergeTimelines(all.timeline);
        all.figures.put(
                "goodput_by_phase",
                timeline.stream()
                        .collect(Collectors.groupingBy(
                                TimelinePoint::phase, Collectors.averagingDouble(TimelinePoint::goodput))));
        return new Report(all.scenario, all.figures, all.failures, timeline);
    }

    public String formatText() {
        String scope = figures.get(CHECK_INTERVAL_FIGURE) instanceof Integer interval && interval > 1
                ? " on a sample of 1 in " + interval + " mailboxes"
                : "";
        String verdict = failures.isEmpty()
                ? "PASSED" + scope
                        + ": every accepted message is in its mailboxes once, in connection order and byte for byte\n"
                : failures.stream().map(failure -> "FAILED: " + failure + "\n").collect(Collectors.joining());
        return verdict + formatFigures();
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
