package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client shuts down its output while backpressure holds the end of its message in the socket's receive buffer. */
class HalfCloseTest {
    private CompletableFuture<Void> capacity = new CompletableFuture<>();

    @ParameterizedTest
    @ValueSource(ints = {200, 8000})
    void answersMessageAfterBackpressure(int lineCount) throws Exception {
        String content = ("x".repeat(998) + "\r\n").repeat(lineCount);
        try (SmtpFixture fixture = new SmtpFixture(SmtpFixture.SETTINGS, SmtpFixture.DIRECTORY);
                TestSmtpClient client = fixture.openSession()) {
            client.sendText("MAIL FROM:<a@example.org>\r\nRCPT TO:<user1@example.test>\r\nDATA\r\n")
                    .expectCodes(250, 250, 354);
            // A first message without backpressure makes the kernel enlarge the receive buffer.
            client.sendText(content + ".\r\nMAIL FROM:<a@example.org>\r\nRCPT TO:<user1@example.test>\r\nDATA\r\n")
                    .expectCodes(250, 250, 250, 354);
            fixture.source.holdCommits();
            fixture.source.setWriteResult(capacity);
            FutureTask<Void> upload = new FutureTask<>(() -> {
                client.sendText(content + ".\r\nQUIT\r\n").shutDownOutput();
                return null;
            });
            Thread.startVirtualThread(upload);

            await().pollInterval(Duration.ofMillis(10)).until(() -> {
                releaseOneWrite(fixture);
                return fixture.source.getHeldCommitCount() == 1;
            });
            upload.get();
            Thread.sleep(100);
            fixture.source.releaseCommits();

            client.expectCodes(250, 221).expectEndOfStream();
            assertThat(fixture.listMessages().stream().map(content::equals)).containsExactly(true, true);
        }
    }

    @Test
    @ExpectedFailure(issue = "XM2", message = "reply after close_notify")
    void answersMessageAfterATlsHalfClose() throws Exception {
        try (SmtpFixture fixture = new SmtpFixture(SmtpFixture.SETTINGS, SmtpFixture.DIRECTORY);
                TestSmtpClient client = fixture.openSession()) {
            client.sendText("STARTTLS\r\n").expectCodes(220).startTls();
            client.sendText("EHLO client.test\r\n" + TestSmtpClient.ENVELOPE).expectCodes(250, 250, 250, 354);
            fixture.source.holdCommits();
            client.sendText("content\r\n.\r\n").shutDownOutput();
            await().until(() -> fixture.source.getHeldCommitCount() == 1);
            // Each loop polls its sockets before it runs a delayed task, so the server has then read close_notify.
            for (var eventLoop : fixture.eventLoops) {
                eventLoop.schedule(() -> {}, 50, TimeUnit.MILLISECONDS).sync();
            }
            fixture.source.releaseCommits();

            assertThatCode(() -> client.expectCodes(250))
                    .as("reply after close_notify")
                    .doesNotThrowAnyException();
        }
    }

    private void releaseOneWrite(SmtpFixture fixture) {
        CompletableFuture<Void> previous = capacity;
        capacity = new CompletableFuture<>();
        fixture.source.setWriteResult(capacity);
        previous.complete(null);
    }
}
