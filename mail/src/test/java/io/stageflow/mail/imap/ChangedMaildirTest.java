package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.lifecycle.MailboxInventory;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.MaildirImporter;
import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.FolderSummary;
import io.stageflow.mail.proto.MessagePageRequest;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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

        assertThat(importMaildir()).isOne();
        assertThat(importMaildir()).isZero();
        assertMessageCount("INBOX", 3);
        assertMessageCount("Archive", 0);
        assertThat(UidValidityTest.readUidValidity(fixture.selectInbox(), "INBOX"))
                .isGreaterThan(7);
    }

    @Test
    void importRevertsItsOwnExpungeButNotThatOfAClient() throws Exception {
        importMaildir();
        writeFolder("", 7, 4);
        importMaildir();
        writeFolder("", 7, 1, 2, 4);

        assertThat(importMaildir()).isEqualTo(2);
        runCommand("STORE 1:* +FLAGS (\\Deleted)");
        runCommand("EXPUNGE");
        assertThat(importMaildir()).isZero();
        assertMessageCount("INBOX", 0);
    }

    @Test
    @ExpectedFailure(issue = "OC1", message = "imported messages whose UID was absent before the upgrade")
    void importAddsAMessageWhoseUidWasAbsentBeforeTheUpgrade() throws Exception {
        fixture.runtime.getKeyedClient().setStageVersion(2);
        importMaildir();
        fixture.runtime.getKeyedClient().setStageVersion(3);
        writeFolder("", 7, 1, 2, 4);

        assertThat(importMaildir())
                .as("imported messages whose UID was absent before the upgrade")
                .isOne();
    }

    @Test
    void renamedFolderTakesTheNameOfADeletedOne() throws Exception {
        writeFolder(".Trash", 8, 1);
        writeFolder(".Archive", 9, 1, 2);
        importMaildir();
        Files.move(maildir.resolve(".Archive"), directory.resolve("deleted"));
        Files.move(maildir.resolve(".Trash"), maildir.resolve(".Archive"));
        writeFolder(".Trash", 10, 1, 2, 3);

        assertThat(importMaildir()).isEqualTo(3);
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

        importMaildir();

        assertThat(runCommand("STATUS Review (MESSAGES UNSEEN)")).contains("MESSAGES 2 UNSEEN 1");
    }

    @Test
    @ExpectedFailure(issue = "XT1", message = "copies of the moved message")
    void importOfARestoredMaildirKeepsOneCopyOfAMovedMessage() throws Exception {
        writeFolder("", 7);
        writeFolder(".Archive", 8, 1);
        importMaildir();
        writeFolder("", 7, 1);
        moveFirstFile(".Archive", "");
        Files.writeString(maildir.resolve(".Archive/dovecot-uidlist"), "3 V8 Ga8 N1\n");

        importMaildir();

        assertThat(countMessages("INBOX") + countMessages("Archive"))
                .as("copies of the moved message")
                .isOne();
    }

    @Test
    @ExpectedFailure(issue = "XT2", message = "imported messages that a client had expunged")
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

        assertThat(importMaildir())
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

        assertThat(importMaildir()).isOne();
        assertThat(importMaildir()).isZero();
        assertMessageCount("INBOX", 1);
        assertMessageCount("Work", 1);

        runCommand("DELETE Work");
        assertThat(importMaildir()).isZero();
        assertThat(runCommand("LIST \"\" *")).doesNotContain("Work");
    }

    @Test
    @ExpectedFailure(issue = "XT5", message = "folder=Archive was imported from another Maildir")
    void newFolderTakesTheNameOfADeletedOne() throws Exception {
        writeFolder(".Archive", 8, 1, 3);
        importMaildir();
        writeFolder("", 7, 4);
        writeFolder(".Archive", 9, 2);

        assertThatCode(this::importMaildir).doesNotThrowAnyException();
        assertMessageCount("Archive", 1);
        assertMessageCount("Archive-8", 2);
    }

    @Test
    void backupListingKeepsAUidAbsentThatIsImportedAfterItsSummary() throws Exception {
        importMaildir();
        MailboxInventory inventory = new MailboxInventory(null, fixture.requests, null, null, null);
        FolderSummary summary =
                inventory.summarizeMailbox(ImapFixture.USER).getFolders(0).getSummary();
        writeFolder("", 7, 2, 3, 4);
        assertThat(importMaildir()).isOne();

        FolderImage listing = inventory.listMessages(MessagePageRequest.newBuilder()
                .setMailbox(ImapFixture.USER)
                .setFolder(summary)
                .build());

        assertThat(listing.getMessagesCount()).isEqualTo(2);
        SequenceSet expectedUids = new SequenceSet();
        List.of(1L, 3L, 5L).forEach(expectedUids::add);
        assertThat(SequenceSet.fromDeltas(listing.getAbsentSourceUidsList())).isEqualTo(expectedUids);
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
        return new MaildirImporter(fixture.runtime, ImapFixture.USER, ImportOptions.DEFAULT, () -> true)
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
