package io.stageflow.mail.sender;

import io.stageflow.control.admission.AdmissionController;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A queueing model of a one-core node with the real {@link AdmissionController}, in steps of 1 ms. The event loop and
 * the workers share the CPU equally, and acknowledgments and deliveries complete in batches.
 */
final class NodeModel implements Source<Integer> {
    private static final int LOG_INTERVAL_MILLIS = 20;
    private static final int DELIVERY_INTERVAL_MILLIS = 60;

    private record Task(int submitMillis, int costMicros, Runnable action) {}

    private final AdmissionController controller = new AdmissionController(0, Duration.ofMillis(290));
    private final ArrayDeque<Task> eventLoopTasks = new ArrayDeque<>();
    private final ArrayDeque<Task> workerTasks = new ArrayDeque<>();
    private final Map<Integer, List<Runnable>> timersByMillis = new HashMap<>();
    private double creditMicros;
    private long eventLoopLeadMicros;
    private int reservationCount;
    private int inFlightCount;

    int nowMillis;
    int deliveredCount;
    double cpuSpeed = 1;
    IntSupplier networkDelayMillis = () -> 5;

    long getNanoTime() {
        return nowMillis * 1_000_000L;
    }

    long getEventLoopDelayNanos() {
        return eventLoopTasks.isEmpty()
                ? 0
                : (nowMillis - eventLoopTasks.element().submitMillis()) * 1_000_000L;
    }

    void runOnEventLoop(int costMicros, Runnable action) {
        eventLoopTasks.add(new Task(nowMillis, costMicros, action));
    }

    void scheduleAction(int delayMillis, Runnable action) {
        timersByMillis
                .computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayList<>())
                .add(action);
    }

    void advanceTime() {
        Objects.requireNonNullElse(timersByMillis.remove(++nowMillis), List.<Runnable>of())
                .forEach(Runnable::run);
        creditMicros = Math.min(0, creditMicros) + 1000 * cpuSpeed;
        while (creditMicros > 0 && !(eventLoopTasks.isEmpty() && workerTasks.isEmpty())) {
            boolean isEventLoop = workerTasks.isEmpty() || (!eventLoopTasks.isEmpty() && eventLoopLeadMicros <= 0);
            Task task = (isEventLoop ? eventLoopTasks : workerTasks).remove();
            eventLoopLeadMicros = Math.clamp(
                    eventLoopLeadMicros + (isEventLoop ? task.costMicros() : -task.costMicros()), -3000, 3000);
            creditMicros -= task.costMicros();
            task.action().run();
        }
        if (nowMillis % AdmissionController.UPDATE_INTERVAL.toMillis() == 0) {
            controller.updateWindow(getNanoTime(), inFlightCount, reservationCount, 0, 50_000);
        }
    }

    @Override
    public double getLoad() {
        return (double) (inFlightCount + reservationCount) / getWindowSize();
    }

    @Override
    public int getWindowSize() {
        return controller.getWindowSize();
    }

    @Override
    public @Nullable OverloadReason checkKey(String key) {
        return null;
    }

    @Override
    public SourceSession<Integer> openSession() {
        return (_, maxLoad) -> {
            if (getLoad() >= maxLoad) {
                return new Admission.Refused<>(OverloadReason.WINDOW_FULL);
            }
            reservationCount++;
            return new Admission.Admitted<>(new ModelUpload());
        };
    }

    /**
     * Runs {@code action} after a worker has spent {@code costMicros}, the current batch has ended and the network has
     * delayed it.
     */
    private void runInBatch(int costMicros, int intervalMillis, int extraDelayMillis, Runnable action) {
        workerTasks.add(new Task(
                nowMillis,
                costMicros,
                () -> scheduleAction(
                        intervalMillis - nowMillis % intervalMillis + extraDelayMillis + networkDelayMillis.getAsInt(),
                        action)));
    }

    /** The input of a request is its CPU cost after the commit. */
    private final class ModelUpload implements Upload<Integer> {
        @Override
        public CompletableFuture<Void> writeBody(ByteBuffer bytes) {
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<String> commit(List<String> keys, Integer costMicros, Runnable onApplied) {
            reservationCount--;
            int earlierCount = inFlightCount++;
            long startNanos = getNanoTime();
            CompletableFuture<String> acknowledgment = new CompletableFuture<>();
            runInBatch(costMicros / 3, LOG_INTERVAL_MILLIS, 0, () -> {
                acknowledgment.complete("");
                runInBatch(2 * costMicros / 3, DELIVERY_INTERVAL_MILLIS, DELIVERY_INTERVAL_MILLIS, () -> {
                    inFlightCount--;
                    deliveredCount++;
                    controller.recordCompletion(getNanoTime() - startNanos, earlierCount);
                    onApplied.run();
                });
            });
            return acknowledgment;
        }

        @Override
        public void abort() {
            reservationCount--;
        }
    }
}
