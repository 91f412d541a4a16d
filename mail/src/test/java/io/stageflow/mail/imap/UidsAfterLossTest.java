package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.UidValidityTest.readUidValidity;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.MailGraph;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.MessageUploads;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client that has synchronized with a state that is then lost can tell the new state from it. */
class UidsAfterLossTest {
    @AutoClose
    private ImapFixture lostState;

    @AutoClose
    private ImapFixture newState;

    @BeforeEach
    void openFixtures(@TempDir Path lostDirectory, @TempDir Path newDirectory) throws IOException {
        lostState = new ImapFixture(lostDirectory);
        newState = new ImapFixture(newDirectory);
    }

    @Test
    @ExpectedFailure(issue = "KB41", message = "UIDVALIDITY and UID of the message imported after the replay")
    void importDoesNotReuseTheUidOfALostCopy() throws IOException {
        for (ImapFixture fixture : List.of(lostState, newState)) {
            fixture.deliverMessage("\ncontent");
            fixture.runtime.getKeyedClient().setReplayCount(1);
            importMessage(fixture, 1);
        }
        lostState.selectInbox().runCommand("COPY 1 Imported");
        String lostCopyId = readSecondMessageId(lostState);

        newState.runtime.getKeyedClient().setReplayCount(2);
        importMessage(newState, 2);
        assertThat(readSecondMessageId(newState))
                .as("UIDVALIDITY and UID of the message imported after the replay")
                .isNotEqualTo(lostCopyId);
    }

    @Test
    @ExpectedFailure(issue = "KB42", message = "UIDVALIDITY of a cluster that is rebuilt after a double loss")
    void uidValidityDoesNotFallInARebuiltCluster() throws IOException {
        lostState.selectInbox();
        // A loss generation is the time of the loss in minutes.
        lostState
                .runtime
                .getKeyedClient()
                .setLossGeneration(TimeUnit.SECONDS.toMinutes(Instant.now().getEpochSecond()));
        long earlierValidity = readUidValidity(lostState.selectInbox(), "INBOX");

        assertThat(readUidValidity(newState.selectInbox(), "INBOX"))
                .as("UIDVALIDITY of a cluster that is rebuilt after a double loss")
                .isGreaterThanOrEqualTo(earlierValidity);
    }

    private static String readSecondMessageId(ImapFixture fixture) throws IOException {
        Client client = fixture.selectInbox();
        long uidValidity = readUidValidity(client, "Imported");
        assertThat(client.runCommand("SELECT Imported")).contains("* 2 EXISTS");
        return uidValidity + " " + client.runCommand("FETCH 2 UID");
    }

    private static void importMessage(ImapFixture fixture, long uid) {
        MailboxCommand.Builder command =
                MailboxCommand.newBuilder().setFolderId(4).setFolderName("Imported");
        command.getImportMessagesBuilder()
                .setSourceUidValidity(77)
                .setPreviousSourceUid(uid - 1)
                .addMessagesBuilder()
                .getMessageBuilder()
                .setUid(uid);
        MessageUploads.commitMessage(
                        fixture.runtime
                                .getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE)
                                .uploadBody(new byte[] {'\r', '\n'}),
                        ImapFixture.USER,
                        command)
                .join();
    }
}
