package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.scheduler.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the backlogs of a node's {@link ApplyQueue}s are applied. Groups that are current come first, and then
 * the oldest entry of the write-ahead log. Owned by the event loop.
 *
 * <p>Unless lag is allowed, each entry that commits makes two entries due in the next task. The rest gets the CPU that
 * acknowledgments and clients leave, in slices. While lag is allowed, the pause after a slice is the square of its
 * elapsed time, counted from when it was due. A slice that neither waited for the event loop nor lost the CPU is thus
 * followed by almost no pause, and the slower the slices, the fewer messages wait for one.
 */
public final class ApplyPacer {
    private static final int CATCH_UP_FACTOR = 2;
    private static final long SLICE_NANOS = 1_000_000;

    /** A slice that ends this long after it was due is followed by a pause of the same length. */
    private static final double EQUAL_PAUSE_NANOS = 10e6;

    private static final long MAX_PAUSE_NANOS = 2_000_000_000;

    private final EventLoop eventLoop;
    private final LoadMonitor monitor;
    private final Set<ApplyQueue> queues = new LinkedHashSet<>();
    private long dueEntryCount;
    private boolean isScheduled;
    private boolean isLagPossible;

    ApplyPacer(NodeEnvironment environment) {
        this.eventLoop = environment.getEventLoop();
        this.monitor = environment.getLoadMonitor();
    }

    /** Sets whether the logs could hold longer backlogs. */
    public void setLagPossible(boolean isLagPossible) {
        this.isLagPossible = isLagPossible;
    }

    /** Only a starved node may lag. */
    boolean isLagAllowed() {
        return isLagPossible && monitor.isStarved();
    }

    /** Notes that an entry of {@code queue} has committed, and must not lag. */
    void addDueEntry(ApplyQueue queue) {
        queues.add(queue);
        if (dueEntryCount == 0) {
            eventLoop.execute(this::admitDueEntries);
        }
        dueEntryCount += CATCH_UP_FACTOR;
    }

    /** Continues with the backlog of {@code queue} in slices. */
    void addQueue(ApplyQueue queue) {
        queues.add(queue);
        if (!isScheduled) {
            scheduleSlice(0);
        }
    }

    /** Does at once what the next task would. */
    public void admitDueEntries() {
        ApplyQueue queue;
        for (; dueEntryCount > 0 && (queue = selectQueue()) != null; dueEntryCount--) {
            queue.admitEntry();
        }
        dueEntryCount = 0;
    }

    private @Nullable ApplyQueue selectQueue() {
        queues.removeIf(queue -> !queue.hasBacklog());
        return queues.isEmpty() ? null : Collections.min(queues, Comparator.comparingLong(ApplyQueue::getRank));
    }

    private void scheduleSlice(long pauseNanos) {
        isScheduled = true;
        long dueNanos = eventLoop.getNanoTime() + pauseNanos;
        eventLoop.schedule(pauseNanos, () -> runSlice(dueNanos));
    }

    private void runSlice(long dueNanos) {
        long endNanos = eventLoop.getNanoTime() + SLICE_NANOS;
        ApplyQueue queue = selectQueue();
        while (queue != null && queue.hasCapacity() && eventLoop.getNanoTime() - endNanos < 0) {
            queue.admitEntry();
            queue = selectQueue();
        }
        isScheduled = false;
        if (queue != null) {
            double elapsedNanos = (double) (eventLoop.getNanoTime() - dueNanos);
            long pauseNanos = (long) (elapsedNanos * (isLagAllowed() ? elapsedNanos / EQUAL_PAUSE_NANOS : 1));
            scheduleSlice(Math.clamp(pauseNanos, SLICE_NANOS / 4, MAX_PAUSE_NANOS));
        }
    }
}
