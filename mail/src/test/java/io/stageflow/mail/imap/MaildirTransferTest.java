package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.mail.maildir.MaildirExporter;
import io.stageflow.mail.maildir.MaildirImporter;
import io.stageflow.mail.maildir.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MaildirTransferTest {
    private static final String FETCH_ALL = "FETCH 1:* (UID FLAGS INTERNALDATE BODY.PEEK[])";

    @TempDir
    Path directory;

    @Test
    void keepsUidsFlagsAndDatesThroughAnInterruptedImportAndAnExport() throws Exception {
        Path maildir = createMaildir();
        try (ImapFixture first = new ImapFixture(directory.resolve("a"));
                ImapFixture second = new ImapFixture(directory.resolve("b"))) {
            int[] remainingChecks = {1};
            TransferProgress progress = new MaildirImporter(
                            first.runtime, ImapFixture.USER, () -> remainingChecks[0]-- > 0)
                    .importMailbox(maildir);
            assertThat(progress.queueIdRanges()).singleElement().asString().matches("(\\S+) to \\1");
            assertThat(progress)
                    .isEqualTo(new TransferProgress(
                            1,
                            false,
                            List.of(
                                    "folder=INBOX: dovecot-uidlist names absent files, up to uid=5. They count as expunged, and no later run imports them."),
                            progress.queueIdRanges()));
            assertThat(importAll(first, maildir)).isEqualTo(3);
            assertThat(importAll(first, maildir)).isZero();
            new MaildirExporter(first.runtime, ImapFixture.USER, () -> true).exportMailbox(directory.resolve("export"));
            assertThat(importAll(second, directory.resolve("export"))).isEqualTo(4);

            ImapFixture.Client client = second.selectInbox();
            assertThat(client.runCommand("SELECT INBOX"))
                    .contains("* 3 EXISTS", "[UIDVALIDITY 1700000000]", "[UIDNEXT 3000000011]");
            assertThat(client.runCommand(FETCH_ALL))
                    .isEqualTo(first.selectInbox().runCommand(FETCH_ALL))
                    .startsWith(
                            "* 1 FETCH (UID 7 FLAGS (\\Seen \\Flagged $Work) INTERNALDATE \"01-Jan-1970 00:16:40 +0000\" BODY[] {21}\n");
            assertThat(client.runCommand("UID SEARCH BODY apple")).isEqualTo("* SEARCH 7 3000000010\n");
            assertThat(client.runCommand("STATUS Work/2026 (MESSAGES)")).contains("MESSAGES 1");
            assertThat(client.runCommand("LSUB \"\" W*")).contains("Work/2026");
        }
    }

    @Test
    void importsIntoTheNamedFoldersAfterAReplay() throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            fixture.runtime.getKeyedClient().setReplayCount(1);
            assertThat(importAll(fixture, createMaildir())).isEqualTo(4);
            assertFolderSizes(fixture);
        }
    }

    @Test
    void replayRestoresEachImportedMessageOnceInAnyOrder() throws Exception {
        try (ImapFixture original = new ImapFixture(directory.resolve("a"));
                ImapFixture replayed = new ImapFixture(directory.resolve("b"))) {
            importAll(original, createMaildir());
            replayed.runtime.getKeyedClient().setReplayCount(1);
            for (int repetition = 0; repetition < 2; repetition++) {
                original.runtime
                        .listRequests()
                        .reversed()
                        .forEach(request ->
                                replayed.runtime.submitRequest(request.keys(), request.input(), request.body()));
                assertFolderSizes(replayed);
            }
            assertThat(replayed.selectInbox().runCommand("SELECT INBOX")).contains("[UIDVALIDITY 1700000001]");
        }
    }

    private static void assertFolderSizes(ImapFixture fixture) throws IOException {
        ImapFixture.Client client = fixture.selectInbox();
        assertThat(client.runCommand("SEARCH ALL")).isEqualTo("* SEARCH 1 2 3\n");
        assertThat(client.runCommand("STATUS Work/2026 (MESSAGES)")).contains("MESSAGES 1");
    }

    @Test
    void repeatedExportDeletesOnlyItsOwnObsoleteFiles() throws Exception {
        Path export = directory.resolve("export");
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            List.of("\na", "\nb").forEach(fixture::deliverMessage);
            ImapFixture.Client client = fixture.selectInbox();
            for (String command : List.of("CREATE Old", "CREATE Shared", "COPY 1 Old", "COPY 1 Shared")) {
                client.runCommand(command);
            }
            assertThat(exportAll(fixture, export)).isEqualTo(4);
            Path foreignFile = Files.writeString(export.resolve(".Shared/new/1.other"), "\nc");
            for (String command : List.of("RENAME Old New", "DELETE Shared", "MOVE 2 New")) {
                client.runCommand(command);
            }
            assertThat(exportAll(fixture, export)).isEqualTo(2);
            assertThat(export.resolve("cur").toFile().list()).hasSize(1);
            assertThat(export.resolve(".New/cur").toFile().list()).hasSize(2);
            assertThat(export.resolve(".Old")).doesNotExist();
            assertThat(export.resolve(".Shared/cur")).isEmptyDirectory();
            assertThat(foreignFile).exists();
        }
    }

    @Test
    void exportResumesAfterACrashLeftAnEmptyMarker() throws Exception {
        Path export = Files.createDirectory(directory.resolve("export"));
        Files.createFile(export.resolve("stageflow-export"));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            fixture.deliverMessage("\na");
            assertThat(exportAll(fixture, export)).isEqualTo(1);
        }
    }

    @Test
    void exportWritesTheOtherMessagesWhenOneIsLost() throws Exception {
        Path export = directory.resolve("export");
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            List.of("\na", "\nb", "\nc").forEach(fixture::deliverMessage);
            fixture.runtime.setReadFailure(1, new BodyReclaimedException("no copy exists"));
            assertThatThrownBy(() -> exportAll(fixture, export))
                    .hasMessageContaining("1 messages are permanently lost");
            assertThat(export.resolve("cur").toFile().list()).hasSize(2);
        }
    }

    private static long exportAll(ImapFixture fixture, Path maildir) throws IOException {
        return new MaildirExporter(fixture.runtime, ImapFixture.USER, () -> true)
                .exportMailbox(maildir)
                .messageCount();
    }

    @Test
    void renumbersMessagesThatAFolderInUseCannotKeep() throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            Collections.nCopies(8, "\nearlier").forEach(fixture::deliverMessage);
            assertThat(new MaildirImporter(fixture.runtime, ImapFixture.USER, () -> true)
                            .importMailbox(createMaildir())
                            .warnings())
                    .filteredOn(warning -> warning.contains("UIDVALIDITY"))
                    .singleElement()
                    .asString()
                    .startsWith("folder=INBOX could not keep UIDVALIDITY 1700000000 and has 1.");
            assertThat(fixture.selectInbox().runCommand("SELECT INBOX")).contains("* 11 EXISTS", "[UIDVALIDITY 1]");
        }
    }

    @Test
    void reportsUnlistedFilesAndImportsEachOnceAfterTheyHaveUids() throws Exception {
        Path maildir = createMaildir();
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            Files.writeString(maildir.resolve("new/9.z"), "\nquince\n");
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("{INBOX=1}");
            Files.writeString(maildir.resolve("new/8.y"), "\ncherry\n");
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("{INBOX=2}");

            Files.writeString(
                    maildir.resolve("dovecot-uidlist"),
                    "3000000011 :8.y\n3000000012 :9.z\n",
                    StandardOpenOption.APPEND);
            assertThat(importAll(fixture, maildir)).isEqualTo(2);
            assertThat(fixture.selectInbox().runCommand(FETCH_ALL))
                    .containsOnlyOnce("quince")
                    .containsOnlyOnce("cherry");
        }
    }

    @Test
    void refusesToResumeAChangedFolderWithoutAUidList() throws Exception {
        Path maildir = createMaildir();
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            importAll(fixture, maildir);
            Files.move(maildir.resolve(".Work.2026/cur/4.d:2,"), maildir.resolve(".Work.2026/cur/4.e:2,"));
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining(".Work.2026 cannot resume");
        }
    }

    private static long importAll(ImapFixture fixture, Path maildir) throws Exception {
        return new MaildirImporter(fixture.runtime, ImapFixture.USER, () -> true)
                .importMailbox(maildir)
                .messageCount();
    }

    private Path createMaildir() throws IOException {
        Path maildir = directory.resolve("source");
        for (Map.Entry<String, String> file : Map.of(
                        "dovecot-uidlist",
                                "3 V1700000000 N3000000010 Gabc\n5 :gone\n7 W21 :1.a\n3000000000 :2.b:2,\n3000000010 :3.c\n",
                        "dovecot-keywords", "0 $Work\n",
                        "subscriptions", "V\t2\n\nWork\t2026\n",
                        "cur/1.a:2,FSa", "Subject: a\n\napple\n",
                        "cur/2.b:2,R", "Subject: b\r\n\r\npear\r\n",
                        "new/3.c", "\napple\n",
                        ".Work.2026/cur/4.d:2,", "\nplum\n")
                .entrySet()) {
            Files.createDirectories(maildir.resolve(file.getKey()).getParent());
            Files.setLastModifiedTime(
                    Files.writeString(maildir.resolve(file.getKey()), file.getValue()), FileTime.fromMillis(1_000_000));
        }
        return maildir;
    }
}
