package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportOptions.UidValidity;
import io.stageflow.mail.maildir.ImportOptions.UnknownFiles;
import io.stageflow.mail.maildir.MailboxImporter;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated imports of a Maildir in which UIDs reappear or folders take the names of others. */
class ChangedMaildirTest {
    private static final int LAST_UID = 5;

    @TempDir
    Path directory;

    private ImapFixture fixture;
    private Path maildir;

    @BeforeEach
    void startServer() throws IOException {
        fixture = new ImapFixture(directory.resolve("index"));
        maildir = directory.resolve("source");
        writeFolder("", 7, 2, 4);
    }

    @AfterEach
    void stopServer() throws Exception {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void importAddsAMessageThatReturnsToItsFormerFolder(int uid) throws Exception {
        writeFolder(".Archive", 8, 1);
        importMaildir();
        writeFolder(".Archive", 8);
        writeFolder("", 7, 2, 4, uid);

        assertRefusal("folder=INBOX has 1 unknown files", "uid=" + uid + " file=" + maildir.resolve("cur/m" + uid));
        assertThat(importMaildir(UnknownFiles.IMPORT)).isOne();
        assertThat(importMaildir()).isZero();
        assertMessageCount("INBOX", 3);
        assertMessageCount("Archive", 0);
        assertThat(UidValidityTest.readUidValidity(fixture.selectInbox(), "INBOX"))
                .isGreaterThan(7);
    }

    @Test
    void importRefusesAMessageOfADeletedFolderInAnotherOne() throws Exception {
        writeFolder(".Work", 8, 1);
        importMaildir();
        Files.move(maildir.resolve(".Work"), directory.resolve("deleted"));
        assertThat(importMaildir()).isZero();
        writeFolder(".Old", 9, 1);

        assertRefusal("folder=Work", "--missing-folders");
        assertThat(importMaildir(TestImportOptions.createOptions(ImportOptions.MissingFolders.EXPUNGE)))
                .isOne();
        assertThat(importMaildir()).isZero();
        assertMessageCount("Old", 1);
        assertMessageCount("Work", 0);
    }

    @Test
    void importRevertsItsOwnExpungeButNotThatOfAClient() throws Exception {
        importMaildir();
        writeFolder("", 7, 4);
        importMaildir();
        writeFolder("", 7, 1, 2, 4);

        assertRefusal("has 2 unknown files");
        assertThat(importMaildir(UnknownFiles.IMPORT)).isEqualTo(2);
        runCommand("STORE 1:* +FLAGS (\\Deleted)");
        runCommand("EXPUNGE");
        assertThat(importMaildir()).isZero();
        assertMessageCount("INBOX", 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void importAfterTheUpgradeListsOnlyFilesWithoutAMessage(int stageVersion) throws Exception {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        writeFolder("", 7, 2, 3, 4);
        importMaildir();
        runCommand("STORE 1 +FLAGS (\\Seen)");
        runCommand("MOVE 2 Junk");
        writeFolder("", 7, 1, 2, 3, 4);
        assertRefusal("has 1 unknown files", "once all nodes are upgraded");
        fixture.runtime.getKeyedClient().setStageVersion(4);

        assertRefusal("has 1 unknown files", "uid=1 ");
        assertThat(importMaildir(UnknownFiles.IMPORT)).isOne();
        runCommand("STORE 1:* +FLAGS (\\Deleted)");
        runCommand("EXPUNGE");
        assertThat(importMaildir()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"IMPORT", "SKIP"})
    void messageStaysIfTheSourceGivesItsUidToAnotherFile(UnknownFiles decision) throws Exception {
        importMaildir();
        writeFolder("", 7, 2);
        Files.writeString(maildir.resolve("cur/other:2,S"), "\nx");
        Files.writeString(maildir.resolve("dovecot-uidlist"), "4 :other\n", StandardOpenOption.APPEND);

        assertRefusal("has 1 unknown files", "uid=4 ");
        assertThat(importMaildir(decision)).isEqualTo(decision == UnknownFiles.IMPORT ? 1 : 0);
        assertThat(importMaildir()).isZero();
        writeFolder("", 7, 2);
        Files.delete(maildir.resolve("cur/other:2,S"));
        importMaildir();

        assertThat(runCommand("UID SEARCH UNSEEN")).isEqualTo("* SEARCH 2 4\n");
        assertMessageCount("INBOX", 2);
    }

    @Test
    void importRefusesAnOlderCopyWithoutUnknownFiles() throws Exception {
        importMaildir();
        writeFolder("", 7, 2);
        Files.writeString(maildir.resolve("dovecot-uidlist"), "3 V7 Ga7 N3\n2 :m2\n");

        assertRefusal("folder=INBOX ends at uid=2, but an earlier import has reached uid=5");
        importMaildir(UnknownFiles.IMPORT);
        writeFolder("", 7, 2);
        importMaildir();

        assertMessageCount("INBOX", 2);
    }

    /** The restored source has assigned uid=4 again and expunged that file. Its backup had uid=2, but not uid=1. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importAfterARollbackKeepsTheMessagesThatTheBackupMayLack(boolean reusesUid) throws Exception {
        writeFolder("", 7, 1, 2, 4);
        writeFolder(".Work", 8, 1);
        importMaildir();
        writeFolder("", 7, 2);
        writeFolder(".Work", 8);
        Files.writeString(maildir.resolve(".Work/cur/other"), "\nx");
        Files.writeString(
                maildir.resolve(".Work/dovecot-uidlist"), reusesUid ? "3 V8 Ga8 N6\n1 :other\n" : "3 V8 Ga8 N1\n");
        if (!reusesUid) {
            Files.delete(maildir.resolve(".Work/cur/other"));
        }

        assertRefusal("folder=Work");
        importMaildir(UnknownFiles.IMPORT);

        assertThat(runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 2 4\n");
    }

    @Test
    void firstImportOfAFolderNeedsAChoiceOfUidValidity() throws Exception {
        ImportOptions noOptions = TestImportOptions.createOptions(UidValidity.AUTO, false);
        assertThatThrownBy(() -> importMaildir(noOptions)).hasMessageContaining("Pass --uid-validity keep");
        assertThat(importMaildir()).isEqualTo(2);
        assertThat(importMaildir(noOptions)).isZero();
        writeFolder(".Work", 8, 1);

        assertThatThrownBy(() -> importMaildir(noOptions)).hasMessageContaining("folder=Work");
        assertThat(runCommand("LIST \"\" *")).doesNotContain("Work");
    }

    @Test
    void messageThatMovesDuringTheImportStaysUntilTheNextOne() throws Exception {
        writeFolder(".Archive", 8, 1, 2);
        importMaildir();
        fixture.requests.interceptCommand(MailboxCommand::hasImportMessages, InterceptingClient.runBefore(() -> {
            writeFolder(".Archive", 8, 2);
            return "";
        }));

        new MailboxImporter(
                        fixture.createInterceptedRuntime(),
                        ImapFixture.USER,
                        TestImportOptions.selectOptions(maildir),
                        () -> true)
                .importMailbox(maildir);

        assertMessageCount("Archive", 2);
        importMaildir();
        assertMessageCount("Archive", 1);
    }

    @Test
    void renamedFolderTakesTheNameOfADeletedOne() throws Exception {
        writeFolder(".Trash", 8, 1);
        writeFolder(".Archive", 9, 1, 2);
        importMaildir();
        Files.move(maildir.resolve(".Archive"), directory.resolve("deleted"));
        Files.move(maildir.resolve(".Trash"), maildir.resolve(".Archive"));
        writeFolder(".Trash", 10, 1, 2, 3);

        assertRefusal("folder=Archive", "--missing-folders");
        assertThat(importMaildir(TestImportOptions.createOptions(ImportOptions.MissingFolders.KEEP)))
                .isEqualTo(3);
        assertThat(importMaildir()).isZero();
        assertMessageCount("Archive", 1);
        assertMessageCount("Archive-9", 2);
        assertMessageCount("Trash", 3);
    }

    @Test
    void importFollowsASwapOfNames() throws Exception {
        writeFolder(".Trash", 8, 1);
        writeFolder(".Archive", 9, 1, 2);
        importMaildir();
        writeFolder(".Archive", 8, 1);
        writeFolder(".Trash", 9, 1, 2);

        assertThat(importMaildir()).isZero();
        assertMessageCount("Archive", 1);
        assertMessageCount("Trash", 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Archive", "Junk"})
    void renamedFolderReleasesItsNameAlthoughTheNewOneIsTaken(String name) throws Exception {
        writeFolder(".Trash", 8, 1);
        importMaildir();
        runCommand("CREATE Archive");
        Files.move(maildir.resolve(".Trash"), maildir.resolve("." + name));

        assertThat(importMaildir()).isZero();
        assertThat(importMaildir()).isZero();
        assertThat(runCommand("LIST \"\" *")).doesNotContain("Trash");
        assertMessageCount(name, 0);
        assertMessageCount(name + "-8", 1);
    }

    @Test
    void importCopiesTheChangesOfARenamedJunk() throws Exception {
        writeFolder(".Junk", 8, 1, 2, 3);
        importMaildir();
        Path review = Files.move(maildir.resolve(".Junk"), maildir.resolve(".Review"));
        writeFolder(".Review", 8, 1, 4);
        Files.move(review.resolve("cur/m1"), review.resolve("cur/m1:2,S"));

        importMaildir(UnknownFiles.IMPORT);

        assertThat(runCommand("STATUS Review (MESSAGES UNSEEN)")).contains("MESSAGES 2 UNSEEN 1");
    }

    @Test
    void importOfARestoredMaildirKeepsOneCopyOfAMovedMessage() throws Exception {
        writeFolder("", 7);
        writeFolder(".Archive", 8, 1);
        importMaildir();
        writeFolder("", 7, 1);
        moveFirstFile(".Archive", "");
        Files.writeString(maildir.resolve(".Archive/dovecot-uidlist"), "3 V8 Ga8 N1\n");

        assertRefusal("folder=Archive ends at uid=0", "folder=INBOX has 1 unknown files");
        importMaildir(UnknownFiles.SKIP);
        writeFolder(".Archive", 8);
        importMaildir();

        assertThat(countMessages("INBOX") + countMessages("Archive"))
                .as("copies of the moved message")
                .isOne();
    }

    @Test
    void importKeepsAClientsExpungeOfAMessageThatReturnsToItsFormerFolder() throws Exception {
        writeFolder("", 7, 1, 2);
        importMaildir();
        writeFolder(".Archive", 8, 1);
        moveFirstFile("", ".Archive");
        writeFolder("", 7, 2);
        importMaildir();
        var session = fixture.selectInbox();
        session.runCommand("SELECT Archive");
        session.runCommand("STORE 1 +FLAGS (\\Deleted)");
        session.runCommand("EXPUNGE");
        assertMessageCount("Archive", 0);
        writeFolder("", 7, 1, 2);
        moveFirstFile(".Archive", "");
        writeFolder(".Archive", 8);

        assertRefusal("folder=INBOX has 1 unknown files");
        assertThat(importMaildir(UnknownFiles.SKIP) + importMaildir())
                .as("imported messages that a client had expunged")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Archive Archive-9", "Archive-9 Archive"})
    void deletedFoldersWithOneSourceNameStayDeleted(String deletedNames) throws Exception {
        writeFolder(".Work", 8, 1);
        writeFolder(".Archive", 9, 2);
        importMaildir();
        Files.move(maildir.resolve(".Archive"), directory.resolve("deleted"));
        Files.move(maildir.resolve(".Work"), maildir.resolve(".Archive"));
        importMaildir();
        for (String name : deletedNames.split(" ", -1)) {
            runCommand("DELETE " + name);
        }

        assertThat(importMaildir()).isZero();
        assertThat(runCommand("LIST \"\" *")).doesNotContain("Archive");
    }

    @Test
    void deletedFolderReturnsWithOnlyItsReappearedMessage() throws Exception {
        writeFolder(".Work", 8, 3);
        importMaildir();
        runCommand("DELETE Work");
        assertThat(importMaildir()).isZero();
        assertThat(runCommand("LIST \"\" *")).doesNotContain("Work");
        writeFolder("", 7, 4);
        writeFolder(".Work", 8, 2, 3);

        assertRefusal("folder=Work has 1 unknown files");
        assertThat(importMaildir(UnknownFiles.IMPORT)).isOne();
        assertThat(importMaildir()).isZero();
        assertMessageCount("INBOX", 1);
        assertMessageCount("Work", 1);

        runCommand("DELETE Work");
        assertThat(importMaildir()).isZero();
        assertThat(runCommand("LIST \"\" *")).doesNotContain("Work");
    }

    @Test
    void importExpungesNothingWhileAFolderFails() throws Exception {
        writeFolder(".Archive", 8, 1, 3);
        importMaildir();
        writeFolder("", 7, 4);
        writeFolder(".Archive", 9, 2);

        assertThatThrownBy(this::importMaildir)
                .hasMessageContainingAll("folder=Archive was imported from another Maildir", "folder=INBOX keeps 1");
        assertMessageCount("INBOX", 2);

        Files.move(maildir.resolve(".Archive"), maildir.resolve(".New"));
        assertThat(importMaildir()).isOne();
        assertMessageCount("INBOX", 1);
        assertMessageCount("Archive", 2);
    }

    private void assertRefusal(String... expectedTexts) throws IOException {
        String status = runCommand("STATUS INBOX (MESSAGES UNSEEN UIDNEXT UIDVALIDITY)");
        assertThatThrownBy(this::importMaildir)
                .hasMessageStartingWith("The import is refused")
                .hasMessageContainingAll(expectedTexts);
        assertThat(runCommand("STATUS INBOX (MESSAGES UNSEEN UIDNEXT UIDVALIDITY)"))
                .isEqualTo(status);
    }

    /** Keeps the modification time, which is the message's date. */
    private void moveFirstFile(String sourceFolder, String targetFolder) throws IOException {
        Files.move(
                maildir.resolve(sourceFolder).resolve("cur/m1"),
                maildir.resolve(targetFolder).resolve("cur/m1"),
                StandardCopyOption.REPLACE_EXISTING);
    }

    private int countMessages(String folder) throws IOException {
        return Integer.parseInt(
                runCommand("STATUS " + folder + " (MESSAGES)").replaceFirst("(?s).*MESSAGES (\\d+).*", "$1"));
    }

    /** Returns the number of imported messages. */
    private long importMaildir() throws Exception {
        return importMaildir(UnknownFiles.REFUSE);
    }

    private long importMaildir(UnknownFiles decision) throws Exception {
        return importMaildir(TestImportOptions.createOptions(decision));
    }

    private long importMaildir(ImportOptions options) throws Exception {
        return new MailboxImporter(fixture.runtime, ImapFixture.USER, options, () -> true)
                .importMailbox(maildir)
                .messageCount();
    }

    private String runCommand(String command) throws IOException {
        return fixture.selectInbox().runCommand(command);
    }

    private void assertMessageCount(String folder, int expectedCount) throws IOException {
        assertThat(runCommand("STATUS " + folder + " (MESSAGES)")).contains("(MESSAGES " + expectedCount + ")");
    }

    private void writeFolder(String name, int uidValidity, Integer... uids) throws IOException {
        Path messages = Files.createDirectories(maildir.resolve(name).resolve("cur"));
        StringBuilder uidList = new StringBuilder("3 V%d Ga%<d N%d\n".formatted(uidValidity, LAST_UID + 1));
        for (int uid = 1; uid <= LAST_UID; uid++) {
            Files.deleteIfExists(messages.resolve("m" + uid));
            if (List.of(uids).contains(uid)) {
                Files.writeString(messages.resolve("m" + uid), "\n" + uid);
                uidList.append(uid).append(" :m").append(uid).append('\n');
            }
        }
        Files.writeString(messages.resolveSibling("dovecot-uidlist"), uidList);
    }
}
