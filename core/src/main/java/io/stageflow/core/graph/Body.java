package io.stageflow.core.graph;

import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The immutable payload of a request. A body of at most {@link #CHUNK_SIZE_BYTES} is in memory; a larger one is read
 * from the message log one chunk at a time. Thread-safe.
 */
public interface Body {
    /** Size of every chunk except the last. */
    int CHUNK_SIZE_BYTES = 256 * 1024;

    long getSizeBytes();

    /** Returns the whole body without a copy, or null if it is not in memory. */
    byte @Nullable [] getBytesIfInMemory();

    /** Reads {@code length} bytes at {@code offset}, or fewer at the end of the body. Never blocks. */
    CompletableFuture<byte[]> readRange(long offset, int length);

    /**
     * Opens a stream over the body. Unless the body is in memory, reads block and must not run on an event loop. They
     * throw {@link UnavailableException} when no copy answers.
     */
    InputStream openStream();

    static Body wrap(byte[] bytes) {
        return new InMemoryBody(bytes);
    }
}
