package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.directory.UserFileStatus.WaitingUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a rename or a rollback, a line without an id keeps the mailbox that its mail was delivered to, or waits. */
class MailboxContinuityTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";
    private static final String DAVE = "dave@a.test";
    private static final String UNICODE_ADDRESS = "bob@straße.test";
    private static final String ASCII_ADDRESS = "bob@xn--strae-oqa.test";
    private static final String RENAME_ALIAS = "alias bob@a.test carol@a.test";
    private static final String[] RENAMED_LINES = {formatUser(CAROL, "first"), RENAME_ALIAS};

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheMailboxWhenTheDomainChangesItsForm(boolean isRemovedFirst) throws IOException {
        TestNode node = startNode(formatUser(UNICODE_ADDRESS, "first"));
        cluster.deliverMessage(UNICODE_ADDRESS);
        assertThat(node.logIn(ASCII_ADDRESS, "first")).isEqualTo(UNICODE_ADDRESS);
        if (isRemovedFirst) {
            node.loadFile();
        }
        node.loadFile(formatUser(ASCII_ADDRESS, "first"));
        node.assertUnavailable(ASCII_ADDRESS);
        node.attachMailbox(ASCII_ADDRESS, UNICODE_ADDRESS);
        assertThat(node.logIn(ASCII_ADDRESS, "first")).isEqualTo(UNICODE_ADDRESS);
    }

    @Test
    void separatesSuccessiveUsersWithDifferentDomainForms() throws IOException {
        TestNode current = startNode(formatUser(UNICODE_ADDRESS, "first"));
        TestNode late = startNode(formatUser(UNICODE_ADDRESS, "first"));
        current.loadFile();
        current.loadFile(formatUser(ASCII_ADDRESS, "second"));
        assertThat(current.logIn(ASCII_ADDRESS, "second")).isEqualTo(ASCII_ADDRESS);
        cluster.deliverMessage(ASCII_ADDRESS);
        // Without the removal, this is the edit of a password change.
        late.loadFile(formatUser(ASCII_ADDRESS, "second"));
        late.assertUnavailable(ASCII_ADDRESS);
        late.attachMailbox(ASCII_ADDRESS, ASCII_ADDRESS);
        assertThat(current.logIn(ASCII_ADDRESS, "second")).isEqualTo(ASCII_ADDRESS);
        current.loadFile(formatUser(UNICODE_ADDRESS, "first"));
        current.assertUnavailable(ASCII_ADDRESS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "initial"})
    void deliversNothingOnAJoiningNodeThatHasARenameFirst(String firstPassword) throws IOException {
        TestNode current = startNode(formatUser(BOB, firstPassword));
        if (!firstPassword.equals("first")) {
            current.loadFile(formatUser(BOB, "first"));
            current.attachMailbox(BOB, BOB);
        }
        cluster.deliverMessage(BOB);
        TestNode joining = startNode(RENAMED_LINES);
        List.of(BOB, CAROL).forEach(joining::assertUnavailable);
        assertThat(joining.store.getStatus().waitingUsers()).containsExactly(new WaitingUser(CAROL, BOB));

        current.loadFile(RENAMED_LINES);
        current.attachMailbox(CAROL, BOB);
        assertThat(joining.resolveMailbox(CAROL)).isEqualTo(BOB);
    }

    @Test
    void deliversNothingOnAJoiningNodeThatHasARenameToTheAddressOfARemovedUser() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"), formatUser(CAROL, "other"));
        List.of(BOB, CAROL).forEach(cluster::deliverMessage);
        current.loadFile(formatUser(BOB, "first"));
        TestNode joining = startNode(RENAMED_LINES);
        joining.assertUnavailable(CAROL);

        current.loadFile(RENAMED_LINES);
        joining.assertUnavailable(CAROL);
        current.attachMailbox(CAROL, BOB);
        assertThat(joining.resolveMailbox(CAROL)).isEqualTo(BOB);
    }

    @Test
    void servesUsersWithAnAliasOnAJoiningNode() throws IOException {
        String[] lines = {formatUser(BOB, "first"), "alias info@a.test " + BOB, "", ""};
        startNode(lines);
        cluster.deliverMessage(BOB);
        lines[2] = formatUser(CAROL, "first");
        lines[3] = "alias sales@a.test " + CAROL;
        TestNode joining = startNode(lines);
        assertThat(joining.resolveMailbox("info@a.test")).isEqualTo(BOB);
        assertThat(joining.resolveMailbox("sales@a.test")).isEqualTo(CAROL);
    }

    @Test
    void servesAnEarlierUserWithASharedHashAndTheAliasOfARemovedOne() throws IOException {
        startNode(formatUser(BOB, "first"), formatUser(CAROL, "first")).loadFile(RENAMED_LINES);
        assertThat(startNode(RENAMED_LINES).logIn(CAROL, "first")).isEqualTo(CAROL);
    }

    @Test
    void keepsARemovalAndARenameThatAnIsolatedNodeHasLoaded() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"), formatUser(DAVE, "third"));
        List.of(BOB, DAVE).forEach(cluster::deliverMessage);
        node.isIsolated = true;
        node.loadFile(formatUser(BOB, "first"));
        node.loadFile(formatUser(DAVE, "second"), formatUser(CAROL, "first"), RENAME_ALIAS);
        node.isIsolated = false;
        List.of(DAVE, CAROL).forEach(node::assertUnavailable);
    }

    @Test
    void keepsARenameWhoseHashChangesBeforeItIsRecorded() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        node.isIsolated = true;
        node.loadFile(RENAMED_LINES);
        node.loadFile(formatUser(CAROL, "second"), RENAME_ALIAS);
        node.isIsolated = false;
        node.store.synchronizeRegistry();
        assertThat(node.store.getStatus().waitingUsers())
                .as("waiting users after a rename and a new hash")
                .containsExactly(new WaitingUser(CAROL, BOB));
    }

    @Test
    void keepsADetachThatFollowsARename() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode stopped = startNode(formatUser(BOB, "first"));
        current.loadFile(RENAMED_LINES);
        current.detachMailbox(CAROL);
        String mailbox = current.logIn(CAROL, "first");
        stopped.restartNode(RENAMED_LINES);
        assertThat(stopped.logIn(CAROL, "first")).isEqualTo(mailbox).isNotEqualTo(BOB);
    }

    @Test
    void revertsARenameToTheAddressOfARemovedUser() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"), formatUser(CAROL, "other"));
        List.of(BOB, CAROL).forEach(cluster::deliverMessage);
        node.loadFile(formatUser(BOB, "first"));
        for (int iteration = 0; iteration < 2; iteration++) {
            node.loadFile(RENAMED_LINES);
            node.assertUnavailable(CAROL);
            node.attachMailbox(CAROL, BOB);
            assertThat(node.logIn(CAROL, "first")).isEqualTo(BOB);
            node.loadFile(formatUser(BOB, "first"), formatUser(CAROL, "other"));
            for (String address : List.of(BOB, CAROL)) {
                node.assertUnavailable(address);
                node.attachMailbox(address, address);
                assertThat(node.resolveMailbox(address)).isEqualTo(address);
            }
        }
    }

    @Test
    void givesANewLineWithTheFormerHashNoMailboxOfARenamedUser() throws IOException {
        TestNode node = startNode(formatUser(BOB, "first"));
        cluster.deliverMessage(BOB);
        node.loadFile(RENAMED_LINES);
        node.attachMailbox(CAROL, BOB);
        node.loadFile(formatUser(CAROL, "first"), formatUser(BOB, "first"));
        assertThat(node.logIn(CAROL, "first")).isEqualTo(BOB);
        node.assertUnavailable(BOB);
    }

    @Test
    void separatesANewUserAfterARemovalThatIsUnorderedWithARollback() throws IOException {
        TestNode stopped = startNode(formatUser(BOB, "first"));
        TestNode running = startNode(formatUser(BOB, "first"));
        stopped.loadFile(formatUser(DAVE, "other"));
        stopped.loadFile(formatUser(BOB, "first"));
        stopped.attachMailbox(BOB, BOB);
        running.loadFile();
        stopped.restartNode(formatUser(BOB, "second"));
        running.loadFile(formatUser(BOB, "second"));
        assertThat(running.logIn(BOB, "second")).isNotEqualTo(BOB).isEqualTo(stopped.logIn(BOB, "second"));
    }

    @Test
    void keepsARestoredAccountIfALateNodeLoadsAVersionThatPredatesItsRemoval() throws IOException {
        TestNode current = startNode(formatUser(BOB, "first"));
        TestNode late = startNode(formatUser(BOB, "first"));
        current.loadFile();
        for (String password : List.of("first", "second")) {
            current.loadFile(formatUser(BOB, password));
            current.attachMailbox(BOB, BOB);
        }
        late.loadFile(formatUser(DAVE, "other"));
        late.loadFile(formatUser(BOB, "second"));
        assertThat(List.of(current.logIn(BOB, "second"), late.logIn(BOB, "second")))
                .containsOnly(BOB);
    }

    private TestNode startNode(String... lines) throws IOException {
        return new TestNode(cluster, testDirectory, lines);
    }
}
