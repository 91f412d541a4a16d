package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.ClusterMonitor.Sample;
import io.stageflow.bench.cluster.StatusPoller;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples this process's generators and nodes once a second. */
final class PhaseObserver {
    private final StatusPoller poller;
    private final int secondsPerLine;
    private long pointCount;
    private Sample previous;
    private @Nullable LoadGenerator previousGenerator;
    private double generatorCpuSeconds;

    PhaseObserver(StatusPoller poller, int secondsPerLine) {
        this.poller = poller;
        this.previous = poller.getLatestSample();
        this.secondsPerLine = Math.max(1, secondsPerLine);
    }

    /** Prints and records one timeline point per second until {@code activity} ends. */
    Phase observePhase(String name, BenchRun.Activity activity, LoadGenerator... generators)
            throws IOException, InterruptedException {
        FutureTask<String> task = new FutureTask<>(() -> {
            activity.run();
            return name;
        });
        Thread.ofPlatform().name(name).daemon().start(task);
        List<TimelinePoint> points = new ArrayList<>();
        List<Interval> totals = new ArrayList<>(Collections.nCopies(generators.length, Interval.combine(List.of(), 0)));
        if (!Arrays.asList(generators).contains(previousGenerator)) {
            // Otherwise the first interval begins where the previous phase ended.
            previous = poller.getLatestSample();
            takeGeneratorCpuSeconds();
        }
        previousGenerator = generators[0];
        do {
            Thread.sleep(1_000 - System.currentTimeMillis() % 1_000);
            List<Interval> intervals = Stream.of(generators)
                    .map(generator -> generator.getStatistics().takeInterval())
                    .toList();
            for (int index = 0; index < generators.length; index++) {
                totals.set(
                        index,
                        Interval.combine(
                                List.of(totals.get(index), intervals.get(index)),
                                totals.get(index).seconds()
                                        + intervals.get(index).seconds()));
            }
            Sample sample = poller.getLatestSample();
            TimelinePoint point = recordPoint(
                    name,
                    Interval.combine(intervals, intervals.getFirst().seconds()),
                    previous.statuses().isEmpty() ? sample : previous,
                    sample);
            // A late sample stands for each second that it covers, which keeps the timelines of a group aligned.
            points.addAll(Collections.nCopies(
                    points.isEmpty()
                            ? 1
                            : (int) Math.max(
                                    1, point.epochSecond() - points.getLast().epochSecond()),
                    point));
            previous = sample;
        } while (!task.isDone());
        try {
            task.get();
        } catch (ExecutionException exception) {
            throw new IOException("phase=" + name + " failed: " + exception.getMessage(), exception);
        }
        return new Phase(name, points, totals);
    }

    /** Returns the CPU time of this process since the previous call. */
    private double takeGeneratorCpuSeconds() {
        double previousSeconds = generatorCpuSeconds;
        generatorCpuSeconds =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
        return generatorCpuSeconds - previousSeconds;
    }

    private TimelinePoint recordPoint(String phase, Interval interval, Sample previous, Sample sample) {
        // Until an overloaded node first answers, a point has only the generator's counts.
        boolean isMissing = sample.statuses().isEmpty();
        double undeliveredGrowth = isMissing
                ? 0
                : sample.sumMetric(ClusterMonitor.UNDELIVERED) - previous.sumMetric(ClusterMonitor.UNDELIVERED);
        TimelinePoint point = new TimelinePoint(
                System.currentTimeMillis() / 1_000,
                phase,
                interval.getRate(Counter.OFFERED),
                interval.getRate(Counter.ACCEPTED),
                interval.getRate(Counter.ACCEPTED) - undeliveredGrowth / interval.seconds(),
                interval.getRate(Counter.REFUSED),
                interval.getRate(Counter.UNANSWERED),
                interval.getLatency(Latency.ACKNOWLEDGMENT).p99Millis(),
                interval.getLatency(Latency.COMPLETED_DELIVERY).maxMillis(),
                isMissing ? 0 : sample.findMaxMetric(ClusterMonitor.OLDEST_UNDELIVERED),
                isMissing ? 0 : sample.sumMetric(ClusterMonitor.INDEX_BACKLOG),
                isMissing ? 0 : sample.findMaxMetric(ClusterMonitor.OLDEST_UNINDEXED),
                interval.getRate(Counter.ACCEPTED_BYTES),
                // A restart resets a node's CPU time.
                Math.max(0, sample.sumCpuSeconds() - previous.sumCpuSeconds()) / interval.seconds(),
                takeGeneratorCpuSeconds() / interval.seconds());
        if (pointCount++ % secondsPerLine == 0) {
            System.out.printf(
                    Locale.ROOT,
                    "%-14s offered %6.0f/s  goodput %6.0f/s  refused %6.0f/s  unanswered %5.0f/s  ack p99 %5.0f ms  oldest %4.1f s  unindexed %.0f  cores %.1f + %.1f%n",
                    phase,
                    point.offered(),
                    point.goodput(),
                    point.refused(),
                    point.unanswered(),
                    point.acknowledgmentP99Millis(),
                    point.oldestUndeliveredSeconds(),
                    point.indexBacklog(),
                    point.nodeCores(),
                    point.generatorCores());
        }

        return point;
    }
}
