package io.stageflow.server.node;

import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.core.util.SequenceSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Message ids that may name accepted messages whose recipients no surviving node knows.
 *
 * @param lastSequence null if the range includes every later id of the stream
 * @param partitionId the only partition whose deliveries are unknown, or null for all
 * @param lastKnownAppendTime in ISO 8601, for a range without an end
 */
public record LostIdRange(
        int nodeId,
        String streamId,
        long firstSequence,
        @Nullable Long lastSequence,
        @Nullable Integer partitionId,
        @Nullable String lastKnownAppendTime) {
    static List<LostIdRange> listRanges(List<StreamGaps> streams, @Nullable Integer partitionId) {
        List<LostIdRange> ranges = new ArrayList<>();
        for (StreamGaps gaps : streams) {
            for (SequenceSet.Range range : gaps.sequences().listRanges()) {
                boolean hasEnd = range.end() != Long.MAX_VALUE;
                ranges.add(new LostIdRange(
                        gaps.streamId().nodeId(),
                        gaps.streamId().toString(),
                        range.start(),
                        hasEnd ? range.end() - 1 : null,
                        partitionId,
                        hasEnd || gaps.lastAppendEpochMillis() == 0
                                ? null
                                : Instant.ofEpochMilli(gaps.lastAppendEpochMillis())
                                        .toString()));
            }
        }
        return ranges;
    }

    public String formatLine() {
        return "unknown  %s-%d to %s  from node %d for %s%s"
                .formatted(
                        streamId,
                        firstSequence,
                        lastSequence == null ? "end" : streamId + "-" + lastSequence,
                        nodeId,
                        partitionId == null ? "any partition" : "partition " + partitionId,
                        lastKnownAppendTime == null ? "" : "; last known append at " + lastKnownAppendTime);
    }
}
