package io.stageflow.cluster.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * An object store. Names are ASCII paths with {@code /} as their separator. Every method blocks for a bounded time.
 * Thread-safe.
 *
 * <p>A write or a deletion that throws may still take effect, at any later time. A listing may lack recent objects, and
 * may have deleted ones. The archive needs no conditional write.
 */
public interface BlobStore {
    /** Stores the remaining bytes of {@code content}, which has an array, durably. A failure may leave a part. */
    void putBlob(String name, ByteBuffer content) throws IOException;

    /** Returns nothing if there is no such object. */
    Optional<byte[]> getBlob(String name) throws IOException;

    /** Returns fewer than {@code sizeBytes} if the object ends earlier, and nothing if there is no such object. */
    Optional<byte[]> getRange(String name, int offset, int sizeBytes) throws IOException;

    /** Returns the names below {@code directory}, which ends with {@code /}, at any depth and relative to it. */
    List<String> listBlobs(String directory) throws IOException;

    /** Leaves no earlier version. An absent object is no error. */
    void deleteBlob(String name) throws IOException;
}
