package io.stageflow.mail.application;

import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.server.config.Settings;
import io.stageflow.server.tls.Certificates;
import io.stageflow.server.tls.HandshakeCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reloadable certificate of SMTP and IMAP, from the {@code tls.*} settings. Thread-safe. */
final class PublicCertificate {
    private record LoadedCertificate(SslContext context, X509Certificate leaf) {}

    private static final int MIN_RSA_BIT_COUNT = 2048;

    private final HandshakeFailures failures = new HandshakeFailures();
    private final @Nullable Supplier<LoadedCertificate> certificate;

    PublicCertificate(Settings settings) {
        certificate = settings.findReloadable(
                        "tls.certificate_file",
                        value -> loadCertificate(
                                settings.resolvePath(value), settings.require("tls.key_file", settings::resolvePath)))
                .orElse(null);
    }

    /** Returns null if no certificate is configured. */
    @Nullable
    SslContext getContext() {
        return certificate == null ? null : certificate.get().context();
    }

    void registerMetrics(Metrics metrics) {
        Supplier<LoadedCertificate> configured = certificate;
        if (configured != null) {
            failures.registerMetrics(metrics);
            Certificates.registerExpiryGauge(
                    metrics,
                    "public",
                    () -> configured.get().leaf().getNotAfter().toInstant());
        }
    }

    private LoadedCertificate loadCertificate(Path certificateFile, Path keyFile) throws IOException {
        X509Certificate[] chain = Certificates.readCertificates(certificateFile);
        // A start accepts such a certificate, because SMTP clients rarely verify it.
        String defect = findDefect(chain[0]);
        if (defect != null
                && certificate != null
                && findDefect(certificate.get().leaf()) == null) {
            throw new IOException(
                    "clients would reject the certificate in file=%s: %s".formatted(certificateFile, defect));
        }
        SslContext context = SslContextBuilder.forServer(Certificates.readMatchingKey(keyFile, chain[0]), chain)
                // OPENSSL would add a finalizer to each connection. A replaced context is not released, because
                // a handshake may be starting with it.
                .sslProvider(SslProvider.OPENSSL_REFCNT)
                // Netty's default compresses the certificate again in each handshake.
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build())
                .build();
        // Whether clients trust the issuer is not known here.
        SslContext client = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
        for (String protocol : List.of(SslProtocols.TLS_v1_2, SslProtocols.TLS_v1_3)) {
            HandshakeCheck.requireHandshake(context, client, protocol, certificateFile);
        }
        return new LoadedCertificate(failures.wrapContext(context), chain[0]);
    }

    /** Returns why clients reject {@code leaf} whoever has issued it, or null. */
    private static @Nullable String findDefect(X509Certificate leaf) {
        try {
            leaf.checkValidity();
        } catch (CertificateException _) {
            return "it is valid from %s to %s"
                    .formatted(
                            leaf.getNotBefore().toInstant(), leaf.getNotAfter().toInstant());
        }
        return leaf.getPublicKey() instanceof RSAKey key && key.getModulus().bitLength() < MIN_RSA_BIT_COUNT
                ? "its RSA key has fewer than %d bits".formatted(MIN_RSA_BIT_COUNT)
                : null;
    }
}
