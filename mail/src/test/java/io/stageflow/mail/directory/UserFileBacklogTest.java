package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.TestNode.formatUser;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Frequent edits of the user file, of which two nodes load different subsets. */
class UserFileBacklogTest {
    private static final String BOB = "bob@a.test";
    private static final int EDIT_COUNT = 20;

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    @ExpectedFailure(issue = "VA5", message = "validity of a replaced password after frequent edits")
    void revokesAPasswordAfterFrequentEdits() throws IOException {
        String bobLine = formatUser(BOB, "first");
        List<TestNode> nodes =
                List.of(new TestNode(cluster, testDirectory, bobLine), new TestNode(cluster, testDirectory, bobLine));
        for (int index = 0; index < EDIT_COUNT; index++) {
            nodes.get(index % nodes.size()).loadFile(bobLine, "user user%d@a.test *".formatted(index));
        }
        for (TestNode node : nodes) {
            node.loadFile(formatUser(BOB, "second"));
            assertThat(node.store.findUsers(List.of(BOB)).getFirst().checkPassword("first"))
                    .as("validity of a replaced password after frequent edits")
                    .isFalse();
        }
    }
}
