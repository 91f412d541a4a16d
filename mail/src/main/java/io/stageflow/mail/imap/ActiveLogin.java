package io.stageflow.mail.imap;

import io.stageflow.mail.directory.UserDirectory.Account;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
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
    private volatile Account account;

    ActiveLogin(
            Account account,
            Duration leaseDuration,
            Function<Account, CompletableFuture<Optional<Account>>> confirmation,
            Consumer<String> sessionTerminator) {
        this.account = account;
        this.leaseNanos = leaseDuration.toNanos();
        this.confirmation = confirmation;
        this.sessionTerminator = sessionTerminator;
        this.renewalThread = Thread.ofVirtual().name("imap-login").start(this::renewLease);
    }

    /** Returns the account with its latest quota. */
    Account getAccount() {
        return account;
    }

    @Override
    public void close() {
        renewalThread.interrupt();
    }

    private void renewLease() {
        long expiryNanos = System.nanoTime() + leaseNanos;
        // Sessions that reconnected together must not query the directory together.
        long delayNanos = ThreadLocalRandom.current().nextLong(leaseNanos / 10, leaseNanos / 2);
        try {
            do {
                TimeUnit.NANOSECONDS.sleep(Math.min(delayNanos, expiryNanos - System.nanoTime()));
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
                    delayNanos = leaseNanos / 2;
                } catch (ExecutionException | TimeoutException _) {
                    delayNanos = leaseNanos / 10;
                }
            } while (System.nanoTime() - expiryNanos < 0);
            sessionTerminator.accept("[UNAVAILABLE] The user directory cannot confirm the login");
        } catch (InterruptedException _) {
            // The session has ended.
        }
    }
}
