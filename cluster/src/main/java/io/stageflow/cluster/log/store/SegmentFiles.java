package io.stageflow.cluster.log.store;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.DamagedFiles;
import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.SegmentEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of a node. Every method blocks. One thread writes; any thread reads.
 *
 * <p>A position holds a segment id in its high 32 bits and an offset in its low 32 bits. A process never appends to a
 * segment of an earlier process or after a failed write, so a torn entry is always the last of its segment.
 */
final class SegmentFiles {
    /** An entry with the records of its batch. */
    record Entry(SegmentEntry header, List<byte[]> records) {
        int sumRecordBytes() {
            int sizeBytes = 0;
            for (byte[] record : records) {
                sizeBytes += record.length;
            }
            return sizeBytes;
        }
    }

    /** Receives an entry and the position of its first record. */
    interface EntryVisitor {
        void visitEntry(SegmentEntry header, long position) throws IOException;
    }

    static final String DIRECTORY = "log";
    private static final int MAGIC = 0x53464C47;
    private static final int FORMAT_VERSION = 3;

    /** This version only lacks records with decoded base64. */
    private static final int MIN_FORMAT_VERSION = 2;

    static final int PREFIX_SIZE_BYTES = 12;
    private static final int MAX_HEADER_SIZE_BYTES = 16 << 20;
    static final int SEGMENT_SIZE_BYTES = 128 << 20;

    /** Only this many bytes at the end of a segment can have been written without a successful sync. */
    private static final int MAX_UNSYNCED_BYTES = 4 << 20;

    private final Disk disk;
    private final BooleanSupplier bypassesCache;

    /** By segment id: the size at the start of the process, or after the last write or detected truncation. */
    private final NavigableMap<Long, Long> knownSizes = new ConcurrentSkipListMap<>();

    /** The segments in which this process has found damage. */
    private final Set<Long> damagedSegmentIds = ConcurrentHashMap.newKeySet();

    private final Set<Long> sampledSegmentIds = ConcurrentHashMap.newKeySet();

    /** The highest segment that was truncated or deleted while this process ran. Nothing more is appended to it. */
    private final AtomicLong truncatedSegmentId = new AtomicLong();

    private final Runnable damageListener;

    private @Nullable DiskFile activeFile;
    private long activeSegmentId;
    private int activeOffset;

    /** {@code damageListener} runs on the thread that finds a segment damaged, or shorter than before. */
    SegmentFiles(Disk disk, BooleanSupplier bypassesCache, Runnable damageListener) {
        this.bypassesCache = bypassesCache;
        this.damageListener = damageListener;
        this.disk = disk;
    }

    /**
     * Visits the entries from {@code startPosition} on, after making them durable. {@code gapListener} gets each
     * segment's failed reads before the next segment is visited.
     */
    void replayEntries(
            long startPosition,
            BiConsumer<Long, List<MonitoredFile.FailedRead>> gapListener,
            Predicate<BatchHeader> isIndexed,
            EntryVisitor visitor)
            throws IOException {
        activeSegmentId = startPosition >>> 32;
        for (long segmentId : listSegmentIds()) {
            knownSizes.put(segmentId, readSizeBytes(segmentId));
            if (segmentId >= startPosition >>> 32) {
                activeSegmentId = segmentId;
                try (DiskFile file = openSegment(segmentId << 32)) {
                    rewriteTail(file);
                    disk.syncDirectory(DIRECTORY);
                }
                List<MonitoredFile.FailedRead> failedReads =
                        replaySegment(Math.max(startPosition, segmentId << 32 | PREFIX_SIZE_BYTES), isIndexed, visitor);
                if (!failedReads.isEmpty()) {
                    gapListener.accept(segmentId, failedReads);
                }
            }
        }
    }

    /** Visits the entries of one segment from {@code startPosition} on, and returns the reads that failed. */
    List<MonitoredFile.FailedRead> replaySegment(
            long startPosition, Predicate<BatchHeader> isIndexed, EntryVisitor visitor) throws IOException {
        try (MonitoredFile file = new MonitoredFile(openSegment(startPosition))) {
            replayFile(file, startPosition, isIndexed, visitor);
            return file.listFailedReads();
        }
    }

    /**
     * Makes what the page cache returns durable. A sync alone does not: after a failed one, Linux keeps the unwritten
     * pages and marks them clean.
     */
    private static void rewriteTail(DiskFile file) throws IOException {
        long sizeBytes = file.getSizeBytes();
        int tailSizeBytes = (int) Math.min(sizeBytes, MAX_UNSYNCED_BYTES);
        DamagedFiles.rewriteRange(file, sizeBytes - tailSizeBytes, tailSizeBytes);
        file.sync();
    }

    /** Writes and syncs {@code entries}, and returns the position after them. {@code visitor} runs before the sync. */
    long appendEntries(List<Entry> entries, EntryVisitor visitor) throws IOException {
        // A write behind a truncation would restore the size and hide the gap.
        if (activeFile != null) {
            checkSize(activeSegmentId, activeOffset, activeFile.getSizeBytes());
        }
        if (truncatedSegmentId.get() == activeSegmentId) {
            closeSegment(activeSegmentId);
        }
        DiskFile file = activeFile;
        activeFile = null;
        ArrayDeque<ByteBuffer> parts = new ArrayDeque<>();
        int sizeBytes = 0;
        if (file == null) {
            activeOffset = 0;
            file = disk.openAppendFile(formatPath(++activeSegmentId), bypassesCache);
            parts.add(createPrefix(MAGIC, FORMAT_VERSION, ~FORMAT_VERSION));
            sizeBytes = PREFIX_SIZE_BYTES;
        }
        try {
            long startPosition = activeSegmentId << 32 | activeOffset;
            for (int index = 0; index < entries.size(); index++) {
                Entry entry = entries.get(index);
                byte[] header = entry.header().toBuilder()
                        .setFollowsSync(index == 0)
                        .build()
                        .toByteArray();
                int payloadSize = entry.sumRecordBytes();
                int checksum = computeChecksum(startPosition + sizeBytes, payloadSize, header);
                parts.add(createPrefix(header.length, payloadSize, checksum));
                parts.add(ByteBuffer.wrap(header));
                for (byte[] record : entry.records()) {
                    parts.add(ByteBuffer.wrap(record));
                }
                sizeBytes += PREFIX_SIZE_BYTES + header.length;
                visitor.visitEntry(entry.header(), startPosition + sizeBytes);
                sizeBytes += payloadSize;
            }
            writeDurably(file, activeOffset, parts);
            if (activeOffset == 0) {
                disk.syncDirectory(DIRECTORY);
            }
            activeOffset += sizeBytes;
            knownSizes.put(activeSegmentId, (long) activeOffset);
            activeFile = activeOffset < SEGMENT_SIZE_BYTES ? file : null;
            return startPosition + sizeBytes;
        } finally {
            if (activeFile == null) {
                file.close();
            }
            if (activeOffset == 0) {
                deleteUnusedSegment();
            }
        }
    }

    /** The first write to the active segment has failed. If the deletion fails too, erasure must find it. */
    private void deleteUnusedSegment() {
        try {
            disk.deleteFile(formatPath(activeSegmentId));
        } catch (IOException _) {
            knownSizes.put(activeSegmentId, 0L);
        }
    }

    DiskFile openSegment(long position) throws IOException {
        return disk.openFile(formatPath(position >>> 32));
    }

    Set<Long> copyKnownSegmentIds() {
        return new TreeSet<>(knownSizes.keySet());
    }

    /** Finds the segments that were deleted or truncated while this process ran. Reads no content. */
    void verifySizes() throws IOException {
        for (Map.Entry<Long, Long> segment : knownSizes.entrySet()) {
            checkSize(segment.getKey(), segment.getValue(), readSizeBytes(segment.getKey()));
        }
    }

    /**
     * Whether the bytes of {@code batch} exist. Reads them if their segment is known to be damaged, and otherwise one
     * batch per segment, which finds a file with other content.
     */
    boolean isBatchStored(IndexedBatch batch) {
        if (isWithinSegment(batch) && sampledSegmentIds.add(batch.getPosition() >>> 32) && !isBatchIntact(batch)) {
            reportCorruptBatch(batch);
        }
        return isWithinSegment(batch)
                && (!damagedSegmentIds.contains(batch.getPosition() >>> 32) || isBatchIntact(batch));
    }

    /** Records a checksum failure. Unless a known truncation explains it, the rest of the segment is in doubt too. */
    void reportCorruptBatch(IndexedBatch batch) {
        if (isWithinSegment(batch) && damagedSegmentIds.add(batch.getPosition() >>> 32)) {
            damageListener.run();
        }
    }

    /** Makes repair read all batches of the segment. */
    void markDamaged(long segmentId) {
        damagedSegmentIds.add(segmentId);
    }

    Set<Long> getDamagedSegmentIds() {
        return Collections.unmodifiableSet(damagedSegmentIds);
    }

    /** Returns the size without a failed write at the end, or 0 for a missing segment. */
    long getKnownSizeBytes(long segmentId) {
        return knownSizes.getOrDefault(segmentId, 0L);
    }

    boolean isEmpty(long segmentId) {
        return knownSizes.getOrDefault(segmentId, -1L) == 0;
    }

    long sumKnownSizeBytes() {
        long totalBytes = 0;
        for (long sizeBytes : knownSizes.values()) {
            totalBytes += sizeBytes;
        }
        return totalBytes;
    }

    private boolean isWithinSegment(IndexedBatch batch) {
        return SegmentUsage.computeEndOffset(batch) <= getKnownSizeBytes(batch.getPosition() >>> 32);
    }

    private void checkSize(long segmentId, long expectedBytes, long actualBytes) {
        if (actualBytes < expectedBytes) {
            damagedSegmentIds.add(segmentId);
            truncatedSegmentId.accumulateAndGet(segmentId, Math::max);
            knownSizes.replace(segmentId, expectedBytes, actualBytes);
            damageListener.run();
        }
    }

    /** Returns 0 for a missing segment. */
    long readSizeBytes(long segmentId) throws IOException {
        return disk.getFileSizeBytes(formatPath(segmentId));
    }

    /** Ensures that nothing more is appended to the segment. For the write thread. */
    void closeSegment(long segmentId) throws IOException {
        DiskFile file = activeFile;
        if (file != null && segmentId == activeSegmentId) {
            activeFile = null;
            file.close();
        }
    }

    /** Deletes a closed segment and returns its size in bytes. Only compaction calls this. */
    long deleteSegment(long segmentId) throws IOException {
        long sizeBytes = readSizeBytes(segmentId);
        disk.deleteFile(formatPath(segmentId));
        knownSizes.remove(segmentId);
        damagedSegmentIds.remove(segmentId);
        sampledSegmentIds.remove(segmentId);
        return sizeBytes;
    }

    private List<Long> listSegmentIds() throws IOException {
        return disk.listFiles(DIRECTORY).stream()
                .filter(name -> name.matches("[0-9a-f]{8}\\.segment"))
                .map(name -> Long.parseLong(name.substring(0, 8), 16))
                .toList();
    }

    static String formatPath(long segmentId) {
        return DIRECTORY + "/" + HexFormat.of().toHexDigits((int) segmentId) + ".segment";
    }

    /**
     * Reads {@code sizeBytes} at {@code position}; no checksum accepts those that are unreadable or beyond the end of
     * the file.
     */
    static byte[] readBytes(DiskFile file, long position, int sizeBytes) throws IOException {
        return DamagedFiles.readBytes(file, position & 0xFFFFFFFFL, sizeBytes).array();
    }

    /**
     * Visits every entry with an intact header in the part that is known to have been synced. After that part, it only
     * salvages the batches that have an invalid record or follow an invalid header. Catch-up and repair restore what is
     * missing.
     */
    private void replayFile(DiskFile file, long startPosition, Predicate<BatchHeader> isIndexed, EntryVisitor visitor)
            throws IOException {
        ByteBuffer fileHeader = ByteBuffer.wrap(readBytes(file, 0, PREFIX_SIZE_BYTES));
        int version = fileHeader.getInt(4);
        if ((version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) && version == ~fileHeader.getInt(8)) {
            throw new IllegalStateException(
                    "segmentId=%d has the unsupported formatVersion=%d".formatted(startPosition >>> 32, version));
        }
        long syncedPosition = EntrySearch.findSyncedPosition(file, startPosition);
        EntryVisitor salvager =
                (entry, position) -> salvageRecords(file, entry.getBatch(), position, isIndexed, visitor);
        long endPosition = EntrySearch.visitIntactEntries(file, startPosition, syncedPosition, (entry, position) -> {
            if (entry.hasBatch() && !isBatchIntact(file, position, entry.getBatch())) {
                if (position >= syncedPosition) {
                    salvager.visitEntry(entry, position);
                    return;
                }
                markDamaged(position >>> 32);
            }
            visitor.visitEntry(entry, position);
        });
        if (file.getSizeBytes() - (endPosition & 0xFFFFFFFFL) <= MAX_UNSYNCED_BYTES) {
            EntrySearch.visitIntactEntries(file, endPosition, Long.MAX_VALUE, salvager);
        }
    }

    /**
     * Visits each intact record of {@code batch} as a copy, which is a batch of its own. If the batch is torn, indexing
     * it whole would make a takeover deliver past a record that was never stored (I9). If it is damaged, its records
     * may have been acknowledged.
     */
    private static void salvageRecords(
            DiskFile file, BatchHeader batch, long position, Predicate<BatchHeader> isIndexed, EntryVisitor visitor)
            throws IOException {
        if (batch.getRecordSizesCount() == 0 || isIndexed.test(batch)) {
            return;
        }
        long recordPosition = position;
        for (int index = 0; index < batch.getRecordSizesCount(); index++) {
            BatchHeader copy = createCopyHeader(batch, index);
            if (!Releases.isDead(batch, index) && !isIndexed.test(copy) && isBatchIntact(file, recordPosition, copy)) {
                visitor.visitEntry(SegmentEntry.newBuilder().setBatch(copy).build(), recordPosition);
            }
            recordPosition += batch.getRecordSizes(index);
        }
    }

    private static BatchHeader createCopyHeader(BatchHeader batch, int index) {
        BatchHeader.Builder copy = BatchHeader.newBuilder()
                .setFirstLocation(RecordLocation.getFirst(batch)
                        .addToSequence(index)
                        .toCopy()
                        .toByteString())
                .addRecordSizes(batch.getRecordSizes(index))
                .addPredecessorDistances(batch.getPredecessorDistances(index));
        if (BitSet.valueOf(batch.getDurablePredecessors().toByteArray()).get(index)) {
            copy.setDurablePredecessors(ByteString.copyFrom(new byte[] {1}));
        }
        if (batch.containsReleases(index)) {
            copy.putReleases(0, Releases.getReleases(batch, index));
        }
        return copy.build();
    }

    /** Reads the headers of at most {@code maxCount} entries. Returns the position after the last valid one. */
    static long visitEntries(DiskFile file, long startPosition, int maxCount, EntryVisitor visitor) throws IOException {
        long position = startPosition;
        for (int entryCount = 0; entryCount < maxCount; entryCount++) {
            ByteBuffer prefix = ByteBuffer.wrap(readBytes(file, position, PREFIX_SIZE_BYTES));
            int headerSize = prefix.getInt();
            int payloadSize = prefix.getInt();
            if (headerSize <= 0 || headerSize > MAX_HEADER_SIZE_BYTES) {
                break;
            }
            byte[] header = readBytes(file, position + PREFIX_SIZE_BYTES, headerSize);
            if (prefix.getInt() != computeChecksum(position, payloadSize, header)) {
                break;
            }
            position += PREFIX_SIZE_BYTES + headerSize;
            visitor.visitEntry(SegmentEntry.parseFrom(header), position);
            position += payloadSize;
        }
        return position;
    }

    /** Opens the file anew, to notice a deleted one. A batch whose file cannot be opened is not intact. */
    boolean isBatchIntact(IndexedBatch batch) {
        try (DiskFile file = openSegment(batch.getPosition())) {
            return isBatchIntact(file, batch.getPosition(), batch.getHeader());
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isBatchIntact(DiskFile file, long position, BatchHeader batch) throws IOException {
        RecordLocation first = RecordLocation.getFirst(batch);
        long recordPosition = position;
        for (int index = 0; index < batch.getRecordSizesCount(); index++) {
            if (!Releases.isDead(batch, index)
                    && !RecordCodec.isIntact(
                            first.addToSequence(index).messageId(),
                            readBytes(file, recordPosition, batch.getRecordSizes(index)))) {
                return false;
            }
            recordPosition += batch.getRecordSizes(index);
        }
        return true;
    }

    private static ByteBuffer createPrefix(int first, int second, int third) {
        return ByteBuffer.allocate(PREFIX_SIZE_BYTES)
                .putInt(first)
                .putInt(second)
                .putInt(third)
                .flip();
    }

    /**
     * Writes {@code parts} from {@code startOffset}, with a sync after each {@link #MAX_UNSYNCED_BYTES} and at the end.
     */
    private static void writeDurably(DiskFile file, long startOffset, ArrayDeque<ByteBuffer> parts) throws IOException {
        for (long offset = startOffset; !parts.isEmpty(); offset += MAX_UNSYNCED_BYTES) {
            List<ByteBuffer> sources = new ArrayList<>(parts.size());
            for (int freeBytes = MAX_UNSYNCED_BYTES;
                    freeBytes > 0 && !parts.isEmpty();
                    freeBytes -= sources.getLast().remaining()) {
                ByteBuffer part = parts.remove();
                if (part.remaining() > freeBytes) {
                    parts.addFirst(part.slice(freeBytes, part.remaining() - freeBytes));
                    part.limit(freeBytes);
                }
                sources.add(part);
            }
            file.write(offset, sources);
            file.sync();
        }
    }

    private static int computeChecksum(long position, int payloadSize, byte[] header) {
        CRC32C checksum = new CRC32C();
        checksum.update(
                ByteBuffer.allocate(12).putLong(position).putInt(payloadSize).array());
        checksum.update(header);
        return (int) checksum.getValue();
    }
}
