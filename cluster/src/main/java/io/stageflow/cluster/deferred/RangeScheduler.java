package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.proto.HolderOutcome;
import io.stageflow.cluster.proto.ProcessRangeRequest;
import io.stageflow.cluster.proto.ProcessRangeRequest.Urgency;
import io.stageflow.cluster.proto.ProcessRangeResponse;
import io.stageflow.cluster.proto.RangeOutput;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSet.Range;
import io.stageflow.core.util.SequenceSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the unprocessed ranges of one partition, while this node leads it. Owned by the event loop.
 *
 * <p>A range goes to a node of the {@link ProcessorTable}, and to one more member when it is late. Its results go to
 * the two preferred holders, which keeps their coverage contiguous; the spare member stands in for a holder that is
 * down, slow or busy. Due outputs come first, then those whose summaries this node has, then the recent backlog. Old
 * uncovered ones, those with one copy and gaps in a fragmented coverage are repaired one range at a time, and not under
 * overload.
 */
final class RangeScheduler {
    static final int MIN_RANGE_LENGTH = 64;

    /** The index stage of an earlier build fails on some longer ranges. */
    private static final int EARLIER_MAX_RANGE_LENGTH = 512;

    /** A range ends with the output that takes its request beyond this size. */
    private static final int MAX_OUTPUTS_BYTES = 512 << 10;

    private static final int MAX_COVERAGE_RANGE_COUNT = 256;

    private static final double MIN_CAP_COUNT = 1000;

    /**
     * A short range waits this long for more outputs. Merging ranges of 32 messages costs three times as much per
     * message as ranges of 512.
     */
    private static final long RANGE_LINGER_NANOS = Duration.ofSeconds(2).toNanos();
    /** While outputs are due, older ones have waited for minutes anyway. */
    private static final long DUE_RANGE_LINGER_NANOS = Duration.ofSeconds(6).toNanos();

    /**
     * Deferring ends a slight overload within a second, and draining would bring it back. An overload therefore
     * outlasts the refusals by the backlog's age divided by {@code AGE_PER_OVERLOAD_HOLD}, up to this time.
     */
    private static final long MAX_OVERLOAD_HOLD_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int AGE_PER_OVERLOAD_HOLD = 10;

    /**
     * Under overload, summarized outputs wait until they have used this share of their retention or their memory, so
     * that a burst gets all CPU.
     */
    private static final double MAX_IDLE_SUMMARY_SHARE = 0.75;

    /** The same after the first minute, when no complete range waits either: searches read what is not indexed. */
    private static final double MAX_LONG_IDLE_SUMMARY_SHARE = 0.5;

    /** Up to this share, they wait for this node rather than travel to another. */
    private static final double MAX_QUEUED_SUMMARY_SHARE = 0.9;

    /**
     * Beside summarized outputs, a backlog below this share of the cap is not deferred once it is older than they can
     * be. A change of leader leaves one, and a busy leader may refuse some requests for hours.
     */
    private static final double MAX_REMAINDER_CAP_SHARE = 0.1;

    /** After a query of this many unprocessed outputs they stop waiting, because each further one would visit them. */
    private static final int MIN_URGENT_QUERY_LENGTH = 256;

    /** A former leader has this long to process its summaries. Its successor polls the coverage after 3 s. */
    private static final long HANDOVER_NANOS = Duration.ofSeconds(4).toNanos();

    /** Outputs that queries would read within this time are not deferred, because reading them costs as much. */
    private static final double QUERY_MEMORY_NANOS = 10e9;

    /** A range in progress. */
    private static final class Assignment {
        final Range range;
        final Urgency urgency;
        final List<Integer> processorIds = new ArrayList<>();
        RangeSummaries summaries = RangeSummaries.NONE;
        int preparedProcessorId;
        long lastStartNanos;
        int outstandingCount;

        Assignment(Range range, Urgency urgency) {
            this.range = range;
            this.urgency = urgency;
        }
    }

    final PartitionCoverage coverage;

    private final DeferredContext context;
    private final PeerHealth health;
    private final OutputHistory history;
    private final DeferralController deferral;
    private final ProcessorTable processors;
    private final Runnable onCreditReturned;
    private final CopyScheduler copies;

    private final List<Assignment> assignments = new ArrayList<>();
    private final SequenceSet failedSequences = new SequenceSet();
    private int rangeLength;
    private boolean isOverloaded;
    private long overloadStartNanos;
    private long overloadEndNanos;
    private double fillRatio;

    /** Gaps up to this sequence are lost results, whose repair must not slow intake. Later ones are the backlog. */
    private long lastOldSequence;

    /** No range up to this sequence has most of its summaries. */
    private long lastUnsummarizedSequence;

    /** Summarized outputs up to this sequence do not wait for spare CPU. */
    private long lastUrgentSequence;

    /** The unprocessed outputs that queries have visited, with a decay of {@code QUERY_MEMORY_NANOS}. */
    private double queriedCount;

    private long lastUpdateNanos;

    /** The outputs whose summaries the previous leader has. They are left to it until {@code handoverEndNanos}. */
    private final Range predecessorRange;

    private long handoverEndNanos;
    private boolean isLeader = true;

    RangeScheduler(
            DeferredContext context,
            int partitionId,
            List<Integer> memberIds,
            OutputHistory history,
            ProcessorTable processors,
            Runnable onCreditReturned) {
        this.processors = processors;
        this.onCreditReturned = onCreditReturned;
        this.context = context;
        this.health = context.membership().getPeerHealth();
        this.coverage = new PartitionCoverage(context, partitionId, memberIds);
        this.copies = new CopyScheduler(context, coverage, this::selectHolders, onCreditReturned);
        this.history = history;
        this.rangeLength = getMaxRangeLength();
        this.deferral = new DeferralController(
                context.environment().getRandom(),
                context.getNanoTime(),
                context.outputs().getLastSequence(partitionId));
        this.overloadStartNanos = context.getNanoTime();
        this.overloadEndNanos = context.getNanoTime();
        this.lastUpdateNanos = context.getNanoTime();
        this.lastOldSequence = history.getOldestSequence();
        this.predecessorRange = new Range(
                history.findSequenceAtAge(context.getNanoTime(), RecordPush.RETENTION_NANOS) + 1,
                context.outputs().getLastSequence(partitionId) + 1);
        boolean hasPredecessor =
                context.recordPush().usesSummaries() && history.getAgeNanos(context.getNanoTime(), 1) > HANDOVER_NANOS;
        this.handoverEndNanos = context.getNanoTime() + (hasPredecessor ? HANDOVER_NANOS : 0);
    }

    /** From now on, assigns only the summarized outputs up to {@code lastSequence}, which the successor would read. */
    void endLeadership(long lastSequence) {
        isLeader = false;
        coverage.setLastSequence(lastSequence);
        lastUrgentSequence = lastSequence;
        handoverEndNanos = context.getNanoTime() + HANDOVER_NANOS;
    }

    boolean hasEnded() {
        return !isHandingOver() || health.isStarved(context.environment().getNodeId());
    }

    private boolean isHandingOver() {
        return context.getNanoTime() - handoverEndNanos < 0;
    }

    /** Returns the backlog divided by its cap. Only due outputs that wait for a credit raise it above 1. */
    double getFillRatio() {
        return fillRatio;
    }

    /** Returns the age of the oldest output that no live member covers, or 0 if that is unknown. */
    long getBacklogAgeNanos() {
        return coverage.isReady() ? getAgeNanos(coverage.findUncovered()) : 0;
    }

    void updateBacklog(long lastSequence, boolean isRefusing) {
        long nowNanos = context.getNanoTime();
        queriedCount *= Math.exp((double) (lastUpdateNanos - nowNanos) / QUERY_MEMORY_NANOS);
        lastUpdateNanos = nowNanos;
        isOverloaded = isRefusing || nowNanos - overloadEndNanos < 0;
        overloadStartNanos = isOverloaded ? overloadStartNanos : nowNanos;
        coverage.setLastSequence(lastSequence);
        fillRatio = 0;
        if (!coverage.isReady()) {
            return;
        }
        SequenceSet backlog = findRecentBacklog();
        // An overload that outlasts the history must not turn its backlog into old gaps.
        lastOldSequence = Math.min(
                history.getOldestSequence(),
                backlog.isEmpty() ? lastSequence : backlog.getRange(0).start() - 1);
        double capCount = computeCapCount();
        SequenceSet unassigned = removeAssigned(backlog.copy());
        long ageNanos = getAgeNanos(unassigned);
        if (isRefusing) {
            overloadEndNanos = nowNanos + Math.min(MAX_OVERLOAD_HOLD_NANOS, ageNanos / AGE_PER_OVERLOAD_HOLD);
        }
        deferral.updateState(nowNanos, isOverloaded, unassigned, ageNanos, capCount);
        // One range of due outputs may wait to fill.
        long lateCount = Math.max(0, SequenceSets.countSequences(deferral.selectDueOutputs(unassigned)) - rangeLength);
        fillRatio = Math.min((double) SequenceSets.countSequences(backlog), capCount + (double) lateCount) / capCount;
    }

    void onTick() {
        long nowNanos = context.getNanoTime();
        coverage.onTick();
        assignments.removeIf(assignment -> assignment.outstandingCount == 0
                && nowNanos - assignment.lastStartNanos > ControlSettings.BACKGROUND_RETRY.getBackoffNanos(1));
        if (coverage.isReady()) {
            reassignLateRanges(nowNanos);
        }
    }

    private int getMaxRangeLength() {
        boolean hasEarlierBuilds = context.membership().getMap().formatVersion() < FormatVersions.SUMMARIES;
        return Math.min(
                context.vertex().stage().getMaxBatchLength(),
                hasEarlierBuilds ? EARLIER_MAX_RANGE_LENGTH : Integer.MAX_VALUE);
    }

    /** A slow member does not count, because it may still be slow when the backlog drains. */
    private double computeCapCount() {
        double outputsPerSecond = coverage.listLiveMembers().stream()
                .filter(member -> !isAvoided(member))
                .mapToDouble(member -> member.outputsPerSecond)
                .sum();
        return Math.max(MIN_CAP_COUNT, outputsPerSecond * ControlSettings.MAX_DEFERRED_WORK_NANOS / 1e9);
    }

    private SequenceSet findRecentBacklog() {
        SequenceSet backlog = coverage.findUncovered();
        backlog.removeRange(1, lastOldSequence + 1);
        return backlog;
    }

    /** Returns the age of the oldest of {@code sequences}, or 0 if there is none. */
    private long getAgeNanos(SequenceSet sequences) {
        return sequences.isEmpty()
                ? 0
                : history.getAgeNanos(
                        context.getNanoTime(), sequences.getRange(0).start());
    }

    private boolean isAvoided(MemberView member) {
        return health.isAvoided(member.nodeId)
                && !coverage.members.stream().allMatch(other -> health.isAvoided(other.nodeId));
    }

    /** A range is late by the standard of the slowest usable node, so that saturation alone repeats no work. */
    private void reassignLateRanges(long nowNanos) {
        for (Assignment assignment : assignments) {
            double expectedNanos = Stream.concat(
                            streamUsableMemberIds(),
                            assignment.processorIds.stream().filter(nodeId -> !health.isAvoided(nodeId)))
                    .mapToDouble(nodeId -> health.getLatencyNanos(nodeId, Resource.RANGE))
                    .max()
                    .orElse(0);
            boolean isLate = nowNanos - assignment.lastStartNanos
                    > ControlSettings.BACKGROUND_RETRY.getTimeoutNanos(
                            expectedNanos, assignment.processorIds.size() - 1);
            if (assignment.outstandingCount == 0
                    || (isLate && context.rpc().getRetryBudget().tryAcquire(1))) {
                startAttempt(assignment, selectHolders(assignment.range));
            }
        }
    }

    private Stream<Integer> streamUsableMemberIds() {
        return coverage.listLiveMembers().stream()
                .filter(member -> !isAvoided(member))
                .map(member -> member.nodeId);
    }

    /** Assigns ranges until the backlog or the credits end. */
    void assignRanges() {
        if (!coverage.isReady()) {
            return;
        }
        boolean defers = context.environment().isEnabled(Mechanism.DEFERRAL);
        SequenceSet backlog = findRecentBacklog();
        if (!isLeader) {
            assignSummarizedRanges(backlog);
            return;
        }
        if (isHandingOver()) {
            backlog.removeRange(predecessorRange.start(), predecessorRange.end());
        }
        if (!assignSequences(deferral.selectDueOutputs(backlog), defers ? Urgency.DUE : Urgency.CAPPED)
                || (defers && !(assignSummarizedRanges(backlog) && assignRemainder(backlog)))
                || isOverloaded) {
            return;
        }
        if (assignSequences(backlog, defers ? Urgency.NORMAL : Urgency.CAPPED)
                && !isHandingOver()
                && assignments.stream()
                        .noneMatch(assignment ->
                                assignment.urgency == Urgency.REPAIR && assignment.outstandingCount > 0)) {
            assignRepair();
        }
    }

    /** Returns false if there are no credits for all of {@code sequences}. */
    private boolean assignSequences(SequenceSet sequences, Urgency urgency) {
        for (Range range = findReadyRange(sequences); range != null; range = findReadyRange(sequences)) {
            if (!assignRange(range, urgency, selectHolders(range))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Assigns the ranges of {@code backlog} that have most of their summaries, even under overload, because a range
     * costs several times as much once they are dropped. Returns false if there are no credits for all.
     */
    private boolean assignSummarizedRanges(SequenceSet backlog) {
        RecordPush recordPush = context.recordPush();
        if (!recordPush.hasReceivedSummaries()) {
            return true;
        }
        SequenceSet recent = backlog.copy();
        long lastExpiredSequence = history.findSequenceAtAge(context.getNanoTime(), RecordPush.RETENTION_NANOS);
        recent.removeRange(1, Math.max(lastUnsummarizedSequence, lastExpiredSequence) + 1);
        Urgency urgency = isOverloaded ? Urgency.DUE : Urgency.NORMAL;
        for (Range range = findReadyRange(recent); range != null; range = findReadyRange(recent)) {
            if (isOverloaded && canWait(range)) {
                break;
            }
            Assignment assignment = new Assignment(range, urgency);
            List<MemberView> holders = selectHolders(range);
            ProcessRangeRequest.Builder request = prepareAttempt(assignment, holders);
            if (request == null) {
                return false;
            }
            if (assignment.summaries.coversMostOutputs()) {
                sendAttempt(assignment, holders, request);
                addAssignment(assignment);
            } else {
                lastUnsummarizedSequence = request.getEndSequence() - 1;
                recent.removeRange(1, request.getEndSequence());
                assignment.summaries.releaseSummaries(recordPush, isOverloaded ? request.getEndSequence() : 0);
            }
        }
        return true;
    }

    /** Records that a query asked about the summaries of {@code count} outputs. */
    void recordQueriedOutputs(int count) {
        if (count >= MIN_URGENT_QUERY_LENGTH) {
            lastUrgentSequence = coverage.getLastSequence();
            queriedCount += count;
        }
    }

    private boolean canWait(Range summarizedRange) {
        if (summarizedRange.start() <= lastUrgentSequence) {
            return false;
        }
        long nowNanos = context.getNanoTime();
        double usedShare = Math.max(
                context.recordPush().getFillRatio(),
                (double) history.getAgeNanos(nowNanos, summarizedRange.start()) / RecordPush.RETENTION_NANOS);
        boolean isComplete = summarizedRange.start() + rangeLength <= coverage.getLastSequence() + 1;
        boolean mayIdle = nowNanos - overloadStartNanos < ControlSettings.FULL_DEFERRAL_NANOS
                ? usedShare < MAX_IDLE_SUMMARY_SHARE
                : usedShare < MAX_LONG_IDLE_SUMMARY_SHARE && !isComplete;
        return mayIdle || (usedShare < MAX_QUEUED_SUMMARY_SHARE && processors.shouldAwaitLocalCredit());
    }

    /** Returns false if there are no credits for all of a small remainder. */
    private boolean assignRemainder(SequenceSet backlog) {
        SequenceSet remainder = backlog.copy();
        remainder.removeRange(
                history.findSequenceAtAge(context.getNanoTime(), RecordPush.RETENTION_NANOS + HANDOVER_NANOS) + 1,
                coverage.getLastSequence() + 1);
        return !isOverloaded
                || !context.recordPush().hasReceivedSummaries()
                || (double) SequenceSets.countSequences(remainder)
                        > MAX_REMAINDER_CAP_SHARE * computeCapCount() + queriedCount
                || assignSequences(remainder, Urgency.DUE);
    }

    /** Like {@link #findNextRange}, but returns null if the range waits for more outputs. */
    private @Nullable Range findReadyRange(SequenceSet sequences) {
        Range range = findNextRange(sequences);
        return range != null
                        && isLeader
                        && range.start() > findLastLingeredSequence()
                        && range.start() + rangeLength > coverage.getLastSequence() + 1
                ? null
                : range;
    }

    private void assignRepair() {
        // A member that is down probably returns with its copies, or else it is replaced.
        boolean areAllLive = coverage.listLiveMembers().size() == coverage.members.size();
        SequenceSet missing = removeAssigned(removeNewest(coverage.findUncovered()));
        if (missing.isEmpty() && areAllLive) {
            // An export would take the CPU that the member needs for new results.
            if (listNodeIds(coverage.members).stream().anyMatch(this::isRefusingAlone)) {
                return;
            }
            missing = removeAssigned(removeNewest(coverage.findUnderReplicated()));
            if (copies.copyFromMember(missing)) {
                return;
            }
        } else if (copies.copyFromParent(missing)) {
            return;
        }
        Range range = findNextRange(missing);
        if (range != null) {
            assignRange(range, Urgency.REPAIR, selectHolders(range));
            return;
        }
        for (MemberView member : coverage.listLiveMembers()) {
            if (member.status.getCoverageCount() > 2 * MAX_COVERAGE_RANGE_COUNT) {
                coverage.findComplement(member.coverage).listRanges().stream()
                        .min(Comparator.comparingLong(gap -> gap.end() - gap.start()))
                        .map(gap -> findNextRange(SequenceSets.createRange(gap.start(), gap.end())))
                        .ifPresent(gap -> assignRange(gap, Urgency.REPAIR, List.of(member)));
            }
        }
    }

    private boolean isRefusingAlone(int nodeId) {
        return health.isFullyUsed(nodeId) && health.getCondition(nodeId) == NodeCondition.BUSY;
    }

    /** Returns the last sequence that has waited long enough for its range to fill. */
    private long findLastLingeredSequence() {
        return history.findSequenceAtAge(
                context.getNanoTime(), deferral.isLimited() ? DUE_RANGE_LINGER_NANOS : RANGE_LINGER_NANOS);
    }

    private SequenceSet removeNewest(SequenceSet sequences) {
        sequences.removeRange(findLastLingeredSequence() + 1, coverage.getLastSequence() + 1);
        return sequences;
    }

    private SequenceSet removeAssigned(SequenceSet sequences) {
        assignments.forEach(assignment -> sequences.removeRange(assignment.range.start(), assignment.range.end()));
        return sequences;
    }

    /** Removes the assigned ranges from {@code sequences}, and returns the first range that remains. */
    private @Nullable Range findNextRange(SequenceSet sequences) {
        if (removeAssigned(sequences).isEmpty()) {
            return null;
        }
        Range first = sequences.getRange(0);
        return new Range(first.start(), Math.min(first.end(), first.start() + rangeLength));
    }

    /** Returns the members that must store {@code range} for it to have two copies. */
    private List<MemberView> selectHolders(Range range) {
        List<MemberView> candidates = new ArrayList<>(coverage.listLiveMembers());
        int liveCount = candidates.size();
        candidates.removeIf(member -> member.coverage.findNextAbsent(range.start()) >= range.end());
        double slowNanos = (double) ControlSettings.DELIVERY_RETRY.getTimeoutNanos(
                Math.min(getStoreNanos(coverage.members.get(0)), getStoreNanos(coverage.members.get(1))), 0);
        // Each change of holders fragments their coverage, so it follows the nodes' conditions and not their costs.
        candidates.sort(Comparator.<MemberView>comparingDouble(member -> Math.max(getStoreNanos(member), slowNanos))
                .thenComparing(member -> health.getCondition(member.nodeId)));
        int copyCount = liveCount - candidates.size();
        candidates.removeIf(member -> member.hasFailed || (isAvoided(member) && !isEquallyLoaded(member)));
        return candidates.subList(0, Math.clamp(2L - copyCount, 0, candidates.size()));
    }

    /**
     * Whether a slow member has no less CPU to spare than the others. A single copy would need an export later, and
     * would count as a backlog whenever its holder misses two polls.
     */
    private boolean isEquallyLoaded(MemberView member) {
        return !health.isStarved(member.nodeId)
                && listNodeIds(coverage.members).stream().allMatch(processors::isSaturated);
    }

    private double getStoreNanos(MemberView member) {
        return health.getLatencyNanos(member.nodeId, Resource.RANGE_RESULTS);
    }

    private boolean assignRange(Range range, Urgency urgency, List<MemberView> holders) {
        Assignment assignment = new Assignment(range, urgency);
        boolean isStarted = startAttempt(assignment, holders);
        if (isStarted) {
            addAssignment(assignment);
        }
        return isStarted;
    }

    private void addAssignment(Assignment assignment) {
        context.rpc().getRetryBudget().recordRequests(1);
        assignments.add(assignment);
    }

    private boolean startAttempt(Assignment assignment, List<MemberView> holders) {
        ProcessRangeRequest.Builder request = prepareAttempt(assignment, holders);
        if (request != null) {
            sendAttempt(assignment, holders, request);
        }
        return request != null;
    }

    /** Returns a request with the outputs and their summaries, or null if no attempt can start. */
    private ProcessRangeRequest.@Nullable Builder prepareAttempt(Assignment assignment, List<MemberView> holders) {
        Optional<Integer> processorId = holders.isEmpty() ? Optional.empty() : selectProcessor(assignment, holders);
        if (processorId.isEmpty()) {
            return null;
        }
        assignment.preparedProcessorId = processorId.get();
        ProcessRangeRequest.Builder request = readRange(assignment.range);
        if (request != null && assignment.urgency != Urgency.REPAIR) {
            assignment.summaries = RangeSummaries.attachSummaries(context.recordPush(), request);
        }
        return request;
    }

    private Optional<Integer> selectProcessor(Assignment assignment, List<MemberView> holders) {
        // An output may be what killed the first processor, so only members repeat a range.
        return processors.selectProcessor(
                streamUsableMemberIds()
                        .filter(nodeId -> !assignment.processorIds.contains(nodeId))
                        .toList(),
                listNodeIds(holders),
                assignment.processorIds.isEmpty()
                        && !failedSequences.contains(assignment.range.start())
                        && !context.vertex().stage().isBlocking(),
                assignment.summaries.coversMostOutputs(),
                assignment.urgency);
    }

    private static List<Integer> listNodeIds(List<MemberView> members) {
        return members.stream().map(member -> member.nodeId).toList();
    }

    private void sendAttempt(Assignment assignment, List<MemberView> holders, ProcessRangeRequest.Builder request) {
        // The summaries may favor another node. There may also be none left, because suspicion follows the clock.
        int processorId = selectProcessor(assignment, holders).orElse(assignment.preparedProcessorId);
        // A repeated range is the oldest of the backlog, and only members get it.
        boolean needsPriority = assignment.urgency == Urgency.NORMAL
                && !assignment.processorIds.isEmpty()
                && processors.isSaturated(processorId);
        request.setUrgency(needsPriority ? Urgency.DUE : assignment.urgency)
                .setFillRatio(fillRatio)
                .addAllHolderNodeIds(listNodeIds(holders))
                .setHasEarlyResults(holders.stream().allMatch(holder -> holder.status.getHasEarlyResults()));
        if (assignment.urgency != Urgency.REPAIR
                && assignment.outstandingCount == 0
                && processorId != context.environment().getNodeId()) {
            request.addAllPushedRecords(context.recordPush()
                    .takeReceivedRecords(request.getOutputsList().stream()
                            .map(output ->
                                    new BodyReference(output.getBodyReference().toByteArray()))
                            .toList()));
        }
        assignment.processorIds.add(processorId);
        assignment.lastStartNanos = context.getNanoTime();
        assignment.outstandingCount++;
        Futures.handleResult(
                context.environment(),
                processors
                        .sendRange(processorId, request.build())
                        .whenComplete((_, _) -> assignment.outstandingCount--),
                response -> finishAttempt(assignment, response),
                _ -> failedSequences.addRange(assignment.range.start(), assignment.range.end()));
    }

    /**
     * Returns a request with the outputs of {@code range} or of a prefix, or null if the replica no longer has them.
     */
    private ProcessRangeRequest.@Nullable Builder readRange(Range range) {
        List<KeyedOutput> outputs =
                context.outputs().readOutputs(coverage.target.getPartitionId(), range.start(), range.end());
        if (!context.hasLocalGeneration(coverage.target) || outputs.size() != range.end() - range.start()) {
            return null;
        }
        ProcessRangeRequest.Builder request =
                ProcessRangeRequest.newBuilder().setTarget(coverage.target).setStartSequence(range.start());
        long sizeBytes = 0;
        for (KeyedOutput output : outputs) {
            if (sizeBytes > MAX_OUTPUTS_BYTES) {
                return request.setEndSequence(output.sequence());
            }
            if (context.vertex().receivesOutput(output)) {
                RangeOutput encoded = RangeOutputs.encodeOutput(output);
                request.addOutputs(encoded);
                sizeBytes += encoded.getSerializedSize();
            }
        }
        return request.setEndSequence(range.end());
    }

    private void finishAttempt(Assignment assignment, ProcessRangeResponse response) {
        // Ranges that fit a batch leave no short remainders.
        int fittingLength = assignment.range.start() + response.getOutputCount() < assignment.range.end()
                ? response.getOutputCount() * 7 / 8
                : rangeLength + 1 + rangeLength / 64;
        rangeLength = Math.min(Math.max(fittingLength, MIN_RANGE_LENGTH), getMaxRangeLength());
        response.getOutcomesList()
                .forEach(outcome -> coverage.getMember(outcome.getNodeId()).recordOutcome(outcome));
        coverage.addOrdinarySequences(SequenceSet.fromDeltas(response.getOrdinarySequencesList()));
        failedSequences.removeRange(assignment.range.start(), assignment.range.start() + response.getOutputCount());
        if (response.getOutcomesList().stream().anyMatch(HolderOutcome::hasStatus)) {
            assignment.summaries.scheduleRelease(context, assignment.range.start() + response.getOutputCount());
        }
        assignments.remove(assignment);
        onCreditReturned.run();
    }
}
