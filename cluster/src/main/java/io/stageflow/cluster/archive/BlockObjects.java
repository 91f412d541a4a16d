package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.BlockIndex;
import io.stageflow.cluster.archive.format.DamagedObjectException;
import io.stageflow.cluster.archive.format.ObjectFrame;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.cluster.archive.format.PackBuilder;
import io.stageflow.cluster.archive.format.RecordCipher;
import io.stageflow.cluster.archive.proto.BlockRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The objects of one block during a {@link BlockUpdate}: it loads the index, compacts packs, and deletes what a
 * committed row omits. Every method but the accessors blocks. Used by one thread at a time.
 */
final class BlockObjects {
    private final ArchiveObjects objects;
    private final BlockId block;
    private final BlockRow row;
    private final List<ObjectName> listedNames;
    private final List<String> problems = new ArrayList<>();
    private BlockIndex index;

    /** Why the row's index is unusable, if no later one replaces it. */
    private @Nullable DamagedObjectException indexDamage;

    /**
     * Reads the index of {@code row}, and merges the later ones into it. Those were uploaded by a node that did not
     * commit them, or the catalog has lost their commits. See {@link BlockIndex#mergeIndex} for {@code isOnNodes}. With
     * {@code salvagesIndex}, earlier indexes replace what they can of an unusable one.
     */
    BlockObjects(ArchiveObjects objects, BlockId block, BlockRow row, LongPredicate isOnNodes, boolean salvagesIndex)
            throws IOException {
        this.objects = objects;
        this.block = block;
        this.row = row;
        listedNames = objects.listObjects(block);
        index = new BlockIndex(block);
        Optional<ObjectName.Index> rowIndexName = Catalog.findIndexName(row);
        try {
            if (rowIndexName.isPresent()) {
                index = objects.readIndex(block, rowIndexName.get());
            }
        } catch (DamagedObjectException damage) {
            indexDamage = damage;
        }
        Set<ObjectName.Pack> rowPacks = index.groupEntriesByPack().keySet();
        boolean lacksRowIndex = indexDamage != null;
        // Any node may delete the other packs without changing the row.
        Predicate<ObjectName.Pack> isUsable =
                pack -> lacksRowIndex || pack.generation() > row.getGeneration() || rowPacks.contains(pack);
        List<BlockIndex> laterIndexes = new ArrayList<>();
        for (ObjectName name : listedNames) {
            if (name instanceof ObjectName.Index later
                    && (later.generation() > row.getGeneration() || (salvagesIndex && lacksRowIndex))) {
                readLaterIndex(later).ifPresent(laterIndexes::add);
            }
        }
        // An index that was never committed may name a pack that a committed one has replaced.
        laterIndexes.forEach(
                later -> index.mergeIndex(later, isUsable.and(listedNames::contains), isOnNodes, row.getGeneration()));
        laterIndexes.forEach(later -> index.mergeIndex(later, isUsable, isOnNodes, row.getGeneration()));
        if (laterIndexes.stream().anyMatch(later -> later.getRecordCount() >= row.getRecordCount())) {
            indexDamage = null;
        }
    }

    private Optional<BlockIndex> readLaterIndex(ObjectName.Index name) throws IOException {
        try {
            return Optional.of(objects.readIndex(block, name));
        } catch (DamagedObjectException damage) {
            // Its upload was interrupted, or has failed the read-back.
            if (!damage.isMissing) {
                LoggerFactory.getLogger(BlockObjects.class)
                        .warn("Ignoring an uncommitted index: {}", damage.getMessage());
            }
            return Optional.empty();
        }
    }

    BlockIndex getIndex() {
        return index;
    }

    Optional<DamagedObjectException> getIndexDamage() {
        return Optional.ofNullable(indexDamage);
    }

    /** Describes the packs that are missing or damaged. */
    List<String> listProblems() {
        return List.copyOf(problems);
    }

    /** Returns a generation above the row's and those of all listed objects. */
    long getNextGeneration() {
        return 1 + listedNames.stream().mapToLong(ObjectName::generation).reduce(row.getGeneration(), Math::max);
    }

    /** Only a commit allows the deletion of objects that are later than the row. */
    boolean needsCommit() {
        return index.isChanged() || indexDamage != null || getNextGeneration() > row.getGeneration() + 1;
    }

    /** Notes the missing packs, and rewrites {@code salvagedPacks} and those of which half is erased. */
    void maintainPacks(long firstNonce, Set<ObjectName.Pack> salvagedPacks) throws Exception {
        long nonce = firstNonce;
        for (Map.Entry<ObjectName.Pack, List<BlockIndex.Entry>> packEntries :
                index.groupEntriesByPack().entrySet()) {
            ObjectName.Pack pack = packEntries.getKey();
            int liveBytes = packEntries.getValue().stream()
                    .mapToInt(entry -> entry.slot().sizeBytes())
                    .sum();
            try {
                if (2L * liveBytes < index.getPackSizeBytes(pack) || salvagedPacks.contains(pack)) {
                    compactPack(pack, packEntries.getValue(), liveBytes, nonce++);
                } else if (pack.generation() < getNextGeneration() && !listedNames.contains(pack)) {
                    objects.readRange(block, pack, 0, 1);
                }
            } catch (DamagedObjectException damage) {
                problems.add(String.valueOf(damage.getMessage()));
            }
        }
    }

    private void compactPack(ObjectName.Pack pack, List<BlockIndex.Entry> entries, int liveBytes, long nonce)
            throws Exception {
        byte[] source = objects.readObject(block, pack);
        RecordCipher cipher = new RecordCipher();
        if ((!ObjectFrame.isIntact(source) || source.length != index.getPackSizeBytes(pack))
                && entries.stream()
                        .anyMatch(entry -> cipher.decryptRecord(
                                        block.getMessageId(entry.getSequence()),
                                        entry.slot(),
                                        source,
                                        entry.slot().offset())
                                .isEmpty())) {
            throw new DamagedObjectException(block, pack, /* isMissing= */ false);
        }
        ObjectName.Pack name = new ObjectName.Pack(getNextGeneration(), nonce);
        PackBuilder builder = new PackBuilder(name, liveBytes);
        List<BlockIndex.Entry> moved = entries.stream()
                .map(entry -> new BlockIndex.Entry(builder.copyRecord(entry.slot(), source), entry.summary()))
                .toList();
        ByteBuffer object = builder.finishPack();
        int sizeBytes = object.remaining();
        objects.putObject(block, name, object).call();
        index.addEntries(moved, sizeBytes);
    }

    /** Uploads the index, reads it back, and returns the row that names it. */
    BlockRow uploadIndex(long nonce) throws Exception {
        ObjectName.Index name = new ObjectName.Index(getNextGeneration(), nonce, index.getSlotCount());
        objects.putObject(block, name, index.encodeIndex(name.generation())).call();
        return row.toBuilder()
                .setGeneration(name.generation())
                .setIndexName(name.toString())
                .setRecordCount(index.getRecordCount())
                .setPackCount(index.groupEntriesByPack().size())
                .build();
    }

    /**
     * Deletes what {@code committed} has superseded, the indexes first. Returns false, and deletes nothing, until the
     * store lists the current index: without the catalog, a listing is the only way to find one.
     */
    boolean deleteSupersededObjects(BlockRow committed) throws IOException {
        Set<ObjectName> superseded = new LinkedHashSet<>(listedNames);
        Catalog.findIndexName(row).ifPresent(superseded::add);
        Optional<ObjectName.Index> currentName = Catalog.findIndexName(committed);
        currentName.ifPresent(superseded::remove);
        superseded.removeAll(index.groupEntriesByPack().keySet());
        superseded.removeIf(name -> name.generation() > committed.getGeneration());
        if (currentName.isEmpty()) {
            return true;
        }
        if (!listedNames.contains(currentName.get())
                && !objects.listObjects(block).contains(currentName.get())) {
            return false;
        }
        if (!problems.isEmpty()) {
            // A pack that this index omits may have the records of a missing one.
            superseded.removeIf(ObjectName.Pack.class::isInstance);
        }
        for (ObjectName name : superseded.stream()
                .sorted(Comparator.comparing(ObjectName.Pack.class::isInstance))
                .toList()) {
            objects.deleteObject(block, name);
        }
        return true;
    }
}
