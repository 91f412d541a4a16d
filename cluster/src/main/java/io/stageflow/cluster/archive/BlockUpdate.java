package io.stageflow.cluster.archive;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.BlockIndex;
import io.stageflow.cluster.archive.format.DamagedObjectException;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.cluster.archive.format.PackBuilder;
import io.stageflow.cluster.archive.format.Slot;
import io.stageflow.cluster.archive.proto.BlockRelease;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.archive.proto.RecordSummary;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.repair.CopyGroup;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.cluster.log.store.Releases;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Brings one block of the archive up to date: it erases the released records, uploads the missing ones, commits the new
 * index and deletes what that replaces. It may stop anywhere, and may run on several nodes at once. Owned by the event
 * loop.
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

    private final ArchiveContext context;
    private final CopyLister lister;
    private final BlockId block;
    private final long dueEndSequence;
    private final @Nullable Set<ObjectName.Pack> damagedPacks;
    private boolean hasMorePacks;
    private int archivedCount;

    /**
     * @param dueEndSequence the records from this one on are too young to be archived
     * @param damagedPacks the packs whose records a repair uploads again, or null unless this is a repair
     */
    BlockUpdate(
            ArchiveContext context,
            CopyLister lister,
            BlockId block,
            long dueEndSequence,
            @Nullable Set<ObjectName.Pack> damagedPacks) {
        this.context = context;
        this.lister = lister;
        this.block = block;
        this.dueEndSequence = dueEndSequence;
        this.damagedPacks = damagedPacks;
    }

    CompletableFuture<Outcome> runUpdate() {
        return context.catalog()
                .openBlockRow(block)
                .thenCompose(row -> context.runBlocking(() -> new BlockObjects(context.objects(), block, row.value()))
                        .thenCompose(objects -> lister.listCopies(
                                        block.streamId(), block.getStartSequence(), block.getEndSequence())
                                .thenCompose(listing -> updateBlock(row, objects, listing))));
    }

    private CompletableFuture<Outcome> updateBlock(
            Catalog.Row<BlockRow> row, BlockObjects objects, CopyLister.Listing listing) {
        Optional<DamagedObjectException> damage = objects.getIndexDamage();
        if (damage.isPresent() && damagedPacks == null) {
            return reportIndexDamage(row, listing, damage.get().getMessage());
        }
        boolean hasLostPair = lister.hasLostPair(block.streamId().nodeId());
        long firstNonce = drawNonce();
        return context.runBlocking(() -> applyReleasesAndListUploads(objects.getIndex(), listing, hasLostPair))
                .thenCompose(records -> uploadRecords(objects, records))
                .thenCompose(_ -> context.runBlocking(() -> {
                    for (ByteString encoded : row.stored().getReleasesList()) {
                        BlockRelease release = BlockRelease.parseFrom(encoded);
                        objects.getIndex().addReleases(release.getSequence(), release.getReleases());
                    }
                    objects.maintainPacks(firstNonce);
                    return row.value().getRecordCount() - objects.getIndex().getRecordCount();
                }))
                .thenCompose(lostCount -> damage.isPresent() && !damage.get().isMissing && lostCount > 0
                        ? reportIndexDamage(
                                row,
                                listing,
                                "%s, and no node has %d of its records; restore it, or delete it to give them up"
                                        .formatted(damage.get().getMessage(), lostCount))
                        : commitIndex(row, objects)
                                .thenApply(isDeleted -> createOutcome(
                                        listing,
                                        isDeleted
                                                && !hasMorePacks
                                                && !row.stored().getHasMoreReleases(),
                                        objects.listProblems())));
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
    private List<CopyGroup> applyReleasesAndListUploads(
            BlockIndex index, CopyLister.Listing listing, boolean hasLostPair) {
        List<CopyGroup> uploads = new ArrayList<>();
        for (CopyGroup record : listing.records()) {
            long sequence = record.messageId.sequence();
            index.addReleases(sequence, record.getReleases());
            Optional<BlockIndex.Entry> entry = index.findEntry(sequence);
            if (entry.isPresent()) {
                // With a lost pair, a chunk can look like an orphan although the archive has the record that lists it.
                if (!hasLostPair && isDiscardedChunk(entry.get().summary(), record)) {
                    index.eraseRecord(sequence);
                } else if (record.isLive()
                        && damagedPacks != null
                        && damagedPacks.contains(entry.get().slot().pack())) {
                    uploads.add(record);
                }
            } else if (sequence < dueEndSequence && index.getSlot(sequence) == Slot.Empty.NOT_ARCHIVED) {
                if (record.isLive()) {
                    uploads.add(record);
                } else if (record.getReleases().getIsReleased()) {
                    index.eraseRecord(sequence);
                }
            }
        }
        return uploads;
    }

    /** A discard concerns one location, so it erases a chunk only once it has reached all that were live. */
    private static boolean isDiscardedChunk(RecordSummary summary, CopyGroup record) {
        return summary.getLocationsCount() > 0
                && !record.isLive()
                && summary.getLocationsList().stream()
                        .allMatch(location -> record.isDiscardedAt(RecordLocation.decode(location.toByteArray())));
    }

    private CompletableFuture<Void> uploadRecords(BlockObjects objects, List<CopyGroup> records) {
        Iterator<List<CopyGroup>> packs = ArchiveContext.divideRecords(
                        records, context.getMaxPackSizeBytes(), Integer.MAX_VALUE)
                .iterator();
        AtomicInteger packCount = new AtomicInteger();
        return Futures.repeatWhileTrue(context.environment(), () -> {
            // A repair is one update, since it cannot commit a part of a replacement for a damaged index.
            hasMorePacks = packs.hasNext() && damagedPacks == null && packCount.get() == MAX_PACK_COUNT;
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
        RecordSummary.Builder summary = RecordSummary.newBuilder()
                .setSequence(copies.messageId.sequence())
                .setHasInput(copies.hasInput)
                .addAllKeys(header.getKeysList())
                .addAllChunkReferences(header.getChunkReferencesList())
                .setReleases(copies.getReleases());
        if (header.getKeysCount() == 0 && !copies.hasInput) {
            copies.listLiveLocations().forEach(location -> summary.addLocations(location.toByteString()));
        }
        return summary.build();
    }

    /** Returns whether the superseded objects are deleted. */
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
                .thenCompose(value -> context.catalog().replaceBlockRow(block, row, value))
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
