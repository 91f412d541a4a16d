package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status, from which the dashboard draws, reports an outage and a loss. */
class OutageReportTest {
    private static final String LOSS_NOTICE = "Accepted data is lost";

    @TempDir
    Path directory;

    @Test
    void reportsAnOutageOfRunningNodesAndALossUntilItIsAcknowledged() throws Exception {
        try (ProductionCluster cluster = new ProductionCluster(directory)) {
            cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
            for (int index = 0; index < 40; index++) {
                cluster.sendMessage(1 + index % 2, "user" + index, "Text");
            }
            cluster.waitUntil("queue", result -> result.output().startsWith("0 undelivered"));
            assertThat(cluster.runCommand("cluster status").output()).doesNotContain(LOSS_NOTICE, "unavailable");
            assertThat(cluster.runCommand("cluster status --json").output())
                    .containsPattern("\"source_committed_requests\\{stage=receive}\" : 20.0");

            cluster.killNodes(List.of(1, 2));
            cluster.startNode(1);
            cluster.waitUntil("cluster status", result -> result.output().contains("awaiting nodes [2]"));
            cluster.waitUntil(
                    "cluster status",
                    result -> result.output().matches("(?s).*\n(\\d+) of \\1 partitions are unavailable.*"));

            cluster.killNodes(List.of(1));
            for (int nodeId : List.of(1, 2)) {
                PathUtils.deleteDirectory(directory.resolve("data-" + nodeId));
                cluster.startNode(nodeId);
            }
            cluster.waitUntil(
                    "cluster status",
                    result -> result.exitCode() == 0 && result.output().contains(LOSS_NOTICE));

            cluster.runCommand("cluster acknowledge-loss").assertResult(0, "is acknowledged");
            assertThat(cluster.runCommand("cluster status").output()).doesNotContain(LOSS_NOTICE);
            cluster.runCommand("cluster list-lost").assertResult(1, "have no copy left");
        }
    }
}
