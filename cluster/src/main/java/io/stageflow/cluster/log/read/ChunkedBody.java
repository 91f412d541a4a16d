package io.stageflow.cluster.log.read;

import io.stageflow.cluster.io.Futures;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A body whose chunks are read from the log on demand. Thread-safe. */
public record ChunkedBody(
        List<BodyReference> chunks, Body tail, Function<BodyReference, CompletableFuture<Body>> reader)
        implements Body {
    @Override
    public long getSizeBytes() {
        return (long) chunks.size() * CHUNK_SIZE_BYTES + tail.getSizeBytes();
    }

    @Override
    public byte @Nullable [] getBytesIfInMemory() {
        return null;
    }

    @Override
    public CompletableFuture<byte[]> readRange(long offset, int length) {
        byte[] result = new byte[Math.clamp(getSizeBytes() - offset, 0, length)];
        List<CompletableFuture<Void>> copies = new ArrayList<>();
        int copiedLength = 0;
        while (copiedLength < result.length) {
            int targetOffset = copiedLength;
            int chunkOffset = (int) ((offset + targetOffset) % CHUNK_SIZE_BYTES);
            int copyLength = Math.min(result.length - targetOffset, CHUNK_SIZE_BYTES - chunkOffset);
            copies.add(readChunk((int) ((offset + targetOffset) / CHUNK_SIZE_BYTES))
                    .thenAccept(
                            chunk -> System.arraycopy(getBytes(chunk), chunkOffset, result, targetOffset, copyLength)));
            copiedLength += copyLength;
        }
        return Futures.awaitAll(copies).thenApply(_ -> result);
    }

    @Override
    public CompletableFuture<Body> readChunk(int index) {
        return index >= chunks.size() ? CompletableFuture.completedFuture(tail) : reader.apply(chunks.get(index));
    }

    private static byte[] getBytes(Body chunk) {
        return Objects.requireNonNull(chunk.getBytesIfInMemory(), "a chunk lists further chunks");
    }
}
