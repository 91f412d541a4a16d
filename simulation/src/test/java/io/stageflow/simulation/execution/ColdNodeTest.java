package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A surge on nodes that have not measured their capacity yet. */
class ColdNodeTest {
    private static final int NODE_COUNT = 3;
    private static final int WARM_CAPACITY = 50;
    private static final int COLD_SLOWDOWN = 4;

    @Test
    void acceptsAtMostThirtySecondsOfWorkAfterAllNodesRestartInASurge() {
        LoadFixture fixture = restartColdNodesInASurge();
        fixture.runLoad(10 * NODE_COUNT * WARM_CAPACITY, 10);
        assertThat(fixture.cluster.sumMetric("source_undelivered_requests"))
                .isBetween(1.0, 30.0 * NODE_COUNT * WARM_CAPACITY / COLD_SLOWDOWN);
    }

    @Test
    void deliversWithinThirtySecondsAfterAllNodesRestartInASurge() {
        assertSurgeIsDelivered(restartColdNodesInASurge(), WARM_CAPACITY);
    }

    private static LoadFixture restartColdNodesInASurge() {
        LoadFixture fixture = createFixture(WARM_CAPACITY);
        fixture.runLoad(10 * NODE_COUNT * WARM_CAPACITY, 3);
        fixture.cluster.listMachines().forEach(SimulatedMachine::cutPower);
        fixture.simulation.advanceTime(Duration.ofSeconds(10));
        fixture.cluster.listMachines().forEach(machine -> machine.setCpuSlowdown(COLD_SLOWDOWN));
        fixture.cluster.listMachines().forEach(SimulatedMachine::start);
        return fixture;
    }

    @Test
    void deliversTheFirstWindowOfATinyNodeWithinThirtySeconds() {
        assertSurgeIsDelivered(createFixture(2), 2);
    }

    @Test
    void deliversABurstOfHighPriorityOnATinyNodeWithinThirtySeconds() {
        LoadFixture fixture = createFixture(5);
        fixture.maxLoad = 2.5;
        assertSurgeIsDelivered(fixture, 5);
    }

    @Test
    void deliversTheSmallestWindowWithinThirtySecondsAtOneRequestPerSecond() {
        assertSurgeIsDelivered(createFixture(1), 1);
    }

    private static LoadFixture createFixture(int nodeCapacity) {
        return new LoadFixture(
                NODE_COUNT,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, 1_000_000_000 / nodeCapacity));
    }

    private static void assertSurgeIsDelivered(LoadFixture fixture, int nodeCapacity) {
        LoadFixture.Period period = fixture.runLoad(10.0 * NODE_COUNT * nodeCapacity, 15);
        fixture.simulation.runUntil(fixture.undeliveredAcknowledgmentNanos::isEmpty, Duration.ofMinutes(2));
        assertThat(LoadFixture.computePercentile(period.deliveryMillis, 0.99))
                .as("delivery p99")
                .isLessThan(30_000);
    }
}
