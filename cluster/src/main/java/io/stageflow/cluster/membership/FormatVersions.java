package io.stageflow.cluster.membership;

/**
 * The values of {@link ClusterMap#formatVersion}. A change that the previous release cannot read, on disk or from a
 * peer, takes the next number, and its code runs only while the map has at least that number.
 */
public final class FormatVersions {
    public static final int PARTITION_SPLITS = 1;

    /** The records, messages and results that {@code docs/formats.md} lists for this number. */
    public static final int FORMAT_2 = 2;

    /** Raft entries that demote an absent voter and precede its promotion. */
    public static final int VOTER_DEMOTION = 3;

    /** Registry records with the explicit account ids of a user file. */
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
