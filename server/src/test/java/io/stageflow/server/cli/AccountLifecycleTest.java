package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.Crypt;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Erasure and restores reach the mail of the account that the operator names, whoever else had its address. */
@Timeout(300)
class AccountLifecycleTest {
    private static final List<String> LEAVING_USERS =
            IntStream.range(0, 12).mapToObj(index -> "user" + index).toList();
    private static final Map<String, String> LINES_BY_NAME = new TreeMap<>();

    @TempDir
    static Path directory;

    private static ProductionCluster cluster;
    private static int versionCount;

    @BeforeAll
    static void startCluster() throws Exception {
        List.of("postmaster", "ann", "bob", "cy", "dee").forEach(name -> putUser(name, "first"));
        LEAVING_USERS.forEach(name -> putUser(name, "first"));
        cluster = startCluster(directory);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void erasesTheLastUserOfAnAddressAndNoCurrentUser() throws Exception {
        appendMessage(cluster, "ann", "of the first Ann");
        LINES_BY_NAME.put("ann", "alias ann@example.test smith@example.test");
        putUser("smith", "first");
        loadUsers();
        cluster.runCommand("directory attach smith@example.test ann@example.test")
                .assertResult(0, "current");
        cluster.runCommand("mailbox delete ann@example.test --yes").assertResult(1, "belongs to smith@example.test");
        putUser("ann", "second");
        loadUsers();
        appendMessage(cluster, "ann", "of the second Ann");
        LINES_BY_NAME.remove("ann");
        loadUsers();

        cluster.runCommand("mailbox delete ann@example.test --yes")
                .assertResult(0, "Erased 1 messages of mailbox=ann@example.test~");

        assertThat(readFolder(cluster, "smith", "INBOX")).contains("of the first Ann");
        LINES_BY_NAME.remove("smith");
        loadUsers();
        cluster.runCommand("mailbox delete smith@example.test --yes")
                .assertResult(0, "Erased 1 messages of mailbox=ann@example.test.");
    }

    @Test
    void restoresNoMailOfAnotherUserInARebuiltCluster(@TempDir Path newDirectory) throws Exception {
        for (String name : List.of("bob", "cy", "dee")) {
            appendMessage(cluster, name, "of the first " + name);
        }
        for (String name : LEAVING_USERS) {
            appendMessage(cluster, name, "of a former user");
        }
        LINES_BY_NAME.remove("bob");
        loadUsers();
        putUser("bob", "second");
        loadUsers();
        appendMessage(cluster, "bob", "of the second bob");
        Path backup = newDirectory.resolve("backup");
        cluster.runCommand("backup --shard 1/2 " + backup).assertResult(0, "0 errors");
        LEAVING_USERS.forEach(LINES_BY_NAME::remove);
        loadUsers();
        cluster.runCommand("backup --shard 2/2 " + backup).assertResult(0, "0 errors");
        putUser("cy", "second");
        loadUsers();
        cluster.runCommand("directory attach cy@example.test cy@example.test").assertResult(0, "current");
        cluster.runCommand("restore --mailbox cy@example.test " + backup).assertResult(0, "; 1 messages transferred");

        LEAVING_USERS.forEach(name -> putUser(name, "second"));
        try (ProductionCluster rebuilt = startCluster(newDirectory)) {
            rebuilt.runCommand("restore --mailbox cy@example.test " + backup).assertResult(1, "--from");
            String folder = rebuilt.runCommand("restore --mailbox bob@example.test " + backup)
                    .output()
                    .replaceFirst("(?s).*(Restored-\\w+).*", "$1/INBOX");
            assertThat(readFolder(rebuilt, "bob", folder))
                    .contains("of the second bob")
                    .doesNotContain("of the first bob");
            rebuilt.runCommand("mailbox delete bob@example.test --yes").assertResult(0, "Erased 1");

            rebuilt.runCommand("restore --keep-uid-validity " + backup).assertResult(0, "0 errors");
            for (String name : LEAVING_USERS) {
                assertThat(rebuilt.runImap(name, "EXAMINE INBOX")).as(name).contains("* 0 EXISTS");
            }
            assertThat(readFolder(rebuilt, "dee", "INBOX")).contains("of the first dee");
        }
    }

    @Test
    void followsAnIdThroughARenameAndErasesOnlyItsMailbox(@TempDir Path newDirectory) throws Exception {
        Path file = Files.writeString(
                newDirectory.resolve("users.txt"),
                "user postmaster@example.test *\nuser eve@example.test %s # Eve\n"
                        .formatted(Crypt.crypt("secret", "$6$e")));
        try (ProductionCluster idCluster = startNodes(newDirectory)) {
            appendMessage(idCluster, "eve", "of the first Eve");
            idCluster.runCommand("directory add-ids " + file).assertResult(0, "Added 2 ids");
            UserFiles.awaitUserFile(idCluster, newDirectory, "postmaster@example.test");
            String renamed = Files.readString(file).replace("eve@", "jones@");
            PrivateFiles.writeString(
                    file, renamed + "user eve@example.test %s id=7\n".formatted(Crypt.crypt("secret", "$6$e")));
            UserFiles.awaitUserFile(idCluster, newDirectory, "postmaster@example.test");
            assertThat(idCluster.runImap("eve", "EXAMINE INBOX")).contains("* 0 EXISTS");
            appendMessage(idCluster, "eve", "of the second Eve");

            PrivateFiles.writeString(file, renamed);
            idCluster.waitUntil("cluster status", result -> result.output().contains("directory confirm"));
            UserFiles.awaitUserFile(idCluster, newDirectory, "postmaster@example.test");
            idCluster.waitUntil(
                    "mailbox delete eve@example.test", result -> result.output().contains("7@id.invalid"));
            idCluster
                    .runCommand("mailbox delete eve@example.test --yes")
                    .assertResult(0, "Erased 1 messages of mailbox=7@");
            assertThat(readFolder(idCluster, "jones", "INBOX")).contains("of the first Eve");
        }
    }

    private static ProductionCluster startCluster(Path clusterDirectory) throws Exception {
        writeUsers(clusterDirectory);
        return startNodes(clusterDirectory);
    }

    private static ProductionCluster startNodes(Path clusterDirectory) throws Exception {
        ProductionCluster started = new ProductionCluster(clusterDirectory, """
                directory.type = file
                directory.file = users.txt
                directory.domains = example.test
                directory.postmaster = postmaster@example.test
                """);
        started.waitUntil("cluster status", result -> result.exitCode() == 0);
        return started;
    }

    private static void putUser(String name, String salt) {
        LINES_BY_NAME.put(name, "user %s@example.test %s".formatted(name, Crypt.crypt("secret", "$6$" + salt)));
    }

    /** Returns once the nodes that serve commands and IMAP have recorded the version. */
    private static void loadUsers() throws Exception {
        String marker = "version" + ++versionCount;
        putUser(marker, "first");
        writeUsers(directory);
        UserFiles.awaitUserFile(cluster, directory, "postmaster@example.test");
        cluster.runCommand("directory show " + marker + "@example.test").assertResult(0, "current");
        cluster.runImap(marker, "NOOP");
    }

    private static void writeUsers(Path clusterDirectory) throws IOException {
        PrivateFiles.writeString(clusterDirectory.resolve("users.txt"), String.join("\n", LINES_BY_NAME.values()));
    }

    private static void appendMessage(ProductionCluster target, String user, String text) throws IOException {
        String content = "Subject: s\r\n\r\n" + text + "\r\n";
        target.runImap(user, "APPEND INBOX {%d+}\r\n%s".formatted(content.length(), content));
    }

    private static List<String> readFolder(ProductionCluster target, String user, String folder) throws IOException {
        return target.runImap(user, "EXAMINE " + folder, "FETCH 1:* BODY.PEEK[]");
    }
}
