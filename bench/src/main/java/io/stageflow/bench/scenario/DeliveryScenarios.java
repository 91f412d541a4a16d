package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.mix.CorpusMix;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Scenarios that check the promises at a moderate load, with and without killed nodes. */
final class DeliveryScenarios {
    private static final double RATE_PER_NODE = 40;
    private static final int SEARCH_INTERVAL = 10;
    private static final int SYNTHETIC_MESSAGE_COUNT = 1_000;
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_STALLED_INTERVAL_COUNT = 120;

    private DeliveryScenarios() {}

    /** Sends mail with live progress, and reads it back. */
    static void runDemo(BenchRun run, Duration duration) throws IOException, InterruptedException {
        try (LoadGenerator generator = run.startLoad(getRate(run))) {
            observeProgress(run, "sending", generator, duration);
        }
        run.getMonitor().waitUntilDrained();
        run.verifyMailboxes(SEARCH_INTERVAL);
    }

    /** Sends each message of the corpus once, in about {@code duration}, then reads and searches for every one. */
    static void runRoundTrip(BenchRun run, Duration duration) throws IOException, InterruptedException {
        int messageCount =
                run.getMix() instanceof CorpusMix corpus ? corpus.getMessageCount() : SYNTHETIC_MESSAGE_COUNT;
        try (LoadGenerator generator = run.startLoad(messageCount * 1e3 / duration.toMillis(), messageCount)) {
            int stalledCount = 0;
            while (generator.getCompletedCount() < messageCount && stalledCount < MAX_STALLED_INTERVAL_COUNT) {
                stalledCount =
                        run.observeLoad("sending", generator, PROGRESS_INTERVAL).getCount(Counter.ACCEPTED) == 0
                                ? stalledCount + 1
                                : 0;
            }
            run.addFigure("accepted_messages", (double) generator.getCompletedCount());
            run.requireThat(
                    generator.getCompletedCount() == messageCount,
                    "The cluster stopped accepting before messageCount=" + messageCount);
        }
        run.getMonitor().waitUntilDrained();
        run.verifyMailboxes(1);
    }

    /** Kills every node under load, and starts the cluster again on the same directories. */
    static void runKillAll(BenchRun run, Duration duration) throws IOException, InterruptedException {
        LocalCluster cluster = run.getLocalCluster();
        try (LoadGenerator generator = run.startLoad(getRate(run))) {
            observeProgress(run, "before kill", generator, duration.dividedBy(2));
            cluster.killNodes(run.listNodeIds());
            long killNanos = System.nanoTime();
            cluster.startNodes();
            run.addFigure("restart_seconds", (System.nanoTime() - killNanos) / 1e9);
            observeProgress(run, "after restart", generator, duration.dividedBy(2));
        }
        run.getMonitor().waitUntilDrained();
        run.verifyMailboxes(SEARCH_INTERVAL);
    }

    /** Kills one node under load. The others must keep accepting, and deliver all mail while it stays down. */
    static void runKillOne(BenchRun run, Duration duration) throws IOException, InterruptedException {
        LocalCluster cluster = run.getLocalCluster();
        int nodeId = run.listNodeIds().getFirst();
        try (LoadGenerator generator = run.startLoad(getRate(run))) {
            observeProgress(run, "before kill", generator, duration.dividedBy(2));
            cluster.killNodes(List.of(nodeId));
            observeProgress(run, "one node down", generator, duration.dividedBy(2));
        }
        run.getMonitor().waitUntilZero(run.listNodeIds().size() - 1, List.of(ClusterMonitor.UNDELIVERED));
        run.verifyMailboxes(SEARCH_INTERVAL);
        cluster.restartNode(nodeId);
        run.getMonitor().waitUntilDrained();
        run.verifyMailboxes(SEARCH_INTERVAL);
    }

    /** Prints progress until mail has been accepted in as many intervals as {@code duration} has. */
    private static void observeProgress(BenchRun run, String phase, LoadGenerator generator, Duration duration)
            throws InterruptedException {
        generator.getStatistics().takeInterval();
        long remainingCount = Math.max(1, duration.dividedBy(PROGRESS_INTERVAL));
        int stalledCount = 0;
        while (remainingCount > 0 && stalledCount < MAX_STALLED_INTERVAL_COUNT) {
            Interval interval = run.observeLoad(phase, generator, PROGRESS_INTERVAL);
            if (interval.getCount(Counter.ACCEPTED) > 0) {
                remainingCount--;
            } else {
                stalledCount++;
            }
        }
        run.addFigure(phase.replace(' ', '_') + "_seconds_without_acceptance", stalledCount);
        run.requireThat(remainingCount == 0, "The cluster stopped accepting mail in phase=" + phase);
    }

    private static double getRate(BenchRun run) {
        return RATE_PER_NODE * run.listNodeIds().size();
    }
}
