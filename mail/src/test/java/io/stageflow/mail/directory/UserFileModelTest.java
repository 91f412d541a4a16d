package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Edits the lines of persons at random, while nodes are late, skip versions, are isolated, restart and lose their
 * disks. No answer gives a person another one's mailbox, or a second one. After the operator's decisions, nobody waits.
 */
class UserFileModelTest {
    private static final List<String> ADDRESSES = List.of("bob@a.test", "carol@a.test", "dave@a.test");
    private static final int SEED_COUNT = Integer.getInteger("users.seedCount", 20);
    /** In these, a late node reports a removal after a successor's account has started. */
    private static final int[] LATE_REMOVAL_SEEDS = {98, 148, 163};

    private static final int STEP_COUNT = 120;
    private static final int NODE_COUNT = 4;

    /** {@code id} is empty for a line without one. */
    private record Line(int personId, String password, String id) {}

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final List<Map<String, Line>> versions = new ArrayList<>();
    private final List<TestNode> nodes = new ArrayList<>();
    private final int[] versionIndexes = new int[NODE_COUNT];
    private final Map<String, Integer> personsByMailbox = new HashMap<>();
    private final Map<Integer, String> mailboxesByPerson = new HashMap<>();
    private final List<String> trace = new ArrayList<>();
    private int nextNumber;

    static IntStream listSeeds() {
        return IntStream.concat(IntStream.range(0, SEED_COUNT), IntStream.of(LATE_REMOVAL_SEEDS));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void separatesPersons(int seed) throws IOException {
        runScenario(seed, /* isolatesNodes= */ false);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void separatesPersonsWhileNodesAreIsolated(int seed) throws IOException {
        runScenario(seed, /* isolatesNodes= */ true);
    }

    private void runScenario(int seed, boolean isolatesNodes) throws IOException {
        Random random = new Random(seed);
        versions.add(Map.of(ADDRESSES.getFirst(), createPerson("")));
        for (int index = 0; index < NODE_COUNT; index++) {
            nodes.add(new TestNode(cluster, testDirectory, formatLines(0)));
        }
        for (int step = 0; step < STEP_COUNT; step++) {
            int nodeIndex = random.nextInt(NODE_COUNT);
            switch (random.nextInt(isolatesNodes ? 5 : 4)) {
                case 0 -> editFile(random);
                case 1 -> decideWaitingUsers(nodeIndex);
                case 4 -> setIsolated(nodeIndex, true);
                default ->
                    loadVersion(
                            nodeIndex, random.nextInt(versionIndexes[nodeIndex], versions.size()), random.nextInt(8));
            }
            // An isolated node blocks the lookup of a changed line.
            IntStream.range(0, NODE_COUNT)
                    .filter(index -> !nodes.get(index).isIsolated)
                    .forEach(this::checkNode);
        }
        for (int index = 0; index < NODE_COUNT; index++) {
            setIsolated(index, false);
            loadVersion(index, versions.size() - 1, -1);
        }
        decideWaitingUsers(0);
        for (int index = 0; index < NODE_COUNT; index++) {
            assertThat(checkNode(index)).as("waiting users after %s", trace).isEmpty();
        }
    }

    private void editFile(Random random) {
        Map<String, Line> lines = new TreeMap<>(versions.getLast());
        String address = ADDRESSES.get(random.nextInt(ADDRESSES.size()));
        Line line = lines.remove(address);
        int kind = random.nextInt(6);
        if (line == null || kind == 0) {
            lines.put(address, createPerson(random.nextInt(3) == 0 ? "p" + nextNumber : ""));
        } else if (kind <= 2) {
            lines.put(address, new Line(line.personId(), "w" + nextNumber++, line.id()));
        } else if (kind == 3 && !line.id().isEmpty()) {
            lines.put(ADDRESSES.get(random.nextInt(ADDRESSES.size())), line);
        } else if (kind == 4 && mailboxesByPerson.containsKey(line.personId())) {
            String id = AccountIds.formatId(mailboxesByPerson.get(line.personId()));
            lines.put(address, new Line(line.personId(), line.password(), id));
        }
        versions.add(lines);
        trace.add("version %d=%s".formatted(versions.size() - 1, lines));
    }

    /** {@code fault} is 0 for a restart, and 1 for a lost disk. */
    private void loadVersion(int nodeIndex, int versionIndex, int fault) throws IOException {
        trace.add("node %d loads %d, fault=%d".formatted(nodeIndex, versionIndex, fault));
        TestNode node = nodes.get(nodeIndex);
        versionIndexes[nodeIndex] = versionIndex;
        if (fault == 1) {
            node.wipeDisk();
        }
        if (fault == 0 || fault == 1) {
            node.restartNode(formatLines(versionIndex));
        } else {
            node.loadFile(formatLines(versionIndex));
        }
    }

    private void setIsolated(int nodeIndex, boolean isIsolated) {
        if (nodes.get(nodeIndex).isIsolated != isIsolated) {
            trace.add("node %d isIsolated=%s".formatted(nodeIndex, isIsolated));
            nodes.get(nodeIndex).isIsolated = isIsolated;
        }
    }

    private void decideWaitingUsers(int nodeIndex) throws IOException {
        setIsolated(nodeIndex, false);
        loadVersion(nodeIndex, versions.size() - 1, -1);
        for (String address : checkNode(nodeIndex)) {
            String mailbox =
                    mailboxesByPerson.get(versions.getLast().get(address).personId());
            trace.add("node %d decides %s: %s".formatted(nodeIndex, address, mailbox));
            if (mailbox == null) {
                nodes.get(nodeIndex).detachMailbox(address);
            } else {
                nodes.get(nodeIndex).attachMailbox(address, mailbox);
            }
        }
    }

    /** Returns the addresses that wait. */
    private List<String> checkNode(int nodeIndex) {
        List<String> waitingAddresses = new ArrayList<>();
        versions.get(versionIndexes[nodeIndex]).forEach((address, line) -> {
            try {
                String mailbox = nodes.get(nodeIndex).resolveMailbox(address);
                String description = "node %d gave %s %s after %s".formatted(nodeIndex, address, mailbox, trace);
                if (personsByMailbox.putIfAbsent(mailbox, line.personId()) == null) {
                    cluster.deliverMessage(mailbox);
                }
                assertThat(personsByMailbox.get(mailbox)).as(description).isEqualTo(line.personId());
                assertThat(mailboxesByPerson.computeIfAbsent(line.personId(), _ -> mailbox))
                        .as(description)
                        .isEqualTo(mailbox);
            } catch (CompletionException failure) {
                assertThat(failure).hasCauseInstanceOf(UnavailableException.class);
                assertThat(line.id()).as("id of a waiting user").isEmpty();
                waitingAddresses.add(address);
            }
        });
        return waitingAddresses;
    }

    private Line createPerson(String id) {
        return new Line(nextNumber, "w" + nextNumber++, id);
    }

    private String[] formatLines(int versionIndex) {
        return versions.get(versionIndex).entrySet().stream()
                .map(entry -> formatUser(entry.getKey(), entry.getValue().password())
                        + (entry.getValue().id().isEmpty()
                                ? ""
                                : " id=" + entry.getValue().id()))
                .toArray(String[]::new);
    }
}
