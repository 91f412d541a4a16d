package io.stageflow.cluster.io;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/** Writes whole blocks of one file with {@code O_DIRECT}, which bypasses the page cache. Not thread-safe. */
final class DirectWriter implements Closeable {
    static final int BLOCK_SIZE_BYTES = 4096;
    private static final int BUFFER_SIZE_BYTES = 1 << 20;

    private final FileChannel channel;
    private final Arena arena = Arena.ofShared();
    private final ByteBuffer buffer =
            arena.allocate(BUFFER_SIZE_BYTES, BLOCK_SIZE_BYTES).asByteBuffer();

    private DirectWriter(FileChannel channel) {
        this.channel = channel;
    }

    /** Returns nothing if the file system of {@code path} has larger blocks or no direct I/O. */
    static Optional<DirectWriter> openFile(Path path) {
        try {
            return BLOCK_SIZE_BYTES % Files.getFileStore(path).getBlockSize() == 0
                    ? Optional.of(new DirectWriter(
                            FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)))
                    : Optional.empty();
        } catch (IOException | UnsupportedOperationException _) {
            return Optional.empty();
        }
    }

    /** {@code offset} and the remaining bytes of {@code source} are multiples of {@link #BLOCK_SIZE_BYTES}. */
    void writeBlocks(long offset, ByteBuffer source) throws IOException {
        int writtenBytes = 0;
        while (writtenBytes < source.remaining()) {
            int length = Math.min(BUFFER_SIZE_BYTES, source.remaining() - writtenBytes);
            buffer.clear().put(0, source, source.position() + writtenBytes, length);
            writtenBytes += channel.write(buffer.limit(length), offset + writtenBytes);
        }
    }

    @Override
    public void close() throws IOException {
        arena.close();
        channel.close();
    }
}
