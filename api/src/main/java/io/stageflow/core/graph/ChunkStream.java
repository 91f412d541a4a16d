package io.stageflow.core.graph;

import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A blocking stream over the chunks of a body. Sequential reads run one chunk ahead, and skipped chunks are not read.
 */
final class ChunkStream extends InputStream {
    /** A reader that stops or skips before this many bytes, such as one of a header, causes no read-ahead. */
    private static final int SEQUENTIAL_BYTES = Body.CHUNK_SIZE_BYTES / 4;

    private final Body body;
    private long position;
    private long sequenceStart;
    private int chunkIndex = -1;
    private byte[] chunk = new byte[0];
    private @Nullable CompletableFuture<Body> nextChunk;

    ChunkStream(Body body) {
        this.body = body;
    }

    @Override
    public int read() {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
        if (position == body.getSizeBytes()) {
            return length == 0 ? 0 : -1;
        }
        loadChunk((int) (position / Body.CHUNK_SIZE_BYTES));
        int chunkOffset = (int) (position % Body.CHUNK_SIZE_BYTES);
        int copyLength = Math.min(length, chunk.length - chunkOffset);
        System.arraycopy(chunk, chunkOffset, target, offset, copyLength);
        position += copyLength;
        if (nextChunk == null
                && position - sequenceStart >= SEQUENTIAL_BYTES
                && (chunkIndex + 1L) * Body.CHUNK_SIZE_BYTES < body.getSizeBytes()) {
            nextChunk = body.readChunk(chunkIndex + 1);
        }
        return copyLength;
    }

    @Override
    public long skip(long byteCount) {
        long skippedCount = Math.clamp(byteCount, 0, body.getSizeBytes() - position);
        position += skippedCount;
        sequenceStart = position;
        return skippedCount;
    }

    private void loadChunk(int index) {
        if (index == chunkIndex) {
            return;
        }
        CompletableFuture<Body> read = nextChunk != null && index == chunkIndex + 1 ? nextChunk : body.readChunk(index);
        try {
            chunk = Objects.requireNonNull(read.join().getBytesIfInMemory(), "a chunk is not in memory");
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof UnavailableException unavailable ? unavailable : exception;
        }
        chunkIndex = index;
        nextChunk = null;
    }
}
