package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class MailboxToolsTest {
    private static final Path DOVECOT_IMAP = Path.of("/usr/lib/dovecot/imap");

    private static final int NOBODY_ID = 65534;

    @TempDir
    static Path directory;

    private static ProductionCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new ProductionCluster(directory);
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void tracesAMessageUntilItIsExpunged() throws Exception {
        String queueId = cluster.sendMessage(2, "user1", "hello");
        cluster.waitUntil("trace --json " + queueId, result -> result.output().contains("\"indexed\" : true"));
        cluster.runCommand("trace " + queueId)
                .assertResult(0, "node 2 at", "<a@example.org> to [user1@example.test]", "INBOX, UID 1", "score");

        cluster.runImap("user1", "CREATE Kept", "SELECT INBOX", "MOVE 1 Kept");
        cluster.runCommand("mailbox reindex --id 1").assertResult(0, "discarded its index");
        cluster.runCommand("trace --recipient User1+tag@example.test --message-id user1@example.org")
                .assertResult(0, queueId, "Kept, UID 1");
        cluster.runCommand("trace --recipient user1@example.test --message-id ser1@example.org")
                .assertResult(1, "no such message");

        cluster.runImap("user1", "DELETE Kept");
        cluster.waitUntil(
                "trace " + queueId, result -> result.output().contains("no such message: it was accepted at"));
    }

    @Test
    void namesTheCauseOfAFailedTrace() {
        cluster.runCommand("trace 0-1-999").assertResult(1, "never accepted");
        cluster.runCommand("trace 4F2A").assertResult(2, "expected NODE-EPOCH-SEQUENCE");
        cluster.runCommand("trace --recipient nobody@example.test --message-id a")
                .assertResult(1, "no recipient");
        cluster.runCommand("trace --recipient user1@example.test").assertResult(2, "--message-id");
    }

    @Test
    void servesTheSameMailAsDovecotAfterImportAndExport() throws Exception {
        Assumptions.assumeTrue(Files.exists(DOVECOT_IMAP), "dovecot-imapd is not installed");
        Path root = Files.createDirectories(directory.resolve("data-0/migration"));
        List<String> commands = new ArrayList<>(List.of("CREATE Work/Entw&APw-rfe", "SUBSCRIBE Work/Entw&APw-rfe"));
        for (int index = 1; index <= 300; index++) {
            String content =
                    "Subject: s" + index + "\r\n\r\n" + ("word" + index + "x\r\n").repeat(index == 2 ? 50_000 : 1);
            commands.add("APPEND INBOX (%s) \"%02d-Feb-2019 10:00:00 +0000\" {%d+}\r\n%s"
                    .formatted(
                            List.of("", "\\Seen", "\\Answered $Forwarded", "\\Flagged", "\\Draft Project")
                                    .get(index % 5),
                            10 + index % 9,
                            content.length(),
                            content));
        }
        commands.addAll(List.of(
                "SELECT INBOX", "COPY 3:9 Work/Entw&APw-rfe", "STORE 1,100:280,300 +FLAGS (\\Deleted)", "EXPUNGE"));
        runDovecotImap(root.resolve("source"), commands.toArray(String[]::new));
        String fetch = "FETCH 1:* (UID FLAGS INTERNALDATE RFC822.SIZE BODY.PEEK[])";
        String[] reads = {
            "LSUB \"\" Work/*",
            "STATUS INBOX (MESSAGES UIDNEXT UIDVALIDITY)",
            "STATUS Work/Entw&APw-rfe (MESSAGES UIDNEXT UIDVALIDITY)",
            "EXAMINE INBOX",
            fetch,
            "UID SEARCH BODY word290x",
            "EXAMINE Work/Entw&APw-rfe",
            fetch
        };
        List<String> expected = runDovecotImap(root.resolve("source"), reads);
        assertThat(expected).contains("* SEARCH 290");

        cluster.runCommand("mailbox import user2@example.test source").assertResult(1, "Pass --uid-validity keep");
        cluster.runCommand("mailbox import --uid-validity keep user2@example.test source")
                .assertResult(0, "124 messages imported");
        cluster.runCommand("mailbox import user2@example.test source --json").assertResult(0, "\"message_count\" : 0");
        assertThat(cluster.runImap("user2", reads)).containsExactlyElementsOf(expected);

        runDovecotImap(
                root.resolve("source"),
                "SELECT INBOX",
                "STORE 1 FLAGS (Later)",
                "STORE 9 +FLAGS (\\Deleted)",
                "EXPUNGE");
        expected = runDovecotImap(root.resolve("source"), reads);
        cluster.runCommand("mailbox import user2@example.test source").assertResult(0, "expunged 1 messages");
        assertThat(cluster.runImap("user2", reads)).containsExactlyElementsOf(expected);

        cluster.runImap("user2", "CREATE v1.2", "SELECT INBOX", "COPY 3 v1.2");
        cluster.runCommand("mailbox export user2@example.test exported").assertResult(0, "124 messages exported");
        assertThat(runDovecotImap(root.resolve("exported"), reads)).containsExactlyElementsOf(expected);
        assertThat(runDovecotImap(root.resolve("exported"), "STATUS v1.2 (MESSAGES)"))
                .contains("* STATUS v1.2 (MESSAGES 1)");
    }

    @Test
    void importsAListOfMailboxesPastAFailure() throws Exception {
        Path messages = Files.createDirectories(directory.resolve("data-0/migration/with space/cur"));
        Files.writeString(messages.resolve("1.host:2,S"), "Subject: a\n\nb\n");
        Path list = Files.writeString(
                directory.resolve("list.txt"),
                "\uFEFF# comment\r\nnobody@example.test x\r\n\r\n User0@example.test\twith space \r\n");
        cluster.runCommand("mailbox import --jobs 1 --list " + list)
                .assertResult(1, "nobody@example.test: ", "1 messages imported", "1 of 2 mailboxes failed");
        Files.writeString(list, "user0@example.test with space\nuser1@example.test\n");
        cluster.runCommand("mailbox import --list " + list).assertResult(1, "list.txt:2: expected ADDRESS MAILDIR");
        cluster.runCommand("mailbox import --list " + Files.writeString(list, ""))
                .assertResult(1, "names no mailbox");
        cluster.runCommand("mailbox import user0@example.test").assertResult(2, "MAILDIR");
    }

    /** Runs Dovecot's IMAP process on pipes, without a server. */
    private static List<String> runDovecotImap(Path maildir, String... commands) throws IOException {
        var user = new UnixSystem();
        if (user.getUid() == 0) {
            // Dovecot accesses mail only as an unprivileged user.
            Stream.of(directory, directory.resolve("data-0"))
                    .forEach(parent -> parent.toFile().setExecutable(true, false));
            try (Stream<Path> paths = Files.walk(Files.createDirectories(maildir))) {
                for (Path path : paths.toList()) {
                    Files.setAttribute(path, "unix:uid", NOBODY_ID);
                }
            }
        }
        Path configuration = Files.writeString(directory.resolve("dovecot.conf"), """
                base_dir = %s/dovecot
                ssl = no
                stats_writer_socket_path =
                mail_uid = %s
                mail_gid = %s
                first_valid_uid = 0
                first_valid_gid = 0
                mail_location = maildir:%s
                mail_plugins = listescape
                namespace {
                  inbox = yes
                  separator = /
                }
                """.formatted(
                        directory,
                        user.getUid() == 0 ? NOBODY_ID : user.getUid(),
                        user.getUid() == 0 ? NOBODY_ID : user.getGid(),
                        maildir));
        ProcessBuilder builder =
                new ProcessBuilder(DOVECOT_IMAP.toString(), "-c", configuration.toString()).redirectErrorStream(true);
        builder.environment()
                .putAll(Map.of("USER", System.getProperty("user.name"), "HOME", directory.toString(), "TZ", "UTC"));
        Process process = builder.start();
        try {
            return ImapScript.runCommands(process.getInputStream(), process.getOutputStream(), List.of(commands));
        } finally {
            process.getOutputStream().close();
            process.onExit().join();
        }
    }
}
