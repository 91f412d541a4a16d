package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.stageflow.core.graph.Body;
import io.stageflow.mail.net.TimeSlice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The blocking output of one session. The channel gets the next slice only after the socket has taken the previous one,
 * and the session fills one slice meanwhile. A client that does not read therefore holds two slices outside the
 * session's {@link SessionMemory}.
 */
final class ResponseWriter {
    private static final int SLICE_SIZE_BYTES = 32 * 1024;
    private static final int YIELD_INTERVAL_BYTES = 2048;
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

    /** After this much content, a session passes its memory to one that waits. */
    private static final int QUANTUM_BYTES = 4 * Body.CHUNK_SIZE_BYTES;

    private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

    private final Channel channel;
    private final SessionMemory memory;

    /** Less than one slice. */
    private ByteBuf output = createOutput();

    /** The unsent rest of what {@link #writeRange} has read. */
    private ByteBuffer content = NO_BYTES;

    /** The last write that the session has not waited for. */
    private CompletableFuture<ChannelFuture> previousWrite;

    ResponseWriter(Channel channel, SessionMemory memory) {
        this.previousWrite = CompletableFuture.completedFuture(channel.newSucceededFuture());
        this.channel = channel;
        this.memory = memory;
    }

    /**
     * Consumes {@code bytes}. The content memory stays reserved if they exceed a slice, because the caller holds them.
     */
    void writeBuffer(ByteBuffer bytes) throws IOException {
        Runnable onContention = bytes.remaining() > SLICE_SIZE_BYTES ? () -> {} : memory::suspendContent;
        while (bytes.hasRemaining()) {
            awaitWrite(offerBytes(bytes), onContention);
        }
        TimeSlice.yieldIfExpired();
    }

    /** Takes one character per byte. A response has many short texts, so most of them skip the time slice's clock. */
    void writeText(String text) throws IOException {
        int previousLength = output.readableBytes();
        if (previousLength + text.length() >= SLICE_SIZE_BYTES) {
            writeBuffer(ByteBuffer.wrap(text.getBytes(ISO_8859_1)));
            return;
        }
        output.writeBytes(text.getBytes(ISO_8859_1));
        if (previousLength / YIELD_INTERVAL_BYTES != output.readableBytes() / YIELD_INTERVAL_BYTES) {
            TimeSlice.yieldIfExpired();
        }
    }

    void writeRange(long start, long end, ImapConnection.RangeReader reader) throws IOException {
        long quantumStart = start;
        try {
            for (long offset = start; offset < end; ) {
                if (!content.hasRemaining()) {
                    if (offset - quantumStart >= QUANTUM_BYTES && memory.isContentContended()) {
                        dropContent();
                        memory.resumeContent();
                        quantumStart = offset;
                    }
                    content = reader.readRange(offset, end);
                }
                int length = content.remaining();
                ChannelFuture written = offerBytes(content);
                offset += length - content.remaining();
                awaitWrite(written, this::dropContent);
                TimeSlice.yieldIfExpired();
            }
        } finally {
            content = NO_BYTES;
        }
    }

    void flushOutput() throws IOException {
        if (output.isReadable()) {
            awaitWrite(sendSlices(NO_BYTES), memory::suspendContent);
        } else if (!previousWrite.join().isSuccess()) {
            awaitWrite(previousWrite.join(), memory::suspendContent);
        }
        takeOutput().release();
    }

    /**
     * Hands the output to the event loop without waiting. There, {@code onAttempt} learns whether the socket has taken
     * all of it. The result goes to {@link #finishFlush} before the next write.
     */
    CompletableFuture<ChannelFuture> startFlush(Consumer<Boolean> onAttempt) {
        ByteBuf bytes = takeOutput();
        // The event loop runs its tasks in order, so this one is complete in the task below.
        CompletableFuture<ChannelFuture> earlierWrite = previousWrite;
        return CompletableFuture.supplyAsync(
                () -> {
                    ChannelFuture written = bytes.isReadable() ? channel.writeAndFlush(bytes) : earlierWrite.join();
                    onAttempt.accept(written.isSuccess());
                    return written;
                },
                channel.eventLoop());
    }

    void finishFlush(CompletableFuture<ChannelFuture> flush) throws IOException {
        ChannelFuture written = flush.join();
        if (!written.isSuccess()) {
            awaitWrite(written, memory::suspendContent);
        }
    }

    /** Removes and returns the output that has not been sent. */
    ByteBuf takeOutput() {
        ByteBuf bytes = output;
        output = createOutput();
        return bytes;
    }

    private static ByteBuf createOutput() {
        return Unpooled.buffer(0, SLICE_SIZE_BYTES);
    }

    private void dropContent() {
        content = NO_BYTES;
        memory.suspendContent();
    }

    /** Consumes some or none of {@code bytes}, and returns the write that must finish before the next call. */
    private ChannelFuture offerBytes(ByteBuffer bytes) {
        if (output.readableBytes() + bytes.remaining() < SLICE_SIZE_BYTES) {
            output.writeBytes(bytes);
            return channel.newSucceededFuture();
        }
        if (!previousWrite.join().isSuccess()) {
            return previousWrite.join();
        }
        if (bytes.remaining() > SLICE_SIZE_BYTES) {
            return sendSlices(bytes);
        }
        ByteBuf slice = takeSlice(bytes);
        previousWrite = CompletableFuture.supplyAsync(() -> channel.writeAndFlush(slice), channel.eventLoop());
        return channel.newSucceededFuture();
    }

    /** Sends the output, and consumes {@code bytes} until the socket is full. Returns the last write. */
    private ChannelFuture sendSlices(ByteBuffer bytes) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            ChannelFuture written;
                            do {
                                written = channel.writeAndFlush(takeSlice(bytes));
                            } while (written.isSuccess() && bytes.hasRemaining());
                            return written;
                        },
                        channel.eventLoop())
                .join();
    }

    /** Makes the copy into direct memory that the channel would otherwise make. */
    private ByteBuf takeSlice(ByteBuffer bytes) {
        int length = Math.min(bytes.remaining(), SLICE_SIZE_BYTES - output.readableBytes());
        ByteBuf slice = channel.alloc().directBuffer(output.readableBytes() + length);
        if (output.isReadable()) {
            slice.writeBytes(output);
            output.clear();
        }
        slice.writeBytes(bytes.slice(bytes.position(), length));
        bytes.position(bytes.position() + length);
        return slice;
    }

    private void awaitWrite(ChannelFuture written, Runnable onContention) throws IOException {
        try {
            if (!written.isDone()) {
                memory.awaitClient(
                        timeoutNanos -> written.await(timeoutNanos, TimeUnit.NANOSECONDS),
                        WRITE_TIMEOUT.toNanos(),
                        onContention);
            }
            if (!written.isSuccess()) {
                throw new IOException("The client does not read", written.cause());
            }
        } catch (IOException failure) {
            channel.close();
            throw failure;
        }
        memory.resumeContent();
    }
}
