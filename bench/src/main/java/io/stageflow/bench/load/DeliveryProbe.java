package io.stageflow.bench.load;

import io.netty.channel.EventLoopGroup;
import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Measures the delivery latency of one accepted message by polling its mailbox over IMAP. The message carries no mark.
 * Thread-safe.
 */
final class DeliveryProbe {
    /**
     * A node that is slow to serve IMAP says nothing about the delivery, so the probe also asks the next one after this
     * long.
     */
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(300);

    private static final double HEDGE_DELAY_GROWTH = 1.6;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    /** A sampled mailbox is rarely used, so the message is among its newest. That bounds the cost of a poll. */
    private static final int MAX_FETCHED_COUNT = 16;

    private final ClusterFile cluster;
    private final EventLoopGroup loops;
    private final int mailbox;
    private final String messageId;
    private final long acceptedNanos = System.nanoTime();
    private final long acceptedEpochMillis = System.currentTimeMillis();
    private final CountDownLatch visible = new CountDownLatch(1);
    private final AtomicLong visibleNanos = new AtomicLong(Long.MAX_VALUE);
    private volatile long lastPollNanos;
    private volatile String lastPollResult = "none";

    /** Call it when the message gets its 250. */
    DeliveryProbe(ClusterFile cluster, EventLoopGroup loops, int mailbox, String messageId) {
        this.loops = loops;
        this.cluster = cluster;
        this.mailbox = mailbox;
        this.messageId = messageId;
    }

    /** Blocks until the mailbox holds the message. One that does not arrive counts with the age that it reached. */
    LoadStatistics.DeliverySample measureDelivery() {
        List<Thread> pollers = new ArrayList<>();
        try {
            long waitNanos = 0;
            while (!visible.await(waitNanos, TimeUnit.NANOSECONDS)
                    && System.nanoTime() - acceptedNanos < TIMEOUT.toNanos()) {
                long hedgeDelayNanos =
                        (long) (MIN_HEDGE_DELAY.toNanos() * Math.pow(HEDGE_DELAY_GROWTH, pollers.size() - 1));
                waitNanos = pollers.isEmpty()
                        ? 0
                        : Math.min(MIN_HEDGE_DELAY.toNanos(), lastPollNanos + hedgeDelayNanos - System.nanoTime());
                if (waitNanos <= 0) {
                    int nodeNumber = mailbox + pollers.size();
                    lastPollNanos = System.nanoTime();
                    pollers.add(Thread.startVirtualThread(() -> pollMailbox(nodeNumber)));
                }
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
        long latencyNanos = Math.min(visibleNanos.get(), System.nanoTime()) - acceptedNanos;
        pollers.forEach(Thread::interrupt);
        return new LoadStatistics.DeliverySample(acceptedEpochMillis, latencyNanos / 1_000);
    }

    /** Returns null if the message was seen, and otherwise the result of the last poll. */
    @Nullable
    String describeTimeout() {
        return visible.getCount() == 0 ? null : lastPollResult;
    }

    /** Polls until the message is visible or the thread is interrupted, and moves on from a node that fails. */
    private void pollMailbox(int firstNodeNumber) {
        for (int nodeNumber = firstNodeNumber;
                visible.getCount() > 0 && !Thread.currentThread().isInterrupted();
                nodeNumber++) {
            try (ImapClient client = new ImapClient(loops)) {
                client.connect(cluster.selectNode(nodeNumber).getImapAddress());
                client.logIn(cluster.formatAddress(mailbox), cluster.imapPassword());
                long pollNanos = System.nanoTime();
                Map<String, Integer> checkedCountsByFolder = new HashMap<>();
                while (!findMessage(client, checkedCountsByFolder)) {
                    lastPollResult = "absent";
                    pollNanos = Math.max(System.nanoTime(), pollNanos + computePollIntervalNanos());
                    lastPollNanos = pollNanos;
                    LockSupport.parkNanos(pollNanos - System.nanoTime());
                }
                visible.countDown();
            } catch (IOException unavailableOrInterrupted) {
                if (!Thread.currentThread().isInterrupted()) {
                    lastPollResult = unavailableOrInterrupted.toString();
                }
                LockSupport.parkNanos(computePollIntervalNanos());
            }
        }
    }

    /** Returns whether the mailbox holds the message, and if so lowers {@code visibleNanos}. */
    private boolean findMessage(ImapClient client, Map<String, Integer> checkedCountsByFolder) throws IOException {
        for (String folder : client.listNonEmptyFolders()) {
            int messageCount = client.selectFolder(folder);
            long selectedNanos = System.nanoTime();
            int checkedCount =
                    Math.max(checkedCountsByFolder.getOrDefault(folder, 0), messageCount - MAX_FETCHED_COUNT);
            if (messageCount > checkedCount
                    && client.fetchMessageIds(checkedCount + 1, messageCount).contains(messageId)) {
                visibleNanos.accumulateAndGet(selectedNanos, Math::min);
                return true;
            }
            checkedCountsByFolder.put(folder, messageCount);
        }
        return false;
    }

    private long computePollIntervalNanos() {
        return (System.nanoTime() - acceptedNanos) / 4 + 100_000_000;
    }
}
