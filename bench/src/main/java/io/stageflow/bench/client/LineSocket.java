package io.stageflow.bench.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A blocking connection of a line-based protocol, for use on one virtual thread. An event loop owns the socket. The
 * next read reports a failed connect or write.
 */
final class LineSocket implements Closeable {
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private final EventLoopGroup loops;
    /** At most the responses to the outstanding commands. An empty chunk marks the end of the stream. */
    private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>();

    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private volatile @Nullable Channel channel;
    private volatile @Nullable Throwable failure;

    LineSocket(EventLoopGroup loops) {
        this.loops = loops;
    }

    void connect(InetSocketAddress target) {
        ChannelFuture connection = new Bootstrap()
                .group(loops)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
                .handler(new ChunkCollector())
                .connect(target);
        channel = connection.channel();
        var _ = connection.addListener(result -> {
            if (!result.isSuccess()) {
                endStream(result.cause());
            }
        });
    }

    void startTls() {
        ClientTls.startTls(Objects.requireNonNull(channel));
    }

    void write(String text) {
        Channel openChannel = Objects.requireNonNull(channel);
        var _ = openChannel.writeAndFlush(ByteBufUtil.writeUtf8(openChannel.alloc(), text));
    }

    String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (byte character = awaitBytes().get();
                character != '\n';
                character = awaitBytes().get()) {
            line.append((char) Byte.toUnsignedInt(character));
        }
        return line.toString().stripTrailing();
    }

    byte[] readBytes(int count) throws IOException {
        byte[] bytes = new byte[count];
        for (int offset = 0; offset < count; ) {
            int length = Math.min(count - offset, awaitBytes().remaining());
            chunk.get(bytes, offset, length);
            offset += length;
        }
        return bytes;
    }

    /** Thread-safe: it ends a blocked read. */
    @Override
    public void close() {
        Channel openChannel = channel;
        if (openChannel != null && openChannel.isOpen()) {
            var _ = openChannel.close();
        }
    }

    private ByteBuffer awaitBytes() throws IOException {
        if (chunk.hasRemaining()) {
            return chunk;
        }
        try {
            byte[] bytes = chunks.poll(DEFAULT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            if (bytes == null) {
                throw new SocketTimeoutException("No response within timeout=" + DEFAULT_TIMEOUT);
            }
            if (bytes.length == 0) {
                throw new IOException(failure);
            }
            chunk = ByteBuffer.wrap(bytes);
            return chunk;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private void endStream(Throwable cause) {
        if (failure == null) {
            failure = cause;
            chunks.add(new byte[0]);
        }
    }

    private final class ChunkCollector extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            if (bytes.isReadable()) {
                chunks.add(ByteBufUtil.getBytes(bytes));
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            endStream(new EOFException("The server closed the connection"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            endStream(cause);
        }
    }
}
