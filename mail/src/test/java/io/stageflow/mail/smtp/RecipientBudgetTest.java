package io.stageflow.mail.smtp;

import static io.stageflow.mail.smtp.TestSmtpClient.MAIL;
import static io.stageflow.mail.smtp.TestSmtpClient.RCPT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.net.IpRange;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A stalled upload delays no other one, whatever its number of recipients. */
class RecipientBudgetTest {
    private static final String ALIAS = "team@example.test";
    private static final int ALIAS_MAILBOX_COUNT = 150;
    private static final int LARGEST_ALIAS_MAILBOX_COUNT = 1000;
    private static final int MAX_CONNECTION_COUNT = 100;
    private static final String RELAY_ADDRESS = "127.0.0.2";

    private final SmtpSettings settings = new SmtpSettings(
            SmtpFixture.SETTINGS.listenAddress(),
            "mx.example.test",
            SmtpSettings.DEFAULT_MAX_MESSAGE_SIZE_BYTES,
            MAX_CONNECTION_COUNT,
            List.of(IpRange.fromAddress(InetAddress.ofLiteral(RELAY_ADDRESS))),
            List.of());

    @Test
    void acceptsALargeAliasDuringStalledUploads() throws IOException {
        try (SmtpFixture fixture = new SmtpFixture(settings, new AliasDirectory());
                TestSmtpClient relay = fixture.connectFrom(RELAY_ADDRESS);
                TestSmtpClient first = fixture.openSession();
                TestSmtpClient second = fixture.openSession();
                TestSmtpClient third = fixture.openSession()) {
            String aliasEnvelope = MAIL + "RCPT TO:<" + ALIAS + ">\r\n";
            relay.sendText("EHLO relay.test\r\n" + aliasEnvelope + "RSET\r\n").expectCodes(220, 250, 250, 250, 250);
            // Each transaction has 100 recipients of its own, and MAX_CONNECTION_COUNT gives 2,000 shared ones.
            startStalledUpload(first, 1000);
            startStalledUpload(second, 1000);
            startStalledUpload(third, 300);

            relay.sendText(aliasEnvelope).expectCodes(250);
            assertThat(relay.readReply())
                    .matches("(250|452 4.5.3) .*")
                    .as("reply for a large alias during stalled uploads")
                    .startsWith("250 ");

            List<TestSmtpClient> aliasSenders = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                aliasSenders.add(fixture.openSession().sendText(aliasEnvelope).expectCodes(250, 250));
            }
            for (TestSmtpClient sender : aliasSenders) {
                sender.close();
            }
            relay.sendText(RCPT + "DATA\r\n")
                    .expectCodes(452, 354)
                    .sendText("text\r\n.\r\n")
                    .expectCodes(250);
            assertThat(fixture.runtime.listRequests().getLast().keys()).hasSize(ALIAS_MAILBOX_COUNT);
        }
    }

    @Test
    void acceptsManyDifferentAliasesDuringStalledUploads() throws IOException {
        AliasDirectory directory = new AliasDirectory();
        try (SmtpFixture fixture = new SmtpFixture(settings, directory)) {
            List<TestSmtpClient> senders = new ArrayList<>();
            while (senders.size() < 6) {
                senders.add(fixture.connectFrom(RELAY_ADDRESS));
            }
            // The first two use up the shared recipients.
            for (int index = 0; index < senders.size(); index++) {
                senders.get(index)
                        .sendText("EHLO relay.test\r\n" + MAIL + "RCPT TO:<" + index + ALIAS + ">\r\nDATA\r\n")
                        .expectCodes(220, 250, 250, 250, 354);
            }
            senders.get(5).sendText("text\r\n.\r\n").expectCodes(250);
            directory.hasUsers = false;
            senders.get(4).sendText("text\r\n.\r\n" + MAIL).expectCodes(451, 250);

            assertThat(fixture.runtime.listRequests()).hasSize(1);
            assertThat(fixture.runtime.listRequests().getLast().keys())
                    .hasSize(LARGEST_ALIAS_MAILBOX_COUNT)
                    .allMatch(mailbox -> mailbox.endsWith("5" + ALIAS));
            for (TestSmtpClient sender : senders) {
                sender.close();
            }
        }
    }

    private static void startStalledUpload(TestSmtpClient client, int recipientCount) throws IOException {
        client.sendText(MAIL).expectCodes(250);
        for (int index = 0; index < recipientCount; index++) {
            assertThat(client.sendText(RCPT).readReply()).matches("(250|452) .*");
        }
        client.sendText("DATA\r\n").expectCodes(354).sendText("Subject: ");
    }

    private static final class AliasDirectory implements UserDirectory {
        volatile boolean hasUsers = true;

        @Override
        public CompletableFuture<List<Account>> resolveRecipient(String address) {
            int aliasSize = address.equals(ALIAS) ? ALIAS_MAILBOX_COUNT : LARGEST_ALIAS_MAILBOX_COUNT;
            return CompletableFuture.completedFuture(IntStream.range(0, address.endsWith(ALIAS) ? aliasSize : 1)
                    .filter(_ -> hasUsers)
                    .mapToObj(index -> new Account("user" + index + "." + address, 0))
                    .toList());
        }

        @Override
        public CompletableFuture<Optional<Account>> authenticate(String userName, String password) {
            throw new UnsupportedOperationException();
        }
    }
}
