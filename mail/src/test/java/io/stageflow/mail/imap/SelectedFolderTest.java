package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.client.MessageUploads;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session sees while other sessions change its folder. */
class SelectedFolderTest extends ImapTestBase {
    private static final String ALL_KEYWORDS = IntStream.range(0, Keywords.MAX_COUNT)
            .mapToObj(index -> "k" + index)
            .collect(Collectors.joining(" "));

    private Client client;
    private Client otherClient;

    @BeforeEach
    void setUpMailbox() throws IOException {
        fixture.deliverMessage("\napple and a longer text");
        fixture.deliverMessage("\npear");
        client = fixture.selectInbox();
        otherClient = fixture.selectInbox();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BODY apple",
                "NOT BODY pear",
                "LARGER 20 NOT BODY plum",
                "UNDELETED NOT BODY plum",
                "BODY apple SINCE 1-Jan-1970"
            })
    void searchOmitsAMismatchThatIsExpungedMeanwhile(String keys) throws IOException {
        otherClient.runCommand("STORE 2 +FLAGS (\\Deleted)");
        int literalStart = keys.lastIndexOf(' ') + 1;
        client.sendLine(
                "tag UID SEARCH %s{%d}".formatted(keys.substring(0, literalStart), keys.length() - literalStart));
        client.readUntil("+");
        otherClient.runCommand("EXPUNGE");
        client.sendLine(keys.substring(literalStart));
        assertThat(client.readUntil("tag OK")).contains("* SEARCH 1\n").doesNotContain("2 EXPUNGE");
        assertThat(client.runCommand("NOOP")).contains("* 2 EXPUNGE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID FETCH 1 RFC822.SIZE", "UID STORE 1 +FLAGS.SILENT (\\Draft)"})
    void commandReportsEachKindOfForeignChange(String command) throws IOException {
        client.runCommand("STORE 1 +FLAGS (\\Answered)");
        otherClient.runCommand("STORE 2 +FLAGS (\\Deleted)");
        assertThat(client.runCommand(command)).contains("* 2 FETCH (UID 2 FLAGS (\\Deleted");
        otherClient.runCommand("EXPUNGE");
        client.runCommand("STORE 1 -FLAGS (\\Answered)");
        assertThat(client.runCommand(command)).contains("* 2 EXPUNGE");
        fixture.deliverMessage("\nplum");
        assertThat(client.runCommand(command)).contains("* 2 EXISTS");
        assertThat(client.runCommand("NOOP")).isEmpty();
    }

    @Test
    void reusesTheBitOfAKeywordThatNoMessageHas() throws IOException {
        client.runCommand("STORE 1 FLAGS (" + ALL_KEYWORDS + ")");
        assertThat(client.tryCommand("STORE 2 +FLAGS ($Forwarded)")).contains("tag NO [LIMIT]");
        client.runCommand("STORE 1 FLAGS (k0 k63)");
        otherClient.runCommand("NOOP");

        assertThat(client.runCommand("STORE 2 +FLAGS (k1 $Forwarded $Junk)")).contains("k1 $Forwarded $Junk))");
        assertThat(otherClient.runCommand("NOOP")).containsPattern("\\* FLAGS .* k0 k1 \\$Forwarded \\$Junk k4");
        assertThat(otherClient.runCommand("FETCH 1 FLAGS")).isEqualTo("* 1 FETCH (FLAGS (k0 k63))\n");
        assertThat(otherClient.runCommand("SEARCH KEYWORD $Forwarded")).isEqualTo("* SEARCH 2\n");
        assertThat(otherClient.runCommand("SEARCH KEYWORD k2")).isEqualTo("* SEARCH\n");
    }

    @Test
    void movesIntoAnEmptiedFolderThatHadAllKeywords() throws IOException {
        client.runCommand("STORE 1 FLAGS (\\Deleted " + ALL_KEYWORDS + ")");
        client.runCommand("MOVE 1 Junk");
        client.runCommand("STORE 1 FLAGS ($Forwarded)");
        otherClient.runCommand("SELECT Junk");
        otherClient.runCommand("EXPUNGE");
        client.runCommand("MOVE 1 Junk");
        assertThat(otherClient.runCommand("UID FETCH 2 FLAGS")).contains("FLAGS (\\Recent $Forwarded)");
    }

    @Test
    void searchDoesNotConfuseKeywordsThatShareABit() throws IOException {
        client.runCommand("STORE 1 FLAGS (" + ALL_KEYWORDS + ")");
        client.runCommand("STORE 1 FLAGS ()");
        client.sendLine("tag SEARCH KEYWORD {2}");
        client.readUntil("+");
        otherClient.runCommand("STORE 2 FLAGS (other)");
        client.sendLine("k0");
        assertThat(client.readUntil("tag OK")).contains("* SEARCH\n");
    }

    @Test
    void keepsAnUploadWhoseKeywordLostItsBit() throws IOException {
        client.runCommand("STORE 1 FLAGS (" + ALL_KEYWORDS + ")");
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(1);
        command.getAppendBuilder().getFlagsBuilder().addKeywords("late").addKeywords("k5");
        MessageUploads.commitMessage(
                        fixture.runtime
                                .getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE)
                                .uploadBody(new byte[] {'\r', '\n'}),
                        ImapFixture.USER,
                        command)
                .join();
        assertThat(client.runCommand("UID FETCH 3 FLAGS")).contains("FLAGS (\\Recent k5)");
    }

    @Test
    void reportsOnlyChangedFlagsAfterMoreChangesThanAreRetained() throws IOException {
        fixture.deliverMessage("\nplum");
        fixture.deliverMessage("\nquince");
        client.runCommand("NOOP");
        otherClient.runCommand("STORE 2 +FLAGS (\\Flagged)");
        for (int index = 0; index <= 300; index++) {
            otherClient.runCommand("STORE 1 " + (index % 2 == 0 ? "+" : "-") + "FLAGS (\\Seen)");
        }
        assertThat(client.runCommand("STORE 2:3 +FLAGS.SILENT (\\Draft)")).isEqualTo("""
                * 1 FETCH (UID 1 FLAGS (\\Seen \\Recent))
                * 2 FETCH (UID 2 FLAGS (\\Flagged \\Draft \\Recent))
                """);
    }

    @Test
    void silentStoreOfALargeFolderIsSilent() throws IOException {
        for (int messageCount = 2; messageCount < 1 << 16; messageCount *= 2) {
            client.runCommand("COPY 1:* INBOX");
        }
        client.runCommand("COPY 1:300 INBOX");
        assertThat(client.runCommand("STORE 1:* +FLAGS.SILENT (\\Seen)").length())
                .isZero();
        assertThat(client.runCommand("STATUS INBOX (MESSAGES UNSEEN)")).contains("MESSAGES 65836 UNSEEN 0");
    }
}
