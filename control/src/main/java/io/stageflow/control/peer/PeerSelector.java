package io.stageflow.control.peer;

import static io.stageflow.control.ControlSettings.LOOP_WAITS_PER_REQUEST;
import static io.stageflow.control.ControlSettings.REMOTE_COST_FACTOR;
import static io.stageflow.control.ControlSettings.SIGNIFICANT_DELAY_NANOS;
import static io.stageflow.control.ControlSettings.UNRESPONSIVE_LATENCY_NANOS;

import java.util.random.RandomGenerator;

/**
 * The one cost function by which stage batches, appends, reads and deferred ranges choose a node: the lowest cost wins.
 * Work raises a node's CPU delay and thereby its cost, so each node ends up with a share that fits its spare capacity.
 * Not thread-safe.
 */
public final class PeerSelector {
    private final PeerHealth health;
    private final RandomGenerator random;

    public PeerSelector(PeerHealth health, RandomGenerator random) {
        this.health = health;
        this.random = random;
    }

    /**
     * Returns the cost of a request that should take {@code expectedNanos} on {@code nodeId}, judging by earlier ones.
     * The node's report is a lower bound on that time. The cost of a suspected node is infinite.
     */
    public double getCostNanos(int nodeId, Resource resource, double expectedNanos) {
        HealthReport report = health.getReport(nodeId);
        double cpuNanos = (double) (LOOP_WAITS_PER_REQUEST * report.cpuDelayNanos());
        double diskNanos = resource == Resource.APPEND ? (double) report.diskDelayNanos() : 0;
        if (nodeId == health.localNodeId) {
            return Math.max(expectedNanos, cpuNanos + diskNanos);
        }
        if (health.isSuspected.test(nodeId)) {
            return Double.POSITIVE_INFINITY;
        }
        // A busy node would otherwise take its own delay for that of every peer, and keep its work.
        double remoteNanos = Math.max(
                (double) PeerHealth.subtractLoopWaits(
                        expectedNanos, health.getReport(health.localNodeId).cpuDelayNanos()),
                cpuNanos + diskNanos + (double) report.networkDelayNanos());
        double costNanos = REMOTE_COST_FACTOR * remoteNanos + SIGNIFICANT_DELAY_NANOS;
        // Many nodes append and score on the same reports, so without jitter they would all choose the same peer.
        if (resource == Resource.APPEND || resource == Resource.STAGE) {
            costNanos *= random.nextDouble(1, REMOTE_COST_FACTOR);
        }
        return costNanos + (health.isSlow(nodeId) ? UNRESPONSIVE_LATENCY_NANOS : 0);
    }

    /** Whether no peer can cost less than {@code costNanos}, so that none needs to be considered. */
    public static boolean isBelowAnyRemoteCost(double costNanos) {
        return costNanos <= SIGNIFICANT_DELAY_NANOS;
    }
}
