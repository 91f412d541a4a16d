package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.NodeFaults;
import io.stageflow.bench.history.ConcurrentReaders;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.mix.CorpusMix;
import io.stageflow.bench.mix.MailboxSweep;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;

/** Scenarios that check the promises while nodes fail. */
final class DeliveryScenarios {
    private static final int SYNTHETIC_MESSAGE_COUNT = 1_000;
    private static final Duration ONE_SECOND = Duration.ofSeconds(1);
    private static final int MAX_STALLED_SECONDS = 120;
    private static final double FAILOVER_LOAD_FACTOR = 0.8;
    private static final int MAX_FAILOVER_COUNT = 5;

    private DeliveryScenarios() {}

    static void runDemo(BenchRun run, Duration duration) throws IOException, InterruptedException {
        try (LoadGenerator generator = run.startLoad(run.traffic, run.getModerateRate())) {
            observeProgress(run, "sending", generator, duration);
        }
    }

    /** Sends each message of the corpus once, in about {@code duration}. */
    static void runRoundTrip(BenchRun run, Duration duration) throws IOException, InterruptedException {
        int messageCount =
                run.traffic.mix() instanceof CorpusMix corpus ? corpus.getMessageCount() : SYNTHETIC_MESSAGE_COUNT;
        try (LoadGenerator generator = run.createGenerator(run.traffic, messageCount)) {
            generator.setRate(messageCount * 1e3 / duration.toMillis());
            int stalledSeconds = 0;
            while (generator.getCompletedCount() < messageCount && stalledSeconds < MAX_STALLED_SECONDS) {
                stalledSeconds = observeAcceptance(run, "sending", generator) ? 0 : stalledSeconds + 1;
            }
            run.report.figures().put("accepted_messages", generator.getCompletedCount());
            run.requireThat(
                    generator.getCompletedCount() == messageCount,
                    "The cluster stopped accepting before messageCount=" + messageCount);
        }
    }

    /** Sends one message to each mailbox of this generator's range, within {@code timeout}. */
    static void runSweep(BenchRun run, Duration timeout) throws IOException, InterruptedException {
        LoadOptions options = run.options;
        if (options.generatorIndex < 0
                || options.generatorIndex >= options.generatorCount
                || options.recipientsPerMessage < 1) {
            throw new IOException(
                    "sweep needs 0 <= --generator < --generator-count and a positive --recipients-per-message");
        }
        long mailboxCount = run.monitor.cluster().mailboxCount();
        int firstMailbox = (int) (mailboxCount * options.generatorIndex / options.generatorCount);
        int rangeLength = (int) (mailboxCount * (options.generatorIndex + 1) / options.generatorCount) - firstMailbox;
        MailboxSweep sweep = new MailboxSweep(firstMailbox, firstMailbox + rangeLength, options.recipientsPerMessage);
        run.waitUntilStartTime();
        try (LoadGenerator generator = run.createGenerator(run.traffic, Long.MAX_VALUE)) {
            generator.setRecipientSource(sweep);
            generator.enableDeliverySampling(Objects.requireNonNullElse(options.samplesPerSecond, 1));
            generator.setRate(run.getModerateRate());
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            BenchRun.Activity waitUntilAccepted = () -> {
                while (sweep.getAcceptedCount() < rangeLength && System.nanoTime() < deadlineNanos) {
                    Thread.sleep(100);
                }
            };
            run.reportPhase(run.observePhase("sweep", waitUntilAccepted, generator));
        }
        run.report.figures().put("accepted_mailboxes", sweep.getAcceptedCount());
        run.requireThat(
                sweep.getAcceptedCount() == rangeLength,
                "The sweep of mailboxCount=" + rangeLength + " did not end within duration=" + timeout);
    }

    /** Kills every node under load, and starts the cluster again on the same directories. */
    static void runKillAll(BenchRun run, Duration duration) throws IOException, InterruptedException {
        try (LoadGenerator generator = run.startLoad(run.traffic, run.getModerateRate())) {
            observeProgress(run, "before_kill", generator, duration.dividedBy(2));
            run.getLocalCluster().killNodes(run.listNodeIds());
            run.addFigure(
                    "restart_seconds",
                    run.observePhase("restart", run.getLocalCluster()::startNodes, generator)
                            .getTotal()
                            .seconds());
            observeProgress(run, "after_restart", generator, duration.dividedBy(2));
        }
    }

    /** Kills one node under load. The others must keep accepting, and deliver all mail while it stays down. */
    static void runKillOne(BenchRun run, Duration duration) throws IOException, InterruptedException {
        int nodeId = run.listNodeIds().getFirst();
        try (LoadGenerator generator = run.startLoad(run.traffic, run.getModerateRate())) {
            observeProgress(run, "before_kill", generator, duration.dividedBy(2));
            run.getLocalCluster().killNodes(List.of(nodeId));
            observeProgress(run, "one_node_down", generator, duration.dividedBy(2));
        }
        run.monitor.waitUntilZero(run.listNodeIds().size() - 1, List.of(ClusterMonitor.UNDELIVERED));
        run.verifyMailboxes(Scenario.KILL_ONE.searchInterval);
        run.getLocalCluster().restartNode(nodeId);
    }

    static void runFailover(BenchRun run, Duration outage) throws IOException, InterruptedException {
        PeakSearch.Measurement peak = PeakScenario.measureFirstPeak(run);
        try (LoadGenerator generator = run.startLoad(run.traffic, FAILOVER_LOAD_FACTOR * peak.messagesPerSecond())) {
            run.reportPhase(run.observePhase("fault_free", outage, generator));
            for (int nodeId :
                    run.listNodeIds().stream().limit(MAX_FAILOVER_COUNT).toList()) {
                run.reportPhase(observeFault(run, generator, NodeFaults.Kind.KILL, nodeId, outage));
            }
        }
    }

    /** Kills the last node and declares it lost. The cost of the repair is relative to the phase before it. */
    static void runRepair(BenchRun run, Duration outage) throws IOException, InterruptedException {
        int nodeId = run.listNodeIds().getLast();
        try (LoadGenerator generator = run.startLoad(
                run.traffic,
                FAILOVER_LOAD_FACTOR * PeakScenario.measureFirstPeak(run).messagesPerSecond())) {
            run.reportPhase(run.observePhase("fault_free", outage.dividedBy(2), generator));
            generator.setFaultyNodes(List.of(nodeId));
            run.getLocalCluster().killNodes(List.of(nodeId));
            run.reportPhase(run.observePhase("takeover", outage.dividedBy(2), generator));
            Phase down = run.reportPhase(run.observePhase("one_node_down", outage, generator));
            double startBytes = sumCopiedBytes(run);
            Phase repair = run.reportPhase(run.observePhase(
                    "repair",
                    () -> {
                        run.getLocalCluster().declareLost(nodeId);
                        run.monitor.waitUntilZero(
                                run.listNodeIds().size() - 1, List.of("membership_unsettled_copysets"));
                    },
                    generator));
            run.addFigure("repair.seconds", repair.getTotal().seconds());
            run.addFigure(
                    "repair.megabytes_per_second",
                    (sumCopiedBytes(run) - startBytes) / 1e6 / repair.getTotal().seconds());
            run.addFigure("repair.goodput_cost", 1 - computeDeliveredShare(repair) / computeDeliveredShare(down));
        }
    }

    /** Leaves out the messages for the killed node, whose share varies between phases. */
    private static double computeDeliveredShare(Phase phase) {
        LoadStatistics.Interval total = phase.getTotal();
        double killedNodeRate = total.getRate(Counter.UNANSWERED) - total.getRate(Counter.HEALTHY_UNANSWERED);
        return phase.getGoodput() / (total.getRate(Counter.OFFERED) - killedNodeRate);
    }

    private static double sumCopiedBytes(BenchRun run) {
        ClusterMonitor.Sample sample = run.monitor.takeSample();
        return sample.sumMetric("log_repaired_bytes") + sample.sumMetric("raft_state_sent_bytes");
    }

    /** Applies each kind of fault to a random node, with concurrent IMAP readers. */
    static void runFaults(BenchRun run, Duration outage) throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(run.options.seed);
        ConcurrentReaders readers = new ConcurrentReaders(run.monitor.cluster(), run.history, run.traffic.recipients());
        try (readers;
                LoadGenerator generator = run.startLoad(run.traffic, run.getModerateRate())) {
            observeProgress(run, "fault_free", generator, outage);
            for (int cycle = 0; cycle < run.options.cycleCount; cycle++) {
                for (NodeFaults.Kind kind : NodeFaults.Kind.values()) {
                    observeFault(
                            run,
                            generator,
                            kind,
                            Math.floorMod(random.nextInt(), run.listNodeIds().size()),
                            outage);
                }
            }
            observeProgress(run, "fault_free", generator, outage);
        }
        run.report.figures().put("concurrent_reads", readers.getReadCount());
        run.requireThat(readers.getReadCount() > 0, "No concurrent IMAP read succeeded");
        run.report.failures().addAll(readers.listViolations());
    }

    /** The phase lasts until the node has caught up, because the promises allow one failed member per copyset. */
    private static Phase observeFault(
            BenchRun run, LoadGenerator generator, NodeFaults.Kind kind, int nodeId, Duration outage)
            throws IOException, InterruptedException {
        NodeFaults faults = run.createFaults();
        generator.setFaultyNodes(List.of(nodeId));
        return run.observePhase(
                kind.name().toLowerCase(Locale.ROOT) + "_" + nodeId,
                () -> {
                    faults.injectFault(kind, nodeId, outage);
                    run.group.awaitMembers();
                    run.monitor.waitUntilRepaired();
                },
                generator);
    }

    /** Observes the load until mail has been accepted in as many seconds as {@code duration} has. */
    private static void observeProgress(BenchRun run, String phase, LoadGenerator generator, Duration duration)
            throws IOException, InterruptedException {
        long remainingSeconds = Math.max(1, duration.toSeconds());
        int stalledSeconds = 0;
        while (remainingSeconds > 0 && stalledSeconds < MAX_STALLED_SECONDS) {
            if (observeAcceptance(run, phase, generator)) {
                remainingSeconds--;
            } else {
                stalledSeconds++;
            }
        }
        run.requireThat(remainingSeconds == 0, "The cluster stopped accepting mail in phase=" + phase);
    }

    private static boolean observeAcceptance(BenchRun run, String phase, LoadGenerator generator)
            throws IOException, InterruptedException {
        return run.observePhase(phase, ONE_SECOND, generator).getTotal().getCount(Counter.ACCEPTED) > 0;
    }
}
