package io.stageflow.mail.directory;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.proto.UserIndexSummary;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.LineNumberReader;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An immutable, memory-mapped hash table of a user file. It uses no heap per user. Thread-safe once built.
 *
 * <pre>{@code
 * header:  magic and version, source fingerprint, table offset, entry count,
 *          registry epoch, summary offset, CRC32C of the rest of the file (8 bytes each, big-endian)
 * records: length (4), DirectoryEntry
 * summary: length (4), UserIndexSummary
 * table:   linear-probing slots of hash tag (3) and record offset (5); 0 is an empty slot.
 *          A user with an id has a second slot, for its mailbox.
 * }</pre>
 *
 * <p>Version 2 has no summary. Version 1 also lacks the last three header fields.
 */
final class UserIndex implements AutoCloseable {
    private record Slot(long index, @Nullable DirectoryEntry entry) {}

    static final int MAX_ALIAS_MAILBOX_COUNT = 1000;

    /** "SFUSERS" and the format version. */
    private static final long MAGIC = 0x53465553455253_03L;

    private static final long VERSION_2_MAGIC = MAGIC - 1;
    private static final long VERSION_1_MAGIC = MAGIC - 2;
    /** Distinguishes the key of a mailbox from an address. */
    private static final String MAILBOX_KEY_PREFIX = "\0";

    private static final int FINGERPRINT_OFFSET = 8;
    private static final int TABLE_POINTER_OFFSET = 16;
    private static final int ENTRY_COUNT_OFFSET = 24;
    private static final int EPOCH_OFFSET = 32;
    private static final int SUMMARY_POINTER_OFFSET = 40;
    private static final int CHECKSUM_OFFSET = 48;
    private static final int HEADER_SIZE_BYTES = 56;
    private static final int CHECKSUM_CHUNK_SIZE_BYTES = 1 << 16;
    private static final int ENTRIES_PER_PROGRESS_LINE = 5_000_000;
    private static final long OFFSET_MASK = (1L << 40) - 1;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    /** Closed explicitly: a replaced index keeps its disk space for as long as it is mapped. */
    private final Arena arena;

    private final MemorySegment file;
    private final MemorySegment table;
    private final UserIndexSummary summary;

    private UserIndex(Arena arena, MemorySegment file) {
        this.arena = arena;
        this.file = file;
        this.table = file.asSlice(file.get(LONG, TABLE_POINTER_OFFSET));
        if (hasCurrentFormat()) {
            summary = Codec.decodeTrusted(
                    UserIndexSummary::parseFrom, readRecord(file.get(LONG, SUMMARY_POINTER_OFFSET)));
        } else {
            IndexSummarizer summarizer = new IndexSummarizer(List.of(), List.of());
            streamEntries().forEach(entry -> summarizer.addEntry(entry.toBuilder()));
            summary = summarizer.createSummary(false).clearGeneration().build();
        }
    }

    /** Returns null if {@code indexFile} is absent, damaged or of an unknown version. */
    @SuppressWarnings("MustBeClosedChecker") // The index owns the arena.
    static @Nullable UserIndex openIndex(Path indexFile) throws IOException {
        if (!Files.exists(indexFile) || Files.size(indexFile) <= HEADER_SIZE_BYTES) {
            return null;
        }
        try (FileChannel channel = FileChannel.open(indexFile, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            Arena arena = Arena.ofShared();
            MemorySegment file = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena);
            long magic = file.get(LONG, 0);
            if (magic == VERSION_1_MAGIC
                    ? file.byteSize()
                            == computeFileSize(file.get(LONG, TABLE_POINTER_OFFSET), file.get(LONG, ENTRY_COUNT_OFFSET))
                    : (magic == MAGIC || magic == VERSION_2_MAGIC)
                            && file.get(LONG, CHECKSUM_OFFSET) == computeChecksum(file)) {
                return new UserIndex(arena, file);
            }
            arena.close();
            return null;
        }
    }

    /** Compiles {@code userFile} into {@code temporaryFile}. */
    @SuppressWarnings("MustBeClosedChecker") // The index owns the arena.
    static UserIndex buildIndex(
            OpenUserFile userFile, Path temporaryFile, LocalDomains domains, IndexSummarizer summarizer)
            throws IOException {
        Files.deleteIfExists(temporaryFile);
        Arena arena = Arena.ofShared();
        boolean isBuilt = false;
        try (FileChannel channel = FileChannel.open(
                temporaryFile,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            DataOutputStream output = new DataOutputStream(
                    new BufferedOutputStream(Channels.newOutputStream(channel.position(HEADER_SIZE_BYTES)), 1 << 16));
            long entryCount = writeEntries(userFile, domains, summarizer, output);
            output.flush();
            long summaryOffset = channel.position();
            writeRecord(
                    output,
                    summarizer
                            .createSummary(userFile.endsWithLineBreak())
                            .setFileKey(String.valueOf(userFile.attributes().fileKey()))
                            .build()
                            .toByteArray());
            output.flush();
            long tableOffset = channel.position();
            MemorySegment file = channel.map(
                    FileChannel.MapMode.READ_WRITE,
                    0,
                    computeFileSize(tableOffset, entryCount + summarizer.getIdCount()),
                    arena);
            file.asSlice(0, HEADER_SIZE_BYTES)
                    .asByteBuffer()
                    .putLong(MAGIC)
                    .putLong(userFile.computeFingerprint(domains))
                    .putLong(tableOffset)
                    .putLong(entryCount)
                    .putLong(SUMMARY_POINTER_OFFSET, summaryOffset);
            UserIndex index = new UserIndex(arena, file);
            index.streamRecordOffsets().forEach(index::insertRecord);
            index.streamRecordOffsets().mapToObj(index::readEntry).forEach(entry -> index.checkTargets(entry, domains));
            if (domains.listSpellings(domains.getPostmasterAddress()).stream()
                    .allMatch(address -> index.findEntry(address) == null)) {
                throw new IllegalArgumentException(
                        "the postmaster address %s has no entry".formatted(domains.getPostmasterAddress()));
            }
            isBuilt = true;
            return index;
        } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException(userFile.path() + ": " + failure.getMessage(), failure);
        } finally {
            if (!isBuilt) {
                arena.close();
                Files.deleteIfExists(temporaryFile);
            }
        }
    }

    /** Makes the file readable by {@link #openIndex}. {@code epoch} is 0 until the registry has this version. */
    void persistIndex(long epoch) {
        file.set(LONG, EPOCH_OFFSET, epoch);
        file.set(LONG, CHECKSUM_OFFSET, computeChecksum(file));
        file.force();
    }

    @Override
    public void close() {
        arena.close();
    }

    long getFingerprint() {
        return file.get(LONG, FINGERPRINT_OFFSET);
    }

    UserIndexSummary getSummary() {
        return summary;
    }

    boolean hasCurrentFormat() {
        return file.get(LONG, 0) == MAGIC;
    }

    boolean predatesRegistry() {
        return file.get(LONG, 0) == VERSION_1_MAGIC;
    }

    long getEpoch() {
        return predatesRegistry() ? 0 : file.get(LONG, EPOCH_OFFSET);
    }

    Stream<DirectoryEntry> streamEntries() {
        return streamRecordOffsets().mapToObj(this::readEntry);
    }

    Stream<DirectoryEntry> streamUsers() {
        return streamEntries().filter(entry -> entry.getTargetsCount() == 0);
    }

    @Nullable
    DirectoryEntry findUser(String address) {
        DirectoryEntry entry = findEntry(address);
        return entry != null && entry.getTargetsCount() == 0 ? entry : null;
    }

    /** Returns the user whose id names {@code mailbox}. */
    @Nullable
    DirectoryEntry findIdOwner(String mailbox) {
        return findKey(MAILBOX_KEY_PREFIX + mailbox);
    }

    long getEntryCount() {
        return file.get(LONG, ENTRY_COUNT_OFFSET);
    }

    long getSizeBytes() {
        return file.byteSize();
    }

    @Nullable
    DirectoryEntry findEntry(String address) {
        return address.startsWith(MAILBOX_KEY_PREFIX) ? null : findKey(address);
    }

    private @Nullable DirectoryEntry findKey(String key) {
        return findSlot(key, MurmurHash2.hash64(key)).entry();
    }

    /** Returns the users of the first of {@code addresses} that has an entry. */
    List<DirectoryEntry> expandFirstAddress(List<String> addresses) {
        for (String address : addresses) {
            List<DirectoryEntry> users = expandAddress(address);
            if (!users.isEmpty()) {
                return users;
            }
        }
        return List.of();
    }

    /**
     * Expands aliases transitively. Each address is visited once, so cycles end. A target without an entry is in
     * another domain, and becomes a user whose mailbox forwards.
     */
    private List<DirectoryEntry> expandAddress(String address) {
        List<DirectoryEntry> users = new ArrayList<>();
        Set<String> visited = new HashSet<>();
        for (Deque<String> pending = new ArrayDeque<>(List.of(address)); !pending.isEmpty(); pending.remove()) {
            if (!visited.add(pending.element())) {
                continue;
            }
            DirectoryEntry entry = findEntry(pending.element());
            if (entry != null && entry.getTargetsCount() == 0) {
                users.add(entry);
            } else if (entry != null) {
                pending.addAll(entry.getTargetsList());
            } else if (visited.size() > 1) {
                users.add(DirectoryEntry.newBuilder()
                        .setAddress(pending.element())
                        .setIdMailbox(Filters.createForwardKey(pending.element()))
                        .build());
            }
        }
        return users;
    }

    private static long computeChecksum(MemorySegment file) {
        CRC32C checksum = new CRC32C();
        checksum.update(file.asSlice(0, CHECKSUM_OFFSET).toArray(ValueLayout.JAVA_BYTE));
        for (long offset = HEADER_SIZE_BYTES; offset < file.byteSize(); offset += CHECKSUM_CHUNK_SIZE_BYTES) {
            checksum.update(file.asSlice(offset, Math.min(CHECKSUM_CHUNK_SIZE_BYTES, file.byteSize() - offset))
                    .toArray(ValueLayout.JAVA_BYTE));
        }
        return checksum.getValue();
    }

    private static long computeFileSize(long tableOffset, long keyCount) {
        return tableOffset + Long.BYTES * (keyCount * 3 / 2 + 1);
    }

    private static void writeRecord(DataOutputStream output, byte[] record) throws IOException {
        output.writeInt(record.length);
        output.write(record);
    }

    private static long writeEntries(
            OpenUserFile userFile, LocalDomains domains, IndexSummarizer summarizer, DataOutputStream output)
            throws IOException {
        LineNumberReader reader = new LineNumberReader(userFile.createReader());
        long entryCount = 0;
        try {
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                DirectoryEntry.Builder entry = UserFileParser.parseLine(line, domains);
                if (entry != null) {
                    summarizer.addEntry(entry);
                    writeRecord(
                            output,
                            entry.setLineNumber(reader.getLineNumber()).build().toByteArray());
                    if (++entryCount % ENTRIES_PER_PROGRESS_LINE == 0) {
                        LoggerFactory.getLogger(UserIndex.class)
                                .info("Indexing userFile={}: entryCount={}", userFile.path(), entryCount);
                    }
                }
            }
        } catch (CharacterCodingException failure) {
            throw new IllegalArgumentException("the file is not encoded in UTF-8", failure);
        } catch (IllegalArgumentException failure) {
            throw new IllegalArgumentException(
                    "line %d: %s".formatted(reader.getLineNumber(), failure.getMessage()), failure);
        }
        return entryCount;
    }

    private LongStream streamRecordOffsets() {
        return LongStream.iterate(
                        predatesRegistry() ? EPOCH_OFFSET : HEADER_SIZE_BYTES,
                        offset -> offset + Integer.BYTES + file.get(INT, offset))
                .limit(getEntryCount());
    }

    private void insertRecord(long offset) {
        DirectoryEntry entry = readEntry(offset);
        insertKey(entry.getAddress(), offset, "is already defined in line ");
        if (!entry.getIdMailbox().isEmpty()) {
            insertKey(MAILBOX_KEY_PREFIX + entry.getIdMailbox(), offset, "has the same id as line ");
        }
    }

    private void insertKey(String key, long offset, String duplicateProblem) {
        long hash = MurmurHash2.hash64(key);
        Slot slot = findSlot(key, hash);
        if (slot.entry() != null) {
            throw createError(readEntry(offset), duplicateProblem + slot.entry().getLineNumber());
        }
        table.setAtIndex(LONG, slot.index(), (hash & ~OFFSET_MASK) | offset);
    }

    private void checkTargets(DirectoryEntry entry, LocalDomains domains) {
        for (String target : entry.getTargetsList()) {
            if (findEntry(target) == null && domains.containsAddress(target)) {
                throw createError(entry, "has the target %s, which has no entry".formatted(target));
            }
        }
        int mailboxCount = entry.getTargetsCount() == 0
                ? 1
                : expandAddress(entry.getAddress()).size();
        if (mailboxCount == 0 || mailboxCount > MAX_ALIAS_MAILBOX_COUNT) {
            throw createError(
                    entry,
                    "expands to %d mailboxes; expected 1 to %d".formatted(mailboxCount, MAX_ALIAS_MAILBOX_COUNT));
        }
    }

    private static IllegalArgumentException createError(DirectoryEntry entry, String problem) {
        return new IllegalArgumentException(
                "line %d: %s %s".formatted(entry.getLineNumber(), entry.getAddress(), problem));
    }

    /** Returns the slot of {@code key}, or the empty slot where it belongs. */
    private Slot findSlot(String key, long hash) {
        long slotCount = table.byteSize() / Long.BYTES;
        for (long index = (hash & OFFSET_MASK) % slotCount; ; index = (index + 1) % slotCount) {
            long slot = table.getAtIndex(LONG, index);
            if (slot == 0) {
                return new Slot(index, null);
            }
            if (((slot ^ hash) & ~OFFSET_MASK) == 0) {
                DirectoryEntry entry = readEntry(slot & OFFSET_MASK);
                if (hasKey(entry, key)) {
                    return new Slot(index, entry);
                }
            }
        }
    }

    private static boolean hasKey(DirectoryEntry entry, String key) {
        return key.equals(entry.getAddress()) || key.equals(MAILBOX_KEY_PREFIX + entry.getIdMailbox());
    }

    private DirectoryEntry readEntry(long offset) {
        try {
            return DirectoryEntry.parseFrom(readRecord(offset));
        } catch (InvalidProtocolBufferException failure) {
            throw new UncheckedIOException("the user index is corrupt at offset=" + offset, failure);
        }
    }

    private byte[] readRecord(long offset) {
        return file.asSlice(offset + Integer.BYTES, file.get(INT, offset)).toArray(ValueLayout.JAVA_BYTE);
    }
}
