package io.stageflow.cluster.raft.recovery;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.LossSuspicion;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.raft.wal.GroupLog;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rules of I11, as pure functions of a map and the reports about one group. A missing report counts as an empty
 * log.
 *
 * @param reports by node id, including that of {@code localNodeId}
 * @param silentIds the nodes that are suspected, or have failed to answer
 */
record ProbeReports(
        ClusterMap map,
        int groupId,
        int localNodeId,
        SortedMap<Integer, ReplicaReport> reports,
        Set<Integer> silentIds) {
    private static final long INITIAL_MAP_EPOCH = 1;
    private static final Comparator<ReplicaReport> RECENCY_ORDER = Comparator.comparing(
                    ReplicaReport::getLast, GroupLog.RECENCY_ORDER)
            .thenComparingLong(report -> report.getApplied().getIndex());

    ProbeDecision decide() {
        List<Integer> awaitedNodeIds = listAwaitedNodeIds();
        if (!awaitedNodeIds.isEmpty()) {
            return new ProbeDecision.AwaitReports(awaitedNodeIds);
        }
        if (reports.values().stream().anyMatch(report -> report.getMapEpoch() > map.epoch())) {
            return new ProbeDecision.AwaitMap();
        }
        if (isRemoved()) {
            return new ProbeDecision.DeleteReplica();
        }
        boolean isChosenSurvivor = isChosenSurvivor();
        return new ProbeDecision.Resume(
                getHighestTerm(),
                getBestPosition(),
                getBestAppliedPosition(),
                isChosenSurvivor && !hasLostOneOfTwoVoters() ? LossSuspicion.EVIDENT_LOSS : getLossSuspicion(),
                getInitialMembers(),
                listMemberCodes(),
                isChosenSurvivor ? listSurvivingVoterIds() : List.of(),
                isInitialMemberMissing());
    }

    /** Whether any report knows the members. Otherwise the group is about to be created. */
    boolean hasMembers() {
        return findBestNodeId().isPresent();
    }

    LogPosition findHighestCommittedMark() {
        return findHighestPosition(ProbeReports::getCommittedMark);
    }

    /** Whether a report has a demotion in its log, so that a newer one may show it applied. */
    boolean hasTwoVoterReport() {
        return reports.values().stream().anyMatch(report -> report.getVoterIdsCount() == 2);
    }

    List<Integer> listAwaitedNodeIds() {
        Set<Integer> nodeIds = new TreeSet<>(getCopyset().nodeIds());
        if (!doesEveryMajorityIncludeAPartner()) {
            nodeIds.addAll(listPossibleVoterIds());
        }
        Predicate<Integer> isAwaited =
                nodeId -> nodeId != localNodeId && !reports.containsKey(nodeId) && !map.isLost(nodeId);
        if (findBestNodeId().isEmpty()
                && map.epoch() > INITIAL_MAP_EPOCH
                && !isConfinedToCopyset()
                && nodeIds.stream().noneMatch(isAwaited)) {
            // The group may still be on the nodes of an earlier map, and must not be created twice.
            nodeIds.addAll(map.nodes().keySet());
        }
        if (isDemotionInEffect()) {
            // A demoted member that answers still protects against a rollback of both voters.
            nodeIds.removeAll(silentIds);
        }
        return nodeIds.stream().filter(isAwaited).toList();
    }

    /**
     * Whether both voters of a committed demotion have reported, and neither has a marker. Every commit and election
     * since then has needed both, and at most one has lost data, so their reports hold every promise. A demotion that
     * no member has applied may be that of a deposed leader.
     */
    private boolean isDemotionInEffect() {
        AppliedState applied = getBestAppliedState();
        List<Integer> voterIds = applied.getMembers().getVoterIdsList();
        return applied.getMembers().getIsDemotion()
                && reports.keySet().containsAll(voterIds)
                && reports.values().stream()
                        .allMatch(report -> report.getPendingMembersIndex() <= applied.getMembersIndex())
                && (voterIds.stream().anyMatch(id -> getReport(id).getIsLogComplete())
                        || voterIds.stream().noneMatch(this::mayHaveDeletedReplica));
    }

    /** Such a node can lack a marker without any loss, while the other voter's disk is rolled back. */
    private boolean mayHaveDeletedReplica(int nodeId) {
        return !getCopyset().nodeIds().contains(nodeId) || getCopyset().isMoveTarget(nodeId);
    }

    private AppliedState getBestAppliedState() {
        return reports.values().stream()
                .map(ReplicaReport::getApplied)
                .max(Comparator.comparingLong(AppliedState::getIndex))
                .orElse(AppliedState.getDefaultInstance());
    }

    /**
     * Whether the group is a pending child that no node outside its copyset can have. A slot moves only while the other
     * members have the group, and the move ends only when the target has it.
     */
    private boolean isConfinedToCopyset() {
        return map.partitioning().pendingIds().contains(groupId) && getCopyset().isSettled(map);
    }

    private List<ByteString> listMemberCodes() {
        return reports.values().stream().map(ReplicaReport::getCode).toList();
    }

    private int getHighestTerm() {
        return reports.values().stream()
                .mapToInt(report ->
                        Math.max(report.getTerm(), report.getHighWaterMark().getTerm()))
                .max()
                .orElseThrow();
    }

    /**
     * Returns the last position that may be committed. An unapplied entry that only a learner holds is not, and no
     * candidate could offer it.
     */
    private LogPosition getBestPosition() {
        return BinaryOperator.maxBy(GroupLog.RECENCY_ORDER).apply(getBestVoterPosition(), getBestAppliedPosition());
    }

    private LogPosition getBestAppliedPosition() {
        return reports.values().stream()
                .map(report -> GroupLog.createPosition(
                        report.getApplied().getTerm(), report.getApplied().getIndex()))
                .reduce(LogPosition.getDefaultInstance(), BinaryOperator.maxBy(GroupLog.RECENCY_ORDER));
    }

    private LogPosition getBestVoterPosition() {
        return findHighestPosition(ReplicaReport::getLast);
    }

    private List<ReplicaReport> listVoterReports() {
        List<Integer> voterIds = findBestNodeId().isEmpty() ? List.copyOf(reports.keySet()) : listPossibleVoterIds();
        return voterIds.stream()
                .filter(id -> !isDemotedByOwnLog(id))
                .map(this::getReport)
                .toList();
    }

    /**
     * Such a member cannot campaign, even if its demotion never commits. It need not: a leader appends a demotion only
     * while both remaining voters have every committed entry.
     */
    private boolean isDemotedByOwnLog(int nodeId) {
        List<Integer> voterIds = getReport(nodeId).getVoterIdsList();
        return voterIds.size() == 2 && !voterIds.contains(nodeId);
    }

    /** Whether the entry at a voter's mark is now in no log, and two voters may have acknowledged and lost it. */
    private boolean hasMissingEntry(Function<ReplicaReport, LogPosition> selectMark) {
        long incompleteLogCount = listVoterReports().stream()
                .filter(report -> !report.getIsLogComplete())
                .count();
        return incompleteLogCount > 1
                && GroupLog.RECENCY_ORDER.compare(findHighestPosition(selectMark), getBestPosition()) > 0;
    }

    private LogPosition findHighestPosition(Function<ReplicaReport, LogPosition> selectMark) {
        return listVoterReports().stream()
                .map(selectMark)
                .max(GroupLog.RECENCY_ORDER)
                .orElse(LogPosition.getDefaultInstance());
    }

    private static LogPosition getCommittedMark(ReplicaReport report) {
        return report.hasCommittedMark() ? report.getCommittedMark() : report.getHighWaterMark();
    }

    private GroupMembers getInitialMembers() {
        GroupMembers members = getBestReport().getApplied().getMembers();
        // A replica that has lost its state must not start as the only voter.
        return members.getVoterIdsList().stream().anyMatch(voterId -> voterId != localNodeId)
                ? members.toBuilder().clearIsDemotion().build()
                : GroupMembers.newBuilder()
                        .addAllVoterIds(getCopyset().nodeIds())
                        .build();
    }

    private boolean isRemoved() {
        return !getCopyset().nodeIds().contains(localNodeId)
                && !listPossibleVoterIds().contains(localNodeId);
    }

    /**
     * Whether the best log has two voters, and one of them is the only lost member. Every majority that committed an
     * entry then has a member that has reported.
     */
    private boolean hasLostOneOfTwoVoters() {
        List<Integer> voterIds = getBestReport().getVoterIdsList();
        List<Integer> lostIds = Stream.of(
                        listPossibleVoterIds(),
                        getCopyset().nodeIds(),
                        getCopyset().listMoveSources())
                .flatMap(List::stream)
                .filter(map::isLost)
                .distinct()
                .toList();
        return voterIds.size() == 2 && lostIds.size() == 1 && voterIds.containsAll(lostIds);
    }

    /** After a single loss, the demoted member votes again at once, so that no entry commits on one disk. */
    private List<Integer> listSurvivingVoterIds() {
        return Stream.concat(
                        Stream.of(localNodeId),
                        getCopyset().nodeIds().stream().filter(id -> hasLostOneOfTwoVoters() && !map.isLost(id)))
                .distinct()
                .toList();
    }

    private boolean isChosenSurvivor() {
        if (hasLostOneOfTwoVoters()) {
            // Two members run this rule and must agree, although the voter may append and both may apply entries.
            return localNodeId
                    == Collections.max(
                            reports.keySet(),
                            Comparator.<Integer, LogPosition>comparing(
                                            id -> getReport(id).getLast(), GroupLog.RECENCY_ORDER)
                                    .thenComparing(getBestReport().getVoterIdsList()::contains)
                                    .thenComparing(Comparator.reverseOrder()));
        }
        return (RaftContext.isMajorityGone(map, getBestReport().getVoterIdsList())
                        || ((!listPossibleVoterIds().contains(localNodeId) || isDemotedByOwnLog(localNodeId))
                                && !getBestPosition().equals(getBestVoterPosition())))
                && findBestNodeId().equals(Optional.of(localNodeId));
    }

    private LossSuspicion getLossSuspicion() {
        // An empty voter that has known the members since the group's creation may only have missed its entries.
        // One that the best log has removed may have deleted its replica, even if no member has applied that entry.
        if (hasMissingEntry(ProbeReports::getCommittedMark)
                || hasTwoEmptyVoters(
                        getBestReport().getVoterIdsList(),
                        report -> !report.getApplied().hasMembers() || report.getHasRecoveredMembers())) {
            return LossSuspicion.EVIDENT_LOSS;
        }
        boolean hasCompleteSurvivor = hasLostOneOfTwoVoters()
                && getBestReport().getVoterIdsList().stream()
                        .anyMatch(id -> getReport(id).getIsLogComplete());
        return (listPossibleVoterIds().stream().anyMatch(map::isLost) && !hasCompleteSurvivor) || hasSignOfLoss()
                ? LossSuspicion.POSSIBLE_LOSS
                : LossSuspicion.NO_LOSS;
    }

    boolean hasSignOfLoss() {
        return hasMissingEntry(ReplicaReport::getHighWaterMark) || hasTwoEmptyVoters(listPossibleVoterIds(), _ -> true);
    }

    private boolean hasTwoEmptyVoters(List<Integer> voterIds, Predicate<ReplicaReport> filter) {
        long emptyVoterCount = voterIds.stream()
                .map(this::getReport)
                .filter(report -> report.getLast().getIndex() == 0 && filter.test(report))
                .count();
        return emptyVoterCount > 1 && getBestReport().getApplied().getIndex() > 0;
    }

    private boolean isInitialMemberMissing() {
        return getBestPosition().getIndex() == 0
                && getInitialMembers().getVoterIdsList().stream()
                        .filter(getCopyset().nodeIds()::contains)
                        .anyMatch(nodeId -> nodeId != localNodeId
                                && !map.isLost(nodeId)
                                && !getReport(nodeId).getApplied().hasMembers());
    }

    /**
     * Whether the two other members of the copyset are two of at most three voters. They then report every election and
     * commit, and a replaced node, which may never return, is not awaited. It is awaited if a partner is empty or both
     * are behind this learner, because a missing report counts as an empty log.
     */
    private boolean doesEveryMajorityIncludeAPartner() {
        List<Integer> copyset = getCopyset().nodeIds();
        ReplicaReport best = getBestReport();
        return listPossibleVoterIds().size() <= copyset.size()
                && !reports.isEmpty()
                && getBestPosition().equals(getBestVoterPosition())
                && copyset.stream()
                        .filter(nodeId -> nodeId != localNodeId)
                        .allMatch(nodeId -> !map.isLost(nodeId)
                                && (!reports.containsKey(nodeId)
                                        || getReport(nodeId).getLast().getIndex() > 0)
                                && best.getVoterIdsList().contains(nodeId)
                                && best.getApplied()
                                        .getMembers()
                                        .getVoterIdsList()
                                        .contains(nodeId));
    }

    private List<Integer> listPossibleVoterIds() {
        if (isDemotionInEffect()) {
            return getBestAppliedState().getMembers().getVoterIdsList();
        }
        ReplicaReport best = getBestReport();
        return Stream.concat(best.getVoterIdsList().stream(), best.getApplied().getMembers().getVoterIdsList().stream())
                .distinct()
                .toList();
    }

    private ReplicaReport getBestReport() {
        return findBestNodeId().map(this::getReport).orElse(ReplicaReport.getDefaultInstance());
    }

    /** Returns the node with the most recent log among those that know the members; the lowest id wins a tie. */
    private Optional<Integer> findBestNodeId() {
        return reports.keySet().stream()
                .filter(nodeId -> getReport(nodeId).getApplied().hasMembers())
                .max(Comparator.comparing(this::getReport, RECENCY_ORDER).thenComparing(Comparator.reverseOrder()));
    }

    private Copyset getCopyset() {
        return map.getGroupCopyset(groupId);
    }

    private ReplicaReport getReport(int nodeId) {
        return reports.getOrDefault(nodeId, ReplicaReport.getDefaultInstance());
    }
}
