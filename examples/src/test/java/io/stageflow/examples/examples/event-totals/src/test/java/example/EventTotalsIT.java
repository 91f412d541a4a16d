package io.stageflow.examples.examples.event-totals.src;

import example.EventTotals.Event;
import example.EventTotals.Total;
import io.stageflow.server.config.Settings;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

/** Runs the packaged application on three node processes. */
class EventTotalsIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws Exception {
        runClusterCommand("stop");
    }

    @Test
    void countsAndExportsEachAcceptedEventAfterAllNodesAreKilled() throws Exception {
        runClusterCommand("start", "--nodes=3", "--base-port=" + Integer.getInteger("basePort", 0), "--application=target/event-totals.jar");
        assertThat(postEvent(0, "{\"amount\": 1}".getBytes(UTF_8))).isEqualTo(400);
        postEvents(60);

        runClusterCommand("stop");
        runClusterCommand("start");
        postEvents(30);

        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(readExports()).hasSize(90));
        assertThat(readExports()).allMatch(total -> total.amount() == 7 * total.eventCount());
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(EventTotals.TOTAL.decode(sendRequest(nodeId, "/totals?account=alice", HttpRequest.newBuilder()).body()))
                    .extracting(Total::eventCount, Total::amount).containsExactly(90L, 630L);
        }
    }

    private void postEvents(int eventCount) {
        for (int index = 0; index < eventCount; index++) {
            int nodeId = index % 3;
            int statusCode = await().pollDelay(Duration.ZERO).atMost(TIMEOUT)
                    .until(() -> postEvent(nodeId, EventTotals.EVENT.encode(new Event("alice", 7))), code -> code != 429);
            assertThat(statusCode).isEqualTo(202);
        }
    }

    private int postEvent(int nodeId, byte[] json) throws Exception {
        return sendRequest(nodeId, "/events", HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofByteArray(json))).statusCode();
    }

    private HttpResponse<byte[]> sendRequest(int nodeId, String path, HttpRequest.Builder request) throws Exception {
        String address = Settings.readFile(directory.resolve("node-" + nodeId + ".conf")).requireString("application.listen");
        return client.send(request.uri(URI.create("http://" + address + path)).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    private Set<Total> readExports() throws Exception {
        Set<Total> totals = new HashSet<>();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            for (String line : Files.readAllLines(directory.resolve("node-" + nodeId + "/export.jsonl"))) {
                if (line.endsWith("}")) {
                    totals.add(EventTotals.TOTAL.decode(line.getBytes(UTF_8)));
                }
            }
        }
        return totals;
    }

    private void runClusterCommand(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(System.getProperty("stageflow.home") + "/bin/stageflow", "cluster"));
        command.addAll(List.of(arguments));
        command.add("--dir=" + directory);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
