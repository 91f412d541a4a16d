package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The admission window under delays that it does not cause, with clients that never fill it. */
class AdmissionWindowTest {
    private static final double NODE_CAPACITY = 250;
    private static final double LOW_PRIORITY_LOAD = 0.75;

    @Test
    void opensUnderANetworkDelayThatSomeRequestsAvoid() {
        LoadFixture fixture = createFixture(3);
        for (int cycle = 0; cycle < 4; cycle++) {
            setNetworkDelay(fixture, Duration.ZERO);
            fixture.runLoad(30, 1);
            setNetworkDelay(fixture, Duration.ofMillis(35));
            fixture.runLoad(4 * NODE_CAPACITY, 4);
            assertThat(fixture.runLoad(4 * NODE_CAPACITY, 4).goodput)
                    .isGreaterThan(cycle < 2 ? 0 : 0.7 * 3 * NODE_CAPACITY);
        }
    }

    @Test
    void recoversInTheSecondAfterAStall() {
        LoadFixture fixture = createFixture(3);
        fixture.runLoad(4 * NODE_CAPACITY, 2);
        setNetworkDelay(fixture, Duration.ofMillis(150));
        fixture.runLoad(4 * NODE_CAPACITY, 1);
        setNetworkDelay(fixture, Duration.ZERO);
        assertThat(fixture.runLoad(4 * NODE_CAPACITY, 1).goodput).isGreaterThan(0.9 * 3 * NODE_CAPACITY);
    }

    @Test
    void shortensTheTargetDelayOnlyWhileTheWindowIsFull() {
        LoadFixture fixture = createFixture(3);
        fixture.maxLoad = 1.3;
        fixture.runLoad(10 * NODE_CAPACITY, 3);
        assertThat(fixture.cluster.readMetric("admission_target_delay_seconds")).containsOnly(0.28);
        fixture.runLoad(30, 2);
        assertThat(fixture.cluster.readMetric("admission_target_delay_seconds")).containsOnly(0.3);
    }

    @Test
    void doesNotTakeTheCompletionsOfOneRoundForItsRate() {
        LoadFixture fixture = new LoadFixture(20, false, (_, _) -> {});
        fixture.entryNodeCount = 1;
        fixture.runLoad(2000, 3);
        assertThat(fixture.cluster.getNode(0).getSource().getWindowSize())
                .as("300 ms of 2,000 requests/s")
                .isBetween(600, 750);
    }

    private static LoadFixture createFixture(int nodeCount) {
        LoadFixture fixture = new LoadFixture(
                nodeCount,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 / NODE_CAPACITY)));
        fixture.maxLoad = LOW_PRIORITY_LOAD;
        return fixture;
    }

    private static void setNetworkDelay(LoadFixture fixture, Duration delay) {
        fixture.map.nodes().forEach((nodeId, _) -> fixture.cluster.getNetwork().setNodeDelay(nodeId, delay));
    }
}
