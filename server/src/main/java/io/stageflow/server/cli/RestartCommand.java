package io.stageflow.server.cli;

import io.stageflow.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restart",
        description = "Restart or upgrade the cluster zone by zone, while it serves. Ends at the first unsafe step.")
final class RestartCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions admin = new AdminOptions();

    @ArgGroup
    private NodeSelection selection = new NodeSelection();

    @Option(names = "--upgrade", description = "Skip the nodes that already run the installed build.")
    private boolean isUpgrade;

    @Option(
            names = "--max-nodes",
            paramLabel = "N",
            description = "Restart at most this many nodes at once (default: a whole zone).")
    private int maxNodeCount = Integer.MAX_VALUE;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "S",
            description = "How long to wait for each condition (default 600).")
    private int timeoutSeconds = 600;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            List<Integer> nodeIds = new RollingRestart(client, Duration.ofSeconds(timeoutSeconds))
                    .restartNodes(selection, isUpgrade, maxNodeCount);
            admin.printResult(
                    Map.of("restarted_node_ids", nodeIds),
                    () -> System.out.printf("Restarted %d nodes.%n", nodeIds.size()));
        }
        return 0;
    }
}
