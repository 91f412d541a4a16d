package io.stageflow.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.server.config.Json;
import io.stageflow.server.node.ClusterStatus;
import io.stageflow.server.tls.BearerToken;
import io.stageflow.server.tls.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminServerTest {
    private final Path tokenFile;
    private final AdminServer server;

    AdminServerTest(@TempDir Path tokenDirectory) throws IOException {
        tokenFile = BearerToken.prepareFile(tokenDirectory.resolve("admin.token"));
        server = new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tokenFile);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void decodesParameters() throws IOException {
        server.addRoute(
                "POST",
                "/echo",
                exchange -> AdminServer.Response.createJson(200, AdminServer.getParameter(exchange, "text")));
        int port = server.start();
        assertThat(sendRequest(port, "/echo?text=a%26b", "Host: localhost:1")).contains(" 200 ", "\"a&b\"");
        assertThat(sendRequest(port, "/echo?text=josé", "Host: localhost")).contains(" 200 ", "\"josé\"");
        assertThat(sendRequest(port, "/echo?text=jos%E9", "Host: localhost")).contains(" 400 ", "UTF-8");
        assertThat(sendRequest(port, "/echo", "Host: localhost")).contains(" 400 ", "the parameter text is required");
    }

    @Test
    void refusesRequestsOfOtherWebSitesOnLoopback() throws IOException {
        server.setDefaultRoute(_ -> AdminServer.Response.createJson(200, 7));
        int port = server.start();
        assertThat(sendAnonymousRequest(port, "GET /status", "Host: site.example"))
                .contains(" 403 ");
        assertThat(sendAnonymousRequest(port, "GET /status", "Host: localhost\r\nOrigin: https://site.example"))
                .contains(" 403 ");
    }

    @Test
    void servesOnlyMonitoringWithoutATokenOverPlainHttp() throws IOException {
        server.setDefaultRoute(_ -> AdminServer.Response.createJson(200, 7));
        int port = server.start();
        for (String request : List.of("GET /metrics", "GET /status", "HEAD /status", "GET /copysets", "GET /cluster")) {
            assertThat(sendAnonymousRequest(port, request, "Host: localhost"))
                    .as(request)
                    .contains(" 200 ");
        }
        for (String request : List.of("POST /status", "GET /trace", "GET /status/../trace", "POST /backup")) {
            assertThat(sendAnonymousRequest(port, request, "Host: localhost"))
                    .as(request)
                    .contains(" 401 ");
            assertThat(sendAnonymousRequest(port, request, "Authorization: Bearer " + UUID.randomUUID()))
                    .as(request)
                    .contains(" 401 ");
        }
        Files.writeString(tokenFile, "");
        assertThat(sendAnonymousRequest(port, "POST /backup", "Authorization: Bearer "))
                .contains(" 401 ");
    }

    @Test
    void createsAPrivateTokenAndRefusesAPublicOne() throws IOException {
        String token = Files.readString(tokenFile);
        assertThat(Files.getPosixFilePermissions(tokenFile)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(BearerToken.prepareFile(tokenFile)).hasContent(token);

        Files.setPosixFilePermissions(tokenFile, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> BearerToken.prepareFile(tokenFile)).hasMessageContaining("all users can read");
    }

    @Test
    void repeatsNoRetryOfFailedItemsAfterALostResponse() throws Exception {
        try (var otherServer = new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tokenFile)) {
            server.setDefaultRoute(exchange -> {
                if (exchange.getRequestMethod().equals("POST")) {
                    exchange.close();
                }
                return AdminServer.Response.createJson(200, 1);
            });
            otherServer.setDefaultRoute(_ -> AdminServer.Response.createJson(200, 0));
            List<URI> urls = List.of(
                    URI.create("http://127.0.0.1:" + server.start()),
                    URI.create("http://127.0.0.1:" + otherServer.start()));
            try (AdminClient client = new AdminClient(urls, new AdminCredentials.TokenFile(tokenFile))) {
                assertThatThrownBy(() ->
                                client.sendRequest("POST", "/failed-items/retry", Map.of("id", "all"), Integer.class))
                        .hasMessageContaining("the outcome is unknown");
                assertThat(client.sendRequest("POST", "/reload", Map.of(), Integer.class))
                        .isZero();
            }
        }
    }

    @Test
    void quotesAnUnescapedParameterInItsError() throws IOException {
        server.addRoute(
                "POST",
                "/number",
                exchange -> AdminServer.Response.createJson(
                        200, AdminServer.getParameter(exchange, "id", Integer::parseInt)));
        assertThat(sendRequest(server.start(), "/number?id=josé", "Host: localhost"))
                .contains(" 400 ", "id=josé");
    }

    @Test
    void requiresTheTokenOnLoopback(@TempDir Path directory) throws Exception {
        NodeCredentials credentials = new NodeCredentials(NodeCredentials.issueCredentials(directory, "localhost"));
        try (var secureServer =
                        new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), () -> credentials);
                HttpClient anonymousClient = HttpClient.newBuilder()
                        .sslContext(NodeCredentials.createClientContext(directory))
                        .build()) {
            secureServer.addRoute("GET", "/number", _ -> AdminServer.Response.createJson(200, 7));
            URI url = URI.create("https://127.0.0.1:" + secureServer.start() + "/number");
            assertThat(anonymousClient
                            .send(HttpRequest.newBuilder(url).build(), BodyHandlers.discarding())
                            .statusCode())
                    .isEqualTo(401);
            try (AdminClient client = new AdminClient(List.of(url), new AdminCredentials.Directory(directory))) {
                assertThat(client.sendRequest("GET", "/number", Map.of(), Integer.class))
                        .isEqualTo(7);
            }
        }
    }

    @Test
    void acceptsAReplacedTokenOnlyForAReload(@TempDir Path directory) throws Exception {
        Path hostDirectory = NodeCredentials.issueCredentials(directory, "localhost");
        NodeCredentials credentials = new NodeCredentials(hostDirectory);
        Files.writeString(
                hostDirectory.resolve("admin.token"), UUID.randomUUID().toString());
        try (var secureServer =
                        new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), () -> credentials);
                var client = new AdminClient(
                        List.of(URI.create("https://127.0.0.1:" + secureServer.start())),
                        new AdminCredentials.Directory(hostDirectory))) {
            secureServer.setDefaultRoute(_ -> AdminServer.Response.createJson(200, 7));
            for (String path : List.of("/reload", "/reload/self")) {
                assertThat(client.sendRequest("POST", path, Map.of(), Integer.class))
                        .isEqualTo(7);
            }
            assertThatThrownBy(() -> client.sendRequest("POST", "/other", Map.of(), Integer.class))
                    .hasMessageContaining("token");
            Files.delete(hostDirectory.resolve("admin.token"));
            assertThatThrownBy(() -> client.sendRequest("POST", "/reload", Map.of(), Integer.class))
                    .hasMessageContaining("token");
        }
    }

    @Test
    void answersAHealthCheckDespiteStalledClientsAndBusyVirtualThreads() throws Exception {
        server.addPublicRoute("/ready", _ -> AdminServer.Response.createJson(200, true));
        int port = server.start();
        List<Socket> stalledClients = new ArrayList<>();
        AtomicBoolean isBusy = new AtomicBoolean(true);
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (int index = 0; index < 3 * RequestThreads.MAX_UNAUTHORIZED_COUNT; index++) {
                stalledClients.add(new Socket(InetAddress.getLoopbackAddress(), port));
                stalledClients.getLast().getOutputStream().write('G');
            }
            for (int index = 0; index < Runtime.getRuntime().availableProcessors(); index++) {
                Thread.startVirtualThread(() -> {
                    while (isBusy.get()) {
                        Thread.onSpinWait();
                    }
                });
            }
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/ready"))
                    .HEAD()
                    .timeout(Duration.ofSeconds(30))
                    .build();
            assertThat(client.send(request, BodyHandlers.discarding()).statusCode())
                    .isEqualTo(200);
        } finally {
            isBusy.set(false);
            for (Socket socket : stalledClients) {
                socket.close();
            }
        }
    }

    @Test
    void refusesAParameterThatParsesAsNull() throws IOException {
        server.addRoute(
                "POST",
                "/join",
                exchange -> AdminServer.Response.createJson(
                        200,
                        AdminServer.getParameter(
                                exchange, "node", value -> Json.MAPPER.readValue(value, NodeInfo.class))));
        assertThat(sendRequest(server.start(), "/join?node=null", "Host: localhost"))
                .contains(" 400 ", "node=null");
    }

    @Test
    void dashboardShowsWhichOfAThousandNodesAreSlowAndWhy(@TempDir Path directory) throws Exception {
        Assumptions.assumeTrue(
                Stream.of(System.getenv("PATH").split(":"))
                        .anyMatch(path -> Files.isExecutable(Path.of(path, "chromium"))),
                "chromium is not in PATH");
        List<ClusterStatus.Node> nodes = IntStream.range(0, 1000)
                .mapToObj(nodeId -> new ClusterStatus.Node(
                        nodeId,
                        "host:1",
                        "rack",
                        NodeInfo.State.ACTIVE,
                        true,
                        nodeId != 9,
                        nodeId != 9 && nodeId != 800,
                        nodeId == 9 ? List.of("<b>no answer") : List.of(),
                        0.001,
                        nodeId == 9 || nodeId == 800
                                ? Map.of()
                                : Map.of(
                                        "node_uptime_seconds",
                                        1.0,
                                        ClusterStatus.LOSS_METRIC,
                                        nodeId == 5 ? 1.0 : 0.0,
                                        "raft_node_slow",
                                        nodeId == 700 ? 1.0 : 0.0,
                                        "event_loop_delay_seconds",
                                        nodeId == 700 ? 0.2 : 0.001)))
                .toList();
        server.addRoute(
                "GET",
                "/cluster",
                _ -> AdminServer.Response.createJson(
                        200,
                        new ClusterStatus(
                                1,
                                4000,
                                0,
                                List.of(
                                        new ClusterStatus.Stage("receive", "source", List.of()),
                                        new ClusterStatus.Stage("score", "stateless", List.of("receive"))),
                                nodes)));
        Dashboard.addRoutes(server);
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=3000",
                "--dump-dom",
                "http://127.0.0.1:" + server.start()));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        Path page = directory.resolve("page.html");
        Process browser = new ProcessBuilder(command)
                .redirectOutput(page.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(browser.waitFor(Duration.ofMinutes(2))).isTrue();
        } finally {
            browser.destroyForcibly();
        }
        assertThat(Files.readString(page))
                .contains(
                        "997 healthy",
                        "Nodes 700 and 800 are slow",
                        "Node 700 in rack is slow: CPU wait 200 ms",
                        "Node 9 is down",
                        "Every partition is in service",
                        "Accepted data is lost.",
                        "<td>down: &lt;b&gt;no answer</td>",
                        "<h3>score ",
                        "<path id=\"edges\" d=\"M");
    }

    private String sendRequest(int port, String target, String headers) throws IOException {
        return sendAnonymousRequest(
                port, "POST " + target, headers + "\r\nAuthorization: Bearer " + BearerToken.readFile(tokenFile));
    }

    private static String sendAnonymousRequest(int port, String target, String headers) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream()
                    .write("%s HTTP/1.1\r\n%s\r\nConnection: close\r\n\r\n"
                            .formatted(target, headers)
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
