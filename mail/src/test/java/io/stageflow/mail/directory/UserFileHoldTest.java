package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user file that may be truncated or outdated is not used until the operator confirms it. */
class UserFileHoldTest {
    private static final String LAST_USER = "u18@a.test";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    void holdsTheRemovalOfMoreThanATenthAcrossARestart() throws IOException {
        TestNode node = startNode(19);
        TestNode late = startNode(19);
        node.offerFile(createLines(16));
        node.restartWithoutConfirming(createLines(16));
        assertHeld(node, "removes 3 of 20 users");
        assertThat(node.resolveMailbox(LAST_USER)).isEqualTo(LAST_USER);
        assertThat(node.store.confirmVersion(node.store.getStatus().version())).isFalse();

        node.confirmHeldFile();
        late.offerFile(createLines(16));
        for (TestNode each : List.of(node, late)) {
            assertThat(each.directory.resolveRecipient(LAST_USER).join()).isEmpty();
        }
    }

    @Test
    void loadsTheRemovalOfATenthAndEndsAHoldWithACompleteFile() throws IOException {
        TestNode node = startNode(19);
        node.offerFile(createLines(4));
        node.offerFile(createLines(19));
        assertThat(node.store.getStatus().hold()).isNull();
        node.offerFile(createLines(17));
        assertThat(node.store.getStatus().entryCount()).isEqualTo(18);
    }

    @Test
    void holdsAFileWhoseWriterPausesNearTheEnd() throws IOException {
        TestNode node = startNode(19);
        Files.writeString(node.getUserFile(), TestNode.formatContent(createLines(18)));
        node.store.checkForChange();
        node.store.checkForChange();
        assertHeld(node, "rewritten in place");
    }

    @Test
    void holdsTheLossOfAliasesAndOfIds() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, "user bob@a.test * id=1", "alias all@a.test bob@a.test");
        node.offerFile("user bob@a.test * id=1");
        assertHeld(node, "removes 1 of 3 users and aliases");
        node.offerFile("user bob@a.test * id=2", "alias all@a.test bob@a.test");
        assertHeld(node, "changes their ids");
        node.offerFile("user carol@a.test * id=1", "alias all@a.test carol@a.test");
        assertThat(node.store.getStatus().hold()).isNull();
    }

    @Test
    void holdsAnEarlierVersionThatOnlyAnotherNodeHad() throws IOException {
        TestNode node = startNode(17);
        TestNode late = startNode(17);
        node.offerFile(createLines(18));
        for (TestNode each : List.of(node, late)) {
            each.offerFile(createLines(19));
        }
        cluster.isUnavailable = true;
        for (TestNode each : List.of(node, late)) {
            each.offerFile(createLines(18));
            each.restartWithoutConfirming(createLines(18));
            assertHeld(each, "earlier version");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 18})
    void answersTemporarilyOnANodeWhoseFirstFileIsHeld(int userCount) throws IOException {
        TestNode node = startNode(18);
        node.offerFile(createLines(19));
        node.wipeDisk();
        node.restartWithoutConfirming(createLines(userCount));
        assertHeld(node, userCount == 4 ? "removes 15 of 20 users" : "earlier version");
        List.of("ann@a.test", LAST_USER).forEach(node::assertUnavailable);
        node.offerFile(createLines(19));
        assertThat(node.resolveMailbox(LAST_USER)).isEqualTo(LAST_USER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", ""})
    void usesNoFileThatIsCutInItsLastLine(String lineBreak) throws IOException {
        String firstLines = TestNode.formatContent(createLines(19));
        for (String lastLine :
                List.of(formatUser("bob@a.test", "first") + " 25G id=1234", "alias all@a.test u1@a.test u2@a.test")) {
            TestNode node = startNode(19);
            node.offerContent(firstLines + lastLine + lineBreak);
            node.confirmHeldFile();
            String version = node.store.getStatus().version();
            for (int length = 1; length < lastLine.length(); length++) {
                node.offerContent(firstLines + lastLine.substring(0, length));
                assertThat(node.store.getStatus().version())
                        .as(lastLine.substring(0, length))
                        .isEqualTo(version);
            }
        }
    }

    private TestNode startNode(int userCount) throws IOException {
        return new TestNode(cluster, testDirectory, createLines(userCount));
    }

    private static String[] createLines(int userCount) {
        return IntStream.range(0, userCount)
                .mapToObj("user u%d@a.test *"::formatted)
                .toArray(String[]::new);
    }

    private static void assertHeld(TestNode node, String expectedReason) {
        assertThat(node.store.getStatus().hold())
                .isNotNull()
                .extracting(UserFileStatus.Hold::reason)
                .asString()
                .contains(expectedReason);
    }
}
