package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Source;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.stream.IntStream;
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
    void countsGreetedClientsAsLoadOnlyBriefly() {
        LoadFixture fixture = createFixture(3);
        Source<Integer> source = fixture.cluster.getNode(0).getSource();
        IntStream.range(0, 2 * source.getWindowSize())
                .forEach(_ -> source.openSession().setRequestExpected(true));
        assertThat(source.getLoad()).isGreaterThanOrEqualTo(1);
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(source.getLoad()).isZero();
    }

    @Test
    void doesNotTakeTheCompletionsOfOneRoundForItsRate() {
        LoadFixture fixture = new LoadFixture(20, false, (_, _) -> {});
        fixture.entryNodeCount = 1;
        fixture.runLoad(2000, 3);
        assertThat(fixture.cluster.getNode(0).getSource().getWindowSize())
                .as("about 100 ms of 2,000 requests/s")
                .isBetween(125, 250);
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
