package io.stageflow.bench.report;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Draws a timeline as stacked line charts with a common time axis. */
final class SvgChart {
    private static final int WIDTH = 900;
    private static final int PANEL_HEIGHT = 190;
    private static final int LEFT = 70;
    private static final int TOP = 30;
    private static final int PLOT_WIDTH = 800;
    private static final int PLOT_HEIGHT = 130;
    private static final int TICK_COUNT = 4;
    private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73");

    private record Series(String name, ToDoubleFunction<TimelinePoint> value) {}

    private final List<TimelinePoint> points;
    private final long startSecond;
    private final double durationSeconds;
    private final StringBuilder content = new StringBuilder();
    private int panelCount;

    private SvgChart(List<TimelinePoint> points) {
        this.points = points;
        this.startSecond = points.getFirst().epochSecond();
        this.durationSeconds = Math.max(1.0, (double) (points.getLast().epochSecond() - startSecond));
    }

    static String drawTimeline(List<TimelinePoint> points, @Nullable Double peak) {
        SvgChart chart = new SvgChart(points);
        Series goodput = new Series("goodput, messages/s", TimelinePoint::goodput);
        chart.addPanel(peak == null ? List.of(goodput) : List.of(goodput, new Series("fault-free peak", _ -> peak)));
        chart.addPanel(List.of(
                new Series("offered/s", TimelinePoint::offered),
                new Series("refused/s", TimelinePoint::refused),
                new Series("unanswered/s", TimelinePoint::unanswered)));
        chart.addPanel(List.of(
                new Series("acknowledgment p99, ms", TimelinePoint::acknowledgmentP99Millis),
                new Series("slowest sampled delivery, ms", TimelinePoint::deliveryMaxMillis),
                new Series("oldest undelivered, ms", point -> 1e3 * point.oldestUndeliveredSeconds())));
        chart.addPanel(List.of(new Series("index backlog, deliveries", TimelinePoint::indexBacklog)));
        return "<svg xmlns='http://www.w3.org/2000/svg' width='" + WIDTH + "' height='"
                + chart.panelCount * PANEL_HEIGHT
                + "' font-family='sans-serif' font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n"
                + chart.content + "</svg>\n";
    }

    private void addPanel(List<Series> seriesList) {
        int bottom = panelCount++ * PANEL_HEIGHT + TOP + PLOT_HEIGHT;
        double maxValue = seriesList.stream()
                .flatMapToDouble(series -> points.stream().mapToDouble(series.value()))
                .reduce(TICK_COUNT, Math::max);
        double magnitude = Math.pow(10, Math.floor(Math.log10(maxValue / TICK_COUNT)));
        double axisLimit = Math.ceil(maxValue / TICK_COUNT / magnitude) * magnitude * TICK_COUNT;
        for (int tick = 0; tick <= TICK_COUNT; tick++) {
            int y = bottom - PLOT_HEIGHT * tick / TICK_COUNT;
            content.append("<path d='M" + LEFT + " " + y + "h" + PLOT_WIDTH + "' stroke='#ddd'/>\n");
            addText(LEFT - 6, y + 4, "text-anchor='end'", String.valueOf(Math.round(axisLimit * tick / TICK_COUNT)));
            addText(
                    LEFT + PLOT_WIDTH * tick / TICK_COUNT,
                    bottom + 16,
                    "text-anchor='middle'",
                    Math.round(durationSeconds * tick / TICK_COUNT) + " s");
        }
        for (int index = 0; index < seriesList.size(); index++) {
            Series series = seriesList.get(index);
            addText(LEFT + 220 * index, bottom - PLOT_HEIGHT - 10, "fill='" + COLORS.get(index) + "'", series.name());
            content.append(points.stream()
                    .map(point -> Math.round(
                                    LEFT + PLOT_WIDTH * ((point.epochSecond() - startSecond) / durationSeconds))
                            + ","
                            + Math.round(bottom
                                    - PLOT_HEIGHT * Math.max(0, series.value().applyAsDouble(point)) / axisLimit))
                    .collect(Collectors.joining(
                            " ",
                            "<polyline fill='none' stroke-width='1.5' stroke='" + COLORS.get(index) + "' points='",
                            "'/>\n")));
        }
    }

    private void addText(int x, int y, String attributes, String text) {
        content.append("<text x='" + x + "' y='" + y + "' " + attributes + ">" + text + "</text>\n");
    }
}
