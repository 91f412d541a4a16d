package io.stageflow.server.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.stageflow.core.metrics.LatencyHistogram;
import io.stageflow.core.metrics.Metrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The value of one time series at one time. */
public record MetricSample(Metrics.Metric metric, double value) {
    /** Reads all metrics. Called on the event loop. */
    public static List<MetricSample> readSamples(Metrics metrics) {
        return metrics.listMetrics().stream()
                .map(metric -> new MetricSample(metric, metric.supplier().getAsDouble()))
                .toList();
    }

    /** Returns {@code name} or {@code name{label=value}}. */
    public String formatName() {
        StringJoiner labels = new StringJoiner(",", "{", "}").setEmptyValue("");
        for (int index = 0; index < metric.labels().size(); index += 2) {
            labels.add(metric.labels().get(index) + "=" + metric.labels().get(index + 1));
        }
        return metric.name() + labels;
    }

    public static AdminServer.Response createPrometheusResponse(
            List<MetricSample> samples, List<Metrics.Histogram> histograms) throws IOException {
        List<MetricSnapshot> snapshots = Stream.concat(
                        samples.stream()
                                .collect(Collectors.groupingBy(sample -> sample.metric.name()))
                                .values()
                                .stream()
                                .map(MetricSample::createSnapshot),
                        histograms.stream().map(MetricSample::createHistogramSnapshot))
                .toList();
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
        return new AdminServer.Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }

    private static MetricSnapshot createHistogramSnapshot(Metrics.Histogram histogram) {
        return HistogramSnapshot.builder()
                .name("stageflow_" + histogram.name())
                .help(histogram.help())
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(
                                LatencyHistogram.UPPER_BOUNDS_SECONDS,
                                histogram.values().listCounts()))
                        .sum(histogram.values().getSumSeconds())
                        .build())
                .build();
    }

    private static MetricSnapshot createSnapshot(List<MetricSample> family) {
        Metrics.Metric first = family.getFirst().metric;
        String name = "stageflow_" + first.name();
        if (first.isCounter()) {
            CounterSnapshot.Builder counter =
                    CounterSnapshot.builder().name(name).help(first.help());
            family.forEach(sample -> counter.dataPoint(
                    new CounterSnapshot.CounterDataPointSnapshot(sample.value, sample.createLabels(), null, 0)));
            return counter.build();
        }
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(first.help());
        family.forEach(sample ->
                gauge.dataPoint(new GaugeSnapshot.GaugeDataPointSnapshot(sample.value, sample.createLabels(), null)));
        return gauge.build();
    }

    private Labels createLabels() {
        return Labels.of(metric.labels().toArray(String[]::new));
    }
}
