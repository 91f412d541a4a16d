package io.stageflow.cluster.deferred;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.proto.ProcessRangeRequest;
import io.stageflow.cluster.proto.RangeOutput;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * The summaries that an attempt at a range has. They stay in the {@link RecordPush} until their outputs are processed,
 * so that a repeated attempt and the remainder of a range have them too. Owned by the event loop.
 */
final class RangeSummaries {
    static final RangeSummaries NONE = new RangeSummaries();

    /** A summary outlasts its range by this time, for a query whose answers from the stores just missed the range. */
    private static final long RELEASE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** The adjacent outputs of one body, which end with {@code lastSequence}. */
    private record Use(long lastSequence, ByteString reference) {}

    private final ArrayDeque<Use> uses = new ArrayDeque<>();
    private int missingCount;

    private RangeSummaries() {}

    /** Adds the summaries that {@code recordPush} has for the outputs of {@code request}. */
    static RangeSummaries attachSummaries(RecordPush recordPush, ProcessRangeRequest.Builder request) {
        if (!recordPush.hasReceivedSummaries()) {
            return NONE;
        }
        RangeSummaries summaries = new RangeSummaries();
        long remainingBytes = recordPush.getMaxBytesPerRange();
        for (int index = 0; index < request.getOutputsCount(); index++) {
            RangeOutput output = request.getOutputs(index);
            ByteString reference = output.getBodyReference();
            if (!summaries.uses.isEmpty()
                    && summaries.uses.getLast().reference().equals(reference)) {
                summaries.uses.removeLast();
            } else {
                PushedRecord pushed = remainingBytes > 0 ? recordPush.findSummary(reference) : null;
                if (pushed == null) {
                    summaries.missingCount += reference.isEmpty() ? 0 : 1;
                    continue;
                }
                remainingBytes -= pushed.getSummary().size();
                request.addSummaries(pushed.getSummary());
            }
            summaries.uses.add(new Use(output.getSequence(), reference));
            request.setOutputs(index, output.toBuilder().setSummaryNumber(summaries.uses.size()));
        }
        return summaries;
    }

    boolean coversMostOutputs() {
        return uses.size() > missingCount;
    }

    void scheduleRelease(DeferredContext context, long endSequence) {
        if (!uses.isEmpty()) {
            context.environment()
                    .getEventLoop()
                    .schedule(RELEASE_DELAY_NANOS, () -> releaseSummaries(context.recordPush(), endSequence));
        }
    }

    /** Frees the summaries that no output from {@code endSequence} on needs. */
    void releaseSummaries(RecordPush recordPush, long endSequence) {
        while (!uses.isEmpty() && uses.getFirst().lastSequence() < endSequence) {
            recordPush.releaseSummary(uses.removeFirst().reference());
        }
    }
}
