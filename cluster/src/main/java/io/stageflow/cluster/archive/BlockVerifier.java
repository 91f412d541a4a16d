package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.BlockIndex;
import io.stageflow.cluster.archive.format.DamagedObjectException;
import io.stageflow.cluster.archive.format.ObjectFrame;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.cluster.archive.format.RecordCipher;
import io.stageflow.cluster.archive.format.Slot;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.repair.CopyGroup;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Reads every object of one block, and compares it with the catalog and with the nodes' copies. It changes nothing.
 * Owned by the event loop.
 */
final class BlockVerifier {
    private final ArchiveContext context;
    private final CopyLister lister;
    private final BlockId block;
    private final long archivedEndSequence;
    private final Set<ObjectName.Pack> damagedPacks = new HashSet<>();
    private final Set<Long> unreadableSequences = new TreeSet<>();
    private final List<String> problems = new ArrayList<>();
    private int packCount;
    private int intactCount;
    private int comparedCount;
    private int releasedCount;

    BlockVerifier(ArchiveContext context, CopyLister lister, BlockId block, long archivedEndSequence) {
        this.context = context;
        this.lister = lister;
        this.block = block;
        this.archivedEndSequence = archivedEndSequence;
    }

    /** Valid once {@link #verifyBlock} has completed. */
    BlockUpdate.Repair planRepair(boolean acceptsLoss) {
        return new BlockUpdate.Repair(damagedPacks, unreadableSequences, acceptsLoss);
    }

    /** Fails with {@link UnavailableException} if an update of the block may have caused a finding. */
    CompletableFuture<Archive.Verification> verifyBlock() {
        return context.catalog()
                .readBlockRowWithReleases(block)
                .thenCompose(row -> context.runBlocking(() -> readIndex(row))
                        .thenCompose(index -> index.isEmpty()
                                ? CompletableFuture.completedFuture(null)
                                : lister.listCopies(block.streamId(), block.getStartSequence(), block.getEndSequence())
                                        .thenCompose(listing -> compareCopies(row.value(), index.get(), listing)))
                        .thenCompose(_ -> problems.isEmpty()
                                ? CompletableFuture.completedFuture(null)
                                : context.catalog().requireBlockRow(block, row.value())))
                .thenApply(_ -> new Archive.Verification(
                        packCount, intactCount, intactCount - comparedCount - releasedCount, releasedCount, problems));
    }

    /** Counts the records that the row has released, and leaves them out. */
    private Optional<BlockIndex> readIndex(Catalog.Row<BlockRow> row) throws IOException {
        Optional<ObjectName.Index> name = Catalog.findIndexName(row.value());
        try {
            BlockIndex index =
                    name.isEmpty() ? new BlockIndex(block) : context.objects().readIndex(block, name.get());
            int storedCount = index.listEntries().size();
            index.addRowReleases(row.stored().getReleasesList());
            releasedCount = storedCount - index.listEntries().size();
            intactCount = releasedCount;
            return Optional.of(index);
        } catch (DamagedObjectException damage) {
            problems.add(String.valueOf(damage.getMessage()));
            return Optional.empty();
        }
    }

    private CompletableFuture<Void> compareCopies(BlockRow row, BlockIndex index, CopyLister.Listing listing) {
        SequenceSet lacking =
                BlockUpdate.listLackingSequences(listing, index, SequenceSet.fromDeltas(row.getAbandonedDeltasList()));
        if (!lacking.isEmpty()) {
            problems.add("the catalog's index of block=%s lacks %d records that the nodes have deleted"
                    .formatted(block.getPath(), SequenceSets.countSequences(lacking)));
        }
        List<CopyGroup> records = listing.records();
        Map<Long, CopyGroup> copies = new HashMap<>();
        records.forEach(record -> copies.put(record.messageId.sequence(), record));
        List<CopyGroup> unarchived = records.stream()
                .filter(record -> record.isLive()
                        && record.messageId.sequence() < archivedEndSequence
                        && index.getSlot(record.messageId.sequence()) == Slot.Empty.NOT_ARCHIVED)
                .toList();
        return reportUnarchivedRecords(unarchived)
                .thenCompose(_ -> Futures.runSequentially(
                        context.environment(),
                        List.copyOf(index.groupEntriesByPack().entrySet()),
                        pack -> context.runBlocking(() -> readPack(pack.getKey()))
                                .thenCompose(object -> comparePack(pack.getKey(), object, pack.getValue(), copies))));
    }

    /**
     * A record without a readable copy cannot be archived. If a key refers to it, the search for lost items lists it.
     */
    private CompletableFuture<Void> reportUnarchivedRecords(List<CopyGroup> records) {
        List<MessageId> readableIds = new ArrayList<>();
        return context.readCopies(lister, records, (copy, _) -> readableIds.add(copy.messageId))
                .thenRun(() -> {
                    if (!readableIds.isEmpty()) {
                        problems.add("block=%s lacks %d records that the nodes have, the first with id=%s"
                                .formatted(block.getPath(), readableIds.size(), readableIds.getFirst()));
                    }
                });
    }

    /** Returns no bytes for a missing pack. */
    private byte[] readPack(ObjectName.Pack name) throws IOException {
        packCount++;
        try {
            byte[] object = context.objects().readObject(block, name);
            if (!ObjectFrame.isIntact(object)) {
                reportDamage(name, /* isMissing= */ false);
            }
            return object;
        } catch (DamagedObjectException _) {
            reportDamage(name, /* isMissing= */ true);
            return new byte[0];
        }
    }

    private CompletableFuture<Void> comparePack(
            ObjectName.Pack name, byte[] object, List<BlockIndex.Entry> entries, Map<Long, CopyGroup> copies) {
        RecordCipher cipher = new RecordCipher();
        Map<Long, Slot.Stored> slots = new HashMap<>();
        return context.runBlocking(() -> {
                    List<CopyGroup> liveCopies = new ArrayList<>();
                    for (BlockIndex.Entry entry : entries) {
                        MessageId messageId = block.getMessageId(entry.getSequence());
                        CopyGroup copy = copies.get(entry.getSequence());
                        if (cipher.decryptRecord(
                                        messageId,
                                        entry.slot(),
                                        object,
                                        entry.slot().offset())
                                .filter(record -> RecordCodec.isIntact(messageId, record))
                                .isEmpty()) {
                            reportDamage(name, /* isMissing= */ false);
                            unreadableSequences.add(entry.getSequence());
                            continue;
                        }
                        intactCount++;
                        if (copy != null && copy.isLive()) {
                            slots.put(entry.getSequence(), entry.slot());
                            liveCopies.add(copy);
                        } else if (copy != null && copy.getReleases().getIsReleased()) {
                            releasedCount++;
                        }
                    }
                    return liveCopies;
                })
                .thenCompose(liveCopies -> context.readCopies(lister, liveCopies, (copy, record) -> {
                    Slot.Stored slot = Objects.requireNonNull(slots.get(copy.messageId.sequence()));
                    comparedCount++;
                    if (!Arrays.equals(
                            record,
                            cipher.decryptRecord(copy.messageId, slot, object, slot.offset())
                                    .orElseThrow())) {
                        reportDamage(name, /* isMissing= */ false);
                    }
                }));
    }

    private void reportDamage(ObjectName.Pack name, boolean isMissing) {
        if (damagedPacks.add(name)) {
            problems.add(String.valueOf(new DamagedObjectException(block, name, isMissing).getMessage()));
        }
    }
}
