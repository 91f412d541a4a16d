package io.stageflow.control;

import io.stageflow.control.retry.RetryPolicy;
import java.time.Duration;

/**
 * The constants of the control layer. Each comment gives the effect, and the journal entry that has the measurement.
 */
public final class ControlSettings {
    // Load and admission.

    /** The mean interval between two samples of a node's load. journal/admission-cutoff.md. */
    public static final long LOAD_TICK_NANOS = 50_000_000;

    /** The weight of one tick in the means of the load, and in the window. journal/admission-cutoff.md. */
    public static final double LOAD_SMOOTHING = 0.1;

    /**
     * A node whose mean event loop delay exceeds this is starved. Admission keeps the delay below half of it.
     * journal/cpu-starved-nodes.md.
     */
    public static final long STARVATION_DELAY_NANOS = 80_000_000;

    /** Starvation outlasts the delay by this time, because shedding work removes it. journal/cpu-starved-nodes.md. */
    public static final long STARVATION_HOLD_NANOS = 5_000_000_000L;

    /**
     * The mean time from a complete body to the end of the stateless stages on an overloaded node. A shorter one leaves
     * the CPU idle. journal/admission-cutoff.md.
     */
    public static final long TARGET_LATENCY_NANOS = 100_000_000;

    /** The most by which idle CPU time extends that target. journal/idle-cpu.md. */
    public static final long MAX_IDLE_CPU_ALLOWANCE_NANOS = 100_000_000;

    /** How often a request waits for an event loop until it is stored, at most. journal/admission-cutoff.md. */
    public static final int QUEUE_VISIT_COUNT = 10;

    /** A longer round trip of a heartbeat is a queue in the network, so it is load. journal/network-delay.md. */
    public static final long MAX_ROUND_TRIP_NANOS = 1_000_000_000;

    /**
     * A delivery waits for the previous request and for its own. Each passes a relay, the leader and a follower.
     * journal/network-delay.md.
     */
    public static final int DELIVERY_ROUND_TRIP_COUNT = 6;

    /**
     * More time to store a request is a queue in the network or at a disk, unless heartbeats take as long.
     * journal/admission-cutoff.md.
     */
    public static final double MAX_NETWORK_DELAY_NANOS = 400e6;

    /** Admission closes when most accepted requests wait longer for their partitions. journal/admission-cutoff.md. */
    public static final long MAX_BACKLOG_AGE_NANOS = 4_000_000_000L;

    /**
     * A leader limits its partition's rate once an operation takes this long, and grants nothing from twice that. A
     * delivery may wait for two operations. journal/delivery-credits.md.
     */
    public static final double TARGET_PARTITION_DELAY_NANOS = 1.5e9;

    /** The smallest admission window, in requests. journal/admission-cutoff.md. */
    public static final int MIN_WINDOW_SIZE = 32;

    /** The window to which an idle node returns, which sets the burst that it admits. journal/admission-cutoff.md. */
    public static final int INITIAL_WINDOW_SIZE = 128;

    /**
     * The change of the cutoff per tick and unit of error. A window that is filled twice raises it by one priority step
     * in 0.4 s. journal/admission-cutoff.md.
     */
    public static final double CUTOFF_GAIN = 0.02;

    /**
     * A client holds the window for at most twice this time while its request arrives. Keys get their shares per such
     * interval. journal/admission-cutoff.md.
     */
    public static final long RESERVATION_INTERVAL_NANOS = 250_000_000;

    /**
     * The priority of work beyond its share: above deferred work, and below every client's.
     * journal/admission-by-cost.md.
     */
    public static final double EXCESS_PRIORITY = 0.375;

    /** The cost of each further key of a request, which costs 1 with its first. journal/admission-by-cost.md. */
    public static final double FURTHER_KEY_COST = 1.0 / 16;

    /** The share of admissions beyond which a key has the lowest priority. journal/admission-window.md. */
    public static final double MAX_KEY_SHARE = 0.03;

    /**
     * The cap of a deferred backlog, as the time in which its nodes could process it with all their CPU. Half of peak
     * leaves them a quarter or more, so it then drains within 5 minutes. journal/deferral-pace.md.
     */
    public static final long MAX_DEFERRED_WORK_NANOS = 75_000_000_000L;

    /** An overload defers all outputs until the backlog has this age. journal/deferral-pace.md. */
    public static final long FULL_DEFERRAL_NANOS = 60_000_000_000L;

    /** A longer overload defers a share of them, such that it reaches the cap at this age. journal/deferral-pace.md. */
    public static final long PACED_DEFERRAL_NANOS = 900_000_000_000L;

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

    /** Below this CPU utilization, a node leaves no work to its partners. journal/load-balancing.md. */
    public static final double MIN_OFFLOAD_UTILIZATION = 0.7;

    /** Only from this CPU utilization, it leaves them all movable work. journal/load-balancing.md. */
    public static final double MAX_OFFLOAD_UTILIZATION = 0.9;

    /** A smaller excess over the partners' CPU utilization moves no work. journal/load-balancing.md. */
    public static final double OFFLOAD_MARGIN = 0.05;

    /** The change of the offload level per heartbeat interval and unit of that excess. journal/load-balancing.md. */
    public static final double OFFLOAD_GAIN = 0.2;

    /** A node that has just started needs this multiple of a warm one's time for a request. journal/zone-outage.md. */
    public static final double COLD_SLOWDOWN = 4;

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

    /** Up to this CPU utilization, an event loop handles every event at once. journal/cycles.md. */
    public static final double MIN_CYCLE_UTILIZATION = 0.6;

    /** From this CPU utilization, its cycles may have the longest interval. journal/cycles.md. */
    public static final double MAX_CYCLE_UTILIZATION = 0.75;

    /** Up to this utilization, with deferred work, a saving of CPU is not worth any latency. journal/cycles.md. */
    public static final double MIN_CYCLE_TOTAL_UTILIZATION = 0.88;

    /** From this utilization, with deferred work, the CPU counts as saturated. journal/cycles.md. */
    public static final double MAX_CYCLE_TOTAL_UTILIZATION = 0.96;

    /** The longest interval between two cycles. An IMAP command waits for up to eight. journal/cycles.md. */
    public static final long MAX_CYCLE_NANOS = 10_000_000;

    /** The longest interval between two cycles in a lasting overload. journal/overload-batching.md. */
    public static final long MAX_OVERLOAD_CYCLE_NANOS = 25_000_000;

    /** Such a cycle is extended while the mean wait of a task stays below this. journal/overload-batching.md. */
    public static final long OVERLOAD_TASK_WAIT_NANOS = 20_000_000;

    /**
     * The interval of appends in a lasting overload, out of 1 s for an acknowledgment. journal/overload-batching.md.
     */
    public static final Duration OVERLOAD_APPEND_INTERVAL = Duration.ofMillis(120);

    /** An overload counts as lasting after this time, and so does its end. journal/overload-batching.md. */
    public static final long LASTING_OVERLOAD_NANOS = 2_000_000_000L;

    /** An admitted request waits for four cycles to start, for half an interval each. journal/cycles.md. */
    public static final int CYCLES_PER_REQUEST = 2;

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
