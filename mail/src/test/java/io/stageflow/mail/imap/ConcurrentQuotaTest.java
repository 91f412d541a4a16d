package io.stageflow.mail.imap;

import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.testing.InMemorySource;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quota has room for one more message, and two sessions add one each. */
class ConcurrentQuotaTest extends ImapTestBase {
    private static final String MESSAGE = "x".repeat(1000);
    private static final String APPEND = "APPEND Junk {1000+}\n" + MESSAGE;

    private Client client;
    private Client otherClient;

    @BeforeEach
    void setUpMailbox() throws IOException {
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

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void refusesAnAppendWhoseQuotaIsUsedBeforeItArrives(int clockOffsetSeconds) throws IOException {
        startHeldAppend(otherClient);
        copyMessage(clockOffsetSeconds);
        getAppendSource().releaseCommits();
        assertThat(otherClient.readUntil("tag ")).contains("tag NO [OVERQUOTA]");
        assertThat(client.runCommand("STATUS Junk (MESSAGES)")).contains("MESSAGES 1");
        assertThat(fixture.runtime.getKeyedClient().listReleases()).hasSize(1);
    }

    @Test
    void acceptsTheRetryOfAnInterruptedAppend() throws IOException {
        startHeldAppend(otherClient);
        getAppendSource().failCommits();
        otherClient.readUntil("* BYE");
        client.runCommand(APPEND);
    }

    @Test
    void reportsARefusalAfterTheFolderIsRenamed() throws IOException {
        client.runCommand("CREATE Old");
        getAppendSource().holdCommits();
        otherClient.sendLine("tag " + APPEND.replace("Junk", "Old"));
        awaitHeldCommits(1);
        copyMessage(0);
        client.runCommand("RENAME Old New");
        getAppendSource().releaseCommits();
        assertThat(otherClient.readUntil("tag ")).contains("tag NO [OVERQUOTA]");
    }

    @Test
    void confirmsOneOfManyConcurrentAppends() throws IOException {
        List<Client> clients = new ArrayList<>();
        getAppendSource().holdCommits();
        for (int index = 0; index < 50; index++) {
            clients.add(fixture.selectInbox());
            clients.getLast().sendLine("tag " + APPEND + "\nnext LOGOUT");
        }
        awaitHeldCommits(clients.size());
        getAppendSource().releaseCommits();
        List<String> responses = new ArrayList<>();
        for (Client appendingClient : clients) {
            responses.add(appendingClient.readUntil("* BYE"));
        }
        assertThat(responses)
                .filteredOn(response -> response.contains("tag OK"))
                .hasSize(1);
        assertThat(client.runCommand("STATUS Junk (MESSAGES)")).contains("MESSAGES 1");
    }

    /** A partition that has lost its state can reach the replay count of the message again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replaysAConfirmedAppendBeyondTheQuota(int replayCount, @TempDir Path directory) throws IOException {
        fixture.runtime.getKeyedClient().setReplayCount(1);
        client.runCommand(APPEND);
        var request = getAppendSource().listRequests().getLast();
        try (ImapFixture rebuilt = new ImapFixture(directory)) {
            rebuilt.runtime.getKeyedClient().setReplayCount(replayCount);
            rebuilt.deliverMessage(MESSAGE.repeat(2));
            rebuilt.runtime
                    .getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE)
                    .submitRequest(request.keys(), request.input(), request.body());
            assertThat(rebuilt.selectInbox().runCommand("STATUS Junk (MESSAGES)"))
                    .contains("MESSAGES 1");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void countsAnAppendedMessageOnce(int stageVersion) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        client.runCommand(APPEND);
        client.runCommand("APPEND Junk {400+}\n" + "x".repeat(400));
    }

    private InMemorySource<Envelope> getAppendSource() {
        return fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
    }

    private void startHeldAppend(Client appendingClient) throws IOException {
        getAppendSource().holdCommits();
        appendingClient.sendLine("tag " + APPEND);
        awaitHeldCommits(1);
    }

    private void awaitHeldCommits(int commitCount) {
        await().until(() -> getAppendSource().getHeldCommitCount() == commitCount);
    }

    /** Copies the first message to Junk, as a node whose clock is {@code clockOffsetSeconds} ahead. */
    private void copyMessage(int clockOffsetSeconds) {
        fixture.executeAtOffset(
                clockOffsetSeconds,
                MailboxCommand.newBuilder()
                        .setFolderId(Folders.INBOX.getFolderId())
                        .addUids(1)
                        .setCopyToFolderId(Folders.JUNK.getFolderId())
                        .setQuotaBytes(fixture.quotaBytes)
                        .setCopyBatch(MailboxCommand.CopyBatch.newBuilder().setIsLast(true)));
    }
}
