package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bulk STORE leaves the flags in message records outdated, which no tool may show. */
@Timeout(300)
class ImportedMailboxBackupTest {
    private static final String[] READS = {"LIST (SPECIAL-USE) \"\" *", "EXAMINE INBOX", "UID FETCH 1:* (FLAGS)"};

    @TempDir
    Path directory;

    @Test
    void importExportAndRestoreKeepTheFlagsOfABulkStore() throws Exception {
        Assumptions.assumeTrue(Files.exists(DovecotServer.PROGRAM), "dovecot-imapd is not installed");
        Path passwordFile = Files.writeString(directory.resolve("password"), DovecotServer.PASSWORD);
        Path backup = directory.resolve("backup");
        try (DovecotServer dovecot = new DovecotServer(directory.resolve("dovecot"))) {
            List<String> commands =
                    new ArrayList<>(List.of("CREATE \"Sent Items\"", "APPEND INBOX {5+}\r\n\r\nx\r\n", "SELECT INBOX"));
            commands.addAll(Collections.nCopies(11, "COPY 1:* INBOX"));
            dovecot.runImap("alice", commands.toArray(String[]::new));
            String importCommand =
                    "mailbox import --from imap://127.0.0.1:%d --password-file %s user1@example.test alice"
                            .formatted(dovecot.port, passwordFile);
            List<String> expected;
            try (ProductionCluster cluster = startCluster("first")) {
                cluster.runCommand(importCommand + " --uid-validity keep").assertResult(0, "2048 messages imported");
                cluster.runCommand("backup " + backup).assertResult(0, "0 errors");
                cluster.runCommand("mailbox export user1@example.test out").assertResult(0, "2048 messages");
                cluster.runImap("user1", "SELECT INBOX", "STORE 1:1500 +FLAGS.SILENT (\\Seen Mine)");
                dovecot.runImap(
                        "alice",
                        "SELECT INBOX",
                        "STORE 1:* +FLAGS.SILENT (\\Flagged)",
                        "STORE 1,2048 +FLAGS.SILENT (\\Deleted)",
                        "EXPUNGE");
                cluster.runCommand(importCommand).assertResult(0, "0 messages imported");
                assertThat(cluster.runImap(
                                "user1",
                                "EXAMINE INBOX",
                                "UID SEARCH RETURN (ALL) SEEN KEYWORD Mine UNFLAGGED",
                                "UID SEARCH RETURN (ALL) UNSEEN FLAGGED"))
                        .containsExactly(
                                "* 2047 EXISTS",
                                "* ESEARCH (TAG tag) UID ALL 1:1500",
                                "* ESEARCH (TAG tag) UID ALL 1501:2047");
                expected = cluster.runImap("user1", READS);
                assertThat(expected).contains("* LIST (\\HasNoChildren \\Sent) / Sent Items");

                cluster.runCommand("backup " + backup).assertResult(0, "0 errors");
                cluster.runCommand("mailbox export --delete user1@example.test out")
                        .assertResult(0, "exported");
                cluster.runCommand("mailbox import --uid-validity keep user2@example.test out")
                        .assertResult(0, "2047 messages");
                assertThat(cluster.runImap("user2", "EXAMINE INBOX", READS[2]))
                        .isEqualTo(cluster.runImap("user1", "EXAMINE INBOX", READS[2]));
            }
            try (ProductionCluster restored = startCluster("second")) {
                restored.runCommand("restore --keep-uid-validity " + backup).assertResult(0, "0 errors");
                assertThat(restored.runImap("user1", READS)).isEqualTo(expected);
                restored.runCommand(importCommand).assertResult(0, "0 messages imported");
                assertThat(restored.runImap("user1", READS)).isEqualTo(expected);
            }
        }
    }

    private ProductionCluster startCluster(String name) throws Exception {
        ProductionCluster cluster = new ProductionCluster(Files.createDirectory(directory.resolve(name)));
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
        return cluster;
    }
}
