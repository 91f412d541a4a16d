package io.stageflow.cluster.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.PlacementTest;
import io.stageflow.cluster.raft.proto.LossSuspicion;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.raft.wal.GroupLog;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Node 1 probes a group whose copyset has nodes 0, 1 and 2, unless a row changes the map. */
class ProbeReportsTest {
    private static final int GROUP_ID = 0;
    private static final int LOCAL_NODE_ID = 1;
    private static final long DEMOTION_INDEX = 7;
    private static final ClusterMap INITIAL_MAP = Placement.createInitialMap(PlacementTest.createNodes(4, 4), 4);
    private static final int COPYSET_ID = INITIAL_MAP.getGroupCopyset(GROUP_ID).copysetId();

    /** One input of the decision function, and a summary of the expected decision. */
    static final class Row {
        final String name;
        final SortedMap<Integer, ReplicaReport> reports = new TreeMap<>();
        ClusterMap map = INITIAL_MAP.withCopyset(new Copyset(COPYSET_ID, List.of(0, 1, 2)));
        Set<Integer> silentIds = Set.of(0, 2, 3);
        String expectedDecision = "";

        Row(String name) {
            this.name = name;
        }

        Row addReport(int nodeId, ReplicaReport.Builder report) {
            reports.put(nodeId, report.build());
            return this;
        }

        Row clearSilentIds() {
            silentIds = Set.of();
            return this;
        }

        Row declareLost(int nodeId) {
            return changeMap(current -> current.withNode(current.getNode(nodeId).withState(NodeInfo.State.LOST)));
        }

        Row moveSlot(int sourceId, int targetId) {
            return changeMap(current ->
                    current.withCopyset(current.getGroupCopyset(GROUP_ID).replaceMember(sourceId, targetId, 1)));
        }

        Row changeMap(UnaryOperator<ClusterMap> change) {
            map = change.apply(map);
            return this;
        }

        Row expectDecision(String decision) {
            expectedDecision = decision;
            return this;
        }

        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Row> listRowsWithThreeVoters() {
        return Stream.of(
                new Row("no answer").addReport(1, createReport(5)).expectDecision("await [0, 2]"),
                new Row("one member is silent")
                        .addReport(1, createReport(5))
                        .addReport(2, createReport(9).setIsLogComplete(true))
                        .expectDecision("await [0]"),
                new Row("rolled-back disk")
                        .addReport(0, createReport(9))
                        .addReport(1, createReport(5))
                        .addReport(2, createReport(7))
                        .expectDecision("resume at 9"),
                new Row("one empty disk")
                        .addReport(0, createReport(9))
                        .addReport(1, ReplicaReport.newBuilder())
                        .addReport(2, createReport(7))
                        .expectDecision("resume at 9"),
                new Row("two empty disks")
                        .addReport(0, createReport(9))
                        .addReport(1, ReplicaReport.newBuilder())
                        .addReport(2, ReplicaReport.newBuilder())
                        .expectDecision("resume at 9 with EVIDENT_LOSS"),
                new Row("a committed mark is beyond every log")
                        .addReport(0, createReport(9).setCommittedMark(GroupLog.createPosition(1, 10)))
                        .addReport(1, createReport(9))
                        .addReport(2, createReport(9))
                        .expectDecision("resume at 9 with EVIDENT_LOSS"),
                new Row("a member has a newer map")
                        .addReport(0, createReport(9).setMapEpoch(2))
                        .addReport(1, createReport(9))
                        .addReport(2, createReport(9))
                        .expectDecision("await the map"),
                new Row("one member is lost")
                        .declareLost(0)
                        .addReport(1, createReport(5))
                        .addReport(2, createReport(9))
                        .expectDecision("resume at 9 with POSSIBLE_LOSS"),
                new Row("two members are lost")
                        .declareLost(0)
                        .declareLost(2)
                        .addReport(1, createReport(5))
                        .expectDecision("survive at 5 with EVIDENT_LOSS"),
                new Row("the source of a move still votes")
                        .moveSlot(0, 3)
                        .addReport(1, createReport(5))
                        .addReport(2, createReport(9))
                        .addReport(3, createReport(9))
                        .expectDecision("await [0]"),
                new Row("the group has left this node")
                        .moveSlot(1, 3)
                        .addReport(0, createReport(9, 0, 2, 3))
                        .addReport(1, createReport(5))
                        .addReport(2, createReport(9, 0, 2, 3))
                        .addReport(3, createReport(9, 0, 2, 3))
                        .expectDecision("delete"));
    }

    /** Nodes 1 and 2 have demoted node 0. */
    static Stream<Row> listRowsWithADemotion() {
        return Stream.of(
                new Row("both voters have applied the demotion")
                        .addReport(1, createDemotedReport(9))
                        .addReport(2, createDemotedReport(9))
                        .expectDecision("resume at 9"),
                new Row("the demoted member may still answer")
                        .clearSilentIds()
                        .addReport(1, createDemotedReport(9))
                        .addReport(2, createDemotedReport(9))
                        .expectDecision("await [0]"),
                new Row("the disk is older than the demotion")
                        .addReport(1, createReport(5))
                        .addReport(2, createDemotedReport(9))
                        .expectDecision("resume at 9"),
                new Row("the disk is empty")
                        .addReport(1, ReplicaReport.newBuilder())
                        .addReport(2, createDemotedReport(9))
                        .expectDecision("resume at 9"),
                new Row("only the shorter log has applied the demotion")
                        .addReport(1, createDemotedReport(8))
                        .addReport(2, appendMembers(createReport(5), 9))
                        .expectDecision("resume at 9"),
                new Row("the other voter is silent")
                        .addReport(0, createReport(5))
                        .addReport(1, createDemotedReport(9))
                        .expectDecision("await [2]"),
                new Row("no member has applied the demotion")
                        .addReport(1, createReport(5))
                        .addReport(2, appendMembers(createReport(5), DEMOTION_INDEX))
                        .expectDecision("await [0]"),
                new Row("only the demoted member has the demotion, so it cannot campaign")
                        .addReport(0, appendMembers(createReport(5), 9))
                        .addReport(1, ReplicaReport.newBuilder())
                        .addReport(2, createReport(6))
                        .expectDecision("resume at 6"),
                new Row("the other voter has an unapplied marker")
                        .addReport(1, createDemotedReport(8))
                        .addReport(2, appendMembers(createDemotedReport(8), 9).setPendingMembersIndex(9))
                        .expectDecision("await [0]"),
                new Row("the other voter has applied a marker")
                        .addReport(1, createDemotedReport(8))
                        .addReport(2, createReport(9, 1, 2))
                        .expectDecision("await [0]"),
                new Row("an empty voter is the target of a move, and the other has restarted")
                        .moveSlot(2, 2)
                        .addReport(1, createDemotedReport(9))
                        .addReport(2, ReplicaReport.newBuilder())
                        .expectDecision("await [0]"),
                new Row("a voter is the target of a move, and has kept running")
                        .moveSlot(2, 2)
                        .addReport(1, createDemotedReport(8))
                        .addReport(2, createDemotedReport(9).setIsLogComplete(true))
                        .expectDecision("resume at 9"),
                new Row("the demoted member is lost")
                        .declareLost(0)
                        .addReport(1, createDemotedReport(8))
                        .addReport(2, createDemotedReport(9))
                        .expectDecision("resume at 9"),
                new Row("the other voter is lost, and the demoted member is silent")
                        .declareLost(2)
                        .addReport(1, createDemotedReport(9).setIsLogComplete(true))
                        .expectDecision("await [0]"),
                new Row("the other voter is lost, and this one has kept running")
                        .declareLost(2)
                        .addReport(0, createDemotedReport(9))
                        .addReport(1, createDemotedReport(9).setIsLogComplete(true))
                        .expectDecision("survive at 9"),
                new Row("the other voter is lost, and this one has restarted")
                        .declareLost(2)
                        .addReport(0, createReport(5))
                        .addReport(1, createDemotedReport(9))
                        .expectDecision("survive at 9 with POSSIBLE_LOSS"),
                new Row("the other voter is lost, and the demoted member has the longer log")
                        .declareLost(2)
                        .addReport(0, createDemotedReport(10))
                        .addReport(1, createDemotedReport(9))
                        .expectDecision("resume at 10 with POSSIBLE_LOSS"),
                new Row("the other voter and the demoted member are lost")
                        .declareLost(0)
                        .declareLost(2)
                        .addReport(1, createDemotedReport(9).setIsLogComplete(true))
                        .expectDecision("survive at 9 with EVIDENT_LOSS"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource({"listRowsWithThreeVoters", "listRowsWithADemotion"})
    void decidesFromTheMapAndTheReports(Row row) {
        ProbeDecision decision =
                new ProbeReports(row.map, GROUP_ID, LOCAL_NODE_ID, row.reports, row.silentIds).decide();

        assertThat(summarizeDecision(decision)).isEqualTo(row.expectedDecision);
    }

    private static String summarizeDecision(ProbeDecision decision) {
        return switch (decision) {
            case ProbeDecision.AwaitReports(List<Integer> nodeIds) -> "await " + nodeIds;
            case ProbeDecision.AwaitMap _ -> "await the map";
            case ProbeDecision.DeleteReplica _ -> "delete";
            case ProbeDecision.Resume resume ->
                (resume.isChosenSurvivor() ? "survive" : "resume") + " at "
                        + resume.bestPosition().getIndex()
                        + (resume.lossSuspicion() == LossSuspicion.NO_LOSS ? "" : " with " + resume.lossSuspicion());
        };
    }

    private static ReplicaReport.Builder createDemotedReport(long appliedIndex) {
        ReplicaReport.Builder report = createReport(appliedIndex, 1, 2);
        report.getAppliedBuilder()
                .setMembersIndex(DEMOTION_INDEX)
                .getMembersBuilder()
                .setIsDemotion(true);
        return report;
    }

    /** Extends the log with unapplied entries, of which one has the voters 1 and 2. */
    private static ReplicaReport.Builder appendMembers(ReplicaReport.Builder report, long lastIndex) {
        return report.setLast(GroupLog.createPosition(1, lastIndex))
                .clearVoterIds()
                .addAllVoterIds(List.of(1, 2));
    }

    private static ReplicaReport.Builder createReport(long appliedIndex) {
        return createReport(appliedIndex, 0, 1, 2);
    }

    /** Returns the report of a replica that has applied its whole log. */
    private static ReplicaReport.Builder createReport(long appliedIndex, Integer... voterIds) {
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setMapEpoch(INITIAL_MAP.epoch())
                .setTerm(1)
                .setLast(GroupLog.createPosition(1, appliedIndex))
                .addAllVoterIds(List.of(voterIds));
        report.getAppliedBuilder()
                .setTerm(1)
                .setIndex(appliedIndex)
                .getMembersBuilder()
                .addAllVoterIds(List.of(voterIds));
        return report;
    }
}
