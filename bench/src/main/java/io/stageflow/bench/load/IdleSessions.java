package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.mix.RecipientSource;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;

/**
 * Sessions in IDLE on consecutive mailboxes. As a source of recipients it names each mailbox in turn, and measures the
 * time from a message's 250 until its session reports it. Thread-safe.
 */
public final class IdleSessions implements RecipientSource, AutoCloseable {
    private static final int MAX_CONCURRENT_LOGIN_COUNT = 32;

    private final ClusterFile cluster;
    private final int firstMailbox;
    private final int sessionCount;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicInteger drawCount = new AtomicInteger();
    private final AtomicInteger failureCount = new AtomicInteger();
    private final Map<Integer, Long> acceptedNanosByMailbox = new ConcurrentHashMap<>();
    private final Map<Integer, Long> notifiedNanosByMailbox = new ConcurrentHashMap<>();

    /** Returns when all sessions are in IDLE or have failed. */
    public IdleSessions(ClusterFile cluster, int firstMailbox, int sessionCount) throws InterruptedException {
        this.cluster = cluster;
        this.firstMailbox = firstMailbox;
        this.sessionCount = sessionCount;
        Semaphore loginPermits = new Semaphore(MAX_CONCURRENT_LOGIN_COUNT);
        for (int index = 0; index < sessionCount; index++) {
            int mailbox = firstMailbox + index;
            loginPermits.acquire();
            threads.execute(() -> runSession(mailbox, loginPermits));
        }
        loginPermits.acquire(MAX_CONCURRENT_LOGIN_COUNT);
    }

    /** Returns the sessions that did not start, or have ended. */
    public int getFailureCount() {
        return failureCount.get();
    }

    @Override
    public int[] drawMailboxes(long contentNumber) {
        int mailbox = firstMailbox + drawCount.getAndIncrement() % sessionCount;
        notifiedNanosByMailbox.remove(mailbox);
        return new int[] {mailbox};
    }

    @Override
    public void recordOutcome(int[] mailboxes, int[] acceptedMailboxes) {
        for (int mailbox : acceptedMailboxes) {
            acceptedNanosByMailbox.put(mailbox, System.nanoTime());
        }
    }

    /**
     * Returns the latencies of the messages since the previous call, while none is being sent. One that was not
     * reported counts with its age, unless its mailbox has mail in Junk.
     */
    public LoadStatistics.Percentiles takeLatencies() throws IOException {
        Histogram micros = new Histogram(2);
        long nowNanos = System.nanoTime();
        for (Map.Entry<Integer, Long> accepted : acceptedNanosByMailbox.entrySet()) {
            int mailbox = accepted.getKey();
            if (notifiedNanosByMailbox.containsKey(mailbox) || !hasJunk(mailbox)) {
                long notifiedNanos = notifiedNanosByMailbox.getOrDefault(mailbox, nowNanos);
                micros.recordValue(Math.max(0, notifiedNanos - accepted.getValue()) / 1_000);
            }
        }
        acceptedNanosByMailbox.clear();
        return LoadStatistics.Percentiles.summarize(micros);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void runSession(int mailbox, Semaphore loginPermits) {
        try (ImapClient client = new ImapClient()) {
            try {
                logIn(client, mailbox);
                client.selectFolder("INBOX");
                client.startIdle();
            } finally {
                loginPermits.release();
            }
            while (true) {
                client.awaitNewMessage();
                notifiedNanosByMailbox.put(mailbox, System.nanoTime());
            }
        } catch (IOException _) {
            failureCount.incrementAndGet();
        }
    }

    private boolean hasJunk(int mailbox) throws IOException {
        try (ImapClient client = new ImapClient()) {
            logIn(client, mailbox);
            return client.listNonEmptyFolders().contains("Junk");
        }
    }

    private void logIn(ImapClient client, int mailbox) throws IOException {
        client.connect(cluster.selectNode(mailbox).getImapAddress(), /* usesTls= */ true);
        client.logIn(cluster.formatAddress(mailbox), cluster.imapPassword());
    }
}
