package io.stageflow.mail.smtp;

import io.stageflow.mail.directory.UserDirectory.Account;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;

/**
 * Recent mailbox sizes, which save the read of a partition while a mailbox is far below its quota. It never causes a
 * refusal. The table is direct-mapped and takes about 2 MiB when full. Thread-safe.
 */
final class QuotaCache {
    static final long MAX_AGE_NANOS = Duration.ofMinutes(1).toNanos();
    static final long MIN_FREE_BYTES = 256 << 20;
    /** Each hit counts as at least this size, for undeclared sizes and for the mail that other nodes accept. */
    static final long MIN_CHARGE_BYTES = 1 << 20;

    private record Usage(String mailbox, long readNanos, AtomicLong estimatedSizeBytes) {}

    private final AtomicReferenceArray<Usage> usages = new AtomicReferenceArray<>(16_384);
    private final LongSupplier nanoClock;

    QuotaCache(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void recordUsage(String mailbox, long sizeBytes) {
        usages.set(computeIndex(mailbox), new Usage(mailbox, nanoClock.getAsLong(), new AtomicLong(sizeBytes)));
    }

    /** Counts a message. Returns false if the caller must read the current usage instead. */
    boolean reserveSpace(Account account, long declaredSizeBytes) {
        Usage usage = usages.get(computeIndex(account.mailbox()));
        return usage != null
                && usage.mailbox().equals(account.mailbox())
                && nanoClock.getAsLong() - usage.readNanos() < MAX_AGE_NANOS
                && usage.estimatedSizeBytes().addAndGet(Math.max(MIN_CHARGE_BYTES, declaredSizeBytes))
                        <= account.quotaBytes() - MIN_FREE_BYTES;
    }

    private int computeIndex(String mailbox) {
        return Math.floorMod(mailbox.hashCode(), usages.length());
    }
}
