package io.stageflow.mail.imap;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** How long a node's sessions wait for its threads, and how their work compares to that of mail. Thread-safe. */
final class ReaderLoad {
    static final long TICK_NANOS = 50_000_000;

    /**
     * An operation is a command, or a request to a mailbox. This many cost about as much CPU as a message.
     * journal/login-storm.md.
     */
    private static final double OPERATIONS_PER_MESSAGE = 4;

    private static final double SMOOTHING_NANOS = 250e6;

    /** Limits a burst on an idle node. */
    private static final double MAX_HEADROOM = 20;

    private final LongSupplier nanoClock;
    private final LongAdder messageCount = new LongAdder();
    private final LongAdder operationCount = new LongAdder();
    private final LongAdder handOffCount = new LongAdder();
    private final LongAdder handOffSumNanos = new LongAdder();
    private long lastTickNanos;
    private double messagesPerTick;
    private double operationsPerTick;
    private double handOffNanos;

    ReaderLoad(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.lastTickNanos = nanoClock.getAsLong();
    }

    void recordMessage() {
        messageCount.increment();
    }

    void recordOperation() {
        operationCount.increment();
    }

    /** Records how long a session's thread has waited for the event loop, or its input for that thread. */
    void recordHandOff(long delayNanos) {
        handOffCount.increment();
        handOffSumNanos.add(delayNanos);
    }

    /**
     * Returns the factor by which readers may grow, or must shrink. They get the CPU that keeps a hand-off within
     * {@code targetDelayNanos}, and in any case {@code workRatio} times as much as mail.
     */
    synchronized double computeHeadroom(long targetDelayNanos, double workRatio) {
        long elapsedNanos = nanoClock.getAsLong() - lastTickNanos;
        if (elapsedNanos >= TICK_NANOS) {
            lastTickNanos += elapsedNanos;
            double weight = Math.min(1, (double) elapsedNanos / SMOOTHING_NANOS);
            double tickCount = (double) elapsedNanos / TICK_NANOS;
            messagesPerTick += weight * ((double) messageCount.sumThenReset() / tickCount - messagesPerTick);
            operationsPerTick += weight * ((double) operationCount.sumThenReset() / tickCount - operationsPerTick);
            handOffNanos += weight
                    * ((double) handOffSumNanos.sumThenReset() / (double) Math.max(1, handOffCount.sumThenReset())
                            - handOffNanos);
        }
        return Math.min(
                MAX_HEADROOM,
                Math.max(
                        (double) targetDelayNanos / Math.max(1, handOffNanos),
                        workRatio * OPERATIONS_PER_MESSAGE * messagesPerTick / Math.max(0.1, operationsPerTick)));
    }
}
