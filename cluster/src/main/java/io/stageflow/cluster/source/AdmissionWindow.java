package io.stageflow.cluster.source;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.control.admission.AdmissionController;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Counts a writer's work in flight against the window of its {@link AdmissionController}.
 *
 * <p>A request holds a reservation from admission until its body is complete, but for two update intervals at most, so
 * that slow senders do not hold the window. It then holds a slot until it is applied, but for the target delay at most
 * once only its partitions remain, so that a slow partition does not hold the window either.
 */
final class AdmissionWindow {
    /** Includes about 100 ms that a request lingers in the batches of a saturated node. */
    private static final Duration MIN_TARGET_DELAY = Duration.ofMillis(300);

    /** A window that stays full is a standing queue, which needs no headroom for bursts. */
    private static final double MAX_TARGET_REDUCTION_NANOS = 20e6;

    private static final double REDUCTION_START_LOAD = 0.85;
    private static final double MAX_SAMPLED_LOAD = 1.5;
    private static final double LOAD_SMOOTHING = 0.05;

    private static final int KEY_BUCKET_COUNT = 4096;

    /** One key may use this share of the window while the node is busy. */
    private static final double MAX_KEY_SHARE = 0.15;

    /** Below the loads at which front ends refuse connections, so that a flooded key is refused first. */
    private static final double KEY_REFUSAL_LOAD = 0.4;

    /** A front end refuses connections before it knows their keys, so after that a flooded key gets less. */
    private static final double CONTENDED_MAX_KEY_SHARE = 0.03;

    private static final double CONTENDED_KEY_REFUSAL_LOAD = 0.2;
    private static final long CONTENTION_NANOS = 10_000_000_000L;

    /** A committed request. */
    final class Slot {
        private long startNanos = clock.getNanoTime();
        private final int earlierSlotCount = slots.size();
        private final List<String> keys;
        private boolean isEvictable;
        private boolean isComplete;
        private long processedNanos;

        private Slot(List<String> keys) {
            this.keys = keys;
        }

        /** The request now waits for partitions only. */
        void markProcessed() {
            isEvictable = true;
            processedNanos = clock.getNanoTime();
            if (deliveryLingerNanos > 0 && release()) {
                lingeringSlots.add(this);
            }
        }

        /**
         * Returns an undelivered request to the window, as if it had just been processed. A delivered one counts only
         * now, because deliveries complete once per round, and the controller would take that burst for its rate.
         */
        private void endLinger(long nowNanos) {
            if (isComplete) {
                controller.recordCompletion(processedNanos - startNanos, earlierSlotCount);
                return;
            }
            startNanos += nowNanos - processedNanos;
            processedNanos = nowNanos;
            slots.add(this);
            updateCounts(keys, 1);
        }

        void complete() {
            isComplete = true;
            if (release()) {
                controller.recordCompletion(clock.getNanoTime() - startNanos, earlierSlotCount);
            }
        }

        /** Returns whether the slot was still held. */
        boolean release() {
            boolean wasHeld = slots.remove(this);
            if (wasHeld) {
                updateCounts(keys, -1);
            }
            return wasHeld;
        }
    }

    private final Clock clock;
    private final boolean isEvictionEnabled;

    // Owned by the event loop.
    private final AdmissionController controller;
    private final Set<Slot> slots = new LinkedHashSet<>();
    private final ArrayDeque<Slot> lingeringSlots = new ArrayDeque<>();
    private long deliveryLingerNanos;
    private double meanLoad;

    // Read by any thread.
    private final AtomicIntegerArray slotCountsByKeyHash = new AtomicIntegerArray(KEY_BUCKET_COUNT);
    private final AtomicIntegerArray admissionCountsByKeyHash = new AtomicIntegerArray(KEY_BUCKET_COUNT);
    private volatile AtomicInteger currentReservations = new AtomicInteger();
    private volatile AtomicInteger previousReservations = new AtomicInteger();
    private volatile int slotCount;
    private volatile int size;

    /**
     * Whether the oldest request of a busy window has exceeded the target delay, which shows before the window has
     * adapted.
     */
    private volatile boolean isDelayed;

    private volatile long lastRefusalNanos;

    private volatile boolean isContended;

    AdmissionWindow(NodeEnvironment environment) {
        this.clock = environment.getEventLoop();
        this.isEvictionEnabled = environment.isEnabled(Mechanism.PARTITION_REFUSAL);
        this.controller = new AdmissionController(clock.getNanoTime(), MIN_TARGET_DELAY);
        this.size = controller.getWindowSize();
        this.lastRefusalNanos = clock.getNanoTime() - CONTENTION_NANOS;

        Metrics metrics = environment.getMetrics();
        metrics.registerGauge("admission_window_requests", "Size of the admission window", () -> size);
        metrics.registerGauge(
                "admission_in_flight_requests", "Committed requests that hold the window", () -> slotCount);
        metrics.registerGauge(
                "admission_target_delay_seconds",
                "Time in which the window should drain",
                () -> (double) controller.getTargetDelayNanos() / 1e9);
    }

    /** Thread-safe. */
    int getSize() {
        return size;
    }

    /** Thread-safe. */
    double getLoad() {
        return (double) (slotCount + getReservationCount()) / size;
    }

    /**
     * Returns false if {@code key} is flooded. A request takes its slot only after its body, so the admissions of the
     * current interval have the same limit as the slots. Thread-safe.
     */
    boolean admitKey(String key) {
        if (isKeyFlooded(key)) {
            return false;
        }
        admissionCountsByKeyHash.incrementAndGet(findBucket(key));
        return true;
    }

    private boolean isKeyFlooded(String key) {
        int bucket = findBucket(key);
        int keySlotCount = Math.max(slotCountsByKeyHash.get(bucket), admissionCountsByKeyHash.get(bucket));
        double maxShare = isContended ? CONTENDED_MAX_KEY_SHARE : MAX_KEY_SHARE;
        return keySlotCount >= Math.max(AdmissionController.MIN_WINDOW_SIZE, maxShare * (isDelayed ? slotCount : size))
                && (isDelayed || getLoad() >= (isContended ? CONTENDED_KEY_REFUSAL_LOAD : KEY_REFUSAL_LOAD));
    }

    /** Records that a front end refused a client. Thread-safe. */
    void recordRefusal() {
        lastRefusalNanos = clock.getNanoTime();
    }

    /** Whether the window has been nearly full for about a second. */
    boolean isPersistentlyFull() {
        return meanLoad > REDUCTION_START_LOAD;
    }

    long getNanosSinceRefusal() {
        return clock.getNanoTime() - lastRefusalNanos;
    }

    /** Adds a reservation and returns the counter to decrement when it ends. Thread-safe. */
    AtomicInteger addReservation() {
        AtomicInteger reservations = currentReservations;
        reservations.incrementAndGet();
        return reservations;
    }

    /**
     * Sets how long a processed request stays outside the window. A large cluster delays deliveries on purpose, which
     * is not load.
     */
    void setDeliveryLingerNanos(long deliveryLingerNanos) {
        this.deliveryLingerNanos = deliveryLingerNanos;
    }

    Slot acquireSlot(List<String> keys) {
        Slot slot = new Slot(keys);
        slots.add(slot);
        updateCounts(keys, 1);
        return slot;
    }

    /**
     * Ends an update interval. A {@code backlogPressure} between 1 and 2 closes the window gradually, which frees CPU
     * for a deferred stage that has exceeded its backlog cap.
     */
    void updateSize(long blockingNanos, long drainNanosPerItem, double backlogPressure) {
        long nowNanos = clock.getNanoTime();
        while (!lingeringSlots.isEmpty() && nowNanos - lingeringSlots.getFirst().processedNanos > deliveryLingerNanos) {
            lingeringSlots.removeFirst().endLinger(nowNanos);
        }
        if (isEvictionEnabled && !slots.isEmpty()) {
            long maxAgeNanos = controller.getTargetDelayNanos();
            for (Slot slot : slots.stream()
                    .takeWhile(slot -> nowNanos - slot.startNanos > maxAgeNanos)
                    .filter(slot -> slot.isEvictable && nowNanos - slot.processedNanos > maxAgeNanos)
                    .toList()) {
                slot.release();
                controller.recordEviction();
            }
        }
        isContended = getNanosSinceRefusal() < CONTENTION_NANOS;
        meanLoad += LOAD_SMOOTHING * (Math.min(getLoad(), MAX_SAMPLED_LOAD) - meanLoad);
        double fullness = Math.clamp((meanLoad - REDUCTION_START_LOAD) / (1 - REDUCTION_START_LOAD), 0, 1);
        controller.setMinTargetDelay(MIN_TARGET_DELAY.minusNanos((long) (fullness * MAX_TARGET_REDUCTION_NANOS)));
        // While refusing a flooded key drains the delay, a smaller window would only refuse the other keys.
        isDelayed = slots.size() > size / 4
                && nowNanos - slots.iterator().next().startNanos > controller.getTargetDelayNanos();
        boolean isFloodDraining = isDelayed
                && slots.stream()
                                .filter(slot -> isKeyFlooded(slot.keys.getFirst()))
                                .count()
                        > slots.size() * MAX_KEY_SHARE;
        controller.updateWindow(
                nowNanos, isFloodDraining ? 0 : slots.size(), getReservationCount(), blockingNanos, drainNanosPerItem);
        double openShare = Math.clamp(2 - backlogPressure, 0, 1);
        size = Math.max(
                AdmissionController.MIN_WINDOW_SIZE, (int) (controller.getWindowSize() * openShare * openShare));
        for (int bucket = 0; bucket < KEY_BUCKET_COUNT; bucket++) {
            admissionCountsByKeyHash.setPlain(bucket, 0);
        }
        previousReservations = currentReservations;
        currentReservations = new AtomicInteger();
    }

    private int getReservationCount() {
        return currentReservations.get() + previousReservations.get();
    }

    private void updateCounts(List<String> keys, int delta) {
        slotCount = slots.size();
        for (String key : keys) {
            slotCountsByKeyHash.addAndGet(findBucket(key), delta);
        }
    }

    private static int findBucket(String key) {
        return Math.floorMod(key.hashCode(), KEY_BUCKET_COUNT);
    }
}
