package io.stageflow.mail.net;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Cooperative preemption for the virtual threads of sessions, whose scheduler has none. */
public final class TimeSlice {
    private static final long SLICE_NANOS = 3_000_000;
    private static final ThreadLocal<TimeSlice> CURRENT = ThreadLocal.withInitial(TimeSlice::new);

    private long startNanos = System.nanoTime();

    private TimeSlice() {}

    /** Starts a new slice for the current thread, which has just waited. */
    public static void startSlice() {
        CURRENT.get().startNanos = System.nanoTime();
    }

    /** Joins {@code future}. The wait does not count toward the slice, because a needless yield costs a timer. */
    public static <T> T awaitResult(CompletableFuture<T> future) {
        boolean waits = !future.isDone();
        T result = future.join();
        if (waits) {
            startSlice();
        }
        return result;
    }

    /** Lets other virtual threads run if the current one has used its slice. A long computation calls it regularly. */
    public static void yieldIfExpired() {
        if (Thread.currentThread().isVirtual() && System.nanoTime() - CURRENT.get().startNanos > SLICE_NANOS) {
            // Thread.yield() may use the carrier's own queue, which runs before threads that an event loop has woken.
            LockSupport.parkNanos(1);
            startSlice();
        }
    }
}
