package io.stageflow.cluster.source;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.admission.AdmissionController;
import io.stageflow.control.admission.KeyShares;
import io.stageflow.control.load.BacklogTracker;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.control.load.NodeLoad;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.Clock;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Counts and times a writer's requests for its {@link LoadMonitor} and {@link AdmissionController}. Owned by the event
 * loop, except where noted.
 *
 * <p>A request holds a reservation until its body is complete, but for two reservation intervals at most, so that slow
 * clients do not hold the window. It then holds a slot until the stateless stages are done. So does a record that this
 * node has taken over.
 */
final class AdmissionWindow {
    /** The further keys of a request count for about the time until they are applied. */
    private static final double KEY_COST_DECAY_NANOS = 1e9;

    private static final int MAX_TICK_WEIGHT = 10;

    /** A request whose body is complete. */
    final class Slot {
        private final long startNanos = clock.getNanoTime();
        private long appendNanos = startNanos;
        private BacklogTracker.@Nullable Cohort cohort;
        private boolean isHeld = true;
        private long storeNanos;

        @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes.
        void markAppended(int keyCount) {
            furtherKeyCost += SourceSession.computeCost(keyCount) - 1;
            appendNanos = clock.getNanoTime();
        }

        void markAcknowledged() {
            storeNanos = clock.getNanoTime() - appendNanos;
        }

        /** The request was screened and is not stored. Its latency shows the load like that of any other. */
        void markDiscarded() {
            release();
            controller.recordCompletion(0, clock.getNanoTime() - startNanos);
        }

        /** The request now waits for partitions only. */
        void markProcessed() {
            release();
            controller.recordCompletion(storeNanos, clock.getNanoTime() - startNanos);
            completionCount++;
            cohort = backlog.addRequest();
        }

        void complete() {
            if (cohort != null) {
                cohort.recordDelivery();
            }
        }

        void release() {
            if (isHeld) {
                isHeld = false;
                slotCount.decrementAndGet();
            }
        }
    }

    private final Clock clock;
    private final LoadMonitor monitor;
    private final boolean isOverloadBatchingEnabled;
    private final boolean isIdleCpuAllowanceEnabled;
    private final AdmissionController controller = new AdmissionController();
    private final BacklogTracker backlog = new BacklogTracker();
    private final KeyShares keyShares = new KeyShares();
    private final AtomicInteger slotCount = new AtomicInteger();
    private volatile AtomicInteger currentReservations = new AtomicInteger();
    private volatile AtomicInteger previousReservations = new AtomicInteger();
    private volatile double furtherKeyCost;
    private volatile int takenOverCount;
    private final LongAdder refusalCount = new LongAdder();
    private long completionCount;
    private long lastTickNanos;
    private long intervalStartNanos;
    private long previousDelayNanos;

    AdmissionWindow(NodeEnvironment environment) {
        clock = environment.getEventLoop();
        monitor = environment.getLoadMonitor();
        isOverloadBatchingEnabled = environment.isEnabled(Mechanism.OVERLOAD_BATCHING);
        isIdleCpuAllowanceEnabled = environment.isEnabled(Mechanism.IDLE_CPU_ALLOWANCE);
        intervalStartNanos = clock.getNanoTime();
        lastTickNanos = intervalStartNanos;
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge("admission_window_requests", "Size of the admission window", this::getSize);
        metrics.registerGauge("admission_in_flight_requests", "Requests that hold the window", this::getInFlightCount);
        metrics.registerGauge("admission_cutoff_priority", "The priority that a request must exceed", this::getCutoff);
        metrics.registerGauge(
                "admission_target_delay_seconds",
                "Time in which the window should drain",
                () -> controller.getTargetLatencyNanos() / 1e9);
    }

    /** Thread-safe. */
    int getSize() {
        return controller.getWindowSize();
    }

    /** Thread-safe. */
    double getCutoff() {
        return controller.computeCutoff(getInFlightCount());
    }

    /** Thread-safe. */
    boolean admitPriority(double priority) {
        int keyCost = priority <= ControlSettings.EXCESS_PRIORITY ? (int) furtherKeyCost : 0;
        boolean isAdmitted = controller.admitPriority(priority, getInFlightCount() + keyCost);
        if (!isAdmitted) {
            refusalCount.increment();
        }
        return isAdmitted;
    }

    /** Thread-safe. */
    boolean isOverloaded() {
        return controller.isOverloaded();
    }

    /** Thread-safe. */
    boolean exceedsKeyShare(String key) {
        return keyShares.exceedsShare(key);
    }

    /** Returns false if {@code key} has had its share, and other requests need the capacity. Thread-safe. */
    boolean admitKey(String key) {
        if (keyShares.exceedsShare(key) && !admitPriority(ControlSettings.EXCESS_PRIORITY)) {
            return false;
        }
        keyShares.recordAdmission(key);
        return true;
    }

    /** Adds a reservation and returns the counter to decrement when it ends. Thread-safe. */
    AtomicInteger addReservation() {
        AtomicInteger reservations = currentReservations;
        reservations.incrementAndGet();
        return reservations;
    }

    Slot acquireSlot() {
        slotCount.incrementAndGet();
        return new Slot();
    }

    /** See {@link AdmissionController#startSlowly}. */
    void startSlowly() {
        controller.startSlowly();
    }

    /** See {@link AdmissionController#setServiceOccupancy}. */
    void setServiceOccupancy(double occupancy) {
        controller.setServiceOccupancy(occupancy);
    }

    /** Sets the records of takeovers that are in the stateless stages. */
    void setTakenOverCount(int takenOverCount) {
        this.takenOverCount = takenOverCount;
    }

    /** See {@link NodeLoad} and {@link AdmissionController#endTick} for the parameters. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes.
    void endTick(
            long timerDelayNanos,
            long stageDelayNanos,
            double memoryShare,
            long blockingNanos,
            double deferredPressure) {
        long nowNanos = clock.getNanoTime();
        furtherKeyCost *= Math.exp((double) (lastTickNanos - nowNanos) / KEY_COST_DECAY_NANOS);
        lastTickNanos = nowNanos;
        long backlogAgeNanos = backlog.updateAgeNanos(nowNanos);
        // A slow event loop has few ticks, so each counts several times. A pause delays only one, which counts once.
        int tickCount = Math.clamp(
                Math.min(timerDelayNanos, previousDelayNanos) / ControlSettings.LOAD_TICK_NANOS, 1, MAX_TICK_WEIGHT);
        previousDelayNanos = timerDelayNanos;
        controller.setRoundTrip(monitor.getRoundTripNanos());
        controller.setSlowdown(LoadMonitor.computeSlowdown(monitor.getRelativeColdness()));
        controller.setCommittedCount(slotCount.get());
        controller.setAppendInterval(monitor.getAppendInterval().toNanos());
        controller.setIdleCpuAllowance(monitor.idleCpuAllowance.getAllowanceNanos());
        monitor.idleCpuAllowance.recordTick(
                isIdleCpuAllowanceEnabled && controller.isOverloaded(), refusalCount.sumThenReset(), completionCount);
        completionCount = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            monitor.recordOverload(isOverloadBatchingEnabled && controller.isOverloaded());
            NodeLoad load =
                    monitor.endTick(timerDelayNanos, getInFlightCount(), stageDelayNanos, backlogAgeNanos, memoryShare);
            controller.endTick(load, getInFlightCount(), blockingNanos, deferredPressure);
        }
        if (nowNanos - intervalStartNanos >= ControlSettings.RESERVATION_INTERVAL_NANOS) {
            intervalStartNanos = nowNanos;
            keyShares.endInterval();
            previousReservations = currentReservations;
            currentReservations = new AtomicInteger();
        }
    }

    private int getInFlightCount() {
        return slotCount.get() + takenOverCount + currentReservations.get() + previousReservations.get();
    }
}
