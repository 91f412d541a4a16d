package io.stageflow.server.cli;

import io.stageflow.server.machine.MachineSupervisor;
import io.stageflow.server.node.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "machine",
        description = "Run all nodes of this machine in the foreground, and start each again when it ends.",
        exitCodeOnExecutionException = NodeProcess.DEFECT_EXIT_CODE)
final class MachineCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The machine's configuration file.")
    private Path configurationFile = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        new MachineSupervisor(configurationFile).runNodes();
        return NodeProcess.EXCLUDED_EXIT_CODE;
    }
}
