package io.stageflow.bench.scenario;

import io.stageflow.bench.client.ClientLoops;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.GeneratorGroup;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.cluster.NodeFaults;
import io.stageflow.bench.cluster.ProcFiles;
import io.stageflow.bench.cluster.StatusPoller;
import io.stageflow.bench.history.History;
import io.stageflow.bench.history.HistoryChecker;
import io.stageflow.bench.history.MailboxVerifier;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.SenderHistory;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.mix.MessageMix;
import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.timetable.MeasuredPhase;
import io.stageflow.bench.timetable.PhaseAnalyzer;
import io.stageflow.bench.timetable.UsageSampler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a scenario works with: the cluster, the traffic, the history and the report so far. Rates and measurements are
 * those of the whole {@link GeneratorGroup}.
 */
public final class BenchRun implements AutoCloseable {
    static final String POSTPONED_FIGURE = ".postponed_core_seconds";

    private static final double MODERATE_RATE_PER_NODE = 40;
    /** With less free space, nodes may have refused mail. */
    private static final double MIN_FREE_DISK_BYTES = 2e9;

    /** A new leader reports a backlog until it has polled the members, which takes at most this long. */
    private static final Duration MAX_CONFIRMATION_DURATION = Duration.ofSeconds(3);

    /** Runs while a phase is observed, and ends it by returning. */
    interface Activity {
        void run() throws IOException, InterruptedException;
    }

    final ClusterMonitor monitor;
    final GeneratorGroup group;
    final LoadOptions options;
    final Traffic traffic;
    final History history;
    final Report report;
    final StatusPoller poller;
    /** Measurements that would disturb the second peak, and therefore follow it. */
    final List<Activity> finalMeasurements = new ArrayList<>();

    PeakSearch.@Nullable Measurement firstPeak;

    @Nullable
    Long overloadEndEpochSecond;

    private final Map<String, Integer> useCountsByName = new HashMap<>();
    private final List<PhaseReport> reportedPhases = new ArrayList<>();
    private final @Nullable LocalCluster localCluster;
    private final PhaseObserver observer;
    private final @Nullable UsageSampler sampler;
    private final Map<String, Set<Integer>> faultyNodeIdsByPhase = new HashMap<>();
    private final List<LoadGenerator> generators = new ArrayList<>();
    private final SplittableRandom random;

    /** {@code localCluster} is null when the benchmark did not start the cluster. */
    public BenchRun(
            List<Scenario> scenarios,
            @Nullable LocalCluster localCluster,
            ClusterMonitor monitor,
            GeneratorGroup group,
            MessageMix mix,
            LoadOptions options) {
        this.localCluster = localCluster;
        this.monitor = monitor;
        this.group = group;
        this.options = options;
        List<ClusterFile.Node> nodes = monitor.cluster().nodes();
        this.traffic = new Traffic(
                mix,
                new Recipients(monitor.cluster().mailboxCount(), options.seed),
                nodes.subList(0, Math.clamp(Math.round(options.entryShare * nodes.size()), 1, nodes.size())),
                new SenderHistory(),
                1.0 / group.getSize());
        this.history = new History(
                (System.currentTimeMillis() << 16) + options.generatorIndex, Math.max(1, options.mailboxCheckInterval));
        this.report = Report.createEmpty(
                scenarios.stream().map(Scenario::toString).collect(Collectors.joining(",")), listNodeIds());
        this.poller = new StatusPoller(monitor.cluster());
        this.observer = new PhaseObserver(poller, options.secondsPerLine);
        this.sampler = localCluster != null && options.printsTimeTable ? new UsageSampler(localCluster) : null;
        this.random = new SplittableRandom((options.seed << 16) + options.generatorIndex);
    }

    boolean hasLocalCluster() {
        return localCluster != null;
    }

    LocalCluster getLocalCluster() {
        return Objects.requireNonNull(localCluster);
    }

    void limitCpu() throws IOException {
        if (localCluster != null) {
            localCluster.allowance.applyLimits();
        }
    }

    void limitAllButCompilers() throws IOException {
        if (localCluster != null) {
            localCluster.allowance.limitAllButCompilers();
        }
    }

    void removeCpuLimits() throws IOException {
        if (localCluster != null) {
            localCluster.allowance.removeLimits();
        }
    }

    /** Returns the bytes written to the nodes' block device, or NaN for a cluster that this process did not start. */
    double sumWrittenBytes() throws IOException {
        return localCluster == null
                ? Double.NaN
                : localCluster.readDeviceCounters().writtenBytes();
    }

    /** Returns NaN for a cluster that this process did not start. */
    double sumCompilerSeconds() throws IOException {
        return localCluster == null ? Double.NaN : new ProcFiles(localCluster.listNodes()).sumCompilerSeconds();
    }

    /** Returns the cores of all nodes, or NaN unless the benchmark limits them. */
    double getAllottedCores() {
        return localCluster == null ? Double.NaN : localCluster.allowance.getCoreCount();
    }

    /**
     * Waits until all mail is delivered and indexed, and returns the CPU time of the nodes at the end of their parts.
     */
    double waitUntilDrained() throws IOException, InterruptedException {
        double cpuSeconds = monitor.waitUntilDrained().sumCpuSeconds();
        // A backlog follows its partition's leader, also to a machine that has finished waiting.
        for (boolean hasMoved = group.getSize() > 1; hasMoved; ) {
            group.awaitMembers();
            long startNanos = System.nanoTime();
            ClusterMonitor.Sample sample = monitor.waitUntilDrained();
            boolean hadBacklog = sample.timeNanos() - startNanos > MAX_CONFIRMATION_DURATION.toNanos();
            cpuSeconds = hadBacklog ? sample.sumCpuSeconds() : cpuSeconds;
            hasMoved = group.reduceNumbers(hadBacklog ? 1 : 0, Math::max) > 0;
        }
        return group.reduceNumbers(cpuSeconds, Double::sum);
    }

    void waitUntilStartTime() throws InterruptedException {
        Thread.sleep(Math.max(0, options.startEpochSeconds * 1_000 - System.currentTimeMillis()));
    }

    NodeFaults createFaults() {
        return new NodeFaults(getLocalCluster(), random.split());
    }

    List<Integer> listNodeIds() {
        return localCluster != null
                ? localCluster.listAllNodeIds()
                : monitor.cluster().nodes().stream().map(ClusterFile.Node::id).toList();
    }

    /** Returns the rate of the scenarios that do not measure the peak. */
    double getModerateRate() {
        return options.rates.isEmpty() ? MODERATE_RATE_PER_NODE * listNodeIds().size() : options.rates.getFirst();
    }

    LoadGenerator createGenerator(Traffic generatorTraffic, long messageCount) {
        return createGenerator(generatorTraffic, history, messageCount);
    }

    /** The mail of this generator is not read back, so readers may move and expunge it. */
    LoadGenerator createUncheckedGenerator(Traffic generatorTraffic) {
        return createGenerator(generatorTraffic, new History(random.nextLong(), Integer.MAX_VALUE), Long.MAX_VALUE);
    }

    private LoadGenerator createGenerator(Traffic generatorTraffic, History generatorHistory, long messageCount) {
        // Nodes that share the CPUs freely, as in the demo, yield no figure per core.
        ClientLoops loops =
                localCluster != null && Double.isNaN(getAllottedCores()) ? ClientLoops.BLOCKING : ClientLoops.POLLING;
        generators.add(new LoadGenerator(
                monitor.cluster(), generatorTraffic, generatorHistory, loops, random.nextLong(), messageCount));
        return generators.getLast();
    }

    /** Starts endless load with its readers, and samples its delivery latency. */
    LoadGenerator startLoad(Traffic generatorTraffic, double messagesPerSecond) {
        LoadGenerator generator = createGenerator(generatorTraffic, Long.MAX_VALUE);
        generator.enableDeliverySampling(Objects.requireNonNullElse(
                options.samplesPerSecond, listNodeIds().size()));
        generator.setOrdinaryRate(messagesPerSecond);
        return generator;
    }

    /** Returns the messages that this process has had accepted. */
    long countAcceptedMessages() {
        return generators.stream().mapToLong(LoadGenerator::getCompletedCount).sum();
    }

    Phase observePhase(String name, Duration duration, LoadGenerator... observed)
            throws IOException, InterruptedException {
        // A phase ends at the first whole second after its activity, which is the same second for the whole group.
        long endMillis = 1_000 * (long) group.reduceNumbers(System.currentTimeMillis() / 1e3, Math::max)
                + duration.toMillis()
                - 500;
        return observePhase(name, () -> Thread.sleep(Math.max(0, endMillis - System.currentTimeMillis())), observed);
    }

    /** Records one timeline point per second until {@code activity} ends. */
    Phase observePhase(String name, Activity activity, LoadGenerator... observed)
            throws IOException, InterruptedException {
        Phase phase = observer.observePhase(
                        name,
                        () -> {
                            activity.run();
                            group.awaitMembers();
                        },
                        observed)
                .mergeOverGroup(group);
        report.timeline().addAll(phase.points());
        return phase;
    }

    Phase reportPhase(Phase phase) {
        return reportPhase(phase, PhaseReport.GoodputRule.NONE);
    }

    /** Has {@link #finishReport} add the figures of {@code phase} and check its promises. Prints them meanwhile. */
    Phase reportPhase(Phase observed, PhaseReport.GoodputRule rule) {
        Phase phase = new Phase(createUniqueName(observed.name()), observed.points(), observed.totals());
        reportedPhases.add(new PhaseReport(phase, phase.getTotal(), rule));
        faultyNodeIdsByPhase.put(
                phase.name(),
                generators.stream()
                        .flatMap(generator -> generator.getFaultyNodeIds().stream())
                        .collect(Collectors.toSet()));
        Report preliminary = Report.createEmpty(report.scenario(), List.of());
        reportedPhases.getLast().addFigures(preliminary);
        preliminary.formatFigures().lines().forEach(BenchRun::printPreliminaryFigure);
        return phase;
    }

    private static void printPreliminaryFigure(String line) {
        System.out.println("preliminary: " + line);
    }

    /** Appends a number to a {@code name} that an earlier scenario of this run has used. */
    String createUniqueName(String name) {
        int useCount = useCountsByName.merge(name, 1, Integer::sum);
        return useCount == 1 ? name : name + "_" + useCount;
    }

    /** Call it after all generators are closed and the peak is known. */
    void finishReport() throws IOException {
        requireAllGenerators();
        if (localCluster != null && !reportedPhases.isEmpty()) {
            double freeBytes = group.reduceNumbers((double) localCluster.getFreeDiskBytes(), Math::min);
            addFigure("free_disk_gigabytes", freeBytes / 1e9);
            report.requireValid(freeBytes >= MIN_FREE_DISK_BYTES, "A disk is nearly full");
        }
        List<LoadStatistics.DeliverySample> samples = generators.stream()
                .flatMap(generator -> generator.getStatistics().listDeliverySamples().stream())
                .toList();
        for (int index = 0; index < reportedPhases.size(); index++) {
            PhaseReport entry = reportedPhases.get(index);
            Interval deliveries = entry.phase().selectDeliveries(samples);
            PhaseReport complete = entry.withDeliveries(new Phase("deliveries", List.of(), List.of(deliveries))
                    .mergeOverGroup(group)
                    .getTotal());
            reportedPhases.set(index, complete);
            report.totalsByPhase().put(entry.phase().name(), complete.total().encode());
        }
        PhaseReport.reportPhases(reportedPhases, report);
    }

    /** Does nothing without {@code --time-table}. Call it after {@link #finishReport} and the last drain. */
    void addTimeTable() throws IOException, InterruptedException {
        if (sampler != null && !reportedPhases.isEmpty()) {
            List<Integer> localNodeIds =
                    monitor.cluster().nodes().stream().map(ClusterFile.Node::id).toList();
            List<MeasuredPhase> phases = reportedPhases.stream()
                    .map(entry -> new MeasuredPhase(
                            entry.phase().name(),
                            entry.phase().getStartEpochSecond(),
                            entry.phase().getEndEpochSecond(),
                            entry.total(),
                            faultyNodeIdsByPhase.getOrDefault(entry.phase().name(), Set.of()),
                            (Double)
                                    report.figures().getOrDefault(entry.phase().name() + POSTPONED_FIGURE, Double.NaN)))
                    .toList();
            report.summary().addAll(0, new PhaseAnalyzer(group, localNodeIds, poller, sampler).createTable(phases));
        }
    }

    private void requireAllGenerators() throws IOException {
        report.requireValid(group.reduceNumbers(1, Double::sum) == group.getSize(), "A generator has stopped");
    }

    void addFigure(String name, double value) {
        report.addFigure(name, value);
        printPreliminaryFigure(name + " " + value);
    }

    void requireThat(boolean condition, String failure) {
        report.requireThat(condition, failure);
    }

    /**
     * Reads the mailboxes back and checks them against the history, searching for one message in
     * {@code searchInterval}.
     */
    void verifyMailboxes(int searchInterval) throws IOException, InterruptedException {
        int mailboxInterval = Math.max(1, options.mailboxCheckInterval);
        report.figures().put(Report.CHECK_INTERVAL_FIGURE, mailboxInterval);
        System.out.printf(
                Locale.ROOT,
                "Checking %,d transactions over IMAP, in %s%n",
                history.listTransactions().size(),
                mailboxInterval == 1 ? "every mailbox" : "one mailbox in " + mailboxInterval);
        HistoryChecker.Result result = group.combineValues(
                MailboxVerifier.verifyHistory(monitor.cluster(), history, searchInterval),
                HistoryChecker.Result.class,
                HistoryChecker.Result::combineResults);
        requireAllGenerators();
        report.figures().put("check", result);
        requireThat(result.deliveryCount() > 0, "No message was delivered");
        report.failures().addAll(result.examples());
    }

    @Override
    public void close() {
        poller.close();
        if (sampler != null) {
            sampler.close();
        }
    }
}
