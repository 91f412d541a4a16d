package io.stageflow.mail.smtp;

import static io.stageflow.mail.smtp.TestSmtpClient.MAIL;
import static io.stageflow.mail.smtp.TestSmtpClient.RCPT;
import static io.stageflow.mail.smtp.TrustedRelayTest.MESSAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.mail.TestPostfix;
import io.stageflow.mail.TestProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs Postfix as the MX, with the settings of docs/behind-an-mx.md. It discards mail for other domains. */
class PostfixRelayTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"lmtp", "smtp"})
    void receivesTheClientAndTheVerdictsOfPostfix(String transport) throws IOException {
        InetSocketAddress address = TestProcess.findFreeAddress();
        try (SmtpFixture fixture = TrustedRelayTest.createFixture();
                TestProcess _ = startPostfix(
                        address,
                        transport.equals("lmtp")
                                ? "lmtp:inet:127.0.0.1:"
                                        + fixture.server.getLmtpAddress().getPort()
                                : "smtp:[127.0.0.1]:" + fixture.getPort());
                TestSmtpClient client = new TestSmtpClient(address, "127.0.0.9")) {
            client.expectCodes(220).sendText("EHLO origin.test\r\n").expectCodes(250);
            client.sendText(MAIL + RCPT + "RCPT TO:<absent@example.test>\r\nRCPT TO:<user2@example.test>\r\nDATA\r\n")
                    .expectCodes(250, 250, 250, 250, 354);
            client.sendText(
                            "Authentication-Results: mx.own.test; dmarc=pass\r\nReceived-SPF: pass\r\nX-Spam-Flag: YES\r\n"
                                    + MESSAGE)
                    .expectCodes(250);

            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(Files.readAllLines(directory.resolve("mail.log")))
                            .filteredOn(line -> line.contains("@example.test>, relay="))
                            .map(line -> line.replaceFirst(".* to=<(\\w+)@.* status=(\\w+) .*", "$1 $2"))
                            .containsExactlyInAnyOrder("user1 sent", "user2 sent", "absent bounced"));
            assertThat(fixture.listClients()).containsExactly("127.0.0.9 origin.test");
            assertThat(fixture.listMessages())
                    .singleElement()
                    .asString()
                    .startsWith("Authentication-Results: mx.own.test; dmarc=fail")
                    .doesNotContain("dmarc=pass");
            assertThat(fixture.listVerdicts())
                    .singleElement()
                    .asString()
                    .startsWith("Junk")
                    .contains("Received-SPF: none")
                    .doesNotContain("Authentication-Results:");
        }
    }

    private TestProcess startPostfix(InetSocketAddress address, String nextHop) throws IOException {
        return TestPostfix.startServer(directory, address, """
                smtp_bind_address = %1$s
                lmtp_bind_address = %1$s
                relay_domains = example.test
                relay_transport = %2$s
                smtp_send_xforward_command = yes
                lmtp_send_xforward_command = yes
                header_checks = regexp:{{/^Authentication-Results:[[:space:]]*mx\\.own\\.test;[[:space:]]*dmarc=pass/ IGNORE}}
                smtpd_data_restrictions = check_client_access static:{PREPEND Authentication-Results: mx.own.test; dmarc=fail}
                """.formatted(TrustedRelayTest.RELAY, nextHop));
    }
}
