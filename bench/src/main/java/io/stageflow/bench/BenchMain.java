package io.stageflow.bench;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.mix.CorpusMix;
import io.stageflow.bench.mix.InboundMix;
import io.stageflow.bench.mix.MessageMix;
import io.stageflow.bench.scenario.BenchRun;
import io.stageflow.bench.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code stageflow bench} and {@code stageflow demo}. */
@Command(
        name = "stageflow bench",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Applies load and faults to a cluster, checks every mailbox, and exits with 1 if a promise is broken.")
public final class BenchMain implements Callable<Integer> {
    private enum MixName {
        INBOUND,
        CORPUS
    }

    @Parameters(
            paramLabel = "SCENARIO",
            description = "One of: ${COMPLETION-CANDIDATES}.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    private Scenario scenario = Scenario.DEMO;

    @Option(names = "--nodes", paramLabel = "N", description = "Start a local cluster of this size.")
    private int nodeCount = 5;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Use the running cluster of this cluster.json instead.")
    private @Nullable Path clusterFile;

    @Option(
            names = "--mix",
            paramLabel = "NAME",
            description = "inbound (synthetic) or corpus. The default is corpus if --corpus is given.")
    private @Nullable MixName mixName;

    @Option(names = "--corpus", paramLabel = "PATH", description = "A directory or mbox file of real mail.")
    private @Nullable Path corpusPath;

    @Option(names = "--seed", paramLabel = "S", description = "Selects the messages and their recipients.")
    private long seed = 1;

    @Option(names = "--duration", paramLabel = "D", description = "The length of the measurement, such as 30s or 2m.")
    private @Nullable Duration duration;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the figures to this file.")
    private @Nullable Path jsonFile;

    @Option(
            names = "--pin",
            description = "Give each local node one CPU of its own and the generator the rest (needs taskset).")
    private boolean pinsCpus;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first port of the local cluster; 0 picks free ports.")
    private int basePort = 0;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the local nodes.")
    private List<String> nodeSettings = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(runCommand(arguments));
    }

    static int runCommand(String... arguments) {
        return new CommandLine(new BenchMain())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, BenchMain::parseDuration)
                .setExecutionExceptionHandler((exception, commandLine, _) -> {
                    if (!(exception instanceof IOException)) {
                        throw exception;
                    }
                    commandLine.getErr().println("stageflow bench: " + exception);
                    return 1;
                })
                .execute(arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        MessageMix mix = createMix();
        if (clusterFile != null) {
            return runScenario(new BenchRun(null, ClusterMonitor.open(clusterFile), mix, seed));
        }
        List<String> options = new ArrayList<>(List.of("--base-port", String.valueOf(basePort)));
        options.addAll(pinsCpus ? List.of("--cores-per-node", "1") : List.of());
        nodeSettings.forEach(setting -> options.addAll(List.of("--set", setting)));
        try (LocalCluster cluster = new LocalCluster(nodeCount, options)) {
            int exitCode = 1;
            try {
                System.out.println("Starting " + nodeCount + " nodes");
                cluster.startNodes();
                if (pinsCpus) {
                    cluster.pinToCpus();
                }
                exitCode = runScenario(new BenchRun(cluster, cluster.openMonitor(), mix, seed));
                return exitCode;
            } finally {
                if (exitCode != 0) {
                    System.err.println("The nodes' logs and data remain in " + cluster.keepDirectory());
                }
            }
        }
    }

    private int runScenario(BenchRun run) throws IOException, InterruptedException {
        scenario.runScenario(run, duration);
        if (jsonFile != null) {
            ClusterMonitor.JSON
                    .writerWithDefaultPrettyPrinter()
                    .writeValue(
                            jsonFile,
                            new TreeMap<>(Map.of(
                                    "scenario",
                                    scenario.toString(),
                                    "seed",
                                    seed,
                                    "figures",
                                    run.getFigures(),
                                    "failures",
                                    run.getFailures())));
        }
        run.getFailures().forEach(failure -> System.out.println("FAILED: " + failure));
        if (run.getFailures().isEmpty()) {
            System.out.println(
                    "PASSED: every accepted message is in its mailboxes once, in connection order and byte for byte");
        }
        run.getFigures()
                .forEach((name, value) ->
                        System.out.println(name + " " + ClusterMonitor.JSON.writeValueAsString(value)));
        return run.getFailures().isEmpty() ? 0 : 1;
    }

    private MessageMix createMix() throws IOException {
        if (mixName == MixName.CORPUS && corpusPath == null) {
            throw new IOException("--mix corpus needs --corpus PATH, a directory or mbox file of real mail");
        }
        return corpusPath == null || mixName == MixName.INBOUND
                ? new InboundMix(seed)
                : CorpusMix.readCorpus(corpusPath);
    }

    private static Duration parseDuration(String text) {
        if (!text.matches("[1-9]\\d{0,5}[smh]?")) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a duration such as 30s or 2m");
        }
        return Duration.parse("PT" + text + (text.matches("\\d+") ? "s" : ""));
    }
}
