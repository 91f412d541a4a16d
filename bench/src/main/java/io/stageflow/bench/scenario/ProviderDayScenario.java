package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.load.IdleSessions;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.load.ProviderWorkload;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.mix.InboundMix;
import io.stageflow.bench.mix.ReaderMailboxes;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Finds the highest rate of legitimate mail, with its readers, at which a cluster without one zone keeps its limits.
 */
final class ProviderDayScenario {
    /** Gives legitimate mail a mean of 75 KB. */
    private static final double SIZE_FACTOR = 2;

    private static final int IDLE_SESSIONS_PER_MESSAGE_RATE = 125;

    /** The default limit of connections on a small heap has room for these and the readers. */
    private static final int OPEN_IDLE_SESSIONS_PER_NODE = 1_000;

    /** The share of the mail that goes to the filled mailboxes, so that their readers find new messages. */
    private static final double READERS_MAIL_SHARE = 0.1;

    private static final double NOTIFICATIONS_PER_SECOND = 2;
    private static final double FILL_DELIVERIES_PER_NODE_SECOND = 8_000;
    private static final double FILL_MESSAGES_PER_NODE_SECOND = 400;
    private static final Duration FILL_STALL_TIMEOUT = Duration.ofMinutes(2);
    private static final double FIRST_RATE_PER_CORE = 10;
    private static final int MAX_STEP_COUNT = 10;
    private static final double RATE_TOLERANCE = 0.1;
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);
    private static final double MAX_DELAY_MILLIS = 5_000;

    /** {@code missedLimits} has the measured value of each limit that did not hold. */
    private record Step(
            double rate, Phase phase, LoadStatistics.Percentiles notifications, Map<String, Double> missedLimits) {}

    private final BenchRun run;
    private final Duration duration;
    private final Traffic traffic;
    private final List<Integer> zoneNodeIds;
    private final ClusterFile survivors;
    private final double survivingCores;
    private final ReaderMailboxes mailboxes;
    private final ProviderWorkload workload;
    private final IdleCost idleCost;

    /** The mailboxes of readers and idle sessions are the least used ones. */
    private final int firstIdleMailbox;

    private final int idleSessionCount;

    private ProviderDayScenario(BenchRun run, Duration duration) throws IOException {
        this.run = run;
        this.duration = duration;
        traffic = run.traffic.withMix(new InboundMix(run.options.seed, /* spamShare= */ 0, SIZE_FACTOR));
        zoneNodeIds = run.getLocalCluster().listNodeIdsOfLastZone();
        survivors = run.monitor.cluster().withoutNodes(zoneNodeIds);
        survivingCores = run.getAllottedCores()
                * survivors.nodes().size()
                / run.listNodeIds().size();
        idleSessionCount = OPEN_IDLE_SESSIONS_PER_NODE * survivors.nodes().size();
        idleCost = new IdleCost(run, survivors);
        int idleMailboxCount = Math.max(idleSessionCount, idleCost.sessionCount);
        int readerCount = run.options.readerMailboxCount;
        firstIdleMailbox = traffic.recipients().findRarelyUsedRange(idleMailboxCount + readerCount);
        if (run.group.getSize() > 1 || Double.isNaN(survivingCores) || readerCount < 1 || firstIdleMailbox < 0) {
            throw new IOException(
                    "provider-day needs one generator, --pin or --cgroup, and a positive --reader-mailboxes far below the number of mailboxes");
        }
        mailboxes = new ReaderMailboxes(firstIdleMailbox + idleMailboxCount, readerCount, run.options.seed);
        workload = new ProviderWorkload(mailboxes);
    }

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        ProviderDayScenario scenario = new ProviderDayScenario(run, duration);
        scenario.fillMailboxes();
        LocalCluster cluster = run.getLocalCluster();
        cluster.suspendNodes(scenario.zoneNodeIds);
        scenario.measureRate();
        cluster.killNodes(scenario.zoneNodeIds);
        for (int nodeId : scenario.zoneNodeIds) {
            cluster.restartNode(nodeId);
        }
        run.removeCpuLimits();
        run.monitor.waitUntilReady();
    }

    private void fillMailboxes() throws IOException, InterruptedException {
        int nodeCount = run.listNodeIds().size();
        try (LoadGenerator generator =
                run.createUncheckedGenerator(run.traffic.withMix(new InboundMix(run.options.seed, 0, 1)))) {
            generator.setRecipientSource(mailboxes);
            for (int stalledSeconds = 0; mailboxes.getMissingCount() > 0; ) {
                long missingCount = mailboxes.getMissingCount();
                generator.setRate(nodeCount
                        * Math.min(
                                FILL_MESSAGES_PER_NODE_SECOND,
                                FILL_DELIVERIES_PER_NODE_SECOND / Math.max(1, mailboxes.countRecipients())));
                run.observePhase("fill", Duration.ofSeconds(1), generator);
                stalledSeconds = mailboxes.getMissingCount() == missingCount ? stalledSeconds + 1 : 0;
                if (stalledSeconds > FILL_STALL_TIMEOUT.toSeconds()) {
                    throw new IOException(
                            "The cluster refuses the last deliveryCount=" + missingCount + " of the fill");
                }
            }
        }
        var _ = run.waitUntilDrained();
    }

    private void measureRate() throws IOException, InterruptedException {
        Step best = null;
        try (IdleSessions idle = new IdleSessions(survivors, firstIdleMailbox, idleSessionCount)) {
            double rate =
                    run.options.rates.isEmpty() ? FIRST_RATE_PER_CORE * survivingCores : run.options.rates.getFirst();
            var _ = runStep("warm_up", rate, run.options.warmUp, idle);
            run.limitCpu();
            double failedRate = Double.POSITIVE_INFINITY;
            // The steps start small from a rate that the user expects to be near the result.
            double factor = run.options.rates.isEmpty() ? 2 : 1 + RATE_TOLERANCE;
            for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount++) {
                Step step = runStep("provider_day", rate, duration, idle);
                System.out.printf(
                        Locale.ROOT, "Step of %.1f messages/s; missed limits: %s%n", rate, step.missedLimits());
                if (step.missedLimits().isEmpty()) {
                    best = step;
                } else {
                    failedRate = rate;
                }
                if (best != null && failedRate <= Math.nextUp(best.rate()) * (1 + RATE_TOLERANCE)) {
                    break;
                }
                rate = best == null ? rate / factor : Math.min(factor * rate, Math.sqrt(best.rate() * failedRate));
                factor = stepCount == 0 ? factor : Math.min(2, factor * factor);
            }
            run.requireThat(idle.getFailureCount() == 0, "sessionCount=" + idle.getFailureCount() + " in IDLE failed");
        }
        double coresPerIdleSession = idleCost.measureCoresPerSession(firstIdleMailbox);
        run.requireThat(best != null, "No rate kept the limits of provider-day");
        if (best != null) {
            reportStep(best, coresPerIdleSession);
        }
    }

    private void reportStep(Step step, double coresPerIdleSession) {
        run.reportPhase(step.phase());
        run.report.figures().put("provider_day.idle_notification", step.notifications());
        double acceptedRate = step.phase().getTotal().getRate(Counter.ACCEPTED);
        double unopenedCount = Math.max(0, IDLE_SESSIONS_PER_MESSAGE_RATE * acceptedRate - idleSessionCount);
        run.addFigure("provider_day_per_core", acceptedRate / (survivingCores + unopenedCount * coresPerIdleSession));
    }

    private Step runStep(String name, double rate, Duration stepDuration, IdleSessions idle)
            throws IOException, InterruptedException {
        Phase phase;
        LoadGenerator zipfMail = avoidZone(run.createGenerator(traffic, Long.MAX_VALUE));
        try (zipfMail;
                LoadGenerator readersMail = avoidZone(run.createUncheckedGenerator(traffic));
                LoadGenerator idleMail = avoidZone(run.createGenerator(traffic, Long.MAX_VALUE))) {
            zipfMail.setReaders(workload, rate);
            zipfMail.enableDeliverySampling(survivors.nodes().size());
            zipfMail.setRate((1 - READERS_MAIL_SHARE) * rate);
            readersMail.setRecipientSource(number -> new int[] {mailboxes.drawMailbox(new SplittableRandom(number))});
            readersMail.setRate(READERS_MAIL_SHARE * rate);
            idleMail.setRecipientSource(idle);
            idleMail.setRate(NOTIFICATIONS_PER_SECOND);
            run.observePhase("settling", SETTLING_DURATION, zipfMail, readersMail);
            phase = run.observePhase(name, stepDuration, zipfMail, readersMail);
        }
        // The last notifications get all of their time.
        Thread.sleep((long) MAX_DELAY_MILLIS);
        LoadStatistics.Percentiles notifications = idle.takeLatencies();
        LoadStatistics.Interval total = phase.getTotal();
        Map<String, Double> missed = new LinkedHashMap<>();
        checkLimit(
                missed,
                "acknowledgmentMillis",
                total.getLatency(Latency.ACKNOWLEDGMENT).p99Millis(),
                1_000);
        checkLimit(
                missed,
                "imapCommandMillis",
                total.getLatency(Latency.IMAP_COMMAND).p99Millis(),
                200);
        checkLimit(missed, "notificationMillis", notifications.p99Millis(), MAX_DELAY_MILLIS);
        checkLimit(
                missed,
                "deliveryMillis",
                phase.selectDeliveries(zipfMail.getStatistics().listDeliverySamples())
                        .getLatency(Latency.DELIVERY)
                        .p99Millis(),
                MAX_DELAY_MILLIS);
        checkLimit(
                missed,
                "refusedShare",
                1 - total.getRatio(Counter.FIRST_ATTEMPTS_ACCEPTED, Counter.FIRST_ATTEMPTS),
                0.01);
        checkLimit(missed, "failedSessions", (double) total.getCount(Counter.FAILED_SESSIONS), 0);
        // A rate that only postpones the index is not sustained.
        checkLimit(missed, "unindexedSeconds", phase.points().getLast().oldestUnindexedSeconds(), 15);
        return new Step(rate, phase, notifications, missed);
    }

    private static void checkLimit(Map<String, Double> missedLimits, String name, double value, double limit) {
        if (value > limit) {
            missedLimits.put(name, value);
        }
    }

    private LoadGenerator avoidZone(LoadGenerator generator) {
        generator.setFaultyNodes(zoneNodeIds);
        generator.setUnreachableNodes(zoneNodeIds);
        return generator;
    }
}
