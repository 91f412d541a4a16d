package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the delivery latency of a sample of accepted messages by polling their mailbox over IMAP. It samples
 * mailboxes that are otherwise empty, and the messages carry no mark. Thread-safe.
 */
final class DeliveryProbe {

    /** A node that is slow to serve IMAP says nothing about the delivery, so the probe asks the next one. */
    private static final Duration MIN_NODE_TIMEOUT = Duration.ofMillis(300);

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final ClusterFile cluster;
    private final LoadStatistics statistics;
    private final AtomicLong nextSampleNanos = new AtomicLong(System.nanoTime());

    DeliveryProbe(ClusterFile cluster, LoadStatistics statistics) {
        this.cluster = cluster;
        this.statistics = statistics;
    }

    boolean claimSample(int samplesPerSecond) {
        long dueNanos = nextSampleNanos.get();
        long nowNanos = System.nanoTime();
        return nowNanos >= dueNanos
                && nextSampleNanos.compareAndSet(dueNanos, nowNanos + 1_000_000_000L / samplesPerSecond);
    }

    /** Blocks until {@code mailbox} holds a message. One that does not arrive counts with the age that it reached. */
    void measureDelivery(int mailbox, long acceptedNanos) {
        try {
            int nodeNumber = mailbox;
            while (!pollMailbox(cluster.selectNode(nodeNumber++), mailbox, acceptedNanos)) {
                sleepInProportionToAge(acceptedNanos);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
        statistics.recordSince(LoadStatistics.Latency.DELIVERY, acceptedNanos);
    }

    /** Returns false if {@code node} failed before the measurement ended. */
    private boolean pollMailbox(ClusterFile.Node node, int mailbox, long acceptedNanos) throws InterruptedException {
        try (ImapClient client = new ImapClient()) {
            client.connect(node.getImapAddress(), MIN_NODE_TIMEOUT.plusNanos((System.nanoTime() - acceptedNanos) / 2));
            client.logIn(cluster.formatAddress(mailbox), cluster.imapPassword());
            while (client.listNonEmptyFolders().isEmpty() && !hasExpired(acceptedNanos)) {
                sleepInProportionToAge(acceptedNanos);
            }
            return true;
        } catch (IOException unavailable) {
            return hasExpired(acceptedNanos);
        }
    }

    private static boolean hasExpired(long acceptedNanos) {
        return System.nanoTime() - acceptedNanos > TIMEOUT.toNanos();
    }

    private static void sleepInProportionToAge(long acceptedNanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos((System.nanoTime() - acceptedNanos) / 5).plusMillis(2));
    }
}
