package io.stageflow.mail.mailbox.stage;

import static io.stageflow.mail.mailbox.stage.SimulatedMailboxes.openInbox;
import static io.stageflow.mail.mailbox.stage.SimulatedMailboxes.sendMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.simulation.GraphSimulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SELECT on simulated nodes, whose leaders choose between the query and the command. */
class FolderOpenerTest {
    private static final String MAILBOX = "user";

    @Test
    void writesOnlyAtTheFirstUseAndForNewMail() {
        GraphSimulation<Delivery> cluster = new SimulatedMailboxes(1, 3).cluster;
        MailboxReply firstUse = cluster.runCall(node -> openInbox(node, MAILBOX, false));
        assertThat(firstUse.getLacksUidValidity()).isFalse();
        cluster.runCall(node -> sendMessage(node, List.of(MAILBOX)).thenApply(_ -> ""));
        cluster.waitUntilIdle();

        MailboxReply examination = openWithoutWrites(cluster, false);
        assertThat(examination.getUidValidity()).isEqualTo(firstUse.getUidValidity());
        assertThat(examination.getState().getLastUid()).isEqualTo(1);
        assertThat(cluster.runCall(node -> openInbox(node, MAILBOX, true)).getFirstClaimedUid())
                .isEqualTo(1);

        MailboxReply selection = openWithoutWrites(cluster, true);
        assertThat(selection.getFirstClaimedUid()).isZero();
        assertThat(selection.getState().getLastClaimedUid()).isEqualTo(1);
    }

    @Test
    void openingWithoutAWriteTakesOneRoundTrip() {
        GraphSimulation<Delivery> cluster = new SimulatedMailboxes(1, 3).cluster;
        cluster.runCall(node -> openInbox(node, MAILBOX, true));
        cluster.waitUntilIdle();
        Duration delay = Duration.ofMillis(10);
        for (int link = 0; link < 9; link++) {
            cluster.getMachines().getNetwork().setLinkDelay(link / 3, link % 3, delay);
        }
        for (String mailbox : List.of("a", "b", "c", "d", "e", "f")) {
            cluster.runCall(node -> openInbox(node, mailbox, true));
            long startNanos = cluster.getMachines().getSimulation().getNanoTime();
            cluster.runCall(node -> openInbox(node, mailbox, true));
            assertThat(cluster.getMachines().getSimulation().getNanoTime() - startNanos)
                    .isLessThan(3 * delay.toNanos());
        }
    }

    /** No Raft operation can commit while all disks are stalled. */
    private static MailboxReply openWithoutWrites(GraphSimulation<Delivery> cluster, boolean claimsRecent) {
        cluster.getMachines().listMachines().forEach(machine -> machine.setDiskStalled(true));
        MailboxReply reply = cluster.runCall(node -> openInbox(node, MAILBOX, claimsRecent));
        cluster.getMachines().listMachines().forEach(machine -> machine.setDiskStalled(false));
        return reply;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noMessageIsRecentForTwoSessionsUnderFaults(long seed) {
        GraphSimulation<Delivery> cluster = new SimulatedMailboxes(seed, 4).cluster;
        Duration duration = Duration.ofSeconds(30);
        List<Long> claimedUids = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            cluster.scheduleClient(duration, node -> sendMessage(node, List.of(MAILBOX)));
            cluster.scheduleClient(
                    duration,
                    node -> openInbox(node, MAILBOX, true).thenAccept(reply -> {
                        if (reply.getFirstClaimedUid() != 0) {
                            LongStream.rangeClosed(
                                            reply.getFirstClaimedUid(),
                                            reply.getState().getLastUid())
                                    .forEach(claimedUids::add);
                        }
                    }));
        }
        cluster.runFaults(duration, 4);
        cluster.waitUntilIdle();
        assertThat(claimedUids).hasSizeGreaterThan(50).doesNotHaveDuplicates();
    }
}
