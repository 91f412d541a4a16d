package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;

/**
 * Prototype: logs in again at another node of a local cluster, and then relays plaintext on the event loop. It has no
 * backpressure, and does not follow a change of leader.
 */
final class SessionRelay extends ChannelInboundHandlerAdapter {
    private static final int PORTS_PER_NODE = 5;

    private final Channel target;
    private int skippedLineCount;

    private SessionRelay(Channel target, int skippedLineCount) {
        this.target = target;
        this.skippedLineCount = skippedLineCount;
    }

    /** Blocks until the client's connection has ended. The other node answers {@code loginCommand}. */
    static void relaySession(SocketChannel client, ImapConnection connection, int nodeIdOffset, String loginCommand) {
        new Bootstrap()
                .group(client.eventLoop())
                .channel(EpollSocketChannel.class)
                .handler(new SessionRelay(client, /* skippedLineCount= */ 1))
                .connect(
                        client.localAddress().getAddress(),
                        client.localAddress().getPort() + PORTS_PER_NODE * nodeIdOffset)
                .addListener((ChannelFutureListener) connected -> {
                    if (!connected.isSuccess()) {
                        client.close();
                        return;
                    }
                    client.pipeline().replace(connection, "relay", new SessionRelay(connected.channel(), 0));
                    client.config().setAutoRead(true).setAllowHalfClosure(false);
                    connected.channel().writeAndFlush(Unpooled.copiedBuffer(loginCommand + "\r\n", ISO_8859_1));
                });
        client.closeFuture().awaitUninterruptibly();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        while (skippedLineCount > 0 && bytes.isReadable()) {
            skippedLineCount -= bytes.readByte() == '\n' ? 1 : 0;
        }
        target.write(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        target.flush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
