package io.stageflow.core.metrics;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;

/**
 * The metrics of one node. Components register suppliers at construction; the suppliers run on the event loop.
 *
 * <p>Names are in snake case and end with their unit ({@code log_append_bytes}); exporters add the prefix and the
 * {@code _total} suffix. {@code labels} holds alternating names and values.
 */
public final class Metrics {
    /** One time series. */
    public record Metric(String name, String help, boolean isCounter, List<String> labels, DoubleSupplier supplier) {}

    /** One distribution of durations. */
    public record Histogram(String name, String help, LatencyHistogram values) {}

    private final List<Histogram> histograms = new CopyOnWriteArrayList<>();
    private final List<Metric> metrics = new CopyOnWriteArrayList<>();

    public void registerCounter(String name, String help, DoubleSupplier supplier, String... labels) {
        metrics.add(new Metric(name, help, true, List.of(labels), supplier));
    }

    public void registerGauge(String name, String help, DoubleSupplier supplier, String... labels) {
        metrics.add(new Metric(name, help, false, List.of(labels), supplier));
    }

    /** Callers that pass the same {@code name} share one histogram. */
    public synchronized LatencyHistogram registerHistogram(String name, String help) {
        return histograms.stream()
                .filter(histogram -> histogram.name().equals(name))
                .findFirst()
                .orElseGet(() -> {
                    histograms.add(new Histogram(name, help, new LatencyHistogram()));
                    return histograms.getLast();
                })
                .values();
    }

    public List<Histogram> listHistograms() {
        return List.copyOf(histograms);
    }

    public List<Metric> listMetrics() {
        return List.copyOf(metrics);
    }
}
