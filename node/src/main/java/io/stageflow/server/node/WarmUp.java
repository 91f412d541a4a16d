package io.stageflow.server.node;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how cold a node is after its start. Until the JIT compiler has caught up, the node has a fraction of its
 * capacity, and would refuse mail that the warm nodes can take. Thread-safe.
 *
 * <p>Compilation follows the work done, so the coldness falls with the CPU time since the node began to accept
 * requests. An almost idle node becomes warm by the clock instead.
 */
final class WarmUp {
    private static final double MIN_SHARE = 0.05;
    private static final double WARM_CPU_SECONDS = 45;
    private static final Duration MAX_DURATION = Duration.ofMinutes(5);

    private record Start(long nanos, double cpuSeconds) {}

    private final LongSupplier nanoTime;
    private final DoubleSupplier cpuSeconds;
    private final BooleanSupplier isAccepting;
    private @Nullable Start start;
    private double progress;

    WarmUp(LongSupplier nanoTime, DoubleSupplier cpuSeconds, BooleanSupplier isAccepting) {
        this.isAccepting = isAccepting;
        this.nanoTime = nanoTime;
        this.cpuSeconds = cpuSeconds;
    }

    /** Returns a value that falls from 1 to 0, beginning with the first call while the node accepts requests. */
    synchronized double measureColdness() {
        if (start == null && isAccepting.getAsBoolean()) {
            start = new Start(nanoTime.getAsLong(), cpuSeconds.getAsDouble());
        }
        if (start != null && progress < 1) {
            progress = Math.max(
                    (cpuSeconds.getAsDouble() - start.cpuSeconds()) / WARM_CPU_SECONDS,
                    (double) (nanoTime.getAsLong() - start.nanos()) / MAX_DURATION.toNanos());
        }
        return Math.max(0, 1 - progress);
    }

    /** Returns the load balancer's weight. */
    int scaleWeight(int weightPercent) {
        return (int) Math.round(weightPercent * Math.max(MIN_SHARE, 1 - measureColdness()));
    }
}
