package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.MailboxAssignments.Mailbox;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.FileVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.Crypt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mail belongs to an account (I15), although nodes see the versions of a user file at different times, or never. */
class UserFileAccountsTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";
    /** The index that release 0.1.0 wrote for the users ann@a.test and bob@a.test. */
    private static final String VERSION_1_INDEX =
            "U0ZVU0VSUwEdaQeE4IHcVgAAAAAAAABEAAAAAAAAAAIAAAAOCgphbm5AYS50ZXN0KAEAAA"
                    + "AOCgpib2JAYS50ZXN0KAIAAAAAAAAAAPpH/gAAAAAgAAAAAAAAAAAMsI8AAAAAMg==";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    void givesTheNextUserOfAnAddressAnotherMailboxOnEveryNode() throws IOException {
        Node current = new Node(formatUser(BOB, "first"));
        Node late = new Node(formatUser(BOB, "first"));
        Node stopped = new Node(formatUser(BOB, "first"));
        Node outdated = new Node(formatUser(BOB, "initial"));
        current.loadFile();
        current.loadFile(formatUser(BOB, "second"));
        String newMailbox = current.resolveMailbox(BOB);
        assertThat(newMailbox).isNotEqualTo(BOB);
        assertThat(late.logIn(BOB, "first")).isEqualTo(BOB);
        assertThat(outdated.logIn(BOB, "initial")).isEqualTo(BOB);

        late.loadFile();
        late.loadFile(formatUser(BOB, "third"));
        stopped.restartNode(formatUser(BOB, "third"));
        current.loadFile(formatUser(BOB, "third"));
        for (Node node : List.of(current, late, stopped, new Node(formatUser(BOB, "third")))) {
            assertThat(node.logIn(BOB, "third")).isEqualTo(newMailbox);
        }
    }

    @Test
    void separatesUsersWithoutAPassword() throws IOException {
        List<Node> nodes = List.of(new Node("user bob@a.test *"), new Node("user bob@a.test *"));
        nodes.getFirst().loadFile();
        nodes.getFirst().loadFile("user bob@a.test *");
        String newMailbox = nodes.getFirst().resolveMailbox(BOB);
        nodes.getLast().loadFile();
        nodes.getLast().loadFile("user bob@a.test *");
        for (Node node : nodes) {
            node.loadFile(formatUser(BOB, "second"));
            assertThat(node.logIn(BOB, "second")).isEqualTo(newMailbox).isNotEqualTo(BOB);
        }
    }

    @Test
    void separatesUsersWithTheSameInitialPasswordHash() throws IOException {
        Node node = new Node(formatUser(BOB, "initial"));
        node.loadFile(formatUser(BOB, "first"));
        node.loadFile();
        node.loadFile(formatUser(BOB, "initial"));
        assertThat(node.logIn(BOB, "initial")).isNotEqualTo(BOB);
    }

    @Test
    void keepsTheMailboxThroughPasswordChangesAndARestoredLine() throws IOException {
        Node node = new Node(formatUser(BOB, "first"));
        node.loadFile("user bob@a.test *");
        node.loadFile(formatUser(BOB, "second"));
        assertThat(node.logIn(BOB, "second")).isEqualTo(BOB);
        assertThat(cluster.accessedKeys).noneMatch(key -> key.contains(BOB));
        node.loadFile();
        node.loadFile(formatUser(BOB, "second"));
        node.loadFile(formatUser(BOB, "third"));
        assertThat(node.logIn(BOB, "third")).isEqualTo(BOB);
    }

    @Test
    void keepsTheMailboxOfARenamedUser() throws IOException {
        Node node = new Node(formatUser(BOB, "first"));
        node.loadFile(formatUser(CAROL, "first"), "alias bob@a.test carol@a.test");
        assertThat(node.resolveMailbox(BOB)).isEqualTo(BOB);
        Node newNode = new Node(formatUser(CAROL, "second"), formatUser(BOB, "third"));
        assertThat(newNode.logIn(CAROL, "second")).isEqualTo(BOB);
        // Until another node has that version, it may as well precede the rename.
        assertThatThrownBy(() -> newNode.logIn(BOB, "third")).hasCauseInstanceOf(UnavailableException.class);
        node.loadFile(formatUser(CAROL, "second"), formatUser(BOB, "third"));
        assertThat(newNode.logIn(BOB, "third")).isNotEqualTo(BOB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotMistakeASuccessorForARename(boolean hasAlias) throws IOException {
        Node node = new Node(formatUser(BOB, "first"));
        node.loadFile(
                formatUser(CAROL, hasAlias ? "second" : "first"), hasAlias ? "alias bob@a.test carol@a.test" : "");
        assertThat(node.resolveMailbox(CAROL)).isEqualTo(CAROL);
    }

    @Test
    void attachesAndDetachesMailboxes() throws IOException {
        Node node = new Node(formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        node.loadFile();
        MailboxAssignments assignments = cluster.createAssignments(node.directory);
        assertThat(assignments.listMailboxes(BOB)).containsExactly(new Mailbox(BOB, 1, false));
        node.loadFile(formatUser(BOB, "second"));
        assertThatThrownBy(() -> assignments.attachMailbox(BOB, "typo@a.test")).hasMessageContaining("does not exist");
        assignments.attachMailbox(BOB, BOB);
        assertThat(new Node(formatUser(BOB, "second")).logIn(BOB, "second")).isEqualTo(BOB);
        assignments.detachMailbox(BOB);
        assertThat(assignments.listMailboxes(BOB))
                .containsExactly(new Mailbox(BOB, 1, false), new Mailbox(node.logIn(BOB, "second"), 0, true));
    }

    @Test
    void delaysOnlyChangedUsersWhileTheRegistryIsUnavailable() throws IOException {
        Node node = new Node(formatUser(BOB, "first"));
        cluster.isUnavailable = true;
        node.loadFile(formatUser(CAROL, "first"), "alias bob@a.test carol@a.test");
        assertThat(node.directory.authenticate(BOB, "first").join()).isEmpty();
        node.loadFile(formatUser(CAROL, "second"));
        assertThat(node.directory.authenticate(CAROL, "first").join()).isEmpty();
        assertThat(node.resolveMailbox("ann@a.test")).isEqualTo("ann@a.test");
        var lookup = node.directory.resolveRecipient(CAROL);
        assertThat(lookup).isNotDone();
        cluster.isUnavailable = false;
        node.store.synchronizeRegistry();
        assertThat(lookup.join().getFirst().mailbox()).isEqualTo(BOB);
    }

    @Test
    void recordsMoreRemovalsThanOnePageHolds() throws IOException {
        String[] lines = IntStream.range(0, 5000)
                .mapToObj("user u%d@a.test *"::formatted)
                .toArray(String[]::new);
        Node node = new Node(lines);
        node.loadFile();
        Node newNode = new Node(lines);
        // Until another node has that version again, it may as well precede the removals.
        IntStream.range(0, 5000)
                .mapToObj("u%d@a.test"::formatted)
                .forEach(address -> assertThatThrownBy(() -> newNode.resolveMailbox(address))
                        .hasCauseInstanceOf(UnavailableException.class));
        node.loadFile(lines);
        assertThat(IntStream.range(0, 5000).mapToObj("u%d@a.test"::formatted))
                .noneMatch(address -> newNode.resolveMailbox(address).equals(address));
    }

    @Test
    void keepsOlderMailWithThePresentUsersOnly() throws IOException {
        List.of("ann@a.test", BOB, CAROL).forEach(cluster::deliverMessage);
        Node node = new Node();
        Files.move(
                Files.write(
                        testDirectory.resolve("version-1"), Base64.getDecoder().decode(VERSION_1_INDEX)),
                node.indexFile,
                StandardCopyOption.ATOMIC_MOVE);
        node.restartNode();
        node.restartNode(formatUser(BOB, "second"), formatUser(CAROL, "second"), "user dave@a.test *");
        assertThat(node.resolveMailbox("ann@a.test")).isEqualTo("ann@a.test");
        assertThat(node.resolveMailbox("dave@a.test")).isEqualTo("dave@a.test");
        assertThat(node.logIn(BOB, "second")).isNotEqualTo(BOB);
        assertThat(node.logIn(CAROL, "second")).isNotEqualTo(CAROL);
    }

    @Test
    void givesOlderMailToNoUserWhoIsAddedDuringTheUpgrade() throws IOException {
        cluster.deliverMessage(CAROL);
        TestNode node = new TestNode(cluster, testDirectory);
        node.wipeDisk();
        Files.write(node.indexFile, Base64.getDecoder().decode(VERSION_1_INDEX));
        node.restartNode(formatUser(CAROL, "first"));
        assertThatThrownBy(() -> node.logIn(CAROL, "first")).hasCauseInstanceOf(UnavailableException.class);
        cluster.createAssignments(node.directory).detachMailbox(CAROL);
        assertThat(node.logIn(CAROL, "first"))
                .as("mailbox of a user who was added during the upgrade")
                .isNotEqualTo(CAROL);
    }

    @Test
    void keepsOlderMailWithAUserThatOnlyAnOutdatedNodeLacked() throws IOException {
        cluster.deliverMessage(CAROL);
        TestNode outdated = new TestNode(cluster, testDirectory);
        outdated.wipeDisk();
        Files.write(outdated.indexFile, Base64.getDecoder().decode(VERSION_1_INDEX));
        outdated.restartNode(formatUser(CAROL, "first"));
        // A node whose index of version 1 has this content reports the same.
        FileVersions versions = new FileVersions(new AccountRegistry(cluster));
        try (UserIndex index = UserIndex.openIndex(outdated.indexFile)) {
            versions.reportEarlierUse(versions.locateStoredVersion(index.computeDigest(), 0));
        }
        assertThat(outdated.logIn(CAROL, "first")).isEqualTo(CAROL);
    }

    @Test
    void ignoresADamagedIndex() throws IOException {
        byte[] index = Files.readAllBytes(new Node().indexFile);
        Path copy = testDirectory.resolve("copy");
        for (int offset = 0; offset < index.length; offset++) {
            index[offset] ^= 4;
            assertThat(UserIndex.openIndex(Files.write(copy, index)))
                    .as("offset=%d", offset)
                    .isNull();
            index[offset] ^= 4;
        }
        assertThat(UserIndex.openIndex(Files.write(copy, index))).isNotNull();
    }

    private static String formatUser(String address, String password) {
        return "user " + address + " " + Crypt.crypt(password, "$5$rounds=1000$salt");
    }

    private final class Node {
        final Path nodeDirectory = Files.createTempDirectory(testDirectory, "node");
        final Path indexFile = nodeDirectory.resolve("users.index");
        FileUserStore store;
        StoredDirectory directory;

        Node(String... lines) throws IOException {
            startNode(lines);
        }

        void restartNode(String... lines) throws IOException {
            directory.close();
            startNode(lines);
        }

        void loadFile(String... lines) throws IOException {
            writeFile(lines);
            store.checkForChange();
            store.checkForChange();
            store.synchronizeRegistry();
        }

        String resolveMailbox(String address) {
            store.synchronizeRegistry();
            return directory.resolveRecipient(address).join().getFirst().mailbox();
        }

        String logIn(String address, String password) {
            store.synchronizeRegistry();
            return directory
                    .authenticate(address, password)
                    .join()
                    .orElseThrow()
                    .mailbox();
        }

        private void startNode(String... lines) throws IOException {
            store = new FileUserStore(writeFile(lines), indexFile, TestCluster.DOMAINS);
            directory = cluster.startDirectory(store);
            store.synchronizeRegistry();
        }

        private Path writeFile(String... lines) throws IOException {
            return Files.move(
                    Files.writeString(
                            nodeDirectory.resolve("new.txt"), "user ann@a.test *\n" + String.join("\n", lines)),
                    nodeDirectory.resolve("users.txt"),
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
