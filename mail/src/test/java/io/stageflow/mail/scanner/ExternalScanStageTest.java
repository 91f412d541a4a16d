package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.TestProcess;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalScanStageTest {
    private static final Envelope ENVELOPE = Envelope.newBuilder()
            .setClientAddress(ByteString.fromHex("c0000207"))
            .setHeloName("client.test")
            .setReversePath("jörg@bücher.test")
            .addRecipients("a@example.test")
            .addRecipients("b@example.test")
            .build();

    @TempDir
    Path serverDirectory;

    private final InetSocketAddress address = TestProcess.findFreeAddress();

    ExternalScanStageTest() throws IOException {}

    @Test
    void scansWithClamdAndFollowsItsAvailability() throws Exception {
        Files.writeString(
                serverDirectory.resolve("test.ndb"),
                "Test.Marker:0:*:" + HexFormat.of().formatHex("scanner test marker".getBytes(UTF_8)) + "\n");
        Files.writeString(
                serverDirectory.resolve("clamd.conf"),
                "Foreground yes\nStreamMaxLength 1M\nTCPAddr 127.0.0.1\nTCPSocket %d\nDatabaseDirectory %s\n"
                        .formatted(address.getPort(), serverDirectory));
        ExternalScanStage stage = createStage(new ClamdScanner(address));
        assertThatThrownBy(() -> scanText(stage, ENVELOPE, "text")).isInstanceOf(UnavailableException.class);
        assertThat(stage.isAvailable()).isFalse();
        try (TestProcess _ = TestProcess.startServer(serverDirectory, address, "/usr/sbin/clamd", "-c", "clamd.conf")) {
            stage.checkDaemons();
            assertThat(scanText(stage, ENVELOPE, "text")).isEqualTo("INBOX X-Virus-Status: Clean\r\n");
            assertThat(scanText(stage, ENVELOPE, "scanner test marker"))
                    .isEqualTo("Junk X-Virus-Status: Infected (Test.Marker.UNOFFICIAL)\r\n");
            assertThatThrownBy(() -> scanText(stage, ENVELOPE, "line\r\n".repeat(400_000)))
                    .isInstanceOf(IOException.class);
            assertThat(stage.isAvailable()).isTrue();
        }
        stage.checkDaemons();
        assertThat(stage.isAvailable()).isFalse();
    }

    /** The configuration loads no module, so Rspamd makes no network lookup. */
    @Test
    void passesTheEnvelopeToRspamd() throws Exception {
        Files.writeString(serverDirectory.resolve("rules.lua"), """
                rspamd_config.ENVELOPE_MATCHES = {score = 9, callback = function(task)
                  return tostring(task:get_from_ip()) == '192.0.2.7' and task:get_helo() == 'client.test'
                    and task:get_from('smtp')[1].addr == 'j?rg@xn--bcher-kva.test' and #task:get_recipients('smtp') == 2
                end}
                """);
        Path configuration = Files.writeString(
                serverDirectory.resolve("rspamd.conf"), """
                options { filters = ""; disable_hyperscan = true; disable_monitoring = true; tempdir = "%1$s"; dns { nameserver = ["127.0.0.1:%2$d"]; } }
                logging { type = "console"; level = "warning"; }
                actions { add_header = 6; reject = 15; }
                lua = "%1$s/rules.lua";
                worker "normal" { bind_socket = "127.0.0.1:%2$d"; count = 1; }
                """.formatted(serverDirectory, address.getPort()));
        RspamdScanner scanner = new RspamdScanner(address);
        ExternalScanStage stage = createStage(scanner);
        try (TestProcess _ = TestProcess.startServer(
                serverDirectory,
                address,
                "rspamd",
                "--no-fork",
                "--insecure",
                "-c",
                configuration.toString(),
                "--var=DBDIR=" + serverDirectory)) {
            Awaitility.await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(scanner::pingDaemon);
            assertThat(scanText(stage, ENVELOPE, "text")).isEqualTo("Junk X-Rspamd-Status: Yes, score=9.0\r\n");
            assertThat(scanText(stage, ENVELOPE.toBuilder().setReversePath("").build(), "text"))
                    .isEqualTo("INBOX X-Rspamd-Status: No, score=0.0\r\n");
        }
    }

    private static String scanText(ExternalScanStage stage, Envelope envelope, String text) throws Exception {
        Delivery delivery =
                stage.processItem(envelope, Body.wrap(("Subject: Test\r\n\r\n" + text + "\r\n").getBytes(UTF_8)));
        return (delivery.getIsJunk() ? "Junk " : "INBOX ")
                + delivery.getHeaderPrefix().toStringUtf8();
    }

    private static ExternalScanStage createStage(ExternalScanner scanner) {
        return new ExternalScanStage(
                new StatelessStage<>() {
                    @Override
                    public Delivery processItem(Envelope input, Body body) {
                        return Delivery.getDefaultInstance();
                    }

                    @Override
                    public Delivery createFallback(Envelope input) {
                        return Delivery.getDefaultInstance();
                    }
                },
                List.of(scanner));
    }
}
