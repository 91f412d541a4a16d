package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member stops while the slots of a drained node move. */
class SlotMoveTest {
    private static final int SOURCE_ID = 3;

    private final LogCluster cluster = new LogCluster(1, 4);
    private final Copyset copyset = cluster.initialMap.listCopysets(SOURCE_ID).getFirst();
    private final List<Integer> memberIds =
            copyset.nodeIds().stream().filter(nodeId -> nodeId != SOURCE_ID).toList();
    private final int targetId = IntStream.range(0, 4)
            .filter(nodeId -> !copyset.holdsData(nodeId))
            .findFirst()
            .orElseThrow();
    private final List<Element> elements = new ArrayList<>();

    @BeforeEach
    void stopMemberDuringMove() {
        cluster.clientNodeId = memberIds.getFirst();
        IntStream.range(0, 4).forEach(nodeId -> cluster.sendRequests(nodeId, List.of("a"), 60, 100_000));
        elements.addAll(cluster.awaitElements("a", 240));
        cluster.machines.listMachines().forEach(machine -> machine.getDisk().setSlowdown(50));
        cluster.runCall(node -> node.getAdministration().drainNode(SOURCE_ID));
        // Checked after each event: between two polls, the target can copy all that it needs from the member.
        cluster.simulation.runUntil(() -> cluster.machines.sumMetric("log_repaired_bytes") > 0, LogCluster.TIMEOUT);
        assertThat(cluster.machines.getNode(targetId).getLog().isRepaired(targetId, copyset.copysetId()))
                .isFalse();
        cluster.machines.getMachine(memberIds.getLast()).cutPower();
        cluster.machines.listMachines().forEach(machine -> machine.getDisk().setSlowdown(1));
    }

    @Test
    void targetCopiesFromTheSourceInstead() {
        cluster.waitUntil(() -> !isSourceNeeded());

        cluster.assertReadable(elements);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveAwaitsTheMemberAfterARestart(boolean restartsSource) {
        SimulatedMachine<ClusterNode<Integer>> machine =
                cluster.machines.getMachine(restartsSource ? SOURCE_ID : targetId);
        machine.kill();
        machine.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(cluster.machines.getNode(targetId).getLog().isRepaired(targetId, copyset.copysetId()))
                .isFalse();
        assertThat(cluster.machines.getNode(targetId).listProblems())
                .contains("a slot move to this node may need nodes " + List.of(memberIds.getLast()));

        cluster.declareLost(memberIds.getLast());
        cluster.waitUntil(() -> !isSourceNeeded());
        cluster.assertReadable(elements);
    }

    @Test
    @ExpectedFailure(issue = "KB27", message = "move after a restart of its source")
    void moveEndsAfterARestartOfTheSource() {
        cluster.machines.getMachine(SOURCE_ID).kill();
        cluster.machines.getMachine(SOURCE_ID).start();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        assertThat(isSourceNeeded()).as("move after a restart of its source").isFalse();
    }

    /** Once this is false, no read of the copyset asks the source. */
    private boolean isSourceNeeded() {
        return cluster.machines
                .getNode(cluster.clientNodeId)
                .getMembership()
                .getMap()
                .copysets()
                .get(copyset.copysetId())
                .holdsData(SOURCE_ID);
    }
}
