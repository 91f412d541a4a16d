package io.stageflow.server.cli;

import io.stageflow.server.node.NodeProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class NodeConfigurationTest {
    private static final String VALID_CONFIGURATION = """
            \ufeffCLUSTER_ID = test

            node_id = 0
            data_directory = data
            hostname = mx.example.test
            nodes.0 = 127.0.0.1:1
            nodes.1 = 127.0.0.2:1
            nodes.2 = 127.0.0.3:1
            smtp.listen = 127.0.0.1:0
            imap.listen = 127.0.0.1:0
            http.listen = 127.0.0.1:0
            transport.listen = 127.0.0.1:0
            directory.type = Synthetic
            directory.domain = example.test
            directory.mailbox_count = 1
            directory.password = secret
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "node_id,x,expected an integer",
        "smtp.lisen,x,unknown key",
        "imap.listen,143,expected host:port",
        "transport.listen,0.0.0.0:0,needs security.credentials_directory",
        "http.listen,0.0.0.0:0,needs security.credentials_directory",
        "nodes.0,127.0.0.2:2,at least 3 failure domains",
        "score.model_file,absent,cannot load model file",
        "security.credentials_directory,absent,ca.pem"
    })
    void namesTheFileKeyAndValueOfAnError(String key, String value, String expectedCause) throws IOException {
        runNode(key, value).assertResult(1, "node.conf: " + key + " = " + value + ": ", expectedCause);
    }

    @Test
    void namesTheKeyOfABusyPort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            runNode("smtp.listen", "127.0.0.1:" + socket.getLocalPort())
                    .assertResult(NodeProcess.TEMPORARY_FAILURE_EXIT_CODE, "smtp.listen", "BindException");
        }
    }

    @Test
    void refusesTheDataDirectoryOfAnotherNode() throws IOException {
        String identity = "node_id=0 of cluster_id=test";
        Files.writeString(
                Files.createDirectory(directory.resolve("data")).resolve("identity"),
                identity + "\n" + identity.hashCode() + "\n");
        runNode("node_id", "1").assertResult(1, "it holds the data of " + identity);
    }

    private CommandResult runNode(String key, String value) throws IOException {
        String text = VALID_CONFIGURATION
                .lines()
                .filter(line -> !line.startsWith(key + " "))
                .collect(Collectors.joining("\r\n", "", "\r\n" + key + " = " + value));
        return CommandResult.runCommand("node", "--config", Files.writeString(directory.resolve("node.conf"), text));
    }
}
