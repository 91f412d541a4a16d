package io.stageflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.tls.NodeCredentials;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The admin API can refuse a removed host only if that host lacks the token of every remaining client. */
class HostTokenTest {
    @Test
    @ExpectedFailure(issue = "KB10", message = "admin token of a host that may be removed")
    void givesEachHostItsOwnToken(@TempDir Path authorityDirectory) throws IOException {
        Path remainingDirectory = NodeCredentials.issueCredentials(authorityDirectory, "remaining.test");
        Path removedDirectory = NodeCredentials.issueCredentials(authorityDirectory, "removed.test");
        assertThat(NodeCredentials.readToken(removedDirectory))
                .as("admin token of a host that may be removed")
                .isNotIn(NodeCredentials.readToken(remainingDirectory), NodeCredentials.readToken(authorityDirectory));
    }
}
