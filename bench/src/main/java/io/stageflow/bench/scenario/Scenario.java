package io.stageflow.bench.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scenarios of {@code stageflow bench}. {@code docs/benchmarks.md} describes them. */
public enum Scenario {
    DEMO(10),
    PEAK(30),
    ROUND_TRIP(20),
    KILL_ALL(20),
    KILL_ONE(20);

    private final Duration defaultDuration;

    Scenario(int defaultSeconds) {
        this.defaultDuration = Duration.ofSeconds(defaultSeconds);
    }

    public void runScenario(BenchRun run, @Nullable Duration requestedDuration)
            throws IOException, InterruptedException {
        Duration duration = Objects.requireNonNullElse(requestedDuration, defaultDuration);
        switch (this) {
            case DEMO -> DeliveryScenarios.runDemo(run, duration);
            case PEAK -> PeakScenario.runScenario(run, duration);
            case ROUND_TRIP -> DeliveryScenarios.runRoundTrip(run, duration);
            case KILL_ALL -> DeliveryScenarios.runKillAll(run, duration);
            case KILL_ONE -> DeliveryScenarios.runKillOne(run, duration);
        }
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
