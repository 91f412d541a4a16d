package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes whose stateless stage takes nearly all of their CPU. */
class LongRoundTest {
    private static final int NODE_COUNT = 6;

    /** A smaller grid has shorter rounds. */
    private static final int RELAYED_NODE_COUNT = 2 * NODE_COUNT;

    private static final double CAPACITY = NODE_COUNT * 100;

    /** A multiple of two rounds. */
    private static final int MEASURED_SECONDS = 6;

    private record Measurement(double goodput, double operationCount, long maxDeliveryMillis) {}

    @Test
    void saturatedWritersSkipEverySecondRound() {
        LoadFixture fixture = createFixture();
        Measurement withSkips = measureLoad(fixture, 2 * CAPACITY);
        Measurement withoutSkips = measureLoad(createFixture(Mechanism.LONG_ROUNDS), 2 * CAPACITY);

        assertThat(withSkips.goodput()).isGreaterThan(0.98 * withoutSkips.goodput());
        assertThat(withSkips.operationCount()).isLessThan(0.6 * withoutSkips.operationCount());
        assertThat(withSkips.maxDeliveryMillis()).isLessThan(withoutSkips.maxDeliveryMillis() + 700);
        assertThat(measureLoad(fixture, 0.5 * CAPACITY).maxDeliveryMillis()).isLessThan(800);
    }

    @Test
    void relaysAndLeadersFollowTheMajorityOfWriters() {
        LoadFixture fixture = createRelayedFixture();

        Measurement measurement = measureLoad(fixture, 4 * CAPACITY);

        double longRoundCount = MEASURED_SECONDS / 1.2;
        assertThat(measurement.goodput()).isGreaterThan(1.6 * CAPACITY);
        assertThat(measurement.operationCount()).isLessThan(1.2 * longRoundCount * fixture.map.getPartitionCount());
        assertThat(measurement.maxDeliveryMillis()).isLessThan(3100);
        assertThat(measureLoad(fixture, CAPACITY).maxDeliveryMillis()).isLessThan(900);
        assertThat(fixture.cluster.sumMetric("delivery_long_rounds")).isZero();
    }

    @Test
    void writersWithRelaysSkipRoundsOfOver512Deliveries() {
        double nodeCapacity = 1150;
        LoadFixture fixture = new LoadFixture(
                RELAYED_NODE_COUNT,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 / nodeCapacity)),
                machine -> {
                    machine.setSharesCores(true);
                    machine.setMemoryBudgetBytes(512L << 20);
                });
        enableRelays(fixture);

        Measurement measurement = measureLoad(fixture, 1.1 * RELAYED_NODE_COUNT * nodeCapacity);

        assertThat(measurement.goodput() / RELAYED_NODE_COUNT * 0.6).isGreaterThan(512);
        assertThat(measurement.operationCount()).isLessThan(MEASURED_SECONDS * fixture.map.getPartitionCount());
        assertThat(measurement.maxDeliveryMillis()).isLessThan(3100);
    }

    @Test
    void deliversPastAFailedRelayAndLeaderInLongRounds() {
        LoadFixture fixture = createRelayedFixture();
        fixture.runLoad(4 * CAPACITY, 10);
        assertThat(fixture.cluster.sumMetric("delivery_long_rounds")).isPositive();

        fixture.cluster.getMachine(5).cutPower();
        LoadFixture.Period period = fixture.runLoad(4 * CAPACITY, 10);
        fixture.simulation.advanceTime(Duration.ofSeconds(3));

        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
        assertThat(Collections.max(period.deliveryMillis)).isLessThan(10_000);
        assertThat(LoadFixture.computePercentile(period.deliveryMillis, 0.99)).isLessThan(5000);
    }

    @Test
    void keepsTheDeliveryLimitOfAnOverloadWithClockSkew() {
        LoadFixture fixture = createRelayedFixture();
        fixture.cluster
                .listMachines()
                .forEach(machine -> machine.shiftWallClock(Duration.ofMillis(437L * machine.getNodeId())));

        Measurement measurement = measureLoad(fixture, 4 * CAPACITY);

        assertThat(measurement.goodput()).isGreaterThan(1.6 * CAPACITY);
        assertThat(measurement.maxDeliveryMillis()).isLessThan(5000);
        assertThat(fixture.cluster.sumMetric("delivery_hop_retries")).isZero();
    }

    private static LoadFixture createRelayedFixture() {
        LoadFixture fixture = createFixture(RELAYED_NODE_COUNT, machine -> {
            if (machine.getNodeId() == 0) {
                // This writer never counts as saturated.
                machine.setCoreCount(8);
                machine.disableMechanism(Mechanism.CYCLES);
                machine.disableMechanism(Mechanism.ADMISSION_CONTROL);
            }
        });
        enableRelays(fixture);
        return fixture;
    }

    private static void enableRelays(LoadFixture fixture) {
        fixture.cluster
                .listRunningNodes()
                .forEach(node -> node.getDeliveryForwarder().setMinRelayNodeCount(1));
    }

    private static Measurement measureLoad(LoadFixture fixture, double requestRate) {
        fixture.runLoad(requestRate, 12);
        double startCount = fixture.cluster.sumMetric("delivery_requests");
        LoadFixture.Period period = fixture.runLoad(requestRate, MEASURED_SECONDS);
        return new Measurement(
                period.goodput,
                fixture.cluster.sumMetric("delivery_requests") - startCount,
                Collections.max(period.deliveryMillis));
    }

    private static LoadFixture createFixture(Mechanism... disabledMechanisms) {
        return createFixture(
                NODE_COUNT, machine -> Stream.of(disabledMechanisms).forEach(machine::disableMechanism));
    }

    private static LoadFixture createFixture(int nodeCount, Consumer<SimulatedMachine<?>> configureMachine) {
        return new LoadFixture(
                nodeCount,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 * NODE_COUNT / CAPACITY)),
                machine -> {
                    machine.setSharesCores(true);
                    configureMachine.accept(machine);
                });
    }
}
