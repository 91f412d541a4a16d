package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.BlockIndex;
import io.stageflow.cluster.archive.format.DamagedObjectException;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.cluster.archive.format.PackBuilder;
import io.stageflow.cluster.archive.format.Slot;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.archive.proto.RecordSummary;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.repair.CopyGroup;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings one block of the archive up to date: it erases the released records, uploads the missing ones, commits the new
 * index and deletes what that replaces, and evicts the nodes' copies. It may stop anywhere, and may run on several
 * nodes at once. Owned by the event loop.
 */
final class BlockUpdate {
    /** Bounds the work that a failure repeats, and the time for which erasure waits. */
    private static final int MAX_PACK_COUNT = 16;

    /**
     * @param isComplete false if another update has more to do
     * @param hasLaterRecords whether a node has a record of a later block
     * @param problems the block's missing and damaged objects
     */
    record Outcome(boolean isComplete, boolean hasLaterRecords, int archivedCount, List<String> problems) {}

    /**
     * What a verification has found, and an update repairs.
     *
     * @param unreadableSequences the records of {@code damagedPacks} that cannot be decrypted
     * @param acceptsLoss whether to give up the records that neither the archive nor a node has
     */
    record Repair(Set<ObjectName.Pack> damagedPacks, Set<Long> unreadableSequences, boolean acceptsLoss) {}

    private final ArchiveContext context;
    private final CopyLister lister;
    private final BlockId block;
    private final long dueEndSequence;
    private final @Nullable Repair repair;
    private SequenceSet abandoned = new SequenceSet();
    private boolean hasMorePacks;
    private int archivedCount;

    /**
     * @param dueEndSequence the records from this one on are too young to be archived
     * @param repair null unless an operator has asked for one
     */
    BlockUpdate(
            ArchiveContext context, CopyLister lister, BlockId block, long dueEndSequence, @Nullable Repair repair) {
        this.context = context;
        this.lister = lister;
        this.block = block;
        this.dueEndSequence = dueEndSequence;
        this.repair = repair;
    }

    /**
     * With {@code skipsIdleBlock}, it does not read an index that has nothing to gain, and so finds no damage there.
     */
    CompletableFuture<Outcome> runUpdate(boolean skipsIdleBlock) {
        return context.catalog()
                .openBlockRow(block)
                .thenCompose(row -> lister.listCopies(
                                block.streamId(), block.getStartSequence(), block.getEndSequence())
                        .thenCompose(listing -> context.runBlocking(() -> skipsIdleBlock && isIdle(row, listing)
                                        ? Optional.<BlockObjects>empty()
                                        : Optional.of(new BlockObjects(
                                                context.objects(),
                                                block,
                                                row.value(),
                                                listSequencesOnNodes(listing)::contains,
                                                acceptsLoss())))
                                .thenCompose(objects -> objects.isEmpty()
                                        ? CompletableFuture.completedFuture(
                                                createOutcome(listing, /* isComplete= */ true, List.of()))
                                        : updateBlock(row, objects.get(), listing))));
    }

    /** Whether all records are evicted, none awaits erasure, and the store lists what the row names. Blocks. */
    private boolean isIdle(Catalog.Row<BlockRow> row, CopyLister.Listing listing) throws IOException {
        Optional<ObjectName.Index> indexName = Catalog.findIndexName(row.value());
        if (indexName.isEmpty()
                || !listing.records().isEmpty()
                || row.stored().getReleasesCount() > 0
                || SequenceSets.countSequences(listing.evicted()) != row.value().getRecordCount()) {
            return false;
        }
        List<ObjectName> names = context.objects().listObjects(block);
        return names.size() == row.value().getPackCount() + 1
                && names.stream()
                        .filter(ObjectName.Index.class::isInstance)
                        .toList()
                        .equals(List.of(indexName.get()));
    }

    private boolean acceptsLoss() {
        return repair != null && repair.acceptsLoss();
    }

    private static SequenceSet listSequencesOnNodes(CopyLister.Listing listing) {
        SequenceSet sequences = new SequenceSet();
        listing.records().stream()
                .filter(CopyGroup::isLive)
                .forEach(record -> sequences.add(record.messageId.sequence()));
        return SequenceSets.computeDifference(sequences, listing.evicted());
    }

    private CompletableFuture<Outcome> updateBlock(
            Catalog.Row<BlockRow> row, BlockObjects objects, CopyLister.Listing listing) {
        boolean acceptsLoss = acceptsLoss();
        abandoned = SequenceSet.fromDeltas(row.value().getAbandonedDeltasList());
        Optional<DamagedObjectException> damage = objects.getIndexDamage();
        // The nodes witness what was committed. An index without it comes from an outdated row or listing, and its
        // commit would delete the only copies.
        SequenceSet lacking = listLackingSequences(listing, objects.getIndex(), abandoned);
        if (!lacking.isEmpty() && !acceptsLoss) {
            return reportIndexDamage(
                    row,
                    listing,
                    describeLoss(
                            damage.map(Throwable::getMessage)
                                    .orElse("no index of block=" + block.getPath() + " is current"),
                            SequenceSets.countSequences(lacking)));
        }
        if (damage.isPresent() && repair == null) {
            return reportIndexDamage(row, listing, damage.get().getMessage());
        }
        abandoned.addAll(lacking);
        long firstNonce = drawNonce();
        return context.runBlocking(() -> {
                    objects.getIndex().addRowReleases(row.stored().getReleasesList());
                    return applyReleasesAndListUploads(objects.getIndex(), listing);
                })
                .thenCompose(records -> uploadRecords(objects, records))
                .thenCompose(_ -> context.runBlocking(() -> {
                    objects.getIndex().addRowReleases(row.stored().getReleasesList());
                    if (repair != null && acceptsLoss) {
                        abandonUnreadableRecords(objects.getIndex(), repair);
                    }
                    objects.maintainPacks(firstNonce, repair == null ? Set.of() : repair.damagedPacks());
                    return row.value().getRecordCount() - objects.getIndex().getRecordCount();
                }))
                .thenCompose(lostCount -> damage.isPresent() && lostCount > 0 && !acceptsLoss
                        ? reportIndexDamage(
                                row, listing, describeLoss(damage.get().getMessage(), lostCount))
                        : commitIndex(row, objects)
                                .thenCompose(isListed -> evictRecords(objects, listing, isListed)
                                        .thenApply(_ -> createOutcome(
                                                listing,
                                                isListed
                                                        && !hasMorePacks
                                                        && !row.stored().getHasMoreReleases(),
                                                objects.listProblems()))));
    }

    /** Returns the evicted sequences that {@code index} does not account for. */
    static SequenceSet listLackingSequences(CopyLister.Listing listing, BlockIndex index, SequenceSet abandoned) {
        return SequenceSets.computeDifference(
                SequenceSets.computeDifference(listing.evicted(), index.listSequences()), abandoned);
    }

    private static String describeLoss(@Nullable String problem, long recordCount) {
        return "%s, and no node has %d of its records; restore the object, or give them up with `archive verify --repair --accept-loss`"
                .formatted(problem, recordCount);
    }

    private void abandonUnreadableRecords(BlockIndex index, Repair findings) {
        for (long sequence : findings.unreadableSequences()) {
            if (index.getSlot(sequence) instanceof Slot.Stored slot
                    && findings.damagedPacks().contains(slot.pack())) {
                index.removeRecord(sequence);
                abandoned.add(sequence);
            }
        }
    }

    /** Follows the commit of the index. {@code isListed} says that a listing finds it, even without the catalog. */
    private CompletableFuture<?> evictRecords(BlockObjects objects, CopyLister.Listing listing, boolean isListed) {
        if (!context.settings().evictsRecords()
                || !isListed
                || !objects.listProblems().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        SequenceSet sequences = objects.getIndex().listSequences();
        sequences.removeRange(dueEndSequence, Long.MAX_VALUE);
        // Takeovers, replays and sweeps decide about an unfinished record from its batch header.
        Stream.concat(
                        listing.records().stream()
                                .filter(record -> record.hasInput)
                                .map(record -> record.messageId),
                        objects.getIndex().listEntries().stream()
                                .filter(entry -> entry.summary().getHasInput())
                                .map(entry -> block.getMessageId(entry.getSequence())))
                .filter(messageId -> !lister.isFinished(messageId))
                .forEach(messageId -> sequences.removeRange(messageId.sequence(), messageId.sequence() + 1));
        boolean isKnownToAll =
                SequenceSets.computeDifference(sequences, listing.evicted()).isEmpty()
                        && listing.records().stream()
                                .noneMatch(record -> listing.evicted().contains(record.messageId.sequence()));
        return isKnownToAll
                ? CompletableFuture.completedFuture(null)
                : lister.evictRecords(block.streamId(), sequences);
    }

    private CompletableFuture<Outcome> reportIndexDamage(
            Catalog.Row<BlockRow> row, CopyLister.Listing listing, @Nullable String problem) {
        return context.catalog()
                .requireBlockRow(block, row.value())
                .thenApply(_ -> createOutcome(listing, /* isComplete= */ true, List.of(String.valueOf(problem))));
    }

    private Outcome createOutcome(CopyLister.Listing listing, boolean isComplete, List<String> problems) {
        return new Outcome(isComplete, listing.hasLaterRecords(), archivedCount, problems);
    }

    /** Applies the holders' releases to {@code index}, and returns the records that it lacks. */
    private List<CopyGroup> applyReleasesAndListUploads(BlockIndex index, CopyLister.Listing listing) {
        List<CopyGroup> uploads = new ArrayList<>();
        for (CopyGroup record : listing.records()) {
            long sequence = record.messageId.sequence();
            Slot slot = index.getSlot(sequence);
            if (slot instanceof Slot.Stored stored) {
                index.addReleases(sequence, record.getReleases());
                if (record.isLive() && repair != null && repair.damagedPacks().contains(stored.pack())) {
                    uploads.add(record);
                }
            } else if (sequence < dueEndSequence && slot == Slot.Empty.NOT_ARCHIVED) {
                if (record.isLive()) {
                    uploads.add(record);
                } else if (record.getReleases().getIsReleased()) {
                    index.addReleases(sequence, record.getReleases());
                } else if (!record.hasInput
                        && !listing.mayLackCopies()
                        && !listing.evicted().contains(sequence)) {
                    // Every copy is discarded, so this is a chunk of an aborted upload.
                    index.eraseRecord(sequence);
                }
            }
        }
        return uploads;
    }

    private CompletableFuture<Void> uploadRecords(BlockObjects objects, List<CopyGroup> records) {
        Iterator<List<CopyGroup>> packs = ArchiveContext.divideRecords(
                        records, context.getMaxPackSizeBytes(), Integer.MAX_VALUE)
                .iterator();
        AtomicInteger packCount = new AtomicInteger();
        return Futures.repeatWhileTrue(context.environment(), () -> {
            // A repair is one update, since it cannot commit a part of a replacement for a damaged index.
            hasMorePacks = packs.hasNext() && repair == null && packCount.get() == MAX_PACK_COUNT;
            return !packs.hasNext() || hasMorePacks
                    ? CompletableFuture.completedFuture(false)
                    : uploadPack(objects, packs.next()).thenApply(count -> {
                        archivedCount += count;
                        packCount.addAndGet(Integer.signum(count));
                        return true;
                    });
        });
    }

    /** Uploads the readable ones of {@code records}, reads them back, adds them to the index and counts them. */
    private CompletableFuture<Integer> uploadPack(BlockObjects objects, List<CopyGroup> records) {
        ObjectName.Pack name = new ObjectName.Pack(objects.getNextGeneration(), drawNonce());
        int capacityBytes = records.stream()
                .mapToInt(record -> PackBuilder.getCiphertextSizeBytes(record.getSizeBytes()))
                .sum();
        List<BlockIndex.Entry> entries = new ArrayList<>();
        AtomicInteger sizeBytes = new AtomicInteger();
        return context.runBlocking(() -> new PackBuilder(name, capacityBytes))
                .thenCompose(builder -> context.readCopies(
                                lister,
                                records,
                                (copies, record) -> entries.add(new BlockIndex.Entry(
                                        builder.addRecord(copies.messageId, record), summarizeRecord(copies, record))))
                        .thenCompose(_ -> context.<Callable<Boolean>>runBlocking(() -> {
                            if (builder.isEmpty()) {
                                return () -> true;
                            }
                            ByteBuffer object = builder.finishPack();
                            sizeBytes.set(object.remaining());
                            return context.objects().putObject(block, name, object);
                        })))
                .thenCompose(readBack -> context.runBlocking(() -> {
                    readBack.call();
                    objects.getIndex().addEntries(entries, sizeBytes.get());
                    return entries.size();
                }));
    }

    private static RecordSummary summarizeRecord(CopyGroup copies, byte[] record) {
        RecordHeader header = RecordCodec.decodeHeader(record);
        return RecordSummary.newBuilder()
                .setSequence(copies.messageId.sequence())
                .setHasInput(copies.hasInput)
                .addAllKeys(header.getKeysList())
                .addAllChunkReferences(header.getChunkReferencesList())
                .setReleases(copies.getReleases())
                .build();
    }

    /** Returns whether the store lists the index, and the superseded objects are deleted. */
    private CompletableFuture<Boolean> commitIndex(Catalog.Row<BlockRow> row, BlockObjects objects) {
        long nonce = drawNonce();
        // The new index no longer lists these chunks, which may be in other blocks.
        return Futures.awaitAll(objects.getIndex().listReleasedChunks().stream()
                        .map(chunk -> context.catalog()
                                .addRelease(
                                        RecordLocation.decode(chunk.toByteArray())
                                                .messageId(),
                                        Releases.RELEASED))
                        .toList())
                .thenCompose(_ -> objects.needsCommit()
                        ? context.runBlocking(() -> objects.uploadIndex(nonce))
                        : CompletableFuture.completedFuture(row.value()))
                .thenCompose(value -> context.catalog()
                        .replaceBlockRow(
                                block,
                                row,
                                value.toBuilder()
                                        .clearAbandonedDeltas()
                                        .addAllAbandonedDeltas(abandoned.toDeltas())
                                        .build()))
                .thenCompose(committed -> objects.listProblems().isEmpty()
                        ? CompletableFuture.completedFuture(committed)
                        : context.catalog()
                                .requireBlockRow(block, committed.value())
                                .thenApply(_ -> committed))
                .thenCompose(
                        committed -> context.runBlocking(() -> objects.deleteSupersededObjects(committed.value())));
    }

    private long drawNonce() {
        return context.environment().getRandom().nextLong();
    }
}
