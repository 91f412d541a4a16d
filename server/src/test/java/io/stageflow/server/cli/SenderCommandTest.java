package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SenderCommandTest {
    @Test
    void blocksOnEveryNodeAndKeepsRulesAcrossRestarts(@TempDir Path directory) throws Exception {
        try (ProductionCluster cluster = new ProductionCluster(directory)) {
            cluster.waitUntil(
                    "sender block 127.5.0.0/16", result -> result.toString().contains("BLOCK 127.5.0.0/16"));
            cluster.runCommand("sender allow example.org").assertResult(1, "is not an IP address");
            cluster.waitUntil(
                    "sender list",
                    _ -> readGreetingCode(cluster.getPort(2, "smtp")).equals("554"));
            cluster.waitUntil(
                    "sender show 127.5.0.1",
                    result -> result.toString().matches("(?s).*BLOCKED +0 +0 +0 +[1-9][0-9]* +127.5.0.1.*"));
            cluster.waitUntil(
                    "events --client 127.5.0.1",
                    result -> result.toString().matches("(?s).*REFUSED_CONNECTION +127.5.0.1 .*554 5.7.1.*"));
            List.of(0, 1, 2).forEach(cluster::stopNode);
            cluster.startNode(0);
            cluster.waitUntil("sender list", result -> result.toString().contains("BLOCK 127.5.0.0/16"));
            cluster.runCommand("sender clear 127.5.0.0/16").assertResult(1, "nodeIds=[1, 2] have not confirmed");
            cluster.runCommand("sender list").assertResult(0, "There are no rules.");
            cluster.startNode(1);
            cluster.waitUntil("sender list", result -> result.output().contains("unreachable nodes [2]"));
            cluster.runCommand("sender clear 127.5.0.0/16").assertResult(0, "There are no rules.", "nodes [2] did not");
        }
    }

    @Test
    void reachesANodeWithoutSlots(@TempDir Path directory) throws Exception {
        try (ProductionCluster cluster = new ProductionCluster(directory)) {
            cluster.startNode(3);
            cluster.waitUntil("node drain --id 3", result -> result.exitCode() == 0);
            String configOption = "--config=" + directory.resolve("3.conf");
            cluster.waitUntil(
                    "sender list",
                    _ -> CommandResult.runCommand("sender", "list", configOption)
                                    .exitCode()
                            == 0);
            CommandResult.runCommand("sender", "block", "127.5.0.0/16", configOption)
                    .assertResult(0, "BLOCK");
            cluster.stopNode(3);
            cluster.runCommand("sender list").assertResult(0, "BLOCK 127.5.0.0/16");

            cluster.runCommand("sender clear 127.5.0.0/16").assertResult(0, "nodes [3] did not answer");
            cluster.startNode(3);
            cluster.waitUntil(
                    "sender list",
                    _ -> CommandResult.runCommand("sender", "list", configOption)
                            .output()
                            .contains("There are no rules."));
        }
    }

    /** Returns an empty string while the node is not listening. */
    private static String readGreetingCode(int port) {
        try (Socket socket = new Socket("127.0.0.1", port, InetAddress.ofLiteral("127.5.0.1"), 0)) {
            socket.setSoTimeout(30_000);
            return new String(socket.getInputStream().readNBytes(3), UTF_8);
        } catch (IOException _) {
            return "";
        }
    }
}
