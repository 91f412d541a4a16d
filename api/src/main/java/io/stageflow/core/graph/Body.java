package io.stageflow.core.graph;

import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The immutable payload of a request. A body of at most {@link #CHUNK_SIZE_BYTES} is in memory; a larger one is read
 * from the message log one chunk at a time. Thread-safe.
 */
public interface Body {
    /** Size of every chunk except the last. */
    int CHUNK_SIZE_BYTES = 256 * 1024;

    int MAX_SUMMARY_BYTES = 64 * 1024;

    long getSizeBytes();

    /** Returns the whole body without a copy, or null if it is not in memory. */
    byte @Nullable [] getBytesIfInMemory();

    /**
     * Like {@link #getBytesIfInMemory}, but the result may end after {@code minLength} bytes or later, if that saves
     * decompressing the rest.
     */
    default byte @Nullable [] getPrefixIfInMemory(int minLength) {
        return getBytesIfInMemory();
    }

    /** Reads {@code length} bytes at {@code offset}, or fewer at the end of the body. Never blocks. */
    CompletableFuture<byte[]> readRange(long offset, int length);

    /** Returns the chunk at {@code index} as a body that is in memory, without a copy if possible. Never blocks. */
    default CompletableFuture<Body> readChunk(int index) {
        return index == 0 && getSizeBytes() <= CHUNK_SIZE_BYTES && getBytesIfInMemory() != null
                ? CompletableFuture.completedFuture(this)
                : readRange((long) index * CHUNK_SIZE_BYTES, CHUNK_SIZE_BYTES).thenApply(Body::wrap);
    }

    /**
     * Opens a stream over the body. Unless the body is in memory, reads block and must not run on an event loop. They
     * throw {@link UnavailableException} when no copy answers.
     */
    default InputStream openStream() {
        return new ChunkStream(this);
    }

    /**
     * Returns where a stateless stage may leave a summary of this body, or null if none would be used. The summary
     * travels with the deliveries, and spares a {@linkplain BatchedDeferredStage#acceptsSummary deferred stage} the
     * read. It is not durable, and may be dropped. One above {@link #MAX_SUMMARY_BYTES} always is.
     */
    default @Nullable Consumer<byte[]> getSummaryConsumer() {
        return null;
    }

    static Body wrap(byte[] bytes) {
        return new InMemoryBody(bytes);
    }
}
