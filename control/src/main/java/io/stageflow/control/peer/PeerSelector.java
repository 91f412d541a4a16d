package io.stageflow.control.peer;

import static io.stageflow.control.ControlSettings.LOOP_WAITS_PER_REQUEST;
import static io.stageflow.control.ControlSettings.REMOTE_COST_FACTOR;
import static io.stageflow.control.ControlSettings.SIGNIFICANT_DELAY_NANOS;
import static io.stageflow.control.ControlSettings.UNRESPONSIVE_LATENCY_NANOS;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The one cost function by which stage batches, appends, reads and deferred ranges choose a node: the lowest cost wins.
 * Work raises a node's offload level and thereby its cost, so each node ends up with a share that fits its spare
 * capacity. Not thread-safe.
 */
public final class PeerSelector {
    /** Random values last this long, so that the items of one batch make the same choice and share a request. */
    private static final long RANDOM_INTERVAL_NANOS = 10_000_000;

    /** Above the usual differences between healthy nodes, and below the cost of a slow one. */
    private static final double OFFLOAD_COST_NANOS = 200e6;

    private final PeerHealth health;
    private final RandomGenerator random;
    private final long seed;

    public PeerSelector(PeerHealth health, RandomGenerator random) {
        this.health = health;
        this.random = random;
        this.seed = random.nextLong();
    }

    /**
     * Returns the cost of a request that should take {@code expectedNanos} on {@code nodeId}, judging by earlier ones.
     * The node's report is a lower bound on that time. The cost of a suspected node is infinite.
     */
    public double getCostNanos(int nodeId, Resource resource, double expectedNanos) {
        HealthReport report = health.getReport(nodeId);
        double cpuNanos = (double) (LOOP_WAITS_PER_REQUEST * report.cpuDelayNanos());
        double diskNanos = resource == Resource.APPEND ? (double) report.diskDelayNanos() : 0;
        // Random rounding turns a level into a share of the requests.
        double offloadSteps = Math.floor(report.offloadLevel() + getRandomFraction(health.localNodeId));
        if (nodeId == health.localNodeId) {
            // A remote read saves this node no CPU.
            boolean sendsAway = offloadSteps > 1 && resource != Resource.READ;
            return Math.max(expectedNanos, cpuNanos + diskNanos) + (sendsAway ? OFFLOAD_COST_NANOS : 0);
        }
        if (health.isSuspected(nodeId)) {
            return Double.POSITIVE_INFINITY;
        }
        HealthReport localReport = health.getReport(health.localNodeId);
        double remoteNanos = Math.max(
                (double) PeerHealth.subtractLoopWaits(expectedNanos, localReport.cpuDelayNanos()),
                cpuNanos + diskNanos + (double) report.networkDelayNanos());
        // Remote work waits for this node's event loop too. A busy node ignores that, or it would keep its work.
        if (localReport.condition() == NodeCondition.HEALTHY) {
            remoteNanos += (double) (LOOP_WAITS_PER_REQUEST * localReport.cpuDelayNanos());
        }
        double costNanos = REMOTE_COST_FACTOR * remoteNanos + SIGNIFICANT_DELAY_NANOS;
        // Many nodes append and score on the same reports, so without jitter they would all choose the same peer.
        if (resource == Resource.APPEND) {
            costNanos *= random.nextDouble(1, REMOTE_COST_FACTOR);
            // The peer may have stopped, so the spare CPU in its last report must not attract the hedge.
            if (health.hasOverdueRequest(nodeId, resource)) {
                offloadSteps = OffloadController.MAX_LEVEL;
            }
        } else if (resource == Resource.STAGE) {
            costNanos *= 1 + (REMOTE_COST_FACTOR - 1) * getRandomFraction(nodeId);
        }
        return costNanos + offloadSteps * OFFLOAD_COST_NANOS + (health.isSlow(nodeId) ? UNRESPONSIVE_LATENCY_NANOS : 0);
    }

    private double getRandomFraction(int nodeId) {
        long interval = Math.floorDiv(health.clock.getAsLong(), RANDOM_INTERVAL_NANOS);
        return new SplittableRandom(seed + (interval << Integer.SIZE) + nodeId).nextDouble();
    }

    /** Whether no peer can cost less than {@code costNanos}, so that none needs to be considered. */
    public static boolean isBelowAnyRemoteCost(double costNanos) {
        return costNanos <= SIGNIFICANT_DELAY_NANOS;
    }
}
