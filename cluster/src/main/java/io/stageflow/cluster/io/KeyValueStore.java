package io.stageflow.cluster.io;

import io.stageflow.core.graph.KeyValueReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sorted store that holds the state machines of a node. It has no write-ahead log of its own: after a crash it
 * holds a prefix of the written batches that includes all batches before the last {@link #flush}. Thread-safe. A
 * storage failure is an {@link java.io.UncheckedIOException}. The one-byte key 0xFF is reserved.
 */
public interface KeyValueStore extends KeyValueReader {
    /** A write, or a deletion if {@code value} is null. */
    record Mutation(byte[] key, byte @Nullable [] value) {}

    /** A consistent view of the store. */
    interface Snapshot extends KeyValueReader, AutoCloseable {
        @Override
        void close();
    }

    /** Whether the store takes writes. */
    enum WriteStatus {
        WRITABLE,
        /** Flushes or compactions are too far behind. Ends by itself. */
        STALLED,
        /** Ends by itself when the disk has space. */
        DISK_FULL,
        /** Lasts until the store is opened again, which loses the unflushed batches. */
        FAILED
    }

    /** Returns what a write would find now. Does not wait for the disk. */
    WriteStatus probeWrite();

    /** Throws {@link RestartRequiredException} if a file is missing or truncated. Reads no content. Blocks. */
    void verifyFileSizes();

    /** Reads all files from the device, and throws if one is damaged or unreadable. Blocks. */
    void verifyChecksums();

    /** Applies {@code batch} atomically. Fails instead of waiting for the end of a stall. */
    void write(List<Mutation> batch);

    /** Deletes the entries in {@code [startKey, endKey)}, as one batch. */
    void deleteRange(byte[] startKey, byte[] endKey);

    Snapshot openSnapshot();

    /** Blocks until all earlier batches are durable. */
    void flush();

    /** Returns how many calls of {@link #flush} have succeeded. */
    long getFlushCount();
}
