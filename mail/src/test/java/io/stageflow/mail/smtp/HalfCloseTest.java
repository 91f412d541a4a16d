package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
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

    private void releaseOneWrite(SmtpFixture fixture) {
        CompletableFuture<Void> previous = capacity;
        capacity = new CompletableFuture<>();
        fixture.source.setWriteResult(capacity);
        previous.complete(null);
    }
}
