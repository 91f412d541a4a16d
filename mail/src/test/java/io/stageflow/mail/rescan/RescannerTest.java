package io.stageflow.mail.rescan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.filter.FilterStage;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FallbackEntry;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.MailboxChange;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.ScannerFindings;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryTransfer;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import io.stageflow.mail.search.IndexStage;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RescannerTest {
    private static final List<String> MAILBOXES = List.of("ann@a.test", "bob@a.test");
    private static final int INBOX_ID = Folders.INBOX.getFolderId();
    private static final int JUNK_ID = Folders.JUNK.getFolderId();
    private static final byte[] MESSAGE = "Subject: Report\r\n\r\ntext\r\n".getBytes(UTF_8);
    private static final Envelope ENVELOPE =
            Envelope.newBuilder().setBodySizeBytes(MESSAGE.length).build();

    private InMemoryRuntime<Envelope> runtime;
    private FallbackList list;
    private CompletableFuture<FallbackList> reachableList;
    private Rescanner rescanner;
    private MailboxClient client;
    private BodyReference body;
    private Instant now = Instant.EPOCH.plusSeconds(1);
    private Runnable scanAction = RescannerTest::failScan;
    private boolean listsFallbacks = true;
    private boolean isSpam;
    private int scanCount;

    /** The message takes the fallback for both recipients, and the index stage lists it. */
    @BeforeEach
    void deliverFallback(@TempDir Path directory) throws IOException {
        IndexStage indexStage = new IndexStage(directory, 16 << 20);
        indexStage.setObserver((headerPrefix, reference) -> listsFallbacks && FallbackVerdict.isFallback(headerPrefix)
                ? FallbackList.addMessageAsync(reachableList, reference)
                : null);
        ScoreStage scoreStage = new ScoreStage(SpamModel.loadDefault(), SignatureSet.loadFiles(List.of()));
        runtime = new InMemoryRuntime<>(MailGraph.createGraph(
                new ScanStage(),
                _ -> true,
                scoreStage,
                new MailboxStage(),
                new FilterStage("localhost", '/', false),
                indexStage));
        list = new FallbackList(new AccountRegistry(runtime.getKeyedClient()), new NoteDirectory());
        reachableList = CompletableFuture.completedFuture(list);
        rescanner = new Rescanner(
                list,
                runtime,
                true,
                _ -> Optional.of(new Rescanner.Request(ENVELOPE, MAILBOXES)),
                () -> true,
                () -> now);
        client = new MailboxClient(runtime.getKeyedClient(), MAILBOXES.getFirst());
        runtime.submitRequest(MAILBOXES, ENVELOPE, MESSAGE);
        body = StoredMessages.getBodyReference(readMessages(client, JUNK_ID).getFirst());
        runtime.getDeferredClient(MailGraph.INDEX_STAGE).processBacklog();
        assertThat(listEntries()).hasSize(1);
        scanCount = 0;
        scanAction = () -> {};
    }

    @AfterEach
    void closeIndex() throws IOException {
        runtime.getDeferredClient(MailGraph.INDEX_STAGE).close();
    }

    @Test
    void movesHarmlessMailToInboxWithOneScanAndKeepsItsBody() {
        rescanner.runPass();

        assertThat(scanCount).isOne();
        assertThat(listEntries()).isEmpty();
        for (String mailbox : MAILBOXES) {
            MailboxClient recipient = new MailboxClient(runtime.getKeyedClient(), mailbox);
            assertThat(readMessages(recipient, JUNK_ID)).isEmpty();
            StoredMessage message = readMessages(recipient, INBOX_ID).getFirst();
            assertThat(message.getHeaderPrefix().toStringUtf8()).startsWith("X-Spam-Status: No");
            assertThat(recipient.readUsage().join().getSizeBytes())
                    .isEqualTo(message.getHeaderPrefix().size() + MESSAGE.length);
        }
        assertThat(runtime.getKeyedClient().listReleases()).isEmpty();
        client.expungeMessages(INBOX_ID, client.readUids(INBOX_ID), false);
        assertThat(runtime.getKeyedClient().listReleases()).hasSize(1);
    }

    @Test
    @ExpectedFailure(issue = "FB1", message = "indexing while the list of fallbacks is unavailable")
    void indexesMailWhileTheListIsUnavailable() {
        reachableList = CompletableFuture.failedFuture(new UnavailableException("no majority"));
        scanAction = RescannerTest::failScan;
        runtime.submitRequest(MAILBOXES, ENVELOPE, MESSAGE);
        scanAction = () -> {};
        runtime.submitRequest(MAILBOXES, ENVELOPE, MESSAGE);

        assertThatCode(runtime.getDeferredClient(MailGraph.INDEX_STAGE)::processBacklog)
                .as("indexing while the list of fallbacks is unavailable")
                .doesNotThrowAnyException();
    }

    /** A node of release b4d3e84c indexes a fallback without listing it. */
    @Test
    @ExpectedFailure(issue = "UF1", message = "fallbacks in Junk after the upgrade")
    void rescansAFallbackThatWasIndexedBeforeTheUpgrade() throws IOException {
        listsFallbacks = false;
        scanAction = RescannerTest::failScan;
        runtime.submitRequest(MAILBOXES, ENVELOPE, "Subject: Other\r\n\r\nwords\r\n".getBytes(UTF_8));
        runtime.getDeferredClient(MailGraph.INDEX_STAGE).processBacklog();
        listsFallbacks = true;
        scanAction = () -> {};
        runtime.getDeferredClient(MailGraph.INDEX_STAGE).processBacklog();
        rescanner.runPass();

        assertThat(readMessages(client, INBOX_ID)).isNotEmpty();
        assertThat(readMessages(client, JUNK_ID))
                .as("fallbacks in Junk after the upgrade")
                .isEmpty();
    }

    /** Rspamd would learn from a move. */
    @Test
    void changeFeedGetsADeliveryAndAnExpungeInsteadOfAMove() {
        runtime.getKeyedClient().setRecordingChanges(true);
        rescanner.runPass();

        assertThat(runtime.getKeyedClient().listChanges().stream()
                        .filter(change -> change.key().equals(MAILBOXES.getFirst()))
                        .map(change -> Codec.<MailboxChange>decodeTrusted(MailboxChange::parseFrom, change.value()))
                        .map(change ->
                                change.getKind() + " " + change.getMessages().getFolderName()))
                .containsExactly("DELIVERY INBOX", "EXPUNGE Junk");
    }

    @Test
    void givesSpamItsVerdictUnderANewUidAndKeepsItsFlags() {
        isSpam = true;
        executeOnFirst(
                JUNK_ID,
                MailboxCommand.newBuilder().setAddFlags(FlagSet.newBuilder().setFlagMask(1)));
        rescanner.runPass();

        assertThat(readMessages(client, JUNK_ID)).singleElement().satisfies(message -> {
            assertThat(message.getUid()).isEqualTo(2);
            assertThat(message.getFlagMask()).isOne();
            assertThat(message.getHeaderPrefix().toStringUtf8()).startsWith("X-Spam-Status: Yes");
        });
    }

    @Test
    void leavesAFlaggedMessageInJunk() {
        executeOnFirst(
                JUNK_ID,
                MailboxCommand.newBuilder().setAddFlags(FlagSet.newBuilder().setFlagMask(1)));
        assertJunkIsUnchanged();
    }

    @Test
    void leavesAMessageThatWasMovedBackInJunk() {
        executeOnFirst(JUNK_ID, MailboxCommand.newBuilder().setMoveToFolderId(INBOX_ID));
        executeOnFirst(INBOX_ID, MailboxCommand.newBuilder().setMoveToFolderId(JUNK_ID));
        assertJunkIsUnchanged();
    }

    /** Two output sequences with one body would release it twice (I5). */
    @Test
    void leavesAMessageWithACopyInJunk() {
        isSpam = true;
        executeOnFirst(JUNK_ID, MailboxCommand.newBuilder().setCopyToFolderId(INBOX_ID));
        assertJunkIsUnchanged();
    }

    @Test
    void waitsForVersion4OfTheStage() {
        runtime.getKeyedClient().setStageVersion(3);
        rescanner.runPass();
        assertThat(readMessages(client, INBOX_ID)).isEmpty();

        runtime.getKeyedClient().setStageVersion(4);
        runPassAfter(Duration.ofMinutes(1));
        assertThat(readMessages(client, INBOX_ID)).hasSize(1);
    }

    @Test
    void suspendsAnEntryAfterSixFailuresUntilItIsReset() {
        scanAction = RescannerTest::failScan;
        rescanner.runPass();
        runPassAfter(Duration.ofSeconds(59));
        assertThat(scanCount).isOne();
        for (int day = 0; day < 10; day++) {
            runPassAfter(Duration.ofDays(1));
        }
        assertThat(scanCount).isEqualTo(6);
        assertThat(listEntries()).singleElement().matches(FallbackEntry::getIsSuspended);

        scanAction = () -> {};
        listEntries().forEach(list::resetAttempts);
        rescanner.runPass();
        assertThat(readMessages(client, INBOX_ID)).hasSize(1);
    }

    @Test
    void doesNotRepeatAnAttemptThatEndedWithItsProcess() {
        list.updateEntry(
                listEntries().getFirst(),
                entry -> entry.toBuilder().setIsRunning(true).build());
        runPassAfter(Duration.ofDays(2));
        runPassAfter(Duration.ofDays(2));

        assertThat(scanCount).isZero();
        assertThat(listEntries()).singleElement().matches(FallbackEntry::getIsSuspended);
    }

    @Test
    void marksTheEntryDuringTheScanAndKeepsItForALateRecipient() {
        scanAction = () -> {
            assertThat(listEntries()).singleElement().matches(FallbackEntry::getIsRunning);
            list.addMessage(body);
        };
        rescanner.runPass();
        assertThat(listEntries()).singleElement().matches(entry -> !entry.getIsRunning());

        rescanner.runPass();
        assertThat(listEntries()).isEmpty();
    }

    private void assertJunkIsUnchanged() {
        List<StoredMessage> messages = readMessages(client, JUNK_ID);
        rescanner.runPass();
        assertThat(readMessages(client, JUNK_ID)).hasSize(1).isEqualTo(messages);
        assertThat(listEntries()).isEmpty();
    }

    private void runPassAfter(Duration delay) {
        now = now.plus(delay);
        rescanner.runPass();
    }

    private void executeOnFirst(int folderId, MailboxCommand.Builder command) {
        client.executeCommand(command.setFolderId(folderId)
                .addUids(readMessages(client, folderId).getFirst().getUid()));
    }

    private List<FallbackEntry> listEntries() {
        return list.streamEntries(0).toList();
    }

    private static List<StoredMessage> readMessages(MailboxClient client, int folderId) {
        return FolderUids.splitBatches(client.readUids(folderId))
                .flatMap(batch -> client.readMessages(folderId, batch).getMessagesList().stream())
                .toList();
    }

    private static void failScan() {
        throw new IllegalStateException("the scanner failed");
    }

    private final class ScanStage implements StatelessStage<Envelope, Envelope> {
        @Override
        public Envelope processItem(Envelope envelope, Body content) {
            scanCount++;
            scanAction.run();
            return envelope.toBuilder()
                    .setFindings(ScannerFindings.newBuilder().setScore(0).setIsSpam(isSpam))
                    .build();
        }

        @Override
        public Envelope createFallback(Envelope envelope) {
            return envelope.toBuilder()
                    .setFindings(ScannerFindings.newBuilder().setHasFailed(true))
                    .build();
        }
    }

    /** One partition whose only listed key is the note of the message. */
    private final class NoteDirectory implements KeyDirectory {
        @Override
        public int getPartitionCount() {
            return 1;
        }

        @Override
        public CompletableFuture<List<String>> listKeys(
                int partitionId, int partitionCount, @Nullable String previousKey) {
            String key = RegistryTransfer.getNoteKey("fallback:" + DigestUtils.sha512Hex(body.encoded()));
            assertThat(previousKey).hasSameSizeAs(key);
            return CompletableFuture.completedFuture(key.compareTo(previousKey) > 0 ? List.of(key) : List.of());
        }

        @Override
        public List<Integer> listAssignedPartitionIds() {
            return List.of(0);
        }
    }
}
