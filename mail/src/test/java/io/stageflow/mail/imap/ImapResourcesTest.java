package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.ImapFixture.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.net.IpRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImapResourcesTest {
    private static final String OWNER = ImapResources.formatAccountOwner(ImapFixture.USER);

    @TempDir
    private Path directory;

    @Test
    void addressGetsHalfOfTheConnectionsUntilTheyLogIn() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory, IpRange.parseRange("127.0.0.1"))) {
            List<Client> clients = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                clients.add(fixture.connectClient(formatProxyHeader(1)));
            }
            Client refused = new Client(new Socket(InetAddress.getLoopbackAddress(), fixture.getPort()));
            refused.sendLine(formatProxyHeader(1));
            assertThat(refused.readUntil("*")).startsWith("* BYE [UNAVAILABLE]");
            fixture.connectClient(formatProxyHeader(2)).runCommand("NOOP");

            // A webmail host logs in many accounts.
            for (int index = 0; index < 40; index++) {
                clients.get(index).runCommand("LOGIN user" + index + " " + PASSWORD);
                fixture.connectClient(formatProxyHeader(1)).runCommand("NOOP");
            }
        }
    }

    @Test
    void accountGetsHalfOfTheConnections() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client first = fixture.selectInbox();
            for (int index = 1; index < 100; index++) {
                fixture.selectInbox();
            }
            Client refused = fixture.connectClient();
            refused.sendLine("tag LOGIN " + ImapFixture.USER + " " + PASSWORD);
            assertThat(refused.readUntil("* BYE"))
                    .isEqualTo("* BYE [UNAVAILABLE] Too many connections of this account\n");
            fixture.connectClient().runCommand("LOGIN other " + PASSWORD);

            first.runCommand("UNAUTHENTICATE");
            fixture.selectInbox();
        }
    }

    @Test
    void accountBeyondItsMemoryWaitsWhileOthersRun() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("Subject: a\n\ntext\n");
            Client client = fixture.selectInbox();
            try (var _ = fixture.resources
                    .contentMemory
                    .acquire(OWNER, Integer.MAX_VALUE)
                    .join()) {
                client.sendLine("tag FETCH 1 BODY.PEEK[TEXT]");
                waitUntil(() -> fixture.resources.contentMemory.getWaitingCount() == 1);
                Client other = fixture.connectClient();
                other.runCommand("LOGIN other " + PASSWORD);
                other.runCommand("SELECT INBOX");
            }
            assertThat(client.readUntil("tag OK")).contains("text\n");
        }
    }

    @Test
    void stalledDownloadsGiveUpTheirMemoryAndResumeIntact() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            // Larger than the socket buffers.
            String text = IntStream.range(0, 8000)
                    .mapToObj(index -> index + "x".repeat(990) + "\n")
                    .collect(Collectors.joining());
            fixture.deliverMessage("Content-Type: application/octet-stream\n\n" + text);
            List<Client> clients = new ArrayList<>();
            // Together they need more than the account's memory.
            for (int index = 0; index < 20; index++) {
                clients.add(fixture.selectInbox());
                clients.getLast().sendLine("tag FETCH 1 BODY.PEEK[TEXT]");
                clients.getLast().readUntil("* 1 FETCH");
            }
            for (Client client : clients) {
                assertThat(client.readUntil(")").equals(text + ")\n")).isTrue();
            }
            waitUntil(() -> fixture.resources.contentMemory.getUsedAmount() == 0);
        }
    }

    @Test
    void longCommandHoldsMemoryAndIdleSessionHoldsNone() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fixture.selectInbox();
            client.sendLine("tag SEARCH SUBJECT {20000}");
            client.readUntil("+");
            assertThat(fixture.resources.commandMemory.getUsedAmount()).isGreaterThan(20_000);
            client.sendLine("x".repeat(20_000));
            client.readUntil("tag ");
            client.sendLine("tag IDLE");
            client.readUntil("+");
            waitUntil(() ->
                    fixture.resources.commandMemory.getUsedAmount() + fixture.resources.contentMemory.getUsedAmount()
                            == 0);
        }
    }

    private static String formatProxyHeader(int hostNumber) {
        return "PROXY TCP4 127.0.1." + hostNumber + " 127.0.0.1 1000 143";
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(30)).until(condition);
    }
}
