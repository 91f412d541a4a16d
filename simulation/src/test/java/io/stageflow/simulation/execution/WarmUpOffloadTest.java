package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.load.LoadMonitor;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One of three nodes restarts with uncompiled code, and gets a third of the clients at once. */
class WarmUpOffloadTest {
    private static final int NODE_COUNT = 3;
    private static final int COLD_NODE_ID = 1;
    private static final double NODE_CAPACITY = 400;
    private static final double HALF_OF_PEAK = NODE_COUNT * NODE_CAPACITY / 2;

    private final LoadFixture fixture = new LoadFixture(
            NODE_COUNT,
            false,
            (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 / NODE_CAPACITY)),
            machine -> machine.setSharesCores(true));

    @Test
    void coldNodeLeavesItsWorkToWarmPartnersAndTakesItBackGradually() {
        restartColdNode();
        assertThat(getOffloadLevel()).as("before its clients return").isEqualTo(2);
        assertThat(fixture.runLoad(HALF_OF_PEAK, 10).getAdmittedShare(_ -> true))
                .isGreaterThan(0.99);
        assertThat(fixture.countLedGroups(COLD_NODE_ID))
                .as("only the map group may stay")
                .isLessThanOrEqualTo(1);

        setColdness(COLD_NODE_ID, 0.3);
        assertThat(fixture.runLoad(HALF_OF_PEAK, 15).getAdmittedShare(_ -> true))
                .isGreaterThan(0.99);
        assertThat(getOffloadLevel()).isBetween(0.5, 1.5);

        setColdness(COLD_NODE_ID, 0);
        fixture.runLoad(HALF_OF_PEAK, 30);
        assertThat(getOffloadLevel()).isZero();
        assertThat(fixture.countLedGroups(COLD_NODE_ID)).isGreaterThanOrEqualTo(3);
    }

    @Test
    void coldNodeOfAnIdleClusterLeadsItsGroups() {
        setColdness(COLD_NODE_ID, 1);
        fixture.runLoad(HALF_OF_PEAK / 20, 10);
        assertThat(getOffloadLevel()).isZero();
        assertThat(fixture.countLedGroups(COLD_NODE_ID)).isGreaterThanOrEqualTo(3);
    }

    @Test
    void equallyColdNodesOffloadNothing() {
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            setColdness(nodeId, 1);
        }
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        fixture.runLoad(HALF_OF_PEAK, 10);
        assertThat(fixture.cluster.sumMetric("node_offload_level")).isZero();
    }

    private void restartColdNode() {
        SimulatedMachine<?> machine = fixture.cluster.getMachine(COLD_NODE_ID);
        fixture.runLoad(HALF_OF_PEAK, 3);
        machine.kill();
        fixture.runLoad(HALF_OF_PEAK, 5);
        machine.start();
        setColdness(COLD_NODE_ID, 1);
        fixture.entryNodeCount = 1;
        fixture.runLoad(HALF_OF_PEAK / 2, 5);
        fixture.entryNodeCount = NODE_COUNT;
    }

    private void setColdness(int nodeId, double coldness) {
        SimulatedMachine<?> machine = fixture.cluster.getMachine(nodeId);
        machine.setCpuSlowdown(LoadMonitor.computeSlowdown(coldness));
        machine.getProcess().getLoadMonitor().setColdnessSource(() -> coldness);
    }

    private double getOffloadLevel() {
        return fixture.sumMetric("node_offload_level", nodeId -> nodeId == COLD_NODE_ID);
    }
}
