package io.stageflow.mail.sender;

import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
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
 *
 * <p>After a surge, the messages of its connections first yield: they wait until the node refuses nobody. New mail is
 * then accepted while they drain, and they are only delayed. See {@link SurgeEndDetector}.
 */
public final class WaitingMessages {
    /** Runs tasks on the owning event loop. */
    public interface Scheduler {
        void schedule(long delayNanos, Runnable task);
    }

    static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** The longest time for which a message yields. {@link #TIMEOUT} starts after it. */
    static final Duration YIELD_TIMEOUT = Duration.ofSeconds(1);

    /** A message yields from this load, which a window reaches just before it is full. */
    private static final double YIELD_LOAD = 0.8 * SourceSession.PRIORITY_STEP;

    private static final long POLL_INTERVAL_NANOS = 5_000_000;

    /** The message yields until {@code startNanos}. */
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
        if (priority > 0 && permit.isLeftFromSurge() && mustYield()) {
            entriesByPermit.put(permit, new Entry(priority, nanoClock.getAsLong() + YIELD_TIMEOUT.toNanos(), callback));
            schedulePoll();
            return;
        }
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

    private boolean mustYield() {
        double load = source.getLoad();
        return load > YIELD_LOAD && Double.isFinite(load);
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
            if (nowNanos - entry.startNanos() < 0 && mustYield()) {
                continue;
            }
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
