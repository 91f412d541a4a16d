package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.Backlog;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Checks that every partition indexes the mail of an overload in time. */
final class IndexRecovery {
    private static final Duration FIRST_STEP_DURATION = Duration.ofSeconds(10);
    private static final Duration STEP_DURATION = Duration.ofSeconds(5);
    private static final int MAX_INDEXING_SECONDS = 300;
    /** About 5 s. A result with one copy counts as unindexed for up to a second when a request to its holder fails. */
    private static final int LATE_READING_COUNT = 10;

    private static final String FAILURE = "Indexing is incomplete 5 minutes after the overload";

    private IndexRecovery() {}

    /**
     * Observes the ordinary load that follows an overload, until all mail of the overload is indexed. The result omits
     * the steps that only confirm this.
     */
    static Phase observeRecovery(BenchRun run, LoadGenerator generator) throws IOException, InterruptedException {
        List<Phase> steps = new ArrayList<>(List.of(run.observePhase("recovery", FIRST_STEP_DURATION, generator)));
        while (!isDecided(Phase.concatenate(steps))) {
            steps.add(run.observePhase("recovery", STEP_DURATION, generator));
        }
        Phase observed = run.reportPhase(Phase.concatenate(steps));
        long unindexedSeconds = findLastUnindexedSecond(observed);
        run.requireThat(unindexedSeconds < MAX_INDEXING_SECONDS, FAILURE);
        run.overloadEndEpochSecond = observed.getStartEpochSecond();
        while (steps.getLast().getStartEpochSecond() > observed.getStartEpochSecond() + unindexedSeconds) {
            steps.removeLast();
        }
        Phase recovery = Phase.concatenate(steps);
        run.addFigure(observed.name() + ".seconds", recovery.getTotal().seconds());
        return recovery;
    }

    static boolean isDecided(Phase recovery) {
        long unindexedSeconds = findLastUnindexedSecond(recovery);
        return unindexedSeconds >= MAX_INDEXING_SECONDS
                || recovery.getEndEpochSecond() - recovery.getStartEpochSecond() - unindexedSeconds
                        >= Backlog.CONFIRMATION_SECONDS;
    }

    /** Returns the last second of {@code recovery} in which a node reported older mail as unindexed, or 0. */
    static long findLastUnindexedSecond(Phase recovery) {
        long startSecond = recovery.getStartEpochSecond();
        return recovery.points().stream()
                        .filter(point -> point.oldestUnindexedSeconds() > point.epochSecond() - startSecond)
                        .mapToLong(TimelinePoint::epochSecond)
                        .max()
                        .orElse(startSecond)
                - startSecond;
    }

    /** Fails the run if a partition reported mail of the last overload only after the recovery. Call it at the end. */
    static void checkLateReadings(BenchRun run) throws IOException {
        Long endSecond = run.overloadEndEpochSecond;
        if (endSecond != null) {
            boolean isLate = run.monitor.cluster().nodes().stream()
                    .anyMatch(node -> hasLateReadings(run.poller.listReadings(node.id(), Backlog.INDEX), endSecond));
            boolean isAnyLate = run.group.reduceNumbers(isLate ? 1 : 0, Math::max) > 0;
            run.requireThat(!isAnyLate || run.report.failures().contains(FAILURE), FAILURE);
        }
    }

    static boolean hasLateReadings(List<Backlog.Reading> readings, long overloadEndEpochSecond) {
        return readings.stream()
                .gather(Gatherers.windowSliding(LATE_READING_COUNT))
                .anyMatch(window -> window.getLast().epochSeconds() >= overloadEndEpochSecond + MAX_INDEXING_SECONDS
                        && window.stream().allMatch(reading -> reading.hasItemBefore((double) overloadEndEpochSecond)));
    }
}
