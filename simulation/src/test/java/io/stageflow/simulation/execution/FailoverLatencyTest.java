package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Acknowledgments on the other nodes while one node fails. */
class FailoverLatencyTest {
    private static final int NODE_CAPACITY = 250;
    private static final int ENTRY_NODE_COUNT = 4;

    @Test
    void acknowledgesWithinTheLimitWhenTheLeastLoadedNodeLosesPower() {
        assertAcknowledgmentsMeetTheLimit(Duration.ZERO);
    }

    @Test
    @ExpectedFailure(issue = "KB34", message = "acknowledgment p99.9")
    void acknowledgesWithinTheLimitAtARoundTripOfFortyMilliseconds() {
        assertAcknowledgmentsMeetTheLimit(Duration.ofMillis(40));
    }

    /** The entry nodes are at 80% of their capacity, so they prefer the remaining node for their copies. */
    private static void assertAcknowledgmentsMeetTheLimit(Duration roundTrip) {
        LoadFixture fixture = new LoadFixture(
                ENTRY_NODE_COUNT + 1,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, 1_000_000_000 / NODE_CAPACITY),
                machine -> machine.setSharesCores(true));
        fixture.entryNodeCount = ENTRY_NODE_COUNT;
        // Each direction has the delays of both nodes.
        fixture.cluster
                .listMachines()
                .forEach(machine ->
                        fixture.cluster.getNetwork().setNodeDelay(machine.getNodeId(), roundTrip.dividedBy(4)));
        double requestRate = 0.8 * ENTRY_NODE_COUNT * NODE_CAPACITY;
        fixture.runLoad(requestRate, 15);
        fixture.cluster.getMachine(ENTRY_NODE_COUNT).cutPower();

        assertThat(LoadFixture.computePercentile(fixture.runLoad(requestRate, 4).acknowledgmentMillis, 0.999))
                .as("acknowledgment p99.9")
                .isLessThan(250);
    }
}
