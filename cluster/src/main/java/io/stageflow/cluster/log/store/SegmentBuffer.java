package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.log.RecordCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The bytes of one append to a segment. Large parts of attachments bypass the page cache, which saves CPU time and
 * leaves the cache to the text that deferred stages read. Not thread-safe.
 */
final class SegmentBuffer {
    /** Only this many bytes at the end of a segment can have been written without a successful sync. */
    static final int MAX_UNSYNCED_BYTES = 4 << 20;

    /** An uncached write is a disk operation of its own, which costs more than caching a smaller record. */
    private static final int MIN_UNCACHED_RECORD_BYTES = 96 << 10;

    /** The start and the end of each uncached range of {@code bytes}. */
    private final IntArrayList uncachedBounds = new IntArrayList();

    private ByteBuffer bytes = ByteBuffer.allocate(0);

    void clear() {
        bytes.clear();
        uncachedBounds.clear();
    }

    int getSizeBytes() {
        return bytes.position();
    }

    /** Returns the buffer to which the caller appends up to {@code sizeBytes}. */
    ByteBuffer reserveBytes(int sizeBytes) {
        if (bytes.remaining() < sizeBytes) {
            bytes = ByteBuffer.allocate(2 * bytes.position() + sizeBytes).put(bytes.flip());
        }

        return bytes;
    }

    void putRecord(byte[] record) {
        if (record.length >= MIN_UNCACHED_RECORD_BYTES && RecordCodec.continuesAttachment(record)) {
            if (!uncachedBounds.isEmpty() && uncachedBounds.topInt() == bytes.position()) {
                uncachedBounds.popInt();
            } else {
                uncachedBounds.add(bytes.position());
            }

            uncachedBounds.add(bytes.position() + record.length);
        }

        reserveBytes(record.length).put(record);
    }

    /** Writes the bytes at {@code fileOffset} and syncs them. */
    void writeDurably(DiskFile file, long fileOffset) throws IOException {
        int boundIndex = 0;
        int start = 0;
        while (start < bytes.position()) {
            int syncEnd = Math.min(bytes.position(), start + MAX_UNSYNCED_BYTES);
            while (start < syncEnd) {
                int bound = boundIndex < uncachedBounds.size() ? uncachedBounds.getInt(boundIndex) : Integer.MAX_VALUE;
                int end = Math.min(bound, syncEnd);
                if (boundIndex % 2 == 0) {
                    file.write(fileOffset + start, bytes.slice(start, end - start));
                } else {
                    file.writeUncached(fileOffset + start, bytes.slice(start, end - start));
                }

                boundIndex += end == bound ? 1 : 0;
                start = end;
            }

            file.sync();
        }
    }
}
