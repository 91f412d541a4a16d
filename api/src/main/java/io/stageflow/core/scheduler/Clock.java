package io.stageflow.core.scheduler;

/** The time source of a node. Thread-safe. */
public interface Clock {
    /** Monotonic time with an arbitrary origin. It is not comparable between nodes. */
    long getNanoTime();

    /** Wall-clock time, which may jump in either direction. */
    long getEpochMillis();
}
