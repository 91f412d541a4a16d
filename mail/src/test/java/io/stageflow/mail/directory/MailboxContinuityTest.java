package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An account keeps the mailbox that its mail was delivered to. */
class MailboxContinuityTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    void keepsTheMailboxWhenTheDomainChangesItsForm() throws IOException {
        String unicodeAddress = "bob@straße.test";
        String asciiAddress = "bob@xn--strae-oqa.test";
        TestNode node = new TestNode(cluster, testDirectory, formatUser(unicodeAddress, "first"));
        String mailbox = node.resolveMailbox(unicodeAddress);
        cluster.deliverMessage(mailbox);
        assertThat(node.logIn(asciiAddress, "first")).isEqualTo(mailbox);

        node.loadFile(formatUser(asciiAddress, "first"));
        assertThat(node.logIn(asciiAddress, "first"))
                .as("mailbox after a change to the domain's ASCII form")
                .isEqualTo(mailbox);
    }

    @Test
    void keepsMailFromAJoiningNodeThatHasARenameFirst() throws IOException {
        TestNode current = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(current.resolveMailbox(BOB));
        String[] renamedLines = {formatUser(CAROL, "first"), "alias " + BOB + " " + CAROL};
        TestNode joining = new TestNode(cluster, testDirectory, renamedLines);
        for (String address : List.of(BOB, CAROL)) {
            assertThatThrownBy(() -> joining.resolveMailbox(address)).hasCauseInstanceOf(UnavailableException.class);
        }

        current.loadFile(renamedLines);
        assertThat(joining.resolveMailbox(CAROL))
                .as("mailbox that the joining node delivered to")
                .isEqualTo(current.logIn(CAROL, "first"))
                .isEqualTo(BOB);
    }

    @Test
    void keepsTheMailboxWhenAnotherEditAlsoChangesTheDomainForm() throws IOException {
        String unicodeAddress = "bob@straße.test";
        String asciiAddress = "bob@xn--strae-oqa.test";
        TestNode node = new TestNode(cluster, testDirectory, formatUser(unicodeAddress, "first"));
        node.loadFile();
        node.loadFile(formatUser(asciiAddress, "first"));
        assertThat(node.logIn(asciiAddress, "first")).as("undone removal").isEqualTo(unicodeAddress);
        node.loadFile(formatUser(unicodeAddress, "second"));
        assertThat(node.logIn(asciiAddress, "second")).as("password change").isEqualTo(unicodeAddress);
        node.loadFile(formatUser(CAROL, "second"), "alias " + asciiAddress + " " + CAROL);
        assertThat(node.logIn(CAROL, "second")).as("rename").isEqualTo(unicodeAddress);
        node.loadFile(formatUser(CAROL, "second"), formatUser(asciiAddress, "second"));
        assertThat(node.logIn(asciiAddress, "second")).as("next user").isNotEqualTo(unicodeAddress);
    }

    @Test
    void servesUsersWithAnAliasOnAJoiningNodeUnlessTheyMayBeRenamed() throws IOException {
        String[] lines = {formatUser(BOB, "first"), "alias info@a.test " + BOB, "", ""};
        TestNode current = new TestNode(cluster, testDirectory, lines);
        cluster.deliverMessage(BOB);
        lines[2] = formatUser(CAROL, "first");
        lines[3] = "alias sales@a.test " + CAROL;
        TestNode joining = new TestNode(cluster, testDirectory, lines);
        joining.restartNode(lines);
        assertThat(joining.resolveMailbox("info@a.test")).isEqualTo(BOB);
        assertThat(joining.resolveMailbox("ann@a.test")).isEqualTo("ann@a.test");
        assertThatThrownBy(() -> joining.resolveMailbox(CAROL)).hasCauseInstanceOf(UnavailableException.class);
        current.loadFile(lines);
        assertThat(joining.resolveMailbox(CAROL)).isEqualTo(CAROL);
    }

    @Test
    void separatesSuccessiveUsersWithDifferentDomainForms() throws IOException {
        String unicodeAddress = "bob@straße.test";
        String asciiAddress = "bob@xn--strae-oqa.test";
        TestNode current = new TestNode(cluster, testDirectory, formatUser(unicodeAddress, "first"));
        TestNode late = new TestNode(cluster, testDirectory, formatUser(unicodeAddress, "first"));
        current.loadFile();
        for (TestNode node : List.of(current, late)) {
            node.loadFile(formatUser(asciiAddress, "second"));
            assertThat(node.logIn(asciiAddress, "second")).isEqualTo(asciiAddress);
        }
        current.loadFile(formatUser(unicodeAddress, "first"));
        assertThat(current.logIn(asciiAddress, "first")).isEqualTo(unicodeAddress);
    }
}
