package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The message log after a node restarts while partners are down: its progress, and the safety that limits it. */
class RestartWithoutPartnerTest {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

    @Test
    @ExpectedFailure(issue = "WH1", message = "acknowledgment after the restart")
    void twoMembersStoreRequestsAfterACleanRestartWithoutTheThird() {
        LogCluster cluster = new LogCluster(1, 3);
        stopNodes(cluster, List.of(0));
        assertThat(trySendRequest(cluster, 2, "a")).isTrue();

        restartCleanly(cluster, 1);

        assertThat(trySendRequest(cluster, 2, "a"))
                .as("acknowledgment after the restart")
                .isTrue();
    }

    @Test
    @ExpectedFailure(issue = "WH1", message = "acknowledgment by the restarted node")
    void nodeWithACompleteCopysetAcceptsRequestsAfterARestartWithoutHalfOfItsPartners() {
        LogCluster cluster = new LogCluster(1, 5);
        List<Integer> memberIds = cluster.listMemberIds("a");
        stopNodes(cluster, listOtherNodeIds(cluster, memberIds));
        assertThat(trySendRequest(cluster, memberIds.getFirst(), "a")).isTrue();

        restartCleanly(cluster, memberIds.getFirst());

        assertThat(trySendRequest(cluster, memberIds.getLast(), "a")).isTrue();
        assertThat(trySendRequest(cluster, memberIds.getFirst(), "a"))
                .as("acknowledgment by the restarted node")
                .isTrue();
    }

    @Test
    void wipedWriterAndOneMemberDoNotCloseAStreamWithoutItsOnlyCopy() {
        LogCluster cluster = new LogCluster(1, 3);
        setIsolated(cluster, 2, true);
        cluster.simulation.advanceTime(SETTLING_TIME);
        cluster.sendRequests(1, List.of("a"), 1, 10);
        cluster.machines.getMachine(0).cutPower();
        cluster.machines.getMachine(1).wipeStorage();
        setIsolated(cluster, 2, false);

        startNodes(cluster, List.of(1));
        startNodes(cluster, List.of(0));

        assertThat(cluster.awaitElements("a", 1)).hasSize(1);
    }

    /** The writer's two copysets have no other common member, and only one of them runs at a time. */
    @Test
    void wipedWriterWithAnOldClockOpensNoLowerEpochWithTheOtherHalfOfItsPartners() {
        LogCluster cluster = new LogCluster(1, 5);
        List<Integer> firstMemberIds = cluster.listMemberIds("a");
        List<Integer> secondPartnerIds = listOtherNodeIds(cluster, firstMemberIds);
        List<Integer> secondMemberIds = cluster.initialMap.copysets().stream()
                .map(Copyset::nodeIds)
                .filter(nodeIds -> nodeIds.containsAll(secondPartnerIds))
                .findFirst()
                .orElseThrow();
        List<Integer> firstPartnerIds = listOtherNodeIds(cluster, secondMemberIds);
        int writerId = firstMemberIds.stream()
                .filter(secondMemberIds::contains)
                .findFirst()
                .orElseThrow();
        SimulatedMachine<ClusterNode<Integer>> writer = cluster.machines.getMachine(writerId);
        secondPartnerIds.forEach(nodeId -> setIsolated(cluster, nodeId, true));
        cluster.simulation.advanceTime(SETTLING_TIME);
        restartCleanly(cluster, writerId);
        int acknowledgedCount = trySendRequest(cluster, writerId, "a") ? 1 : 0;

        writer.wipeStorage();
        writer.shiftWallClock(Duration.ofDays(-1));
        stopNodes(cluster, firstPartnerIds);
        secondPartnerIds.forEach(nodeId -> setIsolated(cluster, nodeId, false));
        startNodes(cluster, List.of(writerId));
        acknowledgedCount += trySendRequest(cluster, writerId, "a") ? 1 : 0;
        startNodes(cluster, firstPartnerIds);

        assertThat(cluster.awaitElements("a", acknowledgedCount))
                .hasSize(acknowledgedCount)
                .extracting(element ->
                        MessageId.fromReference(element.reference()).streamId().epoch())
                .isSorted();
    }

    /** Returns whether {@code nodeId} admits a request and acknowledges it within {@link #SETTLING_TIME}. */
    private static boolean trySendRequest(LogCluster cluster, int nodeId, String key) {
        if (!(cluster.machines.getNode(nodeId).getSource().openSession().admitRequest(0, 1)
                instanceof Admission.Admitted<Integer>(Upload<Integer> upload))) {
            return false;
        }
        int requestId = cluster.writeBody(nodeId, upload, 10);
        CompletableFuture<?> acknowledgment = cluster.startCall(nodeId, _ -> upload.commit(List.of(key), requestId));
        cluster.simulation.advanceTime(SETTLING_TIME);
        return acknowledgment.state() == Future.State.SUCCESS;
    }

    private static void restartCleanly(LogCluster cluster, int nodeId) {
        cluster.simulation.awaitResult(cluster.startCall(nodeId, ClusterNode::prepareStop));
        cluster.machines.getMachine(nodeId).kill();
        startNodes(cluster, List.of(nodeId));
    }

    private static void startNodes(LogCluster cluster, List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).start());
        cluster.simulation.advanceTime(SETTLING_TIME);
    }

    private static void stopNodes(LogCluster cluster, List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        cluster.simulation.advanceTime(SETTLING_TIME);
    }

    private static void setIsolated(LogCluster cluster, int nodeId, boolean isIsolated) {
        for (int otherNodeId : listOtherNodeIds(cluster, List.of(nodeId))) {
            cluster.machines.getNetwork().setLinkBlocked(nodeId, otherNodeId, isIsolated);
            cluster.machines.getNetwork().setLinkBlocked(otherNodeId, nodeId, isIsolated);
        }
    }

    private static List<Integer> listOtherNodeIds(LogCluster cluster, List<Integer> nodeIds) {
        return IntStream.range(0, cluster.initialMap.nodes().size())
                .filter(nodeId -> !nodeIds.contains(nodeId))
                .boxed()
                .toList();
    }
}
