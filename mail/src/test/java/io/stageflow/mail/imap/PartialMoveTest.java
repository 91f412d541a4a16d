package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that fails moves all of its messages or none. */
class PartialMoveTest {
    private static final int MESSAGE_COUNT = 2 * FolderUids.BATCH_SIZE;

    @ParameterizedTest
    @ValueSource(strings = {"MOVE 1:* Junk", "RENAME INBOX Archive"})
    void movesAllMessagesOrNone(String command, @TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fillInbox(fixture);
            fixture.requests.interceptBatch(1, _ -> ImapFixture.createUnavailableReply());
            int expectedCount = client.tryCommand(command).contains("tag OK") ? 0 : MESSAGE_COUNT;

            assertThat(fixture.selectInbox().runCommand("STATUS INBOX (MESSAGES)"))
                    .as("messages in INBOX after a failed batch")
                    .contains("(MESSAGES " + expectedCount + ")");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"MOVE 1:* Archive", "COPY 1:* Archive", "RENAME INBOX Archive"})
    @ExpectedFailure(issue = "KB46", message = "messages in a target that was renamed between two batches")
    void transfersAllMessagesOrNoneToARenamedTarget(String command, @TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fillInbox(fixture);
            Client otherClient = fixture.selectInbox();
            if (!command.startsWith("RENAME")) {
                client.runCommand("CREATE Archive");
            }
            fixture.requests.interceptBatch(1, InterceptingClient.runBefore(() -> {
                otherClient.runCommand("STATUS Archive (MESSAGES)");
                return otherClient.runCommand("RENAME Archive Renamed");
            }));
            client.sendLine("tag " + command + "\nnext LOGOUT");
            client.readUntil("* BYE");

            assertThat(otherClient.runCommand("STATUS Renamed (MESSAGES)"))
                    .as("messages in a target that was renamed between two batches")
                    .containsAnyOf("(MESSAGES 0)", "(MESSAGES " + MESSAGE_COUNT + ")");
        }
    }

    private static Client fillInbox(ImapFixture fixture) throws IOException {
        fixture.deliverMessage("\ncontent");
        Client client = fixture.selectInbox();
        for (int messageCount = 1; messageCount < MESSAGE_COUNT; messageCount *= 2) {
            client.runCommand("COPY 1:* INBOX");
        }
        return client;
    }
}
