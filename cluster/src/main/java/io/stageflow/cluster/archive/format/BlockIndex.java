package io.stageflow.cluster.archive.format;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.archive.proto.BlockRelease;
import io.stageflow.cluster.archive.proto.IndexTrailer;
import io.stageflow.cluster.archive.proto.RecordSummary;
import io.stageflow.cluster.archive.proto.ReleaseStep;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The decoded index of one block, and its changes. Used by one thread at a time. */
public final class BlockIndex {
    /** A stored record. */
    public record Entry(Slot.Stored slot, RecordSummary summary) {
        public long getSequence() {
            return summary.getSequence();
        }
    }

    private final BlockId block;
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();
    private final BitSet erasedSlots = new BitSet();
    private final Map<ObjectName.Pack, Integer> packSizes = new HashMap<>();
    private final List<ByteString> releasedChunks = new ArrayList<>();
    private boolean isChanged;

    public BlockIndex(BlockId block) {
        this.block = block;
    }

    public static BlockIndex decodeIndex(BlockId block, ObjectName.Index name, byte[] object) throws IOException {
        int trailerOffset = Slot.getOffset(name.slotCount());
        if (!ObjectFrame.isIntact(object) || trailerOffset > object.length - Integer.BYTES) {
            throw new DamagedObjectException(block, name, /* isMissing= */ false);
        }
        List<Slot> slots = new ArrayList<>();
        for (int slotIndex = 0; slotIndex < name.slotCount(); slotIndex++) {
            slots.add(Slot.decodeSlot(
                            block.getMessageId(block.getStartSequence() + slotIndex), object, Slot.getOffset(slotIndex))
                    .orElseThrow(() -> new DamagedObjectException(block, name, /* isMissing= */ false)));
        }
        IndexTrailer trailer =
                IndexTrailer.parser().parseFrom(object, trailerOffset, object.length - Integer.BYTES - trailerOffset);
        BlockIndex index = new BlockIndex(block);
        for (RecordSummary summary : trailer.getRecordsList()) {
            index.entries.put(
                    summary.getSequence(),
                    new Entry((Slot.Stored) slots.get(index.getSlotIndex(summary.getSequence())), summary));
        }
        IntStream.range(0, slots.size())
                .filter(slotIndex -> slots.get(slotIndex) == Slot.Empty.ERASED)
                .forEach(index.erasedSlots::set);
        trailer.getPacksList()
                .forEach(pack -> index.packSizes.put(
                        new ObjectName.Pack(pack.getGeneration(), pack.getNonce()), pack.getSizeBytes()));
        return index;
    }

    public ByteBuffer encodeIndex(long generation) {
        IndexTrailer.Builder builder = IndexTrailer.newBuilder();
        entries.values().forEach(entry -> builder.addRecords(addReleaseStep(entry.summary(), generation)));
        groupEntriesByPack()
                .keySet()
                .forEach(pack -> builder.addPacksBuilder()
                        .setGeneration(pack.generation())
                        .setNonce(pack.nonce())
                        .setSizeBytes(getPackSizeBytes(pack)));
        byte[] trailer = builder.build().toByteArray();
        int slotCount = getSlotCount();
        ByteBuffer object = ObjectFrame.startObject(slotCount * Slot.SIZE_BYTES + trailer.length);
        for (long sequence = block.getStartSequence(); getSlotIndex(sequence) < slotCount; sequence++) {
            getSlot(sequence).encodeTo(block.getMessageId(sequence), object);
        }
        return ObjectFrame.finishObject(object.put(trailer));
    }

    /** Notes {@code generation} for the releases that no step has yet. */
    private static RecordSummary addReleaseStep(RecordSummary summary, long generation) {
        RecordReleases releases = summary.getReleases();
        RecordReleases earlier = mergeSteps(summary.getReleaseStepsList());
        if (releases.equals(earlier)) {
            return summary;
        }
        return summary.toBuilder()
                .addReleaseSteps(ReleaseStep.newBuilder()
                        .setGeneration(generation)
                        .setReleases(RecordReleases.newBuilder()
                                .addAllKeys(listAdded(earlier.getKeysList(), releases.getKeysList()))
                                .addAllShares(listAdded(earlier.getSharesList(), releases.getSharesList()))))
                .build();
    }

    private static <T> List<T> listAdded(List<T> earlier, List<T> current) {
        return current.stream()
                .filter(Predicate.not(Set.copyOf(earlier)::contains))
                .toList();
    }

    private static RecordSummary removeReleasesAfter(RecordSummary summary, long generation) {
        List<ReleaseStep> steps = summary.getReleaseStepsList().stream()
                .filter(step -> step.getGeneration() <= generation)
                .toList();
        return summary.toBuilder()
                .clearReleaseSteps()
                .addAllReleaseSteps(steps)
                .setReleases(mergeSteps(steps))
                .build();
    }

    private static RecordReleases mergeSteps(List<ReleaseStep> steps) {
        return steps.isEmpty()
                ? RecordReleases.getDefaultInstance()
                : Releases.mergeReleases(
                        steps.stream().map(ReleaseStep::getReleases).toList());
    }

    public int getSlotCount() {
        return Math.max(erasedSlots.length(), entries.isEmpty() ? 0 : getSlotIndex(entries.lastKey()) + 1);
    }

    /** Counts the stored and the erased records. */
    public int getRecordCount() {
        return entries.size() + erasedSlots.cardinality();
    }

    public Slot getSlot(long sequence) {
        Entry entry = entries.get(sequence);
        return entry != null
                ? entry.slot()
                : erasedSlots.get(getSlotIndex(sequence)) ? Slot.Empty.ERASED : Slot.Empty.NOT_ARCHIVED;
    }

    public Optional<Entry> findEntry(long sequence) {
        return Optional.ofNullable(entries.get(sequence));
    }

    /** Returns the packs that have a stored record, in the order of their first sequences. */
    public Map<ObjectName.Pack, List<Entry>> groupEntriesByPack() {
        return entries.values().stream()
                .collect(Collectors.groupingBy(entry -> entry.slot().pack(), LinkedHashMap::new, Collectors.toList()));
    }

    public int getPackSizeBytes(ObjectName.Pack pack) {
        return Objects.requireNonNull(packSizes.get(pack));
    }

    public boolean isChanged() {
        return isChanged;
    }

    /** Returns the chunk references of the records that were erased since this index was decoded. */
    public List<ByteString> listReleasedChunks() {
        return List.copyOf(releasedChunks);
    }

    /** Adds records of one pack, or moves them there. Erased ones stay erased, and earlier releases stay. */
    public void addEntries(List<Entry> added, int packSizeBytes) {
        for (Entry entry : added) {
            if (getSlot(entry.getSequence()) != Slot.Empty.ERASED) {
                packSizes.put(entry.slot().pack(), packSizeBytes);
                Entry previous = entries.put(entry.getSequence(), entry);
                isChanged = true;
                addReleases(
                        entry.getSequence(),
                        (previous == null ? entry : previous).summary().getReleases());
            }
        }
    }

    /** Erases the record once all its keys have released it. A record that is not stored ignores single keys. */
    public void addReleases(long sequence, RecordReleases releases) {
        Entry entry = entries.get(sequence);
        if (entry == null) {
            if (releases.getIsReleased() && getSlot(sequence) != Slot.Empty.ERASED) {
                eraseRecord(sequence);
                releasedChunks.addAll(releases.getPendingChunksList());
            }
            return;
        }
        RecordSummary summary = entry.summary();
        RecordReleases merged = Releases.mergeReleases(summary.getReleases(), releases);
        if (merged.getIsReleased()
                || (merged.getKeysCount() > 0
                        && Set.copyOf(merged.getKeysList()).containsAll(summary.getKeysList()))) {
            eraseRecord(sequence);
        } else if (!merged.equals(summary.getReleases())) {
            entries.put(
                    sequence,
                    new Entry(
                            entry.slot(),
                            summary.toBuilder().setReleases(merged).build()));
            isChanged = true;
        }
    }

    /** Applies the encoded {@link BlockRelease}s of the block's row. */
    public void addRowReleases(List<ByteString> releases) throws IOException {
        for (ByteString encoded : releases) {
            BlockRelease release = BlockRelease.parseFrom(encoded);
            addReleases(release.getSequence(), release.getReleases());
        }
    }

    public void eraseRecord(long sequence) {
        isChanged |= getSlot(sequence) != Slot.Empty.ERASED;
        erasedSlots.set(getSlotIndex(sequence));
        Entry entry = entries.remove(sequence);
        if (entry != null) {
            releasedChunks.addAll(entry.summary().getChunkReferencesList());
        }
    }

    /** Forgets a stored record without erasing it. */
    public void removeRecord(long sequence) {
        isChanged |= entries.remove(sequence) != null;
    }

    /**
     * Adds the missing records of {@code other} whose pack {@code isUsable}, and its erasures. It leaves those out for
     * the records that {@code isOnNodes}: after a restore of old disks, keys refer to them again. A restore also undoes
     * the releases after {@code rowGeneration}. Those that it has not undone are still in the row or on the nodes.
     */
    public void mergeIndex(
            BlockIndex other, Predicate<ObjectName.Pack> isUsable, LongPredicate isOnNodes, long rowGeneration) {
        other.erasedSlots.stream()
                .mapToLong(slotIndex -> block.getStartSequence() + slotIndex)
                .filter(isOnNodes.negate())
                .forEach(this::eraseRecord);
        other.entries.forEach((sequence, entry) -> {
            RecordSummary summary = removeReleasesAfter(entry.summary(), isOnNodes.test(sequence) ? 0 : rowGeneration);
            if (entries.containsKey(sequence)) {
                addReleases(sequence, summary.getReleases());
            } else if (isUsable.test(entry.slot().pack())) {
                addEntries(
                        List.of(new Entry(entry.slot(), summary)),
                        other.getPackSizeBytes(entry.slot().pack()));
            }
        });
    }

    /** Returns the stored records in sequence order. */
    public Collection<Entry> listEntries() {
        return Collections.unmodifiableCollection(entries.values());
    }

    public SequenceSet listErasedSequences() {
        SequenceSet sequences = new SequenceSet();
        erasedSlots.stream().forEach(slotIndex -> sequences.add(block.getStartSequence() + slotIndex));
        return sequences;
    }

    /** Returns the stored and the erased sequences. */
    public SequenceSet listSequences() {
        SequenceSet sequences = new SequenceSet();
        entries.keySet().forEach(sequences::add);
        sequences.addAll(listErasedSequences());
        return sequences;
    }

    private int getSlotIndex(long sequence) {
        return Math.toIntExact(sequence - block.getStartSequence());
    }
}
