package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rollback of the user file restores the accounts of the older version, and shares no mailbox with a new user. */
class UserFileRollbackTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";
    private static final String DAVE = "dave@a.test";
    private static final String RENAME_ALIAS = "alias bob@a.test carol@a.test";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    void revertsARenameToTheAddressOfARemovedUser() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"), formatUser(CAROL, "other"));
        node.loadFile(formatUser(BOB, "first"));
        for (int iteration = 0; iteration < 2; iteration++) {
            node.loadFile(formatUser(CAROL, "first"), RENAME_ALIAS);
            assertThat(node.logIn(CAROL, "first")).isEqualTo(BOB);
            node.loadFile(formatUser(BOB, "first"), formatUser(CAROL, "other"));
            assertThat(node.logIn(CAROL, "other")).isEqualTo(CAROL);
            assertThat(node.logIn(BOB, "first")).isEqualTo(BOB);
        }
    }

    @Test
    void doesNotRestoreAnAccountThatTheSameEditRenamesAgain() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.loadFile(formatUser(CAROL, "first"), RENAME_ALIAS);
        node.loadFile(formatUser(CAROL, "second"), formatUser(BOB, "other"));
        node.loadFile(formatUser(DAVE, "second"), "alias carol@a.test dave@a.test", formatUser(BOB, "first"));
        assertThat(node.logIn(DAVE, "second")).isEqualTo(BOB);
        assertThat(node.logIn(BOB, "first")).isNotEqualTo(BOB);
    }

    @Test
    void doesNotRestoreARenamedAccountThatWasRestoredAtItsNewAddress() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.loadFile(formatUser(CAROL, "first"), RENAME_ALIAS);
        node.loadFile();
        node.loadFile(formatUser(CAROL, "first"));
        node.loadFile(formatUser(CAROL, "second"), formatUser(BOB, "first"));
        assertThat(node.logIn(CAROL, "second")).isEqualTo(BOB);
        assertThat(node.logIn(BOB, "first")).isNotEqualTo(BOB);
    }

    @Test
    void separatesANewUserAfterARemovalThatIsUnorderedWithARollback() throws IOException {
        TestNode stopped = startNode(formatUser(BOB, "first"));
        TestNode running = startNode(formatUser(BOB, "first"));
        stopped.loadFile(formatUser(DAVE, "other"));
        stopped.loadFile(formatUser(BOB, "first"));
        running.loadFile();
        running.advanceClock();
        running.store.synchronizeRegistry();
        stopped.restartNode(formatUser(BOB, "second"));
        running.loadFile(formatUser(BOB, "second"));
        assertThat(running.logIn(BOB, "second"))
                .as("mailbox of a user who was added after a recorded removal")
                .isNotEqualTo(BOB)
                .isEqualTo(stopped.logIn(BOB, "second"));
    }

    @Test
    void keepsARestoredAccountIfALateNodeLoadsAVersionThatPredatesItsRemoval() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode late = startNode(formatUser(BOB, "first"));
        current.loadFile();
        current.loadFile(formatUser(BOB, "first"));
        current.loadFile(formatUser(BOB, "second"));
        late.loadFile(formatUser(DAVE, "other"));
        late.advanceClock();
        late.store.synchronizeRegistry();
        current.loadFile(formatUser(BOB, "third"));
        late.loadFile(formatUser(BOB, "second"));
        late.loadFile(formatUser(BOB, "third"));
        assertThat(late.logIn(BOB, "third")).isEqualTo(BOB);
        assertThat(current.logIn(BOB, "third")).isEqualTo(BOB);
    }

    private TestNode startNode(String... lines) throws IOException {
        return new TestNode(cluster, testDirectory, lines);
    }
}
