package io.stageflow.mail.imap;

import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quota has room for one more message, and two sessions add one each. */
class ConcurrentQuotaTest {
    private static final String MESSAGE = "x".repeat(1000);
    private static final String APPEND = "APPEND Junk {1000+}\n" + MESSAGE;

    @AutoClose
    private ImapFixture fixture;

    private Client client;
    private Client otherClient;

    @BeforeEach
    void openFixture(@TempDir Path directory) throws IOException {
        fixture = new ImapFixture(directory);
        fixture.quotaBytes = 2500;
        fixture.deliverMessage(MESSAGE);
        client = fixture.selectInbox();
        otherClient = fixture.selectInbox();
    }

    @Test
    void refusesACopyAfterAnotherHasTakenTheRoom() throws IOException {
        fixture.requests.interceptBatch(0, runBefore(() -> otherClient.runCommand("COPY 1 Junk")));
        assertThat(client.tryCommand("COPY 1 Junk")).contains("tag NO [OVERQUOTA]");
        assertThat(client.runCommand("STATUS Junk (MESSAGES)")).contains("MESSAGES 1");
    }

    @Test
    void refusesAnAppendWhoseRoomWasTakenDuringTheUpload() throws IOException {
        client.sendLine("tag APPEND Junk {1000}");
        client.readUntil("+");
        otherClient.runCommand(APPEND);
        client.sendLine(MESSAGE);
        assertThat(client.readUntil("tag ")).contains("tag NO [OVERQUOTA]");
        assertThat(client.runCommand("STATUS Junk (MESSAGES)")).contains("MESSAGES 1");
    }

    @Test
    void countsAnAppendThatIsOnItsWayToTheMailbox() throws IOException {
        var source = fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
        source.holdCommits();
        otherClient.sendLine("tag " + APPEND);
        await().until(() -> source.getHeldCommitCount() > 0);
        assertThat(client.tryCommand("COPY 1 Junk")).contains("tag NO [UNAVAILABLE]");
        source.releaseCommits();
        assertThat(otherClient.readUntil("tag ")).contains("tag OK");
        assertThat(client.tryCommand("COPY 1 Junk")).contains("tag NO [OVERQUOTA]");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void countsAnAppendedMessageOnce(int stageVersion) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        client.runCommand(APPEND);
        client.runCommand("APPEND Junk {400+}\n" + "x".repeat(400));
    }
}
