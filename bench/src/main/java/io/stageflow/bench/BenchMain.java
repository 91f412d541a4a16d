package io.stageflow.bench;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.ClusterOptions;
import io.stageflow.bench.cluster.GeneratorGroup;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.mix.CorpusMix;
import io.stageflow.bench.mix.InboundMix;
import io.stageflow.bench.mix.MessageMix;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.Verdict;
import io.stageflow.bench.scenario.BenchRun;
import io.stageflow.bench.scenario.LoadOptions;
import io.stageflow.bench.scenario.ReportMerger;
import io.stageflow.bench.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code stageflow bench}. */
@Command(
        name = "stageflow bench",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Applies load and faults to a cluster, and checks its promises. Exits with 0 if the run passed, 1 if it failed and 3 if it is invalid.")
public final class BenchMain implements Callable<Integer> {
    private enum MixName {
        INBOUND,
        CORPUS
    }

    @Parameters(
            paramLabel = "SCENARIO",
            arity = "0..*",
            description = "One of: ${COMPLETION-CANDIDATES}. Several run in turn, between one pair of peaks.")
    private List<Scenario> scenarios = new ArrayList<>();

    @CommandLine.Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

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

    @Option(names = "--spam-share", paramLabel = "SHARE", description = "The share of spam in the inbound mix.")
    private double spamShare = 0.5;

    @CommandLine.Mixin
    private final LoadOptions loadOptions = new LoadOptions();

    @Option(names = "--report", paramLabel = "FILE", description = "Write charts over time to this .html or .svg file.")
    private @Nullable Path reportFile;

    @Option(
            names = "--merge",
            paramLabel = "FILE",
            arity = "1..*",
            description = "Run no scenario; combine the JSON files of generators that ran together.")
    private List<Path> mergedFiles = new ArrayList<>();

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the figures to this file.")
    private @Nullable Path jsonFile;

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
        if (!mergedFiles.isEmpty()) {
            return publishReport(ReportMerger.mergeFiles(mergedFiles, loadOptions));
        }
        if (scenarios.isEmpty()) {
            throw new IOException("Name a scenario: " + List.of(Scenario.values()));
        }
        for (Scenario scenario : scenarios) {
            checkScenario(scenario);
        }
        if (scenarios.contains(Scenario.ZONE_OUTAGE) || scenarios.contains(Scenario.PROVIDER_DAY)) {
            clusterOptions.setDefaultZoneCount(3);
        }
        MessageMix mix = createMix();
        if (clusterFile == null) {
            return runOnLocalCluster(mix);
        }
        if (loadOptions.printsTimeTable()) {
            throw new IOException("--time-table samples the processes that the benchmark starts: omit --cluster");
        }
        try (BenchRun run = new BenchRun(
                scenarios, null, ClusterMonitor.open(clusterFile), new GeneratorGroup(), mix, loadOptions)) {
            return publishReport(Scenario.runScenarios(scenarios, run));
        }
    }

    private void checkScenario(Scenario scenario) throws IOException {
        if (clusterFile != null && scenario.injectsFaults() && scenario != Scenario.ZONE_OUTAGE) {
            throw new IOException(
                    "scenario=" + scenario + " injects faults, so it starts its own cluster: omit --cluster");
        }
        if (clusterOptions.hasHosts() && !scenario.supportsHosts()) {
            throw new IOException("scenario=" + scenario + " runs on one machine: omit --hosts");
        }
        if (scenarios.size() > 1 && !scenario.sharesPeaks()) {
            throw new IOException("scenario=" + scenario + " cannot be combined with another");
        }
    }

    private int runOnLocalCluster(MessageMix mix) throws IOException, InterruptedException {
        try (GeneratorGroup group = clusterOptions.joinGroup(loadOptions.getGeneratorIndex());
                LocalCluster cluster = new LocalCluster(clusterOptions, loadOptions.getGeneratorIndex())) {
            int exitCode = 1;
            try {
                System.out.println("Starting " + clusterOptions.getNodeCount() + " nodes");
                group.awaitMembers();
                cluster.startNodes();
                group.awaitMembers();
                try (BenchRun run = new BenchRun(scenarios, cluster, cluster.openMonitor(), group, mix, loadOptions)) {
                    exitCode = publishReport(Scenario.runScenarios(scenarios, run));
                }
                return exitCode;
            } finally {
                if (exitCode == Verdict.FAILED.exitCode) {
                    System.err.println("The nodes' logs and data remain in " + cluster.keepDirectory());
                }
            }
        }
    }

    private int publishReport(Report report) throws IOException {
        System.out.print(report.formatText());
        if (jsonFile != null) {
            Files.write(
                    jsonFile,
                    ClusterMonitor.JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(report));
        }
        if (reportFile != null) {
            report.writeCharts(reportFile);
        }
        return report.computeVerdict().exitCode;
    }

    private MessageMix createMix() throws IOException {
        if (!(spamShare >= 0 && spamShare <= 1)) {
            throw new IOException("--spam-share=" + spamShare + " is not between 0 and 1");
        }
        if (mixName == MixName.CORPUS && corpusPath == null) {
            throw new IOException("--mix corpus needs --corpus PATH, a directory or mbox file of real mail");
        }
        return corpusPath == null || mixName == MixName.INBOUND
                ? new InboundMix(loadOptions.getSeed(), spamShare, 1)
                : CorpusMix.readCorpus(corpusPath);
    }

    private static Duration parseDuration(String text) {
        if (!text.matches("[1-9]\\d{0,5}[smh]?")) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a duration such as 30s or 2m");
        }
        return Duration.parse("PT" + text + (text.matches("\\d+") ? "s" : ""));
    }
}
