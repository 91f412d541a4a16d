package io.stageflow.cluster.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/**
 * A new file whose appends can bypass the page cache, which takes a third of the CPU (journal/direct-writes.md). A
 * direct write consists of whole blocks, so it repeats the start of the last block, and pads it with zeros until the
 * file is closed. One thread uses it.
 */
final class DirectAppendFile implements DiskFile {
    static final int BLOCK_BYTES = 4096;
    private static final int BUFFER_BYTES = 1 << 20;

    private final DiskFile cachedFile;
    private final DiskFile directFile;
    private final BooleanSupplier bypassesCache;
    private final Arena arena = Arena.ofShared();

    /** Between writes, it starts with the incomplete last block. */
    private final MemorySegment buffer = arena.allocate(BUFFER_BYTES, BLOCK_BYTES);

    /** Negative after a failed write. */
    private long endOffset;

    /** Both files have the same path. */
    DirectAppendFile(DiskFile cachedFile, DiskFile directFile, BooleanSupplier bypassesCache) {
        this.cachedFile = cachedFile;
        this.directFile = directFile;
        this.bypassesCache = bypassesCache;
    }

    /** A cached write also starts with a whole block, so that it depends on no cached page of a direct one. */
    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        if (offset != endOffset) {
            throw new IllegalArgumentException("offset=" + offset + " is not endOffset=" + endOffset);
        }
        boolean isDirect = bypassesCache.getAsBoolean();
        endOffset = -1;
        long position = offset;
        while (source.hasRemaining()) {
            int repeatedBytes = (int) (position % BLOCK_BYTES);
            int newBytes = Math.min(source.remaining(), BUFFER_BYTES - repeatedBytes);
            int length = repeatedBytes + newBytes;
            ByteBuffer blocks = buffer.asByteBuffer().put(repeatedBytes, source, source.position(), newBytes);
            if (isDirect) {
                int paddingBytes = Math.floorMod(-length, BLOCK_BYTES);
                buffer.asSlice(length, paddingBytes).fill((byte) 0);
                directFile.write(position - repeatedBytes, blocks.limit(length + paddingBytes));
            } else {
                cachedFile.write(position - repeatedBytes, blocks.limit(length));
            }
            MemorySegment.copy(buffer, length - length % BLOCK_BYTES, buffer, 0, length % BLOCK_BYTES);
            source.position(source.position() + newBytes);
            position += newBytes;
        }
        endOffset = position;
    }

    @Override
    public int read(long offset, ByteBuffer target) throws IOException {
        return cachedFile.read(offset, target);
    }

    @Override
    public long getSizeBytes() throws IOException {
        return cachedFile.getSizeBytes();
    }

    @Override
    public void truncate(long sizeBytes) {
        throw new UnsupportedOperationException("the file only grows");
    }

    @Override
    public void sync() throws IOException {
        cachedFile.sync();
    }

    @Override
    public void close() throws IOException {
        try (arena;
                cachedFile;
                directFile) {
            if (endOffset >= 0) {
                cachedFile.truncate(endOffset);
            }
        }
    }
}
