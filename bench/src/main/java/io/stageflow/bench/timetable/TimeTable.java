package io.stageflow.bench.timetable;

import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.load.LoadStatistics.Percentiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A Markdown table with one column per phase. */
final class TimeTable {
    // The least CPU time that the work needs. journal/where-the-time-goes.md derives it.
    private static final double LIMIT_MICROS_PER_MESSAGE = 138;
    private static final double LIMIT_MICROS_PER_KILOBYTE = 7;
    private static final double LIMIT_MICROS_PER_SESSION = 900;
    private static final double LIMIT_MICROS_PER_REFUSAL = 14;

    private static final int THREAD_GROUP_COUNT = 14;

    /**
     * The measurements of one phase.
     *
     * @param loadUsage that of all nodes, during the phase
     * @param healthyUsage that of the nodes without a fault, until 90% of the nodes had indexed the phase's mail
     */
    record Column(MeasuredPhase phase, Completion delivery, Completion index, Usage loadUsage, Usage healthyUsage) {
        double getCoreCount() {
            return loadUsage.allowanceSeconds() / phase.getSeconds();
        }

        double computeSeconds() {
            return phase.getSeconds()
                    + (Double.isNaN(phase.postponedCoreSeconds()) ? 0 : phase.postponedCoreSeconds() / getCoreCount());
        }

        double computeLimitCoreSeconds() {
            Interval total = phase.total();
            return (LIMIT_MICROS_PER_MESSAGE * total.getCount(Counter.ACCEPTED)
                            + LIMIT_MICROS_PER_KILOBYTE * total.getCount(Counter.ACCEPTED_BYTES) / 1e3
                            + LIMIT_MICROS_PER_SESSION * total.getCount(Counter.SESSIONS)
                            + LIMIT_MICROS_PER_REFUSAL * total.getCount(Counter.REFUSED_CONNECTIONS))
                    / 1e6;
        }

        double computeLimitSeconds() {
            return computeLimitCoreSeconds() / getCoreCount();
        }

        double computeMicrosPerMessage(double seconds) {
            return 1e6 * seconds / phase.total().getCount(Counter.ACCEPTED);
        }
    }

    private final List<Column> columns = new ArrayList<>();

    void addColumn(Column column) {
        columns.add(column);
    }

    List<String> formatLines() {
        List<List<String>> rows = new ArrayList<>(List.of(createRow("Phase", column -> column.phase.name())));
        rows.add(Collections.nCopies(1 + columns.size(), "---"));
        rows.addAll(createDurationRows());
        rows.addAll(createShareRows());
        rows.addAll(createThreadRows());
        List<String> lines = new ArrayList<>(alignCells(rows));
        lines.add("");
        lines.add(String.format(
                Locale.ROOT,
                "The limit divides by the cores: %.0f µs per accepted message, %.0f per KB of it, %.0f per IMAP session and %.0f per refused connection.",
                LIMIT_MICROS_PER_MESSAGE,
                LIMIT_MICROS_PER_KILOBYTE,
                LIMIT_MICROS_PER_SESSION,
                LIMIT_MICROS_PER_REFUSAL));
        lines.add(
                "Shares are of the healthy nodes' CPU allowance, until 90% of the nodes had indexed the phase's mail.");
        lines.add("Thread rows give µs per accepted message during the load: user code + kernel (waiting for a CPU).");
        for (Column column : columns) {
            column.delivery
                    .explainLastNodes()
                    .forEach(text -> lines.add("- Last to deliver " + column.phase.name() + ": " + text));
            column.index
                    .explainLastNodes()
                    .forEach(text -> lines.add("- Last to index " + column.phase.name() + ": " + text));
        }
        lines.add("");
        return lines;
    }

    private List<List<String>> createDurationRows() {
        return List.of(
                createRow(
                        "Accepted messages; mean KB",
                        column -> String.format(
                                Locale.ROOT,
                                "%,d; %.0f",
                                column.phase.total().getCount(Counter.ACCEPTED),
                                column.phase.total().getRatio(Counter.ACCEPTED_BYTES, Counter.ACCEPTED) / 1e3)),
                createRow("Cores", column -> String.format(Locale.ROOT, "%.1f", column.getCoreCount())),
                createRow("Load, s", column -> String.format(Locale.ROOT, "%.0f", column.phase.getSeconds())),
                createRow(
                        "**With postponed work on all cores; limit, s**",
                        column -> String.format(
                                Locale.ROOT,
                                "%.0f; %.1f (%.1fx)",
                                column.computeSeconds(),
                                column.computeLimitSeconds(),
                                column.computeSeconds() / column.computeLimitSeconds())),
                createRow(
                        "Delivered on half; 90%; all nodes, s after the load",
                        column -> column.delivery.formatSeconds()),
                createRow("Indexed on half; 90%; all nodes, s after the load", column -> column.index.formatSeconds()),
                createLatencyRow("Acknowledgment", Latency.ACKNOWLEDGMENT),
                createLatencyRow("Delivery", Latency.DELIVERY),
                createLatencyRow("IMAP command", Latency.IMAP_COMMAND));
    }

    private List<List<String>> createShareRows() {
        return List.of(
                createShareRow("Computing", usage -> usage.process().userSeconds()),
                createShareRow(
                        "Kernel: sockets, files and wake-ups",
                        usage -> usage.process().kernelSeconds()),
                createShareRow("Steal, which can overlap those two", Usage::stealSeconds),
                createShareRow("Waiting for the disk", Usage::ioWaitSeconds),
                createShareRow("Waiting for work, or for other processes", Usage::computeWaitingSeconds),
                createShareRow("Meanwhile, the block device was busy", Usage::deviceBusySeconds));
    }

    private List<List<String>> createThreadRows() {
        Usage total = columns.stream().map(Column::loadUsage).reduce(Usage.ZERO, Usage::addUsage);
        List<String> groups = total.timesByThreadGroup().keySet().stream()
                .sorted(Comparator.comparingDouble(
                        group -> -total.getGroupTime(group).sumBusySeconds()))
                .limit(THREAD_GROUP_COUNT)
                .toList();
        List<List<String>> rows = new ArrayList<>();
        rows.add(createRow(
                "**CPU µs per message; limit**",
                column -> String.format(
                        Locale.ROOT,
                        "%.0f; %.0f",
                        column.computeMicrosPerMessage(
                                column.loadUsage.process().sumBusySeconds()),
                        column.computeMicrosPerMessage(column.computeLimitCoreSeconds()))));
        for (String group : groups) {
            rows.add(createRow("`" + group + "`", column -> {
                CpuTime time = column.loadUsage.getGroupTime(group);
                return String.format(
                        Locale.ROOT,
                        "%.0f + %.0f (%.0f)",
                        column.computeMicrosPerMessage(time.userSeconds()),
                        column.computeMicrosPerMessage(time.kernelSeconds()),
                        column.computeMicrosPerMessage(time.runQueueSeconds()));
            }));
        }
        rows.add(createRow(
                "Other and ended threads",
                column -> String.format(
                        Locale.ROOT,
                        "%.0f",
                        column.computeMicrosPerMessage(
                                column.loadUsage.process().sumBusySeconds()
                                        - groups.stream()
                                                .mapToDouble(group -> column.loadUsage
                                                        .getGroupTime(group)
                                                        .sumBusySeconds())
                                                .sum()))));
        return rows;
    }

    private List<String> createLatencyRow(String label, Latency latency) {
        return createRow(label + ": median; p99, ms", column -> {
            Percentiles percentiles = column.phase.total().getLatency(latency);
            return percentiles.count() == 0
                    ? "-"
                    : String.format(Locale.ROOT, "%.0f; %.0f", percentiles.p50Millis(), percentiles.p99Millis());
        });
    }

    private List<String> createShareRow(String label, ToDoubleFunction<Usage> seconds) {
        return createRow(
                label,
                column -> String.format(
                        Locale.ROOT,
                        "%.1f%%",
                        100 * seconds.applyAsDouble(column.healthyUsage) / column.healthyUsage.allowanceSeconds()));
    }

    /** A value that was not measured, or a ratio without a denominator, becomes a hyphen. */
    private List<String> createRow(String label, Function<Column, String> formatter) {
        return Stream.concat(
                        Stream.of(label),
                        columns.stream().map(formatter).map(cell -> cell.replaceAll("(NaN|-?Infinity)[%x]?", "-")))
                .toList();
    }

    private static List<String> alignCells(List<List<String>> rows) {
        int[] widths = IntStream.range(0, rows.getFirst().size())
                .map(index -> rows.stream()
                        .mapToInt(row -> row.get(index).length())
                        .max()
                        .orElseThrow())
                .toArray();
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(index -> row.get(index)
                                + " ".repeat(widths[index] - row.get(index).length()))
                        .collect(Collectors.joining(" | ", "| ", " |")))
                .toList();
    }
}
