package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.imapsource.ImapAccount;
import io.stageflow.mail.imapsource.ImapSource;
import io.stageflow.mail.maildir.ImportOptions.UidValidity;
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
                .hasMessageContaining("folder=Old: it may be the renamed source of folder=Work");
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
        assertThatThrownBy(this::importMailbox).hasMessageContainingAll("UIDVALIDITY has changed", "into folder=Mine");
        targetClient.runCommand("DELETE Mine");
        assertThat(importMailbox().messageCount()).isOne();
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
        try (ImapSource account = new ImapSource(createAccount(Files.readString(certificateFile)))) {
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

    /** Returns the result of the last call. */
    private TransferProgress importInCalls(Supplier<BooleanSupplier> startCall)
            throws IOException, InterruptedException {
        ImportRun run = new ImportRun();
        TransferProgress progress;
        do {
            try (ImapSource account = new ImapSource(createAccount(""))) {
                progress = new MailboxImporter(
                                target.runtime,
                                ImapFixture.USER,
                                TestImportOptions.createOptions(UidValidity.KEEP, false),
                                startCall.get(),
                                run)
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
