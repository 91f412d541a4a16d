package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.stageflow.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.Crypt;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupTest {
    private static final String FETCH = "FETCH 1:* (UID FLAGS INTERNALDATE RFC822.SIZE BODY.PEEK[])";

    @TempDir
    static Path directory;

    private static ProductionCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        writeUsers(
                directory,
                Map.of("ann", "a", "bob", "first", "cy", "c", "dee", "d", "eve", "e", "fay", "f", "gone", "g"));
        cluster = startCluster(directory);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void restoresAllMailAndAccountsIntoANewCluster(@TempDir Path newDirectory) throws Exception {
        cluster.runImap("bob", createAppend("INBOX", "of the first Bob"));
        cluster.runImap("gone", createAppend("INBOX", "of a user who left after the backup"));
        cluster.runImap("fay", createAppend("INBOX", "of the first Fay"));
        writeUsers(directory, Map.of("ann", "a", "cy", "c", "dee", "d", "eve", "e", "fay", "f", "gone", "g"));
        UserFiles.awaitUserFile(cluster, directory, "ann@example.test");
        cluster.waitUntil(
                "directory show bob@example.test", result -> result.output().contains("former"));
        writeUsers(
                directory,
                Map.of("ann", "a", "bob", "second", "cy", "c", "dee", "d", "eve", "e", "fay", "f", "gone", "g"),
                formatUsers(Map.of("hal", "h", "ida", "shared", "jo", "shared", "kim", "k")));
        cluster.waitUntil(
                "directory show bob@example.test", result -> result.output().contains("~"));
        UserFiles.awaitUserFile(cluster, directory, "ann@example.test");
        deliverMessage(cluster, "bob", "of the second Bob");
        deliverMessage(cluster, "ann", "inbound");
        for (String user : List.of("hal", "ida", "jo", "kim")) {
            cluster.runImap(user, createAppend("INBOX", "of " + user));
        }
        cluster.runImap(
                "ann",
                "CREATE Work/Entw&APw-rfe",
                "CREATE Empty",
                "SUBSCRIBE Empty",
                "UNSUBSCRIBE Junk",
                createAppend("INBOX", "expunged"),
                createAppend("INBOX", "a large message\r\n".repeat(200_000)),
                "SELECT INBOX",
                "COPY 3 Work/Entw&APw-rfe",
                "STORE 2 +FLAGS (\\Deleted)",
                "EXPUNGE");
        cluster.runManageSieve("ida", "PUTSCRIPT \"a\" \"keep;\"", "SETACTIVE \"a\"");
        String[] reads = {
            "LIST \"\" *",
            "LSUB \"\" *",
            "EXAMINE INBOX",
            FETCH,
            "UID SEARCH BODY inbound",
            "EXAMINE Work/Entw&APw-rfe",
            FETCH
        };
        List<String> expected = cluster.runImap("ann", reads);
        Path backup = newDirectory.resolve("backup");
        cluster.runCommand("backup --shard 3/2 " + backup).assertResult(2, "1 <= K <= N");
        cluster.runCommand("backup --shard 1/2 " + backup).assertResult(0, "0 errors");
        cluster.runCommand("backup " + backup).assertResult(1, "another shard count");
        CommandResult.runCommand("verify-backup", backup).assertResult(1, "lacks shards=[2/2]");
        cluster.runCommand("backup --shard 2/2 " + backup).assertResult(0, "0 errors");
        deliverMessage(cluster, "ann", "after the backup");
        cluster.runCommand("restore --keep-uid-validity " + backup).assertResult(1, "needs a cluster without mail");

        writeUsers(
                newDirectory,
                Map.of("ann", "a", "bob", "newpassword", "fay", "successor", "harold", "h", "ida", "shared"),
                "alias hal@example.test harold@example.test",
                "alias jo@example.test ida@example.test");
        try (ProductionCluster restored = startCluster(newDirectory)) {
            Path sameUsers = Files.writeString(newDirectory.resolve("same.txt"), "\uFEFFBob@example.test\r\n\r\n");
            restored.runCommand("restore --keep-uid-validity " + backup.resolve("shard-1-of-2"))
                    .assertResult(1, "lacks shards=[2/2]");
            restored.runCommand("restore --keep-uid-validity --shard 2/2 " + backup)
                    .assertResult(1, "Start --shard 1/2 first");
            restored.runCommand("restore --keep-uid-validity --same-users " + sameUsers + " " + backup)
                    .assertResult(
                            0,
                            "0 errors",
                            "no user gone@example.test",
                            "directory attach fay@example.test fay@example.test");
            restored.runCommand("restore --keep-uid-validity " + backup).assertResult(0, "; 0 messages transferred");
            restored.runCommand("restore --keep-uid-validity --shard 2/2 " + backup)
                    .assertResult(0, "; 0 messages transferred");

            assertThat(restored.runImap("ann", reads)).isEqualTo(expected);
            assertThat(restored.runManageSieve("ida", "LISTSCRIPTS")).containsExactly("\"a\" ACTIVE");
            assertAll(
                    () -> assertThat(restored.runImap("fay", "EXAMINE INBOX")).contains("* 0 EXISTS"),
                    () -> assertThat(readStatus(restored, "ann", "UIDVALIDITY"))
                            .isEqualTo(readStatus(cluster, "ann", "UIDVALIDITY")));
            assertThat(readStatus(restored, "ann", "UIDNEXT")).isGreaterThan(readStatus(cluster, "ann", "UIDNEXT"));
            assertThat(restored.runImap("bob", "EXAMINE INBOX", FETCH))
                    .contains("of the second Bob")
                    .doesNotContain("of the first Bob");
            restored.runCommand("mailbox delete --yes fay@example.test")
                    .assertResult(1, "earlier mailboxes=[fay@example.test]");
            restored.runCommand("directory attach fay@example.test fay@example.test")
                    .assertResult(0, "current");
            assertThat(restored.runImap("fay", "EXAMINE INBOX", FETCH)).contains("of the first Fay");
            assertThat(restored.runImap("harold", "EXAMINE INBOX", FETCH)).contains("of hal");
            assertThat(restored.runImap("ida", "EXAMINE INBOX", FETCH)).contains("of ida");

            writeUsers(newDirectory, Map.of("ann", "a", "gone", "successor", "kim", "k"));
            UserFiles.awaitUserFile(restored, newDirectory, "ann@example.test");
            restored.waitUntil(
                    "directory show gone@example.test",
                    result -> result.output().matches("(?s).*former +1 .*current +0 .*"));
            restored.waitUntil(
                    "directory status",
                    result -> result.output().contains("directory attach kim@example.test kim@example.test"));
            restored.runCommand("directory attach kim@example.test kim@example.test")
                    .assertResult(0, "current");
            assertThat(restored.runImap("kim", "EXAMINE INBOX", FETCH)).contains("of kim");
        }
    }

    @Test
    void copiesOnlyChangesAndRestoresOneMailboxBesideLiveMail(@TempDir Path backup) throws Exception {
        cluster.runImap("cy", createAppend("INBOX", "deleted by mistake"), createAppend("INBOX", "kept"));
        String firstSnapshot = cluster.runCommand("backup " + backup).output().replaceFirst("(?s):.*", "");
        cluster.runImap("cy", "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE", createAppend("INBOX", "new"));
        cluster.runCommand("backup " + backup).assertResult(0, "; 1 messages transferred");

        cluster.runCommand("restore --mailbox Cy@example.test " + firstSnapshot)
                .assertResult(0, "; 2 messages transferred");

        assertThat(cluster.runImap(
                        "cy", "EXAMINE Restored-" + Path.of(firstSnapshot).getFileName() + "/INBOX", FETCH))
                .contains("deleted by mistake", "kept");
        assertThat(cluster.runImap("cy", "EXAMINE INBOX", FETCH))
                .contains("kept", "new")
                .doesNotContain("deleted by mistake");
        cluster.runCommand("restore --mailbox cy@example.test --from x@example.test " + backup)
                .assertResult(1, "has no mailbox=x@example.test");
    }

    @Test
    void findsAndReplacesADamagedPack(@TempDir Path backup) throws Exception {
        CommandResult.runCommand("verify-backup", backup).assertResult(1, "no complete backup");
        cluster.runImap("dee", createAppend("INBOX", "text"));
        cluster.runCommand("backup " + backup).assertResult(0, "0 errors");
        try (Stream<Path> packs = Files.find(
                backup,
                5,
                (path, _) ->
                        path.toString().matches(".*" + DigestUtils.sha256Hex("dee@example.test") + "/[0-9a-f]+"))) {
            Files.write(packs.findAny().orElseThrow(), new byte[1], StandardOpenOption.WRITE);
        }

        CommandResult.runCommand("verify-backup", backup)
                .assertResult(1, "mailbox=dee@example.test has a missing or damaged pack");
        cluster.runCommand("restore --mailbox dee@example.test " + backup)
                .assertResult(1, "1 messages are in damaged packs");
        cluster.runCommand("backup " + backup).assertResult(0, "; 1 messages transferred");
        CommandResult.runCommand("verify-backup", backup).assertResult(0, "0 errors");
    }

    @Test
    void reusesNoUidAfterTheDataDirectoriesAreCopiedBack(@TempDir Path copies) throws Exception {
        cluster.runImap("eve", createAppend("INBOX", "in the copy"));
        copyDataDirectories(directory, copies);
        cluster.runImap("eve", createAppend("INBOX", "after the copy"));
        long uidValidity = readStatus(cluster, "eve", "UIDVALIDITY");
        assertThat(readStatus(cluster, "eve", "UIDNEXT")).isEqualTo(3);

        copyDataDirectories(copies, directory);

        assertThat(cluster.runImap(
                        "eve", createAppend("INBOX", "after the restore"), "EXAMINE INBOX", "UID SEARCH ALL"))
                .contains("* SEARCH 1 1048578");
        assertThat(readStatus(cluster, "eve", "UIDVALIDITY")).isEqualTo(uidValidity);
        cluster.runCommand("cluster declare-restore").assertResult(0, "12 partitions");
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
        assertThat(readStatus(cluster, "eve", "UIDVALIDITY"))
                .isGreaterThan(uidValidity)
                .isLessThanOrEqualTo(Instant.now().getEpochSecond() + 1);
    }

    private static void copyDataDirectories(Path source, Path target) throws Exception {
        cluster.close();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            FileUtils.deleteDirectory(target.resolve("data-" + nodeId).toFile());
            FileUtils.copyDirectory(
                    source.resolve("data-" + nodeId).toFile(),
                    target.resolve("data-" + nodeId).toFile());
            cluster.startNode(nodeId);
        }
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
    }

    private static ProductionCluster startCluster(Path clusterDirectory) throws Exception {
        ProductionCluster started = new ProductionCluster(clusterDirectory, """
                directory.type = file
                directory.file = users.txt
                directory.domains = example.test
                directory.postmaster = ann@example.test
                """);
        started.waitUntil("cluster status", result -> result.exitCode() == 0);
        return started;
    }

    private static void writeUsers(Path clusterDirectory, Map<String, String> saltsByUser, String... furtherLines)
            throws IOException {
        PrivateFiles.writeString(
                clusterDirectory.resolve("users.txt"),
                formatUsers(saltsByUser) + String.join("\n", furtherLines) + "\n");
    }

    private static String formatUsers(Map<String, String> saltsByUser) {
        return saltsByUser.entrySet().stream()
                .map(user -> "user %s@example.test %s\n"
                        .formatted(user.getKey(), Crypt.crypt("secret", "$6$" + user.getValue())))
                .collect(Collectors.joining());
    }

    private static void deliverMessage(ProductionCluster target, String user, String text) throws Exception {
        target.waitUntil(
                "trace " + target.sendMessage(0, user, text),
                result -> result.output().contains(", UID "));
    }

    private static String createAppend(String folder, String text) {
        String content = "Subject: s\r\n\r\n" + text + "\r\n";
        return "APPEND %s (\\Seen Project) \"10-Feb-2019 10:00:00 +0530\" {%d+}\r\n%s"
                .formatted(folder, content.length(), content);
    }

    private static long readStatus(ProductionCluster target, String user, String item) throws IOException {
        return Long.parseLong(
                target.runImap(user, "STATUS INBOX (" + item + ")").getLast().replaceAll("\\D", ""));
    }
}
