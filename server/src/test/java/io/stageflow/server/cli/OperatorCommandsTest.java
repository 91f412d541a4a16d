package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.AdminCredentials;
import io.stageflow.server.config.Json;
import io.stageflow.server.node.NodeProcess;
import io.stageflow.server.tls.NodeCredentials;
import jakarta.mail.Folder;
import jakarta.mail.Session;
import jakarta.mail.Store;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorCommandsTest {
    @TempDir
    static Path directory;

    private static ProductionCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new ProductionCluster(directory);
    }

    @BeforeEach
    void waitUntilReady() throws Exception {
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void requiresTheTokenExceptForReadiness() throws Exception {
        assertThat(cluster.fetchPath("/ready", "wrong").statusCode()).isEqualTo(200);
        assertThat(cluster.fetchPath("/metrics", "wrong").statusCode()).isEqualTo(401);
        assertThat(cluster.fetchPath("/metrics", NodeCredentials.readToken(directory.resolve("authority")))
                        .body())
                .contains(
                        "# TYPE stageflow_source_accepted_requests_total counter",
                        "stageflow_certificate_expiry_timestamp_seconds{certificate=\"node\"}",
                        "stageflow_certificate_expiry_timestamp_seconds{certificate=\"public\"}",
                        "stageflow_stage_queued_items{stage=\"score\"}");
        CommandResult.runCommand("queue", "--url", cluster.getUrl(1), "--credentials", directory.resolve("authority"))
                .assertResult(0, "undelivered");
    }

    @Test
    void restrictsSecretsAndDataToTheirOwner() throws IOException {
        for (String name :
                List.of("data-0", "authority/ca.key", "authority/127.0.0.1/node.key", "authority/admin.token")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .endsWith("------");
        }
    }

    @Test
    void reportsAWeightToTheLoadBalancer() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(0, "agent_check"))) {
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .matches("[1-9]\\d{0,2}%\n");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "public.key, authority/ca.key, is not the key",
        "authority/127.0.0.1/node.key, authority/ca.key, is not the key"
    })
    void refusesToReloadACertificateWithAnotherKey(String file, String replacement, String expectedCause)
            throws Exception {
        byte[] original = Files.readAllBytes(directory.resolve(file));
        Files.write(directory.resolve(file), Files.readAllBytes(directory.resolve(replacement)));
        try {
            cluster.runCommand("node reload").assertResult(1, expectedCause);
        } finally {
            Files.write(directory.resolve(file), original);
        }
        cluster.runCommand("node reload").assertResult(0, "node 0: reloaded");
    }

    @Test
    void reloadsAllFilesOrNone() throws Exception {
        Object oldCertificate = fetchCertificate();
        cluster.issueCredentials();
        Files.writeString(directory.resolve("signatures.ndb"), "malformed");
        cluster.runCommand("node reload").assertResult(1, "score.signature_files", "signatures.ndb:1");
        assertThat(fetchCertificate()).isEqualTo(oldCertificate);

        Files.writeString(directory.resolve("signatures.ndb"), "Test.Letters:0:*:6162636465666768");
        cluster.runCommand("node reload").assertResult(0, "node 2: reloaded");
        assertThat(fetchCertificate()).isNotEqualTo(oldCertificate);
        cluster.sendMessage(2, "user1", "abcdefgh");
        try (Store store = Session.getInstance(new Properties()).getStore("imap")) {
            store.connect("127.0.0.1", cluster.getPort(1, "imap"), "user1@example.test", "secret");
            Folder junk = store.getFolder("Junk");
            cluster.waitUntil(
                    "queue", result -> result.exitCode() == 0 && result.output().startsWith("0 undelivered"));
            junk.open(Folder.READ_ONLY);
            assertThat(junk.getMessage(1).getHeader("X-Spam-Status")[0]).endsWith("signature=Test.Letters");
        }
    }

    @Test
    void joinsDrainsAndRemovesANode() throws Exception {
        cluster.startNode(3);
        cluster.waitUntil(
                "cluster status",
                result -> result.exitCode() == 0 && result.output().lines().count() == 5);
        cluster.waitUntil("node drain --id 3", result -> result.output().contains("holds data of 0 copysets"));
        assertRefusalsOfDrainedNode(3);
        cluster.runCommand("node remove --id 3").assertResult(0, "Node 3 is removed");
        assertThat(cluster.awaitExitCode(3)).isEqualTo(NodeProcess.EXCLUDED_EXIT_CODE);
        assertThat(directory.resolve("data-3")).isDirectoryNotContaining("glob:**/{log,raft,state}*");
        cluster.runCommand("node drain --id 99").assertResult(1, "nodeId=99 is not in the cluster map");
    }

    /** Import and restore are single requests here, because their commands repeat one that makes no progress. */
    private static void assertRefusalsOfDrainedNode(int nodeId) throws Exception {
        try (AdminClient client = new AdminClient(
                List.of(cluster.getUrl(nodeId)), new AdminCredentials.Directory(directory.resolve("authority")))) {
            cluster.waitUntil(
                    "cluster status",
                    _ -> runThroughNode(nodeId, "drain").output().contains("holds data of 0 copysets"));
            assertSoftly(softly -> {
                softly.assertThatThrownBy(() -> client.sendRequest("POST", "/mailbox/import", Map.of(), Object.class))
                        .hasMessageContaining("has no slots")
                        .hasNoCause();
                softly.assertThatThrownBy(() -> client.exchangeBytes("/restore/batch", new byte[0]))
                        .hasMessageContaining("has no slots")
                        .hasNoCause();
                softly.check(() -> runThroughNode(nodeId, "remove").assertResult(1, "cannot remove itself"));
            });
        }
    }

    private static CommandResult runThroughNode(int nodeId, String action) {
        return CommandResult.runCommand(
                "node", action, "--id", nodeId, "--config", directory.resolve(nodeId + ".conf"));
    }

    /** The node has no process. It joins as draining, so that it gets no slots. */
    @Test
    void refusesAJoinOfARemovedHost() throws Exception {
        try (ServerSocket socket = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.9"))) {
            String address = "127.0.0.9:" + socket.getLocalPort();
            requestJoin(8, address);
            cluster.waitUntil("node remove --id 8", result -> result.output().contains("cannot delete its data"));
            cluster.runCommand("node remove --id 8 --skip-erasure").assertResult(1, "nodeId=8 is removed");
            cluster.runCommand("node remove --id 8").assertResult(1, "holds an admin token that nodeIds=[0, 1, 2");
            cluster.runCommand("node remove --id 8 --keep-token").assertResult(0, "Node 8 is removed");
            cluster.waitUntil("cluster status", result -> result.exitCode() == 0);

            assertThatThrownBy(() -> requestJoin(9, address)).hasMessageContaining("was removed as nodeId=8");
        }
    }

    private static void requestJoin(int nodeId, String address) throws Exception {
        NodeInfo node = new NodeInfo(nodeId, address, "rack-" + nodeId, 1, NodeInfo.State.DRAINING);
        Map<String, String> parameters = Map.of(
                "cluster_id",
                "test",
                "node",
                Json.MAPPER.writeValueAsString(node),
                "certificate",
                NodeCredentials.encodeCertificate(directory.resolve("authority/127.0.0.1")));
        try (AdminClient client = new AdminClient(
                List.of(cluster.getUrl(0)), new AdminCredentials.Directory(directory.resolve("authority")))) {
            client.sendRequest("POST", "/nodes/join", parameters, byte[].class);
        }
    }

    @Test
    void stopsACloneOfARunningNode() throws Exception {
        assertThat(cluster.runClone(1)).isEqualTo(NodeProcess.EXCLUDED_EXIT_CODE);
        assertThat(directory.resolve("nodes.log")).content().contains("another process runs as nodeId=1");
    }

    @Test
    void listsNoLostMessageInAnIntactCluster() {
        cluster.runCommand("cluster list-lost").assertResult(0, "0 messages have no copy left");
    }

    @Test
    void reportsAStoppedNodeAndRefusesUnsafeChanges() throws Exception {
        cluster.waitUntil("node check-stop --id 2", result -> result.exitCode() == 0);
        assertThat(cluster.runCommand("node declare-lost --id 2").exitCode()).isEqualTo(1);
        cluster.stopNode(2);
        try {
            cluster.runCommand("cluster status").assertResult(1, "no answer");
            cluster.runCommand("node check-stop --id 1 --json").assertResult(1, "\"safe\" : false");
            cluster.runCommand("queue").assertResult(1, "Nodes [2] did not answer");
        } finally {
            cluster.startNode(2);
        }
    }

    private static Object fetchCertificate() throws Exception {
        return cluster.fetchPath("/ready", "none").sslSession().orElseThrow().getPeerCertificates()[0];
    }
}
