package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.ClusterMonitor.Sample;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.cluster.NodeFaults;
import io.stageflow.bench.cluster.ProcFiles;
import io.stageflow.bench.cluster.StatusPoller;
import io.stageflow.bench.history.History;
import io.stageflow.bench.history.HistoryChecker;
import io.stageflow.bench.history.MailboxVerifier;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.mix.MessageMix;
import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a scenario works with: the cluster, the traffic, the history and the report so far. */
public final class BenchRun implements AutoCloseable {

    private static final double MODERATE_RATE_PER_NODE = 40;

    /** Runs while a phase is observed, and ends it by returning. */
    interface Activity {
        void run() throws IOException, InterruptedException;
    }

    final ClusterMonitor monitor;
    final LoadOptions options;
    final Traffic traffic;
    final History history;
    final Report report;
    final List<Phase> reportedPhases = new ArrayList<>();
    private final @Nullable LocalCluster localCluster;
    private final StatusPoller poller;
    private final List<LoadStatistics> generatorStatistics = new ArrayList<>();
    private final SplittableRandom random;
    private double generatorCpuSeconds;

    /** {@code localCluster} is null when the benchmark did not start the cluster. */
    public BenchRun(
            Scenario scenario,
            @Nullable LocalCluster localCluster,
            ClusterMonitor monitor,
            MessageMix mix,
            LoadOptions options) {
        this.localCluster = localCluster;
        this.monitor = monitor;
        this.options = options;
        List<ClusterFile.Node> nodes = monitor.cluster().nodes();
        this.traffic = new Traffic(
                mix,
                new Recipients(monitor.cluster().mailboxCount(), options.seed),
                nodes.subList(0, Math.clamp(Math.round(options.entryShare * nodes.size()), 1, nodes.size())));
        this.history = new History(
                (System.currentTimeMillis() << 16) + options.generatorIndex, Math.max(1, options.mailboxCheckInterval));
        this.report = Report.createEmpty(scenario.toString(), listNodeIds());
        this.poller = new StatusPoller(monitor.cluster());
        this.random = new SplittableRandom((options.seed << 16) + options.generatorIndex);
    }

    LocalCluster getLocalCluster() {
        return Objects.requireNonNull(localCluster);
    }

    void limitCpu() throws IOException {
        if (localCluster != null) {
            localCluster.limitCpu();
        }
    }

    void pinAllButCompilers() throws IOException {
        if (localCluster != null) {
            localCluster.pinAllButCompilers();
        }
    }

    void removeCpuLimits() throws IOException {
        if (localCluster != null) {
            localCluster.removeCpuLimits();
        }
    }

    /** Returns the bytes that the nodes have written to disk, or NaN for a cluster that this process did not start. */
    double sumWrittenBytes() throws IOException {
        return localCluster == null ? Double.NaN : (double) new ProcFiles(monitor.cluster()).sumWrittenBytes();
    }

    /** Returns NaN for a cluster that this process did not start. */
    double sumCompilerSeconds() throws IOException {
        return localCluster == null ? Double.NaN : new ProcFiles(monitor.cluster()).sumCompilerSeconds();
    }

    /** Returns the cores of all nodes, if this process limits them. */
    OptionalDouble getAllottedCores() {
        return localCluster == null
                ? OptionalDouble.empty()
                : localCluster.getCoresPerNode().stream()
                        .map(coreCount -> coreCount * listNodeIds().size())
                        .findFirst();
    }

    /** A nearly full disk makes the nodes refuse mail, so a long run's figures need this one beside them. */
    void reportFreeDisk() {
        if (localCluster != null) {
            addFigure("free_disk_gigabytes", localCluster.getFreeDiskBytes() / 1e9);
        }
    }

    LoadGenerator createWarmUpGenerator(Traffic generatorTraffic) {
        report.figures().put("is_warm_up_checked", !options.skipsWarmUpCheck);
        return new LoadGenerator(
                monitor.cluster(),
                generatorTraffic,
                options.skipsWarmUpCheck ? new History(0, Integer.MAX_VALUE) : history,
                random.nextLong(),
                Long.MAX_VALUE);
    }

    void waitUntilStartTime() throws InterruptedException {
        Thread.sleep(Math.max(0, options.startEpochSeconds * 1_000 - System.currentTimeMillis()));
    }

    NodeFaults createFaults() {
        return new NodeFaults(getLocalCluster(), random.split());
    }

    List<Integer> listNodeIds() {
        return monitor.cluster().nodes().stream().map(ClusterFile.Node::id).toList();
    }

    /** Returns the rate of the scenarios that do not measure the peak. */
    double getModerateRate() {
        return options.rates.isEmpty() ? MODERATE_RATE_PER_NODE * listNodeIds().size() : options.rates.getFirst();
    }

    LoadGenerator createGenerator(Traffic generatorTraffic, long messageCount) {
        LoadGenerator generator =
                new LoadGenerator(monitor.cluster(), generatorTraffic, history, random.nextLong(), messageCount);
        generatorStatistics.add(generator.getStatistics());
        return generator;
    }

    /** Starts endless load whose delivery latency is sampled. */
    LoadGenerator startLoad(Traffic generatorTraffic, double messagesPerSecond) {
        LoadGenerator generator = createGenerator(generatorTraffic, Long.MAX_VALUE);
        generator.enableDeliverySampling(options.samplesPerSecond);
        generator.setRate(messagesPerSecond);
        return generator;
    }

    Phase observePhase(String name, Duration duration, LoadGenerator... generators)
            throws IOException, InterruptedException {
        // A phase ends at the first whole second after its activity.
        return observePhase(name, () -> Thread.sleep(duration.minusMillis(500)), generators);
    }

    /** Prints and records one timeline point per second until {@code activity} ends. */
    Phase observePhase(String name, Activity activity, LoadGenerator... generators)
            throws IOException, InterruptedException {
        FutureTask<String> task = new FutureTask<>(() -> {
            activity.run();
            return name;
        });
        Thread.ofPlatform().name(name).daemon().start(task);
        List<TimelinePoint> points = new ArrayList<>();
        List<Interval> totals = new ArrayList<>(Collections.nCopies(generators.length, Interval.combine(List.of(), 0)));
        Sample previous = poller.getLatestSample();
        takeGeneratorCpuSeconds();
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
            points.add(recordPoint(
                    name,
                    Interval.combine(intervals, intervals.getFirst().seconds()),
                    previous.statuses().isEmpty() ? sample : previous,
                    sample));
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
                Math.round(System.currentTimeMillis() / 1e3),
                phase,
                interval.getRate(Counter.OFFERED),
                interval.getRate(Counter.ACCEPTED),
                interval.getRate(Counter.ACCEPTED) - undeliveredGrowth / interval.seconds(),
                interval.getRate(Counter.REFUSED),
                interval.getRate(Counter.UNANSWERED),
                interval.getLatency(Latency.ACKNOWLEDGMENT).p99Millis(),
                interval.getLatency(Latency.DELIVERY).maxMillis(),
                isMissing ? 0 : sample.findMaxMetric(ClusterMonitor.OLDEST_UNDELIVERED),
                isMissing ? 0 : sample.sumMetric(ClusterMonitor.INDEX_BACKLOG),
                isMissing ? 0 : sample.findMaxMetric(ClusterMonitor.OLDEST_UNINDEXED),
                interval.getRate(Counter.ACCEPTED_BYTES),
                // A restart resets a node's CPU time.
                Math.max(0, sample.sumCpuSeconds() - previous.sumCpuSeconds()) / interval.seconds(),
                takeGeneratorCpuSeconds() / interval.seconds());
        if (report.timeline().size() % Math.max(1, options.secondsPerLine) == 0) {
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
        report.timeline().add(point);
        return point;
    }

    /** Call it after all generators are closed. */
    void reportDeliveries() {
        List<LoadStatistics.DeliverySample> samples = generatorStatistics.stream()
                .flatMap(statistics -> statistics.listDeliverySamples().stream())
                .toList();
        reportedPhases.forEach(phase -> phase.reportDeliveries(report, samples));
    }

    void addFigure(String name, double value) {
        report.addFigure(name, value);
    }

    void requireThat(boolean condition, String failure) {
        report.requireThat(condition, failure);
    }

    /**
     * Reads all mailboxes back and checks them against the history, searching for one message in
     * {@code searchInterval}.
     */
    void verifyMailboxes(int searchInterval) throws IOException, InterruptedException {
        int mailboxInterval = Math.max(1, options.mailboxCheckInterval);
        report.figures().put(Report.CHECK_INTERVAL_FIGURE, mailboxInterval);

        System.out.printf(
                Locale.ROOT,
                "Checking %,d transactions over IMAP, in 1 of %d mailboxes%n",
                history.listTransactions().size(),
                mailboxInterval);
        HistoryChecker.Result result = MailboxVerifier.verifyHistory(monitor.cluster(), history, searchInterval);
        report.figures().put("check", result);
        requireThat(result.deliveryCount() > 0, "No message was delivered");
        report.failures().addAll(result.examples());
    }

    @Override
    public void close() {
        poller.close();
    }
}
