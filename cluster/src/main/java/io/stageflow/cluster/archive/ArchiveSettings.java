package io.stageflow.cluster.archive;

import java.time.Duration;

/** Where a node archives, and the age of a finished record at which it does. */
public record ArchiveSettings(BlobStore store, Duration minAge) {
    public static final Duration DEFAULT_MIN_AGE = Duration.ofDays(7);
}
