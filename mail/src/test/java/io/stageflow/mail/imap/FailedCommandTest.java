package io.stageflow.mail.imap;

import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.InterceptingClient.Interceptor;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a command that fails leaves behind, by default at stage version 3, where the session sends a COPY in batches.
 */
class FailedCommandTest extends ImapTestBase {
    private static final Interceptor LOSE_REPLY =
            sendRequest -> sendRequest.get().thenCompose(_ -> ImapFixture.createUnavailableReply());

    private Client client;
    private Client otherClient;

    @BeforeEach
    void setUpMailbox() throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(3);
        Stream.of("\na", "\nb", "\nc", "\nd").forEach(fixture::deliverMessage);
        client = fixture.selectInbox();
        for (int messageCount = 4; messageCount < 1024; messageCount *= 2) {
            client.runCommand("COPY 1:* INBOX");
        }
        otherClient = fixture.selectInbox();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void copyRemovesABatchWhoseReplyWasLost(int batchIndex) throws IOException {
        client.runCommand("COPY 1 Junk");
        fixture.requests.interceptBatch(batchIndex, LOSE_REPLY);
        assertThat(client.tryCommand("COPY 1:* Junk")).contains("tag NO [UNAVAILABLE]");
        assertJunkCount(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void copyKeepsCopiesThatAClientHasSeenAndGetsNoRefusal(int stageVersion) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        fixture.requests.interceptBatch(2, sendRequest -> {
            assertJunkCount(512);
            otherClient.runCommand("STORE 1:* +FLAGS.SILENT (\\Deleted)");
            otherClient.runCommand("EXPUNGE");
            return sendRequest.get();
        });

        client.sendLine("tag COPY 1:* Junk\nnext LOGOUT");

        assertThat(client.readUntil("* BYE")).doesNotContain("tag ");
        assertJunkCount(512);
        assertThat(fixture.runtime.getKeyedClient().listReleases()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatAClientHasSeenCompletesAfterAnOutage(boolean isBatchApplied) throws IOException {
        fixture.requests.interceptBatch(2, sendRequest -> {
            assertJunkCount(512);
            return isBatchApplied ? LOSE_REPLY.interceptRequest(sendRequest) : ImapFixture.createUnavailableReply();
        });

        assertThat(client.tryCommand("COPY 1:* Junk"))
                .containsPattern(isBatchApplied ? "tag OK COPY" : "tag OK \\[COPYUID \\d+ 1:1024 1:1024]");
        assertJunkCount(1024);
    }

    @Test
    void copyGetsNoRefusalAfterAPermanentFirstBatchWhoseReplyWasLost() throws IOException {
        fixture.requests.interceptBatch(0, sendRequest -> {
            sendRequest.get().join();
            assertJunkCount(256);
            otherClient.runCommand("STORE 257 +FLAGS.SILENT (\\Deleted)");
            otherClient.runCommand("EXPUNGE");
            return ImapFixture.createUnavailableReply();
        });

        client.sendLine("tag COPY 1:* Junk\nnext LOGOUT");

        assertThat(client.readUntil("* BYE")).doesNotContain("tag ");
        assertJunkCount(256);
    }

    @Test
    void readerDoesNotWaitForCopiesThatStartAfterItsQuery() throws IOException {
        AtomicInteger copyCount = new AtomicInteger();
        for (int index = 0; index < 100; index++) {
            fixture.requests.interceptQuery(
                    query -> query.getFolderId() == Folders.JUNK.getFolderId() || query.hasOpening(),
                    runBefore(() -> startCopy(copyCount.incrementAndGet())));
        }

        // The query by name finds a pending copy, so the second query is the one whose result is reported.
        assertJunkCount(2);
    }

    @Test
    void readerOmitsCopiesThatWereRemovedAfterItsQuery() throws IOException {
        startCopy(1);
        fixture.requests.interceptCommand(MailboxCommand::hasAbortCopy, runBefore(() -> {
            MailboxCommand.Builder abort = MailboxCommand.newBuilder().setFolderId(Folders.JUNK.getFolderId());
            abort.getAbortCopyBuilder().setCopyId(1);
            fixture.executeAtOffset(0, abort);
            return startCopy(2);
        }));

        assertThat(otherClient.runCommand("STATUS Junk (MESSAGES UIDNEXT)")).contains("(MESSAGES 1 UIDNEXT 3)");
    }

    @Test
    void readerSeesNoCopiesOnceTheirRemovalHasBegun() throws IOException {
        AtomicReference<String> status = new AtomicReference<>();
        fixture.requests.interceptBatch(3, _ -> ImapFixture.createUnavailableReply());
        fixture.requests.interceptCommand(MailboxCommand::hasAbortCopy, sendRequest -> {
            CompletableFuture<byte[]> reply = sendRequest.get();
            status.set(otherClient.runCommand("STATUS Junk (MESSAGES)"));
            return reply;
        });

        assertThat(client.tryCommand("COPY 1:* Junk")).contains("tag NO [UNAVAILABLE]");
        assertThat(status.get()).contains("(MESSAGES 0)");
    }

    @Test
    void readerThatPrecedesTheAbortKeepsAllCopies() throws IOException {
        AtomicReference<MailboxCommand> abort = new AtomicReference<>();
        fixture.requests.interceptBatch(3, _ -> ImapFixture.createUnavailableReply());
        fixture.requests.interceptCommand(
                command -> command.hasAbortCopy() && abort.compareAndSet(null, command), sendRequest -> {
                    MailboxCommand.Builder readerCommand = abort.get().toBuilder();
                    readerCommand.getAbortCopyBuilder().setKeepsCopies(true);
                    fixture.executeAtOffset(0, readerCommand);
                    return sendRequest.get();
                });

        client.runCommand("COPY 1:* Junk");

        assertJunkCount(1024);
    }

    @Test
    void copyDoesNotContinueAfterARemovalWhoseReplyWasLost() throws IOException {
        fixture.requests.interceptBatch(1, _ -> ImapFixture.createUnavailableReply());
        fixture.requests.interceptCommand(MailboxCommand::hasAbortCopy, LOSE_REPLY);

        client.sendLine("tag COPY 1:* Junk\nnext LOGOUT");

        assertThat(client.readUntil("* BYE")).doesNotContain("tag OK");
        assertJunkCount(0);
    }

    @Test
    void copyRemovesItsCopiesOnceThePartitionIsAvailable() throws IOException {
        fixture.requests.interceptBatch(2, _ -> {
            fixture.requests.interceptCommand(_ -> true, _ -> ImapFixture.createUnavailableReply());
            return ImapFixture.createUnavailableReply();
        });
        assertThat(client.tryCommand("COPY 1:* Junk")).contains("tag NO [UNAVAILABLE]");
        assertJunkCount(0);
    }

    @Test
    void copyThatStageVersion2CannotUndoGetsNoRefusal() throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(2);
        fixture.requests.interceptBatch(2, _ -> {
            fixture.requests.interceptCommand(_ -> true, _ -> ImapFixture.createUnavailableReply());
            return ImapFixture.createUnavailableReply();
        });
        client.sendLine("tag COPY 1:* Junk\nnext LOGOUT");
        assertThat(client.readUntil("* BYE")).doesNotContain("tag ");
        assertJunkCount(512);
    }

    @Test
    void copyFailsWhenItsLastBatchWasNotApplied() throws IOException {
        fixture.requests.interceptBatch(3, _ -> ImapFixture.createUnavailableReply());
        assertThat(client.tryCommand("COPY 1:* Junk")).contains("tag NO [UNAVAILABLE]");
        assertJunkCount(0);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 1024", "4, 1", "4, 256"})
    void copyThatMayHaveSucceededGetsNoRefusal(int stageVersion, int messageCount) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        fixture.requests.interceptBatch((messageCount - 1) / 256, LOSE_REPLY);
        client.sendLine("tag COPY 1:" + messageCount + " Junk\nnext LOGOUT");
        assertThat(client.readUntil("* BYE")).doesNotContain("tag ");
        assertJunkCount(messageCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void copyOfAnExpungedMessageLeavesNoCopies(int stageVersion) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        otherClient.runCommand("CREATE Other");
        otherClient.runCommand("MOVE 1024 Other");
        assertThat(client.tryCommand("COPY 1:* Junk")).contains("tag NO [EXPUNGEISSUED]");
        assertJunkCount(0);
    }

    @Test
    void readerKeepsTheCopiesOfASessionThatStopped() throws IOException {
        CompletableFuture<Void> resumption = pauseCopyOfAnEarlierMinute();
        assertJunkCount(256);
        resumption.complete(null);
        assertThat(client.readUntil("tag ")).containsPattern("tag OK \\[COPYUID \\d+ 1:1024 1:1024]");
        assertJunkCount(1024);
    }

    @Test
    void readerKeepsTheLastCopyOfEachMessage() throws IOException {
        CompletableFuture<Void> resumption = pauseCopyOfAnEarlierMinute();
        otherClient.runCommand("STORE 1:* +FLAGS.SILENT (\\Deleted)");
        otherClient.runCommand("EXPUNGE");
        assertJunkCount(256);
        assertThat(fixture.runtime.getKeyedClient().listReleases()).isEmpty();
        resumption.complete(null);
    }

    @Test
    void readerKeepsTheCopiesOfARunningCopy() throws IOException {
        fixture.requests.interceptBatch(2, runBefore(() -> otherClient.runCommand("STATUS Junk (MESSAGES)")));
        assertThat(client.tryCommand("COPY 1:* Junk")).containsPattern("COPYUID \\d+ 1:1024 1:1024]");
        assertJunkCount(1024);
    }

    @Test
    void moveNamesTheMessagesThatItMoved() throws IOException {
        client.runCommand("CREATE Other");
        fixture.requests.interceptBatch(1, runBefore(() -> otherClient.runCommand("RENAME Other Renamed")));

        assertThat(client.tryCommand("MOVE 1:* Other"))
                .containsPattern("\\* OK \\[COPYUID \\d+ 1:256 1:256]")
                .contains("tag NO [TRYCREATE]");
    }

    @Test
    void moveCompletesWithoutUidsAfterALostReply() throws IOException {
        fixture.requests.interceptBatch(1, LOSE_REPLY);

        assertThat(client.tryCommand("MOVE 1:* Junk")).contains("tag OK").doesNotContain("COPYUID");
        assertJunkCount(1024);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void moveGetsNoRefusalThatOmitsMovedMessages(int laterBatchIndex) throws IOException {
        client.runCommand("CREATE Other");
        fixture.requests.interceptBatch(1, sendRequest -> {
            fixture.requests.interceptBatch(
                    laterBatchIndex, runBefore(() -> otherClient.runCommand("RENAME Other Renamed")));
            return LOSE_REPLY.interceptRequest(sendRequest);
        });

        client.sendLine("tag MOVE 1:* Other\nnext LOGOUT");

        assertThat(client.readUntil("* BYE")).doesNotContain("tag ", "COPYUID");
        assertThat(otherClient.runCommand("STATUS Renamed (MESSAGES)")).contains("(MESSAGES 512)");
    }

    @Test
    void renameOfInboxGetsNoRefusalAfterItHasMovedMessages() throws IOException {
        fixture.requests.interceptBatch(1, runBefore(() -> otherClient.runCommand("RENAME Other Renamed")));

        client.sendLine("tag RENAME INBOX Other\nnext LOGOUT");

        assertThat(client.readUntil("* BYE")).doesNotContain("tag ");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void fetchMarksOnlyTheMessagesThatItSent(int stageVersion) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        fixture.runtime.setReadFailure(1, new BodyReclaimedException("no copy exists"));
        fixture.runtime.setReadFailure(3, new UnavailableException("no copy answers"));
        assertThat(client.tryCommand("FETCH 1:5 BODY[]")).contains("* 1 FETCH (FLAGS (\\Seen", "tag NO [UNAVAILABLE]");
        assertThat(otherClient.runCommand("SEARCH SEEN")).endsWith("* SEARCH 1 3\n");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void fetchCorrectsAFlagThatItCouldNotStore(int stageVersion) throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        fixture.requests.interceptBatch(0, _ -> ImapFixture.createUnavailableReply());
        assertThat(client.tryCommand("FETCH 1 BODY[]"))
                .contains("* 1 FETCH (UID 1 FLAGS (\\Recent))\ntag NO [UNAVAILABLE]");
    }

    /** Applies a first batch that copies one message to Junk. */
    private byte[] startCopy(long copyId) {
        return fixture.executeAtOffset(
                0,
                MailboxCommand.newBuilder()
                        .setFolderId(Folders.INBOX.getFolderId())
                        .addUids(1)
                        .setCopyToFolderId(Folders.JUNK.getFolderId())
                        .setCopyBatch(MailboxCommand.CopyBatch.newBuilder().setCopyId(copyId)));
    }

    private void assertJunkCount(int expectedCount) throws IOException {
        assertThat(otherClient.runCommand("STATUS Junk (MESSAGES)")).contains("(MESSAGES " + expectedCount + ")");
    }

    /** Applies the first batch of a COPY with an old time, and holds back its reply until the result completes. */
    private CompletableFuture<Void> pauseCopyOfAnEarlierMinute() throws IOException {
        CompletableFuture<Void> pause = new CompletableFuture<>();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        AtomicReference<MailboxCommand> firstBatch = new AtomicReference<>();
        fixture.requests.interceptCommand(
                command -> command.getCopyToFolderId() == Folders.JUNK.getFolderId()
                        && firstBatch.compareAndSet(null, command),
                _ -> {
                    byte[] reply = fixture.executeAtOffset(-60, firstBatch.get().toBuilder());
                    pause.complete(null);
                    return resumption.thenApply(_ -> reply);
                });
        client.sendLine("tag COPY 1:* Junk");
        pause.join();
        return resumption;
    }
}
