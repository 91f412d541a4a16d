package io.stageflow.mail.imap;

import io.stageflow.mail.directory.UserDirectory.Account;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A session's login as a lease, which a timer renews with the directory. The session is terminated when the credentials
 * no longer open the same mailbox, or when the lease expires during an outage. Thread-safe.
 */
final class ActiveLogin implements AutoCloseable {
    /** With a reload of the user file and the closing of the connection, a session ends within a minute. */
    static final Duration LEASE_DURATION = Duration.ofSeconds(55);

    private final Function<Account, CompletableFuture<Optional<Account>>> confirmation;
    private final Consumer<String> sessionTerminator;
    private final long leaseNanos;
    private final ScheduledExecutorService scheduler;
    private volatile Future<?> nextRenewal = CompletableFuture.completedFuture(null);
    private volatile boolean isClosed;
    private volatile Account account;

    ActiveLogin(
            Account account,
            Duration leaseDuration,
            ScheduledExecutorService scheduler,
            Function<Account, CompletableFuture<Optional<Account>>> confirmation,
            Consumer<String> sessionTerminator) {
        this.account = account;
        this.leaseNanos = leaseDuration.toNanos();
        this.confirmation = confirmation;
        this.sessionTerminator = sessionTerminator;
        this.scheduler = scheduler;
        // Most sessions end earlier. Those that reconnected together must not query the directory together.
        scheduleRenewal(
                ThreadLocalRandom.current().nextLong(leaseNanos / 10, leaseNanos / 2), System.nanoTime() + leaseNanos);
    }

    /** Returns the account with its latest quota. */
    Account getAccount() {
        return account;
    }

    @Override
    public void close() {
        isClosed = true;
        nextRenewal.cancel(false);
    }

    private void scheduleRenewal(long delayNanos, long expiryNanos) {
        nextRenewal = scheduler.schedule(
                () -> renewLease(expiryNanos), AlignedTimers.alignDelay(delayNanos), TimeUnit.NANOSECONDS);
    }

    private void renewLease(long expiryNanos) {
        if (isClosed) {
            return;
        }
        long startNanos = System.nanoTime();
        var _ = CompletableFuture.completedFuture(account)
                .thenCompose(confirmation)
                .orTimeout(expiryNanos - startNanos, TimeUnit.NANOSECONDS)
                .whenComplete((answer, failure) -> {
                    if (isClosed) {
                        return;
                    }
                    if (failure != null) {
                        continueLease(leaseNanos / 10, expiryNanos);
                    } else if (answer.isPresent() && answer.get().mailbox().equals(account.mailbox())) {
                        account = answer.get();
                        continueLease(leaseNanos / 2, startNanos + leaseNanos);
                    } else {
                        sessionTerminator.accept("The account or its password has changed, or the token has expired");
                    }
                });
    }

    private void continueLease(long delayNanos, long expiryNanos) {
        long remainingNanos = expiryNanos - System.nanoTime();
        if (remainingNanos > 0) {
            scheduleRenewal(Math.min(delayNanos, remainingNanos), expiryNanos);
        } else {
            sessionTerminator.accept("[UNAVAILABLE] The user directory cannot confirm the login");
        }
    }
}
