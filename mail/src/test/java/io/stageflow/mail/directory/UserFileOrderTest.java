package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.MailboxAssignments.Mailbox;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The owner of a mailbox does not depend on which node loaded which version of the user file, or when. */
class UserFileOrderTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";
    private static final String DISABLED_BOB = "user bob@a.test *";
    private static final String RENAME_ALIAS = "alias bob@a.test carol@a.test";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    void ignoresARemovalThatAReconnectedNodeRepeats() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode late = startNode(formatUser(BOB, "first"));
        late.isIsolated = true;
        for (String line : List.of(DISABLED_BOB, "", formatUser(BOB, "second"))) {
            current.loadFile(line);
            late.loadFile(line);
        }
        String mailbox = current.logIn(BOB, "second");
        late.isIsolated = false;
        assertThat(late.logIn(BOB, "second")).isEqualTo(mailbox).isNotEqualTo(BOB);
        assertThat(current.logIn(BOB, "second")).isEqualTo(mailbox);
    }

    @Test
    void keepsADetachThatFollowsARename() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode stopped = startNode(formatUser(BOB, "first"));
        current.loadFile(formatUser(CAROL, "first"), RENAME_ALIAS);
        cluster.createAssignments(current.directory).detachMailbox(CAROL);
        String mailbox = current.logIn(CAROL, "first");
        stopped.restartNode(formatUser(CAROL, "first"), RENAME_ALIAS);
        assertThat(stopped.logIn(CAROL, "first")).isEqualTo(mailbox).isNotEqualTo(BOB);
    }

    @Test
    void givesAFormerUserItsOwnMailboxOnAnOutdatedNode() throws IOException {
        TestNode current = startNode(formatUser(BOB, "initial"));
        TestNode late = startNode(formatUser(BOB, "initial"));
        for (String line : List.of(formatUser(BOB, "first"), DISABLED_BOB, "", formatUser(BOB, "second"))) {
            current.loadFile(line);
        }
        late.loadFile(formatUser(BOB, "first"));
        assertThat(late.logIn(BOB, "first")).isEqualTo(BOB);
        assertThat(startNode(formatUser(BOB, "first")).logIn(BOB, "first")).isEqualTo(BOB);
    }

    @Test
    void keepsARestoredAccountThroughAPasswordChange() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        for (String line : List.of("", formatUser(BOB, "other"), formatUser(BOB, "first"), formatUser(BOB, "second"))) {
            node.loadFile(line);
        }
        assertThat(node.logIn(BOB, "second")).isEqualTo(BOB);
    }

    @Test
    void failsTemporarilyForAnOldVersionThatNoOtherNodeHad() throws IOException {
        TestNode current = startNode(formatUser(BOB, "initial"));
        TestNode late = startNode(formatUser(BOB, "initial"));
        current.loadFile();
        current.loadFile(formatUser(BOB, "second"));
        String mailbox = current.logIn(BOB, "second");
        loadAfterTimeout(late, formatUser(BOB, "first"));
        assertLoginUnavailable(late, "first");
        assertLoginUnavailable(startNode(formatUser(BOB, "older")), "older");
        for (TestNode node : List.of(current, late)) {
            node.loadFile(formatUser(BOB, "third"));
            assertThat(node.logIn(BOB, "third")).isEqualTo(mailbox);
        }
    }

    @Test
    void recordsARemovalThatOnlyALateNodeLoaded() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode late = startNode(formatUser(BOB, "first"));
        current.loadFile(formatUser(BOB, "second"));
        loadAfterTimeout(late);
        late.loadFile(formatUser(BOB, "second"));
        assertThat(current.logIn(BOB, "second"))
                .isEqualTo(late.logIn(BOB, "second"))
                .isNotEqualTo(BOB);
    }

    @Test
    void keepsARestoredAccountAfterAnOldRemovalThatNoOtherNodeHad() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode late = startNode(formatUser(BOB, "first"));
        for (String line : List.of("", formatUser(BOB, "first"), formatUser(BOB, "second"))) {
            current.loadFile(line);
        }
        loadAfterTimeout(late, "user dave@a.test *");
        late.loadFile(formatUser(BOB, "second"));
        assertThat(List.of(current.logIn(BOB, "second"), late.logIn(BOB, "second")))
                .containsOnly(BOB);
    }

    @Test
    void letsTheOperatorDecideAfterTheOnlyNodeWithARemovalIsLost() throws IOException {
        TestNode lost = startNode(formatUser(BOB, "first"));
        TestNode node = startNode(formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        lost.loadFile();
        loadAfterTimeout(node, formatUser(BOB, "second"), formatUser(CAROL, "first"));
        assertThat(node.logIn(CAROL, "first")).isEqualTo(CAROL);
        assertLoginUnavailable(node, "second");
        MailboxAssignments assignments = cluster.createAssignments(node.directory);
        assertThat(assignments.listMailboxes(BOB)).containsExactly(new Mailbox(BOB, 1, false));
        assignments.attachMailbox(BOB, BOB);
        loadAfterTimeout(node, formatUser(BOB, "third"));
        node.loadFile(formatUser(BOB, "fourth"));
        assertThat(node.logIn(BOB, "fourth")).isEqualTo(BOB);
    }

    @Test
    void continuesAfterTheLossOfTheOnlyNodeWithAnUndoneRemoval() throws IOException {
        TestNode lost = startNode(formatUser(BOB, "first"));
        TestNode node = startNode(formatUser(BOB, "first"));
        lost.loadFile();
        lost.loadFile(formatUser(BOB, "first"));
        loadAfterTimeout(node, formatUser(BOB, "second"));
        assertThat(node.logIn(BOB, "second")).isEqualTo(BOB);
        loadAfterTimeout(node, "user dave@a.test *");
        node.loadFile(formatUser(BOB, "third"));
        assertThat(node.logIn(BOB, "third")).isNotEqualTo(BOB);
    }

    @Test
    void refusesADetachOnANodeWithAFormerUser() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode outdated = startNode(formatUser(BOB, "first"));
        current.loadFile();
        current.loadFile(formatUser(BOB, "second"));
        String mailbox = current.logIn(BOB, "second");
        outdated.store.synchronizeRegistry();
        assertThatThrownBy(() -> cluster.createAssignments(outdated.directory).detachMailbox(BOB))
                .hasMessageContaining("has a newer user");
        assertThat(current.logIn(BOB, "second")).isEqualTo(mailbox);
    }

    @Test
    void hidesTheMailboxOfADetachAndANewPasswordFromAnOutdatedNode() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode outdated = startNode(formatUser(BOB, "first"));
        cluster.createAssignments(current.directory).detachMailbox(BOB);
        String mailbox = outdated.logIn(BOB, "first");
        current.loadFile(formatUser(BOB, "second"));
        assertThat(current.logIn(BOB, "second")).isEqualTo(mailbox).isNotEqualTo(BOB);
        assertLoginUnavailable(outdated, "first");
    }

    @Test
    void recordsARemovalThatWasLoadedBeforeARestart() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.isIsolated = true;
        node.loadFile();
        node.restartNode(formatUser(BOB, "second"));
        node.isIsolated = false;
        assertThat(node.logIn(BOB, "second")).isNotEqualTo(BOB);
    }

    @Test
    void doesNotRestoreARenamedAccountThatHasAUser() throws IOException {
        TestNode node = startNode(formatUser(BOB, "initial"));
        node.loadFile(formatUser(CAROL, "initial"), RENAME_ALIAS);
        node.loadFile(formatUser(CAROL, "first"), formatUser(BOB, "initial"));
        assertThat(node.logIn(CAROL, "first")).isEqualTo(BOB);
        assertThat(node.logIn(BOB, "initial")).isNotEqualTo(BOB);
    }

    @Test
    void revertsARename() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.loadFile(formatUser(CAROL, "first"), RENAME_ALIAS);
        node.loadFile(formatUser(BOB, "first"));
        assertThat(node.logIn(BOB, "first")).isEqualTo(BOB);
    }

    @Test
    void restoresAnAccountOnlyByTheHashOfItsLastRemoval() throws IOException {
        TestNode node = startNode(formatUser(BOB, "initial"));
        for (String line :
                List.of("", formatUser(BOB, "initial"), formatUser(BOB, "first"), "", formatUser(BOB, "initial"))) {
            node.loadFile(line);
        }
        assertThat(node.logIn(BOB, "initial")).isNotEqualTo(BOB);
    }

    @Test
    void stopsUsingADetachedMailboxOnANodeThatCannotReadTheRegistry() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode isolated = startNode(formatUser(BOB, "first"));
        isolated.isIsolated = true;
        cluster.createAssignments(current.directory).detachMailbox(BOB);
        isolated.advanceClock();
        assertThatThrownBy(() -> isolated.resolveMailbox(BOB)).hasCauseInstanceOf(UnavailableException.class);
        isolated.isIsolated = false;
        assertThat(isolated.resolveMailbox(BOB)).isNotEqualTo(BOB);
    }

    @Test
    void raisesTheUidValidityWheneverAnAddressGetsAnotherMailbox() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"), formatUser(CAROL, "first"));
        List.of(BOB, CAROL).forEach(cluster::deliverMessage);
        MailboxAssignments assignments = cluster.createAssignments(node.directory);
        List<Long> values = new ArrayList<>(List.of(readUidValidity(node)));
        assignments.attachMailbox(BOB, CAROL);
        values.add(readUidValidity(node));
        assignments.detachMailbox(BOB);
        values.add(readUidValidity(node));
        assignments.attachMailbox(BOB, BOB);
        values.add(readUidValidity(node));
        assignments.attachMailbox(BOB, BOB);
        assertThat(readUidValidity(node)).isEqualTo(values.getLast());
        assertThat(values).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void raisesTheUidValidityOfARestoredAccountOnlyAfterAnotherUser() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        long firstValue = readUidValidity(node);
        node.loadFile();
        node.loadFile(formatUser(BOB, "first"));
        assertThat(readUidValidity(node)).isEqualTo(firstValue);
        node.loadFile();
        node.loadFile(formatUser(BOB, "other"));
        long otherValue = readUidValidity(node);
        node.loadFile(formatUser(BOB, "first"));
        assertThat(readUidValidity(node)).isGreaterThan(otherValue);
    }

    /** The files are those of a password change, which must keep the mail. */
    @Test
    @ExpectedFailure(issue = "KB5", message = "mailbox of a user who replaced another in one edit")
    void separatesUsersWhoAreReplacedInOneEdit() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.loadFile(formatUser(BOB, "second"));
        assertThat(node.logIn(BOB, "second"))
                .as("mailbox of a user who replaced another in one edit")
                .isNotEqualTo(BOB);
    }

    /** The files are those of an undone removal, which must return the mail. */
    @Test
    @ExpectedFailure(issue = "KB5", message = "mailbox of a new user with the former user's last hash")
    void separatesUsersWithTheSameLastHash() throws IOException {
        TestNode node = startNode(formatUser(BOB, "initial"));
        node.loadFile();
        node.loadFile(formatUser(BOB, "initial"));
        assertThat(node.logIn(BOB, "initial"))
                .as("mailbox of a new user with the former user's last hash")
                .isNotEqualTo(BOB);
    }

    private TestNode startNode(String... lines) throws IOException {
        return new TestNode(cluster, testDirectory, lines);
    }

    private long readUidValidity(TestNode node) {
        return new MailboxClient(cluster, node.resolveMailbox(BOB))
                .readState(Folders.INBOX.getFolderId())
                .getUidValidity();
    }

    private static void loadAfterTimeout(TestNode node, String... lines) throws IOException {
        node.loadFile(lines);
        node.advanceClock();
        node.store.synchronizeRegistry();
    }

    private static void assertLoginUnavailable(TestNode node, String password) {
        assertThatThrownBy(() -> node.logIn(BOB, password)).hasCauseInstanceOf(UnavailableException.class);
    }
}
