package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderCommandsTest {
    @TempDir
    private Path directory;

    @Test
    void listsEachAncestorOnce() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fixture.selectInbox();
            for (String name : List.of("a/b/c", "a/b/d/e", "a/b-x/f", "a-y", "a/b/d")) {
                client.runCommand("CREATE " + name);
                client.runCommand("SUBSCRIBE " + name);
            }
            assertThat(client.runCommand("LIST \"\" a*").lines())
                    .containsExactlyInAnyOrder(
                            "* LIST (\\HasNoChildren) \"/\" \"a-y\"",
                            "* LIST (\\Noselect \\HasChildren) \"/\" \"a\"",
                            "* LIST (\\Noselect \\HasChildren) \"/\" \"a/b-x\"",
                            "* LIST (\\HasNoChildren) \"/\" \"a/b-x/f\"",
                            "* LIST (\\Noselect \\HasChildren) \"/\" \"a/b\"",
                            "* LIST (\\HasNoChildren) \"/\" \"a/b/c\"",
                            "* LIST (\\HasChildren) \"/\" \"a/b/d\"",
                            "* LIST (\\HasNoChildren) \"/\" \"a/b/d/e\"");
            assertThat(client.runCommand("LSUB \"\" a/%").lines())
                    .containsExactlyInAnyOrder(
                            "* LSUB (\\Noselect) \"/\" \"a/b-x\"", "* LSUB (\\Noselect) \"/\" \"a/b\"");
        }
    }

    @Test
    void reportsAppendLimitInStatus() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            assertThat(fixture.selectInbox().runCommand("STATUS INBOX (APPENDLIMIT)"))
                    .endsWith("(APPENDLIMIT 1048576)\n");
        }
    }

    @Test
    void confirmsDeletionOfSelectedFolderBeforeBye() throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fixture.selectInbox();
            client.runCommand("CREATE a");
            client.runCommand("SELECT a");
            assertThat(client.runCommand("DELETE a")).isEmpty();
            assertThat(client.readUntil("*")).startsWith("* BYE The selected folder was deleted");
        }
    }
}
