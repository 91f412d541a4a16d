package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.proto.CoverageRequest;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The outputs of one partition that each member has results for, as its leader has polled them. Owned by the event
 * loop.
 */
final class PartitionCoverage {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
    private static final long POLL_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long POLL_RETRY_NANOS = Duration.ofSeconds(1).toNanos();

    final DeferredTarget target;
    /** The two preferred holders, then the spare. */
    final List<MemberView> members;

    private final DeferredContext context;
    private long lastSequence;

    PartitionCoverage(DeferredContext context, int partitionId, List<Integer> memberIds) {
        this.context = context;
        this.target = context.createTarget(partitionId, context.outputs().getLossGeneration(partitionId));
        this.members = memberIds.stream()
                .map(nodeId -> new MemberView(nodeId, context.getNanoTime()))
                .toList();
    }

    MemberView getMember(int nodeId) {
        return members.get(listMemberIds().indexOf(nodeId));
    }

    void onTick() {
        for (MemberView member : members) {
            if (!member.isPolling && context.getNanoTime() - member.nextPollNanos >= 0) {
                pollMember(member);
            }
        }
    }

    void addOrdinarySequences(SequenceSet sequences) {
        members.forEach(member -> member.ordinarySequences.addAll(sequences));
    }

    void setLastSequence(long lastSequence) {
        this.lastSequence = lastSequence;
    }

    long getLastSequence() {
        return lastSequence;
    }

    boolean isCurrent(List<Integer> memberIds) {
        return listMemberIds().equals(memberIds) && context.hasLocalGeneration(target);
    }

    /** Whether enough members have reported their coverage for ranges to be assigned. */
    boolean isReady() {
        return isKnown() && listLiveMembers().size() >= 2;
    }

    /** Whether each member has reported its coverage, or failed to. */
    boolean isKnown() {
        for (MemberView member : members) {
            if (!member.wasPolled) {
                return false;
            }
        }
        return true;
    }

    /** Returns the sequences that no live member covers. */
    SequenceSet findUncovered() {
        SequenceSet covered = new SequenceSet();
        listLiveMembers().forEach(member -> covered.addAll(member.coverage));
        return findComplement(covered);
    }

    /** Returns the sequences that fewer than two live members cover. */
    SequenceSet findUnderReplicated() {
        return findComplement(findCoveredTwice(
                listLiveMembers().stream().map(member -> member.coverage).toList()));
    }

    /** Returns the sequence up to which two members have committed the results of each output. */
    long findLastDurableSequence() {
        return findCoveredTwice(members.stream()
                                .map(member -> SequenceSet.fromDeltas(member.status.getCommittedCoverageList()))
                                .toList())
                        .findNextAbsent(1)
                - 1;
    }

    private static SequenceSet findCoveredTwice(List<SequenceSet> coverages) {
        SequenceSet coveredOnce = new SequenceSet();
        SequenceSet coveredTwice = new SequenceSet();
        for (SequenceSet coverage : coverages) {
            coveredTwice.addAll(SequenceSets.computeIntersection(coveredOnce, coverage));
            coveredOnce.addAll(coverage);
        }
        return coveredTwice;
    }

    SequenceSet findComplement(SequenceSet sequences) {
        return SequenceSets.computeDifference(SequenceSets.createRange(1, lastSequence + 1), sequences);
    }

    List<MemberView> listLiveMembers() {
        List<MemberView> liveMembers = new ArrayList<>(members);
        liveMembers.removeIf(
                member -> !member.isReachable || context.membership().isSuspected(member.nodeId));
        return liveMembers;
    }

    private List<Integer> listMemberIds() {
        return members.stream().map(member -> member.nodeId).toList();
    }

    private void pollMember(MemberView member) {
        member.isPolling = true;
        CoverageRequest request = CoverageRequest.newBuilder()
                .setTarget(target)
                .setLastSequence(lastSequence)
                .addAllOrdinarySequences(member.ordinarySequences.toDeltas())
                .build();
        member.ordinarySequences = new SequenceSet();
        Futures.handleResult(
                context.environment(),
                context.rpc()
                        .call(member.nodeId, DeferredMethods.GET_COVERAGE, Packet.of(request), POLL_TIMEOUT)
                        .whenComplete((reply, _) -> {
                            member.isPolling = false;
                            member.recordPoll(
                                    reply != null, context.membership().isSuspected(member.nodeId));
                            member.nextPollNanos =
                                    context.getNanoTime() + (reply != null ? POLL_INTERVAL_NANOS : POLL_RETRY_NANOS);
                        }),
                reply -> member.recordStatus(reply.message()),
                _ -> {});
    }
}
