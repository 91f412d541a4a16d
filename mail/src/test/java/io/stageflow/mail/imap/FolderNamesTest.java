package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.mailbox.client.MailboxClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderNamesTest {
    @Test
    void servesStoredNamesWithAPeriodAsTheDelimiter(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory, false, List.of(), '.')) {
            fixture.deliverMessage("\na");
            ImapFixture.Client client = fixture.selectInbox();
            client.runCommand("CREATE Work.1/2.");
            client.runCommand("CREATE inbox.Travel");
            client.runCommand("COPY 1 Work.1/2");

            assertThat(new MailboxClient(fixture.runtime.getKeyedClient(), ImapFixture.USER).findFolder("Work/1.2"))
                    .isPresent();
            assertThat(client.runCommand("STATUS Work.1/2 (MESSAGES)"))
                    .isEqualTo("* STATUS \"Work.1/2\" (MESSAGES 1)\n");
            assertThat(client.runCommand("NAMESPACE")).contains("((\"\" \".\"))");
            assertThat(client.runCommand("LIST \"\" %.%")).isEqualTo("""
                    * LIST (\\HasNoChildren) "." "INBOX.Travel"
                    * LIST (\\HasNoChildren) "." "Work.1/2"
                    """);
        }
    }
}
