package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Latency;
import java.io.IOException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Open-loop IMAP sessions of a {@link ReaderWorkload}. Thread-safe. */
final class MailReaders implements AutoCloseable {
    private static final int MAX_SESSION_COUNT = 2_000;
    private static final Duration TICK_INTERVAL = Duration.ofMillis(10);
    /** A failed session counts as a command that timed out, so that refusing readers cannot improve the latency. */
    private static final Duration FAILED_SESSION_LATENCY = Duration.ofSeconds(30);

    private final LoadGenerator generator;
    private final Semaphore sessionPermits = new Semaphore(MAX_SESSION_COUNT);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread scheduler;
    private volatile ReaderWorkload workload = new RecentMailWorkload();
    private volatile double messagesPerSecond;

    MailReaders(LoadGenerator generator, SplittableRandom random) {
        this.generator = generator;
        this.scheduler = Thread.startVirtualThread(() -> scheduleSessions(random));
    }

    void setMessageRate(double messagesPerSecond) {
        this.messagesPerSecond = messagesPerSecond;
    }

    /** Call it before the rate is set. */
    void setWorkload(ReaderWorkload workload) {
        this.workload = workload;
    }

    void recordDelivery(int mailbox) {
        workload.recordDelivery(mailbox);
    }

    @Override
    public void close() throws InterruptedException {
        scheduler.interrupt();
        scheduler.join();
        threads.shutdownNow();
        threads.close();
    }

    private void scheduleSessions(SplittableRandom random) {
        double dueCount = 0;
        for (long previousNanos = System.nanoTime(); !Thread.currentThread().isInterrupted(); ) {
            LockSupport.parkNanos(TICK_INTERVAL.toNanos());
            long nowNanos = System.nanoTime();
            dueCount +=
                    messagesPerSecond * workload.getSessionsPerMessage() * (double) (nowNanos - previousNanos) / 1e9;
            previousNanos = nowNanos;
            for (; dueCount > 0; dueCount -= random.nextExponential()) {
                startSession(workload.drawMailbox(random), random.split());
            }
        }
    }

    private void startSession(int mailbox, SplittableRandom random) {
        ClusterFile.Node node = generator.selectImapNode(random);
        boolean wasHealthy = generator.isHealthy(node.id());
        BooleanSupplier isHealthy = () -> wasHealthy && generator.isHealthy(node.id());
        LoadStatistics statistics = generator.getStatistics();
        if (!sessionPermits.tryAcquire()) {
            recordFailure(wasHealthy);
            return;
        }
        threads.execute(() -> {
            try (ImapClient client = new ImapClient(generator.imapLoops)) {
                // A server may delay its greeting, so the first command includes the time since the connect.
                AtomicLong earliestStartNanos = new AtomicLong(System.nanoTime());
                client.connect(node.getImapAddress(), /* usesTls= */ true);
                client.setCompletionListener(commandStartNanos -> {
                    long startNanos = Math.min(commandStartNanos, earliestStartNanos.getAndSet(Long.MAX_VALUE));
                    if (isHealthy.getAsBoolean()) {
                        statistics.recordSince(Latency.IMAP_COMMAND, startNanos);
                    }
                });
                readMailbox(client, mailbox, random);
                statistics.addCount(Counter.SESSIONS, 1);
            } catch (IOException failure) {
                recordFailure(isHealthy.getAsBoolean());
            } finally {
                sessionPermits.release();
            }
        });
    }

    private void recordFailure(boolean isNodeHealthy) {
        if (isNodeHealthy) {
            generator.getStatistics().addCount(Counter.FAILED_SESSIONS, 1);
            generator
                    .getStatistics()
                    .recordSince(Latency.IMAP_COMMAND, System.nanoTime() - FAILED_SESSION_LATENCY.toNanos());
        }
    }

    private void readMailbox(ImapClient client, int mailbox, SplittableRandom random) throws IOException {
        client.logIn(generator.cluster.formatAddress(mailbox), generator.cluster.imapPassword());
        workload.readMailbox(client, mailbox, random);
        client.runCommand("LOGOUT");
    }
}
