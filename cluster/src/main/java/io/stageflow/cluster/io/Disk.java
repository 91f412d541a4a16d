package io.stageflow.cluster.io;

import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The files of a node's data directory. Paths are relative, such as {@code log/00000001.segment}.
 *
 * <p>Every method blocks: call it from a blocking executor, or while the node starts. Thread-safe.
 */
public interface Disk {
    /** Opens a file, creating it and its directory if needed. A new file is durable after {@link #syncDirectory}. */
    DiskFile openFile(String path) throws IOException;

    /**
     * Creates a file to which one thread appends. A write while {@code bypassesCache} holds may skip the page cache,
     * and leave up to 4,095 zeros after the content until the file is closed.
     */
    default DiskFile openAppendFile(String path, BooleanSupplier bypassesCache) throws IOException {
        return openFile(path);
    }

    /** Returns 0 for a missing file. */
    long getFileSizeBytes(String path) throws IOException;

    /** Returns the sorted file names in {@code directory}, or an empty list if it does not exist. */
    List<String> listFiles(String directory) throws IOException;

    /** Replaces {@code targetPath} atomically. Durable after {@link #syncDirectory}. */
    void renameFile(String sourcePath, String targetPath) throws IOException;

    void deleteFile(String path) throws IOException;

    void syncDirectory(String directory) throws IOException;

    /** Makes the next read of the synced content of the files in {@code directory} reach the device. */
    void evictCachedPages(String directory) throws IOException;

    long getFreeBytes() throws IOException;

    long getReservedBytes() throws IOException;

    /** Occupies {@code sizeBytes} of the disk, so that nothing else can, until a smaller value frees them. */
    void setReservedBytes(long sizeBytes) throws IOException;
}
