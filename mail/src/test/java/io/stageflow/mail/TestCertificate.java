package io.stageflow.mail;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A self-signed ECDSA certificate for {@code localhost}, generated once per test run. */
public final class TestCertificate {
    private static final SslContext SERVER_CONTEXT = createServerContext();

    private TestCertificate() {}

    public static SslContext getServerContext() {
        return SERVER_CONTEXT;
    }

    private static SslContext createServerContext() {
        try {
            byte[] pem = TestProcess.runCommand(
                            "openssl",
                            "req",
                            "-x509",
                            "-newkey",
                            "ec",
                            "-pkeyopt",
                            "ec_paramgen_curve:P-256",
                            "-nodes",
                            "-subj",
                            "/CN=localhost",
                            "-keyout",
                            "-")
                    .getBytes(UTF_8);
            return SslContextBuilder.forServer(new ByteArrayInputStream(pem), new ByteArrayInputStream(pem))
                    .sslProvider(SslProvider.OPENSSL)
                    .build();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
