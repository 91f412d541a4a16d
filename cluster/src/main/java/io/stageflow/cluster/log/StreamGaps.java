package io.stageflow.cluster.log;

import io.stageflow.core.util.SequenceSet;

/**
 * The sequences of a stream that may name accepted requests, although no surviving node has their keys.
 *
 * @param sequences the last range ends at {@code Long.MAX_VALUE} if the stream's last sequence is unknown
 * @param lastAppendEpochMillis the writer's time of the last append that a surviving node has heard of, or 0
 */
public record StreamGaps(StreamId streamId, SequenceSet sequences, long lastAppendEpochMillis) {}
