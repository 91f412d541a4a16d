package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Blocking input and output on a channel, for the session's thread. The channel reads only while that thread waits for
 * input, and output is flushed before each wait, so the responses to pipelined commands share a write.
 */
final class ImapConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int FLUSH_SIZE_BYTES = 32 * 1024;
    private static final int WRITE_TIMEOUT_SECONDS = 120;

    private final SocketChannel channel;
    private final InetAddress clientAddress;
    private final ConcurrentLinkedQueue<byte[]> receivedChunks = new ConcurrentLinkedQueue<>();
    private final Semaphore events = new Semaphore(0);
    private volatile boolean isInputClosed;
    private ByteBuffer input = ByteBuffer.allocate(0);
    private ByteArrayOutputStream output = new ByteArrayOutputStream();
    private long deadlineNanos;

    ImapConnection(SocketChannel channel, InetAddress clientAddress) {
        this.clientAddress = clientAddress;
        this.channel = channel;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        receivedChunks.add(ByteBufUtil.getBytes(bytes));
        events.release();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            channelInactive(context);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        isInputClosed = true;
        events.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    InetAddress getClientAddress() {
        return clientAddress;
    }

    /** Whether the connection is encrypted, or none of its hops crosses a network. */
    boolean isConfidential() {
        return isEncrypted()
                || (clientAddress.isLoopbackAddress()
                        && channel.remoteAddress().getAddress().isLoopbackAddress());
    }

    boolean isEncrypted() {
        return channel.pipeline().get(SslHandler.class) != null;
    }

    /** Makes reads fail once {@code timeout} has passed. */
    void setDeadline(Duration timeout) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Returns true when input is available, or false when {@code interruption} has completed. */
    boolean awaitInput(CompletableFuture<?> interruption) throws IOException {
        interruption.whenComplete((_, _) -> events.release());
        while (!input.hasRemaining()) {
            events.drainPermits();
            boolean wasClosed = isInputClosed;
            byte[] chunk = receivedChunks.poll();
            if (chunk != null) {
                input = ByteBuffer.wrap(chunk);
                continue;
            }
            flushOutput();
            if (wasClosed) {
                throw new EOFException("The connection was closed");
            }
            if (interruption.isDone()) {
                return false;
            }
            channel.eventLoop().execute(() -> {
                // A read after the end of the input would close the channel before the last responses.
                if (!isInputClosed) {
                    channel.read();
                }
            });
            awaitEvent();
        }
        return true;
    }

    /** Returns between 1 and {@code maxLength} bytes. */
    ByteBuffer readBytes(long maxLength) throws IOException {
        fillInput();
        ByteBuffer bytes = input.slice(input.position(), (int) Math.min(maxLength, input.remaining()));
        input.position(input.position() + bytes.remaining());
        return bytes;
    }

    /** Returns the next line without its line break. */
    String readLine(int maxLength) throws IOException {
        StringBuilder line = new StringBuilder();
        for (fillInput(); input.get(input.position()) != '\n'; fillInput()) {
            if (line.length() >= maxLength) {
                throw new IOException("The command exceeds its length limit");
            }
            line.append((char) (input.get() & 0xff));
        }
        input.get();
        return line.substring(0, line.length() - (!line.isEmpty() && line.charAt(line.length() - 1) == '\r' ? 1 : 0));
    }

    void writeLine(String line) throws IOException {
        writeText(line + "\r\n");
    }

    void writeText(String text) throws IOException {
        writeBytes(text.getBytes(ISO_8859_1));
    }

    void writeBytes(byte[] bytes) throws IOException {
        output.writeBytes(bytes);
        if (output.size() >= FLUSH_SIZE_BYTES) {
            flushOutput();
        }
    }

    void flushOutput() throws IOException {
        if (output.size() > 0) {
            awaitWrite(channel.writeAndFlush(takeOutput()));
        }
    }

    /**
     * Sends the pending output and then {@code buffer}, without a copy. The caller bounds its writes with
     * {@link #awaitWrite}.
     */
    ChannelFuture sendBuffer(ByteBuffer buffer) {
        return channel.writeAndFlush(Unpooled.wrappedBuffer(takeOutput(), Unpooled.wrappedBuffer(buffer)));
    }

    void awaitWrite(ChannelFuture written) throws IOException {
        if (!written.awaitUninterruptibly(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS) || !written.isSuccess()) {
            channel.close();
            throw new IOException("The client does not read", written.cause());
        }
    }

    /** Sends the pending output in plaintext. Plaintext that was pipelined behind STARTTLS is discarded. */
    void startTls(SslContext tlsContext) {
        ByteBuf plaintext = takeOutput();
        input = ByteBuffer.allocate(0);
        channel.eventLoop()
                .submit(() -> {
                    receivedChunks.clear();
                    channel.writeAndFlush(plaintext);
                    channel.pipeline().addFirst(tlsContext.newHandler(channel.alloc()));
                })
                .awaitUninterruptibly();
    }

    void closeChannel() {
        channel.close();
    }

    private ByteBuf takeOutput() {
        ByteBuf bytes = Unpooled.wrappedBuffer(output.toByteArray());
        output = new ByteArrayOutputStream();
        return bytes;
    }

    private void fillInput() throws IOException {
        if (!input.hasRemaining()) {
            awaitInput(new CompletableFuture<>());
        }
    }

    private void awaitEvent() throws IOException {
        try {
            if (!events.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                throw new IOException("The idle timeout expired");
            }
        } catch (InterruptedException exception) {
            throw new IOException("The session was interrupted", exception);
        }
    }
}
