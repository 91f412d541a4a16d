package io.stageflow.cluster.execution;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects one body as it arrives, and appends each full chunk to the message log. Used by one front-end thread. */
final class BodyBuffer {
    /** A body whose chunks are durable. Its receiver subtracts the size of {@code tail} from the {@link BodyMemory}. */
    record CompleteBody(List<BodyReference> chunks, byte[] tail) {}

    private static final CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);

    private final EventLoop eventLoop;
    private final MessageLog log;
    private final BodyMemory memory;
    private final List<CompletableFuture<BodyReference>> chunks = new ArrayList<>();
    private BodyMemory.@Nullable Permit permit;
    private byte[] buffer = {};
    private int length;

    /** Takes the {@code permit} of a body whose declared size is large. */
    BodyBuffer(EventLoop eventLoop, MessageLog log, BodyMemory memory, BodyMemory.@Nullable Permit permit) {
        this.permit = permit;
        this.eventLoop = eventLoop;
        this.log = log;
        this.memory = memory;
    }

    CompletableFuture<Void> writeBytes(ByteBuffer bytes) {
        int requiredBytes = length + bytes.remaining();
        if (permit == null && !reserveMemory(requiredBytes)) {
            return CompletableFuture.failedFuture(new UnavailableException("the memory for bodies is exhausted"));
        }
        boolean isWaiting = permit != null && !permit.isDone();
        while (bytes.hasRemaining()) {
            if (length == Body.CHUNK_SIZE_BYTES) {
                appendChunk();
            }
            int copyLength = Math.min(bytes.remaining(), Body.CHUNK_SIZE_BYTES - length);
            if (length + copyLength > buffer.length) {
                // A body that arrives in one write gets its exact size, and is never copied again.
                resizeBuffer(
                        Math.clamp(isWaiting ? 0 : 2L * buffer.length, length + copyLength, Body.CHUNK_SIZE_BYTES));
            }
            bytes.get(buffer, length, copyLength);
            length += copyLength;
        }
        if (permit == null) {
            return READY;
        }
        // One chunk may be in flight while the next one fills.
        return chunks.size() < 2 ? permit : CompletableFuture.allOf(permit, chunks.get(chunks.size() - 2));
    }

    /**
     * Ends the body and calls {@code callback} on the event loop. The future that it gets is complete unless chunks are
     * still being appended.
     */
    void finishBody(Consumer<CompletableFuture<CompleteBody>> callback) {
        resizeBuffer(length);
        byte[] tail = buffer;
        BodyMemory.Permit heldPermit = permit;
        eventLoop.execute(() -> {
            CompletableFuture<Void> durable = Futures.awaitAll(chunks);
            durable.whenComplete((_, failure) -> {
                if (heldPermit != null) {
                    memory.addBytes(tail.length);
                    memory.releasePermit(heldPermit);
                }
                if (failure != null) {
                    memory.addBytes(-tail.length);
                    log.discardChunks(listDurableChunks());
                }
            });
            callback.accept(durable.thenApply(_ -> new CompleteBody(listDurableChunks(), tail)));
        });
    }

    void discardBody() {
        length = 0;
        finishBody(future -> future.thenAccept(body -> log.discardChunks(body.chunks())));
    }

    private List<BodyReference> listDurableChunks() {
        return chunks.isEmpty()
                ? List.of()
                : chunks.stream()
                        .filter(chunk -> !chunk.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .toList();
    }

    private boolean reserveMemory(int requiredBytes) {
        if (requiredBytes <= BodyMemory.SMALL_BODY_SIZE_BYTES
                && (requiredBytes <= buffer.length || !memory.isExhausted())) {
            return true;
        }
        permit = memory.requestPermit(Math.max(requiredBytes, buffer.length));
        if (permit != null) {
            memory.addBytes(-buffer.length);
        }
        return permit != null;
    }

    private void appendChunk() {
        byte[] chunk = buffer;
        chunks.add(CompletableFuture.supplyAsync(() -> log.appendChunk(chunk), eventLoop)
                .thenCompose(Function.identity()));
        buffer = new byte[BodyMemory.MAX_WAITING_SIZE_BYTES];
        length = 0;
    }

    private void resizeBuffer(int capacityBytes) {
        if (capacityBytes != buffer.length) {
            if (permit == null) {
                memory.addBytes(capacityBytes - buffer.length);
            }
            buffer = Arrays.copyOf(buffer, capacityBytes);
        }
    }
}
