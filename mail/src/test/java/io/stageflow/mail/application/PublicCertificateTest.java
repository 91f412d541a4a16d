package io.stageflow.mail.application;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.TestProcess;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublicCertificateTest {
    @TempDir
    Path directory;

    @Test
    void keepsItsCertificateIfTheNewOneCannotServe() throws IOException {
        writeCertificate("rsa:2048");
        Settings settings = readSettings();
        PublicCertificate certificate = new PublicCertificate(settings);
        var context = certificate.getContext();

        writeCertificate("rsa-pss");

        assertThatThrownBy(settings::reloadFiles).hasMessageContaining("fails a handshake with protocol=TLSv1.2");
        assertThat(certificate.getContext()).isSameAs(context);
    }

    @Test
    void replacesNoGoodCertificateWithOneThatClientsReject() throws IOException {
        writeCertificate("rsa:1024");
        Settings settings = readSettings();
        PublicCertificate certificate = new PublicCertificate(settings);
        settings.reloadFiles();
        writeCertificate("rsa:2048");
        settings.reloadFiles();
        var context = certificate.getContext();

        String file = directory.resolve("certificate.pem").toString();
        String keyFile = directory.resolve("key.pem").toString();
        TestProcess.runCommand("openssl", "x509", "-in", file, "-signkey", keyFile, "-days", "-1", "-out", file);
        assertThatThrownBy(settings::reloadFiles).hasMessageContaining("it is valid from");
        writeCertificate("rsa:1024");
        assertThatThrownBy(settings::reloadFiles).hasMessageContaining("fewer than 2048 bits");
        assertThat(certificate.getContext()).isSameAs(context);
    }

    @Test
    void readsOneFileWithTheKeyAndTheCertificate() throws IOException {
        writeCertificate("rsa:2048");
        Path certificateFile = directory.resolve("certificate.pem");
        Path keyFile = directory.resolve("key.pem");
        String certificate = Files.readString(certificateFile);
        String key = Files.readString(keyFile);
        for (String content :
                List.of(key + certificate, certificate + key, (key + certificate).replace("\n", "\r\n"))) {
            Files.writeString(certificateFile, content);
            Files.writeString(keyFile, content);
            assertThat(new PublicCertificate(readSettings()).getContext()).isNotNull();
        }
    }

    @Test
    void countsFailedHandshakesByCause() throws IOException {
        writeCertificate("rsa:2048");
        PublicCertificate certificate = new PublicCertificate(readSettings());
        Metrics metrics = new Metrics();
        certificate.registerMetrics(metrics);

        new EmbeddedChannel(certificate.getContext().newHandler(UnpooledByteBufAllocator.DEFAULT))
                .pipeline()
                .fireChannelRead(Unpooled.copiedBuffer("EHLO a.test\r\n", US_ASCII));

        assertThat(metrics.listMetrics())
                .filteredOn(metric -> metric.name().equals("tls_failed_handshakes")
                        && metric.supplier().getAsDouble() == 1)
                .extracting(Metrics.Metric::labels)
                .containsExactly(List.of("cause", "plaintext"));
    }

    private Settings readSettings() throws IOException {
        return Settings.readFile(Files.writeString(
                directory.resolve("node.conf"), "tls.certificate_file=certificate.pem\ntls.key_file=key.pem\n"));
    }

    private void writeCertificate(String keyType) throws IOException {
        TestProcess.runCommand(
                "openssl",
                "req",
                "-x509",
                "-nodes",
                "-subj",
                "/CN=localhost",
                "-newkey",
                keyType,
                "-keyout",
                directory.resolve("key.pem").toString(),
                "-out",
                directory.resolve("certificate.pem").toString());
    }
}
