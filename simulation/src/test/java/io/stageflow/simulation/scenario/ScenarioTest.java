package io.stageflow.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScenarioTest {
    private static final int SEED_COUNT = 24;

    @Test
    void keepsEveryInvariantUnderSeededFaults() {
        List<Scenario.Outcome> outcomes = LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(ScenarioTest::runSeed)
                .toList();
        assertThat(outcomes).allMatch(outcome -> outcome.faultCount() > 0 && outcome.acknowledgedCount() > 0);
    }

    @Test
    void seedReproducesTheTrace() {
        LongStream.range(SEED_COUNT, SEED_COUNT + 4)
                .parallel()
                .forEach(seed -> assertThat(runSeed(seed)).isEqualTo(runSeed(seed)));
    }

    private static Scenario.Outcome runSeed(long seed) {
        return new Scenario(seed, _ -> {}).run();
    }
}
