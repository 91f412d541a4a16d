package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder has one free keyword bit, and two sessions define a keyword each. */
class ConcurrentKeywordTest {
    @Test
    void refusesAnAppendWhoseKeywordBitIsReassignedBeforeItArrives(@TempDir Path directory) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("\na");
            Client client = fixture.selectInbox();
            Client appendingClient = fixture.selectInbox();
            client.runCommand(IntStream.range(0, 63)
                    .mapToObj(index -> "Used" + index)
                    .collect(Collectors.joining(" ", "STORE 1 FLAGS (", ")")));
            var source = fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
            source.holdCommits();
            appendingClient.sendLine("tag APPEND INBOX (First) {1+}\nb");
            await().until(() -> source.getHeldCommitCount() > 0);

            client.runCommand("STORE 1 +FLAGS (Second)");
            source.releaseCommits();

            assertThat(appendingClient.readUntil("tag ")).contains("tag NO [LIMIT]");
            assertThat(client.runCommand("SEARCH ALL")).endsWith("* SEARCH 1\n");
            assertThat(client.runCommand("SEARCH KEYWORD Second")).endsWith("* SEARCH 1\n");
            client.runCommand("STORE 1 -FLAGS (Second)");
            appendingClient.runCommand("APPEND INBOX (First) {1+}\nb");
            assertThat(client.runCommand("SEARCH KEYWORD First")).endsWith("* SEARCH 2\n");
        }
    }
}
