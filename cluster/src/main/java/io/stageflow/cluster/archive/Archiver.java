package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.DamagedObjectException;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.cluster.log.replicated.ReplicatedLog;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.control.load.NodeLoad;
import io.stageflow.core.metrics.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the archive's background work in rounds, for this node's own streams and those of the nodes before it that are
 * absent or have no archive. Owned by the event loop.
 */
final class Archiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    static final Duration MIN_ROUND_INTERVAL = Duration.ofSeconds(2);
    private static final Duration MAX_ROUND_INTERVAL = Duration.ofMinutes(1);

    private final ArchiveContext context;
    private final NodeEnvironment environment;
    private final Membership membership;
    private final ReplicatedLog log;
    private final StoreOwnership ownership;
    private final ArchiveReader reader;
    private final Map<Integer, WriterArchiver> writers = new TreeMap<>();
    private @Nullable IOException storeFailure;
    private String pauseReason = "";
    private long archivedCount;

    Archiver(
            ArchiveContext context,
            Membership membership,
            ReplicatedLog log,
            StoreOwnership ownership,
            ArchiveReader reader) {
        this.context = context;
        this.environment = context.environment();
        this.membership = membership;
        this.log = log;
        this.ownership = ownership;
        this.reader = reader;
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter("archive_records", "Records that this node archived", () -> (double) archivedCount);
        metrics.registerGauge(
                "archive_delay_seconds",
                "How long the oldest record has been due for archiving",
                () -> findMaxSeconds(WriterArchiver::getDelayMillis));
        metrics.registerGauge(
                "archive_erasure_age_seconds",
                "Time since the start of the last complete erasure pass over the archive",
                () -> findMaxSeconds(WriterArchiver::getErasureAgeMillis));
        metrics.registerGauge(
                "archive_erasure_overdue",
                "1 while that age exceeds half of the erasure period",
                () -> 2 * findMaxSeconds(WriterArchiver::getErasureAgeMillis)
                                > (double) environment.getErasurePeriod().toSeconds()
                        ? 1
                        : 0);
        for (ArchiveException.Reason reason : ArchiveException.Reason.values()) {
            metrics.registerGauge(
                    "archive_failing",
                    "1 while the archive fails for this reason",
                    () -> hasFailure(reason) ? 1 : 0,
                    "reason",
                    reason.name().toLowerCase(Locale.ROOT));
        }
    }

    /** Returns every id that a node has or had, in ascending order. */
    static List<Integer> listWriterNodeIds(ClusterMap map) {
        return Stream.concat(map.nodes().keySet().stream(), map.removedNodeIds().stream())
                .sorted()
                .toList();
    }

    void start() {
        ownership.scheduleCheck(MIN_ROUND_INTERVAL);
        if (context.settings().hasStore()) {
            scheduleRound(MIN_ROUND_INTERVAL);
        }
    }

    Archive.Status getStatus() {
        return new Archive.Status(
                archivedCount,
                findMaxSeconds(WriterArchiver::getDelayMillis),
                findMaxSeconds(WriterArchiver::getErasureAgeMillis),
                pauseReason,
                Stream.concat(
                                streamFailures().limit(1).map(Archiver::describeFailure),
                                streamDamage().limit(10))
                        .toList());
    }

    private boolean hasFailure(ArchiveException.Reason reason) {
        return (reason == ArchiveException.Reason.DAMAGED_OBJECT
                        && streamDamage().findAny().isPresent())
                || streamFailures()
                        .anyMatch(cause -> reason
                                == (cause instanceof ArchiveException failure
                                        ? failure.reason
                                        : ArchiveException.Reason.STORE_UNAVAILABLE));
    }

    private Stream<IOException> streamFailures() {
        List<IOException> failures = Stream.concat(ownership.findFailure().stream(), Stream.ofNullable(storeFailure))
                .toList();
        return failures.isEmpty() ? reader.findFailure().stream() : failures.stream();
    }

    private Stream<String> streamDamage() {
        return writers.values().stream().flatMap(writer -> writer.listProblems().stream());
    }

    private double findMaxSeconds(ToLongFunction<WriterArchiver> millis) {
        return (double) writers.values().stream().mapToLong(millis).reduce(0, Math::max) / 1e3;
    }

    private Duration getRoundInterval() {
        return computeRoundInterval(context);
    }

    static Duration computeRoundInterval(ArchiveContext context) {
        return Duration.ofMillis(Math.clamp(
                Math.min(
                        context.settings().minAge().toMillis() / WriterArchiver.MARKS_PER_MIN_AGE,
                        context.environment().getErasurePeriod().toMillis()
                                / (4 * WriterArchiver.PASSES_PER_ERASURE_PERIOD)),
                MIN_ROUND_INTERVAL.toMillis(),
                MAX_ROUND_INTERVAL.toMillis()));
    }

    private void scheduleRound(Duration delay) {
        Futures.handleResult(
                environment,
                Futures.awaitDelay(environment, delay).thenCompose(_ -> runRound()),
                hasBacklog -> {
                    if (storeFailure != null) {
                        LOGGER.info("Archiving continues");
                    }
                    storeFailure = null;
                    pauseReason = "";
                    scheduleRound(hasBacklog ? MIN_ROUND_INTERVAL : getRoundInterval());
                },
                failure -> {
                    if (failure instanceof IOException exception) {
                        if (storeFailure == null) {
                            LOGGER.error("Archiving and its erasure stop: {}", describeFailure(exception));
                        }
                        storeFailure = exception;
                        pauseReason = "";
                    } else {
                        LOGGER.debug("Archiving pauses: {}", failure.getMessage());
                        pauseReason = String.valueOf(failure.getMessage());
                    }
                    scheduleRound(getRoundInterval());
                });
    }

    static String describeFailure(Throwable failure) {
        return failure instanceof ArchiveException || failure instanceof DamagedObjectException
                ? String.valueOf(failure.getMessage())
                : failure.toString();
    }

    /** Returns whether records are left that are due. */
    private CompletableFuture<Boolean> runRound() {
        Archive.requireFormat(membership.getMap());
        return log.listStreams().thenCompose(lister -> {
            List<Integer> writerNodeIds = listWriterNodeIds(membership.getMap()).stream()
                    .filter(lister::isAssignedHere)
                    .toList();
            writers.keySet().retainAll(writerNodeIds);
            writerNodeIds.forEach(nodeId -> writers.computeIfAbsent(
                    nodeId, _ -> new WriterArchiver(context, ownership, nodeId, count -> archivedCount += count)));
            List<WriterArchiver> assigned = List.copyOf(writers.values());
            return Futures.runSequentially(environment, assigned, writer -> writer.updateMarks(lister))
                    .thenRun(ownership::requireOwnership)
                    .thenCompose(_ -> runSteps(lister, assigned));
        });
    }

    /** Runs every step even if an earlier one fails, since a failure may concern one object. */
    private CompletableFuture<Boolean> runSteps(CopyLister lister, List<WriterArchiver> assigned) {
        AtomicBoolean hasBacklog = new AtomicBoolean();
        List<Supplier<CompletableFuture<Void>>> steps = new ArrayList<>();
        for (WriterArchiver writer : assigned) {
            steps.add(() -> writer.eraseReleasedRecords(lister, startTimeSlice()));
            if (!isOverloaded()) {
                steps.add(() -> writer.recheckDamagedBlocks(lister));
                steps.add(() -> writer.archiveDueRecords(lister, startTimeSlice())
                        .thenAccept(isLeft -> hasBacklog.compareAndSet(false, isLeft)));
            }
        }
        List<CompletableFuture<Void>> results = new ArrayList<>();
        return Futures.runSequentially(environment, steps, step -> {
                    results.add(step.get());
                    return Futures.recoverFromOperatingError(results.getLast(), () -> {});
                })
                .thenCompose(_ -> Futures.awaitAll(results))
                .thenApply(_ -> hasBacklog.get());
    }

    /** Erasure and archiving alternate, so that the backlog of one does not stop the other. */
    private BooleanSupplier startTimeSlice() {
        long endNanos = environment.getEventLoop().getNanoTime()
                + 4 * getRoundInterval().toNanos();
        return () -> environment.getEventLoop().getNanoTime() - endNanos < 0 && !isOverloaded();
    }

    private boolean isOverloaded() {
        NodeLoad load = environment.getLoadMonitor().getLoad();
        return load.isStarved() || load.backlogAgeNanos() > TimeUnit.SECONDS.toNanos(1);
    }
}
