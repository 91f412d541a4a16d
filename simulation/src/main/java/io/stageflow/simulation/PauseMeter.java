package io.stageflow.simulation;

import java.time.Duration;
import java.util.function.DoubleConsumer;

/**
 * Measures the share of time in which a process runs, as the CPU meter of a real one does. It starts after a pause, and
 * stops after an interval without one. An interval that would end in a pause lasts until the end of that pause.
 */
final class PauseMeter {
    private final Simulation simulation;
    private final Duration interval;
    private final DoubleConsumer runShareConsumer;
    private boolean isPaused;
    private boolean isTimerScheduled;
    private boolean isMeasuring;
    private long startNanos;
    private long pauseStartNanos;
    private long pausedNanos;

    PauseMeter(Simulation simulation, Duration interval, DoubleConsumer runShareConsumer) {
        this.simulation = simulation;
        this.interval = interval;
        this.runShareConsumer = runShareConsumer;
    }

    void setPaused(boolean isPaused) {
        boolean wasPaused = this.isPaused;
        this.isPaused = isPaused;
        if (isPaused && !wasPaused) {
            pauseStartNanos = simulation.getNanoTime();
        } else if (wasPaused && !isPaused) {
            pausedNanos += simulation.getNanoTime() - pauseStartNanos;
            endIntervalIfDue();
        }
    }

    private void endIntervalIfDue() {
        if (isPaused || isTimerScheduled) {
            return;
        }
        if (isMeasuring) {
            runShareConsumer.accept(1 - (double) pausedNanos / (double) (simulation.getNanoTime() - startNanos));
        }
        isMeasuring = pausedNanos > 0;
        pausedNanos = 0;
        startNanos = simulation.getNanoTime();
        if (isMeasuring) {
            isTimerScheduled = true;
            simulation.schedule(interval, () -> {
                isTimerScheduled = false;
                endIntervalIfDue();
            });
        }
    }
}
