package io.stageflow.server.cli;

import static io.stageflow.server.cli.ReleaseCluster.LOAD_USER;
import static io.stageflow.server.cli.ReleaseCluster.assertExtends;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.cli.ReleaseCluster.FolderContent;
import io.stageflow.server.cli.ReleaseCluster.MailboxContent;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on the data directories and the backups of releases. */
class ReleaseUpgradeTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "09183ccf", "b4d3e84c"})
    void keepsAllMailOfAReleaseThatWasKilledUnderLoad(String release) throws Exception {
        try (ReleaseCluster cluster = new ReleaseCluster(directory, release)) {
            cluster.startNodes();

            cluster.assertRecordedMail();

            for (var mailbox : cluster.expected.mailboxes().entrySet()) {
                cluster.sendMessage(2, mailbox.getKey(), "After the upgrade");
                cluster.waitUntil(() -> cluster.readBodies(mailbox.getKey()).contains("After the upgrade"));
                MailboxContent content = cluster.readMailbox(mailbox.getKey());
                assertExtends(content, mailbox.getValue());
                assertNoUidGap(content, mailbox.getValue());
            }
            if (!release.equals("b4d3e84c")) {
                cluster.waitUntil(
                        () -> cluster.readLog().contains("The search index of the previous release is rebuilt"));
            }
            assertThat(cluster.readLog())
                    .doesNotContain(
                            "differs from that on nodeId", "threw an exception", "The data directory is a copy");
        }
    }

    private static void assertNoUidGap(MailboxContent actual, MailboxContent earlier) {
        earlier.folders().forEach((name, earlierFolder) -> {
            FolderContent folder = actual.folders().get(name);
            assertThat(folder.uidNext() - earlierFolder.uidNext())
                    .as("UIDs assigned in folder=%s since the recording", name)
                    .isEqualTo(folder.messages().stream()
                            .filter(message -> message.uid() >= earlierFolder.uidNext())
                            .count());
        });
    }

    /** The extracted data directories are copies, so their originals may have assigned the next UIDs. */
    @Test
    void skipsUidsOnCopiesFromBeforeTheUpgrade() throws Exception {
        try (ReleaseCluster cluster = new ReleaseCluster(directory, "0.1.0")) {
            cluster.startNodesOnCopies();
            cluster.assertRecordedMail();
            String user = cluster.expected.mailboxes().keySet().stream()
                    .filter(address -> !address.equals(LOAD_USER))
                    .findFirst()
                    .orElseThrow();
            cluster.sendMessage(2, user, "After the restore");
            cluster.waitUntil(() -> cluster.readBodies(user).contains("After the restore"));

            MailboxContent content = cluster.readMailbox(user);
            assertExtends(content, cluster.expected.mailboxes().get(user));
            assertThat(cluster.readLog()).doesNotContain("differs from that on nodeId", "threw an exception");
            Map<String, FolderContent> folders = content.folders();
            cluster.expected.mailboxes().get(user).folders().forEach((name, copiedFolder) -> {
                FolderContent folder = folders.get(name);
                if (folder.uidValidity() == copiedFolder.uidValidity() && folder.uidNext() > copiedFolder.uidNext()) {
                    assertThat(folder.messages().getLast().uid() - copiedFolder.uidNext())
                            .as("UIDs skipped after a start on copies")
                            .isGreaterThanOrEqualTo(1 << 20);
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"09183ccf", "b4d3e84c"})
    void restoresTheBackupOfARelease(String release) throws Exception {
        try (ReleaseCluster cluster = new ReleaseCluster(directory, release)) {
            CommandResult verification = CommandResult.runCommand("verify-backup", directory.resolve("backup"));
            assertThat(verification.exitCode()).as(verification.output()).isZero();
            cluster.createEmptyCluster();

            CommandResult restore = cluster.runCommand("restore", "--keep-uid-validity", directory.resolve("backup"));

            assertThat(restore.exitCode()).as(restore.output()).isZero();
            for (var mailbox : cluster.expected.mailboxes().entrySet()) {
                if (!mailbox.getKey().equals(LOAD_USER)) {
                    assertThat(cluster.readMailbox(mailbox.getKey()))
                            .usingRecursiveComparison()
                            .withEqualsForFieldsMatchingRegexes(
                                    (Long restored, Long recorded) -> restored > recorded, ".*uidNext")
                            .isEqualTo(mailbox.getValue());
                }
            }
        }
    }
}
