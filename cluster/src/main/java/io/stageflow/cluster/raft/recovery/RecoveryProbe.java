package io.stageflow.cluster.raft.recovery;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.GroupRequest;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.rpc.Packet;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Asks the other members of a group for their term and log (I11). Whatever this replica promised before its start, a
 * candidate or a leader received that promise and reports it. {@link ProbeReports} decides what the reports allow.
 * Owned by the event loop.
 *
 * <table>
 *   <caption>Transitions</caption>
 *   <tr><th>From<th>Trigger<th>To
 *   <tr><td>Collecting<td>The reports suffice, and show no loss<td>Decided
 *   <tr><td>Collecting<td>They suffice, and suggest a loss<td>ConfirmingLoss, without the reports
 *   <tr><td>ConfirmingLoss<td>They suffice, and show no loss or the same mark<td>Decided
 *   <tr><td>ConfirmingLoss<td>They suffice, and suggest a loss at another mark<td>ConfirmingLoss, without the reports
 * </table>
 */
public final class RecoveryProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int RETRY_INTERVAL_TICKS = 3;

    /** A multiple of the retry interval. Each answer costs its sender a flush of the store. */
    private static final int REFRESH_INTERVAL_TICKS = 21;

    /** The progress of a probe. */
    public sealed interface State {}

    private record Collecting() implements State {}

    /**
     * A report that is older than a mark may lack an entry that its sender holds by now. Reports that suggest a loss
     * therefore count only if they were requested after {@code committedMark} was known.
     */
    private record ConfirmingLoss(LogPosition committedMark) implements State {}

    /** {@code decision} deletes or resumes the replica. It holds for the current map and log only. */
    public record Decided(ProbeDecision decision) implements State {}

    private final RaftContext context;
    private final int groupId;
    private final Set<Integer> silentIds = new HashSet<>();
    private NavigableMap<Integer, ReplicaReport> reports = new TreeMap<>();

    /**
     * The lost one of two voters. It may still run and promote the third member, so that member's report counts only if
     * it already ignores that node.
     */
    private List<Integer> lostVoterIds = List.of();

    private State state = new Collecting();
    private int tickCount;

    public RecoveryProbe(RaftContext context, int groupId) {
        this.context = context;
        this.groupId = groupId;
    }

    /** Repeats the unanswered requests, and evaluates the reports again. Called once per tick. */
    public State advance(ReplicaReport ownReport) {
        updateReports(ownReport);
        ProbeReports evidence = getEvidence();
        ProbeDecision decision = evidence.decide();
        if (tickCount % RETRY_INTERVAL_TICKS == 0) {
            requestReports(evidence);
        }
        tickCount++;
        if (decision instanceof ProbeDecision.AwaitReports || decision instanceof ProbeDecision.AwaitMap) {
            return state;
        }
        State confirmation = new ConfirmingLoss(evidence.findHighestCommittedMark());
        if (!evidence.hasSignOfLoss() || state.equals(confirmation)) {
            return new Decided(decision);
        }
        state = confirmation;
        discardReports();
        tickCount = 0;
        return state;
    }

    public List<Integer> listAwaitedNodeIds() {
        return getEvidence().listAwaitedNodeIds();
    }

    private ProbeReports getEvidence() {
        return new ProbeReports(context.membership.getMap(), groupId, context.nodeId, reports, silentIds);
    }

    private void updateReports(ReplicaReport ownReport) {
        // A lost node may have been the only one that knew the map epoch in its report.
        ClusterMap map = context.membership.getMap();
        reports.keySet().removeIf(nodeId -> map.nodes().containsKey(nodeId) && map.isLost(nodeId));
        List<Integer> previousLostIds = lostVoterIds;
        lostVoterIds = ownReport.getVoterIdsCount() == 2
                ? ownReport.getVoterIdsList().stream().filter(map::isLost).toList()
                : List.of();
        if (!previousLostIds.containsAll(lostVoterIds)) {
            discardReports();
        }
        ReplicaReport previous = reports.getOrDefault(context.nodeId, ownReport);
        if (!previous.getLast().equals(ownReport.getLast())
                || !previous.getApplied().equals(ownReport.getApplied())) {
            // Compared with earlier reports, this replica would seem to hold committed entries that every voter has
            // lost.
            discardReports();
        }
        reports.put(context.nodeId, ownReport);
        context.getCopysetNodeIds(groupId).stream()
                .filter(context.membership::isSuspected)
                .forEach(silentIds::add);
        if (!getEvidence().hasMembers()) {
            // Members that create a group must agree on its copyset.
            reports.values().removeIf(report -> report.getMapEpoch() < map.epoch());
        }
    }

    /** Also discards the answers to the requests under way. */
    private void discardReports() {
        reports = new TreeMap<>();
    }

    private void requestReports(ProbeReports evidence) {
        List<Integer> awaitedNodeIds = evidence.listAwaitedNodeIds();
        awaitedNodeIds.forEach(this::requestReport);
        // A node may have crashed before it stored or spread the map epoch that it reported.
        reports.forEach((nodeId, report) -> {
            if (report.getMapEpoch() > evidence.map().epoch()) {
                requestReport(nodeId);
            }
        });
        List<Integer> copyset = context.getCopysetNodeIds(groupId);
        if (!copyset.containsAll(awaitedNodeIds)
                || (!awaitedNodeIds.isEmpty()
                        && evidence.hasTwoVoterReport()
                        && tickCount % REFRESH_INTERVAL_TICKS == 0)) {
            // A newer report may show that the awaited node no longer votes.
            copyset.stream()
                    .filter(nodeId -> nodeId != context.nodeId && reports.containsKey(nodeId))
                    .forEach(this::requestReport);
        }
    }

    private void requestReport(int nodeId) {
        Map<Integer, ReplicaReport> reportsAtRequest = reports;
        GroupRequest request = GroupRequest.newBuilder()
                .setGroupId(groupId)
                .addAllLostVoterIds(lostVoterIds)
                .build();
        Futures.handleResult(
                context.environment,
                context.rpc.call(nodeId, RaftMethods.PROBE, Packet.of(request), TIMEOUT),
                response -> reportsAtRequest.put(nodeId, response.message()),
                _ -> silentIds.add(nodeId));
    }
}
