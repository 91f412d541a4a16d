package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.UidValidityTest.readUidValidity;
import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StateQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another session renames, deletes or fills a folder between two requests of one command. */
class ConcurrentFolderChangeTest extends ImapTestBase {

    private Client client;
    private Client otherClient;

    @BeforeEach
    void setUpMailbox() throws IOException {
        fixture.deliverMessage("\ncontent");
        client = fixture.selectInbox();
        for (int messageCount = 1; messageCount < 1024; messageCount *= 2) {
            client.runCommand("COPY 1:* INBOX");
        }
        client.runCommand("CREATE Old");
        client.runCommand("COPY 1:* Old");
        otherClient = fixture.selectInbox();
    }

    @Test
    void deleteLeavesAFolderThatWasRenamedBeforeItsFirstBatch() throws IOException {
        fixture.requests.interceptBatch(0, runBefore(this::rotateFolder));
        assertThat(client.tryCommand("DELETE Old")).contains("tag NO [NONEXISTENT]");
        assertThat(client.runCommand("STATUS Kept (MESSAGES)")).contains("MESSAGES 1024");
        assertThat(client.runCommand("STATUS Old (MESSAGES)")).contains("MESSAGES 0");
    }

    @Test
    void renameWaitsForADeleteThatHasExpungedMessages() throws IOException {
        CompletableFuture<Void> firstRename = new CompletableFuture<>();
        fixture.requests.interceptCommand(
                MailboxCommand::hasRenameFolder,
                sendRequest -> sendRequest.get().whenComplete((_, _) -> firstRename.complete(null)));
        fixture.requests.interceptBatch(1, runBefore(() -> {
            otherClient.sendLine("tag RENAME Old Kept");
            return firstRename.join();
        }));
        client.runCommand("DELETE Old");
        assertThat(otherClient.readUntil("tag ")).contains("tag NO [NONEXISTENT]");
        assertThat(client.runCommand("LIST \"\" *")).doesNotContain("Old", "Kept");
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, 60})
    void renameWithAWrongClockDoesNotInterruptADelete(int clockOffsetSeconds) throws IOException {
        MailboxCommand.Builder rename = MailboxCommand.newBuilder();
        rename.getRenameFolderBuilder().setName("Old").setNewName("Kept");
        fixture.requests.interceptBatch(1, runBefore(() -> fixture.executeAtOffset(clockOffsetSeconds, rename)));
        client.runCommand("DELETE Old");
        assertThat(client.runCommand("LIST \"\" *")).doesNotContain("Old", "Kept");
    }

    @Test
    void interruptedDeleteBlocksRenameOnlyUntilItsLeaseExpires() throws IOException {
        fixture.requests.interceptBatch(1, _ -> ImapFixture.createUnavailableReply());
        assertThat(client.tryCommand("DELETE Old")).contains("tag NO [UNAVAILABLE]");
        AtomicLong nowNanos = new AtomicLong();
        new MailboxClient(fixture.requests, ImapFixture.USER)
                .renameFolder(
                        "Old",
                        "Renamed",
                        () -> nowNanos.getAndAdd(Duration.ofSeconds(15).toNanos()));
        // The next rename does not wait again.
        MailboxCommand.Builder rename = MailboxCommand.newBuilder();
        rename.getRenameFolderBuilder().setName("Renamed").setNewName("Kept");
        fixture.executeAtOffset(0, rename);
        assertThat(client.runCommand("STATUS Kept (MESSAGES)")).contains("MESSAGES 768");
    }

    @Test
    void deleteIncludesMessagesThatArriveMeanwhile() throws IOException {
        fixture.requests.interceptBatch(1, runBefore(() -> otherClient.runCommand("COPY 1:300 Old")));
        client.runCommand("DELETE Old");
        assertThat(client.runCommand("LIST \"\" *")).doesNotContain("Old");
        assertThat(new MailboxClient(fixture.requests, ImapFixture.USER)
                        .readUsage()
                        .join()
                        .getMessageCount())
                .isEqualTo(1024);
    }

    @Test
    void deletesAFolderOfAnEarlierStageVersion() throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(2);
        client.runCommand("DELETE Old");
        assertThat(client.runCommand("LIST \"\" *")).doesNotContain("Old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STATUS Old (MESSAGES)", "SELECT Old"})
    void reportsNoFolderUnderItsFormerName(String command) throws IOException {
        // Only a leader of release b4d3e84c needs separate queries for the name and the folder.
        fixture.requests.interceptQuery(StateQuery::hasOpening, InterceptingClient::answerUnsupported);
        fixture.requests.interceptQuery(query -> query.getFolderId() > 2, runBefore(this::rotateFolder));
        assertThat(client.tryCommand(command)).contains("tag NO [NONEXISTENT]").doesNotContain("1024");
    }

    @ParameterizedTest
    @CsvSource({"STATUS Old (MESSAGES), (MESSAGES 0)", "SELECT Old, * 0 EXISTS"})
    void reportsTheFolderThatHasTheNameAtItsOnlyRequest(String command, String expectedText) throws IOException {
        fixture.requests.interceptQuery(StateQuery::hasOpening, runBefore(this::rotateFolder));
        assertThat(client.runCommand(command)).contains(expectedText).doesNotContain("1024 EXISTS");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COPY", "MOVE"})
    void transfersNothingToARenamedTarget(String command) throws IOException {
        fixture.requests.interceptBatch(0, runBefore(this::rotateFolder));
        assertThat(client.tryCommand(command + " 1 Old")).contains("tag NO [TRYCREATE]");
        assertThat(client.runCommand("STATUS Kept (MESSAGES)")).contains("MESSAGES 1024");
    }

    @Test
    void appendUsesTheFolderThatHasTheNameAfterTheUpload() throws IOException {
        client.sendLine("tag APPEND Old {1}");
        client.readUntil("+");
        rotateFolder();
        client.sendLine("a");
        assertThat(client.readUntil("tag ")).contains("[APPENDUID " + readUidValidity(otherClient, "Old") + " 1]");
        assertThat(client.runCommand("STATUS Old (MESSAGES)")).contains("MESSAGES 1)");
    }

    @Test
    void appendNamesNoUidOfARenamedFolder() throws IOException {
        fixture.requests.interceptQuery(StateQuery::hasMessages, runBefore(this::rotateFolder));
        assertThat(client.tryCommand("APPEND Old {1+}\na")).contains("tag OK").doesNotContain("APPENDUID");
        assertThat(client.runCommand("STATUS Kept (MESSAGES)")).contains("MESSAGES 1025");
    }

    @Test
    void appendDoesNotConfirmAMessageWhoseFolderWasDeletedBeforeItArrived() throws IOException {
        fixture.requests.interceptQuery(StateQuery::hasOpening, sendRequest -> {
            CompletableFuture<byte[]> reply = sendRequest.get();
            otherClient.runCommand("DELETE Old");
            return reply;
        });
        client.sendLine("tag APPEND Old {1+}\na\nnext LOGOUT");
        assertThat(client.readUntil("* BYE")).doesNotContain("tag OK");
    }

    @Test
    void closesAFolderThatWasDeleted() throws IOException {
        client.runCommand("SELECT Old");
        otherClient.runCommand("DELETE Old");
        client.runCommand("CLOSE");
        assertThat(client.tryCommand("CLOSE")).contains("tag BAD");
    }

    private String rotateFolder() throws IOException {
        otherClient.runCommand("RENAME Old Kept");
        return otherClient.runCommand("CREATE Old");
    }
}
