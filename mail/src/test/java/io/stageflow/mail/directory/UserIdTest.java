package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.directory.UserFileStatus.WaitingUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The id of a line alone decides its mailbox (I15). */
class UserIdTest {
    private static final String BOB = "bob@a.test";
    private static final String CAROL = "carol@a.test";

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final List<String> problems = new ArrayList<>();

    @Test
    void followsTheIdThroughAnyEditWithoutTheRegistry() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first") + " id=7");
        String mailbox = node.logIn(BOB, "first");
        cluster.isUnavailable = true;
        node.advanceClock();
        node.loadFile(formatUser(BOB, "first") + " id=8");
        assertThat(node.logIn(BOB, "first")).isNotIn(mailbox, BOB);
        node.loadFile();
        node.loadFile(formatUser(CAROL, "second") + " 1G id=7");
        assertThat(node.logIn(CAROL, "second")).isEqualTo(mailbox);
        assertThatThrownBy(() -> node.detachMailbox(CAROL)).hasMessageContaining("write a new id");
        assertThatThrownBy(() -> node.attachMailbox(CAROL, BOB)).hasMessageContaining("id=" + AccountIds.formatId(BOB));
    }

    @Test
    void makesALineWaitThatLosesItsId() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first") + " id=7");
        String mailbox = node.resolveMailbox(BOB);
        node.loadFile(formatUser(BOB, "first"));
        assertThat(node.store.getStatus().waitingUsers()).containsExactly(new WaitingUser(BOB, mailbox));
    }

    @Test
    void keepsTheMailboxOfARenamedUserFromANewLineAtItsFormerAddress() throws IOException {
        TestNode node = new TestNode(
                cluster,
                testDirectory,
                formatUser(CAROL, "first") + " id=" + AccountIds.formatId(BOB),
                formatUser(BOB, "second"));
        node.assertUnavailable(BOB);
    }

    @Test
    void addsIdsAndChangesNothingElse() throws Exception {
        TestNode node = new TestNode(cluster, testDirectory, formatUser(BOB, "first"));
        node.loadFile();
        String bobLine = formatUser(BOB, "second").replace(' ', ';') + ";1.5 GB";
        String content =
                "\uFEFF# users\r\n\r\nuser\tAnn@a.test\t*$1  # comment\r" + bobLine + "$2\nalias all@a.test " + BOB;
        node.offerContent(content.replaceAll("[$][12](?=\\s)", ""));
        node.confirmHeldFile();
        TestNode late = new TestNode(cluster, testDirectory, bobLine, "alias all@a.test " + BOB);
        String mailbox = node.logIn(BOB, "second");
        Path file = Files.writeString(testDirectory.resolve("copy.txt"), content.replaceAll("[$][12](?=\\s)", ""));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        Path link = Files.createSymbolicLink(testDirectory.resolve("link.txt"), file);

        assertThat(insertIds(node, link)).isEqualTo(new IdInserter.Counts(2, 0));

        assertThat(Files.readString(file))
                .isEqualTo(content.replace("$1 ", "\tid=" + AccountIds.formatId("ann@a.test") + " ")
                        .replace("$2\n", ";id=" + AccountIds.formatId(mailbox) + "\n"));
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
        assertThat(link).isSymbolicLink();
        assertThat(insertIds(node, link)).isEqualTo(new IdInserter.Counts(0, 0));
        node.offerContent(Files.readString(file));
        assertThat(node.store.getStatus().hold()).isNull();
        assertThat(List.of(node.logIn(BOB, "second"), late.logIn(BOB, "second")))
                .containsOnly(mailbox);
    }

    @Test
    void addsNoIdThatIsUnknownOrShared() throws Exception {
        String[] lines = {formatUser(BOB, "first"), formatUser(CAROL, "first"), ""};
        TestNode node = new TestNode(cluster, testDirectory, lines);
        cluster.deliverMessage("ann@a.test");
        node.attachMailbox(CAROL, "ann@a.test");
        lines[0] = formatUser(BOB, "second");
        node.loadFile(lines);
        lines[2] = "user dave@a.test *";
        Path file = Files.writeString(testDirectory.resolve("copy.txt"), TestNode.formatContent(lines));

        assertThat(insertIds(node, file)).isEqualTo(new IdInserter.Counts(1, 3));

        assertThat(String.join("\n", problems))
                .containsSubsequence("line 2", "directory attach", "line 3", "shares", "line 4", "has not loaded");
        cluster.isUpgrading = true;
        assertThatThrownBy(() -> insertIds(node, file)).hasMessageContaining("not all nodes are upgraded");
    }

    private IdInserter.Counts insertIds(TestNode node, Path file) throws IOException, InterruptedException {
        return IdInserter.insertIds(file, new IdLookup(node.store, TestCluster.DOMAINS)::findMailboxes, problems::add);
    }
}
