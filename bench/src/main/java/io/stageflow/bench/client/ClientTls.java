package io.stageflow.bench.client;

import io.netty.channel.Channel;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;

/**
 * The TLS of senders and readers. It verifies no certificate: mail servers do not either (RFC 7435), and benchmark
 * mailboxes hold no secrets.
 */
final class ClientTls {
    private static final SslContext CONTEXT = createContext();

    private ClientTls() {}

    /** An engine without a peer name resumes no session, so each handshake is a full one, as of unrelated clients. */
    static void startTls(Channel channel) {
        SslHandler handler = CONTEXT.newHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addFirst("tls", handler);
    }

    private static SslContext createContext() {
        try {
            return SslContextBuilder.forClient()
                    .sslProvider(SslProvider.OPENSSL_REFCNT)
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .endpointIdentificationAlgorithm(null)
                    .option(OpenSslContextOption.GROUPS, new String[] {"x25519", "secp256r1"})
                    .build();
        } catch (SSLException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
