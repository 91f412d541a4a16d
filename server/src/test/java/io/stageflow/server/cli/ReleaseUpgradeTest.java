package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.config.Json;
import io.stageflow.testsupport.ExpectedFailure;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.eclipse.angus.mail.imap.IMAPFolder;
import org.eclipse.angus.mail.imap.IMAPMessage;
import org.eclipse.angus.mail.imap.protocol.BASE64MailboxEncoder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts this build on the unchanged configuration files and data directories of a release, which
 * {@code tools/upgrade-fixture/create_fixture.py} has recorded.
 */
class ReleaseUpgradeTest {
    private static final List<Integer> NODE_IDS = List.of(0, 2, 3);
    private static final String LOAD_USER = "load@example.test";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    record Expected(
            Map<String, Integer> ports,
            List<String> searchWords,
            Map<String, MailboxContent> mailboxes,
            List<String> acknowledgedSubjects) {}

    record MailboxContent(List<String> subscriptions, Map<String, FolderContent> folders) {}

    record FolderContent(long uidValidity, long uidNext, List<MessageSummary> messages) {}

    record MessageSummary(long uid, List<String> flags, long receivedEpochSeconds, String sha256, List<String> words) {}

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private final Session session = Session.getInstance(new Properties());
    /** The stored cluster map fixes the ports, so concurrent runs need addresses of their own. */
    private final int subnet = new SplittableRandom().nextInt(256, 65_536);

    @AfterEach
    void killNodes() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        processes.clear();
    }

    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void keepsAllMailOfAReleaseThatWasKilledUnderLoad(String release) throws Exception {
        extractArchive("/upgrade/" + release + ".zip");
        Expected expected =
                Json.MAPPER.readValue(Files.readAllBytes(directory.resolve("expected.json")), Expected.class);
        startNodes(expected);

        for (var mailbox : expected.mailboxes().entrySet()) {
            MailboxContent actual = readMailbox(expected, mailbox.getKey());
            if (mailbox.getKey().equals(LOAD_USER)) {
                assertExtends(actual, mailbox.getValue());
            } else {
                assertThat(actual).usingRecursiveComparison().isEqualTo(mailbox.getValue());
            }
        }
        List<String> acknowledgedBodies = expected.acknowledgedSubjects().stream()
                .map(subject -> "Body of " + subject)
                .toList();
        waitUntil(() -> readBodies(expected, LOAD_USER).containsAll(acknowledgedBodies));
        assertThat(readBodies(expected, LOAD_USER)).doesNotHaveDuplicates();

        for (var mailbox : expected.mailboxes().entrySet()) {
            sendMessage(expected, mailbox.getKey(), "After the upgrade");
            waitUntil(() -> readBodies(expected, mailbox.getKey()).contains("After the upgrade"));
            assertExtends(readMailbox(expected, mailbox.getKey()), mailbox.getValue());
        }
        assertThat(readLog()).doesNotContain("differs from that on nodeId", "threw an exception");
    }

    /** The extracted data directories are copies, so their originals may have assigned the next UIDs. */
    @Test
    @ExpectedFailure(issue = "TO11", message = "UIDs skipped after a start on copies")
    void skipsUidsOnCopiesFromBeforeTheUpgrade() throws Exception {
        extractArchive("/upgrade/0.1.0.zip");
        Expected expected =
                Json.MAPPER.readValue(Files.readAllBytes(directory.resolve("expected.json")), Expected.class);
        startNodes(expected);
        String user = expected.mailboxes().keySet().stream()
                .filter(address -> !address.equals(LOAD_USER))
                .findFirst()
                .orElseThrow();
        sendMessage(expected, user, "After the restore");
        waitUntil(() -> readBodies(expected, user).contains("After the restore"));

        Map<String, FolderContent> folders = readMailbox(expected, user).folders();
        expected.mailboxes().get(user).folders().forEach((name, copiedFolder) -> {
            FolderContent folder = folders.get(name);
            if (folder.uidValidity() == copiedFolder.uidValidity() && folder.uidNext() > copiedFolder.uidNext()) {
                assertThat(folder.messages().getLast().uid() - copiedFolder.uidNext())
                        .as("UIDs skipped after a start on copies")
                        .isGreaterThanOrEqualTo(1 << 20);
            }
        });
    }

    private static void assertExtends(MailboxContent actual, MailboxContent earlier) {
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
                }
            }
        }
    }

    private void startNodes(Expected expected) throws Exception {
        Path hosts = Files.write(
                directory.resolve("hosts"),
                Stream.of(0, 1, 2, 3)
                        .map(nodeId -> "%s node%d.test".formatted(getAddress(nodeId), nodeId))
                        .toList());
        for (int nodeId : NODE_IDS) {
            processes.add(
                    NodeLauncher.startProcess(directory.resolve(nodeId + ".conf"), "-Djdk.net.hosts.file=" + hosts));
        }
        String url = "http://%s:%d".formatted(getAddress(0), expected.ports().get("http"));
        waitUntil(() ->
                CommandResult.runCommand("cluster", "status", "--url", url).exitCode() == 0);
    }

    private MailboxContent readMailbox(Expected expected, String user) throws Exception {
        try (Store store = openStore(expected, user)) {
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
    private List<String> readBodies(Expected expected, String user) throws Exception {
        List<String> bodies = new ArrayList<>();
        try (Store store = openStore(expected, user)) {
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

    private Store openStore(Expected expected, String user) throws MessagingException {
        session.getProperties().setProperty("mail.imap.partialfetch", "false");
        Store store = session.getStore("imap");
        store.connect(getAddress(3), Objects.requireNonNull(expected.ports().get("imap")), user, "secret");
        return store;
    }

    private void sendMessage(Expected expected, String recipient, String text) throws MessagingException {
        MimeMessage message = new MimeMessage(session);
        message.setFrom("sender@example.org");
        message.setText(text);
        try (Transport transport = session.getTransport("smtp")) {
            transport.connect(
                    getAddress(2), Objects.requireNonNull(expected.ports().get("smtp")), null, null);
            transport.sendMessage(message, InternetAddress.parse(recipient));
        }
    }

    private void waitUntil(Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (!condition.call()) {
            assertThat(processes).as("%s", readLog()).allMatch(Process::isAlive);
            assertThat(Instant.now()).as("%s", readLog()).isBefore(deadline);
            Thread.sleep(200);
        }
    }

    private String readLog() throws IOException {
        return Files.readString(directory.resolve("nodes.log"));
    }

    private String getAddress(int nodeId) {
        return "127.%d.%d.%d".formatted(subnet >> 8, subnet & 0xFF, nodeId + 1);
    }
}
