package io.stageflow.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Runs one machine's nodes of a cluster on several machines. Only their transport listens beyond loopback, so that this
 * machine's generator can use many source addresses.
 */
final class HostLauncher implements NodeLauncher {
    static final String DOMAIN = "carabao.test";
    private static final int MAILBOX_COUNT = 40_000_000;

    private enum Service {
        TRANSPORT,
        SMTP,
        IMAP,
        HTTP
    }

    private final ClusterOptions options;
    private final List<String> settings;
    private final Path directory;
    private final int hostIndex;
    private final String password = UUID.randomUUID().toString();
    private final Map<Integer, Process> processes = new ConcurrentSkipListMap<>();

    HostLauncher(ClusterOptions options, List<String> settings, Path directory, int hostIndex) throws IOException {
        this.options = options;
        this.settings = settings;
        this.directory = directory;
        this.hostIndex = hostIndex;
        List<String> command = new ArrayList<>(
                List.of("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
                        .split(" ", -1)));
        command.addAll(List.of("-keyout", directory + "/key.pem", "-out", directory + "/certificate.pem"));
        Commands.runCommand(command);
    }

    @Override
    public void startNodes() throws IOException, InterruptedException {
        for (int nodeId = hostIndex; nodeId < options.getNodeCount(); nodeId += options.hosts.size()) {
            restartNode(nodeId);
        }
        ClusterMonitor monitor = ClusterMonitor.open(directory.resolve("cluster.json"));
        while (monitor.takeSample().statuses().size() < processes.size()) {
            waitForNodes();
        }
        if (hostIndex == 0) {
            Commands.runCommand(List.of(
                    options.getExecutable(), "cluster", "create", "--config=" + directory.resolve("node-0.conf")));
        }
        while (monitor.takeSample().countReadyNodes() < processes.size()) {
            waitForNodes();
        }
    }

    private void waitForNodes() throws IOException, InterruptedException {
        if (!processes.values().stream().allMatch(Process::isAlive)) {
            throw new IOException("A node exited during its start");
        }
        Thread.sleep(500);
    }

    @Override
    public void restartNode(int nodeId) throws IOException {
        Path configuration = Files.write(directory.resolve("node-" + nodeId + ".conf"), createConfiguration(nodeId));
        ProcessBuilder builder = new ProcessBuilder(
                        options.getExecutable(), "node", "--config", configuration.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("node-" + nodeId + ".log").toFile()));
        String javaOptions = "-Xms%dm -Xmx%dm -XX:ActiveProcessorCount=%d "
                .formatted(options.heapMib, options.heapMib, (int) Math.ceil(options.coresPerNode));
        builder.environment()
                .merge("STAGEFLOW_JAVA_OPTIONS", javaOptions, (userOptions, _) -> javaOptions + userOptions);
        processes.put(nodeId, builder.start());
        List<ClusterFile.Node> nodes = new ArrayList<>();
        processes.forEach((id, process) -> nodes.add(new ClusterFile.Node(
                id,
                process.pid(),
                getLoopbackAddress(id, Service.SMTP),
                getLoopbackAddress(id, Service.IMAP),
                getLoopbackAddress(id, Service.HTTP),
                directory + "/node-" + id)));
        Files.move(
                Files.write(
                        directory.resolve("cluster.json.new"),
                        ClusterMonitor.JSON.writeValueAsBytes(new ClusterFile(DOMAIN, MAILBOX_COUNT, password, nodes))),
                directory.resolve("cluster.json"),
                StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void stopNodes() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }

    private List<String> createConfiguration(int nodeId) {
        List<String> lines = new ArrayList<>(List.of(
                "cluster_id=bench",
                "node_id=" + nodeId,
                "data_directory=node-" + nodeId,
                "hostname=mx" + nodeId + "." + DOMAIN,
                "security.allow_plaintext=true",
                "tls.certificate_file=certificate.pem",
                "tls.key_file=key.pem",
                "transport.listen=0.0.0.0:" + getPort(nodeId, Service.TRANSPORT),
                "smtp.listen=" + getLoopbackAddress(nodeId, Service.SMTP),
                "imap.listen=" + getLoopbackAddress(nodeId, Service.IMAP),
                "http.listen=" + getLoopbackAddress(nodeId, Service.HTTP)));
        for (int memberId = 0; memberId < options.getNodeCount(); memberId++) {
            lines.add("nodes." + memberId + "=" + options.hosts.get(memberId % options.hosts.size()) + ":"
                    + getPort(memberId, Service.TRANSPORT)
                    + (options.zoneCount == null ? "" : " zone-" + memberId % options.zoneCount));
        }
        if (options.userCount == null) {
            lines.addAll(List.of(
                    "directory.type=synthetic",
                    "directory.domain=" + DOMAIN,
                    "directory.mailbox_count=" + MAILBOX_COUNT,
                    "directory.password=" + password));
        }
        lines.addAll(settings);
        return lines;
    }

    private String getLoopbackAddress(int nodeId, Service service) {
        return "127.0.0.1:" + getPort(nodeId, service);
    }

    /** The base port itself belongs to the {@link GeneratorGroup}. */
    private int getPort(int nodeId, Service service) {
        List<Service> services = List.of(Service.values());
        return options.getHostBasePort()
                + 1
                + nodeId / options.hosts.size() * services.size()
                + services.indexOf(service);
    }
}
