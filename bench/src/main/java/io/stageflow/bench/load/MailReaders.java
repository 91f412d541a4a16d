package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.mix.TextGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Open-loop IMAP sessions of people who have recently received legitimate mail. Thread-safe. */
final class MailReaders implements AutoCloseable {
    private static final int MESSAGES_PER_SESSION = 20;
    private static final int SESSIONS_PER_SEARCH = 10;
    /** A client shows one page of its message list. */
    private static final int MAX_ENVELOPE_COUNT = 25;

    private static final int RECENT_MAILBOX_COUNT = 16_384;
    private static final int MAX_SESSION_COUNT = 2_000;
    private static final Duration TICK_INTERVAL = Duration.ofMillis(10);
    /** A failed session counts as a command that timed out, so that refusing readers cannot improve the latency. */
    private static final Duration FAILED_SESSION_LATENCY = Duration.ofSeconds(30);

    private final LoadGenerator generator;
    private final AtomicIntegerArray recentMailboxes = new AtomicIntegerArray(RECENT_MAILBOX_COUNT);
    private final AtomicLong deliveryCount = new AtomicLong();
    private final Map<Integer, Integer> seenCountsByMailbox = new ConcurrentHashMap<>();
    private final Semaphore sessionPermits = new Semaphore(MAX_SESSION_COUNT);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread scheduler;
    private volatile double sessionsPerSecond;

    MailReaders(LoadGenerator generator, SplittableRandom random) {
        this.generator = generator;
        this.scheduler = Thread.startVirtualThread(() -> scheduleSessions(random));
    }

    void setMessageRate(double messagesPerSecond) {
        sessionsPerSecond = messagesPerSecond / MESSAGES_PER_SESSION;
    }

    void recordDelivery(int mailbox) {
        recentMailboxes.set((int) (deliveryCount.getAndIncrement() % RECENT_MAILBOX_COUNT), mailbox);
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
            int mailboxCount = (int) Math.min(RECENT_MAILBOX_COUNT, deliveryCount.get());
            dueCount += mailboxCount == 0 ? 0 : sessionsPerSecond * (double) (nowNanos - previousNanos) / 1e9;
            previousNanos = nowNanos;
            for (; dueCount > 0; dueCount -= random.nextExponential()) {
                startSession(recentMailboxes.get(random.nextInt(mailboxCount)), random.split());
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
        int messageCount = client.selectFolder("INBOX");
        int seenCount = Objects.requireNonNullElse(seenCountsByMailbox.put(mailbox, messageCount), 0);
        if (messageCount > seenCount) {
            client.runCommand("FETCH " + (Math.max(seenCount, messageCount - MAX_ENVELOPE_COUNT) + 1) + ":"
                    + messageCount + " (UID FLAGS ENVELOPE)");
        }
        if (messageCount > 0) {
            client.runCommand("FETCH " + messageCount + " BODY.PEEK[]");
            client.runCommand("STORE " + messageCount + " +FLAGS (\\Seen)");
        }
        if (random.nextInt(SESSIONS_PER_SEARCH) == 0) {
            client.runCommand("UID SEARCH TEXT " + TextGenerator.drawSearchWord(random));
        }
        client.runCommand("LOGOUT");
    }
}
