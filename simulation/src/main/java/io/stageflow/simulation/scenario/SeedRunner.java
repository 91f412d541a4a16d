package io.stageflow.simulation.scenario;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a range of seeds on all cores, and exits with status 1 if any fails. A single seed also prints its faults. */
public final class SeedRunner {
    private SeedRunner() {}

    public static void main(String[] arguments) {
        if (arguments.length < 2
                || arguments.length > 3
                || !Stream.of(arguments).allMatch(argument -> argument.matches("\\d{1,9}"))) {
            System.err.println("Usage: simulate FIRST_SEED SEED_COUNT [CLUSTER_SIZE]");
            System.exit(2);
        }
        long firstSeed = Long.parseLong(arguments[0]);
        long seedCount = Long.parseLong(arguments[1]);
        OptionalInt nodeCount =
                Stream.of(arguments).skip(2).mapToInt(Integer::parseInt).findFirst();
        List<Scenario.Outcome> outcomes = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> runSeed(seed, nodeCount, seedCount == 1))
                .flatMap(Optional::stream)
                .toList();
        System.out.printf(
                "seeds=%d failed=%d events=%d faults=%d acknowledged=%d virtualSeconds=%d traceHash=%016x%n",
                seedCount,
                seedCount - outcomes.size(),
                outcomes.stream().mapToLong(Scenario.Outcome::eventCount).sum(),
                outcomes.stream().mapToLong(Scenario.Outcome::faultCount).sum(),
                outcomes.stream().mapToLong(Scenario.Outcome::acknowledgedCount).sum(),
                outcomes.stream()
                        .map(Scenario.Outcome::virtualTime)
                        .reduce(Duration.ZERO, Duration::plus)
                        .toSeconds(),
                outcomes.stream().mapToLong(Scenario.Outcome::traceHash).sum());
        System.exit(outcomes.size() == seedCount ? 0 : 1);
    }

    private static Optional<Scenario.Outcome> runSeed(long seed, OptionalInt nodeCount, boolean isVerbose) {
        try {
            Scenario scenario = new Scenario(seed, isVerbose ? System.out::println : _ -> {});
            return Optional.of(nodeCount.isPresent() ? scenario.run(nodeCount.getAsInt()) : scenario.run());
        } catch (AssertionError | RuntimeException failure) {
            System.out.println(
                    failure instanceof AssertionError
                            ? "FAILED " + failure.getMessage()
                            : "FAILED seed=" + seed + ": " + failure);
            if (isVerbose) {
                failure.printStackTrace(System.out);
            }
            return Optional.empty();
        }
    }
}
