package io.stageflow.mail.sender;

import io.stageflow.core.graph.Source;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The messages of good senders that wait at MAIL for room in the admission window, oldest first. Owned by one event
 * loop.
 *
 * <p>A refusal costs a round trip, and the sender's next message follows at once. A waiting message costs nothing, and
 * keeps the window full, so the node refuses new connections instead. See journal/waiting-at-mail.md.
 */
public final class WaitingMessages {
    /** Runs tasks on the owning event loop. */
    public interface Scheduler {
        void schedule(long delayNanos, Runnable task);
    }

    static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final long POLL_INTERVAL_NANOS = 5_000_000;

    private record Entry(double priority, long startNanos, Runnable callback) {}

    private final Source<?> source;
    private final LongSupplier nanoClock;
    private final Scheduler scheduler;
    private final Map<SenderAdmission.Permit, Entry> entriesByPermit = new LinkedHashMap<>();
    /** Whether a poll is scheduled. */
    private boolean isPolling;

    /** At least the highest priority that waits. */
    private double maxPriority;

    public WaitingMessages(Source<?> source, LongSupplier nanoClock, Scheduler scheduler) {
        this.source = source;
        this.nanoClock = nanoClock;
        this.scheduler = scheduler;
    }

    /**
     * Runs {@code callback}, which calls {@link SenderAdmission.Permit#admitMessage}, at once or when waiting longer is
     * of no use. It must not call this class.
     */
    public void awaitTurn(SenderAdmission.Permit permit, Runnable callback) {
        double priority = permit.getWaitingPriority();
        if (priority == 0 || (priority > maxPriority && !mustWait(priority))) {
            callback.run();
            return;
        }
        entriesByPermit.put(permit, new Entry(priority, nanoClock.getAsLong(), callback));
        maxPriority = Math.max(maxPriority, priority);
        schedulePoll();
    }

    /** Drops the callback of a connection that has closed. */
    public void cancelWait(SenderAdmission.Permit permit) {
        entriesByPermit.remove(permit);
    }

    private boolean mustWait(double priority) {
        return !source.admitPriority(priority) && Double.isFinite(source.getLoad());
    }

    private void schedulePoll() {
        if (!isPolling && !entriesByPermit.isEmpty()) {
            isPolling = true;
            scheduler.schedule(POLL_INTERVAL_NANOS, this::releaseMessages);
        }
    }

    private void releaseMessages() {
        isPolling = false;
        maxPriority = 0;
        long nowNanos = nanoClock.getAsLong();
        for (Iterator<Entry> entries = entriesByPermit.values().iterator(); entries.hasNext(); ) {
            Entry entry = entries.next();
            if (nowNanos - entry.startNanos() < TIMEOUT.toNanos()
                    && (entry.priority() <= maxPriority || mustWait(entry.priority()))) {
                maxPriority = Math.max(maxPriority, entry.priority());
            } else {
                entries.remove();
                entry.callback().run();
            }
        }
        schedulePoll();
    }
}
