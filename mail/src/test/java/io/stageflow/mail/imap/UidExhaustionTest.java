package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.UidValidityTest.readUidValidity;
import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.client.MessageUploads;
import io.stageflow.mail.maildir.MaildirExporter;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** INBOX has assigned the greatest UID that leaves a 32-bit UIDNEXT. */
class UidExhaustionTest extends ImapTestBase {
    private static final long LAST_UID = 0xfffffffeL;
    private static final long UID_VALIDITY = 77;

    @ParameterizedTest
    @ValueSource(longs = {5, LAST_UID - 1})
    void renumbersTheFolderUnderANewUidValidity(long firstUid, @TempDir Path exportDirectory) throws IOException {
        Client oldClient = fillInbox(firstUid);
        assertThat(oldClient.runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH " + firstUid + " " + LAST_UID + "\n");
        oldClient.runCommand("STORE 1 +FLAGS (\\Flagged $Work)");
        fixture.deliverMessage("\nplum");
        oldClient.sendLine("tag NOOP\nnext LOGOUT");
        assertThat(oldClient.readUntil("* BYE")).contains("UIDVALIDITY").doesNotContain("EXISTS");

        Client client = fixture.selectInbox();
        long uidValidity = readUidValidity(client, "INBOX");
        assertThat(uidValidity).isGreaterThan(UID_VALIDITY);
        assertThat(client.runCommand("SELECT INBOX")).contains("[UIDNEXT 4]");
        assertThat(client.runCommand("STATUS INBOX (UIDNEXT MESSAGES)")).contains("UIDNEXT 4 MESSAGES 3");
        assertThat(client.runCommand("UID SEARCH KEYWORD $Work BODY apple")).isEqualTo("* SEARCH 1\n");
        assertThat(client.runCommand("UID SEARCH UID 2:*")).isEqualTo("* SEARCH 2 3\n");
        assertThat(client.runCommand("UID FETCH 3 BODY.PEEK[TEXT]")).contains("* 3 FETCH (UID 3 ", "plum");
        assertThat(client.runCommand("UID STORE 2 +FLAGS (\\Seen)")).startsWith("* 2 FETCH (UID 2 ");
        assertThat(client.tryCommand("UID COPY 2 INBOX")).contains("[COPYUID " + uidValidity + " 2 4]");
        assertThat(client.tryCommand("APPEND INBOX {1+}\na")).contains("[APPENDUID " + uidValidity + " 5]");
        fixture.deliverMessage("\nquince");
        assertThat(client.runCommand("UID STORE 6 +FLAGS (\\Seen)")).contains("* 6 FETCH (UID 6 ");

        new MaildirExporter(fixture.runtime, ImapFixture.USER, /* deletesObsoleteFiles= */ false, () -> true)
                .exportMailbox(exportDirectory);
        assertThat(Files.readString(exportDirectory.resolve("dovecot-uidlist")))
                .containsPattern("^3 V" + uidValidity + " N7 G[0-9a-f]{32}\n1 :");
    }

    @ParameterizedTest
    @ValueSource(strings = {"COPY 1 INBOX", "APPEND INBOX {1+}\na"})
    void namesNoUidBeyondTheRange(String command) throws IOException {
        assertThat(fillInbox(5).tryCommand(command)).contains("tag OK").doesNotContain("42949672");
        assertThat(fixture.selectInbox().runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2 3\n");
    }

    @Test
    void twoReadersRenumberTheFolderOnce() throws IOException {
        Client otherClient = fillInbox(5);
        otherClient.runCommand("UNSELECT");
        fixture.deliverMessage("\nplum");
        fixture.requests.interceptBatch(0, runBefore(() -> otherClient.runCommand("SELECT INBOX")));
        assertThat(fixture.selectInbox().runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2 3\n");
        assertThat(otherClient.runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2 3\n");
    }

    @Test
    void nextReaderCompletesAnInterruptedRenumbering() throws IOException {
        Client client = fillInbox(5);
        fixture.deliverMessage("\nplum");
        fixture.requests.interceptBatch(
                0, sendRequest -> sendRequest.get().thenCompose(_ -> ImapFixture.createUnavailableReply()));
        assertThat(client.tryCommand("NOOP")).startsWith("tag NO [UNAVAILABLE]");
        assertThat(fixture.selectInbox().runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2 3\n");
    }

    private Client fillInbox(long firstUid) throws IOException {
        importMessage(firstUid, "\r\napple");
        importMessage(LAST_UID, "\r\npear");
        return fixture.selectInbox();
    }

    private void importMessage(long uid, String content) {
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(1);
        command.getImportMessagesBuilder()
                .setSourceUidValidity(UID_VALIDITY)
                .addMessagesBuilder()
                .getMessageBuilder()
                .setUid(uid)
                .setSizeBytes(content.length());
        MessageUploads.commitMessage(
                        fixture.runtime
                                .getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE)
                                .uploadBody(content.getBytes(UTF_8)),
                        ImapFixture.USER,
                        command)
                .join();
    }
}
