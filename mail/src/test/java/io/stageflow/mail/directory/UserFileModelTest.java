package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.registry.UnknownAccountException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random edits, attaches and detaches, and compares every node's answers with a model that sees each edit in
 * order. One node, which changes over time, records each edit before the next one, except for some password changes.
 * The others are late, skip versions, and are isolated, restarted or wiped.
 */
class UserFileModelTest {
    private static final List<String> ADDRESSES = List.of("bob@a.test", "carol@a.test", "dave@a.test");
    private static final String NO_PASSWORD = "*";
    /** In this seed, the punctual node waits for a version that only late nodes have recorded. */
    private static final int MISSED_VERSION_SEED = 187;

    private static final int SEED_COUNT = 30;
    private static final int STEP_COUNT = 120;
    private static final int NODE_COUNT = 4;

    /** {@code mailboxId} identifies a mailbox of the model; the test learns its key from the first answer. */
    private static final class Account {
        int mailboxId;
        boolean isPresent = true;
    }

    private record Line(String passwordHash, Account account) {}

    private record Version(Map<String, Line> lines, List<String> content) {}

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final List<Version> versions = new ArrayList<>();
    private final List<TestNode> nodes = new ArrayList<>();
    private final Map<TestNode, Integer> versionIndexes = new HashMap<>();
    /** The account that had each address and password hash when its line was removed. */
    private final Map<List<String>, Account> removedAccounts = new HashMap<>();

    private final Map<Integer, String> mailboxKeys = new HashMap<>();
    private final List<String> trace = new ArrayList<>();
    private Random random;
    private TestNode punctualNode;
    private boolean hasTimeoutPassed;
    private int waitCount;
    private int nextId;

    static IntStream listSeeds() {
        return IntStream.concat(IntStream.range(0, SEED_COUNT), IntStream.of(MISSED_VERSION_SEED));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithTheModel(int seed) throws IOException {
        random = new Random(seed);
        addVersion(Map.of(ADDRESSES.getFirst(), new Line(createHash(), createAccount())), "");
        for (int index = 0; index < NODE_COUNT; index++) {
            nodes.add(new TestNode(cluster, testDirectory, getLines(0)));
            versionIndexes.put(nodes.getLast(), 0);
        }
        punctualNode = nodes.getFirst();
        checkNodes();
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
            checkNodes();
        }
        for (TestNode node : nodes) {
            node.isIsolated = false;
            for (int attempt = 0; attempt < STEP_COUNT && !isCurrent(node); attempt++) {
                node.advanceClock();
                node.store.synchronizeRegistry();
                loadVersion(node, versions.size() - 1);
            }
            assertThat(isCurrent(node)).as("%s", trace).isTrue();
            checkNodes();
        }
        assertThat(waitCount > 0).as("waitCount=%d after %s", waitCount, trace).isEqualTo(seed == MISSED_VERSION_SEED);
    }

    private void runStep() throws IOException {
        TestNode node = pickElement(nodes);
        int versionIndex = versionIndexes.get(node);
        int laterIndex = Math.min(
                versions.size() - 1, versionIndex + (random.nextInt(3) == 0 ? random.nextInt(versions.size()) : 1));
        switch (random.nextInt(13)) {
            case 0, 1, 2 -> {
                editFile();
                // Another node may have the version first, unless that makes it look like an older one.
                if (random.nextInt(3) == 0 && node != punctualNode && isLastVersionUnique()) {
                    loadVersion(node, versions.size() - 1);
                }
                loadVersion(punctualNode, versions.size() - 1);
                if (hasTimeoutPassed && !isCurrent(punctualNode)) {
                    // A late node has recorded a version that this one has missed.
                    waitCount++;
                    punctualNode.advanceClock(Duration.ofSeconds(30));
                    punctualNode.store.synchronizeRegistry();
                }
                assertThat(isCurrent(punctualNode)).as("%s", trace).isTrue();
            }
            case 3 -> reassignMailbox();
            case 4 -> {
                node.isIsolated = node != punctualNode && !node.isIsolated;
                trace.add("node %d isIsolated=%s".formatted(nodes.indexOf(node), node.isIsolated));
            }
            case 5 -> restartNode(node, laterIndex);
            case 6 -> {
                if (node != punctualNode) {
                    trace.add("wipe node " + nodes.indexOf(node));
                    node.wipeDisk();
                    restartNode(node, random.nextInt(versions.size()));
                }
            }
            case 7 -> {
                if (isCurrent(node) && isLastVersionUnique()) {
                    punctualNode = node;
                }
            }
            case 8 -> {
                trace.add("advance the clock of node " + nodes.indexOf(node));
                hasTimeoutPassed |= node.store.hasUnrecordedVersion();
                node.advanceClock();
            }
            default -> loadVersion(node, laterIndex);
        }
    }

    private void editFile() {
        Map<String, Line> lines = new TreeMap<>(versions.getLast().lines());
        String address = pickElement(ADDRESSES);
        String otherAddress = pickElement(ADDRESSES);
        Line line = lines.remove(address);
        String alias = "";
        int choice = random.nextInt(6);
        List<List<String>> restorableLines = removedAccounts.keySet().stream()
                .filter(key -> key.getFirst().equals(address) && !removedAccounts.get(key).isPresent)
                .toList();
        if (!restorableLines.isEmpty() && (choice == 0 || (line == null && choice < 3))) {
            List<String> key = pickElement(restorableLines);
            removeLine(address, line);
            lines.put(address, new Line(key.getLast(), removedAccounts.remove(key)));
            lines.get(address).account().isPresent = true;
        } else if (line == null || choice < 3) {
            if (line != null && choice == 2) {
                // A version that only late nodes load.
                lines.put(address, new Line(createHash(), line.account()));
                addVersion(new TreeMap<>(lines), alias);
            }
            lines.put(
                    address,
                    new Line(
                            random.nextInt(3) == 0 ? NO_PASSWORD : createHash(),
                            line == null ? createAccount() : line.account()));
        } else if (choice == 3 && !otherAddress.equals(address) && !lines.containsKey(otherAddress)) {
            lines.put(otherAddress, line);
            alias = "alias %s %s".formatted(address, otherAddress);
        } else {
            removeLine(address, line);
        }
        addVersion(lines, alias);
    }

    private void removeLine(String address, Line line) {
        if (line != null) {
            line.account().isPresent = false;
            if (!line.passwordHash().equals(NO_PASSWORD)) {
                removedAccounts.put(List.of(address, line.passwordHash()), line.account());
            }
        }
    }

    private void reassignMailbox() {
        TestNode node = pickElement(nodes.stream().filter(this::isCurrent).toList());
        String address = pickElement(ADDRESSES);
        Line line = versions.getLast().lines().get(address);
        if (line == null) {
            return;
        }
        MailboxAssignments assignments = cluster.createAssignments(node.directory);
        if (random.nextBoolean()) {
            line.account().mailboxId = nextId++;
            assignments.detachMailbox(address);
        } else {
            line.account().mailboxId = pickElement(List.copyOf(mailboxKeys.keySet()));
            cluster.deliverMessage(mailboxKeys.get(line.account().mailboxId));
            assignments.attachMailbox(address, mailboxKeys.get(line.account().mailboxId));
        }
        trace.add("node %d gives %s mailboxId=%d".formatted(nodes.indexOf(node), address, line.account().mailboxId));
    }

    private void checkNodes() {
        for (String address : versions.getLast().lines().keySet()) {
            int mailboxId = versions.getLast().lines().get(address).account().mailboxId;
            if (!mailboxKeys.containsKey(mailboxId)) {
                String key = punctualNode.resolveMailbox(address);
                assertThat(mailboxKeys.values()).as("%s", trace).doesNotContain(key);
                mailboxKeys.put(mailboxId, key);
            }
        }
        nodes.forEach(node -> node.store.synchronizeRegistry());
        for (TestNode node : nodes) {
            if (!node.isIsolated && !node.store.hasUnrecordedVersion()) {
                versions.get(versionIndexes.get(node)).lines().keySet().forEach(address -> checkUser(node, address));
            }
        }
    }

    /** An outdated node may fail, or answer for a version in which the user's line is the same as in its own. */
    private void checkUser(TestNode node, String address) {
        Version version = versions.get(versionIndexes.get(node));
        Line line = version.lines().get(address);
        boolean mustAnswer = isCurrent(node);
        Set<String> expectedKeys = new HashSet<>(Set.of(mailboxKeys.get(line.account().mailboxId)));
        if (!mustAnswer && line.passwordHash().equals(NO_PASSWORD)) {
            versions.stream()
                    .filter(other -> other.content().equals(version.content()))
                    .forEach(other -> expectedKeys.add(
                            mailboxKeys.get(other.lines().get(address).account().mailboxId)));
        }
        Optional<String> actualKey = findMailbox(node, address);
        if (mustAnswer || actualKey.isPresent()) {
            assertThat(actualKey.orElse("a temporary error"))
                    .as("node %d, %s, after%n%s%n", nodes.indexOf(node), address, String.join("\n", trace))
                    .isIn(expectedKeys);
        }
    }

    private static Optional<String> findMailbox(TestNode node, String address) {
        UserStore.User user = node.store.findUsers(List.of(address)).getFirst();
        try {
            return Optional.ofNullable(user.findCachedMailbox()).or(() -> Optional.of(user.resolveMailbox()));
        } catch (UnknownAccountException _) {
            return Optional.empty();
        }
    }

    private boolean isCurrent(TestNode node) {
        return !node.isIsolated
                && !node.store.hasUnrecordedVersion()
                && versionIndexes.get(node) == versions.size() - 1;
    }

    private boolean isLastVersionUnique() {
        return versions.stream()
                        .map(Version::content)
                        .toList()
                        .indexOf(versions.getLast().content())
                == versions.size() - 1;
    }

    private void loadVersion(TestNode node, int versionIndex) throws IOException {
        if (node.store.canLoadVersion()) {
            trace.add("node %d loads version %d".formatted(nodes.indexOf(node), versionIndex));
            node.loadFile(getLines(versionIndex));
            versionIndexes.put(node, versionIndex);
        }
    }

    private void restartNode(TestNode node, int versionIndex) throws IOException {
        trace.add("node %d restarts with version %d".formatted(nodes.indexOf(node), versionIndex));
        node.restartNode(getLines(versionIndex));
        versionIndexes.put(node, versionIndex);
    }

    private void addVersion(Map<String, Line> lines, String alias) {
        List<String> content = new ArrayList<>(List.of(alias));
        lines.forEach((address, line) -> content.add("user %s %s".formatted(address, line.passwordHash())));
        trace.add("version %d is %s".formatted(versions.size(), content).replaceAll("\\$x+", ""));
        versions.add(new Version(lines, content));
    }

    private String[] getLines(int versionIndex) {
        return versions.get(versionIndex).content().toArray(String[]::new);
    }

    private Account createAccount() {
        Account account = new Account();
        account.mailboxId = nextId++;
        return account;
    }

    private String createHash() {
        return "$5$salt%d$%s".formatted(nextId++, "x".repeat(43));
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
