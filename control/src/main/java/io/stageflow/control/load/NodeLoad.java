package io.stageflow.control.load;

/**
 * How long work waits for the resources of one node. Deliberate linger and network time are not load.
 *
 * @param eventLoopDelayNanos how long a ready task waits for an event loop
 * @param logDelayNanos how long the batches wait that do not fit into the message log's next write
 * @param stageDelayNanos how long an accepted request waits for the workers of the stateless stages
 * @param backlogAgeNanos how long most accepted requests have waited for their partitions; see {@link BacklogTracker}
 * @param memoryShare the bytes of accepted requests, divided by those at which admission stops
 * @param cpuUtilization the CPU time of all work but the deferred, divided by the CPU time that the node's quota, its
 *     affinity and other processes leave it
 * @param isStarved whether the node lacks the CPU even for the work that other nodes send it
 * @param cycleNanos the interval between the cycles of the event loop, or 0 if it handles every event at once
 */
public record NodeLoad(
        long eventLoopDelayNanos,
        long logDelayNanos,
        long stageDelayNanos,
        long backlogAgeNanos,
        double memoryShare,
        double cpuUtilization,
        boolean isStarved,
        long cycleNanos) {
    public static final NodeLoad IDLE = new NodeLoad(0, 0, 0, 0, 0, 0, false, 0);
}
