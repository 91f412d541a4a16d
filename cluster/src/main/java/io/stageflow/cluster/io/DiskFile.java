package io.stageflow.cluster.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** An open file of a {@link Disk}. Every method blocks. Thread-safe. */
public interface DiskFile extends Closeable {
    /** Writes all remaining bytes of {@code source}. A power loss before {@link #sync} may drop or tear the write. */
    void write(long offset, ByteBuffer source) throws IOException;

    /** Writes {@code sources} one after the other, as one write. */
    default void write(long offset, List<ByteBuffer> sources) throws IOException {
        ByteBuffer joined = ByteBuffer.allocate(
                sources.stream().mapToInt(ByteBuffer::remaining).sum());
        sources.forEach(joined::put);
        write(offset, joined.flip());
    }

    /** Fills {@code target}, or reads to the end of the file, and returns the number of bytes read. */
    int read(long offset, ByteBuffer target) throws IOException;

    long getSizeBytes() throws IOException;

    void truncate(long sizeBytes) throws IOException;

    /** Makes all earlier writes durable. After a failure, their state is unknown even if a later sync succeeds. */
    void sync() throws IOException;
}
