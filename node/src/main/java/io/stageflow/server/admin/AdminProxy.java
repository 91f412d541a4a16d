package io.stageflow.server.admin;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.handler.timeout.WriteTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Accepts the connections of the admin port under a {@link ConnectionLimit}, and forwards their bytes to the HTTP
 * server on loopback. That server has no way to close an idle connection in favour of a new one. Thread-safe.
 */
final class AdminProxy implements AutoCloseable {
    private final InetSocketAddress serverAddress;
    private final ConnectionLimit connectionLimit = new ConnectionLimit();
    private final Map<SocketAddress, Channel> clientsByProxyAddress = new ConcurrentHashMap<>();
    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("admin-proxy", true), NioIoHandler.newFactory());

    AdminProxy(InetSocketAddress serverAddress) {
        this.serverAddress = serverAddress;
    }

    /** Listens on {@code address} and returns the bound port. */
    int bindAddress(InetSocketAddress address) throws IOException {
        Channel listener = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel client) {
                        client.pipeline()
                                .addLast(
                                        new ReadTimeoutHandler(AdminServer.REQUEST_TIMEOUT_SECONDS),
                                        new WriteTimeoutHandler(AdminServer.RESPONSE_TIMEOUT_SECONDS),
                                        new Connector());
                        connectionLimit.addConnection(client);
                    }
                })
                .bind(address)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** {@code proxyAddress} is the remote address of an authorized request, as the HTTP server sees it. */
    void authorizeConnection(SocketAddress proxyAddress) {
        Optional.ofNullable(clientsByProxyAddress.get(proxyAddress)).ifPresent(connectionLimit::authorizeConnection);
    }

    /** Returns the address of the client behind {@code proxyAddress}, or empty if its connection has closed. */
    Optional<InetAddress> findClientAddress(SocketAddress proxyAddress) {
        return Optional.ofNullable(clientsByProxyAddress.get(proxyAddress))
                .map(client -> (InetSocketAddress) client.remoteAddress())
                .map(InetSocketAddress::getAddress);
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Connects to the HTTP server when the client has sent its first bytes. */
    private final class Connector extends ClosingHandler {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            SocketChannel client = (SocketChannel) context.channel();
            client.config().setAutoRead(false);
            ChannelFuture connection = new Bootstrap()
                    .group(eventLoop)
                    .channel(NioSocketChannel.class)
                    .handler(new Forwarder(client))
                    .connect(serverAddress);
            connection.addListener(_ -> {
                if (!connection.isSuccess() || !client.isActive()) {
                    ReferenceCountUtil.release(bytes);
                    client.close();
                    connection.channel().close();
                    return;
                }
                SocketChannel server = (SocketChannel) connection.channel();
                SocketAddress proxyAddress = server.localAddress();
                clientsByProxyAddress.put(proxyAddress, client);
                server.closeFuture().addListener(_ -> clientsByProxyAddress.remove(proxyAddress, client));
                client.pipeline().remove(ReadTimeoutHandler.class);
                client.pipeline().remove(this).addLast(new Forwarder(server)).fireChannelRead(bytes);
            });
        }
    }

    /** Forwards one direction of a connection to {@code peer}. */
    private static final class Forwarder extends ClosingHandler {
        private final SocketChannel peer;

        Forwarder(SocketChannel peer) {
            this.peer = peer;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            peer.writeAndFlush(bytes);
            context.channel().config().setAutoRead(peer.isWritable());
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            peer.config().setAutoRead(context.channel().isWritable());
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> peer.shutdownOutput());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            peer.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private static class ClosingHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
