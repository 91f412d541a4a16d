package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ErasureTest {
    @TempDir
    Path directory;

    @Test
    void erasesDeletedAndExpiredMailFromEveryFile() throws Exception {
        try (ProductionCluster cluster = new ProductionCluster(directory, ProductionCluster.SYNTHETIC_USERS + """
                body_compression = none
                erasure_period = 15s
                retention = Trash 2s, Junk 30d
                """)) {
            cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
            List<String> queueIds = List.of(
                    cluster.sendMessage(
                            0, "user1", "deletedword ".repeat(50).concat("\r\n").repeat(1000)),
                    cluster.sendMessage(0, "user2", "expiredword"),
                    cluster.sendMessage(0, "user3", "retainedword"));
            for (String queueId : queueIds) {
                cluster.waitUntil(
                        "trace --json " + queueId, result -> result.output().contains("\"indexed\" : true"));
            }
            assertThat(findFiles("expiredword")).contains("/log/");
            assertThat(findFiles("deletedword")).contains("/log/");
            assertThat(findFiles("<user1@example.org>")).isNotEmpty();
            cluster.runImap("user3", "APPEND Junk \"10-Feb-2019 10:00:00 +0000\" {1+}\r\nx");

            cluster.runCommand("mailbox usage").assertResult(0, " 4 messages", "bytes  example.test");
            cluster.runCommand("mailbox delete nobody@example.test --yes").assertResult(1, "no user or mailbox");
            cluster.runCommand("mailbox delete User1@example.test").assertResult(1, "has 1 messages. Pass --yes");
            cluster.runImap("user1", "CREATE Archive", "SUBSCRIBE Archive", "SELECT INBOX", "COPY 1 Archive");
            cluster.runCommand("mailbox delete User1@example.test --yes").assertResult(0, "Erased 2 messages");
            cluster.runImap("user2", "CREATE Trash", "SELECT INBOX", "MOVE 1 Trash");

            cluster.waitUntil(
                    "mailbox list",
                    _ -> findFiles("deletedword").isEmpty()
                            && findFiles("<user1@example.org>").isEmpty()
                            && findFiles("expiredword").isEmpty());
            assertThat(cluster.runImap("user1", "LIST \"\" *", "LSUB \"\" *"))
                    .noneMatch(line -> line.contains("Archive"));
            assertThat(findFiles("retainedword")).contains("/log/");
            assertThat(cluster.runImap("user3", "EXAMINE INBOX", "SEARCH BODY retainedword", "FETCH 1 BODY[TEXT]"))
                    .contains("* SEARCH 1", "retainedword");
            cluster.runCommand("mailbox usage user3@example.test").assertResult(0, " 1 bytes  Junk");
            cluster.runCommand("mailbox list")
                    .assertResult(0, " 0 bytes  user1@example.test", " 0 bytes  user2@example.test");
        }
    }

    /** Returns the paths of all files that contain {@code word}. */
    private String findFiles(String word) {
        try (Stream<Path> paths = Files.walk(directory)) {
            StringBuilder matches = new StringBuilder();
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(word)) {
                    matches.append(file).append('\n');
                }
            }
            return matches.toString();
        } catch (IOException | UncheckedIOException _) {
            // A node has deleted a file during the search.
            return findFiles(word);
        }
    }
}
