package io.stageflow.cluster.raft.recovery;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.FinalReport;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.GroupRequest;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.LossSuspicion;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.cluster.rpc.Packet;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other members of a group for their term and log (I11). Whatever this replica promised before its start, a
 * candidate or a leader received that promise and reports it. Owned by the event loop.
 */
public final class RecoveryProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int RETRY_INTERVAL_TICKS = 3;
    private static final long INITIAL_MAP_EPOCH = 1;
    private static final Comparator<ReplicaReport> RECENCY_ORDER = Comparator.comparing(
                    ReplicaReport::getLast, GroupLog.RECENCY_ORDER)
            .thenComparingLong(report -> report.getApplied().getIndex());

    private final RaftContext context;
    private final int groupId;
    private NavigableMap<Integer, ReplicaReport> reports = new TreeMap<>();
    /** The committed mark in the previous round of reports, if that round suggested a loss. */
    private @Nullable LogPosition suspectedMark;

    private int tickCount;
    private boolean isFirstProbe;

    public RecoveryProbe(RaftContext context, int groupId) {
        this.context = context;
        this.groupId = groupId;
    }

    /** Creates the probe of a replica that has not taken part in its group since it was opened. */
    public static RecoveryProbe createFirstProbe(RaftContext context, int groupId) {
        RecoveryProbe probe = new RecoveryProbe(context, groupId);
        probe.isFirstProbe = true;
        return probe;
    }

    /**
     * Repeats the unanswered requests. Returns true when every needed report has arrived; the other methods then
     * describe the outcome.
     */
    public boolean advance(ReplicaReport ownReport) {
        // A lost node may have been the only one that knew the map epoch in its report.
        ClusterMap map = context.membership.getMap();
        reports.keySet().removeIf(nodeId -> map.nodes().containsKey(nodeId) && map.isLost(nodeId));
        ReplicaReport previous = reports.getOrDefault(context.nodeId, ownReport);
        if (!previous.getLast().equals(ownReport.getLast())
                || !previous.getApplied().equals(ownReport.getApplied())) {
            // Compared with earlier reports, this replica would seem to hold committed entries that every voter has
            // lost.
            reports = new TreeMap<>();
        }
        reports.put(context.nodeId, ownReport);
        long mapEpoch = ownReport.getMapEpoch();
        if (findBestNodeId().isEmpty()) {
            // Members that create a group must agree on its copyset.
            reports.values().removeIf(report -> report.getMapEpoch() < mapEpoch);
        }
        List<Integer> awaitedNodeIds = listAwaitedNodeIds();
        if (tickCount++ % RETRY_INTERVAL_TICKS == 0) {
            awaitedNodeIds.forEach(this::requestReport);
            // A node may have crashed before it stored or spread the map epoch that it reported.
            reports.forEach((nodeId, report) -> {
                if (report.getMapEpoch() > mapEpoch) {
                    requestReport(nodeId);
                }
            });
            List<Integer> copyset = context.getCopysetNodeIds(groupId);
            if (!copyset.containsAll(awaitedNodeIds)) {
                // A newer report may show that the awaited node no longer votes.
                copyset.stream()
                        .filter(nodeId -> nodeId != context.nodeId && reports.containsKey(nodeId))
                        .forEach(this::requestReport);
            }
        }
        // A stale map may name none of the group's current members.
        return awaitedNodeIds.isEmpty()
                && reports.values().stream().allMatch(report -> report.getMapEpoch() <= mapEpoch)
                && !discardUnconfirmedReports();
    }

    /**
     * A report that is older than a mark may lack an entry that its sender holds by now. Reports that suggest a loss
     * therefore count only if they were requested after that mark was known. Returns whether they were discarded.
     */
    private boolean discardUnconfirmedReports() {
        LogPosition mark = findHighestMark(RecoveryProbe::getCommittedMark);
        if (Objects.equals(mark, suspectedMark) || !hasSignOfLoss()) {
            return false;
        }
        suspectedMark = mark;
        reports = new TreeMap<>();
        tickCount = 0;
        return true;
    }

    public List<Integer> listAwaitedNodeIds() {
        Set<Integer> nodeIds = new TreeSet<>(context.getCopysetNodeIds(groupId));
        if (!doesEveryMajorityIncludeAPartner()) {
            nodeIds.addAll(listPossibleVoterIds());
        }
        Predicate<Integer> isAwaited =
                nodeId -> nodeId != context.nodeId && !reports.containsKey(nodeId) && !context.isGone(nodeId);
        ClusterMap map = context.membership.getMap();
        if (findBestNodeId().isEmpty()
                && map.epoch() > INITIAL_MAP_EPOCH
                && !isConfinedToCopyset(map)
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
    private boolean isConfinedToCopyset(ClusterMap map) {
        return map.partitioning().pendingIds().contains(groupId)
                && map.getGroupCopyset(groupId).isSettled(map);
    }

    /** Whether this replica has provably forgotten no promise, so that the silent member has none to report. */
    private boolean canOmitReport(int silentId) {
        return isFirstProbe
                && context.membership.isSuspected(silentId)
                && reports.values().stream().anyMatch(this::confirmsOwnLog)
                && getLossSuspicion() == LossSuspicion.NO_LOSS;
    }

    /** Whether the log is as the previous process left it. In another epoch, the witness may have missed a process. */
    private boolean confirmsOwnLog(ReplicaReport witnessReport) {
        FinalReport predecessor = witnessReport.getPredecessor();
        ReplicaReport ownReport = getReport(context.nodeId);
        return witnessReport.hasPredecessor()
                && predecessor.getMapEpoch() == witnessReport.getMapEpoch()
                && predecessor.getMapEpoch() == ownReport.getMapEpoch()
                && predecessor.getTerm() == ownReport.getTerm()
                && predecessor.getLast().equals(ownReport.getLast());
    }

    public List<ByteString> listMemberCodes() {
        return reports.values().stream().map(ReplicaReport::getCode).toList();
    }

    public int getHighestTerm() {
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
    public LogPosition getBestPosition() {
        return BinaryOperator.maxBy(GroupLog.RECENCY_ORDER).apply(getBestVoterPosition(), getBestAppliedPosition());
    }

    /** Returns the last position that is known to be committed. */
    public LogPosition getBestAppliedPosition() {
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

    /**
     * Returns the members for a replica that has none stored. Any membership entry that it applies later replaces them.
     */
    public GroupMembers getInitialMembers() {
        GroupMembers members = getBestReport().getApplied().getMembers();
        // A replica that has lost its state must not start as the only voter.
        return members.getVoterIdsList().stream().anyMatch(voterId -> voterId != context.nodeId)
                ? members
                : GroupMembers.newBuilder()
                        .addAllVoterIds(context.getCopysetNodeIds(groupId))
                        .build();
    }

    /** Whether the map and a committed membership entry both exclude this node. */
    public boolean isRemoved() {
        return !context.getCopysetNodeIds(groupId).contains(context.nodeId)
                && !listPossibleVoterIds().contains(context.nodeId);
    }

    /** Whether no voter can win an election again, and this replica has the best of the remaining logs. */
    public boolean isChosenSurvivor() {
        return (context.isMajorityGone(getBestReport().getVoterIdsList())
                        || (!listPossibleVoterIds().contains(context.nodeId)
                                && !getBestPosition().equals(getBestVoterPosition())))
                && findBestNodeId().equals(Optional.of(context.nodeId));
    }

    /** Returns whether an entry may have been committed by two members that can no longer report it. */
    public LossSuspicion getLossSuspicion() {
        // An empty voter that has known the members since the group's creation may only have missed its entries.
        // One that the best log has removed may have deleted its replica, even if no member has applied that entry.
        if (hasMissingEntry(RecoveryProbe::getCommittedMark)
                || hasTwoEmptyVoters(
                        getBestReport().getVoterIdsList(),
                        report -> !report.getApplied().hasMembers() || report.getHasRecoveredMembers())) {
            return LossSuspicion.EVIDENT_LOSS;
        }
        return listPossibleVoterIds().stream().anyMatch(context::isGone) || hasSignOfLoss()
                ? LossSuspicion.POSSIBLE_LOSS
                : LossSuspicion.NO_LOSS;
    }

    private boolean hasSignOfLoss() {
        return hasMissingEntry(ReplicaReport::getHighWaterMark) || hasTwoEmptyVoters(listPossibleVoterIds(), _ -> true);
    }

    private boolean hasTwoEmptyVoters(List<Integer> voterIds, Predicate<ReplicaReport> filter) {
        long emptyVoterCount = voterIds.stream()
                .map(this::getReport)
                .filter(report -> report.getLast().getIndex() == 0 && filter.test(report))
                .count();
        return emptyVoterCount > 1 && getBestReport().getApplied().getIndex() > 0;
    }

    /**
     * Whether the group has no entry yet, and another initial member has not stored the members. If the group started
     * without it, that node would later look like one that has lost its disk.
     */
    public boolean isInitialMemberMissing() {
        return getBestPosition().getIndex() == 0
                && getInitialMembers().getVoterIdsList().stream()
                        .filter(context.getCopysetNodeIds(groupId)::contains)
                        .anyMatch(nodeId -> nodeId != context.nodeId
                                && !context.isGone(nodeId)
                                && !getReport(nodeId).getApplied().hasMembers());
    }

    /**
     * Whether the two other members of the copyset are two of at most three voters. They then report every election and
     * commit, and a replaced node, which may never return, is not awaited. It is awaited if a partner is empty or both
     * are behind this learner, because a missing report counts as an empty log.
     */
    private boolean doesEveryMajorityIncludeAPartner() {
        List<Integer> copyset = context.getCopysetNodeIds(groupId);
        ReplicaReport best = getBestReport();
        return listPossibleVoterIds().size() <= copyset.size()
                && !reports.isEmpty()
                && getBestPosition().equals(getBestVoterPosition())
                && copyset.stream()
                        .filter(nodeId -> nodeId != context.nodeId)
                        .allMatch(nodeId -> !context.isGone(nodeId)
                                && (!reports.containsKey(nodeId)
                                        || getReport(nodeId).getLast().getIndex() > 0)
                                && best.getVoterIdsList().contains(nodeId)
                                && best.getApplied()
                                        .getMembers()
                                        .getVoterIdsList()
                                        .contains(nodeId));
    }

    private void requestReport(int nodeId) {
        Map<Integer, ReplicaReport> reportsAtRequest = reports;
        GroupRequest request = GroupRequest.newBuilder()
                .setGroupId(groupId)
                .setIncarnation(context.membership.getIncarnation())
                .build();
        Futures.handleResult(
                context.environment,
                context.rpc.call(nodeId, RaftMethods.PROBE, Packet.of(request), TIMEOUT),
                response -> reportsAtRequest.put(nodeId, response.message()),
                _ -> {});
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

    private ReplicaReport getReport(int nodeId) {
        return reports.getOrDefault(nodeId, ReplicaReport.getDefaultInstance());
    }
}
