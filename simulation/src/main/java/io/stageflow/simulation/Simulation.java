package io.stageflow.simulation;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The virtual clock and the event queue. Events run in order of time, then of scheduling. Used by one thread. */
public final class Simulation {
    /** A scheduled task. */
    private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos == other.timeNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(timeNanos, other.timeNanos);
        }
    }

    /** Bound while events run. */
    static final ScopedValue<Simulation> RUNNING = ScopedValue.newInstance();

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long consumedNanos;
    private long nextSequence;
    private long eventCount;
    private long traceHash;
    private @Nullable AssertionError failure;

    public Simulation(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    public SplittableRandom getRandom() {
        return random;
    }

    /** Returns the virtual time, including what the current task has consumed. */
    public long getNanoTime() {
        return nowNanos + consumedNanos;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns a hash of the times of all events and of the headers of all frames so far. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Runs {@code task} outside of any node. */
    public void schedule(Duration delay, Runnable task) {
        scheduleAt(getNanoTime() + delay.toNanos(), task);
    }

    /** Fails the run after the current event. Unlike an exception, no code under test can catch this. */
    public void reportFailure(String message, @Nullable Throwable cause) {
        if (failure == null) {
            failure = createFailure(message, cause);
        }
    }

    /** Throws the first reported failure. A check that runs after the last event must be followed by this call. */
    public void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    public void advanceTime(Duration duration) {
        long deadlineNanos = nowNanos + duration.toNanos();
        runEvents(() -> false, deadlineNanos);
        nowNanos = deadlineNanos;
    }

    /**
     * Runs events until {@code condition} holds, and throws an {@link AssertionError} after {@code timeout} of virtual
     * time.
     */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        if (!runEvents(condition, nowNanos + timeout.toNanos())) {
            throw createFailure("The condition does not hold after timeout=" + timeout, null);
        }
    }

    /** Runs events for at most 60 s of virtual time until {@code future} is done, and joins it. */
    public <T> T awaitResult(CompletableFuture<T> future) {
        runUntil(future::isDone, DEFAULT_TIMEOUT);
        return future.join();
    }

    void scheduleAt(long timeNanos, Runnable task) {
        events.add(new Event(Math.max(timeNanos, nowNanos), nextSequence++, task));
    }

    /** Delays every later effect of the current task by {@code durationNanos}. */
    void consumeTime(long durationNanos) {
        consumedNanos += durationNanos;
    }

    void recordTrace(long value) {
        traceHash = traceHash * 0x9E3779B97F4A7C15L + value;
    }

    private boolean runEvents(BooleanSupplier condition, long deadlineNanos) {
        return ScopedValue.where(RUNNING, this).call(() -> runEventsUntil(condition, deadlineNanos));
    }

    private boolean runEventsUntil(BooleanSupplier condition, long deadlineNanos) {
        consumedNanos = 0;
        while (true) {
            throwIfFailed();
            if (condition.getAsBoolean()) {
                return true;
            }
            if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
                return false;
            }
            runEvent(events.remove());
        }
    }

    private void runEvent(Event event) {
        nowNanos = event.timeNanos;
        eventCount++;
        recordTrace(nowNanos);
        try {
            event.task.run();
        } catch (RuntimeException | AssertionError cause) {
            reportFailure(cause.toString(), cause);
        }
        consumedNanos = 0;
    }

    private AssertionError createFailure(String message, @Nullable Throwable cause) {
        return new AssertionError("seed=%d timeMillis=%d: %s".formatted(seed, nowNanos / 1_000_000, message), cause);
    }
}
