package io.stageflow.control;

import io.stageflow.control.retry.RetryPolicy;
import java.time.Duration;

/**
 * The constants of the control layer. Each comment gives the effect, and the journal entry that has the measurement.
 */
public final class ControlSettings {
    // Load and admission.

    // Peer selection.

    /** Moving work costs CPU on two nodes, so the peer must be this many times faster. journal/peer-health.md. */
    public static final double REMOTE_COST_FACTOR = 2;

    /** A smaller difference in latency moves no work and makes no node slow. journal/peer-health.md. */
    public static final double SIGNIFICANT_DELAY_NANOS = 10e6;

    /** A request's latency contains this multiple of each node's event loop delay. journal/peer-health.md. */
    public static final int LOOP_WAITS_PER_REQUEST = 4;

    /** The latency that a failure counts as, and that a slow peer adds to its cost. journal/peer-health.md. */
    public static final double UNRESPONSIVE_LATENCY_NANOS = 1e9;

    /** The weight of a new sample in a peer's mean latency. journal/peer-health.md. */
    public static final double LATENCY_SMOOTHING = 0.3;

    /** A node is slow above this multiple of its partners' median delay. journal/leadership-transfer.md. */
    public static final double SLOW_DELAY_FACTOR = 3;

    /** A node becomes busy or slow after this many heartbeat intervals with the cause. journal/peer-health.md. */
    public static final int CONDITION_ONSET_TICKS = 6;

    /** It stays so for at least this many heartbeat intervals without the cause. journal/peer-health.md. */
    public static final int CONDITION_HOLD_TICKS = 25;

    // Retries.

    /** Appends, reads and stage batches, for which a client waits. journal/retries.md. */
    public static final RetryPolicy FOREGROUND_RETRY = new RetryPolicy(Duration.ofMillis(40), Duration.ofSeconds(2));

    /** Deliveries to relays and leaders, and other work that is already durable. journal/retries.md. */
    public static final RetryPolicy DELIVERY_RETRY = new RetryPolicy(Duration.ofMillis(500), Duration.ofSeconds(8));

    /** Requests that may wait for an election, and deferred ranges. journal/retries.md. */
    public static final RetryPolicy BACKGROUND_RETRY = new RetryPolicy(Duration.ofSeconds(3), Duration.ofSeconds(24));

    /** A timeout exceeds its policy's minimum by this multiple of the expected latency. journal/retries.md. */
    public static final double TIMEOUT_LATENCY_FACTOR = 3;

    /** The hedges and early retries that a node may send per first attempt. journal/retries.md. */
    public static final double RETRY_SHARE = 0.05;

    /** The hedges and early retries that a node may send at once, as when a peer fails. journal/retries.md. */
    public static final int RETRY_BURST_COUNT = 1000;

    // Linger and batches.

    /** The interval between a busy writer's appends, out of 100 ms for an acknowledgment. journal/linger.md. */
    public static final Duration APPEND_INTERVAL = Duration.ofMillis(40);

    /** A node's delivery and Raft requests cost about 1% of a core at this rate. journal/linger.md. */
    public static final int ROUND_REQUESTS_PER_SECOND = 50;

    /** A delivery round is a multiple of this, so that it shares socket writes with heartbeats. journal/linger.md. */
    public static final Duration ROUND_STEP = Duration.ofMillis(200);

    /** The longest delivery round. All hops together linger for at most twice this, out of 2 s. journal/linger.md. */
    public static final Duration MAX_ROUND = Duration.ofMillis(600);

    /** The batches that an idle hop sends at once before it starts to linger. journal/linger.md. */
    public static final int IDLE_FLUSH_COUNT = 8;

    private ControlSettings() {}
}
