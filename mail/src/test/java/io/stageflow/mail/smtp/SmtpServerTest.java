package io.stageflow.mail.smtp;

import static io.stageflow.mail.smtp.TestSmtpClient.ENVELOPE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.util.concurrent.EventExecutor;
import io.stageflow.mail.TestProcess;
import jakarta.mail.Session;
import jakarta.mail.Transport;
import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmtpServerTest {
    @AutoClose
    private final SmtpFixture fixture = new SmtpFixture(SmtpFixture.SETTINGS, SmtpFixture.DIRECTORY);

    SmtpServerTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(strings = {"-1", "100000"})
    void receivesFromAngusMailWithDataAndChunks(String chunkSize) throws Exception {
        var properties = new Properties();
        properties.putAll(Map.of(
                "mail.smtp.host",
                "127.0.0.1",
                "mail.smtp.port",
                fixture.getPort(),
                "mail.smtp.starttls.enable",
                "true",
                "mail.smtp.localhost",
                "client.test",
                "mail.smtp.ssl.trust",
                "*",
                "mail.smtp.ssl.checkserveridentity",
                "false",
                "mail.smtp.chunksize",
                chunkSize,
                "mail.from",
                "sender@example.org"));
        MimeMessage message = new MimeMessage(Session.getInstance(properties));
        message.setRecipients(jakarta.mail.Message.RecipientType.TO, "user1@example.test, user2@example.test");
        // Angus Mail 2.0.5 stuffs dots in BDAT chunks too, contrary to RFC 3030, so only DATA has leading dots here.
        message.setText((chunkSize.equals("-1") ? ".\r\n..line\r\n" : "a line.\r\n").repeat(200_000));
        Transport.send(message);
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        message.writeTo(expected);
        assertThat(fixture.listMessages()).containsExactly(expected.toString(UTF_8));
        assertThat(fixture.runtime.listRequests().getFirst().body())
                .asString(UTF_8)
                .contains(" with ESMTPS; ");
    }

    @Test
    void receivesFromSwaksAndSmtplib() throws IOException {
        TestProcess.runCommand(
                "swaks",
                "--server",
                "127.0.0.1:" + fixture.getPort(),
                "--pipeline",
                "--tls",
                "--helo",
                "client.test",
                "--from",
                "a@example.org",
                "--to",
                "user1@example.test",
                "--body",
                "from swaks");
        TestProcess.runCommand("python3", "-c", """
                import smtplib, sys
                with smtplib.SMTP("127.0.0.1", int(sys.argv[1]), "client.test", 30) as client:
                    client.starttls()
                    client.sendmail("j\\xf6rg@example.org", ["user1@example.test"], b".from smtplib", ["SMTPUTF8"])
                """, Integer.toString(fixture.getPort()));
        assertThat(fixture.listMessages())
                .satisfiesExactly(
                        first -> assertThat(first).contains("from swaks"),
                        second -> assertThat(second).isEqualTo(".from smtplib\r\n"));
    }

    @Test
    void discardsPlaintextAndStateAtStartTls() throws Exception {
        try (TestSmtpClient client = fixture.openSession()) {
            client.sendText("STARTTLS\r\nEHLO injected\r\n").expectCodes(220).startTls();
            client.sendText(TestSmtpClient.MAIL + "EHLO client.test\r\nSTARTTLS\r\nQUIT\r\n")
                    .expectCodes(503, 250, 503, 221)
                    .expectEndOfStream();
        }
    }

    @Test
    void refusesNewConnectionsBeforeOpenOnesAndRecovers() throws IOException {
        try (TestSmtpClient greeted = fixture.openSession()) {
            fixture.source.setLoad(1.75);
            for (int index = 0; index < 20; index++) {
                try (TestSmtpClient refused = fixture.connectFrom("127.0.0.2")) {
                    refused.expectCodes(421).expectEndOfStream();
                }
            }
            greeted.sendText(ENVELOPE + ".\r\n").expectCodes(250, 250, 354, 250);
        }
        fixture.source.setLoad(0);
        for (int index = 0; index < 20; index++) {
            fixture.openSession().close();
        }
    }

    @Test
    void refusesConnectionsWhileTheEventLoopsAreBlocked() throws IOException {
        CompletableFuture<Void> release = new CompletableFuture<>();
        fixture.eventLoops.forEach(eventLoop -> eventLoop.execute(release::join));
        fixture.source.setLoad(4);
        try {
            for (int index = 0; index < 20; index++) {
                try (TestSmtpClient refused = fixture.connectFrom("127.0.0.2")) {
                    refused.expectCodes(421).expectEndOfStream();
                }
            }
        } finally {
            release.complete(null);
        }
    }

    @Test
    void spendsLittleEventLoopTimeOnAConnectionFlood() throws IOException {
        fixture.source.setLoad(4);
        long startLoopNanos = sumEventLoopCpuNanos();
        long startAcceptNanos = sumAcceptThreadCpuNanos();
        for (int batch = 0; batch < 20; batch++) {
            List<TestSmtpClient> clients = new ArrayList<>();
            while (clients.size() < 100) {
                clients.add(fixture.connectFrom("127.0.0.2"));
            }
            for (TestSmtpClient client : clients) {
                try (client) {
                    client.expectCodes(421);
                }
            }
        }
        double loopNanos = (double) (sumEventLoopCpuNanos() - startLoopNanos);
        double acceptNanos = (double) (sumAcceptThreadCpuNanos() - startAcceptNanos);
        assertThat(loopNanos / (loopNanos + acceptNanos)).isLessThan(0.3);
    }

    private long sumEventLoopCpuNanos() {
        long cpuNanos = 0;
        for (EventExecutor eventLoop : fixture.eventLoops) {
            cpuNanos += CompletableFuture.supplyAsync(
                            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, eventLoop)
                    .join();
        }
        return cpuNanos;
    }

    private static long sumAcceptThreadCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("smtp-accept"))
                // The threads of earlier fixtures may still be stopping.
                .sorted(Comparator.comparingLong(Thread::threadId).reversed())
                .limit(2)
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    @Test
    void answersAClientThatShutsDownItsOutput() throws IOException {
        fixture.source.holdCommits();
        try (TestSmtpClient client = fixture.openSession()) {
            client.sendText(ENVELOPE + "first\r\n.\r\n" + ENVELOPE + "incomplete")
                    .shutDownOutput();
            await().until(() -> fixture.source.getHeldCommitCount() == 1);
            fixture.source.releaseCommits();
            client.expectCodes(250, 250, 354, 250, 250, 250, 354).expectEndOfStream();
        }
        await().until(() -> fixture.source.getOpenUploadCount() == 0);
        assertThat(fixture.listMessages()).containsExactly("first\r\n");
    }

    @Test
    void closesOpenConnectionsAtShutdown() throws IOException {
        try (TestSmtpClient client = fixture.openSession()) {
            fixture.server.close();
            client.expectCodes(421).expectEndOfStream();
        }
    }

    @Test
    void reportsAPortThatAnotherServerUses() {
        SmtpSettings settings = SmtpFixture.createSettings(
                fixture.server.getLocalAddress(), SmtpSettings.DEFAULT_MAX_MESSAGE_SIZE_BYTES);
        assertThatThrownBy(() -> new SmtpFixture(settings, SmtpFixture.DIRECTORY))
                .isInstanceOf(BindException.class)
                .hasMessageContaining("127.0.0.1:" + fixture.getPort());
    }
}
