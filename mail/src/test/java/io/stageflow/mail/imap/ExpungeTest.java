package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
}
