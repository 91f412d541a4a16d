package io.stageflow.mail.forward;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;

/** The server that takes all outbound mail. {@code userName} is empty if it needs no login. */
public record Smarthost(
        InetSocketAddress address,
        Tls tls,
        SSLSocketFactory tlsSockets,
        String userName,
        String password,
        String heloName) {
    /** With TLS, the certificate must have the name of {@code address}. */
    public enum Tls {
        NONE,
        STARTTLS,
        IMPLICIT
    }

    /** Returns sockets that trust only the certificates in the PEM file {@code authorityFile}. */
    public static SSLSocketFactory createTlsSockets(Path authorityFile) throws SSLException {
        SslContextBuilder builder =
                SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(authorityFile.toFile());
        return ((JdkSslContext) builder.build()).context().getSocketFactory();
    }

    @Override
    public String toString() {
        return address.getHostString() + ":" + address.getPort();
    }
}
