package io.stageflow.mail.mailbox.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxChange;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.simulation.GraphSimulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rebuilds the UIDs of INBOX and Junk from the change feed alone, on simulated nodes under faults and during a split. A
 * missing, repeated or reordered change shifts the UIDs.
 */
class ChangeFeedFaultTest {
    private static final List<String> MAILBOXES =
            IntStream.range(0, 12).mapToObj(index -> "user" + index).toList();
    private static final Duration PHASE_DURATION = Duration.ofSeconds(15);

    private GraphSimulation<Delivery> cluster;
    private SplittableRandom random;

    private static final class FolderModel {
        final TreeSet<Long> uids = new TreeSet<>();
        long lastUid;
    }

    private static final class FeedConsumer {
        final List<ChangeFeed.Page> pages = new ArrayList<>();
        String cursor;

        FeedConsumer(String cursor) {
            this.cursor = cursor;
        }

        /** Of concurrent reads with one cursor, the first answer counts. */
        CompletableFuture<ChangeFeed.Page> readPage(GraphRuntime<Delivery> node) {
            int pageCount = pages.size();
            return node.getChangeFeed()
                    .readChanges(cursor, Duration.ofSeconds(1))
                    .thenApply(page -> {
                        if (pages.size() == pageCount) {
                            pages.add(page);
                            cursor = page.cursor();
                        }
                        return page;
                    });
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void consumersGetEveryChangeInOrder(long seed) {
        cluster = new SimulatedMailboxes(seed, 5).cluster;
        random = new SplittableRandom(seed);
        cluster.runCall(node -> node.getChangeFeed().startRecording());
        String cursor = cluster.runCall(node -> node.getChangeFeed().createCursor());
        FeedConsumer activeConsumer = new FeedConsumer(cursor);
        scheduleClients(activeConsumer);
        cluster.runFaults(PHASE_DURATION, 4);
        cluster.waitUntilIdle();

        cluster.getMachines()
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(5));
        int partitionCount = getPartitionCount();
        for (int phaseCount = 0; getPartitionCount() == partitionCount; phaseCount++) {
            assertThat(phaseCount).as("phases before the split").isLessThan(12);
            scheduleClients(activeConsumer);
            cluster.getSimulation().advanceTime(PHASE_DURATION);
        }
        scheduleClients(activeConsumer);
        cluster.runFaults(PHASE_DURATION, 4);
        cluster.waitUntilIdle();
        // A command that a fault has delayed ends within its timeout.
        cluster.getSimulation().advanceTime(PHASE_DURATION);

        checkConsumer(activeConsumer);
        checkConsumer(new FeedConsumer(cursor));
    }

    private int getPartitionCount() {
        return cluster.getMachines().getNode(0).getKeyedClient().getPartitionCount();
    }

    private void checkConsumer(FeedConsumer consumer) {
        ChangeFeed.Page lastPage;
        do {
            lastPage = cluster.runCall(consumer::readPage);
        } while (!lastPage.changes().isEmpty());
        assertThat(consumer.pages).allMatch(page -> page.gaps().isEmpty());
        List<ChangeFeed.Change> changes =
                consumer.pages.stream().flatMap(page -> page.changes().stream()).toList();
        assertThat(changes).extracting(ChangeFeed.Change::id).doesNotHaveDuplicates();
        assertThat(changes)
                .extracting(change -> decodeChange(change).getKind())
                .contains(
                        MailboxChange.Kind.DELIVERY,
                        MailboxChange.Kind.COPY,
                        MailboxChange.Kind.MOVE,
                        MailboxChange.Kind.EXPUNGE);
        for (String mailbox : MAILBOXES) {
            Map<Integer, FolderModel> folders = new HashMap<>(Map.of(1, new FolderModel(), 2, new FolderModel()));
            changes.stream()
                    .filter(change -> change.key().equals(mailbox))
                    .forEach(change -> applyChange(folders, decodeChange(change)));
            folders.forEach((folderId, folder) -> compareFolder(mailbox, folderId, folder));
        }
    }

    private static MailboxChange decodeChange(ChangeFeed.Change change) {
        return Codec.decodeTrusted(MailboxChange::parseFrom, change.value());
    }

    private static void applyChange(Map<Integer, FolderModel> folders, MailboxChange change) {
        FolderModel folder = folders.get(change.getMessages().getFolderId());
        switch (change.getKind()) {
            case DELIVERY -> folder.uids.add(++folder.lastUid);
            case EXPUNGE -> removeUids(folder, change.getMessages());
            default -> {
                for (long uid : change.getMessages().getUidsList()) {
                    assertThat(uid).isEqualTo(++folder.lastUid);
                    folder.uids.add(uid);
                }
                if (change.getKind() == MailboxChange.Kind.MOVE) {
                    removeUids(folders.get(change.getSource().getFolderId()), change.getSource());
                }
            }
        }
    }

    private static void removeUids(FolderModel folder, MailboxChange.Messages messages) {
        assertThat(folder.uids).containsAll(messages.getUidsList());
        messages.getUidsList().forEach(folder.uids::remove);
    }

    private void compareFolder(String mailbox, int folderId, FolderModel folder) {
        byte[] query = StateQuery.newBuilder()
                .setFolderId(folderId)
                .setSnapshot(true)
                .build()
                .toByteArray();
        MailboxReply snapshot = SimulatedMailboxes.decodeReply(
                cluster.runCall(node -> node.getKeyedClient().runQuery(mailbox, query)));
        assertThat(snapshot.getState().getLastUid()).isEqualTo(folder.lastUid);
        assertThat(snapshot.getState().getMessageCount()).isEqualTo(folder.uids.size());
        assertThat(folder.uids).allMatch(FolderUids.collectExistingUids(snapshot)::contains);
    }

    private void scheduleClients(FeedConsumer consumer) {
        for (int index = 0; index < 60; index++) {
            cluster.scheduleClient(PHASE_DURATION, consumer::readPage);
            cluster.scheduleClient(PHASE_DURATION, node -> SimulatedMailboxes.sendMessage(node, MAILBOXES));
            IntStream.range(0, 3).forEach(_ -> scheduleCommand());
        }
    }

    private void scheduleCommand() {
        int folderId = 1 + random.nextInt(2);
        MailboxCommand.Builder command = MailboxCommand.newBuilder()
                .setFolderId(folderId)
                .addAllUids(random.longs(8, 1, 150).distinct().sorted().boxed().toList());
        switch (random.nextInt(3)) {
            case 0 -> command.setExpungeIfDeleted(false);
            case 1 -> command.setCopyToFolderId(3 - folderId);
            default -> command.setMoveToFolderId(3 - folderId);
        }
        String mailbox = MAILBOXES.get(random.nextInt(MAILBOXES.size()));
        cluster.scheduleClient(
                PHASE_DURATION,
                node -> node.getKeyedClient()
                        .executeCommand(mailbox, command.build().toByteArray()));
    }
}
