package io.stageflow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MapCodec;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.Revocation;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.Json;
import io.stageflow.server.tls.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemovedHostCheckTest {
    private static final String REMOVED_HOST = "127.0.0.9";
    private static final int REMOVED_ID = 3;

    private final Path authorityDirectory;
    private final Path hostDirectory;
    private final AdminServer server;
    private final URI url;
    private final HttpClient removedHostClient;
    private volatile NodeCredentials credentials;
    private volatile ClusterMap map = Placement.createInitialMap(
                    IntStream.range(0, 3)
                            .mapToObj(nodeId -> createNode(nodeId, "127.0.0.1"))
                            .toList(),
                    3)
            .withNode(createNode(REMOVED_ID, REMOVED_HOST));

    RemovedHostCheckTest(@TempDir Path authorityDirectory) throws IOException {
        this.authorityDirectory = authorityDirectory;
        hostDirectory = NodeCredentials.issueCredentials(authorityDirectory, REMOVED_HOST);
        credentials = new NodeCredentials(NodeCredentials.issueCredentials(authorityDirectory, "127.0.0.1"));
        server = new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), () -> credentials);
        server.setDefaultRoute(_ -> AdminServer.Response.createJson(200, true));
        server.setClientCheck(new RemovedHostCheck(() -> map, () -> credentials));
        url = URI.create("https://127.0.0.1:" + server.start());
        removedHostClient = createClient(REMOVED_HOST);
    }

    @AfterEach
    void closeServer() {
        removedHostClient.close();
        server.close();
    }

    @Test
    void refusesOnlyTheRemovedHostAlsoOnAnOpenConnection() throws Exception {
        assertThat(sendRequest(removedHostClient, "/reload")).isEqualTo(200);

        removeNode(Instant.now());

        assertThat(sendRequest(removedHostClient, "/reload")).isEqualTo(403);
        try (HttpClient operatorClient = createClient("127.0.0.10")) {
            assertThat(sendRequest(operatorClient, "/reload")).isEqualTo(200);
        }
    }

    @Test
    void acceptsOnlyTheNewTokenAfterItIsReplaced() throws Exception {
        removeNode(Instant.now());
        assertThat(sendRequest(removedHostClient, "/status")).isEqualTo(403);

        Files.writeString(
                authorityDirectory.resolve("admin.token"), UUID.randomUUID().toString());
        credentials = new NodeCredentials(NodeCredentials.issueCredentials(authorityDirectory, "127.0.0.1"));

        assertThat(sendRequest(removedHostClient, "/status")).isEqualTo(401);
        NodeCredentials.issueCredentials(authorityDirectory, REMOVED_HOST);
        assertThat(sendRequest(removedHostClient, "/status")).isEqualTo(200);
    }

    @Test
    void refusesAJoinWithACertificateFromBeforeTheRemoval() throws Exception {
        removeNode(Instant.now().plusSeconds(1));

        assertThat(requestJoin(4, hostDirectory)).isEqualTo(403);
        assertThat(requestJoin(REMOVED_ID, hostDirectory))
                .as("the removed id learns of its removal")
                .isEqualTo(200);
    }

    @Test
    void admitsTheHostOnlyWithItsOwnReissuedCertificate(@TempDir Path otherAuthorityDirectory) throws Exception {
        removeNode(Instant.now());

        assertThat(requestJoin(4, NodeCredentials.issueCredentials(authorityDirectory, "127.0.0.10")))
                .isEqualTo(403);
        assertThat(requestJoin(4, NodeCredentials.issueCredentials(otherAuthorityDirectory, REMOVED_HOST)))
                .isEqualTo(403);
        assertThat(requestJoin(4, NodeCredentials.issueCredentials(authorityDirectory, REMOVED_HOST)))
                .isEqualTo(200);

        map = map.withNode(createNode(4, REMOVED_HOST));
        assertThat(sendRequest(removedHostClient, "/status")).isEqualTo(200);
    }

    @Test
    void matchesAHostNameWithItsAddress() {
        assertThat(new HostMatcher().listMatches("127.0.0.1", List.of("localhost", REMOVED_HOST)))
                .containsExactly("localhost");
    }

    private void removeNode(Instant removalTime) {
        map = MapCodec.decodeMap(MapCodec.encodeMap(map.withoutNode(REMOVED_ID)
                .withRevocation(
                        REMOVED_ID, new Revocation(credentials.computeTokenDigest(), removalTime.getEpochSecond()))));
    }

    private int requestJoin(int nodeId, Path credentialsDirectory) throws Exception {
        return sendRequest(
                removedHostClient,
                "/nodes/join?node=%s&certificate=%s"
                        .formatted(
                                URLEncoder.encode(
                                        Json.MAPPER.writeValueAsString(createNode(nodeId, REMOVED_HOST)), UTF_8),
                                URLEncoder.encode(NodeCredentials.encodeCertificate(credentialsDirectory), UTF_8)));
    }

    private int sendRequest(HttpClient client, String target) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(url.resolve(target))
                .header("Authorization", "Bearer " + NodeCredentials.readToken(hostDirectory))
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }

    private HttpClient createClient(String sourceAddress) throws IOException {
        return HttpClient.newBuilder()
                .localAddress(InetAddress.ofLiteral(sourceAddress))
                .sslContext(NodeCredentials.createClientContext(authorityDirectory))
                .build();
    }

    private static NodeInfo createNode(int nodeId, String host) {
        return new NodeInfo(nodeId, host + ":" + (7400 + nodeId), "rack-" + nodeId, 1, NodeInfo.State.ACTIVE);
    }
}
