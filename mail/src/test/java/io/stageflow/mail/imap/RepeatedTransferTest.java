package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.lifecycle.MailboxEraser;
import io.stageflow.mail.lifecycle.MailboxInventory;
import io.stageflow.mail.lifecycle.RestoreTarget;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.maildir.ExportRun;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportRun;
import io.stageflow.mail.maildir.MailboxImporter;
import io.stageflow.mail.maildir.MaildirExporter;
import io.stageflow.mail.maildir.TransferProgress;
import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.FolderSummary;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.RestoreBatch;
import io.stageflow.mail.registry.AccountRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and exports that are repeated after the mailbox or the Maildir has changed. */
class RepeatedTransferTest {
    @TempDir
    Path directory;

    private ImapFixture fixture;
    private Path maildir;

    @BeforeEach
    void startServer() throws IOException {
        fixture = new ImapFixture(directory.resolve("index"));
        maildir = directory.resolve("source");
        writeFolder("", "V7", 2);
    }

    @AfterEach
    void stopServer() throws Exception {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void importAfterErasureStartsAnew(int firstStageVersion) throws Exception {
        writeFolder(".Work", "V8", 3);
        fixture.runtime.getKeyedClient().setStageVersion(firstStageVersion);
        importMaildir();
        fixture.runtime.getKeyedClient().setStageVersion(3);
        eraseMailbox();

        assertThat(importMaildir().messageCount()).isEqualTo(5);
        assertThat(runCommand("STATUS INBOX (MESSAGES UIDNEXT UIDVALIDITY)"))
                .contains("MESSAGES 2 UIDNEXT 5")
                .doesNotContain("UIDVALIDITY 7)");
        assertMessageCount("Work", 3);
    }

    @Test
    void erasureDeletesTheRecordOfImportedFiles() throws Exception {
        importMaildir();
        eraseMailbox();
        Files.delete(maildir.resolve("cur/m1"));
        Files.writeString(maildir.resolve("dovecot-uidlist"), "3 V7 N3\n2 :m2\n");
        importMaildir();
        writeFolder("", "V7", 2);

        assertThatThrownBy(this::importMaildir).hasMessageContaining("has 1 unknown files");
    }

    @Test
    void comparisonAfterTheUpgradeAdvancesInEachCall() throws Exception {
        fixture.runtime.getKeyedClient().setStageVersion(3);
        importMaildir();
        fixture.runtime.getKeyedClient().setStageVersion(4);
        ImportRun run = new ImportRun();
        int callCount = 1;
        while (!new MailboxImporter(
                        fixture.runtime, ImapFixture.USER, TestImportOptions.selectOptions(maildir), () -> false, run)
                .importMailbox(maildir)
                .isComplete()) {
            assertThat(++callCount).isLessThan(10);
        }
        runCommand("STORE 1:* +FLAGS (\\Deleted)");
        runCommand("EXPUNGE");

        assertThat(importMaildir().messageCount()).isZero();
    }

    @Test
    void erasureBeforeTheUpgradeEndsReportsTheRemainingProgress() throws Exception {
        fixture.runtime.getKeyedClient().setStageVersion(2);
        importMaildir();
        assertThatThrownBy(this::eraseMailbox).hasMessageContaining("once all nodes are upgraded");
        assertMessageCount("INBOX", 0);
    }

    @Test
    void erasureFindsAMessageThatMovesToAVisitedFolder() throws Exception {
        runCommand("APPEND Junk {1+}\na");
        fixture.requests.interceptQuery(
                query -> query.getFolderId() == Folders.JUNK.getFolderId(), InterceptingClient.runBefore(() -> {
                    ImapFixture.Client client = fixture.selectInbox();
                    client.runCommand("SELECT Junk");
                    return client.runCommand("MOVE 1 INBOX");
                }));
        eraseMailbox();
        assertMessageCount("INBOX", 0);
    }

    @Test
    void importContinuesInFoldersThatAClientHasSwapped() throws Exception {
        writeFolder(".A", "V8", 1);
        writeFolder(".B", "V8", 3);
        importMaildir();
        for (String command : List.of("RENAME A C", "RENAME B A", "RENAME C B")) {
            runCommand(command);
        }
        writeFolder(".A", "V8", 2);

        assertThat(importMaildir().messageCount()).isEqualTo(1);
        assertMessageCount("A", 3);
        assertMessageCount("B", 2);
    }

    @Test
    void importFindsARenamedFolderOfStageVersion2ByItsGuid() throws Exception {
        writeFolder(".Work", "V8 Gaa", 2);
        fixture.runtime.getKeyedClient().setStageVersion(2);
        importMaildir();
        runCommand("RENAME Work Projects");
        fixture.runtime.getKeyedClient().setStageVersion(3);

        assertThat(importMaildir().messageCount()).isZero();
        assertThat(runCommand("LIST \"\" *")).contains("Projects").doesNotContain("Work");
    }

    @Test
    void importFollowsARenameInTheMaildir() throws Exception {
        writeFolder(".Work", "V8 Gaa", 2);
        writeFolder(".Work.Old", "V8 Gbb", 1);
        importMaildir();
        Files.move(maildir.resolve(".Work"), maildir.resolve(".Projects"));
        Files.move(maildir.resolve(".Work.Old"), maildir.resolve(".Projects.Old"));
        writeFolder(".Work", "V9 Gcc", 3);

        assertThat(importMaildir().messageCount()).isEqualTo(3);
        assertMessageCount("Projects", 2);
        assertMessageCount("Projects/Old", 1);
        assertMessageCount("Work", 3);
    }

    /** In the index, which Dovecot 2.3.19 wrote, UID 1 has k0 to k27. The log removes k27 and flags UID 2. */
    @Test
    void importReadsFurtherKeywordsFromDovecotsIndex() throws Exception {
        writeFolder("", "V1799502936", 2);
        Files.write(
                maildir.resolve("dovecot-keywords"),
                IntStream.range(0, 26).mapToObj("%d k%<d"::formatted).toList());
        for (String name : List.of("dovecot.index", "dovecot.index.log")) {
            try (var content = getClass().getResourceAsStream("/dovecot/" + name)) {
                Files.copy(content, maildir.resolve(name));
            }
            importMaildir();

            assertThat(runCommand("FETCH 1:2 FLAGS"))
                    .isEqualTo(
                            name.endsWith(".log")
                                    ? "* 1 FETCH (FLAGS (k26))\n* 2 FETCH (FLAGS (late))\n"
                                    : "* 1 FETCH (FLAGS (k26 k27))\n* 2 FETCH (FLAGS ())\n");
        }
    }

    @Test
    void importFollowsASubfolderThatLeavesItsRenamedParent() throws Exception {
        writeFolder(".Work", "V8 Gaa", 1);
        writeFolder(".Work.Taxes", "V9 Gbb", 2);
        importMaildir();
        Files.move(maildir.resolve(".Work"), maildir.resolve(".Archive"));
        Files.move(maildir.resolve(".Work.Taxes"), maildir.resolve(".Taxes"));

        assertThat(importMaildir().warnings()).isEmpty();
        assertMessageCount("Taxes", 2);
    }

    @Test
    void importFollowsARenameAlthoughTheNewNameOfASubfolderIsTaken() throws Exception {
        writeFolder(".Work", "V8 Gaa", 1);
        writeFolder(".Work.Taxes", "V9 Gbb", 1);
        writeFolder(".Old.Taxes", "V10 Gcc", 1);
        importMaildir();
        Files.move(maildir.resolve(".Work"), maildir.resolve(".Old"));
        writeFolder(".Old", "V8 Gaa", 2);

        assertThat(importMaildir().messageCount()).isOne();
        assertMessageCount("Old", 2);
        assertMessageCount("Work/Taxes", 1);
    }

    @Test
    void importFollowsARenameAlthoughARemovedSubfolderConflicts() throws Exception {
        writeFolder(".Work", "V8 Gaa", 1);
        writeFolder(".Work.Taxes", "V9 Gbb", 2);
        writeFolder(".Old.Taxes", "V10 Gcc", 3);
        importMaildir();
        Files.move(maildir.resolve(".Work.Taxes"), directory.resolve("removed"));
        Files.move(maildir.resolve(".Work"), maildir.resolve(".Old"));

        importMaildir();

        assertMessageCount("Old", 1);
        assertMessageCount("Work/Taxes", 2);
        assertMessageCount("Old/Taxes", 3);
    }

    @Test
    void importMovesOnlyTheSubfoldersThatTheSourceHasMoved() throws Exception {
        writeFolder(".Work", "V8 Gaa", 1);
        writeFolder(".Work.Taxes", "V9 Gbb", 2);
        writeFolder(".Work.Travel", "V10 Gcc", 3);
        importMaildir();
        Files.move(maildir.resolve(".Work"), maildir.resolve(".Old"));
        Files.move(maildir.resolve(".Work.Travel"), maildir.resolve(".Old.Travel"));

        assertThat(importMaildir().warnings()).isEmpty();
        assertMessageCount("Old", 1);
        assertMessageCount("Work/Taxes", 2);
        assertMessageCount("Old/Travel", 3);
    }

    @Test
    void importEndsAlthoughNoCallHasTimeForAllFolders() throws Exception {
        for (int index = 1; index <= 20; index++) {
            writeFolder(".F" + index, "V%d Ga%<d".formatted(index), 2);
        }
        assertThat(importInShortCalls(new ImportRun()))
                .as("messages, including two of INBOX")
                .isEqualTo(42);

        for (int index = 1; index <= 20; index++) {
            Path file = maildir.resolve(".F" + index, "cur", "m1");
            Files.move(file, file.resolveSibling("m1:2,S"));
        }
        assertThat(importInShortCalls(new ImportRun())).isZero();
        for (int index = 1; index <= 20; index++) {
            assertThat(runCommand("STATUS F%d (MESSAGES UNSEEN)".formatted(index)))
                    .contains("MESSAGES 2 UNSEEN 1");
        }
    }

    @Test
    void exportCallsRepeatOnlyChangedFolders() throws Exception {
        for (int index = 1; index <= 20; index++) {
            writeFolder(".F" + index, "V%d Ga%<d".formatted(index), 2);
        }
        importMaildir();
        AtomicInteger readCount = new AtomicInteger();
        fixture.requests.interceptQuery(
                query -> {
                    readCount.addAndGet(query.hasMessages() ? 1 : 0);
                    return false;
                },
                Supplier::get);
        Path outputDirectory = directory.resolve("export");
        // The second run has no file to write.
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            ExportRun run = new ExportRun();
            boolean isComplete = false;
            for (int callIndex = 0; !isComplete; callIndex++) {
                readCount.set(0);
                isComplete = new MaildirExporter(
                                fixture.createInterceptedRuntime(),
                                ImapFixture.USER,
                                /* deletesObsoleteFiles= */ true,
                                () -> readCount.get() < 5,
                                run)
                        .exportMailbox(outputDirectory)
                        .isComplete();
                assertThat(readCount.get())
                        .as("batches of callIndex=%d", callIndex)
                        .isLessThanOrEqualTo(5);
                assertThat(callIndex).isLessThan(6);
                if (runIndex == 0 && callIndex == 0) {
                    ImapFixture.Client client = fixture.selectInbox();
                    client.runCommand("SELECT F9");
                    client.runCommand("MOVE 1 INBOX");
                }
            }
            assertThat(outputDirectory.resolve("cur").toFile().list()).hasSize(3);
            for (int index = 1; index <= 20; index++) {
                assertThat(outputDirectory.resolve(".F" + index, "cur").toFile().list())
                        .hasSize(index == 9 ? 1 : 2);
            }
        }
    }

    @Test
    void importFollowsTheRenameOfJunk() throws Exception {
        writeFolder(".Junk", "V8 Gaa", 1);
        importMaildir();
        runCommand("APPEND Junk {1+}\na");
        Files.move(maildir.resolve(".Junk"), maildir.resolve(".Receipts"));
        writeFolder(".Receipts", "V8 Gaa", 2);
        writeFolder(".Junk", "V9 Gbb", 3);

        assertThat(importMaildir().messageCount()).isEqualTo(4);
        assertThat(importMaildir().messageCount()).isZero();
        assertMessageCount("Receipts", 2);
        assertMessageCount("Junk", 4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Power", "Rent"})
    void renameOfAParentMovesNoNewSubfolder(String childName) throws Exception {
        writeFolder(".Bills", "V8 Gaa", 1);
        writeFolder(".Bills.Rent", "V9 Gbb", 2);
        importMaildir();
        Files.move(maildir.resolve(".Bills"), maildir.resolve(".Old"));
        Files.move(maildir.resolve(".Bills.Rent"), maildir.resolve(".Old.Rent"));
        writeFolder(".Bills." + childName, "V10 Gcc", 3);

        assertThat(importMaildir().messageCount()).isEqualTo(3);
        assertMessageCount("Old/Rent", 2);
        assertMessageCount("Bills/" + childName, 3);
    }

    @Test
    void importFollowsRenamesBeforeItReusesTheirNames() throws Exception {
        writeFolder(".Sent", "V8 Gaa", 2);
        writeFolder(".Sent1", "V9 Gbb", 1);
        importMaildir();
        Files.move(maildir.resolve(".Sent1"), maildir.resolve(".Sent2"));
        Files.move(maildir.resolve(".Sent"), maildir.resolve(".Sent1"));
        writeFolder(".Sent", "V10 Gcc", 3);

        assertThat(importMaildir().messageCount()).isEqualTo(3);
        assertMessageCount("Sent", 3);
        assertMessageCount("Sent1", 2);
        assertMessageCount("Sent2", 1);
    }

    @Test
    void importFollowsARenameInAnExportedMailbox() throws Exception {
        for (String name : List.of("Work", "Deleted", "Other")) {
            runCommand("CREATE " + name);
            runCommand("APPEND " + name + " {1+}\na");
        }
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            assertThat(mirrorMailbox(other).messageCount()).isEqualTo(3);
            for (String command :
                    List.of("RENAME Work Projects", "DELETE Deleted", "CREATE New", "APPEND New {1+}\nb")) {
                runCommand(command);
            }

            assertThat(mirrorMailbox(other).messageCount()).isEqualTo(1);
            assertThat(other.selectInbox().runCommand("LIST \"\" *"))
                    .contains("Projects", "Deleted", "New")
                    .doesNotContain("Work");
        }
    }

    @Test
    void importTakesNoRestoredFolderForAnotherWithItsFormerId() throws Exception {
        restoreEmptyFolder("Bills");
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            mirrorMailbox(other);
            fixture.close();
            fixture = new ImapFixture(directory.resolve("restored"));
            restoreEmptyFolder("Projects");

            mirrorMailbox(other);

            assertThat(other.selectInbox().runCommand("LIST \"\" *")).contains("Bills", "Projects");
        }
    }

    @Test
    void importFollowsTheRenameOfARestoredFolder() throws Exception {
        restoreEmptyFolder("Work");
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            mirrorMailbox(other);
            runCommand("RENAME Work Projects");

            mirrorMailbox(other);

            assertThat(other.selectInbox().runCommand("LIST \"\" *"))
                    .as("folders after the rename of a restored one")
                    .doesNotContain("Work");
        }
    }

    /** The previous release resumes only if the stored id equals the exported mailbox's id, which has 32 characters. */
    @Test
    void importDuringAnUpgradeStoresTheSourceIdOfThePreviousRelease() throws Exception {
        fixture.deliverMessage("\na");
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            other.runtime.getKeyedClient().setStageVersion(2);
            assertThat(mirrorMailbox(other).messageCount()).isOne();

            assertThat(new MailboxClient(other.requests, ImapFixture.USER)
                            .peekState(Folders.INBOX.getFolderId())
                            .getState()
                            .getSourceId())
                    .as("source id at stage version 2")
                    .hasSize(32);
        }
    }

    @Test
    void importFollowsARenameThatPrecedesARestore() throws Exception {
        for (String command : List.of("CREATE Deleted", "CREATE Work", "DELETE Deleted")) {
            runCommand(command);
        }
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            mirrorMailbox(other);
            runCommand("RENAME Work Work2026");
            runCommand("CREATE Work");
            MailboxImage snapshot =
                    new MailboxInventory(null, fixture.requests, null, null, null).summarizeMailbox(ImapFixture.USER);
            fixture.close();
            fixture = new ImapFixture(directory.resolve("restored"));
            for (FolderImage folder : snapshot.getFoldersList()) {
                restoreEmptyFolder(folder.getSummary());
            }
            runCommand("APPEND Work {1+}\na");

            assertThat(mirrorMailbox(other).messageCount()).isOne();
            assertThat(other.selectInbox().runCommand("STATUS Work (MESSAGES)")).contains("(MESSAGES 1)");
            assertThat(other.selectInbox().runCommand("STATUS Work2026 (MESSAGES)"))
                    .contains("(MESSAGES 0)");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importFollowsARenameThatChangesTheUidValidity(boolean keepsUidValidity) throws Exception {
        ImportOptions options = TestImportOptions.createOptions(
                keepsUidValidity ? ImportOptions.UidValidity.KEEP : ImportOptions.UidValidity.AUTO, false);
        for (String command : List.of("CREATE Work", "APPEND Work {1+}\na", "CREATE Projects", "DELETE Projects")) {
            runCommand(command);
        }
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            exportMailbox(() -> true);
            new MailboxImporter(other.runtime, ImapFixture.USER, options, () -> true)
                    .importMailbox(directory.resolve("export"));
            runCommand("RENAME Work Projects");
            runCommand("APPEND Projects {1+}\nb");

            assertThat(mirrorMailbox(other).messageCount()).isOne();
            assertThat(other.selectInbox().runCommand("LIST \"\" *")).doesNotContain("Work");
            assertThat(Long.compare(
                            UidValidityTest.readUidValidity(other.selectInbox(), "Projects"),
                            UidValidityTest.readUidValidity(fixture.selectInbox(), "Projects")))
                    .isEqualTo(keepsUidValidity ? 0 : 1);
        }
    }

    /** A restore gives another UIDVALIDITY to an INBOX or Junk that was unused at the backup. */
    @Test
    void importContinuesAFormerlyEmptyFolderUnderAnotherUidValidity() throws Exception {
        writeFolder(".Junk", "V8", 0);
        importMaildir();
        writeFolder(".Junk", "V9", 1);

        assertThat(importMaildir().messageCount()).isOne();
        assertThat(importMaildir().messageCount()).isZero();
        assertThat(runCommand("STATUS Junk (MESSAGES UIDVALIDITY)")).contains("(MESSAGES 1 UIDVALIDITY 9)");
    }

    @Test
    void importAfterAnUpgradeRecordsTheGuid() throws Exception {
        runCommand("CREATE Work");
        runCommand("APPEND Work {1+}\na");
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            other.runtime.getKeyedClient().setStageVersion(2);
            mirrorMailbox(other);
            other.runtime.getKeyedClient().setStageVersion(3);
            mirrorMailbox(other);
            runCommand("RENAME Work Projects");

            assertThat(mirrorMailbox(other).messageCount()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherMessageTakesNoUidOfAnUnfinishedImport(boolean isDelivery) throws Exception {
        interruptImport();
        if (isDelivery) {
            fixture.deliverMessage("\na");
        } else {
            ImapFixture.Client client = fixture.selectInbox();
            client.runCommand("APPEND Junk {1+}\na");
            client.runCommand("SELECT Junk");
            client.sendLine("copy COPY 1 INBOX");
            assertThat(client.readUntil("copy OK")).contains("COPYUID " + readInboxValidity() + " ");
        }

        assertThat(readInboxValidity()).isGreaterThan(7);
    }

    @Test
    void unfinishedImportKeepsItsUidsAcrossAReplay() throws Exception {
        interruptImport();
        fixture.runtime.getKeyedClient().setReplayCount(1);
        importMaildir();
        fixture.deliverMessage("\na");

        assertThat(readInboxValidity()).isEqualTo(7);
        assertThat(runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2 1048579\n");
    }

    /** A lost delivery may have had the UID that follows the first run. */
    @Test
    void laterImportReusesNoUidAfterAReplay() throws Exception {
        importMaildir();
        fixture.runtime.getKeyedClient().setReplayCount(1);
        importMaildir();
        assertThat(readInboxValidity()).isEqualTo(7);
        writeFolder("", "V7", 3);

        assertThat(importMaildir().warnings()).singleElement().asString().contains("could not keep UIDVALIDITY");
        assertThat(readInboxValidity()).isGreaterThan(7);
        assertMessageCount("INBOX", 3);
    }

    @Test
    void importContinuesAnExportThatHadNoGuid() throws Exception {
        fixture.deliverMessage("\na");
        exportMailbox(() -> true);
        Path uidList = directory.resolve("export/dovecot-uidlist");
        Files.writeString(uidList, Files.readString(uidList).replaceFirst(" G\\w+", ""));
        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            importExport(other);
            fixture.deliverMessage("\nb");

            assertThat(mirrorMailbox(other).messageCount()).isEqualTo(1);
            assertThat(other.selectInbox().runCommand("STATUS INBOX (MESSAGES)"))
                    .contains("(MESSAGES 2)");
        }
    }

    @Test
    void renameOfARestoredFolderExceedsTheValuesOfTheFormerCluster() throws Exception {
        long startEpochSeconds = Instant.now().getEpochSecond();
        restoreEmptyFolder("Work");
        assertThat(runCommand("STATUS Work (UIDVALIDITY)")).contains("(UIDVALIDITY 7)");

        runCommand("RENAME Work Projects");

        assertThat(Long.parseLong(
                        runCommand("STATUS Projects (UIDVALIDITY)").replaceFirst("(?s).*UIDVALIDITY (\\d+).*", "$1")))
                .isGreaterThanOrEqualTo(startEpochSeconds);
    }

    @Test
    void importTakesACopiedDirectoryForAnotherFolder() throws Exception {
        writeFolder(".Work", "V8 Gaa", 2);
        importMaildir();
        writeFolder(".Copy", "V8 Gaa", 2);

        assertThat(importMaildir().messageCount()).isEqualTo(2);
        assertMessageCount("Work", 2);
        assertMessageCount("Copy", 2);
    }

    @Test
    void importTakesNoFolderWithoutAGuidForARenamedOne() throws Exception {
        importMaildir();
        writeFolder(".Sent", "V7 Gaa", 1);

        assertThat(importMaildir().messageCount()).isEqualTo(1);
        assertMessageCount("Sent", 1);
        assertMessageCount("INBOX", 2);
    }

    @Test
    void importRefusesAFolderFromASnapshotWithoutImportProgress() throws Exception {
        restoreEmptyFolder("INBOX");

        assertThatThrownBy(this::importMaildir).hasMessageContaining("cannot resume");
    }

    @Test
    void deletedFolderReturnsOnlyForNewerMessages() throws Exception {
        writeFolder(".Work", "V8", 2);
        importMaildir();
        ImapFixture.Client client = fixture.selectInbox();
        for (String command : List.of("SELECT Work", "MOVE 1:* INBOX", "SELECT INBOX", "DELETE Work")) {
            client.runCommand(command);
        }

        assertThat(importMaildir().warnings()).singleElement().asString().contains("folder=Work was deleted");
        assertThat(runCommand("LIST \"\" *")).doesNotContain("Work");
        writeFolder(".Work", "V8", 3);
        assertThat(importMaildir().messageCount()).isEqualTo(1);
        assertThat(importMaildir().warnings()).noneMatch(warning -> warning.contains("deleted"));
        assertMessageCount("Work", 1);
        assertMessageCount("INBOX", 4);
    }

    @Test
    void exportReusesTheNumbersOfFormerKeywords() throws Exception {
        fixture.deliverMessage("\na");
        runCommand(IntStream.range(0, 26)
                .mapToObj(index -> "Former" + index)
                .collect(Collectors.joining(" ", "STORE 1 FLAGS (", ")")));
        exportMailbox(() -> true);
        runCommand("STORE 1 FLAGS (Current)");

        exportMailbox(() -> true);

        assertThat(directory.resolve("export/dovecot-keywords")).hasContent("0 Current");
        assertThat(directory.resolve("export/cur").toFile().list())
                .singleElement()
                .asString()
                .endsWith(":2,a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"01-Jan-1601", "01-Jan-4501"})
    void importRestoresADateThatNoModificationTimeHolds(String day) throws Exception {
        runCommand("APPEND INBOX \"" + day + " 00:00:00 +0000\" {1+}\na");
        assertThat(exportMailbox(() -> true).warnings())
                .singleElement()
                .asString()
                .contains("dates");

        try (ImapFixture other = new ImapFixture(directory.resolve("other"))) {
            new MailboxImporter(
                            other.runtime,
                            ImapFixture.USER,
                            TestImportOptions.selectOptions(directory.resolve("export")),
                            () -> true)
                    .importMailbox(directory.resolve("export"));
            assertThat(other.selectInbox().runCommand("FETCH 1 INTERNALDATE")).contains(day);
        }
    }

    @Test
    void exportWritesNothingWhileAnotherCallWritesItsDirectory() throws Exception {
        fixture.deliverMessage("\na");
        runCommand("COPY 1 Junk");
        List<TransferProgress> overlappingCalls = new ArrayList<>();

        exportMailbox(() -> overlappingCalls.add(exportMailbox(() -> false)));

        assertThat(overlappingCalls).containsOnly(new TransferProgress(0, false, List.of(), List.of()));
    }

    /** Imports only the first message of INBOX. */
    private void interruptImport() throws IOException {
        Files.delete(maildir.resolve("cur/m2"));
        assertThatThrownBy(this::importMaildir).hasMessageContaining("uid=2 is missing");
        writeFolder("", "V7", 2);
    }

    private long readInboxValidity() throws IOException {
        return UidValidityTest.readUidValidity(fixture.selectInbox(), "INBOX");
    }

    private void restoreEmptyFolder(String name) throws Exception {
        restoreEmptyFolder(FolderSummary.newBuilder()
                .setName(name)
                .setUidValidity(7)
                .setLastUid(2)
                .build());
    }

    private void restoreEmptyFolder(FolderSummary summary) throws Exception {
        RestoreBatch.Builder batch = RestoreBatch.newBuilder()
                .setSnapshotId("snapshot")
                .setSourceName("snapshot/" + summary.getName())
                .setMailbox(ImapFixture.USER)
                .setKeepsUidValidity(true)
                .setLastUsedUid(10);
        batch.getFolderBuilder().setSummary(summary);
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        batch.build().writeDelimitedTo(request);
        new RestoreTarget(
                        new MailboxInventory(
                                null,
                                fixture.requests,
                                null,
                                new AccountRegistry(fixture.runtime.getKeyedClient()),
                                null),
                        fixture.runtime.getSource(MailGraph.IMPORT_STAGE, MailGraph.ENVELOPE),
                        null)
                .restoreBatch(new ByteArrayInputStream(request.toByteArray()));
    }

    private TransferProgress mirrorMailbox(ImapFixture target) throws Exception {
        exportMailbox(() -> true);
        return importExport(target);
    }

    private TransferProgress importExport(ImapFixture target) throws Exception {
        return new MailboxImporter(
                        target.runtime,
                        ImapFixture.USER,
                        TestImportOptions.selectOptions(directory.resolve("export")),
                        () -> true)
                .importMailbox(directory.resolve("export"));
    }

    /** Returns the message count. Each call reaches its deadline after five commands, and must then end soon. */
    private long importInShortCalls(ImportRun run) throws Exception {
        AtomicInteger commandCount = new AtomicInteger();
        fixture.requests.interceptCommand(
                _ -> {
                    commandCount.incrementAndGet();
                    return false;
                },
                Supplier::get);
        long messageCount = 0;
        for (int callCount = 0; callCount < 100; callCount++) {
            commandCount.set(0);
            TransferProgress progress = new MailboxImporter(
                            fixture.createInterceptedRuntime(),
                            ImapFixture.USER,
                            TestImportOptions.selectOptions(maildir),
                            () -> commandCount.get() < 5,
                            run)
                    .importMailbox(maildir);
            assertThat(commandCount.get()).isLessThan(10);
            messageCount += progress.messageCount();
            if (progress.isComplete()) {
                return messageCount;
            }
        }
        throw new AssertionError("the import makes no progress after messageCount=" + messageCount);
    }

    private TransferProgress importMaildir() throws Exception {
        return new MailboxImporter(
                        fixture.runtime, ImapFixture.USER, TestImportOptions.selectOptions(maildir), () -> true)
                .importMailbox(maildir);
    }

    private TransferProgress exportMailbox(BooleanSupplier mayContinue) {
        try {
            return new MaildirExporter(fixture.runtime, ImapFixture.USER, /* deletesObsoleteFiles= */ true, mayContinue)
                    .exportMailbox(directory.resolve("export"));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void eraseMailbox() {
        MailboxEraser eraser = new MailboxEraser(new MailboxInventory(null, fixture.requests, null, null, null));
        boolean isEmpty;
        do {
            isEmpty = eraser.eraseNextPart(ImapFixture.USER);
        } while (!isEmpty);
    }

    private String runCommand(String command) throws IOException {
        return fixture.selectInbox().runCommand(command);
    }

    private void assertMessageCount(String folder, int expectedCount) throws IOException {
        assertThat(runCommand("STATUS " + folder + " (MESSAGES)")).contains("(MESSAGES " + expectedCount + ")");
    }

    private void writeFolder(String name, String header, int messageCount) throws IOException {
        Path messages = Files.createDirectories(maildir.resolve(name).resolve("cur"));
        StringBuilder uidList = new StringBuilder("3 " + header + " N" + (messageCount + 1) + "\n");
        for (int uid = 1; uid <= messageCount; uid++) {
            Files.writeString(messages.resolve("m" + uid), "\n" + name + uid);
            uidList.append(uid).append(" :m").append(uid).append('\n');
        }
        Files.writeString(messages.resolveSibling("dovecot-uidlist"), uidList);
    }
}
