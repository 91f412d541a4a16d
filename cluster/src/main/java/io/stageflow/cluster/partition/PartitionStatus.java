package io.stageflow.cluster.partition;

/**
 * A partition as its replica on this node sees it. Only a replica that leads, or follows a leader, has one.
 *
 * @param lastSequence the highest output sequence, or 0
 * @param lossGeneration changes with each confirmed loss of committed operations; 0 if there was none
 */
public record PartitionStatus(
        int partitionId, boolean isLeader, boolean isReplaying, long lastSequence, long lossGeneration) {}
