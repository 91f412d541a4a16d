package io.stageflow.server.tls;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Proves in memory that a certificate can serve. The JDK accepts keys with which BoringSSL cannot sign. */
public final class HandshakeCheck {
    private HandshakeCheck() {}

    /** Fails unless {@code client} and {@code server} complete a handshake with the TLS version {@code protocol}. */
    public static void requireHandshake(SslContext server, SslContext client, String protocol, Path certificateFile)
            throws IOException {
        SslHandler clientHandler = client.newHandler(UnpooledByteBufAllocator.DEFAULT);
        clientHandler.engine().setEnabledProtocols(new String[] {protocol});
        SslHandler serverHandler = server.newHandler(UnpooledByteBufAllocator.DEFAULT);
        EmbeddedChannel serverChannel = new EmbeddedChannel(serverHandler);
        EmbeddedChannel clientChannel = new EmbeddedChannel(clientHandler);
        while (forwardOutput(clientChannel, serverChannel) || forwardOutput(serverChannel, clientChannel)) {
            // Each pass moves one flight of the handshake.
        }
        serverChannel.unsafe().closeForcibly();
        clientChannel.unsafe().closeForcibly();
        for (SslHandler handler : List.of(serverHandler, clientHandler)) {
            Future<?> handshake = handler.handshakeFuture();
            if (!handshake.isSuccess()) {
                throw new IOException(
                        "the certificate in file=%s fails a handshake with protocol=%s; use an RSA or ECDSA key: %s"
                                .formatted(certificateFile, protocol, handshake.cause()));
            }
        }
    }

    private static boolean forwardOutput(EmbeddedChannel sender, EmbeddedChannel receiver) {
        boolean hasOutput = !sender.outboundMessages().isEmpty();
        while (!sender.outboundMessages().isEmpty()) {
            receiver.pipeline().fireChannelRead(sender.readOutbound()).fireChannelReadComplete();
        }
        return hasOutput;
    }
}
