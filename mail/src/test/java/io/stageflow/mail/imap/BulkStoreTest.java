package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A STORE of more than 256 messages must act like several smaller ones, which rewrite the records. */
class BulkStoreTest extends ImapTestBase {
    private static final List<String> FLAG_LISTS =
            List.of("\\Seen", "\\Seen \\Flagged", "\\Answered work", "home work", "\\Draft");

    @BeforeEach
    void setUpMailbox() throws IOException {
        fixture.deliverMessage("Subject: a\n\ntext\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOOP", "ENABLE QRESYNC"})
    void equalsSmallCommands(String firstCommand) throws IOException {
        Client bulkClient = createFolder("Bulk", 13);
        Client smallClient = createFolder("Small", 13);
        Client bulkObserver = selectFolder("Bulk");
        Client smallObserver = selectFolder("Small");
        bulkClient.runCommand(firstCommand);
        smallClient.runCommand(firstCommand);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 25; round++) {
            int firstUid = random.nextInt(1, 7000);
            int lastUid = Math.min(8192, firstUid + random.nextInt(round % 3 == 0 ? 300 : 6000));
            String change = " %sFLAGS%s (%s)"
                    .formatted(
                            List.of("", "+", "-").get(random.nextInt(3)),
                            random.nextBoolean() ? ".SILENT" : "",
                            FLAG_LISTS.get(random.nextInt(FLAG_LISTS.size())));
            StringBuilder expected = new StringBuilder();
            for (int uid = firstUid; uid <= lastUid; uid += 256) {
                expected.append(
                        smallClient.runCommand("UID STORE " + uid + ":" + Math.min(lastUid, uid + 255) + change));
            }
            assertThat(bulkClient.runCommand("UID STORE " + firstUid + ":" + lastUid + change))
                    .isEqualTo(expected.toString());
            String expungedUids = firstUid + 70 + ":" + (firstUid + 70 + random.nextInt(100));
            for (String command : List.of(
                    "UID STORE " + (firstUid + 5) + " +FLAGS (\\Flagged)",
                    "UID STORE " + expungedUids + " +FLAGS.SILENT (\\Deleted)",
                    "EXPUNGE")) {
                assertThat(bulkClient.runCommand(command)).isEqualTo(smallClient.runCommand(command));
            }
            assertThat(bulkObserver.runCommand("NOOP")).isEqualTo(smallObserver.runCommand("NOOP"));
        }
        for (String command : List.of(
                "FETCH 1:* (FLAGS MODSEQ)", "FETCH 1:* (FLAGS MODSEQ RFC822.SIZE)", "SEARCH UNSEEN KEYWORD work")) {
            assertThat(bulkObserver.runCommand(command)).isEqualTo(smallObserver.runCommand(command));
        }
        String items = " (MESSAGES UNSEEN HIGHESTMODSEQ)";
        assertThat(bulkClient.runCommand("STATUS Bulk" + items).replace("Bulk", "Small"))
                .isEqualTo(smallClient.runCommand("STATUS Small" + items));
    }

    @Test
    void copiesAndExpungesSeeTheNewFlags() throws IOException {
        Client client = createFolder("Bulk", 9);
        client.runCommand("STORE 1:500 +FLAGS.SILENT (\\Deleted \\Seen work)");
        client.runCommand("COPY 500:501 Junk");
        client.runCommand("EXPUNGE");
        assertThat(client.runCommand("STATUS Bulk (MESSAGES UNSEEN)")).contains("(MESSAGES 12 UNSEEN 12)");
        assertThat(client.runCommand("SEARCH OR DELETED KEYWORD work")).isEqualTo("* SEARCH\n");
        assertThat(selectFolder("Junk").runCommand("SEARCH DELETED SEEN KEYWORD work"))
                .isEqualTo("* SEARCH 1\n");
    }

    @Test
    void skipsMessagesThatAnotherSessionHasExpunged() throws IOException {
        Client client = createFolder("Bulk", 9);
        selectFolder("Bulk").runCommand("MOVE 2:501 Junk");
        assertThat(client.runCommand("STORE 1:* +FLAGS (\\Seen)").lines()).hasSize(12);
        assertThat(client.runCommand("STATUS Bulk (MESSAGES UNSEEN)")).contains("(MESSAGES 12 UNSEEN 0)");
    }

    @Test
    void silentCommandReportsTheFlagsOfAnotherSessionWithItsModSequence() throws IOException {
        Client client = createFolder("Bulk", 9);
        client.runCommand("ENABLE CONDSTORE");
        selectFolder("Bulk").runCommand("STORE 7 +FLAGS (\\Flagged)");
        assertThat(client.runCommand("STORE 1:* +FLAGS.SILENT (\\Seen)")
                        .lines()
                        .filter(line -> line.startsWith("* 7 ")))
                .isNotEmpty()
                .allMatch(line -> line.contains("\\Flagged") && line.contains("\\Seen"));
    }

    @Test
    void continuesAfterTheLimitsOfOneCommand() throws IOException {
        Client client = createFolder("Bulk", 15);
        client.runCommand("STORE 1:* +FLAGS.SILENT (\\Flagged)");
        // Each of these UIDs has a block of its own, so the stage ends a command before the client's limit.
        StringBuilder uids = new StringBuilder("1");
        for (int index = 1; index < 512; index++) {
            uids.append(',').append(64 * index);
        }
        client.runCommand("UID STORE " + uids + " FLAGS.SILENT (\\Seen)");
        assertThat(client.runCommand("SEARCH RETURN (COUNT) SEEN UNFLAGGED")).contains("COUNT 512");
        assertThat(client.runCommand("SEARCH RETURN (COUNT) UNSEEN FLAGGED")).contains("COUNT " + (32_768 - 512));
    }

    /** The folder gets {@code 2^doublingCount} messages. */
    private Client createFolder(String name, int doublingCount) throws IOException {
        Client client = fixture.selectInbox();
        client.runCommand("CREATE " + name);
        client.runCommand("COPY 1 " + name);
        client.runCommand("SELECT " + name);
        for (int count = 0; count < doublingCount; count++) {
            client.runCommand("COPY 1:* " + name);
        }
        return client;
    }

    private Client selectFolder(String name) throws IOException {
        Client client = fixture.selectInbox();
        client.runCommand("SELECT " + name);
        return client;
    }
}
