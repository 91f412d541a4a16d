package io.stageflow.cluster.membership;

/**
 * Identifies the credentials that a host held when its node was removed.
 *
 * @param tokenDigest a digest of the admin token at the removal
 * @param epochSeconds the time of the removal; the host's certificate was issued before it
 */
public record Revocation(long tokenDigest, long epochSeconds) {}
