package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.UidValidityTest.readUidValidity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.MessageUploads;
import io.stageflow.mail.maildir.ImportOptions.UidValidity;
import io.stageflow.mail.maildir.MailboxImporter;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that has synchronized with a state that is then lost can tell the new state from it. */
class UidsAfterLossTest {
    @AutoClose
    private ImapFixture lostState;

    @AutoClose
    private ImapFixture newState;

    @BeforeEach
    void openFixtures(@TempDir Path lostDirectory, @TempDir Path newDirectory) throws IOException {
        lostState = new ImapFixture(lostDirectory);
        newState = new ImapFixture(newDirectory);
    }

    @Test
    void importDoesNotReuseTheUidOfALostCopy() throws IOException {
        assertImportReusesNoUid(2);
    }

    /** An earlier release sends no reservation. */
    @Test
    void importWithoutAReservationDoesNotReuseTheUidOfALostCopy() throws IOException {
        assertImportReusesNoUid(0);
    }

    private void assertImportReusesNoUid(long reservedUid) throws IOException {
        for (ImapFixture fixture : List.of(lostState, newState)) {
            fixture.deliverMessage("\ncontent");
            fixture.runtime.getKeyedClient().setReplayCount(1);
            importMessage(fixture, 1, reservedUid);
        }
        lostState.selectInbox().runCommand("COPY 1 Imported");
        String lostCopyId = readSecondMessageId(lostState);

        newState.runtime.getKeyedClient().setReplayCount(2);
        importMessage(newState, 2, reservedUid);
        assertThat(readSecondMessageId(newState))
                .as("UIDVALIDITY and UID of the message imported after the replay")
                .isNotEqualTo(lostCopyId);
    }

    @Test
    void uidValidityDoesNotFallInARebuiltCluster() throws IOException {
        lostState.deliverMessage("\ncontent");
        lostState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond() - 1);
        long earlierValidity = readUidValidity(lostState.selectInbox(), "INBOX");

        assertThat(readUidValidity(newState.selectInbox(), "INBOX"))
                .as("UIDVALIDITY of a cluster that is rebuilt after a double loss")
                .isGreaterThanOrEqualTo(earlierValidity);
    }

    /** Below format version 2, a loss records only its generation, which is its time in minutes. */
    @Test
    @ExpectedFailure(issue = "KB42", message = "UIDVALIDITY of a cluster that is rebuilt after a double loss")
    void uidValidityDoesNotFallInAClusterRebuiltAfterALossWithoutATime() throws IOException {
        lostState.selectInbox();
        lostState
                .runtime
                .getKeyedClient()
                .setLossGeneration(TimeUnit.SECONDS.toMinutes(Instant.now().getEpochSecond()));
        long earlierValidity = readUidValidity(lostState.selectInbox(), "INBOX");

        assertThat(readUidValidity(newState.selectInbox(), "INBOX"))
                .as("UIDVALIDITY of a cluster that is rebuilt after a double loss")
                .isGreaterThanOrEqualTo(earlierValidity);
    }

    @Test
    void uidValidityDoesNotFallInAClusterRebuiltOneSecondAfterALoss() throws IOException {
        long lossEpochSeconds = Instant.now().getEpochSecond();
        assignInboxUidValidity(lostState, lossEpochSeconds);
        long initialValidity = readUidValidity(lostState.selectInbox(), "INBOX");
        lostState.runtime.getKeyedClient().recordLoss(lossEpochSeconds);
        assignInboxUidValidity(newState, lossEpochSeconds + 1);

        assertThat(readUidValidity(lostState.selectInbox(), "INBOX"))
                .isGreaterThan(initialValidity)
                .isLessThanOrEqualTo(readUidValidity(newState.selectInbox(), "INBOX"));
    }

    /** Sends the command of a first SELECT, with the time {@code epochSeconds}. */
    private static void assignInboxUidValidity(ImapFixture fixture, long epochSeconds) {
        MailboxCommand command = MailboxCommand.newBuilder()
                .setFolderId(1)
                .setClaimRecentUpToUid(0)
                .setEpochSeconds(epochSeconds)
                .build();
        fixture.runtime
                .getKeyedClient()
                .executeCommand(ImapFixture.USER, command.toByteArray())
                .join();
    }

    /** Both fixtures are restores of one copy, whose folder may be ahead of the clock. */
    @ParameterizedTest
    @CsvSource({"3, 0, 5", "2, 0, 5", "3, 600, 5", "3, 30000000, 5", "2, 30000000, 60"})
    void repeatedRestoreGetsAGreaterUidValidity(int stageVersion, long leadSeconds, long intervalSeconds)
            throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        for (ImapFixture fixture : List.of(lostState, newState)) {
            fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
            new MailboxClient(fixture.requests, ImapFixture.USER)
                    .executeCommand(MailboxCommand.newBuilder()
                            .setCreateFolder("Work")
                            .setProposedUidValidity(nowSeconds + leadSeconds));
            fixture.runtime.getKeyedClient().setStageVersion(3);
        }
        long minuteStartSeconds = TimeUnit.MINUTES.toSeconds(nowSeconds / 60 + 2);
        lostState.runtime.getKeyedClient().recordLoss(minuteStartSeconds);
        newState.runtime.getKeyedClient().recordLoss(minuteStartSeconds + intervalSeconds);

        assertThat(readUidValidity(lostState.selectInbox(), "Work"))
                .isGreaterThan(nowSeconds + leadSeconds)
                .isLessThan(readUidValidity(newState.selectInbox(), "Work"));
    }

    @Test
    void lateLossKeepsAHighUidValidityWithin32Bits() throws IOException {
        new MailboxClient(lostState.requests, ImapFixture.USER)
                .executeCommand(
                        MailboxCommand.newBuilder().setCreateFolder("Work").setProposedUidValidity(4_100_000_000L));

        lostState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond() + 300_000_000);

        assertThat(readUidValidity(lostState.selectInbox(), "Work")).isBetween(4_100_000_001L, 0xffffffffL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void newFolderExceedsTheLostValuesOfItsName(int survivingCount) throws IOException {
        Client lostClient = lostState.selectInbox();
        Client newClient = newState.selectInbox();
        for (int index = 0; index < 40; index++) {
            for (Client client : index < survivingCount ? List.of(lostClient, newClient) : List.of(lostClient)) {
                client.runCommand("CREATE Work");
                client.runCommand("DELETE Work");
            }
        }
        lostClient.runCommand("CREATE Work");

        newState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond());
        newState.selectInbox().runCommand("CREATE Work");

        assertThat(readUidValidity(newState.selectInbox(), "Work")).isGreaterThan(readUidValidity(lostClient, "Work"));
    }

    @Test
    void lossAfterOneWithASlowClockRaisesAnUnwrittenFolder() throws IOException {
        lostState.selectInbox().runCommand("CREATE Work");
        lostState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond() - 7200);
        long earlierValidity = readUidValidity(lostState.selectInbox(), "Work");

        lostState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond());

        assertThat(readUidValidity(lostState.selectInbox(), "Work")).isGreaterThan(earlierValidity);
    }

    @Test
    void secondLossRaisesAnUnwrittenFolderOfAnEarlierRelease() throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        createFolder(lostState, 2, nowSeconds + 86_400);
        long earlierValidity = readValidityAfterLoss(lostState, nowSeconds);

        assertThat(readValidityAfterLoss(lostState, nowSeconds + 86_400)).isGreaterThan(earlierValidity);
    }

    @ParameterizedTest
    @ValueSource(longs = {-86_400, 1800, 30_000_000})
    void restoreOfAFolderOfAnEarlierReleaseExceedsTwoLostLosses(long leadSeconds) throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        createFolder(lostState, 2, nowSeconds + leadSeconds);
        createFolder(newState, 2, nowSeconds + leadSeconds);
        lostState.runtime.getKeyedClient().recordLoss(nowSeconds);
        lostState.selectInbox().runCommand("APPEND Work {1+}\na");

        assertThat(readValidityAfterLoss(newState, nowSeconds + 660))
                .isGreaterThan(readValidityAfterLoss(lostState, nowSeconds + 540));
    }

    @Test
    void survivingFolderExceedsTheLostValuesOfItsName() throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        createFolder(lostState, 3, nowSeconds);
        createFolder(newState, 3, nowSeconds);
        Client lostClient = lostState.selectInbox();
        for (int index = 0; index < 40; index++) {
            lostClient.runCommand("DELETE Work");
            lostClient.runCommand("CREATE Work");
        }

        assertThat(readValidityAfterLoss(newState, nowSeconds + 1)).isGreaterThan(readUidValidity(lostClient, "Work"));
    }

    @Test
    void importAndRenameKeepTheUidValidityAfterALoss() throws IOException {
        newState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond());
        createFolder(newState, 3, 1_700_000_001);
        Client client = newState.selectInbox();

        client.runCommand("RENAME Work Archive");

        assertThat(readUidValidity(client, "Archive")).isEqualTo(1_700_000_001);
    }

    @Test
    void restoreInTheNextHourRaisesARetiredValueThatIsAhead() throws IOException {
        assertSecondRestoreRaisesRetiredValue(3590, 3650);
    }

    @Test
    void restoreInTheSameMinuteRaisesARetiredValueThatIsAhead() throws IOException {
        assertSecondRestoreRaisesRetiredValue(0, 30);
    }

    private void assertSecondRestoreRaisesRetiredValue(long firstOffsetSeconds, long secondOffsetSeconds)
            throws IOException {
        long hourStartSeconds = TimeUnit.HOURS.toSeconds(Instant.now().getEpochSecond() / 3600 + 1);
        for (ImapFixture fixture : List.of(lostState, newState)) {
            createFolder(fixture, 3, hourStartSeconds + 86_400);
            fixture.selectInbox().runCommand("DELETE Work");
        }
        lostState.runtime.getKeyedClient().recordLoss(hourStartSeconds + firstOffsetSeconds);
        newState.runtime.getKeyedClient().recordLoss(hourStartSeconds + secondOffsetSeconds);
        createFolder(lostState, 3, 0);
        createFolder(newState, 3, 0);

        assertThat(readUidValidity(newState.selectInbox(), "Work"))
                .as("UIDVALIDITY after the second restore")
                .isGreaterThan(readUidValidity(lostState.selectInbox(), "Work"));
    }

    @Test
    @ExpectedFailure(issue = "WU2", message = "UIDVALIDITY after the second restore")
    void twoRestoresDifferAlthoughTheClockPrecedesTheFolder() throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        createFolder(lostState, 3, nowSeconds);
        createFolder(newState, 3, nowSeconds);

        assertThat(readValidityAfterLoss(newState, nowSeconds - 80_000))
                .as("UIDVALIDITY after the second restore")
                .isGreaterThan(readValidityAfterLoss(lostState, nowSeconds - 86_400));
    }

    @Test
    @ExpectedFailure(issue = "KB42", message = "UIDVALIDITY of the rebuilt cluster")
    void uidValidityDoesNotFallInAClusterRebuiltAfterALossOfAnEarlierRelease() throws IOException {
        lostState.runtime.getKeyedClient().setStageVersion(2);
        lostState.runtime.getKeyedClient().setLossGeneration(Instant.now().getEpochSecond() / 60);
        long earlierValidity = readUidValidity(lostState.selectInbox(), "INBOX");

        assertThat(readUidValidity(newState.selectInbox(), "INBOX"))
                .as("UIDVALIDITY of the rebuilt cluster")
                .isGreaterThanOrEqualTo(earlierValidity);
    }

    @Test
    @ExpectedFailure(issue = "WU2", message = "UIDVALIDITY of the recreated folder")
    void newFolderExceedsALostValueThatWasADayAhead() throws IOException {
        long nowSeconds = Instant.now().getEpochSecond();
        createFolder(lostState, 3, nowSeconds + 86_400);
        newState.runtime.getKeyedClient().recordLoss(nowSeconds);
        createFolder(newState, 3, 0);

        assertThat(readUidValidity(newState.selectInbox(), "Work"))
                .as("UIDVALIDITY of the recreated folder")
                .isGreaterThan(readUidValidity(lostState.selectInbox(), "Work"));
    }

    @Test
    void repeatedImportOfALostFolderReusesNoUid(@TempDir Path maildir) throws Exception {
        Files.createDirectories(maildir.resolve("cur"));
        Files.createDirectories(maildir.resolve(".Work/cur"));
        Files.writeString(maildir.resolve(".Work/dovecot-uidlist"), "3 V1700000001 N1\n");
        newState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond());
        lostState.deliverMessage("\nlost");
        newState.deliverMessage("\nnew");
        importMaildir(lostState, maildir, UidValidity.KEEP);
        assertThatThrownBy(() -> importMaildir(newState, maildir, UidValidity.AUTO))
                .hasMessageContaining("Pass --uid-validity new");
        importMaildir(newState, maildir, UidValidity.NEW);
        lostState.selectInbox().runCommand("COPY 1 Work");
        newState.selectInbox().runCommand("COPY 1 Work");
        String command = "STATUS Work (UIDVALIDITY UIDNEXT MESSAGES)";

        assertThat(newState.selectInbox().runCommand(command))
                .contains("MESSAGES 1")
                .as("UIDs of another message")
                .isNotEqualTo(lostState.selectInbox().runCommand(command));
    }

    private static void importMaildir(ImapFixture fixture, Path maildir, UidValidity choice) throws Exception {
        new MailboxImporter(
                        fixture.runtime, ImapFixture.USER, TestImportOptions.createOptions(choice, false), () -> true)
                .importMailbox(maildir);
    }

    @Test
    @ExpectedFailure(issue = "KB20", message = "HIGHESTMODSEQ after a rollback that has lost an import")
    void modSequenceDoesNotFallWithALostImport() throws IOException {
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(Folders.JUNK.getFolderId());
        command.getImportMessagesBuilder().setSourceUidValidity(77);
        List.of(lostState, newState).forEach(fixture -> fixture.executeAtOffset(-3600, command));
        command.getImportMessagesBuilder()
                .addMessagesBuilder()
                .getMessageBuilder()
                .setUid(1);
        lostState.executeAtOffset(0, command);
        newState.runtime.getKeyedClient().setReplayCount(1);

        assertThat(readUidValidity(newState.selectInbox(), "Junk")).isEqualTo(77);
        assertThat(readHighestModSequence(newState))
                .as("HIGHESTMODSEQ after a rollback that has lost an import")
                .isGreaterThanOrEqualTo(readHighestModSequence(lostState));
    }

    private static long readHighestModSequence(ImapFixture fixture) throws IOException {
        return Long.parseLong(fixture.selectInbox()
                .runCommand("STATUS Junk (HIGHESTMODSEQ)")
                .replaceFirst("(?s).*\\(HIGHESTMODSEQ (\\d+).*", "$1"));
    }

    /** An INBOX that no client has selected has no stored state. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyLossRaisesTheUidValidityDespiteAWrongClock(boolean storesState) throws IOException {
        lostState.deliverMessage("\ncontent");
        lostState.runtime.getKeyedClient().setLossGeneration(29_000_000);
        MailboxClient client = new MailboxClient(lostState.requests, ImapFixture.USER);
        for (long skewSeconds : new long[] {-86_400, -90_000, -60, -60, 0, 600, 0}) {
            if (storesState) {
                lostState.selectInbox().runCommand("STORE 1 +FLAGS (\\Seen)");
            }
            long earlierValidity = client.peekState(1).getUidValidity();

            lostState.runtime.getKeyedClient().recordLoss(Instant.now().getEpochSecond() + skewSeconds);

            assertThat(client.peekState(1).getUidValidity()).isGreaterThan(earlierValidity);
        }
    }

    /** Creates the folder Work at {@code stageVersion}, and then upgrades the stage. */
    private static void createFolder(ImapFixture fixture, int stageVersion, long uidValidity) {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        new MailboxClient(fixture.requests, ImapFixture.USER)
                .executeCommand(
                        MailboxCommand.newBuilder().setCreateFolder("Work").setProposedUidValidity(uidValidity));
        fixture.runtime.getKeyedClient().setStageVersion(3);
    }

    private static long readValidityAfterLoss(ImapFixture fixture, long lossEpochSeconds) throws IOException {
        fixture.runtime.getKeyedClient().recordLoss(lossEpochSeconds);
        return readUidValidity(fixture.selectInbox(), "Work");
    }

    private static String readSecondMessageId(ImapFixture fixture) throws IOException {
        Client client = fixture.selectInbox();
        long uidValidity = readUidValidity(client, "Imported");
        assertThat(client.runCommand("SELECT Imported")).contains("* 2 EXISTS");
        return uidValidity + " " + client.runCommand("FETCH 2 UID");
    }

    private static void importMessage(ImapFixture fixture, long uid, long reservedUid) {
        MailboxCommand.Builder command =
                MailboxCommand.newBuilder().setFolderId(4).setFolderName("Imported");
        command.getImportMessagesBuilder()
                .setSourceUidValidity(77)
                .setPreviousSourceUid(uid - 1)
                .setReservedSourceUid(reservedUid)
                .addMessagesBuilder()
                .getMessageBuilder()
                .setUid(uid);
        MessageUploads.commitMessage(
                        fixture.runtime
                                .getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE)
                                .uploadBody(new byte[] {'\r', '\n'}),
                        ImapFixture.USER,
                        command)
                .join();
    }
}
