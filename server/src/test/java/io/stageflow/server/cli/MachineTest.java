package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.Launcher;
import io.stageflow.server.config.MachineSettings;
import io.stageflow.server.node.ProcessInfo;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Three supervised machines on loopback addresses. The first has the nodes 0 and 1. */
class MachineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<List<Integer>> NODE_IDS_BY_MACHINE = List.of(List.of(0, 1), List.of(2), List.of(3));
    private static final List<Process> supervisors = new ArrayList<>();

    @TempDir
    private static Path directory;

    @BeforeAll
    static void startMachines() throws IOException {
        Path launcher = Files.writeString(
                directory.resolve("stageflow"),
                "#!/bin/sh\nexec %s/bin/java -cp '%s' %s -D%s=\"$0\" $%s %s \"$@\"\n"
                        .formatted(
                                System.getProperty("java.home"),
                                System.getProperty("java.class.path"),
                                String.join(" ", NodeLauncher.JAVA_OPTIONS),
                                Launcher.PATH_PROPERTY,
                                Launcher.JAVA_OPTIONS_VARIABLE,
                                StageflowCommand.class.getName()));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        for (int index = 0; index < NODE_IDS_BY_MACHINE.size(); index++) {
            supervisors.add(new ProcessBuilder(launcher.toString(), "machine", "--config=" + writeConfiguration(index))
                    .redirectErrorStream(true)
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                    .start());
        }
        runCommand("cluster create --timeout-seconds " + TIMEOUT.toSeconds()).assertResult(0, "with 4 nodes");
    }

    @BeforeEach
    void awaitHealthyCluster() throws Exception {
        waitUntil(() -> runCommand("cluster status").exitCode() == 0
                && runCommand("node check-stop --keep-disk --machine 127.0.37.1")
                                .exitCode()
                        == 0);
    }

    @AfterAll
    static void stopMachines() {
        List<ProcessHandle> nodes =
                supervisors.stream().flatMap(Process::children).toList();
        supervisors.forEach(Process::destroy);
        supervisors.forEach(supervisor -> supervisor.onExit().join());
        assertThat(nodes).noneMatch(ProcessHandle::isAlive);
    }

    @Test
    void restartsOnlyTheDeadNodeAndOnlyWithItsDisk() throws Exception {
        ProcessHandle sibling = findProcess(0);
        Path disk = directory.resolve("disk1");
        Path unmountedDisk = Files.move(disk, directory.resolve("unmounted"));
        findProcess(1).destroyForcibly();
        try {
            waitUntil(() -> Files.readString(getLogFile()).contains("nodeId=1 waits for the file"));
            assertThat(disk).doesNotExist();
            runCommand("cluster status --zone zone-b").assertResult(0, "127.0.37.2");
            runCommand("cluster status --machine 127.0.37.1").assertResult(1, "no answer");
            runCommand("node check-stop --keep-disk --zone zone-b").assertResult(1, "nodeId=1", "does not answer");
            runCommand("cluster restart").assertResult(1, "no node was restarted: nodeId=1: no answer");
            runCommand("cluster restart --zone zone-b --timeout-seconds 1")
                    .assertResult(1, "stopped with restartedNodeIds=[]", "nodeIds=[2] can stop", "does not answer");
        } finally {
            Files.move(unmountedDisk, disk);
        }
        awaitHealthyCluster();
        assertThat(findProcess(0)).isEqualTo(sibling);
        assertThat(readAllowedCpus(findProcess(1))).isNotEqualTo(readAllowedCpus(sibling));
    }

    @Test
    void restartsAMachineThroughItsOwnNodes() throws IOException {
        runCommand("cluster restart --upgrade --machine 127.0.37.1").assertResult(0, "Restarted 0 nodes");
        ProcessHandle process = findProcess(0);
        runCommand("cluster restart --machine 127.0.37.1").assertResult(0, "nodeIds=[1] are in service", "Restarted 2");

        assertThat(findProcess(0)).isEqualTo(process);
        assertThat(Files.readAllLines(getLogFile()))
                .filteredOn(line -> line.contains("node=0 NodeProcess Started"))
                .hasSize(2);
    }

    /** Two commands can both pass their own check before either node stops. */
    @Test
    void refusesToRestartThePartnerOfARestartingNode() throws Exception {
        try (AdminClient client = createAdminClient()) {
            String firstStartId = fetchStartId(client, 2);
            String secondStartId = fetchStartId(client, 3);

            assertThat(requestRestart(client, 2, firstStartId)).hasToString("[]");
            assertThat(requestRestart(client, 3, secondStartId).toString()).contains("nodeId=2", "stopping");
            assertThat(requestRestart(client, 2, firstStartId)).hasToString("[]");
            awaitHealthyCluster();
            assertThat(fetchStartId(client, 2)).isNotEqualTo(firstStartId);
            assertThat(fetchStartId(client, 3)).isEqualTo(secondStartId);
        }
    }

    @Test
    void failsHealthChecksButServesClientsBeforeItStops() throws Exception {
        ProcessHandle process = findProcess(1);
        process.destroy();
        waitUntil(() -> readLine(19041).equals("0%"));
        assertThat(fetchStatusCode("GET", "http://127.0.37.1:19031/ready")).isEqualTo(503);
        assertThat(readLine(19011)).startsWith("220 ");
        process.onExit().join();
    }

    @Test
    void refusesToDrainOneOfThreeZonesOrAnUnknownOne() {
        runCommand("node drain --zone zone-a").assertResult(1, "would leave only failureDomains=[zone-b, zone-c]");
        runCommand("node drain --zone zone-d").assertResult(1, "the cluster has [zone-a, zone-b, zone-c]");
        assertThat(runCommand("node drain").exitCode()).isEqualTo(2);
        assertThat(runCommand("cluster status").output()).doesNotContain("being replaced");
    }

    @Test
    void reloadsEveryNodeOfAMachine() {
        runCommand("node reload --this-node").assertResult(0, "node 0: reloaded", "node 1: reloaded");
    }

    @Test
    void restartRoutesNeedTheToken() throws Exception {
        assertThat(fetchStatusCode("GET", "http://127.0.37.1:19030/nodes/process?id=0"))
                .isEqualTo(401);
        assertThat(fetchStatusCode("POST", "http://127.0.37.1:19030/nodes/restart?id=0&start_id=any"))
                .isEqualTo(401);
    }

    private static AdminClient createAdminClient() throws IOException {
        return CommandLine.populateCommand(new AdminOptions(), "--config=" + directory.resolve("0.conf"))
                .createClient();
    }

    private static String fetchStartId(AdminClient client, int nodeId) throws InterruptedException {
        return client.sendRequest("GET", "/nodes/process", Map.of("id", nodeId), ProcessInfo.class)
                .startId();
    }

    private static Object requestRestart(AdminClient client, int nodeId, String startId) throws InterruptedException {
        return client.sendRequest("POST", "/nodes/restart", Map.of("id", nodeId, "start_id", startId), Object.class);
    }

    private static int fetchStatusCode(String method, String url) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static String readLine(int port) throws IOException {
        try (Socket socket = new Socket("127.0.37.1", port)) {
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
        }
    }

    private static Path writeConfiguration(int machineIndex) throws IOException {
        StringBuilder text =
                new StringBuilder(ProductionCluster.SYNTHETIC_USERS).append("""
                cluster_id = test
                hostname = mx.example.test
                agent_check.listen = 127.0.37.%1$d:19040
                security.admin_token_file = admin.token
                nodes.0 = 127.0.37.1:19000 zone-a
                nodes.1 = 127.0.37.1:19001 zone-a
                nodes.2 = 127.0.37.2:19000 zone-b
                nodes.3 = 127.0.37.3:19000 zone-c
                transport.listen = 127.0.37.%d:19000
                smtp.listen = 127.0.37.%<d:19010
                imap.listen = 127.0.37.%<d:19020
                http.listen = 127.0.37.%<d:19030
                """.formatted(machineIndex + 1));
        for (int nodeId : NODE_IDS_BY_MACHINE.get(machineIndex)) {
            text.append("node.%d.data_directory = disk%<d\n".formatted(nodeId));
            Files.createFile(Files.createDirectory(directory.resolve("disk" + nodeId))
                    .resolve(MachineSettings.DISK_MARKER_NAME));
        }
        return Files.writeString(directory.resolve(machineIndex + ".conf"), text);
    }

    private static ProcessHandle findProcess(int nodeId) throws IOException {
        for (ProcessHandle process : supervisors.getFirst().children().toList()) {
            // ProcessHandle.info() truncates a long command line.
            if (Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).contains("--machine-node=" + nodeId)) {
                return process;
            }
        }
        throw new AssertionError("nodeId=" + nodeId + " has no process");
    }

    private static List<String> readAllowedCpus(ProcessHandle process) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list"))
                .toList();
    }

    private static Path getLogFile() {
        return directory.resolve("machines.log");
    }

    private static CommandResult runCommand(String arguments) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of(arguments.split(" ")), Stream.of("--config=" + directory.resolve("0.conf")))
                        .toArray());
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        for (Instant deadline = Instant.now().plus(TIMEOUT); !condition.call(); Thread.sleep(300)) {
            assertThat(Instant.now()).as(Files.readString(getLogFile())).isBefore(deadline);
        }
    }
}
