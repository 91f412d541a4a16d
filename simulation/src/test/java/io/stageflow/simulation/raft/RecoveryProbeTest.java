package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.raft.recovery.ProbeDecision;
import io.stageflow.cluster.raft.recovery.RecoveryProbe;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryProbeTest {
    private static final int GROUP_ID = 0;

    private final ClusterMap map = SimulatedCluster.createMap(4);
    private final int learnerId = map.getGroupCopyset(GROUP_ID).nodeIds().getFirst();
    private final SimulatedCluster<RecoveryProbe> cluster = new SimulatedCluster<>(1, 4, this::startNode);
    private long voterIndex = 15;
    private ProbeDecision.Resume outcome;

    @Test
    void learnerThatReceivesEntriesDuringItsProbeDoesNotTakeThemForLost() {
        cluster.startNodes();
        assertThat(advanceProbe(11)).isFalse();
        voterIndex = 16;
        assertThat(IntStream.range(0, 10).anyMatch(_ -> advanceProbe(16))).isTrue();
        assertThat(outcome.isChosenSurvivor()).isFalse();
    }

    @Test
    void learnerResumesTheGroupIfEveryVoterLacksAnAppliedEntry() {
        cluster.startNodes();
        assertThat(IntStream.range(0, 10).anyMatch(_ -> advanceProbe(16))).isTrue();
        assertThat(outcome.isChosenSurvivor()).isTrue();
    }

    /** Runs one tick of the learner's probe, lets the voters answer, and returns whether the probe had ended. */
    private boolean advanceProbe(long learnerIndex) {
        CompletableFuture<RecoveryProbe.State> state = CompletableFuture.supplyAsync(
                () -> cluster.getNode(learnerId).advance(createReport(learnerIndex)),
                cluster.getMachine(learnerId).getProcess());
        cluster.getSimulation().advanceTime(Duration.ofMillis(100));
        if (state.resultNow() instanceof RecoveryProbe.Decided(ProbeDecision.Resume resume)) {
            outcome = resume;
        }
        return outcome != null;
    }

    private RecoveryProbe startNode(NodeEnvironment environment) {
        Rpc rpc = new Rpc(environment);
        rpc.registerHandler(
                RaftMethods.PROBE, (_, _) -> CompletableFuture.completedFuture(Packet.of(createReport(voterIndex))));
        return new RecoveryProbe(
                new RaftContext(environment, rpc, new MembershipService(environment, rpc, map)), GROUP_ID);
    }

    private ReplicaReport createReport(long index) {
        List<Integer> voterIds = map.nodes().keySet().stream()
                .filter(nodeId -> nodeId != learnerId)
                .toList();
        return ReplicaReport.newBuilder()
                .setMapEpoch(map.epoch())
                .setTerm(1)
                .setLast(LogPosition.newBuilder().setTerm(1).setIndex(index))
                .addAllVoterIds(voterIds)
                .setApplied(AppliedState.newBuilder()
                        .setTerm(1)
                        .setIndex(index)
                        .setMembers(GroupMembers.newBuilder()
                                .addAllVoterIds(voterIds)
                                .addLearnerIds(learnerId)))
                .build();
    }
}
