package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** Edits of lines without an id that the registry has not recorded yet. */
class UserFileBacklogTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";
    private static final int EDIT_COUNT = 20;

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revokesAtOnceWhileTheRegistryIsUnavailable(boolean restartsNode) throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"), formatUser(CAROL, "first"));
        cluster.deliverMessage(BOB);
        node.isIsolated = true;
        List<String> keptLines = IntStream.range(0, EDIT_COUNT)
                .mapToObj("user user%d@a.test *"::formatted)
                .toList();
        for (int index = 1; index <= EDIT_COUNT; index++) {
            node.offerFile(
                    formatUser(BOB, "first"),
                    formatUser(CAROL, "first"),
                    String.join("\n", keptLines.subList(0, index)));
        }
        String[] lastLines = {formatUser(CAROL, "second"), String.join("\n", keptLines)};
        node.offerFile(lastLines);
        if (restartsNode) {
            node.restartWithoutConfirming(lastLines);
        }

        assertThat(node.directory.authenticate(BOB, "first").join()).isEmpty();
        assertThat(node.directory.authenticate(CAROL, "first").join()).isEmpty();
        assertThat(node.store.findUsers(List.of("user19@a.test"))).hasSize(1);
        assertThat(node.indexFile.getParent().toFile().list((_, name) -> name.endsWith(".tmp")))
                .hasSizeLessThanOrEqualTo(restartsNode ? 10 : 9);

        node.isIsolated = false;
        assertThat(node.resolveMailbox("user19@a.test")).isEqualTo("user19@a.test");
        node.loadFile(lastLines[0], lastLines[1], formatUser(BOB, "second"));
        assertThat(node.logIn(BOB, "second")).isNotEqualTo(BOB);
    }

    @Test
    void delaysOnlyChangedUsersWhileTheRegistryIsUnavailable() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.isUnavailable = true;
        node.offerFile(formatUser(BOB, "first"), formatUser(CAROL, "second"));
        assertThat(node.resolveMailbox(BOB)).isEqualTo(BOB);
        var lookup = node.directory.resolveRecipient(CAROL);
        assertThat(lookup).isNotDone();

        cluster.isUnavailable = false;
        node.store.synchronizeRegistry();
        assertThat(lookup.join().getFirst().mailbox()).isEqualTo(CAROL);
    }

    @Test
    void separatesUsersIfOnlyAnIsolatedNodeHasLoadedTheRemoval() throws IOException {
        TestNode isolatedNode = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        TestNode connectedNode = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        isolatedNode.isIsolated = true;
        isolatedNode.loadFile();
        connectedNode.loadFile(formatUser(BOB, "second"));

        connectedNode.assertUnavailable(BOB);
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
            assertThat(node.store.findUsers(List.of(BOB))).isEmpty();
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
        assertThat(node.logIn(BOB, "second")).isNotEqualTo(BOB);
        assertThat(otherNode.logIn(BOB, "second")).isEqualTo(node.logIn(BOB, "second"));
    }
}
