package io.stageflow.mail.mailbox.stage;

import static io.stageflow.mail.mailbox.stage.SimulatedMailboxes.runQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks each read of a folder against the last one that had ended before it, on simulated nodes under faults. */
class ModSequenceFaultTest {
    private static final List<String> MAILBOXES =
            IntStream.range(0, 6).mapToObj(index -> "user" + index).toList();
    private static final Duration PHASE_DURATION = Duration.ofSeconds(15);
    private static final int MAX_UID = 150;

    private final Map<String, MailboxReply> lastListings = new HashMap<>();
    private final List<Throwable> violations = new ArrayList<>();
    private GraphSimulation<Delivery> cluster;
    private SplittableRandom random;
    private int comparisonCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noChangeEscapesAResynchronization(long seed) {
        cluster = new SimulatedMailboxes(seed, 5).cluster;
        random = new SplittableRandom(seed);
        scheduleClients();
        cluster.runFaults(PHASE_DURATION, 4);
        cluster.waitUntilIdle();

        cluster.getMachines()
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(5));
        int partitionCount = cluster.getMachines().getNode(0).getKeyedClient().getPartitionCount();
        scheduleClients();
        cluster.getSimulation().advanceTime(PHASE_DURATION);
        cluster.getSimulation()
                .runUntil(
                        () -> cluster.getMachines().getNode(0).getKeyedClient().getPartitionCount() > partitionCount,
                        Duration.ofMinutes(3));
        cluster.waitUntilIdle();

        loseChangesUnnoticed();
        assertThat(lastListings.values()).anyMatch(listing -> listing.getReplayCount() > 0);
        scheduleClients();
        cluster.getSimulation().advanceTime(PHASE_DURATION);
        readAllMailboxes();

        loseTwoDisks();
        assertThat(violations).isEmpty();
        assertThat(comparisonCount).isGreaterThan(100);
    }

    /** Node 4 is lost and the others are rolled back over changes of flags, of which the message log has no record. */
    private void loseChangesUnnoticed() {
        List<SimulatedMachine.StorageImage> images = cluster.getMachines().listMachines().stream()
                .map(SimulatedMachine::snapshotStorage)
                .toList();
        for (int index = 0; index < 60; index++) {
            scheduleCommand(Duration.ofSeconds(1));
        }
        cluster.getSimulation().advanceTime(Duration.ofSeconds(2));
        readAllMailboxes();
        cluster.getMachines().listMachines().forEach(SimulatedMachine::cutPower);
        for (int nodeId = 0; nodeId < 4; nodeId++) {
            cluster.getMachines().getMachine(nodeId).restoreStorage(images.get(nodeId));
            cluster.getMachines().getMachine(nodeId).start();
        }
        // A partition without node 4 has lost three members, which nothing can notice.
        var map = cluster.getMachines().getNode(0).getMembership().getMap();
        lastListings
                .keySet()
                .removeIf(mailbox -> !map.getGroupCopyset(map.findPartitionId(mailbox))
                        .nodeIds()
                        .contains(4));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(20));
        cluster.runCall(node -> node.getAdministration().declareLost(4));
        cluster.waitUntilIdle();
        readAllMailboxes();
    }

    /** Node 0 has missed the last changes. */
    private void loseTwoDisks() {
        cluster.getMachines().getNetwork().setNodeIsolated(0, true);
        IntStream.range(0, 100).forEach(_ -> scheduleCommand(Duration.ofSeconds(8)));
        MAILBOXES.forEach(mailbox -> cluster.getSimulation()
                .schedule(
                        Duration.ofSeconds(9),
                        () -> cluster.scheduleClient(Duration.ofSeconds(1), node -> readMailbox(node, mailbox))));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(12));
        cluster.getMachines().getNetwork().clearFaults();
        for (int nodeId : List.of(1, 2)) {
            cluster.getMachines().getMachine(nodeId).wipeStorage();
            cluster.getMachines().getMachine(nodeId).start();
        }
        cluster.waitUntilIdle();
        readAllMailboxes();
    }

    private void readAllMailboxes() {
        MAILBOXES.forEach(mailbox -> cluster.runCall(node -> readMailbox(node, mailbox)));
    }

    private void scheduleClients() {
        for (int index = 0; index < 150; index++) {
            String mailbox = MAILBOXES.get(random.nextInt(MAILBOXES.size()));
            cluster.scheduleClient(PHASE_DURATION, node -> readMailbox(node, mailbox));
            if (index % 2 == 0) {
                cluster.scheduleClient(PHASE_DURATION, node -> SimulatedMailboxes.sendMessage(node, MAILBOXES));
            }
            scheduleCommand(PHASE_DURATION);
        }
    }

    private void scheduleCommand(Duration duration) {
        MailboxCommand.Builder command = MailboxCommand.newBuilder()
                .setFolderId(SimulatedMailboxes.INBOX_ID)
                .addAllUids(
                        random.longs(5, 1, MAX_UID).distinct().sorted().boxed().toList());
        if (random.nextInt(6) == 0) {
            command.setExpungeIfDeleted(true);
        } else {
            command.getReplaceFlagsBuilder().setFlagMask(random.nextInt(32));
        }
        if (command.hasReplaceFlags() && command.getUids(0) % 3 == 0) {
            SequenceSet uids = SequenceSets.createRange(command.getUids(0), command.getUids(0) + MAX_UID / 2);
            command.clearUids().getBulkBuilder().addAllUids(uids.toDeltas());
        }
        String mailbox = MAILBOXES.get(random.nextInt(MAILBOXES.size()));
        cluster.scheduleClient(
                duration,
                node -> node.getKeyedClient()
                        .executeCommand(mailbox, command.build().toByteArray()));
    }

    private CompletableFuture<Void> readMailbox(GraphRuntime<Delivery> node, String mailbox) {
        MailboxReply earlier = lastListings.getOrDefault(mailbox, MailboxReply.getDefaultInstance());
        StateQuery.Builder listing = StateQuery.newBuilder();
        listing.getMessagesBuilder()
                .addAllDeltas(SequenceSets.createRange(1, MAX_UID).toDeltas());
        StateQuery.Builder modifications = StateQuery.newBuilder();
        modifications
                .getModificationsBuilder()
                .setChangedSince(earlier.getState().getHighestModSequence());
        return runQuery(node, mailbox, listing)
                .thenCompose(later -> runQuery(node, mailbox, modifications).thenAccept(modified -> {
                    if (later.getLacksUidValidity()) {
                        return;
                    }
                    lastListings.put(mailbox, later);
                    try {
                        assertCountsMatchRecords(later);
                        if (later.getUidValidity() == earlier.getUidValidity()) {
                            compareListings(earlier, later, modified);
                        }
                    } catch (AssertionError violation) {
                        violations.add(violation);
                    }
                }));
    }

    /** A bulk change derives the counts from the bitmaps, and an expunge from the records. */
    private static void assertCountsMatchRecords(MailboxReply listing) {
        if (listing.getState().getMessageCount() == listing.getMessagesCount()) {
            assertThat(listing.getMessagesList().stream()
                            .filter(SystemFlag.SEEN::isSetOn)
                            .count())
                    .isEqualTo(listing.getState().getSeenCount());
        }
    }

    private void compareListings(MailboxReply earlier, MailboxReply later, MailboxReply modified) {
        comparisonCount++;
        long knownModSequence = earlier.getState().getHighestModSequence();
        assertThat(later.getState().getHighestModSequence()).isPositive().isGreaterThanOrEqualTo(knownModSequence);
        SequenceSet modifiedUids = knownModSequence < modified.getState().getMinModSequence()
                ? SequenceSets.createRange(1, MAX_UID)
                : SequenceSet.fromDeltas(modified.getModifiedUidsList());
        Map<Long, StoredMessage> earlierMessages = new HashMap<>();
        earlier.getMessagesList().forEach(message -> earlierMessages.put(message.getUid(), message));
        for (StoredMessage message : later.getMessagesList()) {
            StoredMessage known = earlierMessages.remove(message.getUid());
            if (known == null
                    || known.getFlagMask() != message.getFlagMask()
                    || known.getModSequence() != message.getModSequence()) {
                assertThat(message.getModSequence())
                        .isBetween(knownModSequence + 1, later.getState().getHighestModSequence());
                assertThat(modifiedUids.contains(message.getUid()))
                        .as("is modified: %s", message)
                        .isTrue();
            }
        }
        assertThat(earlierMessages.keySet()).as("expunged UIDs").allMatch(modifiedUids::contains);
    }
}
