package io.stageflow.mail;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import javax.net.ssl.KeyManagerFactory;

/** A self-signed ECDSA certificate for {@code localhost}, generated once per test run. */
public final class TestCertificate {
    private static final String PASSWORD = "password";
    private static final SslContext SERVER_CONTEXT = createServerContext();

    private TestCertificate() {}

    public static SslContext getServerContext() {
        return SERVER_CONTEXT;
    }

    private static SslContext createServerContext() {
        try {
            Path file = Files.createTempDirectory("certificate").resolve("server.p12");
            TestProcess.runCommand(
                    System.getProperty("java.home") + "/bin/keytool",
                    "-genkeypair",
                    "-keyalg",
                    "EC",
                    "-groupname",
                    "secp256r1",
                    "-dname",
                    "CN=localhost",
                    "-storepass",
                    PASSWORD,
                    "-keystore",
                    file.toString());
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
            Files.delete(file);
            Files.delete(file.getParent());
            return SslContextBuilder.forServer(keys)
                    .sslProvider(SslProvider.OPENSSL)
                    .build();
        } catch (IOException | GeneralSecurityException failure) {
            throw new IllegalStateException("cannot create the test certificate", failure);
        }
    }
}
