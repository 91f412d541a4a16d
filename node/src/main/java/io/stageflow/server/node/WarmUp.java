package io.stageflow.server.node;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lowers the load balancer's weight of a node that has just started. Until the JIT compiler has caught up, the node has
 * a fraction of its capacity, and would refuse mail that the warm nodes can take. Used by one thread.
 *
 * <p>Compilation follows the work done, so the weight rises with the CPU time since the node began to accept requests.
 * An almost idle node gets its full weight by the clock instead.
 */
final class WarmUp {
    private static final double MIN_SHARE = 0.05;
    private static final double WARM_CPU_SECONDS = 45;
    private static final Duration MAX_DURATION = Duration.ofMinutes(5);

    private record Start(long nanos, double cpuSeconds) {}

    private final LongSupplier nanoTime;
    private final DoubleSupplier cpuSeconds;
    private @Nullable Start start;

    WarmUp(LongSupplier nanoTime, DoubleSupplier cpuSeconds) {
        this.nanoTime = nanoTime;
        this.cpuSeconds = cpuSeconds;
    }

    /** The first call begins the warm-up. */
    int scaleWeight(int weightPercent) {
        if (start == null) {
            start = new Start(nanoTime.getAsLong(), cpuSeconds.getAsDouble());
        }
        double progress = Math.max(
                (cpuSeconds.getAsDouble() - start.cpuSeconds()) / WARM_CPU_SECONDS,
                (double) (nanoTime.getAsLong() - start.nanos()) / MAX_DURATION.toNanos());
        return (int) Math.round(weightPercent * Math.clamp(progress, MIN_SHARE, 1));
    }
}
