package io.stageflow.mail.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.haproxy.HAProxyMessage;
import io.netty.handler.codec.haproxy.HAProxyMessageDecoder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads the PROXY protocol header, version 1 or 2, of a connection from a configured load balancer. */
public final class ProxyProtocol extends SimpleChannelInboundHandler<HAProxyMessage> {
    private static final int HEADER_TIMEOUT_SECONDS = 5;

    private final Consumer<InetAddress> callback;
    private final Future<?> timeout;

    private ProxyProtocol(Channel channel, Consumer<InetAddress> callback) {
        this.callback = callback;
        this.timeout = channel.eventLoop().schedule(() -> channel.close(), HEADER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /**
     * Passes the client's address to {@code callback}, which appends the protocol's handlers. A health check has the
     * address of the load balancer. A missing or malformed header closes the channel.
     */
    public static void readHeader(Channel channel, Consumer<InetAddress> callback) {
        channel.pipeline().addLast(new HAProxyMessageDecoder(), new ProxyProtocol(channel, callback));
        channel.read();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HAProxyMessage header) {
        callback.accept(
                switch (header.proxiedProtocol()) {
                    case TCP4, TCP6 -> InetAddress.ofLiteral(header.sourceAddress());
                    default -> ((InetSocketAddress) context.channel().remoteAddress()).getAddress();
                });
        context.pipeline().remove(this);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        timeout.cancel(false);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }
}
