package io.stageflow.control.peer;

/**
 * What a node says about itself in its heartbeats.
 *
 * @param cpuDelayNanos the event loop delay of its {@code NodeLoad}
 * @param diskDelayNanos the duration of an fsync, less the waits for the event loop
 * @param networkDelayNanos its shortest round trip to a partner, less the waits for the event loop
 * @param cpuUtilization that of its {@code NodeLoad}, or 1 while it refuses requests
 * @param offloadLevel from 0 to 2; see {@link OffloadController}
 */
public record HealthReport(
        long cpuDelayNanos,
        long diskDelayNanos,
        long networkDelayNanos,
        double cpuUtilization,
        double offloadLevel,
        NodeCondition condition) {
    static final HealthReport UNKNOWN = new HealthReport(0, 0, 0, 0, 0, NodeCondition.HEALTHY);
    static final HealthReport UNKNOWN_SLOW = new HealthReport(0, 0, 0, 0, 0, NodeCondition.SLOW);
}
