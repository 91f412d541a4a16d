package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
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
                    .expungeDeleted(Folders.INBOX.getFolderId(), SelectedFolder.createAllUids());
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
    @ExpectedFailure(issue = "KB55", message = "reserved bytes during a FETCH of a fragmented folder")
    void reservesMemoryForTheUidsOfARunningCommand(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            Client client = fixture.selectInbox();
            examineUids(fixture, client, createRandomUids(UID_RANGE_COUNT));
            CompletableFuture<Long> reservedBytes = new CompletableFuture<>();
            fixture.requests.interceptQuery(StateQuery::hasMessages, _ -> {
                reservedBytes.complete(fixture.resources.contentMemory.getUsedAmount()
                        + fixture.resources.commandMemory.getUsedAmount());
                return ImapFixture.createUnavailableReply();
            });
            client.tryCommand("FETCH 1:* FLAGS");

            assertThat(reservedBytes.resultNow())
                    .as("reserved bytes during a FETCH of a fragmented folder")
                    .isGreaterThanOrEqualTo(UID_RANGE_COUNT * UID_RANGE_SIZE_BYTES);
        }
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

    /** The mailbox answers as if INBOX had {@code uids}, which would take minutes to store. */
    private static String examineUids(ImapFixture fixture, Client client, SequenceSet uids) throws IOException {
        long endUid = uids.getRange(uids.getRangeCount() - 1).end();
        fixture.requests.interceptQuery(StateQuery::hasSelection, sendRequest -> {
            MailboxReply.Builder reply =
                    MailboxReply.parseFrom(sendRequest.get().join()).toBuilder();
            reply.getStateBuilder().setLastUid(endUid - 1).setLastClaimedUid(endUid - 1);
            reply.addChangesBuilder()
                    .addAllExpungedUids(SequenceSets.computeDifference(SequenceSets.createRange(1, endUid), uids)
                            .toDeltas());
            return CompletableFuture.completedFuture(reply.build().toByteArray());
        });
        return client.tryCommand("EXAMINE INBOX");
    }
}
