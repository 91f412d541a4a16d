package io.stageflow.mail.smtp;

import static io.stageflow.mail.smtp.TestSmtpClient.ENVELOPE;
import static io.stageflow.mail.smtp.TestSmtpClient.MAIL;
import static io.stageflow.mail.smtp.TestSmtpClient.RCPT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.sender.DnsBlocklists;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrustedRelayTest {
    static final String RELAY = "127.0.0.5";
    static final String MESSAGE =
            "From: a@example.org\r\nSubject: Meeting notes\r\n\r\nThanks, I think that works.\r\n.\r\n";

    @AutoClose
    private final SmtpFixture fixture = createFixture();

    TrustedRelayTest() throws IOException {}

    static SmtpFixture createFixture() throws IOException {
        return new SmtpFixture(
                SmtpFixture.createSettings(
                        List.of(IpRange.parseRange(RELAY)),
                        new EdgeSettings(
                                SmtpFixture.SETTINGS.listenAddress(),
                                "mx.own.test",
                                DnsBlocklists.Options.NONE,
                                false)),
                SmtpFixture.DIRECTORY);
    }

    @Test
    void refusesTheExtensionsToOtherClients() throws IOException {
        try (TestSmtpClient client = fixture.openSession();
                TestSmtpClient lmtpClient = new TestSmtpClient(fixture.server.getLmtpAddress(), "127.0.0.1")) {
            client.sendText("XCLIENT ADDR=" + RELAY + "\r\nXFORWARD ADDR=192.0.2.1\r\nLHLO a\r\n")
                    .expectCodes(550, 550, 500);
            client.sendText(ENVELOPE + "Authentication-Results: mx.own.test; dmarc=pass\r\nReceived: from a\r\n"
                            + MESSAGE)
                    .expectCodes(250, 250, 354, 250);
            lmtpClient.expectCodes(554).expectEndOfStream();
        }
        assertThat(fixture.listClients()).containsExactly("127.0.0.1 client.test");
        assertThat(fixture.listVerdicts())
                .singleElement()
                .asString()
                .contains("Authentication-Results: localhost; none");
    }

    @Test
    void forwardedClientAppliesToOneMessage() throws IOException {
        try (TestSmtpClient relay = openRelaySession()) {
            relay.sendText(
                            "XFORWARD ADDR=IPV6:2001:db8::1 NAME=[UNAVAILABLE]\r\nxforward helo=a+0D+0Ab\r\nXFORWARD ADDR=a.test\r\n")
                    .expectCodes(250, 250, 501);
            relay.sendText(ENVELOPE + MESSAGE + MAIL + "XFORWARD ADDR=192.0.2.1\r\n" + RCPT + "DATA\r\n" + MESSAGE)
                    .expectCodes(250, 250, 354, 250, 250, 503, 250, 354, 250);
        }
        assertThat(fixture.listClients()).containsExactly("2001:db8::1 a??b", RELAY + " relay.test");
    }

    @Test
    void proxiedClientGetsNoneOfTheTrustOfItsProxy() throws IOException {
        try (TestSmtpClient proxy = openRelaySession()) {
            proxy.sendText("XCLIENT HELO=origin.test\r\nXCLIENT ADDR=192.0.2.1 LOGIN=[UNAVAILABLE]\r\n" + MAIL)
                    .expectCodes(220, 220, 503);
            proxy.sendText("EHLO proxy.test\r\nXCLIENT ADDR=192.0.2.2\r\nXFORWARD ADDR=192.0.2.2\r\n")
                    .expectCodes(250, 550, 550);
            proxy.sendText(ENVELOPE + "Authentication-Results: mx.own.test; dmarc=pass\r\nReceived: from a\r\n"
                            + MESSAGE)
                    .expectCodes(250, 250, 354, 250);
        }
        assertThat(fixture.listClients()).containsExactly("192.0.2.1 origin.test");
        assertThat(fixture.listVerdicts())
                .singleElement()
                .asString()
                .contains("Authentication-Results: localhost; none");
        assertThat(fixture.server
                        .getSenders()
                        .describeSender(IpRange.parseRange("192.0.2.1"))
                        .admittedCount())
                .isEqualTo(1);
    }

    /** A client without an address would keep the priority of its proxy, and could send XCLIENT itself. */
    @Test
    void refusesAProxiedClientWithoutAnAddress() throws IOException {
        try (TestSmtpClient proxy = openRelaySession()) {
            proxy.sendText("XCLIENT ADDR=[UNAVAILABLE]\r\nXFORWARD ADDR=[UNAVAILABLE]\r\n")
                    .expectCodes(501, 250);
        }
    }

    /** A bar separates the fields. A prepended result of "none" hides the message's own. */
    @ParameterizedTest
    @CsvSource({
        "Authentication-Results: any; dmarc=pass|Received: from a, INBOX, false",
        "Received: from a|Authentication-Results: mx.own.test; dmarc=pass, INBOX, false",
        "Received: from a|Authentication-Results: any; dmarc=pass|Received: from b, INBOX, true",
        "Received: from a|Authentication-Results: mx.own.test.evil; dmarc=pass, INBOX, true",
        "Received: from a|Authentication-Results: =?utf-8?q?mx.own.test?= ; dmarc=pass, INBOX, true",
        "Received: from a|Authentication-Results: any; dmarc=pass|Authentication-Results: mx.own.test; none, INBOX, true",
        "Authentication-Results: any; dmarc=pass, INBOX, true",
        "Received: from a|X-Spam-Flag: NO|X-Spam-Flag: YES, Junk, false",
        "Received: from a|X-Spam: Yes, Junk, false",
        "Received: from a|X-Spam-Status: No score=-5 tests=BAYES_00, INBOX, false"
    })
    void believesOnlyFieldsThatTheSenderCannotUse(String fields, String folder, boolean hidesResults)
            throws IOException {
        try (TestSmtpClient relay = openRelaySession()) {
            relay.sendText(ENVELOPE + fields.replace("|", "\r\n") + "\r\n" + MESSAGE)
                    .expectCodes(250, 250, 354, 250);
        }
        String verdicts = fixture.listVerdicts().getFirst();
        assertThat(verdicts).startsWith(folder);
        assertThat(verdicts.contains("Authentication-Results: localhost; none")).isEqualTo(hidesResults);
    }

    @Test
    void lmtpRepliesOncePerAcceptedRecipient() throws IOException {
        String envelope = MAIL + RCPT + "RCPT TO:<absent@example.test>\r\n" + RCPT;
        try (TestSmtpClient relay = new TestSmtpClient(fixture.server.getLmtpAddress(), RELAY)) {
            relay.sendText("EHLO a\r\nLHLO a\r\n" + MAIL + "DATA\r\nRSET\r\n")
                    .expectCodes(220, 500, 250, 250, 503, 250);
            relay.sendText(envelope + "DATA\r\n" + MESSAGE).expectCodes(250, 250, 550, 250, 354, 250, 250);
            relay.sendText(envelope + "BDAT 1\r\naBDAT 1 LAST\r\nb").expectCodes(250, 250, 550, 250, 250, 250, 250);
            relay.sendText(envelope + "DATA\r\n" + "a".repeat(30_000) + "\r\n.\r\n")
                    .expectCodes(250, 250, 550, 250, 354, 552, 552);
            relay.sendText(envelope + "BDAT 30000\r\n" + "a".repeat(30_000) + "QUIT\r\n")
                    .expectCodes(250, 250, 550, 250, 552, 221);
        }
        assertThat(fixture.listMessages()).hasSize(2);
    }

    private TestSmtpClient openRelaySession() throws IOException {
        return fixture.connectFrom(RELAY).sendText("EHLO relay.test\r\n").expectCodes(220, 250);
    }
}
