package io.stageflow.mail.imap;

/**
 * Moves the timers of idle sessions to common instants. Waking a thread with cold caches costs several times the work
 * of one such timer. journal/idle-sessions.md.
 */
final class AlignedTimers {
    private static final long INTERVAL_NANOS = 1_000_000_000;

    private AlignedTimers() {}

    /** Shortens {@code delayNanos} so that it ends at a whole second. A delay below two seconds stays as it is. */
    static long alignDelay(long delayNanos) {
        return delayNanos < 2 * INTERVAL_NANOS
                ? delayNanos
                : delayNanos - Math.floorMod(System.nanoTime() + delayNanos, INTERVAL_NANOS);
    }
}
