package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.MailGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An APPEND whose message is on no disk gets NO, and its session continues. */
class RefusedAppendTest {
    @Test
    void answersRefusedCommit(@TempDir Path indexDirectory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(indexDirectory)) {
            var source = fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
            ImapFixture.Client client = fixture.selectInbox();
            source.holdCommits();
            client.sendLine("tag APPEND INBOX {1+}\na");
            await().until(() -> source.getHeldCommitCount() == 1);

            source.failCommits(new RequestNotStoredException("no stream is open"));

            assertThat(client.readUntil("tag ")).startsWith("tag NO [UNAVAILABLE]");
            assertThat(client.runCommand("NOOP")).isEmpty();
        }
    }

    @Test
    void skipsLiteralAfterFailedWrite(@TempDir Path indexDirectory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(indexDirectory)) {
            var source = fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
            ImapFixture.Client client = fixture.selectInbox();
            source.setWriteResult(CompletableFuture.failedFuture(new UnavailableException("no stream is open")));

            assertThat(client.tryCommand("APPEND INBOX {100+}\n" + "a LOGOUT\n".repeat(10)))
                    .startsWith("tag NO [UNAVAILABLE]");

            assertThat(client.runCommand("NOOP")).isEmpty();
            assertThat(source.getOpenUploadCount()).isZero();
            assertThat(source.listRequests()).isEmpty();
        }
    }
}
