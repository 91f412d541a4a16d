package io.stageflow.mail.smtp;

import static io.stageflow.mail.smtp.TestSmtpClient.ENVELOPE;
import static io.stageflow.mail.smtp.TestSmtpClient.MAIL;
import static io.stageflow.mail.smtp.TestSmtpClient.RCPT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.core.testing.InMemorySource;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SmtpSessionTest {
    @AutoClose
    private final EmbeddedSession session = new EmbeddedSession(SmtpFixture.DIRECTORY);

    private final InMemorySource<Envelope> source = session.runtime.getSource();

    private void expectCodes(String text, Integer... codes) {
        assertThat(session.sendText(text)).containsExactly(codes);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MAIL FROM:<>                                        | 250
            mail from: <a@example.org> size=10 body=8bitmime    | 250
            MAIL FROM:a@example.org                             | 250
            MAIL FROM:<"a > b"@example.org> AUTH=<>  SMTPUTF8   | 250
            MAIL FROM:<@relay.test,@mx.test:a@[IPv6:::1]>       | 250
            MAIL FROM:<a@example.org> SIZE=20001                | 552
            MAIL FROM:<a@example.org> SIZE=99999999999999999999 | 552
            MAIL FROM:<a@example.org> SIZE=-1                   | 501
            MAIL FROM:<a@example.org> BODY=BINARYMIME           | 501
            MAIL FROM:<a@example.org> RET=FULL                  | 555
            MAIL FROM:<a@example.org                            | 501
            MAIL FROM:<"a@example.org>                          | 501
            MAIL FROM:                                          | 501
            MAIL                                                | 501
            RCPT TO:<user1@example.test>                        | 503
            RCPT TO:<>                                          | 501
            DATA                                                | 503
            EHLO                                                | 501
            NOOP text                                           | 250
            VRFY user1                                          | 252
            STARTTLS                                            | 502
            SEND                                                | 500
            """)
    void answersCommand(String line, int expectedCode) {
        expectCodes(line + "\r\nNOOP\r\n", expectedCode, 250);
    }

    @Test
    void resolvesRecipientsAndRejectsOnlyUnknownOnes() {
        expectCodes(MAIL + "DATA\r\n", 250, 554);
        for (String address : List.of(
                "user2000@example.test",
                "user01@example.test",
                "user1@example.org",
                "user1",
                "user15555550123456789012@example.test",
                "user1%example.org@example.test")) {
            expectCodes("RCPT TO:<" + address + ">\r\n", 550);
        }
        expectCodes(
                RCPT + "Rcpt To: <USER1+tag@Example.Test>\r\nRCPT TO:<Postmaster>\r\nDATA\r\n.\r\nQUIT\r\n",
                250,
                250,
                250,
                354,
                250,
                221);
        assertThat(session.runtime.listRequests().getFirst().keys())
                .containsExactly("user1@example.test", "postmaster@example.test");
        assertThat(session.listMessages()).containsExactly("");
    }

    @Test
    void prependsTraceHeadersThatClientTextCannotExtend() {
        expectCodes("EHLO a\rX-Spam: (no)\r\nMAIL FROM:<a\rX:y@example.org>\r\n", 250, 501);
        expectCodes(
                new String("MAIL FROM:<jörg@example.org> SMTPUTF8\r\n".getBytes(UTF_8), StandardCharsets.ISO_8859_1)
                        + RCPT + "DATA\r\n.\r\n",
                250,
                250,
                354,
                250);
        InMemoryRuntime.Request<Envelope> request =
                session.runtime.listRequests().getFirst();
        assertThat(new String(request.body(), UTF_8))
                .startsWith(
                        "Return-Path: <jörg@example.org>\r\nReceived: from a?X-Spam:??no? ([192.0.2.7])\r\n\tby mx.example.test with UTF8SMTP for <")
                .endsWith(" +0000\r\n");
        assertThat(request.input().getBodySizeBytes()).isEqualTo(request.body().length);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n.\n", "\n.\r\n", "\r\n.\n", "\r.\r", "\r.\r\n", "\r\n.\r", "\r\n\0.\r\n", "\r\n.\r\r\n"})
    void endsDataOnlyAtCrlfDotCrlf(String sequence) {
        expectCodes(ENVELOPE + "text" + sequence + ENVELOPE + "\r\n.\r\n", 250, 250, 354, 250);
        assertThat(session.listMessages()).singleElement().asString().contains(ENVELOPE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DATA\r\n by b\r\n.\r\n", "DATA\r\n. by b\r\n.\r\n", "BDAT 0\r\nBDAT 7 LAST\r\n by b\r\n"})
    void keepsAFirstLineWithWhiteSpaceOutOfTheReceivedField(String content) {
        session.sendText(MAIL + RCPT + content);
        session.sendInReads(MAIL + RCPT + content, 1);
        assertThat(session.listMessages()).hasSize(2).containsOnly("X-Invalid-Header:\r\n by b\r\n");
    }

    @Test
    void repeatsATemporaryRefusalForPipelinedChunks() {
        expectCodes(MAIL, 250);
        source.setKeyRefusal("user1@example.test", OverloadReason.KEY_FLOODED);
        expectCodes(RCPT + "BDAT 3\r\nabcBDAT 3 LAST\r\ndef", 452, 452, 452);
    }

    @Test
    void discardsTheChunksAfterARefusedOne() {
        expectCodes(
                MAIL + "RCPT TO:<absent@example.test>\r\nBDAT 3\r\nabc" + RCPT + "BDAT 3 LAST\r\ndef",
                250,
                550,
                554,
                503,
                503);
        assertThat(session.listMessages()).isEmpty();
    }

    @Test
    void limitsRecipientsAndReturnsTheirPermits() {
        for (int messageIndex = 0; messageIndex < 120; messageIndex++) {
            assertThat(session.sendText("RSET\r\n" + MAIL + RCPT.repeat(1000)))
                    .hasSize(1002)
                    .containsOnly(250);
            expectCodes(RCPT + "DATA\r\n.\r\n", 452, 354, 250);
        }
    }

    @Test
    void limitsMessageSizeLineLengthAndCommandCount() {
        String largest = "x".repeat(EmbeddedSession.MAX_MESSAGE_SIZE_BYTES - 2) + "\r\n";
        expectCodes(
                ENVELOPE + largest + ".\r\n" + ENVELOPE + "x" + largest + ".\r\n",
                250,
                250,
                354,
                250,
                250,
                250,
                354,
                552);
        expectCodes(MAIL + RCPT + "BDAT 20001\r\nx" + largest + "BDAT 0 LAST\r\n", 250, 250, 552, 503);
        assertThat(session.listMessages()).containsExactly(largest);
        expectCodes("NOOP " + "x".repeat(3000));
        expectCodes("QUIT\r\nNOOP\r\n", 500, 250);
        assertThat(session.sendText("NOOP\r\n".repeat(SmtpSession.MAX_COMMANDS_PER_MESSAGE)))
                .endsWith(250, 421);
    }

    @Test
    void joinsChunksAndDiscardsThoseWithoutATransaction() {
        expectCodes("BDAT 6\r\nQUIT\r\n", 503);
        expectCodes(
                MAIL + RCPT + "BDAT 6\r\na\r\n.\r\nDATA\r\n" + RCPT + "BDAT 2\r\n..bdat 0 last\r\n",
                250,
                250,
                250,
                503,
                503,
                250,
                250);
        assertThat(session.listMessages()).containsExactly("a\r\n.\r\n..");
        expectCodes("BDAT x\r\nNOOP\r\n", 501);
        assertThat(session.channel.isOpen()).isFalse();
    }

    @Test
    void refusesTemporarilyBeforeTheBody() {
        source.setLoad(4);
        expectCodes(ENVELOPE, 451, 451, 451);
        source.setLoad(0);
        source.setKeyRefusal("user2@example.test", OverloadReason.KEY_FLOODED);
        source.setKeyRefusal("user3@example.test", OverloadReason.PARTITION_BEHIND);
        expectCodes(
                MAIL + "RCPT TO:<user2@example.test>\r\nRCPT TO:<user3@example.test>\r\n" + RCPT + "DATA\r\n.\r\n",
                250,
                452,
                451,
                250,
                354,
                250);
        assertThat(session.runtime.listRequests().getFirst().keys()).containsExactly("user1@example.test");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsThePipelinedCommandsOfATrustedSenderUntilThereIsRoom(boolean disconnects) {
        try (EmbeddedSession relay = new EmbeddedSession(SmtpFixture.DIRECTORY, List.of(IpRange.parseRange("::1")))) {
            relay.runtime.getSource().setLoad(4);
            assertThat(relay.sendText(ENVELOPE)).isEmpty();
            if (disconnects) {
                relay.channel.close();
            }
            relay.runtime.getSource().setLoad(0);
            relay.timers.remove().run();
            assertThat(relay.readCodes()).isEqualTo(disconnects ? List.of() : List.of(250, 250, 354));
            assertThat(relay.runtime.getSource().getOpenUploadCount()).isEqualTo(disconnects ? 0 : 1);
        }
    }

    @Test
    void endsATransactionWhoseRecipientsAreAllRefusedTemporarily() {
        source.setKeyRefusal("user2@example.test", OverloadReason.KEY_FLOODED);
        expectCodes(MAIL + "RCPT TO:<user2@example.test>\r\nDATA\r\nRSET\r\n", 250, 452, 452, 250);
        expectCodes(MAIL + "RCPT TO:<nobody@example.test>\r\nDATA\r\n", 250, 550, 554);
    }

    @Test
    void closesAConnectionAfterPersistentRefusals() {
        source.setLoad(4);
        IntStream.range(0, 20).forEach(_ -> expectCodes(MAIL, 451));
        expectCodes(MAIL, 421);
        assertThat(session.channel.isOpen()).isFalse();
    }

    @Test
    void holdsLaterRepliesUntilTheCommitIsAcknowledged() {
        source.holdCommits();
        expectCodes(ENVELOPE + ".\r\nSEND\r\n", 250, 250, 354);
        source.releaseCommits();
        assertThat(session.readCodes()).containsExactly(250, 500);
    }

    @Test
    void finishesATransactionBeforeAGracefulShutdown() {
        source.holdCommits();
        expectCodes(MAIL, 250);
        session.connection.requestShutdownAfterTransaction();
        expectCodes(ENVELOPE.substring(MAIL.length()), 250, 354);
        expectCodes(".\r\n" + MAIL);
        source.releaseCommits();
        assertThat(session.readCodes()).containsExactly(250, 421);
    }

    @Test
    void closesOnlyAnIdleSessionAtAGracefulShutdown() {
        session.connection.requestShutdownWhenIdle();
        advanceSeconds(SmtpConnection.SHUTDOWN_IDLE_SECONDS);
        expectCodes(MAIL, 250);
        advanceSeconds(SmtpConnection.SHUTDOWN_IDLE_SECONDS + 1);
        expectCodes("RSET\r\n", 250);
        advanceSeconds(SmtpConnection.SHUTDOWN_IDLE_SECONDS + 1);
        assertThat(session.readCodes()).containsExactly(421);
        assertThat(session.channel.isOpen()).isFalse();
    }

    @Test
    void answersACommitBeforeShutdown() {
        source.holdCommits();
        expectCodes(ENVELOPE + ".\r\n" + MAIL, 250, 250, 354);
        session.connection.requestShutdown();
        assertThat(session.readCodes()).isEmpty();
        source.releaseCommits();
        assertThat(session.readCodes()).containsExactly(250, 421);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void closesWithoutAReplyWhenACommitFailsOrTimesOut(boolean isFailure) {
        source.holdCommits();
        expectCodes(ENVELOPE + ".\r\nQUIT\r\n", 250, 250, 354);
        if (isFailure) {
            source.failCommits();
        } else {
            advanceSeconds(SmtpConnection.IDLE_TIMEOUT_SECONDS + 1);
        }
        assertThat(session.readCodes()).isEmpty();
        assertThat(session.channel.isOpen()).isFalse();
    }

    @Test
    void refusesABodyThatReachedNoDisk() {
        source.holdCommits();
        expectCodes(ENVELOPE + ".\r\n" + MAIL, 250, 250, 354);
        source.failCommits(new RequestNotStoredException("no stream is open"));
        assertThat(session.readCodes()).containsExactly(451, 421);
        assertThat(session.channel.isOpen()).isFalse();
    }

    @Test
    void stopsReadingUntilTheUploadHasCapacity() {
        CompletableFuture<Void> capacity = new CompletableFuture<>();
        source.setWriteResult(capacity);
        expectCodes(ENVELOPE + "a", 250, 250, 354);
        expectCodes("b".repeat(10_000) + "\r\n.\r\n");
        assertThat(session.channel.config().isAutoRead()).isFalse();
        capacity.complete(null);
        assertThat(session.readCodes()).containsExactly(250);
        assertThat(session.channel.config().isAutoRead()).isTrue();
        assertThat(session.listMessages()).containsExactly("a" + "b".repeat(10_000) + "\r\n");
    }

    @Test
    void refusesAMessageWhoseUploadFails() {
        source.setWriteResult(CompletableFuture.failedFuture(new UnavailableException("memory is exhausted")));
        expectCodes(ENVELOPE + "a\r\n", 250, 250, 354);
        expectCodes("QUIT\r\n.\r\nNOOP\r\n", 451, 250);
        assertThat(session.listMessages()).isEmpty();
    }

    @Test
    void closesAnIdleConnection() {
        advanceSeconds(SmtpConnection.IDLE_TIMEOUT_SECONDS);
        assertThat(session.readCodes()).isEmpty();
        advanceSeconds(1);
        assertThat(session.readCodes()).containsExactly(421);
    }

    @Test
    void closesATricklingConnectionOnlyUnderPressure() {
        expectCodes(ENVELOPE, 250, 250, 354);
        for (int second = 0; second < 2 * SmtpConnection.IDLE_TIMEOUT_SECONDS; second++) {
            expectCodes("x");
            advanceSeconds(1);
        }
        session.permit.reportMemoryPressure();
        advanceSeconds(1);
        assertThat(session.readCodes()).containsExactly(421);
    }

    @Test
    void keepsAConnectionWhoseRecipientsAreFlooded() {
        source.setKeyRefusal("user1@example.test", OverloadReason.KEY_FLOODED);
        session.permit.reportMemoryPressure();
        for (int second = 0; second < 20; second++) {
            expectCodes(MAIL + "RCPT TO:<user1@example.test>\r\nDATA\r\n", 250, 452, 452);
            advanceSeconds(1);
        }
        assertThat(session.channel.isOpen()).isTrue();
    }

    @Test
    void closesAConnectionThatMostlyFloods() {
        source.setKeyRefusal("user1@example.test", OverloadReason.KEY_FLOODED);
        expectCodes(ENVELOPE, 250, 452, 452);
        source.setLoad(0.5);
        expectCodes(ENVELOPE, 250, 452, 421);
        assertThat(session.channel.isOpen()).isFalse();
    }

    @Test
    void countsOneRefusalPerPipelinedEnvelope() {
        source.setLoad(4);
        IntStream.range(0, 20).forEach(_ -> expectCodes(ENVELOPE, 451, 451, 451));
    }

    private void advanceSeconds(int count) {
        IntStream.range(0, count).forEach(_ -> session.connection.checkTimeouts());
    }
}
