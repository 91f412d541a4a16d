package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.proto.AgeMark;
import io.stageflow.cluster.archive.proto.StreamProgress;
import io.stageflow.cluster.archive.proto.WriterRow;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.keyed.proto.CatalogRow;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.repair.CopyLister;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Archives and erases the records of one writer, on the node to which that writer is assigned. Its progress is in the
 * catalog, so any node can continue. Owned by the event loop.
 *
 * <p>Records have no time. Eight times per {@code minAge}, a mark therefore notes how far each stream has come.
 */
final class WriterArchiver {
    static final int MARKS_PER_MIN_AGE = 8;

    /** A record's chunks may need a second pass, so each pass may take a third of the period. */
    static final int PASSES_PER_ERASURE_PERIOD = 6;

    private static final int MAX_RECHECKED_BLOCK_COUNT = 4;

    private final ArchiveContext context;
    private final StoreOwnership ownership;
    private final int writerNodeId;
    private final long minAgeMillis;
    private final LongConsumer archivedCounter;
    private final Map<BlockId, String> problemsByBlock = new LinkedHashMap<>();

    /** The blocks that the erasure pass in progress has yet to update. */
    private final ArrayDeque<BlockId> remainingBlocks = new ArrayDeque<>();

    /** Those that it has tried without success. They wait for the others, but never delay the next pass. */
    private final Set<BlockId> failedBlocks = new LinkedHashSet<>();

    private long passStartMillis;
    private Catalog.Row<WriterRow> row =
            new Catalog.Row<>(WriterRow.getDefaultInstance(), CatalogRow.getDefaultInstance());

    WriterArchiver(ArchiveContext context, StoreOwnership ownership, int writerNodeId, LongConsumer archivedCounter) {
        this.context = context;
        this.writerNodeId = writerNodeId;
        this.ownership = ownership;
        this.minAgeMillis = context.settings().minAge().toMillis();
        this.archivedCounter = archivedCounter;
    }

    /** Returns the blocks that {@code row} calls archived, and those that have objects, in order. */
    static CompletableFuture<List<BlockId>> listBlocks(ArchiveContext context, int writerNodeId, WriterRow row) {
        return context.runBlocking(() -> {
            Set<BlockId> blocks = new TreeSet<>(context.objects().listBlocks(writerNodeId));
            row.getStreamsMap()
                    .forEach((epoch, progress) -> LongStream.range(
                                    0, Math.ceilDiv(progress.getArchivedEndSequence(), BlockId.SEQUENCE_COUNT))
                            .forEach(number -> blocks.add(new BlockId(new StreamId(writerNodeId, epoch), number))));
            return List.copyOf(blocks);
        });
    }

    static long getArchivedEndSequence(WriterRow row, BlockId block) {
        return row.getStreamsOrDefault(block.streamId().epoch(), StreamProgress.getDefaultInstance())
                .getArchivedEndSequence();
    }

    Collection<String> listProblems() {
        return problemsByBlock.values();
    }

    /** Returns for how long the oldest record has been due for archiving. */
    long getDelayMillis() {
        return row.value().getStreamsMap().values().stream()
                .flatMap(progress -> progress.getMarksList().stream())
                .mapToLong(mark -> getEpochMillis() - mark.getEpochMillis() - minAgeMillis)
                .reduce(0, Math::max);
    }

    long getErasureAgeMillis() {
        long startMillis = row.value().getErasureEpochMillis();
        return startMillis == 0 ? 0 : Math.abs(getEpochMillis() - startMillis);
    }

    /** Reads the writer's row and adds the marks that are due. It precedes the other steps of a round. */
    CompletableFuture<Void> updateMarks(CopyLister lister) {
        return context.catalog().readWriterRow(writerNodeId).thenCompose(current -> {
            row = current;
            WriterRow.Builder updated = current.value().toBuilder();
            if (updated.getErasureEpochMillis() == 0) {
                updated.setErasureEpochMillis(getEpochMillis());
            }
            lister.listFinishedEnds(writerNodeId)
                    .forEach((epoch, endSequence) -> updated.putStreams(
                            epoch,
                            addMark(
                                    updated.getStreamsOrDefault(epoch, StreamProgress.getDefaultInstance()),
                                    endSequence)));
            return replaceRow(updated);
        });
    }

    private StreamProgress addMark(StreamProgress progress, long endSequence) {
        long nowMillis = getEpochMillis();
        StreamProgress.Builder updated = progress.toBuilder();
        long markedEndSequence = Math.max(1, progress.getArchivedEndSequence());
        long previousMillis = 0;
        for (AgeMark.Builder mark : updated.getMarksBuilderList()) {
            // A wrong clock would otherwise delay the stream without limit.
            if (mark.getEpochMillis() > nowMillis + minAgeMillis) {
                mark.setEpochMillis(nowMillis);
            }
            markedEndSequence = mark.getEndSequence();
            previousMillis = mark.getEpochMillis();
        }
        if (!progress.getIsComplete()
                && endSequence > markedEndSequence
                && nowMillis - previousMillis >= minAgeMillis / MARKS_PER_MIN_AGE) {
            updated.addMarksBuilder().setEndSequence(endSequence).setEpochMillis(nowMillis);
        }
        return updated.build();
    }

    /** Continues the erasure pass, or starts one that is due. Updates at least one block, and more while allowed. */
    CompletableFuture<Void> eraseReleasedRecords(CopyLister lister, BooleanSupplier mayContinue) {
        long intervalMillis = context.environment().getErasurePeriod().toMillis() / PASSES_PER_ERASURE_PERIOD;
        if (remainingBlocks.isEmpty() && Math.abs(getEpochMillis() - passStartMillis) < intervalMillis) {
            remainingBlocks.addAll(failedBlocks);
        }
        if (!remainingBlocks.isEmpty()) {
            return continuePass(lister, mayContinue);
        }
        if (getErasureAgeMillis() < intervalMillis) {
            return CompletableFuture.completedFuture(null);
        }
        return listBlocks(context, writerNodeId, row.value()).thenCompose(blocks -> {
            passStartMillis = getEpochMillis();
            failedBlocks.clear();
            // Chunks precede their record, so their blocks get its release before their update.
            remainingBlocks.addAll(blocks.reversed());
            return continuePass(lister, mayContinue);
        });
    }

    private CompletableFuture<Void> continuePass(CopyLister lister, BooleanSupplier mayContinue) {
        return Futures.repeatWhileTrue(context.environment(), () -> {
            BlockId block = remainingBlocks.poll();
            if (block == null) {
                return failedBlocks.isEmpty()
                        ? replaceRow(row.value().toBuilder().setErasureEpochMillis(passStartMillis))
                                .thenApply(_ -> false)
                        : CompletableFuture.completedFuture(false);
            }
            failedBlocks.add(block);
            return updateBlock(lister, block, getArchivedEndSequence(row.value(), block))
                    .thenCompose(outcome -> reopenIfExtended(block, outcome).thenApply(_ -> outcome))
                    .thenApply(outcome -> {
                        if (outcome.isComplete()) {
                            failedBlocks.remove(block);
                        }
                        return remainingBlocks.isEmpty() || mayContinue.getAsBoolean();
                    });
        });
    }

    /** A record of a closed stream can appear late, from a takeover or from a holder that was down. */
    private CompletableFuture<Void> reopenIfExtended(BlockId block, BlockUpdate.Outcome outcome) {
        long epoch = block.streamId().epoch();
        StreamProgress progress = row.value().getStreamsOrDefault(epoch, StreamProgress.getDefaultInstance());
        return outcome.hasLaterRecords()
                        && progress.getIsComplete()
                        && progress.getArchivedEndSequence() == block.getEndSequence()
                ? replaceRow(row.value().toBuilder()
                        .putStreams(
                                epoch, progress.toBuilder().setIsComplete(false).build()))
                : CompletableFuture.completedFuture(null);
    }

    /** Updates a few of the damaged blocks, so that their alert ends soon after a repair. */
    CompletableFuture<Void> recheckDamagedBlocks(CopyLister lister) {
        return Futures.runSequentially(
                context.environment(),
                problemsByBlock.keySet().stream()
                        .limit(MAX_RECHECKED_BLOCK_COUNT)
                        .toList(),
                block -> updateBlock(lister, block, getArchivedEndSequence(row.value(), block)));
    }

    /** Archives the records that are old enough, one block at a time. Returns whether some are left. */
    CompletableFuture<Boolean> archiveDueRecords(CopyLister lister, BooleanSupplier mayContinue) {
        return Futures.repeatWhileTrue(
                        context.environment(),
                        () -> findDueEpoch()
                                .map(epoch -> archiveNextBlock(lister, epoch)
                                        .thenApply(isComplete -> isComplete && mayContinue.getAsBoolean()))
                                .orElseGet(() -> CompletableFuture.completedFuture(false)))
                .thenApply(_ -> findDueEpoch().isPresent());
    }

    private Optional<Long> findDueEpoch() {
        return row.value().getStreamsMap().entrySet().stream()
                .filter(stream -> findDueEndSequence(stream.getValue()) > 0)
                .map(Map.Entry::getKey)
                .min(Comparator.naturalOrder());
    }

    /** Returns 0 if nothing is due. A block that a stream is still filling waits a little, so that packs are large. */
    private long findDueEndSequence(StreamProgress progress) {
        long endSequence = findMarkedEndSequence(progress, minAgeMillis);
        boolean hasYoungerMark = endSequence < findMarkedEndSequence(progress, Long.MIN_VALUE);
        if (!hasYoungerMark || findMarkedEndSequence(progress, minAgeMillis + minAgeMillis / 4) > 0) {
            return endSequence;
        }
        long blockEndSequence = endSequence - endSequence % BlockId.SEQUENCE_COUNT;
        return blockEndSequence > progress.getArchivedEndSequence() ? blockEndSequence : 0;
    }

    private long findMarkedEndSequence(StreamProgress progress, long ageMillis) {
        return progress.getMarksList().stream()
                .filter(mark -> getEpochMillis() - mark.getEpochMillis() >= ageMillis)
                .mapToLong(AgeMark::getEndSequence)
                .reduce(0, Math::max);
    }

    private CompletableFuture<Boolean> archiveNextBlock(CopyLister lister, long epoch) {
        StreamProgress progress = row.value().getStreamsOrThrow(epoch);
        long dueEndSequence = findDueEndSequence(progress);
        BlockId block = BlockId.fromMessageId(
                new MessageId(new StreamId(writerNodeId, epoch), progress.getArchivedEndSequence()));
        return updateBlock(lister, block, dueEndSequence).thenCompose(outcome -> {
            if (!outcome.isComplete()) {
                return CompletableFuture.completedFuture(false);
            }
            boolean isStreamComplete = dueEndSequence == Long.MAX_VALUE && !outcome.hasLaterRecords();
            long endSequence =
                    Math.max(progress.getArchivedEndSequence(), Math.min(dueEndSequence, block.getEndSequence()));
            StreamProgress updated = StreamProgress.newBuilder()
                    .setArchivedEndSequence(endSequence)
                    .setIsComplete(isStreamComplete)
                    .addAllMarks(progress.getMarksList().stream()
                            .filter(mark -> !isStreamComplete && mark.getEndSequence() > endSequence)
                            .toList())
                    .build();
            return replaceRow(row.value().toBuilder().putStreams(epoch, updated))
                    .thenApply(_ -> true);
        });
    }

    private CompletableFuture<BlockUpdate.Outcome> updateBlock(CopyLister lister, BlockId block, long dueEndSequence) {
        ownership.requireOwnership();
        long startNanos = context.environment().getEventLoop().getNanoTime();
        return new BlockUpdate(context, lister, block, dueEndSequence, /* repair= */ null)
                .runUpdate(/* skipsIdleBlock= */ !problemsByBlock.containsKey(block))
                .thenCompose(outcome -> {
                    archivedCounter.accept(outcome.archivedCount());
                    problemsByBlock.remove(block);
                    if (!outcome.problems().isEmpty()) {
                        problemsByBlock.put(block, outcome.problems().getFirst());
                    }
                    return context.pauseIfBusy(startNanos).thenApply(_ -> outcome);
                });
    }

    private CompletableFuture<Void> replaceRow(WriterRow.Builder value) {
        return context.catalog()
                .replaceWriterRow(writerNodeId, row, value.build())
                .thenAccept(committed -> row = committed);
    }

    private long getEpochMillis() {
        return context.environment().getEventLoop().getEpochMillis();
    }
}
