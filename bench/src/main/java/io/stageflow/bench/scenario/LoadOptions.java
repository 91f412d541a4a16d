package io.stageflow.bench.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that shape a scenario's load. */
public final class LoadOptions {
    @Option(names = "--seed", paramLabel = "S", description = "Selects the messages, their recipients and the faults.")
    long seed = 1;

    @Option(
            names = "--duration",
            paramLabel = "D",
            description = "The length of each measured phase, such as 30s or 2m.")
    @Nullable
    Duration duration;

    @Option(
            names = "--peak",
            paramLabel = "RATE",
            description = "Skip measuring the peak and assume this one, which makes the run invalid.")
    @Nullable
    Double assumedPeak;

    @Option(
            names = "--rate",
            paramLabel = "RATE",
            split = ",",
            description =
                    "Offered messages/s where the scenario does not derive them from the peak. `load` runs one phase per rate.")
    List<Double> rates = new ArrayList<>();

    @Option(
            names = "--spam-rate",
            paramLabel = "RATE",
            split = ",",
            description = "In `load`: additional spam messages/s in each phase.")
    List<Double> spamRates = new ArrayList<>();

    @Option(
            names = "--phase-duration",
            paramLabel = "D",
            split = ",",
            description = "In `load`: the length of each phase, instead of --duration.")
    List<Duration> phaseDurations = new ArrayList<>();

    @Option(
            names = "--samples-per-second",
            paramLabel = "N",
            description =
                    "Measure the delivery latency of at most this many messages per second. The default is one per node.")
    @Nullable
    Integer samplesPerSecond;

    @Option(names = "--overload", paramLabel = "FACTOR", description = "The overload as a multiple of the peak.")
    double overloadFactor = 10;

    @Option(
            names = "--straggler-load",
            paramLabel = "FACTOR",
            description = "In `stragglers`: the load as a multiple of the peak.")
    double stragglerLoadFactor = 1.2;

    @Option(
            names = "--cycles",
            paramLabel = "N",
            description = "In `surge`: repeat the step, as a square wave. In `faults`: repeat all kinds.")
    int cycleCount = 1;

    @Option(
            names = "--external-fault",
            paramLabel = "NAME",
            split = ",",
            description =
                    "In `stragglers`: add a phase for a fault that you apply to the slow nodes, such as a slow disk.")
    List<String> externalFaults = new ArrayList<>();

    @Option(
            names = "--reader-mailboxes",
            paramLabel = "N",
            description = "In `provider-day`: the mailboxes to fill and read.")
    int readerMailboxCount = 500;

    @Option(names = "--cold", description = "In `carabao-day`: apply the load to nodes that have just started.")
    boolean startsCold;

    @Option(
            names = "--entry-share",
            paramLabel = "SHARE",
            description = "Send only to this share of the nodes, after measuring the peak on all.")
    double entryShare = 1;

    @Option(
            names = "--generator",
            paramLabel = "K",
            description = "Distinguishes generators that run at the same time with the same seed.")
    int generatorIndex;

    @Option(
            names = "--generator-count",
            paramLabel = "G",
            description = "In `sweep`: the number of generators that share the mailboxes.")
    int generatorCount = 1;

    @Option(
            names = "--recipients-per-message",
            paramLabel = "M",
            description = "In `sweep`: the recipients of each message.")
    int recipientsPerMessage = 1;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "In `load`, `sweep` and `stragglers`: start the load at this time.")
    long startEpochSeconds;

    @Option(
            names = "--warm-up",
            paramLabel = "D",
            description = "Load the nodes for this long, without CPU limits, before measuring the peak.")
    Duration warmUp = Duration.ofSeconds(90);

    @Option(names = "--seconds-per-line", paramLabel = "N", description = "Print the progress of one second in N.")
    int secondsPerLine = 1;

    @Option(names = "--check-one-in", paramLabel = "N", description = "Read back only one mailbox in N.")
    int mailboxCheckInterval = 1;

    @Option(
            names = "--time-table",
            description = "Sample the nodes' threads, and print where the time of each phase went.")
    boolean printsTimeTable;

    public boolean printsTimeTable() {
        return printsTimeTable;
    }

    public int getGeneratorIndex() {
        return generatorIndex;
    }

    public long getSeed() {
        return seed;
    }
}
