package io.stageflow.control.peer;

import static io.stageflow.control.ControlSettings.MAX_OFFLOAD_UTILIZATION;
import static io.stageflow.control.ControlSettings.MIN_OFFLOAD_UTILIZATION;
import static io.stageflow.control.ControlSettings.OFFLOAD_GAIN;
import static io.stageflow.control.ControlSettings.OFFLOAD_MARGIN;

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

    /** Returns the new level. {@code partnerUtilization} is the mean among the partners that can take work. */
    double updateLevel(double utilization, double partnerUtilization) {
        double minUtilization =
                MIN_OFFLOAD_UTILIZATION + (MAX_OFFLOAD_UTILIZATION - MIN_OFFLOAD_UTILIZATION) * level / MAX_LEVEL;
        double excess = utilization - Math.max(minUtilization, partnerUtilization + OFFLOAD_MARGIN);
        level = Math.clamp(level + OFFLOAD_GAIN * excess, 0, MAX_LEVEL);
        return level;
    }
}
