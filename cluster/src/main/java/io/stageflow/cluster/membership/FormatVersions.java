package io.stageflow.cluster.membership;

/**
 * The values of {@link ClusterMap#formatVersion}. A change that the previous release cannot read, on disk or from a
 * peer, takes the next number, and its code runs only while the map has at least that number.
 */
public final class FormatVersions {
    public static final int PARTITION_SPLITS = 1;

    /** The highest version that this build reads. */
    public static final int NEWEST = PARTITION_SPLITS;

    private FormatVersions() {}
}
