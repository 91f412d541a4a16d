package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.LdapAccounts;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A double loss that undoes account changes gives no user the mailbox of a former one. */
class RegistryLossTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";
    private static final String ROOT_KEY = "Registry:";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private TestNode node;
    private String secondMailbox;

    @BeforeEach
    void reassignAddress() throws IOException {
        node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(node.resolveMailbox(BOB));
        node.loadFile();
        node.loadFile(formatUser(BOB, "second"));
        secondMailbox = node.logIn(BOB, "second");
        assertThat(secondMailbox).isNotEqualTo(BOB);
        cluster.deliverMessage(secondMailbox);
    }

    @Test
    void failsTemporarilyOnEveryNodeUntilTheOperatorAttachesAMailbox() throws IOException {
        cluster.loseStateAndReplayLog();
        node.restartNode(formatUser(BOB, "second"));
        TestNode wipedNode = new TestNode(cluster, testDirectory, formatUser(BOB, "second"));
        node.assertUnavailable(BOB);
        wipedNode.assertUnavailable(BOB);
        assertThat(node.resolveMailbox("ann@a.test")).isEqualTo("ann@a.test");

        cluster.createAssignments(node.directory).attachMailbox(BOB, secondMailbox);
        assertThat(node.logIn(BOB, "second")).isEqualTo(secondMailbox).isEqualTo(wipedNode.logIn(BOB, "second"));
    }

    @Test
    void doesNotRenameALostAccount() throws IOException {
        cluster.loseKeys(key -> key.equals(ROOT_KEY + BOB));
        node.loadFile(formatUser(CAROL, "second"), "alias " + BOB + " " + CAROL);
        node.assertUnavailable(CAROL);
    }

    @Test
    void keepsAssignmentsIfOnlyTheRootIsLost() throws IOException {
        node.loadFile(formatUser(BOB, "third"));
        node.attachMailbox(BOB, secondMailbox);
        cluster.loseKeys(ROOT_KEY::equals);
        node.restartNode(formatUser(BOB, "third"));
        assertThat(node.logIn(BOB, "third")).isEqualTo(secondMailbox);
        assertThat(new TestNode(cluster, testDirectory, formatUser(BOB, "third")).logIn(BOB, "third"))
                .isEqualTo(secondMailbox);
    }

    @Test
    void recordsLaterChangesOfOtherAddresses() throws IOException {
        cluster.loseStateAndReplayLog();
        node.restartNode(formatUser(CAROL, "first"));
        node.loadFile();
        node.loadFile(formatUser(CAROL, "first"));
        node.assertUnavailable(CAROL);
        node.attachMailbox(CAROL, CAROL);
        assertThat(node.logIn(CAROL, "first")).isEqualTo(CAROL);
    }

    @Test
    void returnsItsReplayedMailboxToAnLdapEntry() {
        LdapAccounts accounts = new LdapAccounts(new AccountRegistry(cluster), List.of(), _ -> true);
        cluster.deliverMessage(accounts.resolveMailbox(new LdapAccounts.User("first", List.of(CAROL), 1, 1)));
        LdapAccounts.User secondUser = new LdapAccounts.User("second", List.of(CAROL), 2, 2);
        String mailbox = accounts.resolveMailbox(secondUser);
        cluster.deliverMessage(mailbox);
        cluster.loseStateAndReplayLog();
        assertThat(accounts.resolveMailbox(secondUser)).isEqualTo(mailbox).isNotEqualTo(CAROL);
    }

    @Test
    @ExpectedFailure(issue = "KB22", message = "mailbox of the address's second user after a double loss")
    void keepsUsersSeparateIfEveryNodeThatSawTheChangeIsLost() throws IOException {
        cluster.loseStateAndReplayLog();
        node.wipeDisk();
        node.restartNode(formatUser(BOB, "second"));
        assertThat(node.logIn(BOB, "second"))
                .as("mailbox of the address's second user after a double loss")
                .isEqualTo(secondMailbox);
    }

    @Test
    void keepsTheMailboxOfAnIdIfEveryRecordIsLost() throws IOException {
        String line = formatUser(BOB, "second") + " id=" + AccountIds.formatId(secondMailbox);
        cluster.loseStateAndReplayLog();
        node.wipeDisk();
        node.restartNode(line);
        assertThat(node.logIn(BOB, "second")).isEqualTo(secondMailbox);
    }
}
