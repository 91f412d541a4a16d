package io.stageflow.mail.quota;

import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.mailbox.client.MailboxClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Checks quotas without a read per recipient. Thread-safe.
 *
 * <p>RCPT reads the usage only of mailboxes that have a small quota or are known to be nearly full. The others are read
 * after a random sample of their messages, in proportion to size, so mail crosses the margin unnoticed with probability
 * e^-32. Those samples may be stale; the read at RCPT is linearizable.
 */
public final class QuotaChecker {
    private enum Space {
        AVAILABLE,
        /** The quota is exceeded by at most a quarter. */
        WITHIN_GRACE,
        EXHAUSTED
    }

    private static final CompletableFuture<Boolean> HAS_SPACE = CompletableFuture.completedFuture(true);

    static final long MARGIN_BYTES = 64 << 20;
    private static final long MAX_SMALL_QUOTA_BYTES = 4 * MARGIN_BYTES;
    private static final long MEAN_BYTES_PER_SAMPLE = MARGIN_BYTES / 32;

    /** Small messages count as this size, so that a lowered quota is noticed too. */
    private static final long MIN_COUNTED_SIZE_BYTES = MEAN_BYTES_PER_SAMPLE / 32;

    private final KeyedClient keyedClient;
    private final RandomGenerator random;
    private final NearlyFullMailboxes nearlyFullMailboxes = new NearlyFullMailboxes();

    /** Starts gossip on {@code runtime}. {@code random} must be thread-safe. */
    public QuotaChecker(GraphRuntime<?> runtime, RandomGenerator random) {
        this.keyedClient = runtime.getKeyedClient();
        this.random = random;
        runtime.shareState("quota-1", nearlyFullMailboxes::createGossip, nearlyFullMailboxes::mergeGossip);
    }

    /**
     * Returns whether the {@code accounts} of one recipient take the message. SMTP cannot refuse it for only some of
     * them, so a full mailbox takes a quarter of its quota more before it blocks the mail of an alias's other
     * mailboxes. Fails if a usage cannot be read.
     */
    public CompletableFuture<Boolean> checkRecipient(List<Account> accounts, long declaredSizeBytes) {
        List<CompletableFuture<Space>> reads = new ArrayList<>();
        for (Account account : accounts) {
            if (mayExceedQuota(account, declaredSizeBytes)) {
                reads.add(readSpace(account, declaredSizeBytes));
            }
        }
        if (reads.isEmpty()) {
            return HAS_SPACE;
        }
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    List<Space> spaces =
                            reads.stream().map(CompletableFuture::join).toList();
                    return !spaces.contains(Space.EXHAUSTED)
                            && (spaces.size() < accounts.size() || spaces.contains(Space.AVAILABLE));
                });
    }

    /** Whether a message needs a read of the mailbox's usage. */
    boolean mayExceedQuota(Account account, long declaredSizeBytes) {
        return account.quotaBytes() > 0
                && (account.quotaBytes() <= MAX_SMALL_QUOTA_BYTES
                        || declaredSizeBytes > MEAN_BYTES_PER_SAMPLE
                        || nearlyFullMailboxes.containsMailbox(account.mailbox()));
    }

    private CompletableFuture<Space> readSpace(Account account, long declaredSizeBytes) {
        return new MailboxClient(keyedClient, account.mailbox()).readUsage().thenApply(usage -> {
            recordUsage(account, usage.getSizeBytes());
            long excessBytes = usage.getSizeBytes() + Math.max(1, declaredSizeBytes) - account.quotaBytes();
            if (excessBytes <= 0) {
                return Space.AVAILABLE;
            }
            return excessBytes <= account.quotaBytes() / 4 ? Space.WITHIN_GRACE : Space.EXHAUSTED;
        });
    }

    public void recordMessage(Account account, long sizeBytes) {
        if (account.quotaBytes() > MAX_SMALL_QUOTA_BYTES
                && random.nextLong(MEAN_BYTES_PER_SAMPLE) < Math.max(sizeBytes, MIN_COUNTED_SIZE_BYTES)) {
            // A later sample replaces a failed one.
            var _ = new MailboxClient(keyedClient, account.mailbox())
                    .readStaleUsage()
                    .thenAccept(usage -> recordUsage(account, usage.getSizeBytes()));
        }
    }

    private void recordUsage(Account account, long usageBytes) {
        if (account.quotaBytes() > MAX_SMALL_QUOTA_BYTES && usageBytes > account.quotaBytes() - MARGIN_BYTES) {
            nearlyFullMailboxes.addMailbox(account.mailbox());
        }
    }
}
