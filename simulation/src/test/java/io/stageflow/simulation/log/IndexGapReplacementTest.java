package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes restart, node 1 with a bad sector that hides entries. Node 1 then stops, and its replacement begins. */
class IndexGapReplacementTest {
    private static final String EXPECTED_PROBLEM =
            "a slot move to this node awaits the end of a read error on nodeId=1;"
                    + " if that node is down, start it or declare it lost";

    private final LogCluster cluster = new LogCluster(1, 4);

    @BeforeEach
    void stopNodeWithAnIndexGap() {
        cluster.sendRequests(1, List.of("a"), 10, 20_000);
        cluster.awaitElements("a", 10);
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        var machine = cluster.machines.getMachine(1);
        machine.replaceKeyValueStore(null);
        machine.getDisk().makeSectorUnreadable("log/00000001.segment", 0);
        cluster.machines.startNodes();
        cluster.awaitReady();

        machine.kill();
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(5)));
    }

    @Test
    @ExpectedFailure(issue = "XL1", message = EXPECTED_PROBLEM)
    void replacementEndsWithoutAnOperator() {
        cluster.waitUntil(this::isNodeReplaced);
    }

    @Test
    void replacementEndsOnceTheNodeIsDeclaredLost() {
        cluster.waitUntil(() -> cluster.machines.listRunningNodes().stream()
                .anyMatch(node -> node.listProblems().contains(EXPECTED_PROBLEM)));
        assertThat(isNodeReplaced()).isFalse();

        cluster.declareLost(1);

        cluster.waitUntil(this::isNodeReplaced);
        cluster.awaitReady();
        cluster.assertReadable(cluster.awaitElements("a", 10));
    }

    private boolean isNodeReplaced() {
        return !cluster.machines.getNode(0).getMembership().getMap().holdsData(1);
    }
}
