package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.MessageUploads;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UidValidityTest extends ImapTestBase {

    private Client client;

    @BeforeEach
    void setUpMailbox() throws IOException {
        fixture.deliverMessage("\ncontent");
        client = fixture.selectInbox();
    }

    @ParameterizedTest
    @ValueSource(strings = {"INBOX", "Junk", "Created"})
    void increasesWithTheLossGeneration(String folderName) throws IOException {
        client.runCommand("UNSELECT");
        client.runCommand("CREATE Created");
        long initialValidity = readUidValidity(folderName);
        fixture.deliverMessage("\nsecond");
        assertThat(readUidValidity(folderName)).isEqualTo(initialValidity);
        fixture.runtime.getKeyedClient().setLossGeneration(1);
        long newValidity = readUidValidity(folderName);
        assertThat(newValidity).isGreaterThan(initialValidity);
        assertThat(client.runCommand("SELECT " + folderName)).contains("[UIDVALIDITY " + newValidity + "]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOOP",
                "FETCH 1 BODY[]",
                "UID FETCH 1 BODY.PEEK[]",
                "UID SEARCH BODY content",
                "STORE 1 +FLAGS (\\Seen)",
                "EXPUNGE",
                "COPY 1 Junk",
                "MOVE 1 Junk"
            })
    void rejectsCommandsOfAStaleSelection(String command) throws IOException {
        client.runCommand("STORE 1 +FLAGS (\\Deleted)");
        fixture.runtime.getKeyedClient().setLossGeneration(1);
        client.sendLine("tag " + command + "\nnext NOOP");
        assertThat(client.readUntil("* BYE")).contains("UIDVALIDITY").doesNotContain("tag OK", "FETCH", "SEARCH");
        Client newClient = fixture.selectInbox();
        assertThat(newClient.runCommand("SEARCH UNSEEN")).isEqualTo("* SEARCH 1\n");
        assertThat(newClient.runCommand("STATUS Junk (MESSAGES)")).contains("MESSAGES 0");
    }

    @Test
    void skipsUidsAfterAReplayWithoutConfirmedLoss() throws IOException {
        String status = client.runCommand("STATUS INBOX (UIDVALIDITY UIDNEXT MESSAGES)");
        long initialValidity = readUidValidity("INBOX");
        fixture.runtime.getKeyedClient().setReplayCount(1);
        assertThat(client.runCommand("STATUS INBOX (UIDVALIDITY UIDNEXT MESSAGES)"))
                .isEqualTo(status + "* 1 FETCH (UID 1 FLAGS (\\Recent))\n");

        fixture.deliverMessage("\nsecond content");
        fixture.deliverMessage("\nthird content");
        assertThat(client.runCommand("NOOP")).contains("* 3 EXISTS").doesNotContain("EXPUNGE");
        assertThat(client.runCommand("UID SEARCH BODY content")).isEqualTo("* SEARCH 1 1048578 1048579\n");
        assertThat(fixture.selectInbox().runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 1048578 1048579\n");
        assertThat(readUidValidity("INBOX")).isEqualTo(initialValidity);
    }

    @Test
    void increasesWhenTheGapWouldExhaustTheUids() throws IOException {
        client.runCommand("UNSELECT");
        long initialValidity = readUidValidity("INBOX");
        fixture.runtime.getKeyedClient().setReplayCount(1024);
        long newValidity = readUidValidity("INBOX");
        fixture.deliverMessage("\nsecond");

        assertThat(readUidValidity("INBOX")).isEqualTo(newValidity).isGreaterThan(initialValidity);
        assertThat(fixture.selectInbox().runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2\n");
    }

    @ParameterizedTest
    @CsvSource({"2, 0, 1048583", "3, 6, 2097159"})
    void importKeepsItsUidsAcrossAReplay(int stageVersion, long reservedUid, long expectedCopyUid) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        fixture.runtime.getKeyedClient().setReplayCount(1);
        uploadMessage(createImport(2, 0, reservedUid));
        fixture.runtime.getKeyedClient().setReplayCount(2);
        uploadMessage(createImport(5, 2, reservedUid));
        uploadMessage(createImport(6, 5, reservedUid));
        client.runCommand("COPY 1 Imported");

        assertThat(readUidValidity("Imported")).isEqualTo(77);
        client.runCommand("SELECT Imported");
        assertThat(client.runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 2 5 6 " + expectedCopyUid + "\n");
    }

    @Test
    void importWithoutAReservationGetsANewUidValidityAcrossAReplay() throws IOException {
        fixture.runtime.getKeyedClient().setReplayCount(1);
        uploadMessage(createImport(2, 0, 0));
        fixture.runtime.getKeyedClient().setReplayCount(2);
        uploadMessage(createImport(5, 2, 0));
        uploadMessage(createImport(6, 5, 0));
        client.runCommand("COPY 1 Imported");

        assertThat(readUidValidity("Imported")).isGreaterThan(77);
        assertThat(client.runCommand("STATUS Imported (MESSAGES)")).contains("MESSAGES 4");
    }

    @ParameterizedTest
    @CsvSource({"2, 0, 2 5", "3, 5, 2 5", "3, 0, 1048577 1048578"})
    void replayRestoresUploadsWhoseFolderOrPreviousMessageIsLost(
            int stageVersion, long reservedUid, String expectedUids) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        fixture.runtime.getKeyedClient().setReplayCount(1);
        for (long uid : new long[] {2, 5}) {
            uploadMessage(createImport(uid, uid - 1, reservedUid));
        }
        uploadMessage(MailboxCommand.newBuilder()
                .setFolderId(3)
                .setFolderName("Sent")
                .setAppend(MailboxCommand.Append.getDefaultInstance()));

        assertThat(client.runCommand("STATUS Sent (MESSAGES)")).contains("MESSAGES 1");
        client.runCommand("SELECT Imported");
        assertThat(client.runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH " + expectedUids + "\n");
        assertThat(fixture.runtime.getKeyedClient().listReleases()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE B;CREATE B",
                "DELETE B;RENAME A B",
                "RENAME B C;CREATE B",
                "RENAME B C;RENAME A B",
                "DELETE B;RENAME INBOX B"
            })
    void increasesWhenANameGetsAnotherFolder(String commands) throws IOException {
        client.runCommand("CREATE A");
        client.runCommand("CREATE B");
        long initialValidity = readUidValidity("B");
        for (String command : commands.split(";", -1)) {
            client.runCommand(command);
        }
        assertThat(readUidValidity("B")).isGreaterThan(initialValidity);
    }

    @Test
    void renameChangesOnlyTheValuesThatWouldNotIncrease() throws IOException {
        for (String name : List.of("A", "A/Child", "B/Child")) {
            client.runCommand("CREATE " + name);
        }
        long parentValidity = readUidValidity("A");
        long deletedValidity = readUidValidity("B/Child");
        client.runCommand("DELETE B/Child");
        client.runCommand("RENAME A B");
        assertThat(readUidValidity("B")).isEqualTo(parentValidity);
        assertThat(readUidValidity("B/Child")).isGreaterThan(deletedValidity);
    }

    /** A cluster that is built again, or a new account of an address, therefore has greater values. */
    @ParameterizedTest
    @ValueSource(strings = {"Junk", "Created"})
    void startsAtTheTimeOfTheFirstUse(String folderName) throws IOException {
        long startSeconds = Instant.now().getEpochSecond();
        client.runCommand("CREATE Created");
        assertThat(readUidValidity(folderName))
                .isBetween(startSeconds, Instant.now().getEpochSecond());
    }

    @Test
    void firstDeliveryKeepsTheValueThatAClientHasSeen(@TempDir Path directory) throws IOException {
        try (ImapFixture emptyFixture = new ImapFixture(directory)) {
            client = emptyFixture.selectInbox();
            long initialValidity = readUidValidity("INBOX");
            emptyFixture.deliverMessage("\nfirst");
            assertThat(client.runCommand("NOOP")).contains("* 1 EXISTS");
            assertThat(readUidValidity("INBOX")).isEqualTo(initialValidity);
        }
    }

    @Test
    void watchOfAnUnchangedFolderWaitsAfterAReplay() {
        fixture.runtime.getKeyedClient().setReplayCount(1);
        MailboxReply reply = new MailboxClient(fixture.runtime.getKeyedClient(), ImapFixture.USER).readState(1);
        CompletableFuture<Void> change = new MailboxClient(
                        fixture.runtime.getKeyedClient(), ImapFixture.USER, reply.getUidValidity())
                .awaitChange(1, reply.getState());
        assertThat(change).isNotDone();
        fixture.deliverMessage("\nsecond");
        assertThat(change).isDone();
    }

    @Test
    void endsAnIdleSession() throws IOException {
        client.sendLine("tag IDLE");
        client.readUntil("+");
        fixture.runtime.getKeyedClient().setLossGeneration(1);
        assertThat(client.readUntil("* BYE")).contains("UIDVALIDITY");
    }

    private static MailboxCommand.Builder createImport(long uid, long previousUid, long reservedUid) {
        MailboxCommand.Builder command =
                MailboxCommand.newBuilder().setFolderId(4).setFolderName("Imported");
        command.getImportMessagesBuilder()
                .setSourceUidValidity(77)
                .setPreviousSourceUid(previousUid)
                .setReservedSourceUid(reservedUid)
                .addMessagesBuilder()
                .getMessageBuilder()
                .setUid(uid);
        return command;
    }

    private void uploadMessage(MailboxCommand.Builder command) {
        MessageUploads.commitMessage(
                        fixture.runtime
                                .getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE)
                                .uploadBody(new byte[] {'\r', '\n'}),
                        ImapFixture.USER,
                        command)
                .join();
    }

    private long readUidValidity(String folderName) throws IOException {
        return readUidValidity(client, folderName);
    }

    static long readUidValidity(Client client, String folderName) throws IOException {
        return Long.parseLong(
                client.runCommand("STATUS " + folderName + " (UIDVALIDITY)").replaceAll("\\D", ""));
    }
}
