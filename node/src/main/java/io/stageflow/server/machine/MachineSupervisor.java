package io.stageflow.server.machine;

import io.stageflow.server.config.Launcher;
import io.stageflow.server.config.MachineSettings;
import io.stageflow.server.config.Settings;
import io.stageflow.server.node.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each node of a machine as a child process, and starts it again when it ends. Thread-safe. */
public final class MachineSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(MachineSupervisor.class);
    private static final Duration MIN_RESTART_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(16);

    /** A process that has run for this long was not failing at its start. */
    private static final Duration STABLE_UPTIME = Duration.ofMinutes(1);

    /** The ratio of the initial to the maximum heap in bin/node.options. */
    private static final double INITIAL_HEAP_SHARE = 0.4;

    private final Path configurationFile;
    private final List<NodeResources> nodes;
    private final Map<Integer, Process> processes = new HashMap<>();
    private boolean isStopping;

    /** Throws a {@code UserError} for an invalid file. */
    public MachineSupervisor(Path configurationFile) throws IOException {
        this.configurationFile = configurationFile.toAbsolutePath();
        Settings settings = Settings.readFile(configurationFile);
        MachineSettings machine = new MachineSettings(settings);
        machine.checkSiblings();
        nodes = NodeResources.divideMachine(
                settings, machine.listNodeIds(), NodeResources.listCpusByTopology(Path.of("/")));
    }

    /** Blocks until SIGTERM, or until the cluster has excluded all nodes. */
    public void runNodes() throws InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopNodes, "shutdown"));
        List<Thread> threads = nodes.stream()
                .map(node -> Thread.ofPlatform().name("node-" + node.nodeId()).start(() -> superviseNode(node)))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /**
     * Also repeats a start that failed for its configuration, so that a correction needs no restart of the siblings.
     */
    private void superviseNode(NodeResources node) {
        try {
            for (Duration delay = MIN_RESTART_DELAY; ; ) {
                long startNanos = System.nanoTime();
                if (!runProcess(node)) {
                    return;
                }
                if (System.nanoTime() - startNanos > STABLE_UPTIME.toNanos()) {
                    delay = MIN_RESTART_DELAY;
                }
                Thread.sleep(delay);
                delay = Collections.min(List.of(delay.multipliedBy(2), MAX_RESTART_DELAY));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the node must be started again. */
    private boolean runProcess(NodeResources node) throws InterruptedException {
        Process process;
        synchronized (this) {
            if (isStopping) {
                return false;
            }
            try {
                process = createProcessBuilder(node).start();
            } catch (IOException failure) {
                LOGGER.error("Cannot start nodeId={}: {}", node.nodeId(), failure.getMessage());
                return true;
            }
            processes.put(node.nodeId(), process);
        }
        LOGGER.info("Started nodeId={} with pid={} on cpus={}", node.nodeId(), process.pid(), node.cpus());
        int exitCode = process.waitFor();
        LOGGER.warn("The process of nodeId={} ended with exitCode={}", node.nodeId(), exitCode);
        return exitCode != NodeProcess.EXCLUDED_EXIT_CODE;
    }

    private ProcessBuilder createProcessBuilder(NodeResources node) {
        List<String> command = new ArrayList<>(List.of(
                "taskset",
                "--cpu-list",
                node.cpus().stream().map(String::valueOf).collect(Collectors.joining(","))));
        command.addAll(NodeProcess.createCommand(configurationFile, node.nodeId()));
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        String options = String.format(
                Locale.ROOT,
                "-XX:MaxRAMPercentage=%.3f -XX:InitialRAMPercentage=%.3f -Dstageflow.node=%d",
                node.heapPercent(),
                node.heapPercent() * INITIAL_HEAP_SHARE,
                node.nodeId());
        builder.environment()
                .merge(Launcher.JAVA_OPTIONS_VARIABLE, options, (userOptions, _) -> options + " " + userOptions);
        return builder;
    }

    /** The siblings share no copyset, so they hand over their work at the same time. */
    private void stopNodes() {
        List<Process> runningProcesses;
        synchronized (this) {
            isStopping = true;
            runningProcesses = List.copyOf(processes.values());
        }
        runningProcesses.forEach(Process::destroy);
        runningProcesses.forEach(process -> process.onExit().join());
    }
}
