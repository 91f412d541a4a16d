package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.config.Json;
import jakarta.mail.Flags;
import jakarta.mail.Folder;
import jakarta.mail.Message;
import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.Store;
import jakarta.mail.Transport;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import jakarta.mail.search.BodyTerm;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
import org.eclipse.angus.mail.imap.IMAPFolder;
import org.eclipse.angus.mail.imap.IMAPMessage;
import org.eclipse.angus.mail.imap.protocol.BASE64MailboxEncoder;

/**
 * The nodes of an archive that {@code tools/upgrade-fixture/create_fixture.py} has recorded, with their unchanged
 * configuration files and data directories.
 */
final class ReleaseCluster implements AutoCloseable {
    static final List<Integer> NODE_IDS = List.of(0, 2, 3);
    static final String LOAD_USER = "load@example.test";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    record Expected(
            Map<String, Integer> ports,
            List<String> searchWords,
            Map<String, MailboxContent> mailboxes,
            List<String> acknowledgedSubjects) {}

    record MailboxContent(List<String> subscriptions, Map<String, FolderContent> folders) {}

    record FolderContent(long uidValidity, long uidNext, List<MessageSummary> messages) {}

    record MessageSummary(long uid, List<String> flags, long receivedEpochSeconds, String sha256, List<String> words) {}

    final Expected expected;

    private final Path directory;
    private final String hostsOption;
    private final Map<Integer, Process> processes = new TreeMap<>();
    private final Session session = Session.getInstance(new Properties());
    /** The stored cluster map fixes the ports, so concurrent runs need addresses of their own. */
    private final int subnet = new SplittableRandom().nextInt(256, 65_536);

    private Class<?> mainClass = InPlaceUpgradeMain.class;

    ReleaseCluster(Path directory, String release) throws IOException {
        this.directory = directory;
        extractArchive("/upgrade/" + release + ".zip");
        expected = Json.MAPPER.readValue(Files.readAllBytes(directory.resolve("expected.json")), Expected.class);
        hostsOption = "-Djdk.net.hosts.file="
                + Files.write(
                        directory.resolve("hosts"),
                        Stream.of(0, 1, 2, 3)
                                .map(nodeId -> "%s node%d.test".formatted(getAddress(nodeId), nodeId))
                                .toList());
    }

    static void assertExtends(MailboxContent actual, MailboxContent earlier) {
        assertThat(actual.folders()).containsOnlyKeys(earlier.folders().keySet());
        earlier.folders().forEach((name, earlierFolder) -> {
            FolderContent folder = Objects.requireNonNull(actual.folders().get(name));
            assertThat(folder.uidValidity()).as(name).isEqualTo(earlierFolder.uidValidity());
            assertThat(folder.messages())
                    .as(name)
                    .filteredOn(message -> message.uid() < earlierFolder.uidNext())
                    .containsExactlyElementsOf(earlierFolder.messages());
        });
    }

    private void extractArchive(String resource) throws IOException {
        try (ZipInputStream archive = new ZipInputStream(ReleaseUpgradeTest.class.getResourceAsStream(resource))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path path = directory.resolve(entry.getName());
                Files.createDirectories(entry.isDirectory() ? path : path.getParent());
                if (!entry.isDirectory()) {
                    Files.copy(archive, path);
                    Files.setLastModifiedTime(
                            path, FileTime.from(entry.getTimeLocal().toInstant(ZoneOffset.UTC)));
                }
            }
        }
    }

    /** Starts the nodes on this build, which sees the real creation times of the extracted files. */
    void startNodesOnCopies() throws Exception {
        mainClass = StageflowCommand.class;
        startNodes();
    }

    /** Starts the nodes on this build, as in an upgrade in place. */
    void startNodes() throws Exception {
        for (int nodeId : NODE_IDS) {
            restartNode(nodeId);
        }
        waitForCommand("cluster", "status");
    }

    /** Starts the nodes on the release whose {@code bin/stageflow} is {@code executable}. */
    void startNodes(String executable) throws Exception {
        for (int nodeId : NODE_IDS) {
            startNode(nodeId, executable);
        }
        waitForCommand("cluster", "status");
    }

    void startNode(int nodeId, String executable) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        executable,
                        "node",
                        "--config",
                        directory.resolve(nodeId + ".conf").toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("nodes.log").toFile()));
        builder.environment()
                .put("STAGEFLOW_JAVA_OPTIONS", String.join(" ", NodeLauncher.JAVA_OPTIONS) + " " + hostsOption);
        processes.put(nodeId, builder.start());
    }

    /** Starts a new cluster with the recorded user file and empty data directories. */
    void createEmptyCluster() throws Exception {
        for (int nodeId : NODE_IDS) {
            PathUtils.deleteDirectory(directory.resolve("data-" + nodeId));
            Path file = directory.resolve(nodeId + ".conf");
            List<String> lines = new ArrayList<>(Files.readAllLines(file));
            lines.removeIf(line -> line.startsWith("nodes.") || line.startsWith("seeds"));
            NODE_IDS.forEach(memberId -> lines.add("nodes.%d = node%d.test:%d"
                    .formatted(memberId, memberId, expected.ports().get("transport"))));
            Files.write(file, lines);
            restartNode(nodeId);
        }
        waitForCommand("cluster", "create");
        waitForCommand("cluster", "status");
    }

    /** Stops the node if it runs, and starts it on this build. */
    void restartNode(int nodeId) throws IOException {
        stopNode(nodeId);
        processes.put(nodeId, NodeLauncher.startProcess(mainClass, directory.resolve(nodeId + ".conf"), hostsOption));
    }

    void stopNode(int nodeId) {
        Process previousProcess = processes.remove(nodeId);
        if (previousProcess != null) {
            previousProcess.destroy();
            previousProcess.onExit().join();
        }
    }

    int awaitExitCode(int nodeId) throws Exception {
        return Objects.requireNonNull(processes.get(nodeId))
                .onExit()
                .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .exitValue();
    }

    CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), listTargetOptions().stream())
                .toArray());
    }

    /** A node of an earlier release creates no token. */
    private List<Object> listTargetOptions() {
        Path tokenFile = directory.resolve("data-0/admin.token");
        return Files.exists(tokenFile)
                ? List.of("--url", getAdminUrl(0), "--token-file", tokenFile)
                : List.of("--url", getAdminUrl(0));
    }

    void waitForCommand(Object... arguments) throws Exception {
        waitUntil(() -> runCommand(arguments).exitCode() == 0);
    }

    double readMetric(int nodeId, String name) throws IOException {
        return IOUtils.toString(URI.create(getAdminUrl(nodeId) + "/metrics"), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.matches("\\w*" + name + "(_total)?[ {].*"))
                .map(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .reduce(Double::sum)
                .orElseThrow();
    }

    /** Requires the recorded mailboxes, and each message that the release acknowledged before it was killed. */
    void assertRecordedMail() throws Exception {
        for (var mailbox : expected.mailboxes().entrySet()) {
            MailboxContent actual = readMailbox(mailbox.getKey());
            if (mailbox.getKey().equals(LOAD_USER)) {
                assertExtends(actual, mailbox.getValue());
            } else {
                assertThat(actual).usingRecursiveComparison().isEqualTo(mailbox.getValue());
            }
        }
        List<String> acknowledgedBodies = expected.acknowledgedSubjects().stream()
                .map(subject -> "Body of " + subject)
                .toList();
        waitUntil(() -> readBodies(LOAD_USER).containsAll(acknowledgedBodies));
        assertThat(readBodies(LOAD_USER)).doesNotHaveDuplicates();
    }

    private String getAdminUrl(int nodeId) {
        return "http://%s:%d".formatted(getAddress(nodeId), expected.ports().get("http"));
    }

    @Override
    public void close() {
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    }

    MailboxContent readMailbox(String user) throws Exception {
        try (Store store = openStore(3, user)) {
            Map<String, FolderContent> folders = new TreeMap<>();
            for (Folder folder : store.getDefaultFolder().list("*")) {
                if ((folder.getType() & Folder.HOLDS_MESSAGES) != 0) {
                    folders.put(
                            BASE64MailboxEncoder.encode(folder.getFullName()),
                            readFolder((IMAPFolder) folder, expected.searchWords()));
                }
            }
            return new MailboxContent(
                    Stream.of(store.getDefaultFolder().listSubscribed("*"))
                            .map(Folder::getFullName)
                            .sorted()
                            .toList(),
                    folders);
        }
    }

    private static FolderContent readFolder(IMAPFolder folder, List<String> searchWords) throws Exception {
        folder.open(Folder.READ_ONLY);
        try (folder) {
            Map<String, List<Message>> matches = new TreeMap<>();
            for (String word : searchWords) {
                matches.put(word, List.of(folder.search(new BodyTerm(word))));
            }
            List<MessageSummary> messages = new ArrayList<>();
            for (Message message : folder.getMessages()) {
                Flags flags = message.getFlags();
                flags.remove(Flags.Flag.RECENT);
                byte[] content = ((IMAPMessage) message).getMimeStream().readAllBytes();
                messages.add(new MessageSummary(
                        folder.getUID(message),
                        Stream.of(flags.toString().split(" ", -1))
                                .filter(flag -> !flag.isEmpty())
                                .sorted()
                                .toList(),
                        message.getReceivedDate().toInstant().getEpochSecond(),
                        HexFormat.of()
                                .formatHex(MessageDigest.getInstance("SHA-256").digest(content)),
                        searchWords.stream()
                                .filter(word ->
                                        matches.getOrDefault(word, List.of()).contains(message))
                                .toList()));
            }
            return new FolderContent(folder.getUIDValidity(), folder.getUIDNext(), messages);
        }
    }

    /** Returns the bodies in the two folders that receive deliveries. */
    List<String> readBodies(String user) throws Exception {
        List<String> bodies = new ArrayList<>();
        try (Store store = openStore(3, user)) {
            for (String name : List.of("INBOX", "Junk")) {
                Folder folder = store.getFolder(name);
                folder.open(Folder.READ_ONLY);
                for (Message message : folder.getMessages()) {
                    bodies.add(message.getContent().toString().strip());
                }
            }
        }
        return bodies;
    }

    Store openStore(int nodeId, String user) throws MessagingException {
        session.getProperties().setProperty("mail.imap.partialfetch", "false");
        Store store = session.getStore("imap");
        store.connect(
                getAddress(nodeId), Objects.requireNonNull(expected.ports().get("imap")), user, "secret");
        return store;
    }

    void sendMessage(int nodeId, String recipient, String text) throws MessagingException {
        MimeMessage message = new MimeMessage(session);
        message.setFrom("sender@example.org");
        message.setText(text);
        try (Transport transport = session.getTransport("smtp")) {
            transport.connect(
                    getAddress(nodeId), Objects.requireNonNull(expected.ports().get("smtp")), null, null);
            transport.sendMessage(message, InternetAddress.parse(recipient));
        }
    }

    void waitUntil(Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!condition.call()) {
            assertThat(processes.values()).as("%s", readLog()).allMatch(Process::isAlive);
            assertThat(Instant.now()).as("%s", readLog()).isBefore(deadline);
            Thread.sleep(200);
        }
    }

    String readLog() throws IOException {
        return Files.readString(directory.resolve("nodes.log"));
    }

    private String getAddress(int nodeId) {
        return "127.%d.%d.%d".formatted(subnet >> 8, subnet & 0xFF, nodeId + 1);
    }
}
