package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory of a selected folder counts against the node's budget. */
class FolderViewMemoryTest {
    private static final int UID_RANGE_COUNT = 1 << 14;
    private static final int UID_RANGE_SIZE_BYTES = 2 * Long.BYTES;

    /** What each connection may hold outside the budget. */
    private static final int CONNECTION_ALLOWANCE_BYTES = 128 * 1024;

    @Test
    @ExpectedFailure(issue = "KB55", message = "reserved bytes while a fragmented folder is selected")
    void reservesMemoryForTheViewOfAFragmentedFolder(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("\nretained");
            fixture.deliverMessage("\nexpunged");
            Client client = fixture.selectInbox();
            client.runCommand("STORE 2 +FLAGS.SILENT (\\Deleted)");
            for (int pairCount = 1; pairCount < UID_RANGE_COUNT; pairCount *= 2) {
                client.runCommand("COPY 1:* INBOX");
            }
            client.runCommand("CLOSE");
            assertThat(client.runCommand("SELECT INBOX")).contains("* " + UID_RANGE_COUNT + " EXISTS");
            // SELECT has released its own memory by then, and NOOP holds at most MIN_CONTENT_BYTES.
            client.runCommand("NOOP");

            assertThat(fixture.resources.contentMemory.getUsedAmount()
                            + fixture.resources.commandMemory.getUsedAmount())
                    .as("reserved bytes while a fragmented folder is selected")
                    .isGreaterThanOrEqualTo(UID_RANGE_COUNT * UID_RANGE_SIZE_BYTES - CONNECTION_ALLOWANCE_BYTES);
        }
    }
}
