package io.stageflow.mail.directory;

import io.stageflow.control.admission.FairLifoQueue;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs password checks on a fixed number of threads. Checks of different cost classes get equal shares of those
 * threads' time. See journal/login-storm.md. Thread-safe.
 */
final class PasswordQueue {
    static final int CLASS_CAPACITY = 4096;

    /** Ends the checks that no caller cancels. It exceeds the timeout of an IMAP login. */
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private record Check(String costClass, Callable<Boolean> call, CompletableFuture<Boolean> result) {}

    private final FairLifoQueue<Check> checks = new FairLifoQueue<>(CLASS_CAPACITY, FairLifoQueue.BURST_WAIT);
    private final Executor threads;
    private final LongSupplier nanoClock;
    private int idleThreadCount;
    private long startedCount;

    PasswordQueue(Executor threads, int threadCount, LongSupplier nanoClock) {
        this.threads = threads;
        this.idleThreadCount = threadCount;
        this.nanoClock = nanoClock;
    }

    /**
     * Cancelling the result removes a check that has not started. The result fails with
     * {@link RejectedExecutionException} if {@code costClass} is full.
     */
    synchronized CompletableFuture<Boolean> submitCheck(String costClass, Callable<Boolean> call) {
        Check check = new Check(costClass, call, new CompletableFuture<>());
        if (!checks.offerRequest(costClass, check, nanoClock.getAsLong())) {
            return CompletableFuture.failedFuture(
                    new RejectedExecutionException(CLASS_CAPACITY + " password checks are queued"));
        }
        var _ = check.result().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).exceptionally(_ -> {
            removeCheck(check);
            return false;
        });
        if (idleThreadCount > 0) {
            idleThreadCount--;
            threads.execute(this::runChecks);
        }
        return check.result();
    }

    synchronized int getWaitingCount() {
        return checks.getRequestCount();
    }

    synchronized double getStartedCount() {
        return (double) startedCount;
    }

    private void runChecks() {
        for (Check check = pollCheck(); check != null; check = pollCheck()) {
            long startNanos = nanoClock.getAsLong();
            try {
                check.result().complete(check.call().call());
            } catch (Exception failure) {
                check.result().completeExceptionally(failure);
            }
            chargeTime(check, nanoClock.getAsLong() - startNanos);
        }
    }

    private synchronized @Nullable Check pollCheck() {
        Check check = checks.pollRequest(nanoClock.getAsLong());
        if (check == null) {
            idleThreadCount++;
        } else {
            startedCount++;
        }
        return check;
    }

    private synchronized void chargeTime(Check check, long durationNanos) {
        checks.chargeCost(check.costClass(), durationNanos);
    }

    private synchronized void removeCheck(Check check) {
        checks.removeRequest(check.costClass(), check);
    }
}
