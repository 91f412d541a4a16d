package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.reclaim.ReleaseSender;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the copies that no release reaches, so that erasure covers them (I5). Owned by the event loop.
 *
 * <p>A key gets a request once and releases it once, at the location that it refers to. A sweep passes those releases
 * on to the request's other locations. It asks the partitions about the unfinished records of closed streams: no
 * checkpoint need show that a takeover has delivered one. A node sweeps its own streams, and those of the absent nodes
 * before it.
 */
public final class CopySweeper {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopySweeper.class);
    private static final int SWEEPS_PER_PERIOD = 12;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    private static final int ATTEMPTS_PER_INTERVAL = 256;
    private static final int WINDOW_SEQUENCE_COUNT = 4096;

    /** A window is followed by a pause of this many times its duration. */
    private static final int PAUSE_FACTOR = 4;

    private final LogContext context;
    private final NodeEnvironment environment;
    private final LogInventory inventory;
    private final CopyFinder copyFinder;
    private final ReleaseSender releases;
    private final BiFunction<BodyReference, String, CompletableFuture<?>> unappliedReleaser;
    private final SweepMarks marks;

    /** The streams of the sweep in progress, in ascending order. */
    private final ArrayDeque<StreamSweep> remainingSweeps = new ArrayDeque<>();

    private long startMillis;

    /** {@code unappliedReleaser} makes a key release a record of a closed stream, unless it has applied it. */
    public CopySweeper(
            LogContext context,
            LogInventory inventory,
            CopyFinder copyFinder,
            ReleaseSender releases,
            BiFunction<BodyReference, String, CompletableFuture<?>> unappliedReleaser) {
        this.context = context;
        this.environment = context.environment();
        this.inventory = inventory;
        this.copyFinder = copyFinder;
        this.releases = releases;
        this.unappliedReleaser = unappliedReleaser;
        this.marks = new SweepMarks(environment);
    }

    public void start() {
        context.schedule(POLL_INTERVAL.toNanos(), this::runAttempt);
    }

    /** After a failure, such as a change of the map, the next attempt continues with the same window. */
    private void runAttempt() {
        Duration interval = environment.getErasurePeriod().dividedBy(SWEEPS_PER_PERIOD);
        CompletableFuture<Void> attempt = CompletableFuture.allOf()
                .thenCompose(_ -> !remainingSweeps.isEmpty()
                        ? continueSweep()
                        : marks.isSweepDue(interval)
                                ? planSweep().thenCompose(_ -> continueSweep())
                                : CompletableFuture.allOf());
        Futures.handleResult(environment, attempt, _ -> start(), failure -> {
            LOGGER.info("The sweep for unreferenced copies pauses: {}", failure.getMessage());
            context.schedule(interval.dividedBy(ATTEMPTS_PER_INTERVAL).toNanos(), this::start);
        });
    }

    private CompletableFuture<Void> planSweep() {
        startMillis = environment.getEventLoop().getEpochMillis();
        return inventory
                .listStreams()
                .thenAccept(streams -> streams.stream()
                        .filter(stream -> StoredStream.isAssignedTo(
                                context.getNodeId(), stream.streamId.nodeId(), stream.listingNodeIds))
                        .collect(Collectors.groupingBy(
                                stream -> stream.streamId.nodeId(), TreeMap::new, Collectors.toList()))
                        .forEach(this::addWriter));
    }

    private void addWriter(int writerNodeId, List<StoredStream> streams) {
        List<StoredStream> closedStreams =
                streams.stream().takeWhile(stream -> stream.isClosed).toList();
        // An upload can span the streams of one process, so only those of ended processes have orphans. Their epochs
        // can lie on both sides of those of this process.
        boolean isLost = context.isLost(writerNodeId);
        long firstOwnEpoch =
                writerNodeId == context.getNodeId() ? context.streams().getFirstOwnEpoch() : 0;
        long checkedEpoch = marks.readCheckedEpoch(writerNodeId);
        List<StoredStream> endedStreams = streams.stream()
                .filter(stream -> stream.streamId.epoch() > checkedEpoch)
                .filter(stream ->
                        isLost || (firstOwnEpoch != 0 && !context.streams().isOwnEpoch(stream.streamId.epoch())))
                .toList();
        OrphanChunks orphans = new OrphanChunks(
                context,
                copyFinder,
                releases,
                stream -> marks.recordCheckedEpoch(
                        writerNodeId, isLost ? stream.epoch() : Math.min(stream.epoch(), firstOwnEpoch - 1)),
                closedStreams.containsAll(endedStreams)
                        ? endedStreams.stream().map(StoredStream::getStreamId).toList()
                        : List.of());
        streams.forEach(
                stream -> remainingSweeps.add(new StreamSweep(stream, closedStreams.contains(stream), orphans)));
    }

    private CompletableFuture<Void> continueSweep() {
        return inventory
                .locateStreams(remainingSweeps.stream().map(StreamSweep::stream).toList())
                .thenCompose(_ -> Futures.runSequentially(
                        environment,
                        List.copyOf(remainingSweeps),
                        sweep -> Futures.repeatWhileTrue(environment, () -> sweepWindow(sweep))
                                .thenCompose(_ -> sweep.orphans().endStream(sweep.stream().streamId))
                                .thenRun(remainingSweeps::remove)))
                .thenRun(() -> marks.recordSweep(startMillis));
    }

    /** Returns whether the stream has another window. */
    private CompletableFuture<Boolean> sweepWindow(StreamSweep sweep) {
        StoredStream stream = sweep.stream();
        long startNanos = context.getNanoTime();
        return inventory.listNextCopies(stream, WINDOW_SEQUENCE_COUNT).thenCompose(window -> {
            List<CopyGroup> unfinishedRecords = window.records().stream()
                    .filter(record -> sweep.isClosed()
                            && record.hasInput
                            && record.isLive()
                            && !stream.isFinished(record.messageId.sequence()))
                    .toList();
            return Futures.awaitAll(window.records().stream()
                            .filter(CopyGroup::hasUnsharedReleases)
                            .flatMap(record -> record.listLiveLocations().stream()
                                    .map(location -> releases.sendRelease(location, record.getReleases())))
                            .toList())
                    .thenCompose(_ -> Futures.runSequentially(environment, unfinishedRecords, this::releaseIfUnapplied))
                    .thenCompose(_ -> sweep.orphans().addWindow(stream, window))
                    .thenCompose(_ -> {
                        stream.nextSequence = window.endSequence();
                        return Futures.awaitDelay(
                                environment, Duration.ofNanos(PAUSE_FACTOR * (context.getNanoTime() - startNanos)));
                    })
                    .thenApply(_ -> !window.isLast() || sweep.orphans().needsLaterWindow(stream));
        });
    }

    private CompletableFuture<Void> releaseIfUnapplied(CopyGroup record) {
        BodyReference reference = record.listLiveLocations().getFirst().toReference();
        return record.readHeader(copyFinder, context.archiveTier(), BodyReader.WHOLE_BODY)
                .thenCompose(header -> Futures.runSequentially(
                        environment,
                        header.orElse(RecordHeader.getDefaultInstance()).getKeysList(),
                        key -> unappliedReleaser.apply(reference, key)));
    }

    /** {@code isClosed} says that the stream and all earlier ones of its writer are closed. */
    private record StreamSweep(StoredStream stream, boolean isClosed, OrphanChunks orphans) {}
}
