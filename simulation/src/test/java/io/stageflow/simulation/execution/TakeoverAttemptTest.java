package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dead writer's request waits for a service in the takeovers of several holders. It must not take the fallback. */
class TakeoverAttemptTest {
    private final StageCluster cluster = new StageCluster(6);
    private final int writerId = cluster.map.nodes().keySet().stream()
            .filter(nodeId -> !cluster.map
                    .getGroupCopyset(cluster.map.findPartitionId("key"))
                    .holdsData(nodeId))
            .findFirst()
            .orElseThrow();

    /** In the order in which they take over. */
    private final List<Integer> holderIds = cluster.map.listPartners(writerId).stream()
            .sorted(Comparator.comparing(nodeId -> nodeId < writerId))
            .toList();

    @BeforeEach
    void sendWaitingRequest() {
        StreamChangeTest.holdRequests(cluster);
        cluster.sendRequest(cluster.openSession(writerId), 1);
        cluster.machines.getMachine(writerId).kill();
    }

    @AfterEach
    void assertRequestIsProcessedAfterTheOutage() {
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        cluster.work = (_, _) -> {};
        cluster.awaitItemCount(1);
        assertThat(cluster.appliedItems).containsExactly(1);
    }

    /** After a crash, a holder runs one record at a time. No process dies in such an attempt here. */
    @Test
    void holderBehindAFailedLinkIsNotTakenForDead() {
        cluster.simulation.advanceTime(Duration.ofSeconds(8));
        restartNode(holderIds.get(1));
        cluster.simulation.advanceTime(Duration.ofSeconds(8));
        cluster.machines.getNetwork().setLinkBlocked(holderIds.get(1), holderIds.getFirst(), true);
        cluster.machines.getNetwork().setLinkBlocked(holderIds.getFirst(), holderIds.get(1), true);
        restartNode(holderIds.getFirst());
    }

    @Test
    void orderlyRestartsOfAHolderDoNotCount() {
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.simulation.advanceTime(Duration.ofSeconds(8));
            cluster.simulation.awaitResult(cluster.startCall(holderIds.getFirst(), ClusterNode::prepareStop));
            restartNode(holderIds.getFirst());
        }
    }

    @Test
    void killsOfAHolderDuringAKnownOutageDoNotCount() {
        cluster.isStageAvailable = () -> false;
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.simulation.advanceTime(Duration.ofSeconds(8));
            restartNode(holderIds.getFirst());
        }
        cluster.isStageAvailable = () -> true;
    }

    @Test
    void drainedHolderIsNotTakenForDead() {
        int drainedId = holderIds.getFirst();
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        restartNode(drainedId);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.machines.getMachine(writerId).start();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.startCall(drainedId, node -> node.getAdministration().drainNode(drainedId));
        cluster.simulation.runUntil(
                () -> !cluster.machines
                        .getNode(writerId)
                        .getMembership()
                        .getMap()
                        .holdsData(drainedId),
                StageCluster.TIMEOUT);

        cluster.simulation.awaitResult(cluster.startCall(writerId, ClusterNode::prepareStop));
        restartNode(writerId);
    }

    private void restartNode(int nodeId) {
        cluster.machines.getMachine(nodeId).kill();
        cluster.machines.getMachine(nodeId).start();
    }
}
