package io.stageflow.cluster.raft.wal;

import com.google.protobuf.CodedOutputStream;
import io.stageflow.cluster.io.DamagedFiles;
import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.WalRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the write-ahead log. Every method blocks. One thread writes; another may read and delete.
 *
 * <p>A position holds the segment id in its high 32 bits and the byte offset in its low 32 bits.
 */
final class WalSegments {
    static final int SEGMENT_HEADER_SIZE_BYTES = 12;
    private static final int RECORD_HEADER_SIZE_BYTES = 8;
    private static final int MAX_RECORD_SIZE_BYTES = RaftGroups.MAX_OPERATION_SIZE_BYTES + 1024;

    /**
     * A segment beyond this size grows in steps of this size, padded with zeros. A sync within the padding allocates no
     * block and changes no file size, so it writes no metadata. The segments of a quiet node stay below it.
     */
    private static final int GROWTH_STEP_BYTES = 256 << 10;

    /**
     * The padding is written one page at a time. For one large write, Linux allocates one large folio, and then charges
     * all of it to the process's {@code write_bytes} and dirty limit at every append.
     */
    private static final int PAGE_SIZE_BYTES = 4096;

    private static final int MAGIC = 0x53465257;
    private static final int FORMAT_VERSION = 3;
    /** Its records lack checksums of the state, and its terms start without an operation. */
    private static final int OLDEST_FORMAT_VERSION = 2;

    static final String DIRECTORY = "raft";
    private static final String SUFFIX = ".wal";
    private static final Logger LOGGER = LoggerFactory.getLogger(WalSegments.class);

    interface RecordVisitor {
        void visitRecord(WalRecord record, long position);
    }

    private final Disk disk;
    private @Nullable DiskFile currentFile;
    private int currentSegmentId;
    private int currentSizeBytes;

    WalSegments(Disk disk) {
        this.disk = disk;
    }

    static long getFirstPosition(int segmentId) {
        return ((long) segmentId << 32) + SEGMENT_HEADER_SIZE_BYTES;
    }

    static int getSegmentId(long position) {
        return (int) (position >>> 32);
    }

    static int getOffset(long position) {
        return (int) position;
    }

    static int getStoredSizeBytes(WalRecord record) {
        return RECORD_HEADER_SIZE_BYTES + record.getSerializedSize();
    }

    /** Visits every valid record, also those behind a damaged one, and returns an unused segment id. */
    int replayRecords(RecordVisitor visitor) throws IOException {
        int nextSegmentId = 1;
        for (int segmentId : listSegmentIds()) {
            try (DiskFile file = disk.openFile(getPath(segmentId))) {
                // A killed process leaves records that are readable but not yet durable.
                file.sync();
                replaySegment(segmentId, readBytes(file, 0, Math.toIntExact(file.getSizeBytes())), visitor);
            }
            nextSegmentId = segmentId + 1;
        }
        return nextSegmentId;
    }

    private static void replaySegment(int segmentId, ByteBuffer content, RecordVisitor visitor) throws IOException {
        if (content.remaining() < SEGMENT_HEADER_SIZE_BYTES) {
            return;
        }
        int magic = content.getInt();
        int version = content.getInt();
        // The complement distinguishes another version from a damaged header, whose records may still be valid.
        if (content.getInt() == ~version
                && magic == MAGIC
                && (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION)) {
            throw new IOException(
                    "%s has formatVersion=%d, expected %d".formatted(getPath(segmentId), version, FORMAT_VERSION));
        }
        int paddingOffset = content.limit();
        while (paddingOffset > 0 && content.get(paddingOffset - 1) == 0) {
            paddingOffset--;
        }

        int skippedBytes = 0;
        while (content.position() < paddingOffset) {
            long position = ((long) segmentId << 32) + content.position();
            WalRecord record = decodeRecord(content, position);
            if (record == null) {
                content.position(getOffset(position) + 1);
                skippedBytes++;
            } else {
                visitor.visitRecord(record, position);
            }
        }
        if (skippedBytes > 0) {
            LOGGER.warn("Skipped byteCount={} of torn or damaged records in {}", skippedBytes, getPath(segmentId));
        }
    }

    /**
     * Writes {@code records} at {@code position} and syncs them. After a failure, repeating the call rewrites every
     * byte.
     */
    void writeRecords(long position, List<WalRecord> records, int sizeBytes) throws IOException {
        DiskFile file = openForWriting(getSegmentId(position));
        int endOffset = getOffset(position) + sizeBytes;
        int paddingBytes = endOffset > Math.max(currentSizeBytes, GROWTH_STEP_BYTES)
                ? Math.floorMod(-endOffset, GROWTH_STEP_BYTES)
                : 0;
        ByteBuffer buffer = ByteBuffer.allocate(SEGMENT_HEADER_SIZE_BYTES + sizeBytes);
        if (getOffset(position) == SEGMENT_HEADER_SIZE_BYTES) {
            buffer.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(~FORMAT_VERSION);
        }
        long bufferPosition = position - buffer.position();
        for (WalRecord record : records) {
            int payloadSizeBytes = record.getSerializedSize();
            ByteBuffer payload = buffer.slice(buffer.position() + 2 * Integer.BYTES, payloadSizeBytes);
            record.writeTo(CodedOutputStream.newInstance(payload.array(), payload.arrayOffset(), payloadSizeBytes));
            int checksum = computeChecksum(payload, bufferPosition + buffer.position());
            buffer.putInt(payloadSizeBytes).putInt(checksum).position(buffer.position() + payloadSizeBytes);
        }
        file.write(getOffset(bufferPosition), buffer.flip());
        for (int offset = endOffset; offset < endOffset + paddingBytes; ) {
            int zeroCount = PAGE_SIZE_BYTES - offset % PAGE_SIZE_BYTES;
            file.write(offset, ByteBuffer.allocate(zeroCount));
            offset += zeroCount;
        }
        file.sync();
        currentSizeBytes = Math.max(currentSizeBytes, endOffset + paddingBytes);
    }

    private DiskFile openForWriting(int segmentId) throws IOException {
        if (currentFile == null || currentSegmentId != segmentId) {
            if (currentFile != null) {
                currentFile.close();
            }
            currentFile = disk.openFile(getPath(segmentId));
            disk.syncDirectory(DIRECTORY);
            currentSegmentId = segmentId;
            currentSizeBytes = 0;
        }
        return currentFile;
    }

    /**
     * Reads the entries at a prefix of {@code positions}. It stops at {@code maxSizeBytes}, at the end of the first
     * position's segment, and at a missing or damaged record.
     */
    List<RaftEntry> readEntries(long[] positions, int maxSizeBytes) throws IOException {
        List<RaftEntry> entries = new ArrayList<>();
        int segmentId = getSegmentId(positions[0]);
        if (!listSegmentIds().contains(segmentId)) {
            return entries;
        }
        try (DiskFile file = disk.openFile(getPath(segmentId))) {
            int sizeBytes = 0;
            for (long position : positions) {
                WalRecord record = getSegmentId(position) == segmentId && sizeBytes < maxSizeBytes
                        ? readRecord(file, position)
                        : null;
                if (record == null) {
                    break;
                }
                entries.add(record.getEntry());
                sizeBytes += record.getSerializedSize();
            }
        }
        return entries;
    }

    /**
     * Verifies about {@code maxSizeBytes} of the durable records in {@code [position, endPosition)}, which lie in one
     * segment. Returns the position after the last verified record, or nothing if a record is damaged.
     */
    OptionalLong verifyRecords(long position, long endPosition, int maxSizeBytes) throws IOException {
        try (DiskFile file = disk.openFile(getPath(getSegmentId(position)))) {
            ByteBuffer content =
                    readBytes(file, getOffset(position), (int) Math.min(maxSizeBytes, endPosition - position));
            long nextPosition = position;
            while (findPayload(content, nextPosition) != null) {
                nextPosition = position + content.position();
            }
            if (nextPosition > position) {
                return OptionalLong.of(nextPosition);
            }
            WalRecord largeRecord = readRecord(file, position);
            return largeRecord == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(position + getStoredSizeBytes(largeRecord));
        }
    }

    private static @Nullable WalRecord readRecord(DiskFile file, long position) throws IOException {
        ByteBuffer header = readBytes(file, getOffset(position), Integer.BYTES);
        int sizeBytes = header.remaining() < Integer.BYTES ? 0 : Math.clamp(header.getInt(), 0, MAX_RECORD_SIZE_BYTES);
        return decodeRecord(readBytes(file, getOffset(position), RECORD_HEADER_SIZE_BYTES + sizeBytes), position);
    }

    /**
     * Deletes the segments before {@code firstNeededSegmentId}, except the newest {@code retainedBytes} in at most
     * {@code retainedCount} of them. Returns the first position that remains.
     */
    long deleteOldSegments(int firstNeededSegmentId, long retainedBytes, long retainedCount) throws IOException {
        int firstSegmentId = firstNeededSegmentId;
        long totalBytes = 0;
        for (int segmentId : listSegmentIds().reversed()) {
            if (segmentId < firstNeededSegmentId) {
                try (DiskFile file = disk.openFile(getPath(segmentId))) {
                    totalBytes += file.getSizeBytes();
                }
                if (totalBytes > retainedBytes || firstNeededSegmentId - segmentId > retainedCount) {
                    disk.deleteFile(getPath(segmentId));
                } else {
                    firstSegmentId = segmentId;
                }
            }
        }
        return getFirstPosition(firstSegmentId);
    }

    private static @Nullable WalRecord decodeRecord(ByteBuffer content, long position) throws IOException {
        ByteBuffer payload = findPayload(content, position);
        return payload == null ? null : WalRecord.parseFrom(payload);
    }

    private static @Nullable ByteBuffer findPayload(ByteBuffer content, long position) {
        if (content.remaining() < RECORD_HEADER_SIZE_BYTES) {
            return null;
        }
        int sizeBytes = content.getInt();
        int checksum = content.getInt();
        if (sizeBytes <= 0 || sizeBytes > content.remaining()) {
            return null;
        }
        ByteBuffer payload = content.slice(content.position(), sizeBytes);
        content.position(content.position() + sizeBytes);
        return computeChecksum(payload.duplicate(), position) == checksum ? payload : null;
    }

    /** The checksum covers {@code position}, so a record is valid only where it was written. */
    private static int computeChecksum(ByteBuffer payload, long position) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(position).flip());
        checksum.update(payload);
        return (int) checksum.getValue();
    }

    private static ByteBuffer readBytes(DiskFile file, int offset, int sizeBytes) throws IOException {
        return DamagedFiles.readBytes(file, offset, sizeBytes);
    }

    private List<Integer> listSegmentIds() throws IOException {
        return disk.listFiles(DIRECTORY).stream()
                .filter(name -> name.endsWith(SUFFIX))
                .map(name -> Integer.parseInt(name, 0, name.length() - SUFFIX.length(), 16))
                .toList();
    }

    private static String getPath(int segmentId) {
        return "%s/%08x%s".formatted(DIRECTORY, segmentId, SUFFIX);
    }
}
