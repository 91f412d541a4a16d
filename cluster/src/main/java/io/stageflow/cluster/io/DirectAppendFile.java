package io.stageflow.cluster.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A new file whose appends can bypass the page cache, which takes a third of the CPU (journal/direct-writes.md). A
 * direct write consists of whole blocks, so it repeats the start of the last block, and pads it with zeros until the
 * file is closed. One thread uses it.
 */
final class DirectAppendFile implements DiskFile {
    static final int BLOCK_BYTES = 4096;
    private static final int BUFFER_BYTES = 2 << 20;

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

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        write(offset, List.of(source));
    }

    /** A cached write also starts with a whole block, so that it depends on no cached page of a direct one. */
    @Override
    public void write(long offset, List<ByteBuffer> sources) throws IOException {
        if (offset != endOffset) {
            throw new IllegalArgumentException("offset=" + offset + " is not endOffset=" + endOffset);
        }
        endOffset = -1;
        ByteBuffer blocks = buffer.asByteBuffer().position((int) (offset % BLOCK_BYTES));
        long blockOffset = offset - blocks.position();
        for (ByteBuffer source : sources) {
            while (source.hasRemaining()) {
                if (!blocks.hasRemaining()) {
                    writeBlocks(blockOffset, BUFFER_BYTES);
                    blockOffset += BUFFER_BYTES;
                    blocks.clear();
                }
                int length = Math.min(source.remaining(), blocks.remaining());
                blocks.put(source.slice(source.position(), length));
                source.position(source.position() + length);
            }
        }
        int length = blocks.position();
        writeBlocks(blockOffset, length);
        MemorySegment.copy(buffer, length - length % BLOCK_BYTES, buffer, 0, length % BLOCK_BYTES);
        endOffset = blockOffset + length;
    }

    private void writeBlocks(long blockOffset, int length) throws IOException {
        if (bypassesCache.getAsBoolean()) {
            int paddingBytes = Math.floorMod(-length, BLOCK_BYTES);
            buffer.asSlice(length, paddingBytes).fill((byte) 0);
            directFile.write(blockOffset, buffer.asByteBuffer().limit(length + paddingBytes));
        } else {
            cachedFile.write(blockOffset, buffer.asByteBuffer().limit(length));
        }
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
