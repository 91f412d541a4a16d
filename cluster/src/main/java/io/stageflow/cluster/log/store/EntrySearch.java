package io.stageflow.cluster.log.store;

import com.google.protobuf.WireFormat;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.log.proto.SegmentEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the entries of a segment that follow a damaged header. An entry's checksum covers its position, so no copy of
 * an entry elsewhere is valid. Every method blocks.
 */
final class EntrySearch {
    private static final int WINDOW_SIZE_BYTES = 64 << 10;

    private EntrySearch() {}

    /** Returns a position such that each entry whose records start before it has been synced. */
    static long findSyncedPosition(DiskFile file, long startPosition) throws IOException {
        AtomicLong syncedPosition = new AtomicLong();
        visitIntactEntries(file, startPosition, Long.MAX_VALUE, (entry, position) -> {
            if (entry.getFollowsSync()) {
                syncedPosition.set(position);
            }
        });
        return syncedPosition.get();
    }

    /** Skips the invalid headers before {@code searchEndPosition}. Stops at any later one, and returns its position. */
    static long visitIntactEntries(
            DiskFile file, long startPosition, long searchEndPosition, SegmentFiles.EntryVisitor visitor)
            throws IOException {
        long fileEndPosition = (startPosition >>> 32 << 32) + file.getSizeBytes();
        for (long position = startPosition; position < fileEndPosition; ) {
            long invalidPosition = SegmentFiles.visitEntries(file, position, Integer.MAX_VALUE, visitor);
            if (invalidPosition >= searchEndPosition) {
                return invalidPosition;
            }
            position = findEntry(file, invalidPosition + 1, fileEndPosition);
        }
        return fileEndPosition;
    }

    /** Returns the position of the first valid entry from {@code startPosition} on, or {@code fileEndPosition}. */
    private static long findEntry(DiskFile file, long startPosition, long fileEndPosition) throws IOException {
        for (long windowPosition = startPosition;
                windowPosition < fileEndPosition;
                windowPosition += WINDOW_SIZE_BYTES) {
            ByteBuffer window = ByteBuffer.wrap(
                    SegmentFiles.readBytes(file, windowPosition, WINDOW_SIZE_BYTES + SegmentFiles.PREFIX_SIZE_BYTES));
            for (int offset = 0; offset < WINDOW_SIZE_BYTES; offset++) {
                long position = windowPosition + offset;
                if (isPlausibleEntry(window, offset, fileEndPosition - position)
                        && SegmentFiles.visitEntries(file, position, 1, (_, _) -> {}) != position) {
                    return position;
                }
            }
        }
        return fileEndPosition;
    }

    /** Avoids the read and the checksum at almost every offset. */
    private static boolean isPlausibleEntry(ByteBuffer window, int offset, long remainingBytes) {
        long headerSize = Integer.toUnsignedLong(window.getInt(offset));
        long payloadSize = Integer.toUnsignedLong(window.getInt(offset + Integer.BYTES));
        int firstTag = window.get(offset + SegmentFiles.PREFIX_SIZE_BYTES);
        return SegmentFiles.PREFIX_SIZE_BYTES + headerSize + payloadSize <= remainingBytes
                && WireFormat.getTagWireType(firstTag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
                && SegmentEntry.KindCase.forNumber(WireFormat.getTagFieldNumber(firstTag)) != null;
    }
}
