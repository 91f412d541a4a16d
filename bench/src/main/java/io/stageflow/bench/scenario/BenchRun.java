package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.history.History;
import io.stageflow.bench.history.HistoryChecker;
import io.stageflow.bench.history.MailboxVerifier;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.mix.MessageMix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a scenario works with: the cluster, the traffic, the history, and the figures and broken promises so far. */
public final class BenchRun {
    private final @Nullable LocalCluster localCluster;
    private final ClusterMonitor monitor;
    private final MessageMix mix;
    private final long seed;
    private final History history = new History(System.currentTimeMillis());
    private final Map<String, Object> figures = new LinkedHashMap<>();
    private final List<String> failures = new ArrayList<>();

    /** {@code localCluster} is null when the benchmark did not start the cluster. */
    public BenchRun(@Nullable LocalCluster localCluster, ClusterMonitor monitor, MessageMix mix, long seed) {
        this.localCluster = localCluster;
        this.monitor = monitor;
        this.mix = mix;
        this.seed = seed;
    }

    public Map<String, Object> getFigures() {
        return figures;
    }

    public List<String> getFailures() {
        return failures;
    }

    LocalCluster getLocalCluster() throws IOException {
        if (localCluster == null) {
            throw new IOException("This scenario injects faults, so it starts its own cluster: omit --cluster");
        }
        return localCluster;
    }

    ClusterMonitor getMonitor() {
        return monitor;
    }

    MessageMix getMix() {
        return mix;
    }

    List<Integer> listNodeIds() {
        return monitor.cluster().nodes().stream().map(ClusterFile.Node::id).toList();
    }

    LoadGenerator startLoad(double messagesPerSecond) {
        return startLoad(messagesPerSecond, Long.MAX_VALUE);
    }

    LoadGenerator startLoad(double messagesPerSecond, long messageCount) {
        LoadGenerator generator = new LoadGenerator(monitor.cluster(), mix, history, seed, messageCount);
        generator.setRate(messagesPerSecond);
        return generator;
    }

    /**
     * Lets the load run for {@code duration}, and prints and returns what the senders measured since the last interval.
     */
    Interval observeLoad(String phase, LoadGenerator generator, Duration duration) throws InterruptedException {
        Thread.sleep(duration);
        Interval interval = generator.getStatistics().takeInterval();
        ClusterMonitor.Sample sample = monitor.takeSample();
        System.out.printf(
                Locale.ROOT,
                "%-14s offered %6.0f/s  accepted %6.0f/s  deferred %6.0f/s  ack p99 %6.1f ms  undelivered %5.0f  unindexed %6.0f%n",
                phase,
                interval.getRate(Counter.OFFERED),
                interval.getRate(Counter.ACCEPTED),
                interval.getRate(Counter.REFUSED) + interval.getRate(Counter.UNANSWERED),
                interval.getLatency(Latency.ACKNOWLEDGMENT).p99Millis(),
                sample.sumMetric(ClusterMonitor.UNDELIVERED),
                sample.sumMetric(ClusterMonitor.INDEX_BACKLOG));
        return interval;
    }

    void addFigure(String name, double value) {
        figures.put(name, Math.round(value * 100) / 100.0);
    }

    void addLatencies(String prefix, Interval interval) {
        for (Latency latency : Latency.values()) {
            if (interval.getLatency(latency).count() > 0) {
                figures.put(prefix + "_" + latency.name().toLowerCase(Locale.ROOT), interval.getLatency(latency));
            }
        }
    }

    void requireThat(boolean condition, String failure) {
        if (!condition) {
            failures.add(failure);
        }
    }

    /**
     * Reads all mailboxes back and checks them against the history, searching for one message in
     * {@code searchInterval}.
     */
    HistoryChecker.Result verifyMailboxes(int searchInterval) throws IOException, InterruptedException {
        System.out.printf(
                Locale.ROOT,
                "Checking %,d transactions over IMAP%n",
                history.listTransactions().size());
        HistoryChecker.Result result = MailboxVerifier.verifyHistory(monitor.cluster(), history, searchInterval);
        figures.put("verified_deliveries", result.deliveryCount());
        figures.put("verified_searches", result.searchCount());
        figures.put("landed_without_reply", result.landedWithoutReplyCount());
        figures.put("violations", result.violations());
        requireThat(result.deliveryCount() > 0, "No message was delivered");
        failures.addAll(result.examples());
        return result;
    }
}
