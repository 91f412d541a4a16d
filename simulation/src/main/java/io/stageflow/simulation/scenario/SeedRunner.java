package io.stageflow.simulation.scenario;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores, and exits with status 1 if any fails. A single seed also prints its faults. */
public final class SeedRunner {
    private record SeedFailure(long seed, Throwable cause, long runNanos) {}

    private SeedRunner() {}

    /**
     * Runs a seed, and returns its failure. It has only JDK types in its signature, so another class loader can supply
     * it.
     */
    public record FailureFinder(List<String> faultNames, Consumer<String> trace)
            implements LongFunction<Optional<Throwable>> {
        @Override
        public Optional<Throwable> apply(long seed) {
            try {
                new Scenario(seed, faultNames, trace).run();
                return Optional.empty();
            } catch (AssertionError | RuntimeException failure) {
                return Optional.of(failure);
            }
        }
    }

    public static void main(String[] commandLine) throws Exception {
        List<String> arguments = new ArrayList<>(List.of(commandLine));
        List<String> faultNames = removeOption(arguments, "--faults")
                .map(value -> List.of(value.split(",", -1)))
                .orElse(List.of());
        Optional<String> bugName = removeOption(arguments, "--planted-bug");
        boolean pinsSeeds = arguments.remove("--pin-planted-bugs");
        if (arguments.size() < 2
                || arguments.size() > (pinsSeeds || bugName.isPresent() ? 2 : 3)
                || !arguments.stream().allMatch(argument -> argument.matches("\\d{1,9}"))) {
            System.err.println("""
    Usage: simulate [--faults KIND,...] FIRST_SEED SEED_COUNT [CLUSTER_SIZE]
           simulate [--faults KIND,...] --planted-bug NAME FIRST_SEED SEED_COUNT
           simulate --pin-planted-bugs FIRST_SEED SEED_COUNT""");
            System.exit(2);
        }
        long firstSeed = Long.parseLong(arguments.get(0));
        long seedCount = Long.parseLong(arguments.get(1));
        OptionalInt nodeCount =
                arguments.stream().skip(2).mapToInt(Integer::parseInt).findFirst();
        boolean isSuccess;
        if (pinsSeeds) {
            isSuccess = pinSeeds(firstSeed, seedCount);
        } else if (bugName.isPresent()) {
            PlantedBug bug = new PlantedBug(Path.of(""), bugName.get());
            List<SeedFailure> failures =
                    findFailures(bug, faultNames.isEmpty() ? bug.readFaultNames() : faultNames, firstSeed, seedCount);
            failures.forEach(
                    failure -> System.out.println("FAILED " + failure.cause().getMessage()));
            isSuccess = failures.isEmpty();
        } else {
            isSuccess = runSeeds(firstSeed, seedCount, faultNames, nodeCount);
        }
        System.exit(isSuccess ? 0 : 1);
    }

    private static Optional<String> removeOption(List<String> arguments, String name) {
        int index = arguments.indexOf(name);
        if (index < 0 || index == arguments.size() - 1) {
            return Optional.empty();
        }
        arguments.remove(index);
        return Optional.of(arguments.remove(index));
    }

    /**
     * Writes the seed that most quickly violates an invariant into each script, and returns false if a bug has none.
     */
    private static boolean pinSeeds(long firstSeed, long seedCount) throws Exception {
        boolean isEachPinned = true;
        for (PlantedBug bug : PlantedBug.listBugs(Path.of(""))) {
            List<SeedFailure> failures = findFailures(bug, bug.readFaultNames(), firstSeed, seedCount).stream()
                    .filter(failure -> Invariant.isViolation(failure.cause()))
                    .toList();
            if (failures.isEmpty()) {
                isEachPinned = false;
            } else {
                bug.writeSeed(Collections.min(failures, Comparator.comparingLong(SeedFailure::runNanos))
                        .seed());
            }
        }
        return isEachPinned;
    }

    private static List<SeedFailure> findFailures(
            PlantedBug bug, List<String> faultNames, long firstSeed, long seedCount) throws Exception {
        var finder = bug.loadFailureFinder(faultNames, seedCount == 1 ? System.out::println : _ -> {});
        List<SeedFailure> failures = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> {
                    long startNanos = System.nanoTime();
                    return finder.apply(seed)
                            .map(cause -> new SeedFailure(seed, cause, System.nanoTime() - startNanos));
                })
                .flatMap(Optional::stream)
                .toList();
        System.out.printf("plantedBug=%s seeds=%d failed=%d%n", bug.name(), seedCount, failures.size());
        return failures;
    }

    private static boolean runSeeds(long firstSeed, long seedCount, List<String> faultNames, OptionalInt nodeCount) {
        List<Scenario.Outcome> outcomes = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> runSeed(seed, faultNames, nodeCount, seedCount == 1))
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
        return outcomes.size() == seedCount;
    }

    private static Optional<Scenario.Outcome> runSeed(
            long seed, List<String> faultNames, OptionalInt nodeCount, boolean isVerbose) {
        try {
            Scenario scenario = new Scenario(seed, faultNames, isVerbose ? System.out::println : _ -> {});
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
