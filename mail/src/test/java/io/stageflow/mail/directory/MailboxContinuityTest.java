package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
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
    @ExpectedFailure(issue = "AC1", message = "mailbox after a change to the domain's ASCII form")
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
    @ExpectedFailure(issue = "AC2", message = "mailbox that the joining node delivered to")
    void keepsMailFromAJoiningNodeThatHasARenameFirst() throws IOException {
        TestNode current = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(current.resolveMailbox(BOB));
        String[] renamedLines = {formatUser(CAROL, "first"), "alias " + BOB + " " + CAROL};
        String deliveryMailbox = new TestNode(cluster, testDirectory, renamedLines).resolveMailbox(CAROL);
        cluster.deliverMessage(deliveryMailbox);

        current.loadFile(renamedLines);
        assertThat(deliveryMailbox)
                .as("mailbox that the joining node delivered to")
                .isEqualTo(current.logIn(CAROL, "first"))
                .isEqualTo(BOB);
    }

    @Test
    @ExpectedFailure(issue = "KB22", message = "mailbox of the address's second user after a double loss")
    void keepsUsersSeparateAfterADoubleLoss() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        cluster.deliverMessage(node.resolveMailbox(BOB));
        node.loadFile();
        node.loadFile(formatUser(BOB, "second"));
        String secondMailbox = node.logIn(BOB, "second");
        assertThat(secondMailbox).isNotEqualTo(BOB);
        cluster.deliverMessage(secondMailbox);

        cluster.loseStateAndReplayLog();
        node.restartNode(formatUser(BOB, "second"));
        assertThat(node.logIn(BOB, "second"))
                .as("mailbox of the address's second user after a double loss")
                .isEqualTo(secondMailbox);
    }
}
