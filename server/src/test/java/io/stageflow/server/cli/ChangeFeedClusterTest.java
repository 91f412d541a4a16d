package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.stageflow.server.config.Json;
import io.stageflow.server.tls.BearerToken;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three nodes whose change feed an HTTP client follows, and from which a real Rspamd learns. */
class ChangeFeedClusterTest {
    @TempDir
    Path directory;

    private final int rspamdPort = Ports.findFreePort();
    private ProductionCluster cluster;
    private String token;
    private String cursor;

    @Test
    @Timeout(300)
    void reportsChangesAndTeachesRspamdFromMoves() throws Exception {
        assumeThat(Path.of("/usr/bin/rspamd")).exists();
        try (RspamdProcess _ = startRspamd();
                ProductionCluster started = new ProductionCluster(
                        directory, ProductionCluster.SYNTHETIC_USERS + """
                        score.rspamd_controller = 127.0.0.1:%d
                        score.rspamd_password = controller-secret
                        score.rspamd_trash_folders = Gelöscht
                        """.formatted(rspamdPort))) {
            cluster = started;
            token = Files.readString(directory.resolve("authority").resolve(BearerToken.ADMIN_FILE_NAME))
                    .strip();
            while (!Files.readString(directory.resolve("nodes.log")).contains("Learning starts")) {
                Thread.sleep(200);
            }
            cursor = startFeed();

            checkMoves();
            checkScriptAndAppend();
            checkLearning();
            checkErrors();
        }
    }

    private void checkMoves() throws Exception {
        for (int uid = 1; uid <= 3; uid++) {
            String queueId = cluster.sendMessage(0, "user1", createText("text" + uid));
            assertThat(readChanges(1)).containsExactly("user1@example.test delivery " + queueId + " to INBOX");
        }
        cluster.runImap("user1", "CREATE Trash", "CREATE Gel&APY-scht", "SELECT INBOX", "UID MOVE 1:3 Junk");
        assertThat(readChanges(1)).containsExactly("user1@example.test move from INBOX[1,2,3] to Junk[1,2,3]");
        waitForLearnCounts(3, 0);

        cluster.runImap("user1", "SELECT Junk", "UID MOVE 1 Trash", "UID MOVE 2 Gel&APY-scht");
        cluster.runImap("user1", "SELECT Junk", "UID COPY 3 INBOX", "UID STORE 3 +FLAGS (\\Deleted)", "EXPUNGE");
        assertThat(readChanges(4))
                .containsExactly(
                        "user1@example.test move from Junk[1] to Trash[1]",
                        "user1@example.test move from Junk[2] to Gel&APY-scht[1]",
                        "user1@example.test copy from Junk[3] to INBOX[4]",
                        "user1@example.test expunge from Junk[3]");
        waitForLearnCounts(2, 1);
    }

    private void checkScriptAndAppend() throws Exception {
        assertThat(cluster.runManageSieve(
                        "user1",
                        "PUTSCRIPT \"a\" \"require \\\"fileinto\\\"; fileinto \\\"Junk\\\";\"",
                        "SETACTIVE \"a\""))
                .isEmpty();
        for (String prefix : List.of("rescued", "ignored")) {
            String queueId = cluster.sendMessage(0, "user1", createText(prefix));
            assertThat(readChanges(1)).containsExactly("user1@example.test delivery " + queueId + " to Junk");
        }

        cluster.runImap("user1", "APPEND Trash {4+}\r\ntext", "DELETE Trash");
        assertThat(readChanges(2))
                .satisfiesExactly(
                        change -> assertThat(change).matches("user1@example.test append \\S+ to Trash\\[2]"),
                        change -> assertThat(change).isEqualTo("user1@example.test expunge from Trash[1,2]"));
    }

    /** The last move is learned after all earlier changes of its mailbox, which therefore have taught nothing. */
    private void checkLearning() throws Exception {
        cluster.runImap(
                "user1", "SELECT INBOX", "UID COPY 4 Junk", "UID COPY 4 Junk", "SELECT Junk", "UID MOVE 4 INBOX");
        waitForLearnCounts(3, 1);

        cluster.runImap("user1", "RENAME INBOX Old");
        assertThat(readChanges(4)).endsWith("user1@example.test move from INBOX[4,5] to Old[1,2]");
    }

    private void checkErrors() throws Exception {
        String path = "/changes?wait=0&cursor=";
        assertThat(cluster.fetchPath(path + cursor, "wrong").statusCode()).isEqualTo(401);
        assertThat(cluster.fetchPath(path + "A".repeat(30_000), token).body()).contains("malformed");
        assertThat(cluster.fetchPath("/changes?wait=121&cursor=" + cursor, token)
                        .statusCode())
                .isEqualTo(400);

        assertThat(cluster.postPath("/changes/stop", token).statusCode()).isEqualTo(200);
        startFeed();
        HttpResponse<String> response = cluster.fetchPath(path + cursor, token);
        assertThat(response.statusCode()).isEqualTo(410);
        JsonNode page = Json.MAPPER.readTree(response.body());
        assertThat(page.required("gaps").toString()).isEqualTo("[\"invalidated\"]");
        assertThat(cluster.fetchPath(path + page.required("cursor").asString(), token)
                        .statusCode())
                .isEqualTo(200);
    }

    private String startFeed() throws Exception {
        return Json.MAPPER
                .readTree(cluster.postPath("/changes/start", token).body())
                .required("cursor")
                .asString();
    }

    private List<String> readChanges(int minCount) throws Exception {
        List<String> changes = new ArrayList<>();
        while (changes.size() < minCount) {
            HttpResponse<String> response = cluster.fetchPath("/changes?wait=30&cursor=" + cursor, token);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            JsonNode page = Json.MAPPER.readTree(response.body());
            assertThat(page.required("changes")).as("after %s", changes).isNotEmpty();
            page.required("changes").forEach(change -> changes.add(formatChange(change)));
            cursor = page.required("cursor").asString();
        }
        return changes;
    }

    private static String formatChange(JsonNode change) {
        return change.required("mailbox").asString() + " "
                + change.required("kind").asString()
                + (change.has("queue_id") ? " " + change.get("queue_id").asString() : "")
                + formatMessages(change, "from") + formatMessages(change, "to");
    }

    private static String formatMessages(JsonNode change, String field) {
        JsonNode messages = change.path(field);
        return messages.isMissingNode()
                ? ""
                : " " + field + " " + messages.required("folder").asString() + messages.path("uids");
    }

    /** Rspamd unlearns a message that it gets for the other class. */
    private void waitForLearnCounts(int spamCount, int hamCount) throws Exception {
        Map<String, Integer> expected = Map.of("BAYES_SPAM", spamCount, "BAYES_HAM", hamCount);
        for (int attemptCount = 0; attemptCount < 300 && !fetchLearnCounts().equals(expected); attemptCount++) {
            Thread.sleep(200);
        }
        assertThat(fetchLearnCounts())
                .as(Files.readString(directory.resolve("rspamd.log")))
                .isEqualTo(expected);
    }

    private Map<String, Integer> fetchLearnCounts() throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + rspamdPort + "/stat"))
                    .version(HttpClient.Version.HTTP_1_1)
                    .header("Password", "controller-secret")
                    .build();
            return Json.MAPPER
                    .readTree(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .required("statfiles")
                    .valueStream()
                    .collect(Collectors.toMap(
                            file -> file.required("symbol").asString(),
                            file -> file.required("revision").asInt()));
        }
    }

    private static String createText(String prefix) {
        return IntStream.range(0, 30).mapToObj(index -> prefix + "word" + index).collect(Collectors.joining(" "));
    }

    private RspamdProcess startRspamd() throws IOException {
        return RspamdProcess.start(
                Files.writeString(directory.resolve("rspamd.conf"), """
                options {
                  disable_hyperscan = true; disable_monitoring = true; tempdir = "%1$s";
                  url_tld = "${SHAREDIR}/effective_tld_names.dat";
                  dns { nameserver = ["127.0.0.1:%2$d"]; }
                }
                logging { type = "console"; level = "info"; }
                actions { reject = 15; }
                classifier "bayes" {
                  tokenizer { name = "osb"; }
                  backend = "sqlite3";
                  cache { path = "%1$s/learned.sqlite"; }
                  statfile { symbol = "BAYES_HAM"; path = "%1$s/ham.sqlite"; spam = false; }
                  statfile { symbol = "BAYES_SPAM"; path = "%1$s/spam.sqlite"; spam = true; }
                }
                worker "controller" { bind_socket = "127.0.0.1:%2$d"; count = 1; password = "controller-secret"; }
                """.formatted(directory, rspamdPort)));
    }
}
