package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.directory.MailboxAssignments.Mailbox;
import io.stageflow.mail.directory.UserFileStatus.WaitingUser;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A line without an id gets its own mailbox or a temporary error, whichever node has loaded which version (I15). */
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
    void makesAChangedHashWaitOnEveryNodeUntilTheOperatorDecides() throws IOException {
        String catchAll = "alias @a.test ann@a.test";
        TestNode node = startNode(formatUser(BOB, "first"), catchAll);
        TestNode late = startNode(formatUser(BOB, "first"), catchAll);
        node.loadFile(formatUser(BOB, "second"), catchAll);
        assertThat(node.store.getStatus().waitingUsers()).containsExactly(new WaitingUser(BOB, BOB));
        assertThatThrownBy(() -> node.logIn(BOB, "second")).hasCauseInstanceOf(UnavailableException.class);
        node.restartNode(formatUser(BOB, "second"), catchAll);
        List.of(node, late).forEach(each -> each.assertUnavailable(BOB));

        node.attachMailbox(BOB, BOB);
        late.assertUnavailable(BOB);
        late.loadFile(formatUser(BOB, "second"), catchAll);
        for (TestNode each : List.of(node, late, startNode(formatUser(BOB, "second"), catchAll))) {
            assertThat(each.logIn(BOB, "second")).isEqualTo(BOB);
            assertThat(each.store.getStatus().waitingUserCount()).isZero();
        }
    }

    @Test
    void showsAChangedHashToANodeThatNeverHadTheFormerOne() throws IOException {
        startNode(formatUser(BOB, "first"));
        startNode(formatUser(BOB, "second")).assertUnavailable(BOB);
    }

    @Test
    void showsAChangedHashToANodeThatMissedTheAddition() throws IOException {
        TestNode late = startNode();
        startNode().loadFile(formatUser(BOB, "first"));
        late.loadFile(formatUser(BOB, "second"));
        late.assertUnavailable(BOB);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", DISABLED_BOB})
    void makesAReturningHashWait(String intermediateLine) throws IOException {
        TestNode node = startNode(formatUser(BOB, "initial"));
        node.loadFile(intermediateLine);
        node.loadFile(formatUser(BOB, "initial"));
        node.assertUnavailable(BOB);
        node.detachMailbox(BOB);
        assertThat(node.logIn(BOB, "initial")).isNotEqualTo(BOB);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "second"})
    void remembersARemovalThatWasNeverRecorded(String nextPassword) throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.isIsolated = true;
        node.loadFile();
        assertThat(node.directory.authenticate(BOB, "first").join()).isEmpty();
        assertThat(node.resolveMailbox("ann@a.test")).isEqualTo("ann@a.test");
        node.restartNode(formatUser(BOB, nextPassword));
        var lookup = node.directory.resolveRecipient(BOB);
        assertThat(lookup).isNotDone();
        node.isIsolated = false;
        node.store.synchronizeRegistry();
        assertThatThrownBy(lookup::join).hasCauseInstanceOf(UnavailableException.class);
        assertThat(node.store.getStatus().waitingUserCount()).isOne();
    }

    @Test
    void givesANewHashAfterARemovalAnEmptyMailboxOnEveryNode() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode late = startNode(formatUser(BOB, "first"));
        TestNode stopped = startNode(formatUser(BOB, "first"));
        current.loadFile();
        current.loadFile(formatUser(BOB, "second"));
        String mailbox = current.logIn(BOB, "second");
        assertThat(mailbox).isNotEqualTo(BOB);
        late.assertUnavailable(BOB);
        assertThatThrownBy(() -> late.detachMailbox(BOB)).hasMessageContaining("has a newer line");

        late.loadFile();
        late.loadFile(formatUser(BOB, "second"));
        stopped.restartNode(formatUser(BOB, "second"));
        for (TestNode node : List.of(current, late, stopped, startNode(formatUser(BOB, "second")))) {
            assertThat(node.logIn(BOB, "second")).isEqualTo(mailbox);
        }
    }

    @Test
    void keepsADecisionWhenALateNodeRepeatsTheRemoval() throws IOException {
        TestNode current = startNode(DISABLED_BOB);
        TestNode late = startNode(DISABLED_BOB);
        current.loadFile();
        current.loadFile(DISABLED_BOB);
        current.assertUnavailable(BOB);
        current.attachMailbox(BOB, BOB);
        late.loadFile();
        late.loadFile(DISABLED_BOB);
        assertThat(List.of(current.resolveMailbox(BOB), late.resolveMailbox(BOB)))
                .containsOnly(BOB);

        current.loadFile();
        current.loadFile(DISABLED_BOB);
        current.assertUnavailable(BOB);
    }

    @Test
    void makesAPossibleRenameWait() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        TestNode stopped = startNode(formatUser(BOB, "first"));
        node.loadFile(formatUser(CAROL, "first"), RENAME_ALIAS);
        List.of(BOB, CAROL).forEach(node::assertUnavailable);
        assertThat(node.store.getStatus().waitingUsers()).containsExactly(new WaitingUser(CAROL, BOB));
        node.attachMailbox(CAROL, BOB);
        stopped.restartNode(formatUser(CAROL, "first"), RENAME_ALIAS);
        assertThat(List.of(node.resolveMailbox(BOB), stopped.logIn(CAROL, "first")))
                .containsOnly(BOB);
    }

    @Test
    void makesAnotherFormOfTheDomainWait() throws IOException {
        TestNode node = startNode(formatUser("bob@straße.test", "first"));
        node.loadFile(formatUser("bob@xn--strae-oqa.test", "second"));
        assertThat(node.store.getStatus().waitingUsers())
                .containsExactly(new WaitingUser("bob@xn--strae-oqa.test", "bob@straße.test"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotMistakeASuccessorForARename(boolean hasAlias) throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.loadFile(formatUser(CAROL, hasAlias ? "second" : "first"), hasAlias ? RENAME_ALIAS : "");
        assertThat(node.resolveMailbox(CAROL)).isEqualTo(CAROL);
    }

    @Test
    void readsNoRegisterForAnUnchangedLine() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        node.loadFile(formatUser(BOB, "first") + " 1G", formatUser(CAROL, "first"));
        assertThat(node.logIn(BOB, "first")).isEqualTo(BOB);
        assertThat(cluster.accessedKeys).noneMatch(key -> key.contains(BOB));
    }

    @Test
    void attachesAndDetachesMailboxes() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        node.loadFile();
        MailboxAssignments assignments = cluster.createAssignments(node.directory);
        assertThat(assignments.listMailboxes(BOB)).containsExactly(new Mailbox(BOB, 1, false));
        node.loadFile(formatUser(BOB, "second"));
        assertThatThrownBy(() -> assignments.attachMailbox(BOB, "typo@a.test")).hasMessageContaining("does not exist");
        assignments.attachMailbox(BOB, BOB);
        assertThat(startNode(formatUser(BOB, "second")).logIn(BOB, "second")).isEqualTo(BOB);
        assignments.detachMailbox(BOB);
        assertThat(assignments.listMailboxes(BOB))
                .containsExactly(new Mailbox(BOB, 1, false), new Mailbox(node.logIn(BOB, "second"), 0, true));
    }

    @Test
    void recordsMoreRemovalsThanOnePageHolds() throws IOException {
        String[] lines = IntStream.range(0, 5000)
                .mapToObj("user u%d@a.test *"::formatted)
                .toArray(String[]::new);
        TestNode node = startNode(lines);
        node.loadFile();
        assertThat(startNode(lines).store.getStatus().waitingUserCount()).isEqualTo(5000);
    }

    @Test
    void stopsUsingADetachedMailboxOnANodeThatCannotReadTheRegistry() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode isolated = startNode(formatUser(BOB, "first"));
        isolated.isIsolated = true;
        current.detachMailbox(BOB);
        isolated.advanceClock();
        isolated.assertUnavailable(BOB);
        isolated.isIsolated = false;
        assertThat(isolated.resolveMailbox(BOB)).isNotEqualTo(BOB);
    }

    @Test
    void raisesTheUidValidityWheneverAnAddressGetsAnotherMailbox() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"), formatUser(CAROL, "first"));
        List.of(BOB, CAROL).forEach(cluster::deliverMessage);
        List<Long> values = new ArrayList<>(List.of(readUidValidity(node)));
        node.attachMailbox(BOB, CAROL);
        values.add(readUidValidity(node));
        node.detachMailbox(BOB);
        values.add(readUidValidity(node));
        node.attachMailbox(BOB, BOB);
        values.add(readUidValidity(node));
        node.attachMailbox(BOB, BOB);
        assertThat(readUidValidity(node)).isEqualTo(values.getLast());
        for (String id : List.of("7", AccountIds.formatId(BOB))) {
            node.loadFile(formatUser(BOB, "first") + " id=" + id);
            values.add(readUidValidity(node));
        }
        assertThat(values).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void separatesUsersWithoutAPassword() throws IOException {
        TestNode node = startNode(DISABLED_BOB);
        cluster.deliverMessage(BOB);
        node.loadFile();
        node.loadFile(DISABLED_BOB);
        node.assertUnavailable(BOB);
    }

    @Test
    void separatesUsersWithTheSameInitialPasswordHash() throws IOException {
        TestNode node = startNode(formatUser(BOB, "initial"));
        cluster.deliverMessage(BOB);
        node.loadFile(formatUser(BOB, "first"));
        node.attachMailbox(BOB, BOB);
        node.loadFile();
        node.loadFile(formatUser(BOB, "initial"));
        assertThat(node.logIn(BOB, "initial")).isNotEqualTo(BOB);
    }

    @Test
    void givesAFormerUserNoNewMailboxOnAnOutdatedNode() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode outdated = startNode(formatUser(BOB, "first"));
        current.loadFile(formatUser(BOB, "second"));
        current.detachMailbox(BOB);
        String mailbox = current.logIn(BOB, "second");
        cluster.deliverMessage(mailbox);

        assertThatThrownBy(() -> outdated.logIn(BOB, "first")).hasCauseInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> outdated.detachMailbox(BOB)).hasMessageContaining("has a newer line");
        assertThat(current.logIn(BOB, "second")).isEqualTo(mailbox).isNotEqualTo(BOB);
    }

    @Test
    void refusesADetachOnANodeWithAFormerUser() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode outdated = startNode(formatUser(BOB, "first"));
        current.loadFile();
        current.loadFile(formatUser(BOB, "second"));
        String mailbox = current.logIn(BOB, "second");
        assertThatThrownBy(() -> outdated.detachMailbox(BOB)).hasMessageContaining("has a newer line");
        assertThat(current.logIn(BOB, "second")).isEqualTo(mailbox);
    }

    private TestNode startNode(String... lines) throws IOException {
        return new TestNode(cluster, testDirectory, lines);
    }

    private long readUidValidity(TestNode node) {
        return new MailboxClient(cluster, node.resolveMailbox(BOB))
                .readState(Folders.INBOX.getFolderId())
                .getUidValidity();
    }
}
