package io.stageflow.control.peer;

import static io.stageflow.control.ControlSettings.MAX_OFFLOAD_UTILIZATION;
import static io.stageflow.control.ControlSettings.MIN_OFFLOAD_UTILIZATION;
import static io.stageflow.control.ControlSettings.OFFLOAD_GAIN;
import static io.stageflow.control.ControlSettings.OFFLOAD_MARGIN;

import io.stageflow.control.load.LoadMonitor;

/**
 * An integral controller that decides how much movable work a node leaves to its partners, until it has spare CPU or
 * its utilization is close to theirs. Not thread-safe.
 *
 * <p>Up to level 1, the node declines that share of its partners' work, which costs the cluster nothing. The part above
 * 1 is the share of its own work that it sends away, which costs a transfer.
 */
final class OffloadController {
    static final double MAX_LEVEL = 2;

    private double level;

    /**
     * Returns the new level. {@code partnerUtilization} is the mean among the partners that can take work. A node with
     * {@code relativeColdness} offloads before it is saturated, if its partners' load would saturate it.
     */
    double updateLevel(double utilization, double partnerUtilization, double relativeColdness) {
        double minUtilization =
                MIN_OFFLOAD_UTILIZATION + (MAX_OFFLOAD_UTILIZATION - MIN_OFFLOAD_UTILIZATION) * level / MAX_LEVEL;
        double excess = utilization - Math.max(minUtilization, partnerUtilization + OFFLOAD_MARGIN);
        boolean wouldSaturate =
                partnerUtilization * LoadMonitor.computeSlowdown(relativeColdness) > MAX_OFFLOAD_UTILIZATION;
        level = Math.clamp(level + OFFLOAD_GAIN * excess, wouldSaturate ? MAX_LEVEL * relativeColdness : 0, MAX_LEVEL);
        return level;
    }
}
