package io.stageflow.cluster.raft.recovery;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.FinalReport;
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
 * @param omittableIds the silent nodes, if this is the first probe of the process
 */
record ProbeReports(
        ClusterMap map,
        int groupId,
        int localNodeId,
        SortedMap<Integer, ReplicaReport> reports,
        Set<Integer> omittableIds) {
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
        return new ProbeDecision.Resume(
                getHighestTerm(),
                getBestPosition(),
                getBestAppliedPosition(),
                getLossSuspicion(),
                getInitialMembers(),
                listMemberCodes(),
                isChosenSurvivor(),
                isInitialMemberMissing());
    }

    /** Whether any report knows the members. Otherwise the group is about to be created. */
    boolean hasMembers() {
        return findBestNodeId().isPresent();
    }

    LogPosition findHighestCommittedMark() {
        return findHighestMark(ProbeReports::getCommittedMark);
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
        List<Integer> awaitedIds = nodeIds.stream().filter(isAwaited).toList();
        return awaitedIds.size() == 1 && canOmitReport(awaitedIds.getFirst()) ? List.of() : awaitedIds;
    }

    /**
     * Whether the group is a pending child that no node outside its copyset can have. A slot moves only while the other
     * members have the group, and the move ends only when the target has it.
     */
    private boolean isConfinedToCopyset() {
        return map.partitioning().pendingIds().contains(groupId) && getCopyset().isSettled(map);
    }

    /** Whether this replica has provably forgotten no promise, so that the silent member has none to report. */
    private boolean canOmitReport(int silentId) {
        return omittableIds.contains(silentId)
                && reports.values().stream().anyMatch(this::confirmsOwnLog)
                && getLossSuspicion() == LossSuspicion.NO_LOSS;
    }

    /** Whether the log is as the previous process left it. In another epoch, the witness may have missed a process. */
    private boolean confirmsOwnLog(ReplicaReport witnessReport) {
        FinalReport predecessor = witnessReport.getPredecessor();
        ReplicaReport ownReport = getReport(localNodeId);
        return witnessReport.hasPredecessor()
                && predecessor.getMapEpoch() == witnessReport.getMapEpoch()
                && predecessor.getMapEpoch() == ownReport.getMapEpoch()
                && predecessor.getTerm() == ownReport.getTerm()
                && predecessor.getLast().equals(ownReport.getLast());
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
        return Collections.max(listVoterReports(), RECENCY_ORDER).getLast();
    }

    private List<ReplicaReport> listVoterReports() {
        List<Integer> voterIds = findBestNodeId().isEmpty() ? List.copyOf(reports.keySet()) : listPossibleVoterIds();
        return voterIds.stream().map(this::getReport).toList();
    }

    /** Whether the entry at a voter's mark is now in no log, and two voters may have acknowledged and lost it. */
    private boolean hasMissingEntry(Function<ReplicaReport, LogPosition> selectMark) {
        long incompleteLogCount = listVoterReports().stream()
                .filter(report -> !report.getIsLogComplete())
                .count();
        return incompleteLogCount > 1
                && GroupLog.RECENCY_ORDER.compare(findHighestMark(selectMark), getBestPosition()) > 0;
    }

    private LogPosition findHighestMark(Function<ReplicaReport, LogPosition> selectMark) {
        return Collections.max(listVoterReports().stream().map(selectMark).toList(), GroupLog.RECENCY_ORDER);
    }

    private static LogPosition getCommittedMark(ReplicaReport report) {
        return report.hasCommittedMark() ? report.getCommittedMark() : report.getHighWaterMark();
    }

    private GroupMembers getInitialMembers() {
        GroupMembers members = getBestReport().getApplied().getMembers();
        // A replica that has lost its state must not start as the only voter.
        return members.getVoterIdsList().stream().anyMatch(voterId -> voterId != localNodeId)
                ? members
                : GroupMembers.newBuilder()
                        .addAllVoterIds(getCopyset().nodeIds())
                        .build();
    }

    private boolean isRemoved() {
        return !getCopyset().nodeIds().contains(localNodeId)
                && !listPossibleVoterIds().contains(localNodeId);
    }

    private boolean isChosenSurvivor() {
        return (RaftContext.isMajorityGone(map, getBestReport().getVoterIdsList())
                        || (!listPossibleVoterIds().contains(localNodeId)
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
        return listPossibleVoterIds().stream().anyMatch(map::isLost) || hasSignOfLoss()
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
