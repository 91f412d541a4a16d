package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.simulation.SimulatedProcess;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Six nodes whose stateless stage takes nearly all of their CPU. */
class LongRoundTest {
    private static final int NODE_COUNT = 6;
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
        return new LoadFixture(
                NODE_COUNT,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 * NODE_COUNT / CAPACITY)),
                machine -> {
                    machine.setSharesCores(true);
                    Stream.of(disabledMechanisms).forEach(machine::disableMechanism);
                });
    }
}
