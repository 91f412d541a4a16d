package io.stageflow.cluster.io;

/**
 * The mechanisms that a benchmark can disable to measure what each is worth. Production enables all of them; safety
 * depends on none. The measurements are in {@code journal/ablation.md}.
 */
public enum Mechanism {
    /** Disabled: stateless stages run on the writer. */
    DISTRIBUTED_QUEUE,
    /** Disabled: a body is read from a fixed copy. */
    GRADUATED_DECLUSTERING,
    /** Disabled: a writer appends to a fixed pair. */
    PAIR_SELECTION,
    /** Disabled: a slow node remains the leader of its partitions. */
    LEADERSHIP_TRANSFER,
    /** Disabled: requests are admitted until memory is full. */
    ADMISSION_CONTROL,
    /** Disabled: a slow partition or a flooded key may fill the whole admission window. */
    PARTITION_REFUSAL,
    /** Disabled: deliveries never linger to share a Raft operation. */
    DELIVERY_BATCHING,
    /** Disabled: a saturated writer skips no delivery round, and its mail arrives 0.3 s sooner on average. */
    LONG_ROUNDS,
    /** Disabled: an overloaded node syncs its Raft log at once, and commands end up to 50 ms sooner. */
    RAFT_LINGER,
    /** Disabled: all three members execute every entry, also under load. See {@code journal/copied-writes.md}. */
    COPIED_WRITES,
    /**
     * Disabled: a loaded leader sends each entry to both followers at once, so the third copy is not up to a second
     * late. See {@code journal/follower-batching.md}.
     */
    FOLLOWER_BATCHING,
    /** Disabled: deferred stages keep up under overload too. */
    DEFERRAL,
    /**
     * Disabled: lost results of a deferred stage are computed from the bodies, which is many times slower. Disable it
     * to rebuild results that both holders have wrong. See {@code journal/index-copies.md}.
     */
    RESULT_COPIES,
    /**
     * Disabled: stages leave no summaries, so the index reads every body, and an overload postpones all of it. That
     * gives a short overload more goodput, and costs more CPU in all. See {@code journal/summaries.md}.
     */
    SUMMARIES,
    /**
     * Disabled: a saturated node compresses as well as an idle one. Its text then takes 13% less space, and each
     * message about 4% more CPU. Disable it where disks fill before CPUs do. See {@code journal/body-compression.md}.
     */
    ADAPTIVE_COMPRESSION,
    /**
     * Disabled: a saturated node writes bodies through the page cache too. That costs 2-5% of its CPU, but spares the
     * disk the reads of new mail. See {@code journal/direct-writes.md}.
     */
    DIRECT_WRITES,
    /**
     * Disabled: a saturated node handles every event at once. One-core nodes lose over a tenth of their peak, but
     * answer IMAP commands about 60 ms sooner while they are saturated. See {@code journal/cycles.md}.
     */
    CYCLES,
    /**
     * Disabled: a lasting overload extends neither the cycles nor the interval between appends. Acknowledgments come
     * about 50 ms sooner then, and IMAP responses 15 ms. See {@code journal/overload-batching.md}.
     */
    OVERLOAD_BATCHING,
    /**
     * Disabled: a slightly overloaded node does not lengthen its queue to fill its idle CPU time. One-core nodes lose
     * about 7% of their peak, but acknowledge sooner there. See {@code journal/idle-cpu.md}.
     */
    IDLE_CPU_ALLOWANCE,
    /**
     * Disabled: memory outside the Java heap stays on small pages. That costs up to 4% of the CPU, and saves at most an
     * eighth of that memory. See {@code journal/front-end-cost.md}.
     */
    HUGE_PAGES
}
