package io.stageflow.cluster.source;

import io.stageflow.cluster.io.Futures;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects one body as it arrives, and appends each full chunk to the message log. The current chunk is in memory,
 * unless memory is short: then its start, or all of it, is in the {@link UploadSpool}.
 *
 * <p>One front-end thread uses it, except that the event loop calls {@link #spoolBuffer}.
 */
final class BodyBuffer {
    /** A body whose chunks are durable. Its receiver subtracts the size of {@code tail} from the {@link BodyMemory}. */
    record CompleteBody(List<BodyReference> chunks, byte[] tail) {}

    private static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);
    private static final byte[] NO_BYTES = {};

    private final BodyBuffers buffers;
    private final BodyMemory memory;
    private final List<CompletableFuture<BodyReference>> chunks = new ArrayList<>();

    // The current chunk: spooledLength bytes in the slot, and then length bytes of the buffer.
    private UploadSpool.@Nullable Slot slot;
    private int spooledLength;
    private byte[] buffer = NO_BYTES;
    private int length;
    private CompletableFuture<Void> lastSpoolWrite = READY;

    BodyBuffer(BodyBuffers buffers) {
        this.buffers = buffers;
        this.memory = buffers.memory;
    }

    synchronized CompletableFuture<Void> writeBytes(ByteBuffer bytes) {
        if (length + bytes.remaining() > buffer.length && memory.isExhausted()) {
            return CompletableFuture.failedFuture(BodyMemory.createExhaustedException());
        }
        while (bytes.hasRemaining()) {
            // A body that arrives in one write gets its exact size, and is never copied again. A client that has filled
            // a chunk in memory gets the next one at once.
            long preferredCapacity = BodyBuffers.selectCapacity(buffer.length, length + bytes.remaining());
            if (spooledLength + length == Body.CHUNK_SIZE_BYTES) {
                chunks.add(CompletableFuture.supplyAsync(detachChunk(buffers.log::appendChunk), buffers.eventLoop)
                        .thenCompose(Function.identity()));
            }
            int maxCapacity = Body.CHUNK_SIZE_BYTES - spooledLength;
            int newLength = length + Math.min(bytes.remaining(), maxCapacity - length);
            boolean staysInMemory = newLength <= buffer.length
                    || memory.canGrowBuffer((long) chunks.size() * Body.CHUNK_SIZE_BYTES + spooledLength + newLength);
            if (newLength > buffer.length) {
                resizeBuffer(staysInMemory ? Math.clamp(preferredCapacity, newLength, maxCapacity) : newLength);
            }
            bytes.get(buffer, length, newLength - length);
            length = newLength;
            if (!staysInMemory) {
                spoolBuffer();
            }
        }
        int awaitedIndex = chunks.size() - buffers.getMaxPendingChunkCount();
        return awaitedIndex < 0 ? lastSpoolWrite : CompletableFuture.allOf(lastSpoolWrite, chunks.get(awaitedIndex));
    }

    /** Moves the bytes in memory to the spool. */
    synchronized void spoolBuffer() {
        if (length > 0) {
            slot = slot == null ? new UploadSpool.Slot() : slot;
            int capacityBytes = buffer.length;
            lastSpoolWrite = buffers.spool
                    .appendBytes(slot, buffer, length)
                    .whenComplete((_, _) -> memory.addUploadBytes(-capacityBytes));
            spooledLength += length;
            detachBuffer();
        }
    }

    /**
     * Ends the body and calls {@code callback} on the event loop. The future that it gets is complete unless chunks are
     * still being appended, or the tail is in the spool.
     */
    synchronized void finishBody(Consumer<CompletableFuture<CompleteBody>> callback) {
        Supplier<CompletableFuture<byte[]>> tailReader = detachChunk(tail -> {
            memory.addBytes(tail.length);
            return CompletableFuture.completedFuture(tail);
        });
        buffers.eventLoop.execute(() -> callback.accept(Futures.awaitAll(chunks)
                // The tail is read after a failure too, which releases its buffer or slot.
                .handle((_, failure) -> tailReader.get().thenCompose(tail -> {
                    if (failure != null) {
                        memory.addBytes(-tail.length);
                        return CompletableFuture.<CompleteBody>failedFuture(failure);
                    }
                    return CompletableFuture.completedFuture(new CompleteBody(listDurableChunks(), tail));
                }))
                .thenCompose(Function.identity())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        buffers.log.discardChunks(listDurableChunks());
                    }
                })));
    }

    synchronized void discardBody() {
        memory.addUploadBytes(-detachBuffer().length);
        if (slot != null) {
            buffers.spool.releaseSlot(slot);
        }
        buffers.eventLoop.execute(
                () -> Futures.awaitAll(chunks).whenComplete((_, _) -> buffers.log.discardChunks(listDurableChunks())));
    }

    private List<BodyReference> listDurableChunks() {
        return chunks.isEmpty()
                ? List.of()
                : chunks.stream()
                        .filter(chunk -> !chunk.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .toList();
    }

    /**
     * Ends the current chunk. The result, called on the event loop, passes the chunk to {@code consumer}, and releases
     * its memory when the consumer's future completes.
     */
    private <T> Supplier<CompletableFuture<T>> detachChunk(Function<byte[], CompletableFuture<T>> consumer) {
        if (slot == null) {
            resizeBuffer(length);
            byte[] chunk = detachBuffer();
            return () -> consumer.apply(chunk).whenComplete((_, _) -> memory.addUploadBytes(-chunk.length));
        }
        UploadSpool.Slot chunkSlot = slot;
        spoolBuffer();
        int sizeBytes = spooledLength;
        slot = null;
        spooledLength = 0;
        return () -> memory.reserveReadBytes(sizeBytes)
                .thenCompose(_ -> buffers.spool.readSlot(chunkSlot))
                .thenCompose(consumer)
                .whenComplete((_, _) -> {
                    buffers.spool.releaseSlot(chunkSlot);
                    memory.releaseReadBytes(sizeBytes);
                });
    }

    /** Returns the buffer, which still counts toward the memory. */
    private byte[] detachBuffer() {
        byte[] detached = buffer;
        buffers.removeFillingBuffer(this);
        buffer = NO_BYTES;
        length = 0;
        return detached;
    }

    private void resizeBuffer(int capacityBytes) {
        if (capacityBytes != buffer.length) {
            if (buffer.length == 0) {
                buffers.addFillingBuffer(this);
            }
            memory.addUploadBytes(capacityBytes - buffer.length);
            buffer = buffers.replaceArray(buffer, length, capacityBytes);
        }
    }
}
