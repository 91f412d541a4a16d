package io.stageflow.mail.imap;

import io.stageflow.mail.directory.UserDirectory.Account;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A session's login as a lease, which a virtual thread renews with the directory. The session is terminated when the
 * credentials no longer open the same mailbox, or when the lease expires during an outage. Thread-safe.
 */
final class ActiveLogin implements AutoCloseable {
    /** With a reload of the user file and the closing of the connection, a session ends within a minute. */
    static final Duration LEASE_DURATION = Duration.ofSeconds(55);

    private final Function<Account, CompletableFuture<Optional<Account>>> confirmation;
    private final Consumer<String> sessionTerminator;
    private final long leaseNanos;
    private final Thread renewalThread;
    private final Future<?> firstRenewal;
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
        long expiryNanos = System.nanoTime() + leaseNanos;
        this.renewalThread = Thread.ofVirtual().name("imap-login").unstarted(() -> renewLease(expiryNanos));
        // Most sessions end earlier. Those that reconnected together must not query the directory together.
        this.firstRenewal = scheduler.schedule(
                renewalThread::start,
                ThreadLocalRandom.current().nextLong(leaseNanos / 10, leaseNanos / 2),
                TimeUnit.NANOSECONDS);
    }

    /** Returns the account with its latest quota. */
    Account getAccount() {
        return account;
    }

    @Override
    public void close() {
        isClosed = true;
        firstRenewal.cancel(false);
        renewalThread.interrupt();
    }

    private void renewLease(long expiryNanos) {
        try {
            while (!isClosed) {
                long delayNanos = leaseNanos / 2;
                long startNanos = System.nanoTime();
                try {
                    Optional<Account> confirmed = confirmation
                            .apply(account)
                            .get(expiryNanos - startNanos, TimeUnit.NANOSECONDS)
                            .filter(current -> current.mailbox().equals(account.mailbox()));
                    if (confirmed.isEmpty()) {
                        sessionTerminator.accept("The account or its password has changed");
                        return;
                    }
                    account = confirmed.get();
                    expiryNanos = startNanos + leaseNanos;
                } catch (ExecutionException | TimeoutException _) {
                    delayNanos = leaseNanos / 10;
                }
                if (System.nanoTime() - expiryNanos >= 0) {
                    sessionTerminator.accept("[UNAVAILABLE] The user directory cannot confirm the login");
                    return;
                }
                TimeUnit.NANOSECONDS.sleep(Math.min(delayNanos, expiryNanos - System.nanoTime()));
            }
        } catch (InterruptedException _) {
            // The session has ended.
        }
    }
}
