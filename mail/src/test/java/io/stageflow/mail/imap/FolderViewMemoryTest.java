package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.management.ThreadMXBean;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The memory of a selected folder counts against the node's budget. */
class FolderViewMemoryTest {
    private static final int UID_RANGE_COUNT = 1 << 14;
    private static final int UID_RANGE_SIZE_BYTES = 2 * Long.BYTES;

    @Test
    void reservesMemoryForTheViewOfAFragmentedFolder(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("\nretained");
            fixture.deliverMessage("\nexpunged");
            Client client = fixture.selectInbox();
            client.runCommand("STORE 2 +FLAGS.SILENT (\\Deleted)");
            // The copies stay recent, and the set of those is not packed.
            client.runCommand("EXAMINE INBOX");
            for (int pairCount = 1; pairCount < UID_RANGE_COUNT; pairCount *= 2) {
                client.runCommand("COPY 1:* INBOX");
            }
            Client otherClient = fixture.connectClient();
            otherClient.runCommand("LOGIN " + ImapFixture.USER + " " + ImapFixture.PASSWORD);
            otherClient.runCommand("EXAMINE INBOX");
            new MailboxClient(fixture.requests, ImapFixture.USER)
                    .expungeMessages(
                            Folders.INBOX.getFolderId(),
                            SequenceSets.createRange(1, 2L * UID_RANGE_COUNT + 1),
                            /* requiresDeletedFlag= */ true);
            assertThat(client.runCommand("SELECT INBOX")).contains("* " + UID_RANGE_COUNT + " EXISTS");

            assertThat(fixture.resources.viewMemory.getUsedAmount())
                    .as("reserved bytes while a fragmented folder is selected")
                    .isGreaterThanOrEqualTo(UID_RANGE_COUNT * UID_RANGE_SIZE_BYTES);
            otherClient.sendLine("tag IDLE");
            assertThat(otherClient.readUntil("* BYE")).contains("* BYE [UNAVAILABLE]");
            client.runCommand("LOGOUT");
            await().until(() -> fixture.resources.viewMemory.getUsedAmount() == 0);
        }
    }

    @Test
    void refusesALargeViewUntilAnotherIsClosed(@TempDir Path directory) throws IOException {
        SequenceSet uids = createRandomUids(200_000);
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fixture.selectInbox();
            Client otherClient = fixture.selectInbox();
            assertThat(examineUids(fixture, client, uids)).contains("tag OK");
            assertThat(fixture.resources.viewMemory.getUsedAmount())
                    .isGreaterThan(new UidView(uids, 0).getSizeBytes() - SessionMemory.UNRESERVED_BYTES);
            assertThat(examineUids(fixture, otherClient, uids)).contains("tag NO [UNAVAILABLE]");
            assertThat(otherClient.tryCommand("CLOSE")).contains("tag BAD");

            client.runCommand("SELECT Junk");

            assertThat(examineUids(fixture, otherClient, uids)).contains("tag OK");
        }
    }

    @Test
    void evictsTheSearchCacheOfAnIdleSessionForAView(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("\ninvoice");
            Client idleClient = fixture.selectInbox();
            // An unknown field gives the only block the size of a large folder's blocks.
            ByteString padding = UnknownFieldSet.newBuilder()
                    .mergeLengthDelimitedField(1000, ByteString.copyFrom(new byte[700_000]))
                    .build()
                    .toByteString();
            fixture.requests.interceptQuery(StateQuery::hasSequencesFromUid, sendRequest -> {
                MailboxReply.Builder reply =
                        MailboxReply.parseFrom(sendRequest.get().join()).toBuilder();
                reply.setSequenceBlocks(0, reply.getSequenceBlocks(0).concat(padding));
                return CompletableFuture.completedFuture(reply.build().toByteArray());
            });
            assertThat(idleClient.runCommand("SEARCH BODY invoice")).contains("* SEARCH 1");
            await().until(() -> fixture.resources.viewMemory.getUsedAmount() > 600_000);

            Client client = fixture.selectInbox();
            assertThat(examineUids(fixture, client, createRandomUids(200_000))).contains("tag OK");

            client.runCommand("SELECT Junk");
            assertThat(fixture.resources.viewMemory.getUsedAmount()).isZero();
            assertThat(idleClient.runCommand("SEARCH BODY invoice")).contains("* SEARCH 1");
            idleClient.runCommand("LOGOUT");
            await().until(fixture.resources.leasesWithSearchCache::isEmpty);
        }
    }

    @Test
    @ExpectedFailure(issue = "KB55", message = "reserved bytes during a STORE of a fragmented folder")
    void reservesMemoryForTheUidsOfARunningCommand(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fixture.selectInbox();
            interceptSelection(fixture, createRandomUids(UID_RANGE_COUNT));
            client.runCommand("SELECT INBOX");
            CompletableFuture<Long> reservedBytes = new CompletableFuture<>();
            fixture.requests.interceptBatch(0, _ -> {
                reservedBytes.complete(fixture.resources.contentMemory.getUsedAmount()
                        + fixture.resources.commandMemory.getUsedAmount());
                return ImapFixture.createUnavailableReply();
            });
            client.tryCommand("STORE 1:* +FLAGS (\\Seen)");

            assertThat(reservedBytes.resultNow())
                    .as("reserved bytes during a STORE of a fragmented folder")
                    .isGreaterThanOrEqualTo(UID_RANGE_COUNT * UID_RANGE_SIZE_BYTES);
        }
    }

    @Test
    void allocatesOneBatchOfALongUidRangeAtATime() {
        SequenceSet uids = SequenceSets.createRange(1, 1_000_001);

        assertThat(measureAllocatedBytes(
                        () -> FolderUids.splitBatches(uids).iterator().next()))
                .isLessThan(2 * SessionMemory.MIN_CONTENT_BYTES);
    }

    @Test
    void unpacksOneBatchOfAFragmentedViewAtATime() {
        UidView view = new UidView(createRandomUids(200_000), 0);

        assertThat(measureAllocatedBytes(() -> view.iterateUidBatches(view.resolveNumbers("1:*", true), 100)
                        .next()))
                .isLessThan(SessionMemory.UNRESERVED_BYTES);
    }

    @Test
    void batchesOfSequenceNumbersAgreeWithTheResolvedSet() {
        Random random = new Random(1);
        for (int index = 0; index < 2000; index++) {
            UidView view = new UidView(createRandomUids(index % 20), random.nextInt(2));
            boolean isUidSet = view.getMessageCount() == 0 || random.nextBoolean();
            long bound = isUidSet ? 400 : view.getMessageCount() + 1;
            String text = List.of("%d", "%d:*", "*", "%d:%d", "%d:%d,%d,%d:%d")
                    .get(random.nextInt(5))
                    .formatted(random.longs(5, 1, bound).boxed().toArray());
            int batchSize = random.nextInt(1, 30);

            assertThat(view.iterateUidBatches(view.resolveNumbers(text, isUidSet), batchSize))
                    .toIterable()
                    .as("index=%d text=%s", index, text)
                    .isEqualTo(view.resolveSet(text, isUidSet, true).listRanges().stream()
                            .flatMap(range ->
                                    LongStream.range(range.start(), range.end()).boxed())
                            .gather(Gatherers.windowFixed(batchSize))
                            .toList());
        }
    }

    private static long measureAllocatedBytes(Supplier<List<Long>> createBatch) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        // The first call also loads classes.
        List<Long> expected = createBatch.get();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        List<Long> batch = createBatch.get();
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertThat(batch).isNotEmpty().isEqualTo(expected);
        return allocatedBytes;
    }

    @Test
    void packedViewAgreesWithItsSet() {
        SequenceSet uids = createRandomUids(5000);
        UidView view = new UidView(uids, 0);
        assertThat(view.getSizeBytes()).isLessThan(SessionMemory.UNRESERVED_BYTES);
        assertThat(view.copyUids()).isEqualTo(uids);
        long number = 1;
        for (SequenceSet.Range range : uids.listRanges()) {
            assertThat(view.findNumber(range.start())).isEqualTo(number);
            number += range.end() - range.start();
            assertThat(view.resolveSet(String.valueOf(number - 1), false, true))
                    .isEqualTo(SequenceSets.createRange(range.end() - 1, range.end()));
            assertThat(view.resolveSet(number + ":" + (number + 50), true, true))
                    .isEqualTo(SequenceSets.computeIntersection(SequenceSets.createRange(number, number + 51), uids));
        }
    }

    private static SequenceSet createRandomUids(int rangeCount) {
        Random random = new Random(1);
        SequenceSet uids = new SequenceSet();
        for (long end = 1; uids.getRangeCount() < rangeCount; ) {
            long start = end + random.nextInt(1, 20);
            end = start + random.nextInt(1, 20);
            uids.addRange(start, end);
        }
        return uids;
    }

    private static String examineUids(ImapFixture fixture, Client client, SequenceSet uids) throws IOException {
        interceptSelection(fixture, uids);
        return client.tryCommand("EXAMINE INBOX");
    }

    /** The mailbox answers as if INBOX had {@code uids}, which would take minutes to store. */
    private static void interceptSelection(ImapFixture fixture, SequenceSet uids) {
        long endUid = uids.getRange(uids.getRangeCount() - 1).end();
        fixture.requests.interceptQuery(StateQuery::hasOpening, sendRequest -> {
            MailboxReply.Builder reply =
                    MailboxReply.parseFrom(sendRequest.get().join()).toBuilder();
            reply.getStateBuilder().setLastUid(endUid - 1).setLastClaimedUid(endUid - 1);
            reply.addChangesBuilder()
                    .addAllExpungedUids(SequenceSets.computeDifference(SequenceSets.createRange(1, endUid), uids)
                            .toDeltas());
            return CompletableFuture.completedFuture(reply.build().toByteArray());
        });
    }
}
