package io.stageflow.cluster.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Every method blocks. Thread-safe. */
public interface DiskFile extends Closeable {
    /** Writes all remaining bytes of {@code source}. A power loss before {@link #sync} may drop or tear the write. */
    void write(long offset, ByteBuffer source) throws IOException;

    /** Fills {@code target}, or reads to the end of the file, and returns the number of bytes read. */
    int read(long offset, ByteBuffer target) throws IOException;

    long getSizeBytes() throws IOException;

    void truncate(long sizeBytes) throws IOException;

    /** Makes all earlier writes durable. After a failure, their state is unknown even if a later sync succeeds. */
    void sync() throws IOException;
}
