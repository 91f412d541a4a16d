package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpungeTest {
    @ParameterizedTest
    @ValueSource(strings = {"EXPUNGE", "CLOSE"})
    void removesADeletedMessageThatIsNewToTheSession(String command, @TempDir Path directory) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            ImapFixture.Client client = fixture.selectInbox();
            fixture.deliverMessage("\ndeleted");
            fixture.deliverMessage("\nkept");
            fixture.selectInbox().runCommand("STORE 1 +FLAGS (\\Deleted)");

            client.runCommand(command);

            assertThat(fixture.selectInbox().runCommand("UID SEARCH ALL")).contains("* SEARCH 2");
        }
    }

    @Test
    void failsOnlyAfterItsOtherBatchesHaveEnded(@TempDir Path directory) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("\ndeleted");
            ImapFixture.Client client = fixture.selectInbox();
            client.runCommand("STORE 1 +FLAGS (\\Deleted)");
            for (int count = 1; count < 2048; count *= 2) {
                client.runCommand("COPY 1:* INBOX");
            }
            AtomicBoolean hasSlowBatchEnded = new AtomicBoolean();
            fixture.requests.interceptCommand(
                    command -> command.getUidsList().contains(1L), _ -> ImapFixture.createUnavailableReply());
            fixture.requests.interceptCommand(command -> command.getUidsList().contains(257L), sendRequest -> {
                Thread.sleep(200);
                return sendRequest.get().whenComplete((_, _) -> hasSlowBatchEnded.set(true));
            });

            assertThat(client.tryCommand("EXPUNGE")).contains("tag NO [UNAVAILABLE]");
            assertThat(hasSlowBatchEnded).isTrue();
            client.runCommand("EXPUNGE");
            assertThat(client.runCommand("STATUS INBOX (MESSAGES)")).contains("MESSAGES 0");
        }
    }
}
