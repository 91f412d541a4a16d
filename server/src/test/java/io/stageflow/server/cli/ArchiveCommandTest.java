package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ArchiveCommandTest {
    @TempDir
    Path directory;

    @Test
    void archivesVerifiesRepairsReadsAndErasesMail() throws Exception {
        try (S3Server server = new S3Server(S3Server.Kind.MINIO, directory);
                ProductionCluster cluster = new ProductionCluster(
                        directory,
                        ProductionCluster.SYNTHETIC_USERS
                                + server.formatSettings(S3Server.BUCKET, S3Server.SECRET)
                                + "archive.after = 1s\narchive.keep_copies = true\nerasure_period = 15s\n")) {
            cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
            cluster.sendMessage(0, "user1", "archivedword");
            cluster.sendMessage(0, "user2", "expungedword");
            waitForVerification(cluster, "2 intact records");

            String packKey = server.listKeys(".pack").getFirst();
            server.client.deleteObject(
                    request -> request.bucket(S3Server.BUCKET).key(packKey));
            cluster.runCommand("archive verify").assertResult(1, ".pack is missing");
            cluster.runCommand("archive verify --repair").assertResult(0, "2 intact records", "0 problems");

            cluster.killNodes(List.of(0, 1, 2));
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                FileUtils.cleanDirectory(
                        directory.resolve("data-" + nodeId + "/log").toFile());
                cluster.startNode(nodeId);
            }
            waitForVerification(cluster, "2 have no copy on a node");
            cluster.runCommand("archive status").assertResult(1, "run `archive resume`");
            cluster.runCommand("archive resume").assertResult(0, "continue");
            cluster.waitUntil("cluster list-lost", result -> result.exitCode() == 0);
            assertThat(cluster.runImap("user1", "EXAMINE INBOX", "SEARCH BODY archivedword", "FETCH 1 BODY[TEXT]"))
                    .contains("* SEARCH 1", "archivedword");
            cluster.runCommand("backup " + directory.resolve("backup")).assertResult(0, "0 errors");

            cluster.runCommand("mailbox delete user2@example.test --yes").assertResult(0, "Erased 1 messages");
            waitForVerification(cluster, "1 intact records");

            server.stopServer();
            cluster.waitUntil(
                    "archive status",
                    result -> result.exitCode() == 1 && result.output().contains("Connection refused"));
            cluster.sendMessage(1, "user3", "recentword");
            cluster.runCommand("cluster status").assertResult(0, "ready");
        }
    }

    @Test
    void evictedMailGetsOnlyTemporaryErrorsWhileItsStoreIsAbsent() throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        try (ProductionCluster cluster = new ProductionCluster(
                directory,
                ProductionCluster.SYNTHETIC_USERS + "archive.url = file://" + store + "\narchive.after = 1s\n")) {
            cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
            String queueId = cluster.sendMessage(0, "user1", "archivedword");
            waitForVerification(cluster, "1 have no copy on a node");
            cluster.runCommand("trace " + queueId).assertResult(0, "user1@example.test");

            Path movedStore = Files.move(store, directory.resolve("moved"));
            Files.createDirectory(store);
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.runCommand("mailbox reindex --id " + nodeId).assertResult(0, "discarded its index");
            }

            assertThatThrownBy(() -> cluster.runImap("user1", "EXAMINE INBOX", "FETCH 1 BODY[TEXT]"))
                    .hasMessageContaining("NO [UNAVAILABLE]");
            // A member may have copied the index before its last holder discarded it.
            try {
                assertThat(cluster.runImap("user1", "EXAMINE INBOX", "SEARCH BODY archivedword"))
                        .contains("* SEARCH 1");
            } catch (AssertionError failure) {
                assertThat(failure).hasMessageContaining("NO [UNAVAILABLE]");
            }
            cluster.runImap(
                    "user1", "SELECT INBOX", "CREATE Kept", "COPY 1 Kept", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE");
            cluster.runCommand("mailbox usage user1@example.test").assertResult(0, "Kept");
            cluster.waitUntil(
                    "archive status",
                    result -> result.exitCode() == 1 && result.output().contains("correct archive.url"));
            cluster.runCommand("archive verify --repair").assertResult(1, "correct archive.url");
            cluster.runCommand("archive take-over").assertResult(1, "--allow-empty");

            Files.delete(store);
            Files.move(movedStore, store);

            assertThat(cluster.runImap("user1", "EXAMINE Kept", "SEARCH BODY archivedword", "FETCH 1 BODY[TEXT]"))
                    .contains("* SEARCH 1", "archivedword");
            cluster.runCommand("mailbox export user1@example.test exported").assertResult(0, "1 messages exported");
            cluster.runCommand("backup " + directory.resolve("backup")).assertResult(0, "0 errors");
            cluster.runCommand("archive take-over").assertResult(0, "owns the store");
        }
    }

    @Test
    void listsMailAsLostThatTheArchiveErasedAfterTheRestoredCopy() throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        try (ProductionCluster cluster = new ProductionCluster(
                directory,
                ProductionCluster.SYNTHETIC_USERS + "archive.url = file://" + store
                        + "\narchive.after = 1s\nerasure_period = 15s\n")) {
            cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
            String keptId = cluster.sendMessage(0, "user1", "keptword");
            String erasedId = cluster.sendMessage(0, "user1", "erasedword");
            waitForVerification(cluster, "2 have no copy on a node");
            restartAfterCopy(cluster, "data-", "copy-");
            cluster.waitUntil("archive resume", result -> result.exitCode() == 0);
            cluster.runImap("user1", "SELECT INBOX", "STORE 2 +FLAGS (\\Deleted)", "EXPUNGE");
            waitForVerification(cluster, "1 intact records");

            restartAfterCopy(cluster, "copy-", "data-");
            cluster.waitUntil("archive take-over", result -> result.exitCode() == 0);

            cluster.waitUntil(
                    "cluster list-lost", result -> result.output().contains(erasedId + "  user1@example.test"));
            assertThat(cluster.runCommand("cluster list-lost").output()).doesNotContain(keptId + "  ");
        }
    }

    private void restartAfterCopy(ProductionCluster cluster, String sourcePrefix, String targetPrefix)
            throws Exception {
        cluster.killNodes(List.of(0, 1, 2));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Path target = directory.resolve(targetPrefix + nodeId);
            FileUtils.deleteDirectory(target.toFile());
            FileUtils.copyDirectory(directory.resolve(sourcePrefix + nodeId).toFile(), target.toFile());
            cluster.startNode(nodeId);
        }
    }

    private static void waitForVerification(ProductionCluster cluster, String expectedText) throws Exception {
        cluster.waitUntil(
                "archive verify",
                result -> result.exitCode() == 0 && result.output().contains(expectedText));
    }
}
