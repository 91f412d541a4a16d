package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeDepartureTest {
    private static final int LEAVING_NODE_ID = 3;

    private final LogCluster cluster = new LogCluster(1, 4);

    @Test
    void restartRightAfterAReplacementDoesNotAwaitTheReplacedNode() {
        cluster.sendRequests(0, List.of("a"), 10, 100);
        List<Element> elements = cluster.awaitElements("a", 10);
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(5)));
        cluster.machines.getMachine(LEAVING_NODE_ID).kill();
        cluster.waitUntil(
                () -> !cluster.machines.getNode(0).getMembership().getMap().holdsData(LEAVING_NODE_ID));
        var survivors = cluster.machines.listMachines().subList(0, LEAVING_NODE_ID);
        survivors.forEach(machine -> machine.restoreStorage(machine.snapshotStorage()));
        survivors.forEach(SimulatedMachine::start);
        cluster.awaitReady();
        cluster.assertReadable(elements);
    }

    @Test
    void drainedNodeDeletesEveryBodyIncludingOneThatOnlyItHolds() {
        List<Integer> requestIds = new ArrayList<>(cluster.sendRequests(LEAVING_NODE_ID, List.of("a"), 10, 100));
        // A lost append leaves an incomplete pair.
        for (int nodeId = 0; nodeId < LEAVING_NODE_ID; nodeId++) {
            cluster.machines.getNetwork().setLinkBlocked(LEAVING_NODE_ID, nodeId, true);
            requestIds.addAll(cluster.sendRequests(LEAVING_NODE_ID, List.of("a"), 10, 100));
            cluster.machines.getNetwork().setLinkBlocked(LEAVING_NODE_ID, nodeId, false);
            cluster.simulation.advanceTime(Duration.ofSeconds(10));
        }
        List<Element> elements = cluster.awaitElements("a", requestIds.size());
        assertThat(requestIds).anyMatch(requestId -> cluster.hasBodyBytes(LEAVING_NODE_ID, requestId));
        cluster.runCall(node -> node.getAdministration().drainNode(LEAVING_NODE_ID));
        cluster.waitUntil(cluster.machines.getNode(LEAVING_NODE_ID).getLog()::isEvacuated);
        assertThat(requestIds).noneMatch(requestId -> cluster.hasBodyBytes(LEAVING_NODE_ID, requestId));
        cluster.assertTwoCopies(elements);
    }
}
