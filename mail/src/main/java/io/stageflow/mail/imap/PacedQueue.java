package io.stageflow.mail.imap;

import io.stageflow.control.admission.FairLifoQueue;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits new sessions or commands at the recent rate of their starts times the readers' headroom. The headroom is a
 * proportional term and the recent rate its integral, so the rate settles where the headroom is 1. An owner's second
 * and further waiting requests form a class of their own, so one owner leaves half of the rate to the others.
 * Thread-safe.
 */
final class PacedQueue {
    /** The time constant of the recent rate. */
    private static final double SMOOTHING_SECONDS = 1;

    private static final double BURST_SECONDS = 0.25;
    private static final long MIN_TIMER_NANOS = 5_000_000;

    private record Request(String className, CompletableFuture<Boolean> result) {}

    private final FairLifoQueue<Request> requests;
    private final Set<String> waitingOwners = new HashSet<>();
    private final DoubleSupplier minPerSecond;
    private final DoubleSupplier headroom;
    private final LongSupplier nanoClock;
    private long lastRefillNanos;
    private double recentPerSecond;
    private double allowedPerSecond;
    private double tokenCount;
    private boolean isTimerSet;
    private long refusalCount;

    /** {@code minPerSecond} applies at any headroom, because other work can cause a delay too. */
    PacedQueue(
            int capacity,
            Duration maxFifoWait,
            DoubleSupplier minPerSecond,
            DoubleSupplier headroom,
            LongSupplier nanoClock) {
        this.requests = new FairLifoQueue<>(Math.ceilDiv(capacity, 2), maxFifoWait);
        this.minPerSecond = minPerSecond;
        this.headroom = headroom;
        this.nanoClock = nanoClock;
        this.lastRefillNanos = nanoClock.getAsLong();
        this.tokenCount = minPerSecond.getAsDouble() * BURST_SECONDS;
    }

    /**
     * Completes with true when the request may start, or with false if the queue is full. A caller that stops waiting
     * completes it with false.
     */
    synchronized CompletableFuture<Boolean> admitRequest(String owner, ScheduledExecutorService scheduler) {
        refillTokens();
        if (requests.isEmpty() && tokenCount >= 1) {
            tokenCount--;
            return CompletableFuture.completedFuture(true);
        }
        boolean isFirst = waitingOwners.add(owner);
        Request request = new Request(isFirst ? "first" : "further", new CompletableFuture<>());
        var _ = request.result().thenAccept(isAdmitted -> endWait(request, isFirst ? owner : null, isAdmitted));
        if (requests.offerRequest(request.className(), request, nanoClock.getAsLong())) {
            setTimer(scheduler);
        } else {
            request.result().complete(false);
        }
        return request.result();
    }

    /**
     * Counts an admitted request whose load begins now. A rate that counted it earlier would meet the headroom of an
     * earlier rate, and oscillate.
     */
    synchronized void recordStart() {
        refillTokens();
        recentPerSecond += 1 / SMOOTHING_SECONDS;
    }

    /** Returns how long the waiting requests take at the present rate. */
    synchronized double estimateWaitSeconds() {
        return requests.isEmpty() ? 0 : requests.getRequestCount() / allowedPerSecond;
    }

    synchronized int getWaitingCount() {
        return requests.getRequestCount();
    }

    synchronized double getRefusalCount() {
        return (double) refusalCount;
    }

    private synchronized void endWait(Request request, @Nullable String owner, boolean isAdmitted) {
        requests.removeRequest(request.className(), request);
        waitingOwners.remove(owner);
        refusalCount += isAdmitted ? 0 : 1;
    }

    private void setTimer(ScheduledExecutorService scheduler) {
        if (!isTimerSet && !requests.isEmpty()) {
            long delayNanos = (long) (1e9 * (1 - tokenCount) / allowedPerSecond);
            var _ = scheduler.schedule(
                    () -> admitWaiting(scheduler), Math.max(MIN_TIMER_NANOS, delayNanos), TimeUnit.NANOSECONDS);
            isTimerSet = true;
        }
    }

    private synchronized void admitWaiting(ScheduledExecutorService scheduler) {
        isTimerSet = false;
        refillTokens();
        for (Request request; tokenCount >= 1 && (request = requests.pollRequest(lastRefillNanos)) != null; ) {
            tokenCount--;
            requests.chargeCost(request.className(), 1);
            request.result().complete(true);
        }
        setTimer(scheduler);
    }

    private void refillTokens() {
        long nowNanos = nanoClock.getAsLong();
        double elapsedSeconds = (double) (nowNanos - lastRefillNanos) / 1e9;
        lastRefillNanos = nowNanos;
        recentPerSecond *= Math.exp(-elapsedSeconds / SMOOTHING_SECONDS);
        double minRate = minPerSecond.getAsDouble();
        allowedPerSecond = Math.max(minRate, Math.max(minRate, recentPerSecond) * headroom.getAsDouble());
        tokenCount = Math.min(tokenCount + allowedPerSecond * elapsedSeconds, 1 + allowedPerSecond * BURST_SECONDS);
    }
}
