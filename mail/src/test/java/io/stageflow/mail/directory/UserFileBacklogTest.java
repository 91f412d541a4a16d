package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Frequent edits of the user file, of which two nodes load different subsets. */
class UserFileBacklogTest {
    private static final String BOB = "bob@a.test";
    private static final int EDIT_COUNT = 20;
    private static final int ACCOUNT_COUNT = 11;

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    void revokesAPasswordAfterFrequentEdits() throws IOException {
        String bobLine = formatUser(BOB, "first");
        List<TestNode> nodes =
                List.of(new TestNode(cluster, testDirectory, bobLine), new TestNode(cluster, testDirectory, bobLine));
        for (int index = 0; index < EDIT_COUNT; index++) {
            nodes.get(index % nodes.size()).loadFile(bobLine, "user user%d@a.test *".formatted(index));
        }
        for (TestNode node : nodes) {
            node.loadFile(formatUser(BOB, "second"));
            assertThat(node.store.findUsers(List.of(BOB)).getFirst().checkPassword("first"))
                    .as("validity of a replaced password after frequent edits")
                    .isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesTheNewestFileWhileTheRegistryIsUnavailable(boolean restartsNode) throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        node.isIsolated = true;
        for (int index = 0; index < EDIT_COUNT; index++) {
            node.loadFile(formatUser(BOB, "first"), "user user%d@a.test *".formatted(index));
        }
        node.loadFile("user carol@a.test *");
        if (restartsNode) {
            node.restartNode("user carol@a.test *");
        }

        assertThat(node.store.findUsers(List.of(BOB))).as("removed user").isEmpty();
        assertThat(node.store.findUsers(List.of("carol@a.test"))).hasSize(1);
        assertThat(node.indexFile.getParent().toFile().list((_, name) -> name.endsWith(".tmp")))
                .hasSizeLessThanOrEqualTo(restartsNode ? 10 : 9);

        node.isIsolated = false;
        assertThat(node.resolveMailbox("carol@a.test")).isEqualTo("carol@a.test");
        node.loadFile(formatUser(BOB, "second"));
        assertThat(node.logIn(BOB, "second")).isNotEqualTo(BOB);
    }

    @Test
    void keepsARemovalAndARenameThatFollowAFullQueue() throws IOException {
        String carol = "carol@a.test";
        String dave = "dave@a.test";
        String firstLines = formatUser(BOB, "first") + "\n" + formatUser(carol, "third");
        TestNode node = new TestNode(cluster, testDirectory, firstLines);
        cluster.deliverMessage(BOB);
        cluster.deliverMessage(carol);
        node.isIsolated = true;
        for (int index = 0; index < 8; index++) {
            node.loadFile(firstLines, "user user%d@a.test *".formatted(index));
        }
        node.loadFile(formatUser(carol, "third"));
        node.loadFile(formatUser(BOB, "second"), formatUser(dave, "third"), "alias " + carol + " " + dave);
        node.loadFile(formatUser(BOB, "second"), formatUser(dave, "fourth"), "alias " + carol + " " + dave);
        node.isIsolated = false;

        assertThat(node.logIn(BOB, "second")).isNotEqualTo(BOB);
        assertThat(node.logIn(dave, "fourth")).isEqualTo(carol);
    }

    @Test
    @ExpectedFailure(issue = "WI4", message = "mailbox of a new user after an unrecorded removal")
    void separatesUsersIfOnlyAnIsolatedNodeHasLoadedTheRemoval() throws IOException {
        TestNode isolatedNode = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        TestNode connectedNode = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        isolatedNode.isIsolated = true;
        isolatedNode.loadFile();
        connectedNode.loadFile(formatUser(BOB, "second"));

        assertThat(connectedNode.logIn(BOB, "second"))
                .as("mailbox of a new user after an unrecorded removal")
                .isNotEqualTo(BOB);
    }

    @Test
    void logsTheRecordingOnlyOnceTheAddressCanBeReused() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        TestNode otherNode = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        Logger logger = (Logger) LoggerFactory.getLogger(FileUserStore.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        Predicate<ILoggingEvent> isRecordingLine =
                event -> event.getFormattedMessage().startsWith("Recorded userFile=" + testDirectory);
        Level originalLevel = logger.getLevel();
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.INFO);
        try {
            node.isIsolated = true;
            node.loadFile();
            assertThat(List.copyOf(appender.list)).noneMatch(isRecordingLine);
            node.isIsolated = false;
            node.store.synchronizeRegistry();
            node.store.synchronizeRegistry();
            assertThat(List.copyOf(appender.list)).filteredOn(isRecordingLine).hasSize(1);
        } finally {
            logger.detachAppender(appender);
            logger.setLevel(originalLevel);
        }

        otherNode.loadFile(formatUser(BOB, "second"));
        node.loadFile(formatUser(BOB, "second"));
        assertThat(otherNode.logIn(BOB, "second")).isNotEqualTo(BOB);
    }

    @Test
    void recordsTheBacklogOnceAnotherNodeHasRecordedALaterVersion() throws IOException {
        List<TestNode> nodes = loadDisjointVersions();
        for (TestNode node : nodes) {
            node.loadFile(formatUser(BOB, "first"));
            assertThat(node.store.hasUnrecordedVersion()).isFalse();
        }
        for (TestNode node : nodes.reversed()) {
            node.loadFile();
            assertThat(node.store.hasUnrecordedVersion()).isFalse();
        }
    }

    @Test
    void recordsTheBacklogAfterOneTimeout() throws IOException {
        TestNode node = loadDisjointVersions().getLast();
        node.advanceClock(Duration.ofSeconds(29));
        node.store.synchronizeRegistry();
        assertThat(node.store.hasUnrecordedVersion()).isTrue();
        node.advanceClock(Duration.ofSeconds(1));
        node.store.synchronizeRegistry();
        assertThat(node.store.hasUnrecordedVersion()).isFalse();
    }

    @Test
    void loadsAFileThatIsReplacedBetweenAllChecks() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        for (int index = 0; index < 2; index++) {
            node.writeFile("user user%d@a.test *".formatted(index));
            node.store.checkForChange();
        }
        assertThat(node.store.findUsers(List.of(BOB))).isEmpty();
    }

    /** Each node loads every third version, so all see each change, in different versions. */
    @ParameterizedTest
    @ValueSource(ints = {3, 7, 25})
    void keepsAccountsWhileNodesLoadDisjointVersions(int seed) throws IOException {
        Random random = new Random(seed);
        List<Account> accounts =
                IntStream.range(0, ACCOUNT_COUNT).mapToObj(Account::new).toList();
        List<TestNode> nodes = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            nodes.add(new TestNode(cluster, testDirectory, formatAccounts(accounts)));
        }
        accounts.forEach(account -> cluster.deliverMessage(account.address));
        for (int step = 0, stepCount = 40 + random.nextInt(80); step < stepCount; step++) {
            accounts.get(step % ACCOUNT_COUNT).applyRandomEdit(random, step);
            nodes.get(step % nodes.size()).loadFile(formatAccounts(accounts));
            for (TestNode node : nodes) {
                node.advanceClock(Duration.ofSeconds(1));
                node.store.synchronizeRegistry();
            }
        }
        for (TestNode node : nodes) {
            node.loadFile(formatAccounts(accounts));
        }
        for (TestNode node : nodes) {
            node.advanceClock(Duration.ofSeconds(30));
            node.store.synchronizeRegistry();
            assertThat(node.store.hasUnrecordedVersion()).isFalse();
        }
        for (Account account : accounts) {
            if (account.isPresent) {
                String mailbox = nodes.getFirst().resolveMailbox(account.address);
                assertThat(mailbox).as("mailbox of address=%s", account.address).matches(account.mailboxPattern);
                nodes.forEach(
                        node -> assertThat(node.resolveMailbox(account.address)).isEqualTo(mailbox));
            }
        }
    }

    private List<TestNode> loadDisjointVersions() throws IOException {
        List<TestNode> nodes = List.of(new TestNode(cluster, testDirectory), new TestNode(cluster, testDirectory));
        for (int index = 0; index < EDIT_COUNT; index++) {
            nodes.get(index % nodes.size()).loadFile("user user%d@a.test *".formatted(index));
        }
        return nodes;
    }

    private static String[] formatAccounts(List<Account> accounts) {
        return accounts.stream()
                .filter(account -> account.isPresent)
                .map(account -> "user %s $5$salt%d$%s%n%s"
                        .formatted(account.address, account.salt, "x".repeat(43), account.aliasLine))
                .toArray(String[]::new);
    }

    private static final class Account {
        String mailboxPattern;
        String address;
        String aliasLine = "";
        int salt;
        boolean isPresent = true;

        Account(int index) {
            address = "user%d@a.test".formatted(index);
            mailboxPattern = address;
        }

        void applyRandomEdit(Random random, int step) {
            int choice = random.nextInt(3);
            if (choice == 0) {
                salt = step + 1;
                mailboxPattern = isPresent ? mailboxPattern : address + "~.*";
                isPresent = true;
            } else if (choice == 1 && isPresent) {
                aliasLine = "alias %s r%s".formatted(address, address);
                address = "r" + address;
            } else {
                isPresent = !isPresent;
            }
        }
    }
}
