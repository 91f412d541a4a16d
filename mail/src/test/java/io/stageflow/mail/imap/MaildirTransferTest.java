package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.UidValidityTest.readUidValidity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportOptions.UidValidity;
import io.stageflow.mail.maildir.MailboxImporter;
import io.stageflow.mail.maildir.MaildirExporter;
import io.stageflow.mail.maildir.TransferProgress;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            TransferProgress progress = new MailboxImporter(
                            first.runtime,
                            ImapFixture.USER,
                            TestImportOptions.selectOptions(maildir),
                            () -> remainingChecks[0]-- > 0)
                    .importMailbox(maildir);
            assertThat(progress.queueIdRanges()).singleElement().asString().matches("(\\S+) to \\1");
            assertThat(progress).isEqualTo(new TransferProgress(1, false, List.of(), progress.queueIdRanges()));
            assertThat(importAll(first, maildir)).isEqualTo(3);
            assertThat(importAll(first, maildir)).isZero();
            exportAll(first, directory.resolve("export"));
            assertThat(importAll(
                                    second,
                                    directory.resolve("export"),
                                    TestImportOptions.createOptions(UidValidity.KEEP, false))
                            .messageCount())
                    .isEqualTo(4);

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
                        .getSource(MailGraph.IMPORT_STAGE, MailGraph.ENVELOPE)
                        .listRequests()
                        .reversed()
                        .forEach(request -> replayed.runtime
                                .getSource(MailGraph.IMPORT_STAGE, MailGraph.ENVELOPE)
                                .submitRequest(request.keys(), request.input(), request.body()));
                assertFolderSizes(replayed);
            }
            assertThat(readUidValidity(replayed.selectInbox(), "INBOX")).isGreaterThan(1700000000);
        }
    }

    private static void assertFolderSizes(ImapFixture fixture) throws IOException {
        ImapFixture.Client client = fixture.selectInbox();
        assertThat(client.runCommand("SEARCH ALL")).isEqualTo("* SEARCH 1 2 3\n");
        assertThat(client.runCommand("STATUS Work/2026 (MESSAGES)")).contains("MESSAGES 1");
    }

    @Test
    void repeatedExportDeletesOnlyOnRequestAndOnlyItsOwnFiles() throws Exception {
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
            assertThat(export.resolve("cur").toFile().list()).hasSize(2);
            assertThat(export.resolve(".Old/cur").toFile().list()).hasSize(1);

            new MaildirExporter(fixture.runtime, ImapFixture.USER, /* deletesObsoleteFiles= */ true, () -> true)
                    .exportMailbox(export);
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
        return new MaildirExporter(fixture.runtime, ImapFixture.USER, /* deletesObsoleteFiles= */ false, () -> true)
                .exportMailbox(maildir)
                .messageCount();
    }

    @Test
    void renumbersMessagesThatAFolderInUseCannotKeep() throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            Collections.nCopies(8, "\nearlier").forEach(fixture::deliverMessage);
            assertThat(new MailboxImporter(
                                    fixture.runtime,
                                    ImapFixture.USER,
                                    TestImportOptions.createOptions(UidValidity.KEEP, false),
                                    () -> true)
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
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("fileCount=1");
            Files.writeString(maildir.resolve("new/8.y"), "\ncherry\n");
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("fileCount=2");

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
            assertThatThrownBy(() -> importAll(fixture, maildir))
                    .hasMessageContaining(".Work.2026: the import cannot resume");
        }
    }

    @Test
    void restoreHasEveryExportedMessageUnderAGreaterUidValidity() throws Exception {
        Path export = directory.resolve("export");
        String longName = "Long/" + "x".repeat(300);
        try (ImapFixture first = new ImapFixture(directory.resolve("a"));
                ImapFixture second = new ImapFixture(directory.resolve("b"))) {
            List.of("\na", "\nb").forEach(first::deliverMessage);
            ImapFixture.Client client = first.selectInbox();
            for (String command : List.of("CREATE " + longName, "CREATE Z", "COPY 1 " + longName, "COPY 1 Z")) {
                client.runCommand(command);
            }
            long deletedValidity = readUidValidity(client, "Z");
            exportAll(first, export);
            for (String command : List.of("DELETE Z", "CREATE Z", "MOVE 2 Z")) {
                client.runCommand(command);
            }
            exportAll(first, export);

            assertThat(importAll(second, export)).isEqualTo(5);
            ImapFixture.Client restored = second.selectInbox();
            for (String name : List.of("INBOX", "Junk", "Z", longName)) {
                assertThat(readUidValidity(restored, name)).as(name).isGreaterThan(readUidValidity(client, name));
            }
            assertThat(restored.runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2\n");
            assertThat(restored.runCommand("STATUS Z-" + deletedValidity + " (MESSAGES)"))
                    .contains("MESSAGES 1");
        }
    }

    @Test
    void importedUidValidityNeitherFallsNorRepeats() throws Exception {
        Path maildir = writeFiles(Map.of(
                "dovecot-uidlist", "3 V5 N1\n", ".A/dovecot-uidlist", "3 V4000000000 N2\n1 :a\n", ".A/new/a", "\na"));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            ImapFixture.Client client = fixture.selectInbox();
            long inboxValidity = readUidValidity(client, "INBOX");
            importAll(fixture, maildir);
            assertThat(readUidValidity(client, "INBOX")).isEqualTo(inboxValidity);
            assertThat(readUidValidity(client, "A")).isEqualTo(4_000_000_000L);
            client.runCommand("DELETE A");
            writeFiles(Map.of(".A/dovecot-uidlist", "3 V4000000000 N3\n1 :a\n2 :b\n", ".A/new/b", "\nb"));
            importAll(fixture, maildir);
            assertThat(readUidValidity(client, "A")).isEqualTo(4_000_000_001L);
        }
    }

    @Test
    void repeatedImportAssignsANewUidValidityOnceOnRequest() throws Exception {
        Path maildir = writeFiles(
                Map.of("stageflow-export", "user", "dovecot-uidlist", "3 V4000000000 N2\n1 :a\n", "new/a", "\na"));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            for (UidValidity option : List.of(UidValidity.KEEP, UidValidity.AUTO, UidValidity.NEW, UidValidity.NEW)) {
                importAll(fixture, maildir, TestImportOptions.createOptions(option, false));
                assertThat(readUidValidity(fixture.selectInbox(), "INBOX"))
                        .isEqualTo(option == UidValidity.NEW ? 4_000_000_001L : 4_000_000_000L);
            }
        }
    }

    @Test
    void exportFindsAMessageThatMovesToAnExportedFolder() throws Exception {
        Path export = directory.resolve("export");
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            List.of("\na", "\nb").forEach(fixture::deliverMessage);
            fixture.selectInbox().runCommand("MOVE 2 Junk");
            MailboxClient client = new MailboxClient(fixture.runtime.getKeyedClient(), ImapFixture.USER);
            new MaildirExporter(
                            fixture.runtime,
                            ImapFixture.USER,
                            /* deletesObsoleteFiles= */ false,
                            () -> {
                                client.executeCommand(MailboxCommand.newBuilder()
                                        .setFolderId(2)
                                        .addUids(1)
                                        .setMoveToFolderId(1));
                                return true;
                            })
                    .exportMailbox(export);
            assertThat(export.resolve("cur").toFile().list()).hasSize(2);
        }
    }

    @Test
    void exportNumbersOnlyTheKeywordsInUse() throws Exception {
        String keywords = IntStream.range(0, 30).mapToObj(index -> "k" + index).collect(Collectors.joining(" "));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            fixture.deliverMessage("\na");
            fixture.selectInbox().runCommand("STORE 1 FLAGS (" + keywords + ")");
            assertThatThrownBy(() -> exportAll(fixture, directory.resolve("first")))
                    .hasMessageContaining("beyond the 26");
            assertThat(directory.resolve("first/cur").toFile().list()).hasSize(1);
            fixture.selectInbox().runCommand("STORE 1 FLAGS (k29)");
            exportAll(fixture, directory.resolve("second"));
            assertThat(directory.resolve("second/dovecot-keywords")).hasContent("0 k29");
        }
    }

    @Test
    void missingFileFailsTheImportUntilItArrivesOrIsAssumedExpunged() throws Exception {
        Path maildir = writeFiles(Map.of(
                "dovecot-uidlist",
                "3 V7 N5\n1 :a\n2 :b\n3 :c\n4 :d\n",
                "cur/a",
                "\na",
                "cur/d",
                "\nd",
                ".Z/new/z",
                "\nz"));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("uid=2 is missing");
            assertThat(fixture.selectInbox().runCommand("STATUS Z (MESSAGES)")).contains("MESSAGES 1");
            writeFiles(Map.of("cur/b", "\nb"));
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("uid=3 is missing");
            importAll(fixture, maildir, TestImportOptions.createOptions(UidValidity.AUTO, true));
            assertThat(fixture.selectInbox().runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2 4\n");
            assertThat(readUidValidity(fixture.selectInbox(), "INBOX")).isEqualTo(7);
        }
    }

    @Test
    void repeatedImportCopiesChangesUnlessAClientHasChangedTheMessage() throws Exception {
        Path maildir = writeFiles(Map.of("dovecot-uidlist", "3 V7 N6\n1 :a\n2 :b\n3 :c\n4 :d\n5 :e\n"));
        for (String name : List.of("a", "b", "c", "d", "e")) {
            writeFiles(Map.of("cur/" + name, "\n" + name));
        }
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            importAll(fixture, maildir);
            ImapFixture.Client client = fixture.selectInbox();
            client.runCommand("STORE 3:4 +FLAGS (\\Flagged)");
            for (String name : List.of("a", "b", "c", "d", "e")) {
                Files.delete(maildir.resolve("cur", name));
            }
            writeFiles(
                    Map.of("dovecot-uidlist", "3 V7 N6\n1 :a\n3 :c\n5 :e\n", "cur/a:2,S", "\na", "cur/c:2,S", "\nc"));
            importAll(fixture, maildir);
            assertThat(fixture.selectInbox().runCommand("FETCH 1:* (UID FLAGS)"))
                    .isEqualTo("""
                    * 1 FETCH (UID 1 FLAGS (\\Seen))
                    * 2 FETCH (UID 3 FLAGS (\\Flagged))
                    * 3 FETCH (UID 4 FLAGS (\\Flagged))
                    * 4 FETCH (UID 5 FLAGS ())
                    """);

            Files.delete(maildir.resolve("cur/a:2,S"));
            Files.delete(maildir.resolve("cur/c:2,S"));
            writeFiles(Map.of("dovecot-uidlist", "3 V7 N6\n"));
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("no message left");
            assertThat(client.runCommand("STATUS INBOX (MESSAGES)")).contains("MESSAGES 4");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"Sent/cur/b", ".A/B/cur/b", ".Inbox/cur/b", ".A..B/new/b", "new/a"})
    void namesMailThatItCannotImport(String path) throws Exception {
        Path maildir = writeFiles(Map.of("cur/a:2,", "\na", ".A/cur/c", "\nc", path, "\nb"));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining(path.replaceFirst("/.../b", ""));
            assertThat(fixture.selectInbox().runCommand("STATUS A (MESSAGES)")).contains("MESSAGES 1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".Linked", "new", "cur/b"})
    void namesASymbolicLink(String path) throws Exception {
        Path maildir = writeFiles(Map.of("cur/a", "\na"));
        Files.createSymbolicLink(maildir.resolve(path), directory);
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining(path);
        }
    }

    @Test
    void refusesAnotherMaildirWithTheSameUidValidity() throws Exception {
        Path maildir = writeFiles(Map.of("dovecot-uidlist", "3 V7 N2 Gaa\n1 :a\n", "cur/a", "\na"));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            importAll(fixture, maildir);
            writeFiles(Map.of("dovecot-uidlist", "3 V7 N2 Gbb\n1 :a\n", "cur/a", "\nother"));
            assertThatThrownBy(() -> importAll(fixture, maildir)).hasMessageContaining("another Maildir");
        }
    }

    @ParameterizedTest
    @CsvSource({".Entw%C3%BCrfe,Entw&APw-rfe", ".R&D,R&-D", ".inbox.Travel,INBOX/Travel", ".10%25,10%"})
    void importsUnderANameThatAClientCanSelect(String escapedDirectory, String name) throws Exception {
        Path maildir = writeFiles(Map.of(".Temporary/new/a", "A: 1\r\nB: 2\n\na\n"));
        Files.move(maildir.resolve(".Temporary"), Path.of(URI.create(maildir.toUri() + escapedDirectory)));
        try (ImapFixture fixture = new ImapFixture(directory.resolve("a"))) {
            importAll(fixture, maildir);
            ImapFixture.Client client = fixture.selectInbox();
            client.runCommand("SELECT \"" + name + "\"");
            assertThat(client.runCommand("FETCH 1 RFC822.SIZE")).contains("RFC822.SIZE 17");
        }
    }

    private static long importAll(ImapFixture fixture, Path maildir) throws Exception {
        return importAll(fixture, maildir, TestImportOptions.selectOptions(maildir))
                .messageCount();
    }

    private static TransferProgress importAll(ImapFixture fixture, Path maildir, ImportOptions options)
            throws Exception {
        return new MailboxImporter(fixture.runtime, ImapFixture.USER, options, () -> true).importMailbox(maildir);
    }

    private Path createMaildir() throws IOException {
        return writeFiles(Map.of(
                "dovecot-uidlist",
                        "3 V1700000000 N3000000010 Gabc\n7 W21 Pold:uidl:1 :1.a\n3000000000 :2.b:2,\n3000000010 :3.c\n",
                "dovecot-keywords", "0 $Work\n",
                "subscriptions", "V\t2\n\nWork\t2026\n",
                "cur/1.a:2,FSa", "Subject: a\n\napple\n",
                "cur/2.b:2,R", "Subject: b\r\n\r\npear\r\n",
                "new/3.c", "\napple\n",
                ".Work.2026/cur/4.d:2,", "\nplum\n"));
    }

    private Path writeFiles(Map<String, String> contentsByPath) throws IOException {
        Path maildir = directory.resolve("source");
        for (Map.Entry<String, String> file : contentsByPath.entrySet()) {
            Files.createDirectories(maildir.resolve(file.getKey()).getParent());
            Files.setLastModifiedTime(
                    Files.writeString(maildir.resolve(file.getKey()), file.getValue()), FileTime.fromMillis(1_000_000));
        }
        return maildir;
    }
}
