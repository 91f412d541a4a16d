package io.stageflow.cluster.membership;

/**
 * The values of {@link ClusterMap#formatVersion}. A change that the previous release cannot read, on disk or from a
 * peer, takes the next number, and its code runs only while the map has at least that number.
 */
public final class FormatVersions {
    public static final int PARTITION_SPLITS = 1;

    /** The records, messages and results that {@code docs/formats.md} lists for this number. */
    public static final int FORMAT_2 = 2;

    /** The highest version that this build reads. */
    public static final int NEWEST = FORMAT_2;

    private FormatVersions() {}
}
