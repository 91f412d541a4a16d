package io.stageflow.bench;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code stageflow demo}, which runs the {@code demo} scenario. */
@Command(
        name = "stageflow demo",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description = "Starts a local cluster, sends mail to it, verifies every mailbox and stops the cluster.")
public final class DemoMain implements Callable<Integer> {
    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes.")
    private int nodeCount = 5;

    @Option(names = "--base-port", paramLabel = "P", description = "The first port; 0 picks free ports.")
    private int basePort = 0;

    @Option(
            names = "--corpus",
            paramLabel = "PATH",
            description = "Send the mail of this directory or mbox file instead of synthetic mail.")
    private @Nullable Path corpusPath;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new DemoMain()).execute(arguments));
    }

    @Override
    public Integer call() {
        return BenchMain.runCommand(
                "demo",
                "--nodes=" + nodeCount,
                "--base-port=" + basePort,
                corpusPath == null ? "--mix=inbound" : "--corpus=" + corpusPath);
    }
}
