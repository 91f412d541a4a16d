package io.stageflow.server.cli;

import io.stageflow.server.mail.MailApplication;
import io.stageflow.server.node.NodeProcess;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration file.")
    private Path configurationFile = Path.of("");

    @Override
    public Integer call() throws Exception {
        NodeProcess.run(configurationFile, MailApplication::new);
        return 0;
    }
}
