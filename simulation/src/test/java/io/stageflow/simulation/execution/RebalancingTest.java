package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.Collections;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RebalancingTest {
    @Test
    void everyNodeAcceptsRequestsAfterTenfoldGrowthUnderLoad() {
        LoadFixture fixture = new LoadFixture(4, false, (_, _) -> {});
        for (int nodeId = 4; nodeId < 40; nodeId++) {
            fixture.simulation.awaitResult(
                    fixture.cluster.getNode(0).getAdministration().joinNode(SimulatedCluster.createNodeInfo(nodeId)));
            fixture.cluster.addMachine().start();
        }
        fixture.entryNodeCount = 40;
        assertThat(Collections.max(fixture.runLoad(50, 40).deliveryMillis)).isLessThan(2000);

        assertThat(fixture.runLoad(500, 1).getAdmittedShare(_ -> true)).isEqualTo(1);
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
        ClusterMap map = getMap(fixture);
        assertThat(map.nodes().keySet())
                .allMatch(nodeId -> map.listCopysets(nodeId).size() >= 2);
    }

    @Test
    void replacesANodeWhoseDiskStaysFull() {
        assertReplaced(
                machine -> machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + (8 << 20)));
    }

    @Test
    void replacesANodeWhoseDiskStaysSlow() {
        assertReplaced(machine -> machine.getDisk().setSlowdown(300));
    }

    private static void assertReplaced(Consumer<SimulatedMachine<?>> fault) {
        LoadFixture fixture = new LoadFixture(6, false, (_, _) -> {});
        fixture.cluster
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(5)));
        fault.accept(fixture.cluster.getMachine(5));

        fixture.runLoad(100, 14);
        assertThat(getMap(fixture)).isEqualTo(fixture.map);
        fixture.runLoad(100, 30);

        assertThat(getMap(fixture).holdsData(5)).isFalse();
        fixture.simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
    }

    private static ClusterMap getMap(LoadFixture fixture) {
        return fixture.cluster.getNode(0).getMembership().getMap();
    }
}
