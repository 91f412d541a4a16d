package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the delivery latency of a sample of accepted messages by polling their mailbox over IMAP. It samples
 * mailboxes that are otherwise empty, and the messages carry no mark. Thread-safe.
 */
final class DeliveryProbe {

    /**
     * A node that is slow to serve IMAP says nothing about the delivery, so the probe also asks the next one after this
     * long.
     */
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(300);

    private static final double HEDGE_DELAY_GROWTH = 1.6;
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
        CountDownLatch visible = new CountDownLatch(1);
        AtomicLong lastPollNanos = new AtomicLong();
        List<Thread> pollers = new ArrayList<>();
        try {
            long waitNanos = 0;
            while (!visible.await(waitNanos, TimeUnit.NANOSECONDS)
                    && System.nanoTime() - acceptedNanos < TIMEOUT.toNanos()) {
                long hedgeDelayNanos =
                        (long) (MIN_HEDGE_DELAY.toNanos() * Math.pow(HEDGE_DELAY_GROWTH, pollers.size() - 1));
                waitNanos = pollers.isEmpty()
                        ? 0
                        : Math.min(
                                MIN_HEDGE_DELAY.toNanos(), lastPollNanos.get() + hedgeDelayNanos - System.nanoTime());
                if (waitNanos <= 0) {
                    int nodeNumber = mailbox + pollers.size();
                    lastPollNanos.set(System.nanoTime());
                    pollers.add(Thread.startVirtualThread(
                            () -> pollMailbox(nodeNumber, mailbox, acceptedNanos, lastPollNanos, visible)));
                }
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
        statistics.recordSince(LoadStatistics.Latency.DELIVERY, acceptedNanos);
        pollers.forEach(Thread::interrupt);
    }

    /** Polls until the message is visible or the thread is interrupted, and moves on from a node that fails. */
    private void pollMailbox(
            int firstNodeNumber, int mailbox, long acceptedNanos, AtomicLong lastPollNanos, CountDownLatch visible) {
        for (int nodeNumber = firstNodeNumber;
                visible.getCount() > 0 && !Thread.currentThread().isInterrupted();
                nodeNumber++) {
            try (ImapClient client = new ImapClient()) {
                client.connect(cluster.selectNode(nodeNumber).getImapAddress());
                client.logIn(cluster.formatAddress(mailbox), cluster.imapPassword());
                long pollNanos = System.nanoTime();
                while (client.listNonEmptyFolders().isEmpty()) {
                    pollNanos = Math.max(System.nanoTime(), pollNanos + computePollIntervalNanos(acceptedNanos));
                    lastPollNanos.set(pollNanos);
                    LockSupport.parkNanos(pollNanos - System.nanoTime());
                }
                visible.countDown();
            } catch (IOException unavailableOrInterrupted) {
                LockSupport.parkNanos(computePollIntervalNanos(acceptedNanos));
            }
        }
    }

    private static long computePollIntervalNanos(long acceptedNanos) {
        return (System.nanoTime() - acceptedNanos) / 5 + 2_000_000;
    }
}
