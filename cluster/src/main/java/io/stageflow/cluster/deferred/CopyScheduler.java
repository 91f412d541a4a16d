package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.proto.CopyResultsRequest;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * Repairs the results of one partition by copying them from a member that has them, one transfer at a time. A pending
 * child of a split gets them from its parent. Owned by the event loop of the partition's leader.
 */
final class CopyScheduler {
    /** After each possible source has failed, outputs are processed for this time instead. */
    private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

    private final DeferredContext context;
    private final PartitionCoverage coverage;
    private final Function<SequenceSet.Range, List<MemberView>> holderSelector;
    private final Runnable onCopyEnded;
    private boolean isCopying;
    private int failureCount;
    private long retryNanos;

    CopyScheduler(
            DeferredContext context,
            PartitionCoverage coverage,
            Function<SequenceSet.Range, List<MemberView>> holderSelector,
            Runnable onCopyEnded) {
        this.context = context;
        this.coverage = coverage;
        this.holderSelector = holderSelector;
        this.onCopyEnded = onCopyEnded;
        this.retryNanos = context.getNanoTime();
    }

    /** Returns whether a copy is in progress, after starting one of {@code sequences} if a member covers them. */
    boolean copyFromMember(SequenceSet sequences) {
        if (isCopying || !canCopy(sequences)) {
            return isCopying;
        }
        for (MemberView source : coverage.listLiveMembers()) {
            if (source.coverage.contains(sequences.getRange(0).start())) {
                return startCopy(
                        source,
                        coverage.target.getPartitionId(),
                        SequenceSets.computeIntersection(sequences, source.coverage));
            }
        }
        return false;
    }

    /** Like {@link #copyFromMember}, for {@code sequences} that no member covers. */
    boolean copyFromParent(SequenceSet sequences) {
        Partitioning partitioning = context.membership().getMap().partitioning();
        int partitionId = coverage.target.getPartitionId();
        if (!partitioning.pendingIds().contains(partitionId) || sequences.isEmpty()) {
            return false;
        }
        // Only the parent's leader knows which members have its results, so they are tried in turn.
        MemberView source = coverage.members.get(failureCount % coverage.members.size());
        return isCopying || (canCopy(sequences) && startCopy(source, partitioning.getParentId(partitionId), sequences));
    }

    private boolean canCopy(SequenceSet sequences) {
        return !sequences.isEmpty()
                && context.getNanoTime() - retryNanos >= 0
                && context.membership().getMap().formatVersion() >= FormatVersions.RESULT_COPIES
                && context.environment().isEnabled(Mechanism.RESULT_COPIES)
                && coverage.listLiveMembers().stream().allMatch(member -> member.status.getMinCopiedCount() > 0);
    }

    private boolean startCopy(MemberView source, int sourcePartitionId, SequenceSet sequences) {
        List<MemberView> holders = holderSelector.apply(sequences.getRange(0));
        if (holders.isEmpty()
                || SequenceSets.countSequences(sequences)
                        < holders.getFirst().status.getMinCopiedCount()) {
            return false;
        }
        MemberView holder = holders.getFirst();
        CopyResultsRequest request = CopyResultsRequest.newBuilder()
                .setTarget(coverage.target)
                .setSourceNodeId(source.nodeId)
                .setSourcePartitionId(sourcePartitionId)
                .addAllSequences(sequences.toDeltas())
                .build();
        isCopying = true;
        Futures.handleResult(
                context.environment(),
                context.rpc()
                        .call(holder.nodeId, DeferredMethods.COPY_RESULTS, Packet.of(request), CopyTasks.CALL_TIMEOUT),
                reply -> {
                    isCopying = false;
                    holder.recordStatus(reply.message());
                    onCopyEnded.run();
                },
                _ -> {
                    isCopying = false;
                    failureCount++;
                    if (failureCount % coverage.members.size() == 0) {
                        retryNanos = context.getNanoTime() + RETRY_NANOS;
                    }
                });
        return true;
    }
}
