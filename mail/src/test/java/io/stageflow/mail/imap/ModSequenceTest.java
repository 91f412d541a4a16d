package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.control.admission.FairShareLimiter;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ENABLE, CONDSTORE and QRESYNC. INBOX starts with three messages, whose mod-sequences are 2, 3 and 4. */
class ModSequenceTest extends ImapTestBase {

    private Client client;
    private Client otherClient;

    @BeforeEach
    void setUpMailbox() throws IOException {
        deliverMessages(3);
        otherClient = fixture.selectInbox();
        client = fixture.selectInbox();
    }

    @Test
    void firstEnablingCommandReportsTheHighestValue() throws IOException {
        assertThat(client.runCommand("STORE 1 +FLAGS (\\Seen)")).isEqualTo("* 1 FETCH (FLAGS (\\Seen))\n");
        assertThat(client.runCommand("FETCH 1:2 MODSEQ"))
                .isEqualTo("* OK [HIGHESTMODSEQ 5] Highest\n* 1 FETCH (MODSEQ (5))\n* 2 FETCH (MODSEQ (3))\n");
        assertThat(client.runCommand("STORE 2 +FLAGS.SILENT (\\Seen)")).isEqualTo("* 2 FETCH (UID 2 MODSEQ (6))\n");
        assertThat(client.runCommand("STORE 2 +FLAGS.SILENT (\\Seen)")).isEmpty();
        assertThat(client.runCommand("STATUS INBOX (HIGHESTMODSEQ)")).contains("(HIGHESTMODSEQ 6)");
        assertThat(client.runCommand("ENABLE X-UNKNOWN qresync")).isEqualTo("* ENABLED QRESYNC\n");
    }

    @Test
    void conditionalStoreOmitsModifiedMessages() throws IOException {
        otherClient.runCommand("MOVE 1 Junk");
        client.runCommand("SELECT INBOX (CONDSTORE)");
        otherClient.runCommand("UID STORE 3 +FLAGS (\\Flagged)");
        assertThat(client.tryCommand("STORE 1:2 (UNCHANGEDSINCE 5) +FLAGS.SILENT (\\Seen)"))
                .startsWith("* 1 FETCH (UID 2 MODSEQ (7))\n* 2 FETCH (UID 3 FLAGS (\\Flagged) MODSEQ (6))\n")
                .contains("tag OK [MODIFIED 2]");
        assertThat(client.tryCommand("UID STORE 2:3 (UNCHANGEDSINCE 0) FLAGS ()"))
                .contains("tag OK [MODIFIED 2:3]");
        assertThat(client.runCommand("SEARCH SEEN")).isEqualTo("* SEARCH 1\n");
    }

    @Test
    void fetchReportsTheSeenFlagWithItsModSequence() throws IOException {
        client.runCommand("ENABLE CONDSTORE");
        assertThat(client.runCommand("FETCH 1 (MODSEQ BODY[TEXT])"))
                .startsWith("* 1 FETCH (MODSEQ (2) BODY[TEXT]")
                .endsWith("* 1 FETCH (UID 1 FLAGS (\\Seen) MODSEQ (5))\n");
    }

    @Test
    void searchAppendsTheGreatestValueOfItsMatches() throws IOException {
        client.runCommand("ENABLE CONDSTORE");
        assertThat(client.runCommand("SEARCH MODSEQ 3")).isEqualTo("* SEARCH 2 3 (MODSEQ 4)\n");
        assertThat(client.runCommand("SEARCH NOT MODSEQ \"/flags/\\\\seen\" all 4"))
                .isEqualTo("* SEARCH 1 2 (MODSEQ 3)\n");
        assertThat(client.runCommand("SEARCH MODSEQ 9223372036854775807")).isEqualTo("* SEARCH\n");
    }

    @Test
    void highestValueStaysBeforeAnUnreportedExpunge() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        otherClient.runCommand("MOVE 1 Junk");
        otherClient.runCommand("UID STORE 2 +FLAGS (\\Seen)");
        assertThat(client.tryCommand("FETCH 3 UID")).contains("MODSEQ (6)", "tag OK [HIGHESTMODSEQ 4]");
        assertThat(client.tryCommand("NOOP")).isEqualTo("* VANISHED 1\ntag OK [HIGHESTMODSEQ 6] NOOP completed\n");
    }

    @Test
    void idleReportsVanishedMessages() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        client.sendLine("tag IDLE");
        client.readUntil("+");
        otherClient.runCommand("MOVE 1:2 Junk");
        assertThat(client.readUntil("* OK")).isEqualTo("* VANISHED 1:2\n* OK [HIGHESTMODSEQ 6] Highest\n");
    }

    @Test
    void resynchronizationReportsOnlyLaterChangesOfKnownUids() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        client.runCommand("UID MOVE 1 Junk");
        String state = readFolderState();
        otherClient.runCommand("UID STORE 2 +FLAGS ($Work)");
        otherClient.runCommand("UID MOVE 3 Junk");
        assertThat(client.runCommand("EXAMINE INBOX (QRESYNC (" + state + "))"))
                .startsWith("* OK [CLOSED]")
                .endsWith(
                        "[HIGHESTMODSEQ 7] Highest\n* VANISHED (EARLIER) 3\n* 1 FETCH (UID 2 FLAGS ($Work) MODSEQ (6))\n");
        assertThat(client.runCommand("SELECT INBOX (QRESYNC (" + state + " 1,3 (1 2)))"))
                .endsWith("Highest\n* VANISHED (EARLIER) 3\n");
        assertThat(client.runCommand("SELECT INBOX (QRESYNC (999 1))")).endsWith("Highest\n");
        assertThat(client.runCommand("UID FETCH 1:* FLAGS (CHANGEDSINCE 6 VANISHED)"))
                .isEqualTo("* VANISHED (EARLIER) 3\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT INBOX (QRESYNC (1 1))",
                "SELECT INBOX (UNKNOWN)",
                "UID FETCH 1 FLAGS (CHANGEDSINCE 1 VANISHED)",
                "FETCH 1 FLAGS (CHANGEDSINCE 9223372036854775808)",
                "FETCH 1 FLAGS (CHANGEDSINCE -1)",
                "FETCH 1 FLAGS ()",
                "STORE 1 (UNCHANGEDSINCE) FLAGS ()",
                "ENABLE"
            })
    void rejectsMalformedOrDisabledParameters(String command) throws IOException {
        assertThat(client.tryCommand(command)).startsWith("tag BAD");
    }

    @Test
    void offersNothingUntilTheUpgradeEnds() throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(3);
        client.runCommand("CREATE Old");
        client.runCommand("COPY 1:3 Old");
        assertThat(client.runCommand("CAPABILITY")).doesNotContain("CONDSTORE", "QRESYNC");
        assertThat(client.runCommand("ENABLE QRESYNC")).isEqualTo("* ENABLED\n");
        assertThat(client.runCommand("SELECT Old (CONDSTORE)")).contains("[NOMODSEQ]");
        assertThat(client.tryCommand("STORE 1 (UNCHANGEDSINCE 0) +FLAGS (\\Seen)"))
                .startsWith("tag BAD");

        fixture.runtime.getKeyedClient().setStageVersion(4);
        assertThat(client.runCommand("CAPABILITY")).contains(" CONDSTORE QRESYNC ");
        assertThat(client.runCommand("SELECT Old")).contains("[HIGHESTMODSEQ 1]");
        client.runCommand("STORE 2 +FLAGS (\\Seen)");
        assertThat(client.runCommand("FETCH 1:2 MODSEQ")).isEqualTo("* 1 FETCH (MODSEQ (1))\n* 2 FETCH (MODSEQ (2))\n");
    }

    @Test
    void replayModifiesEveryMessage() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        String state = readFolderState();
        fixture.runtime.getKeyedClient().setReplayCount(1);
        assertThat(client.tryCommand("MOVE 1 Junk"))
                .as("a selection from before the replay")
                .contains("tag OK [HIGHESTMODSEQ 4]");
        assertThat(client.runCommand("SELECT INBOX (QRESYNC (" + state + "))"))
                .contains(
                        "* VANISHED (EARLIER) 1,4:1048579\n",
                        "(UID 2 FLAGS () MODSEQ (16777220))",
                        "(UID 3 FLAGS () MODSEQ (16777220))");
    }

    @Test
    void ownChangeAfterAReplayDoesNotCompleteTheClientsCache() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        fixture.runtime.getKeyedClient().setReplayCount(1);
        assertThat(client.tryCommand("STORE 1 +FLAGS (\\Seen)"))
                .contains("MODSEQ (16777221)", "tag OK [HIGHESTMODSEQ 4]");
    }

    @Test
    void conditionalStoreReportsAnExpungedMessageAsModified() throws IOException {
        otherClient.runCommand("MOVE 2 Junk");
        assertThat(client.tryCommand("STORE 1:3 (UNCHANGEDSINCE 4) +FLAGS.SILENT ($Claimed)"))
                .contains("tag OK [MODIFIED 2]");
    }

    @Test
    void importExceedsTheValuesOfItsSource() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(Folders.JUNK.getFolderId());
        command.getImportMessagesBuilder().setSourceUidValidity(1234).setLastSourceUid(7);
        long startMicros = Instant.now().getEpochSecond() * 1_000_000;
        fixture.executeAtOffset(0, command);
        String response = client.runCommand("SELECT Junk (QRESYNC (1234 900000))");
        assertThat(Long.parseLong(findValue(response, "HIGHESTMODSEQ"))).isBetween(startMicros, 1L << 53);
        assertThat(response).endsWith("* VANISHED (EARLIER) 1:7\n");
    }

    @Test
    void resynchronizationReportsTheUidsThatAnImportSkipsLast() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(Folders.JUNK.getFolderId());
        command.getImportMessagesBuilder().setSourceUidValidity(1234).setLastSourceUid(7);
        fixture.executeAtOffset(0, command);
        String value = findValue(client.runCommand("SELECT Junk (QRESYNC (1234 5 1:9))"), "HIGHESTMODSEQ");
        command.getImportMessagesBuilder().setLastSourceUid(9);
        fixture.executeAtOffset(0, command);
        assertThat(client.runCommand("SELECT Junk (QRESYNC (1234 " + value + " 8:9))"))
                .endsWith("* VANISHED (EARLIER) 8:9\n");
    }

    /** Until its end, such a command can hold a range for every second message. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "FETCH 1 FLAGS (CHANGEDSINCE 2)",
                "SEARCH 1 MODSEQ 3",
                "SELECT INBOX (QRESYNC (%s 2 1))",
                "STORE 1:* (UNCHANGEDSINCE 0) +FLAGS.SILENT (\\Seen)"
            })
    void setOfModifiedUidsNeedsCommandMemory(String command) throws IOException {
        client.runCommand("ENABLE QRESYNC");
        for (int index = 0; index < 10; index++) {
            client.runCommand("COPY 1:* INBOX");
        }
        String uidValidity = findValue(client.runCommand("STATUS INBOX (UIDVALIDITY)"), "UIDVALIDITY");
        FairShareLimiter<String> memory = fixture.resources.commandMemory;
        try (var _ = memory.acquire(ImapResources.formatAccountOwner(ImapFixture.USER), Integer.MAX_VALUE)
                .join()) {
            client.sendLine("tag " + command.replace("%s", uidValidity));
            await().atMost(Duration.ofSeconds(10)).until(() -> memory.getWaitingCount() == 1);
        }
        assertThat(client.readUntil("tag ")).contains("tag OK");
        await().atMost(Duration.ofSeconds(10)).until(() -> memory.getUsedAmount() == 0);
    }

    /** The folder has more blocks of mod-sequences than a page, and more messages than a flag listing. */
    @Test
    void largeFolderListsTheFlagsOfItsRecords() throws IOException {
        client.runCommand("ENABLE QRESYNC");
        for (int index = 0; index < 14; index++) {
            client.runCommand("COPY 1:* INBOX");
        }
        Random random = new Random(1);
        for (int round = 0; round < 4; round++) {
            Map<Long, String> cachedMessages = parseMessages(client.runCommand("UID FETCH 1:* (FLAGS MODSEQ)"));
            String state = readFolderState();
            for (String operation :
                    List.of("+FLAGS (\\Seen $A)", "FLAGS (\\Draft $B)", "-FLAGS ($A)", "+FLAGS (\\Deleted)")) {
                String uids = random.ints(round == 0 ? 700 : 3, 1, 49_000)
                        .mapToObj(uid -> uid + ":" + (uid + random.nextInt(20)))
                        .collect(Collectors.joining(","));
                otherClient.runCommand("UID STORE " + uids + " " + operation);
            }
            otherClient.runCommand("EXPUNGE");
            deliverMessages(70);
            otherClient.runCommand("NOOP");
            String response = client.runCommand("EXAMINE INBOX (QRESYNC (" + state + "))");
            for (String range : findValue(response, "VANISHED \\(EARLIER\\)").split(",", -1)) {
                long[] bounds = Stream.of(range.split(":", -1))
                        .mapToLong(Long::parseLong)
                        .toArray();
                LongStream.rangeClosed(bounds[0], bounds[bounds.length - 1])
                        .forEach(uid -> assertThat(cachedMessages.remove(uid)).isNotNull());
            }
            parseMessages(response)
                    .forEach((uid, items) ->
                            assertThat(cachedMessages.put(uid, items)).isNotEqualTo(items));
            assertThat(cachedMessages.equals(
                            parseMessages(client.runCommand("UID FETCH 1:* (FLAGS MODSEQ RFC822.SIZE)"))))
                    .as("the resynchronized cache equals the records")
                    .isTrue();
        }
    }

    @Test
    void flagListingOmitsMessagesThatAnotherSessionHasExpunged() throws IOException {
        deliverMessages(10);
        client.runCommand("NOOP");
        otherClient.runCommand("UID MOVE 2:12 Junk");
        String expectedResponse = "* 1 FETCH (UID 1)\n* 13 FETCH (UID 13)\ntag OK [EXPUNGEISSUED] FETCH completed\n";
        assertThat(client.tryCommand("FETCH 1:* UID")).isEqualTo(expectedResponse);
        assertThat(client.tryCommand("FETCH 1:* UID"))
                .as("once the session knows of the expunges")
                .isEqualTo(expectedResponse);
    }

    private static Map<Long, String> parseMessages(String response) {
        return Pattern.compile("FETCH \\(UID (\\d+) (FLAGS \\(.*?\\) MODSEQ \\(\\d+\\))")
                .matcher(response.replace(" \\Recent", "")
                        .replace("\\Recent ", "")
                        .replace("\\Recent", ""))
                .results()
                .collect(Collectors.toMap(
                        match -> Long.valueOf(match.group(1)), match -> match.group(2), (_, later) -> later));
    }

    private String readFolderState() throws IOException {
        String response = client.runCommand("STATUS INBOX (UIDVALIDITY HIGHESTMODSEQ)");
        return findValue(response, "UIDVALIDITY") + " " + findValue(response, "HIGHESTMODSEQ");
    }

    private static String findValue(String response, String name) {
        return Pattern.compile(name + " ([0-9:,]+)")
                .matcher(response)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private void deliverMessages(int count) {
        IntStream.range(0, count).forEach(_ -> fixture.deliverMessage("\ntext"));
    }
}
