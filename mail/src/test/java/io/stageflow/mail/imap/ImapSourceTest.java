package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.imapsource.ImapAccount;
import io.stageflow.mail.imapsource.ImapSource;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportOptions.MissingFolders;
import io.stageflow.mail.maildir.ImportOptions.UidValidity;
import io.stageflow.mail.maildir.ImportOptions.VirtualFolders;
import io.stageflow.mail.maildir.ImportRun;
import io.stageflow.mail.maildir.MailboxImporter;
import io.stageflow.mail.maildir.TransferProgress;
import io.stageflow.server.tls.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports from a server without GUIDs, through a proxy that damages its responses. */
class ImapSourceTest {
    @TempDir
    Path directory;

    private ImapFixture source;
    private ImapFixture target;
    private ImapFixture.Client sourceClient;
    private ImapFixture.Client targetClient;
    private FaultyImapProxy proxy;
    private int messageCount;
    private ImportOptions options = TestImportOptions.createOptions(UidValidity.KEEP, false);

    @BeforeEach
    void startServers() throws IOException {
        source = new ImapFixture(directory.resolve("source"));
        target = new ImapFixture(directory.resolve("target"));
        proxy = new FaultyImapProxy(source.getPort());
        sourceClient = source.selectInbox();
        targetClient = target.connectClient();
        targetClient.runCommand("LOGIN " + ImapFixture.USER + " " + ImapFixture.PASSWORD);
        sourceClient.runCommand("CREATE Work");
        for (int index = 0; index < 3; index++) {
            appendMessage("INBOX");
        }
        appendMessage("Work");
    }

    @AfterEach
    void stopServers() throws Exception {
        proxy.close();
        source.close();
        target.close();
    }

    /** Each run has a new message, a move and a flag change to copy, and loses another response. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void losesAndDuplicatesNothingWhicheverResponseIsLost(boolean breaksConnection) throws Exception {
        importMailbox();
        int failureCount = 0;
        for (int faultIndex = 0; ; faultIndex++) {
            sourceClient.runCommand("SELECT Work");
            sourceClient.runCommand("STORE 1 +FLAGS (\\Deleted)");
            sourceClient.runCommand("EXPUNGE");
            appendMessage("INBOX");
            sourceClient.runCommand("SELECT INBOX");
            sourceClient.runCommand("STORE 2 FLAGS (k" + faultIndex % 7 + ")");
            String movedSubject =
                    sourceClient.runCommand("FETCH 1 BODY.PEEK[]").replaceFirst("(?s).*(Subject: \\w+).*", "$1");
            sourceClient.runCommand("MOVE 1 Work");
            AtomicInteger remainingCount = new AtomicInteger(faultIndex);
            proxy.filter = (_, response) -> {
                boolean isCandidate =
                        breaksConnection || response.matches("(?s)\\* (\\d+ FETCH|\\d+ EXISTS|STATUS|OK \\[UID).*");
                if (!isCandidate || remainingCount.getAndDecrement() != 0) {
                    return response;
                }
                return breaksConnection
                        ? response.substring(0, response.length() / 2).strip()
                        : "";
            };
            try {
                importMailbox();
                assertSameFolders();
            } catch (IOException _) {
                failureCount++;
                assertThat(readFolder(targetClient, "INBOX") + readFolder(targetClient, "Work"))
                        .contains(movedSubject + "\n");
            }
            if (remainingCount.get() >= 0) {
                break;
            }
            proxy.filter = (_, response) -> response;
            importMailbox();
            assertSameFolders();
        }
        assertThat(failureCount).isGreaterThan(20);
        assertThat(proxy.commands)
                .allMatch(command -> command.matches(
                        "(AUTHENTICATE|CAPABILITY|NAMESPACE|LIST|LSUB|STATUS|EXAMINE|NOOP|UID SEARCH|(UID )?FETCH).*"))
                .noneMatch(command -> command.contains("BODY["));
    }

    @ParameterizedTest
    @ValueSource(strings = {"NIL", "\"\"", "\"short\"", "\"longer than the announced size\""})
    void stopsAtAMessageWithWrongContent(String content) throws Exception {
        proxy.filter = (command, response) -> command.contains("BODY.PEEK[]") && response.contains("UID 2 ")
                ? "* 2 FETCH (UID 2 BODY[]<0> " + content + ")\r\n"
                : response;
        assertThatThrownBy(this::importMailbox).hasMessageContaining("folder=INBOX: the server cannot deliver uid=2");
        assertThat(readFolder(targetClient, "INBOX")).contains("* 1 FETCH").doesNotContain("* 2 FETCH");
        proxy.filter = (_, response) -> response;
        assertThat(importMailbox().messageCount()).isEqualTo(2);
        assertSameFolders();
    }

    @ParameterizedTest
    @ValueSource(strings = {"FETCH 1:3 (UID)", "UID FETCH 1:3 (UID FLAGS"})
    void skipsAMessageThatIsExpungedAfterACommand(String commandPrefix) throws Exception {
        AtomicBoolean isExpunged = new AtomicBoolean();
        proxy.filter = (command, response) -> {
            if (command.startsWith(commandPrefix) && !response.startsWith("*") && !isExpunged.getAndSet(true)) {
                sourceClient.runCommand("UID STORE 2 +FLAGS (\\Deleted)");
                sourceClient.runCommand("EXPUNGE");
            }
            return response;
        };
        assertThat(importMailbox().messageCount()).isEqualTo(3);
        assertSameFolders();
    }

    @Test
    void keepsAMessageThatMovesToANewFolderDuringTheRun() throws Exception {
        importMailbox();
        AtomicBoolean isMoved = new AtomicBoolean();
        proxy.filter = (command, response) -> {
            if (command.startsWith("STATUS") && !isMoved.getAndSet(true)) {
                sourceClient.runCommand("CREATE New");
                sourceClient.runCommand("MOVE 1 New");
            }
            return response;
        };
        importMailbox();
        assertSameFolders();
        assertThat(readFolder(targetClient, "New")).isEqualTo(readFolder(sourceClient, "New"));
    }

    @Test
    void refusesARenamedFolderUntilItIsRenamedHere() throws Exception {
        importMailbox();
        sourceClient.runCommand("RENAME Work Old");
        assertThatThrownBy(this::importMailbox)
                .hasMessageContainingAll("folder=Work is from an earlier import", "Give it the source's new name here");
        targetClient.runCommand("RENAME Work Old");
        assertThat(importMailbox().messageCount()).isZero();
        assertThat(readFolder(targetClient, "Old")).isEqualTo(readFolder(sourceClient, "Old"));
    }

    @Test
    void refusesARecreatedFolderAlthoughItsTargetWasRenamed() throws Exception {
        importMailbox();
        targetClient.runCommand("RENAME Work Mine");
        sourceClient.runCommand("DELETE Work");
        sourceClient.runCommand("CREATE Work");
        appendMessage("Work");
        assertThatThrownBy(this::importMailbox)
                .hasMessageContainingAll("has changed no message", "folder=Mine is from an earlier import");
        targetClient.runCommand("DELETE Mine");
        assertThat(importMailbox().messageCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesARenameWithANewUidValidityUntilTheOperatorDecides(boolean expunges) throws Exception {
        importMailbox();
        moveWorkTo("Old");
        assertThatThrownBy(this::importMailbox).hasMessageContainingAll("folder=Work", "--missing-folders");
        assertThat(listTargetFolders()).doesNotContain("Old");

        importMailbox(TestImportOptions.createOptions(expunges ? MissingFolders.EXPUNGE : MissingFolders.KEEP));
        assertThat(importMailbox().messageCount()).isZero();
        importMailbox(TestImportOptions.createOptions(MissingFolders.EXPUNGE));

        assertThat(readFolder(targetClient, "Old")).isEqualTo(readFolder(sourceClient, "Old"));
        assertThat(readFolder(targetClient, "Work").contains("Subject: s4")).isEqualTo(!expunges);
    }

    @Test
    void refusesARenamedFolderWhoseNameIsReused() throws Exception {
        importMailbox();
        sourceClient.runCommand("RENAME Work Old");
        sourceClient.runCommand("CREATE Work");
        appendMessage("Work");
        assertThatThrownBy(this::importMailbox).hasMessageContaining("folder=Work");
        assertThat(listTargetFolders()).doesNotContain("Old");

        importMailbox(TestImportOptions.createOptions(MissingFolders.EXPUNGE));

        assertThat(importMailbox().messageCount()).isZero();
        assertSameFolders();
        assertThat(readFolder(targetClient, "Old")).contains("Subject: s4");
        String formerFolder = listTargetFolders().replaceFirst("(?s).*(Work-\\d+).*", "$1");
        assertThat(targetClient.runCommand("STATUS " + formerFolder + " (MESSAGES)"))
                .contains("MESSAGES 0");
    }

    @Test
    void importsANewFolderUnderTheNameOfAKeptOne() throws Exception {
        importMailbox();
        sourceClient.runCommand("DELETE Work");
        importMailbox(TestImportOptions.createOptions(MissingFolders.KEEP));
        sourceClient.runCommand("CREATE Work");
        appendMessage("Work");

        assertThat(importMailbox().messageCount()).isOne();

        assertThat(importMailbox().messageCount()).isZero();
        assertSameFolders();
        assertThat(readFolder(targetClient, listTargetFolders().replaceFirst("(?s).*(Work-\\d+).*", "$1")))
                .contains("Subject: s4");
    }

    @Test
    void refusesARenameBetweenTheCallsOfARun() throws Exception {
        importMailbox();
        appendMessage("INBOX");
        appendMessage("INBOX");
        ImportRun run = new ImportRun();
        BooleanSupplier mayContinue =
                () -> proxy.commands.stream().noneMatch(command -> command.contains("BODY.PEEK[]"));
        proxy.commands.clear();
        try (ImapSource account = new ImapSource(createAccount(""), options)) {
            assertThat(new MailboxImporter(target.runtime, ImapFixture.USER, options, mayContinue, run)
                            .importMailbox(account)
                            .isComplete())
                    .isFalse();
        }
        sourceClient.runCommand("RENAME Work Old");
        try (ImapSource account = new ImapSource(createAccount(""), options)) {
            var importer = new MailboxImporter(target.runtime, ImapFixture.USER, options, () -> true, run);
            assertThatThrownBy(() -> importer.importMailbox(account)).hasMessageContaining("folder=Work");
        }
        assertThat(listTargetFolders()).doesNotContain("Old");
    }

    @Test
    void refusesTheRenameOfAFolderThatWasDeletedHere() throws Exception {
        importMailbox();
        targetClient.runCommand("DELETE Work");
        sourceClient.runCommand("RENAME Work Old");
        assertThatThrownBy(this::importMailbox).hasMessageContainingAll("folder=Work", "--missing-folders");
        assertThat(listTargetFolders()).doesNotContain("Old");
        assertThat(importMailbox(TestImportOptions.createOptions(MissingFolders.KEEP))
                        .messageCount())
                .isOne();
    }

    @Test
    void acceptsAFolderThatWasDeletedOnBothSides() throws Exception {
        importMailbox();
        targetClient.runCommand("DELETE Work");
        sourceClient.runCommand("DELETE Work");
        importMailbox();
        sourceClient.runCommand("CREATE New");
        appendMessage("New");
        assertThat(importMailbox().messageCount()).isOne();
    }

    @Test
    void refusesSwappedNamesWithOneUidValidity() throws Exception {
        proxy.filter = (_, response) -> response.replaceAll("UIDVALIDITY \\d+", "UIDVALIDITY 1");
        sourceClient.runCommand("CREATE Home");
        appendMessage("Home");
        importMailbox();
        sourceClient.runCommand("RENAME Work Temporary");
        sourceClient.runCommand("RENAME Home Work");
        sourceClient.runCommand("RENAME Temporary Home");
        assertThatThrownBy(this::importMailbox).hasMessageContainingAll("has changed no message", "swapped");
        assertThat(readFolder(targetClient, "Work")).contains("Subject: s4");
    }

    @Test
    void expungesNothingWhileAFolderIsMissingFromTheList() throws Exception {
        importMailbox();
        sourceClient.runCommand("MOVE 1 Work");
        proxy.filter = (_, response) -> response.matches("(?s)\\* LIST.*Work.*") ? "" : response;
        assertThatThrownBy(this::importMailbox).hasMessageContaining("folder=Work");
        assertThat(readFolder(targetClient, "INBOX")).contains("Subject: s1");

        importMailbox(TestImportOptions.createOptions(MissingFolders.KEEP));
        var omittingFilter = proxy.filter;
        proxy.filter = (_, response) -> response;
        importMailbox();
        assertSameFolders();
        proxy.filter = omittingFilter;
        assertThatThrownBy(this::importMailbox).hasMessageContaining("--missing-folders");
    }

    @Test
    void reportsASubscribedFolderThatIsMissingFromTheFirstList() throws Exception {
        sourceClient.runCommand("SUBSCRIBE Work");
        proxy.filter = (_, response) -> response.matches("(?s)\\* LIST.*Work.*") ? "" : response;
        assertThatThrownBy(this::importMailbox).hasMessageContaining("folder=Work exists, but LIST omits it");
        sourceClient.runCommand("DELETE Work");
        assertThat(importMailbox().isComplete()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\All", "\\Flagged", "\\Important"})
    void refusesAVirtualFolderUntilTheOperatorDecides(String attribute) throws Exception {
        proxy.filter = (_, response) ->
                response.matches("(?s)\\* LIST.*Work.*") ? "* LIST (" + attribute + ") \"/\" Work\r\n" : response;
        assertThatThrownBy(this::importMailbox).hasMessageContainingAll("folder=Work", "--virtual-folders");
        assertThat(importMailbox(TestImportOptions.createOptions(VirtualFolders.SKIP, false))
                        .messageCount())
                .isEqualTo(3);
        assertThat(listTargetFolders()).doesNotContain("Work");
        assertThat(importMailbox(TestImportOptions.createOptions(VirtualFolders.COPY, false))
                        .messageCount())
                .isOne();
        appendMessage("Work");
        importMailbox();
        assertSameFolders();
    }

    @Test
    void dropsAnInvalidFlagOnlyOnRequest() throws Exception {
        proxy.filter = (command, response) -> command.contains("RFC822.SIZE") && response.contains("UID 2 ")
                ? response.replace("\\Seen", "\\Seen \\Phishing")
                : response;
        assertThatThrownBy(this::importMailbox)
                .hasMessageContainingAll("uid=2", "flag=\\Phishing", "--drop-invalid-flags");
        importMailbox(TestImportOptions.createOptions(VirtualFolders.REFUSE, true));
        assertSameFolders();
    }

    @Test
    void continuesInCallsOfOneMessage() throws Exception {
        assertThat(importInCalls(() -> {
                            AtomicInteger remainingCount = new AtomicInteger(1);
                            return () -> remainingCount.getAndDecrement() > 0;
                        })
                        .isComplete())
                .isTrue();
        assertSameFolders();
    }

    @Test
    void omitsOtherNamespacesEvenWithAnEmptyPrefix() throws Exception {
        sourceClient.runCommand("CREATE INBOX/Mine");
        sourceClient.runCommand("CREATE user/bob");
        proxy.filter = (_, response) -> response.startsWith("* NAMESPACE")
                ? "* NAMESPACE ((\"INBOX/\" \"/\")) ((\"user/\" \"/\")) ((\"\" \"/\"))\r\n"
                : response;
        assertThat(importMailbox().messageCount()).isEqualTo(3);
        assertThat(targetClient.runCommand("LIST \"\" *"))
                .contains("INBOX/Mine")
                .doesNotContain("Work", "bob");
    }

    @Test
    void sendsNoPasswordWithoutStartTls() throws IOException {
        Path certificateFile = directory.resolve("server.pem");
        Certificates.createLoopbackCertificate(certificateFile, directory.resolve("server.key"));
        proxy.filter = (_, response) -> response.replace(" STARTTLS", "");
        try (ImapSource account = new ImapSource(createAccount(Files.readString(certificateFile)), options)) {
            assertThatThrownBy(() -> account.listFolders(_ -> {}, _ -> {}))
                    .hasMessageContaining("does not offer STARTTLS");
        }
        assertThat(proxy.commands).isSubsetOf(List.of("CAPABILITY"));
    }

    private void appendMessage(String folder) throws IOException {
        String content = "Subject: s" + ++messageCount + "\n\nbody\n";
        sourceClient.runCommand("APPEND %s (\\Seen) \"03-Feb-2019 10:00:00 -0330\" {%d+}\n%s"
                .formatted(folder, content.length() + 3, content));
    }

    private ImapAccount createAccount(String authorities) {
        return new ImapAccount(
                "imap://127.0.0.1:" + proxy.getPort(), ImapFixture.USER, "", ImapFixture.PASSWORD, authorities);
    }

    private TransferProgress importMailbox() throws IOException, InterruptedException {
        return importInCalls(() -> () -> true);
    }

    /** Passes {@code decision} to this run only. */
    private TransferProgress importMailbox(ImportOptions decision) throws IOException, InterruptedException {
        ImportOptions defaults = options;
        options = decision;
        try {
            return importMailbox();
        } finally {
            options = defaults;
        }
    }

    /** Renames Work as a server does that assigns a new UIDVALIDITY. */
    private void moveWorkTo(String name) throws IOException {
        sourceClient.runCommand("CREATE " + name);
        sourceClient.runCommand("SELECT Work");
        sourceClient.runCommand("MOVE 1:* " + name);
        sourceClient.runCommand("SELECT INBOX");
        sourceClient.runCommand("DELETE Work");
    }

    private String listTargetFolders() throws IOException {
        return targetClient.runCommand("LIST \"\" *");
    }

    /** Returns the result of the last call. */
    private TransferProgress importInCalls(Supplier<BooleanSupplier> startCall)
            throws IOException, InterruptedException {
        ImportRun run = new ImportRun();
        TransferProgress progress;
        do {
            try (ImapSource account = new ImapSource(createAccount(""), options)) {
                progress = new MailboxImporter(target.runtime, ImapFixture.USER, options, startCall.get(), run)
                        .importMailbox(account);
            }
        } while (!progress.isComplete());
        return progress;
    }

    private void assertSameFolders() throws IOException {
        for (String name : List.of("INBOX", "Work")) {
            assertThat(readFolder(targetClient, name)).isEqualTo(readFolder(sourceClient, name));
        }
    }

    private static String readFolder(ImapFixture.Client client, String name) throws IOException {
        client.runCommand("EXAMINE " + name);
        return client.runCommand("STATUS " + name + " (UIDNEXT UIDVALIDITY)")
                + client.runCommand("UID FETCH 1:* (FLAGS INTERNALDATE BODY.PEEK[])")
                        .replaceAll(" ?\\\\Recent ?", "");
    }
}
