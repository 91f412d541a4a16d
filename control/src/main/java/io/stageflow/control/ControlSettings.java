package io.stageflow.control;

import io.stageflow.control.retry.RetryPolicy;
import java.time.Duration;

/**
 * The constants of the control layer. Each comment gives the effect, and the journal entry that has the measurement.
 */
public final class ControlSettings {
    // Load and admission.

    // Peer selection.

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
