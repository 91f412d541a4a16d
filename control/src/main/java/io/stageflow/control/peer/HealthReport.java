package io.stageflow.control.peer;

/**
 * What a node says about itself in its heartbeats.
 *
 * @param cpuDelayNanos the event loop delay of its {@code NodeLoad}
 * @param diskDelayNanos the duration of an fsync, less the waits for the event loop
 * @param networkDelayNanos its shortest round trip to a partner, less the waits for the event loop
 */
public record HealthReport(long cpuDelayNanos, long diskDelayNanos, long networkDelayNanos, NodeCondition condition) {
    static final HealthReport UNKNOWN = new HealthReport(0, 0, 0, NodeCondition.HEALTHY);
}
