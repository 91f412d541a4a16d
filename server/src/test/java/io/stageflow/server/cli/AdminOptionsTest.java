package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.tls.NodeCredentials;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Checks which certificates {@code --config} accepts when {@code http.listen} has an IP address. */
class AdminOptionsTest {
    /** Not 127.0.0.1, which every node's certificate has. */
    private static final String LISTEN_ADDRESS = "127.0.38.1";

    private static final String NODE_SETTINGS = "node_id = 4";
    private static final String MACHINE_SETTINGS = "node.4.data_directory = disk4";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {NODE_SETTINGS, MACHINE_SETTINGS})
    void acceptsACertificateForTheNameOfTheNode(String settings) throws Exception {
        assertThat(requestNumber("mx0.example.test", "MX0.example.test", settings))
                .containsExactly(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {LISTEN_ADDRESS, "[::1]", "mx0.example.test", "mx0.example.test.", "mx_0"})
    void acceptsACertificateForTheAddress(String nodeHost) throws Exception {
        assertThat(requestNumber(LISTEN_ADDRESS, nodeHost, NODE_SETTINGS)).containsExactly(7);
    }

    @Test
    void refusesTheCertificateOfAnotherHost() {
        assertThatThrownBy(() -> requestNumber("mx1.example.test", "mx0.example.test", NODE_SETTINGS))
                .hasMessageContaining("SSLHandshakeException");
    }

    private List<Integer> requestNumber(String certificateHost, String nodeHost, String settings) throws Exception {
        var credentials = new NodeCredentials(NodeCredentials.issueCredentials(directory, certificateHost));
        try (var server = new AdminServer(new InetSocketAddress(LISTEN_ADDRESS, 0), () -> credentials)) {
            server.setDefaultRoute(_ -> AdminServer.Response.createJson(200, 7));
            Path file = Files.writeString(directory.resolve("node.conf"), """
                    %s
                    nodes.4 = %s:7400 zone-a
                    transport.listen = 0.0.0.0:7400
                    http.listen = %s:%d
                    security.credentials_directory = %s
                    """.formatted(
                            settings, nodeHost, LISTEN_ADDRESS, server.start(), certificateHost));
            return CommandLine.populateCommand(new AdminOptions(), "--config=" + file)
                    .sendToEachNode("POST", "/reload/self", Integer.class);
        }
    }
}
