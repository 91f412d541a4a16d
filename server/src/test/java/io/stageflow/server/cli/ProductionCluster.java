package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.tls.Certificates;
import io.stageflow.server.tls.NodeCredentials;
import jakarta.mail.Session;
import jakarta.mail.internet.MimeMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.angus.mail.smtp.SMTPTransport;

/**
 * Node processes configured as in production: mutual TLS, HTTPS with a token, three founders and seeds for the rest.
 */
final class ProductionCluster implements AutoCloseable {
    static final String SYNTHETIC_USERS = """
            directory.type = synthetic
            directory.domain = example.test
            directory.mailbox_count = 100
            directory.password = secret
            """;

    private static final int FOUNDER_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final Path directory;
    private final String sharedSettings;
    private final Class<?> mainClass;
    private final Map<String, Integer> ports = new HashMap<>();
    private final Map<Integer, Process> processes = new TreeMap<>();

    ProductionCluster(Path directory) throws IOException {
        this(directory, SYNTHETIC_USERS);
    }

    /** {@code sharedSettings} includes those of the user directory. */
    ProductionCluster(Path directory, String sharedSettings) throws IOException {
        this(directory, sharedSettings, StageflowCommand.class);
    }

    ProductionCluster(Path directory, String sharedSettings, Class<?> mainClass) throws IOException {
        this.mainClass = mainClass;
        this.directory = directory;
        this.sharedSettings = sharedSettings;
        Files.createFile(directory.resolve("signatures.ndb"));
        Certificates.createLoopbackCertificate(directory.resolve("public.pem"), directory.resolve("public.key"));
        issueCredentials();
        for (int nodeId = 0; nodeId < FOUNDER_COUNT; nodeId++) {
            startNode(nodeId);
        }
        try {
            runCommand("cluster create --timeout-seconds " + TIMEOUT.toSeconds())
                    .assertResult(0, "with 3 nodes");
        } catch (AssertionError failure) {
            close();
            throw failure;
        }
    }

    void issueCredentials() {
        CommandResult.runCommand("certificates", "--dir", directory.resolve("authority"), "127.0.0.1")
                .assertResult(0, "Wrote");
    }

    void startNode(int nodeId) throws IOException {
        StringBuilder configuration = new StringBuilder("""
                node_id = %d
                data_directory = data-%<d
                cluster_id = test
                hostname = mx.example.test
                security.credentials_directory = authority/127.0.0.1
                tls.certificate_file = public.pem
                tls.key_file = public.key
                score.signature_files = signatures.ndb
                http.listen = 0.0.0.0:%d
                """.formatted(nodeId, getPort(nodeId, "http")));
        configuration.append(sharedSettings);
        for (String listener : List.of("smtp", "imap", "managesieve", "transport", "agent_check")) {
            configuration.append("%s.listen = 127.0.0.1:%d\n".formatted(listener, getPort(nodeId, listener)));
        }
        for (int memberId : nodeId < FOUNDER_COUNT ? List.of(0, 1, 2) : List.of(nodeId)) {
            configuration.append(
                    "nodes.%d = 127.0.0.1:%d rack-%d\n".formatted(memberId, getPort(memberId, "transport"), memberId));
        }
        if (nodeId >= FOUNDER_COUNT) {
            configuration.append("seeds = ").append(getUrl(0));
        }
        processes.put(nodeId, launchProcess(Files.writeString(directory.resolve(nodeId + ".conf"), configuration)));
    }

    /** Runs a process with the identity and the settings of a node on other ports, and returns its exit code. */
    int runClone(int nodeId) throws IOException, InterruptedException {
        Path dataDirectory = Files.createTempDirectory(directory, "clone");
        Files.copy(directory.resolve("data-" + nodeId + "/identity"), dataDirectory.resolve("identity"));
        String configuration = Files.readString(directory.resolve(nodeId + ".conf"))
                .replace("data-" + nodeId, dataDirectory.toString())
                .replaceAll("(listen = .*):[0-9]+", "$1:0");
        Process clone = launchProcess(Files.writeString(directory.resolve("clone.conf"), configuration));
        try {
            assertThat(clone.waitFor(TIMEOUT)).as("the clone exits").isTrue();
            return clone.exitValue();
        } finally {
            clone.destroyForcibly();
        }
    }

    private Process launchProcess(Path file) throws IOException {
        return NodeLauncher.startProcess(mainClass, file);
    }

    void stopNode(int nodeId) {
        processes.get(nodeId).destroy();
        awaitExitCode(nodeId);
    }

    void killNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> processes.get(nodeId).destroyForcibly());
        nodeIds.forEach(this::awaitExitCode);
    }

    int awaitExitCode(int nodeId) {
        return processes
                .get(nodeId)
                .onExit()
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join()
                .exitValue();
    }

    int getPort(int nodeId, String listener) {
        return ports.computeIfAbsent(listener + nodeId, _ -> Ports.findFreePort());
    }

    URI getUrl(int nodeId) {
        return URI.create("https://127.0.0.1:" + getPort(nodeId, "http"));
    }

    /** Runs a command against node 0. */
    CommandResult runCommand(String arguments) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of(arguments.split(" ")), Stream.of("--config=" + directory.resolve("0.conf")))
                        .toArray());
    }

    void waitUntil(String arguments, Predicate<CommandResult> condition) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        for (CommandResult result = runCommand(arguments); !condition.test(result); result = runCommand(arguments)) {
            assertThat(Instant.now())
                    .as("%s: %s%n%s", arguments, result, Files.readString(directory.resolve("nodes.log")))
                    .isBefore(deadline);
            Thread.sleep(300);
        }
    }

    HttpResponse<String> fetchPath(String path, String token) throws IOException, InterruptedException {
        return sendRequest("GET", path, token);
    }

    HttpResponse<String> postPath(String path, String token) throws IOException, InterruptedException {
        return sendRequest("POST", path, token);
    }

    private HttpResponse<String> sendRequest(String method, String path, String token)
            throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newBuilder()
                .sslContext(NodeCredentials.createClientContext(directory.resolve("authority")))
                .build()) {
            return client.send(
                    HttpRequest.newBuilder(getUrl(0).resolve(path))
                            .method(method, HttpRequest.BodyPublishers.noBody())
                            .header("Authorization", "Bearer " + token)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    List<String> runImap(String user, String... commands) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), getPort(1, "imap"))) {
            return ImapScript.runCommands(
                    socket.getInputStream(),
                    socket.getOutputStream(),
                    Stream.concat(Stream.of("LOGIN " + user + "@example.test secret"), Stream.of(commands))
                            .toList());
        }
    }

    /** Returns the lines that follow the login, other than OK. */
    List<String> runManageSieve(String user, String... commands) throws IOException {
        String credentials =
                Base64.getEncoder().encodeToString(("\0" + user + "@example.test\0secret").getBytes(UTF_8));
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), getPort(1, "managesieve"))) {
            socket.getOutputStream()
                    .write("AUTHENTICATE \"PLAIN\" \"%s\"\r\n%s\r\nLOGOUT\r\n"
                            .formatted(credentials, String.join("\r\n", commands))
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .dropWhile(line -> line.startsWith("\""))
                    .filter(line -> !line.startsWith("OK "))
                    .toList();
        }
    }

    /** Returns the queue id. */
    String sendMessage(int nodeId, String user, String text) throws Exception {
        Session session = Session.getInstance(new Properties());
        MimeMessage message = new MimeMessage(
                session,
                new ByteArrayInputStream(
                        "From: a@example.org\r\nTo: %s@example.test\r\nMessage-ID: <%<s@example.org>\r\n\r\n%s\r\n"
                                .formatted(user, text)
                                .getBytes(UTF_8)));
        try (SMTPTransport transport = (SMTPTransport) session.getTransport("smtp")) {
            transport.connect("127.0.0.1", getPort(nodeId, "smtp"), null, null);
            transport.sendMessage(message, message.getAllRecipients());
            return transport.getLastServerResponse().strip().replaceAll(".* ", "");
        }
    }

    @Override
    public void close() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }
}
