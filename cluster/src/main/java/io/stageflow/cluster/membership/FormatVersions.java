package io.stageflow.cluster.membership;

/**
 * The values of {@link ClusterMap#formatVersion}. A change that the previous release cannot read, on disk or from a
 * peer, takes the next number, and its code runs only while the map has at least that number.
 */
public final class FormatVersions {
    /**
     * The oldest version at which this build runs together with another release; see {@link EarlierReleaseCheck}.
     * Operations with a lower {@code PartitionOperation.format_version} keep their results, because a Raft log may hold
     * them. From this number on, partitions:
     *
     * <ul>
     *   <li>reject unpaired surrogates in keys and entry names;
     *   <li>reject items, and commands that emit, until the keyed stages after them are in effect
     *       ({@code later_stage_names});
     *   <li>store the refusal of a command during a replay as its result, and delete an outcome at a discard
     *       ({@code ItemLineage.unapplied_outcome});
     *   <li>record the time and number of each confirmed loss ({@code ReplayEnd.epoch_seconds}), from which mailboxes
     *       derive UIDVALIDITY.
     * </ul>
     */
    public static final int FORMAT_2 = 2;

    /** Raft entries that demote an absent voter and precede its promotion. */
    public static final int VOTER_DEMOTION = 3;

    /** Registry records with the explicit account ids of a user file, and the first hash of each other address. */
    public static final int ACCOUNT_IDS = 4;

    /** Raft logs with committed entries that are neither applied nor repeated by a checkpoint. */
    public static final int LAGGING_APPLY = 6;

    /** Exclusions in the message log, and streams that are closed individually because their epochs are unordered. */
    public static final int LOG_EXCLUSIONS = 7;

    /** Partitions that keep the applied sequences of many writers in one entry. */
    public static final int SEQUENCE_BLOCKS = 9;

    /** Summaries of bodies that travel with deliveries and ranges, and ranges of over 512 messages. */
    public static final int SUMMARIES = 10;

    /** The archive: its catalog, its flag in the map, and the eviction of records from the nodes. */
    public static final int ARCHIVE = 11;

    /** Requests that copy the results of a deferred stage between members. */
    public static final int RESULT_COPIES = 12;

    /** The change feed: its operations, queries and tables. */
    public static final int CHANGE_FEED = 18;

    /** The highest version that this build reads. */
    public static final int NEWEST = CHANGE_FEED;

    private FormatVersions() {}
}
