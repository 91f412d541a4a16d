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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The message log after a node restarts while partners are down: its progress, and the safety that limits it. */
class RestartWithoutPartnerTest {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

    @Test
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
    void wipedWriterWithAnOldClockLosesNoRequestUnderALowerEpoch() {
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
        assertThat(trySendRequest(cluster, writerId, "a")).isTrue();
        // The delivery of this request tells the partition that the previous stream is closed.
        restartCleanly(cluster, writerId);
        assertThat(trySendRequest(cluster, writerId, "a")).isTrue();

        writer.wipeStorage();
        writer.shiftWallClock(Duration.ofDays(-1));
        stopNodes(cluster, firstPartnerIds);
        secondPartnerIds.forEach(nodeId -> setIsolated(cluster, nodeId, false));
        startNodes(cluster, List.of(writerId));
        assertThat(trySendRequest(cluster, writerId, "a")).isTrue();
        startNodes(cluster, firstPartnerIds);

        List<Long> epochs = cluster.awaitElements("a", 3).stream()
                .map(element ->
                        MessageId.fromReference(element.reference()).streamId().epoch())
                .toList();
        assertThat(epochs).hasSize(3);
        assertThat(epochs.getLast()).isLessThan(epochs.getFirst());
        cluster.waitUntil(() -> cluster.machines.listRunningNodes().stream()
                .flatMap(node -> node.getLog().getRecovery().listOpenStreams().stream())
                .filter(stream -> stream.streamId().nodeId() == writerId)
                .allMatch(stream -> stream.streamId().epoch() > epochs.get(1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedMembersCloseTheirStreamsWithoutTheThird(boolean restartsBoth) {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.clientNodeId = 2;
        stopNodes(cluster, List.of(0));
        cluster.sendRequests(1, List.of("a"), 1, 10);
        List<Integer> restartedIds = restartsBoth ? List.of(1, 2) : List.of(1);

        restartedIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).cutPower());
        startNodes(cluster, restartedIds);

        assertThat(trySendRequest(cluster, 1, "a")).isTrue();
        cluster.assertReadable(cluster.awaitElements("a", 2));
        assertThat(cluster.machines.sumMetric("takeover_unsealed_streams")).isZero();
        assertThat(cluster.machines.getNode(1).listProblems()).isEmpty();
    }

    @Test
    void wipedMemberStoresRequestsAndRepairsItsPairWithTheWitness() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.clientNodeId = 2;
        sendRequestsWithout(cluster, 2, 0);
        stopNodes(cluster, List.of(0));
        int requestId = cluster.sendRequests(2, List.of("a"), 1, 100).getFirst();

        cluster.machines.getMachine(1).wipeStorage();
        startNodes(cluster, List.of(1));

        assertThat(trySendRequest(cluster, 1, "a")).isTrue();
        assertThat(cluster.hasBodyBytes(1, requestId)).isTrue();
        assertThat(cluster.machines.getNode(1).listProblems()).containsExactly("the message log is awaiting nodes [0]");
        startNodes(cluster, List.of(0));
        cluster.awaitReady();
        assertThat(cluster.machines.sumMetric("log_exclusions")).isZero();
        cluster.assertTwoCopies(cluster.awaitElements("a", 3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void absentMemberIsReplacedAlthoughAPartnerRestarts(boolean restartsDuringMove) {
        LogCluster cluster = new LogCluster(1, 4);
        List<Integer> memberIds = cluster.listMemberIds("a");
        int absentId = memberIds.get(0);
        int spareId = listOtherNodeIds(cluster, memberIds).getFirst();
        cluster.clientNodeId = memberIds.get(2);
        cluster.sendRequests(absentId, List.of("a"), 20, 1000);
        stopNodes(cluster, List.of(absentId));
        if (restartsDuringMove) {
            shortenReplacementDelay(cluster);
            cluster.waitUntil(() -> cluster.machines.sumMetric("membership_unsettled_copysets") > 0);
            cluster.machines.getMachine(spareId).getDisk().setSlowdown(1000, SETTLING_TIME);
        }

        cluster.machines.getMachine(memberIds.get(1)).cutPower();
        startNodes(cluster, List.of(memberIds.get(1)));
        shortenReplacementDelay(cluster);

        cluster.waitUntil(() ->
                !cluster.machines.getNode(spareId).getMembership().getMap().holdsData(absentId)
                        && cluster.machines.sumMetric("log_exclusions") == 0);
        cluster.machines.getMachine(memberIds.get(1)).kill();
        cluster.assertReadable(cluster.awaitElements("a", 20));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void absentMemberIsNotReplacedWhileItHasTheOnlyCopy(boolean keepsIndex) {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.clientNodeId = 2;
        sendRequestsWithout(cluster, 2, 0);
        stopNodes(cluster, List.of(0));
        SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(1);

        machine.kill();
        if (keepsIndex) {
            machine.getDisk().listFiles("log").forEach(name -> machine.getDisk().destroyFile("log/" + name));
        } else {
            machine.wipeStorage();
        }
        startNodes(cluster, List.of(1));

        assertThat(machine.getNode().isCopysetComplete(0)).isFalse();
        startNodes(cluster, List.of(0));
        cluster.awaitReady();
        cluster.assertTwoCopies(cluster.awaitElements("a", 1));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void witnessMayStopOnlyAfterTheExclusionsHaveEnded(long seed) {
        LogCluster cluster = new LogCluster(seed, 3);
        cluster.clientNodeId = 1;
        cluster.machines.getMachine(0).pause();
        cluster.simulation.advanceTime(SETTLING_TIME);
        assertThat(cluster.machines.getNode(1).isCopysetIntact(0)).isFalse();

        cluster.machines.getMachine(0).resume();
        cluster.waitUntil(() ->
                cluster.<List<String>>runCall(node -> node.checkRestart(2)).isEmpty());
        cluster.machines.getMachine(2).kill();

        assertThat(trySendRequest(cluster, 1, "a")).isTrue();
    }

    @Test
    @ExpectedFailure(issue = "VD1", message = "acknowledgment without a voter")
    void returnedMemberReplacesAVoterThatHasStopped() {
        LogCluster cluster = new LogCluster(1, 3);
        setIsolated(cluster, 0, true);
        cluster.simulation.advanceTime(SETTLING_TIME);
        cluster.machines.getMachine(2).kill();

        setIsolated(cluster, 0, false);
        cluster.simulation.advanceTime(SETTLING_TIME);

        assertThat(trySendRequest(cluster, 1, "a"))
                .as("acknowledgment without a voter")
                .isTrue();
        assertThat(cluster.awaitElements("a", 1)).hasSize(1);
    }

    /** Stores one request on the two members other than {@code isolatedId}. */
    private static void sendRequestsWithout(LogCluster cluster, int isolatedId, int writerId) {
        setIsolated(cluster, isolatedId, true);
        cluster.sendRequests(writerId, List.of("a"), 1, 100);
        setIsolated(cluster, isolatedId, false);
        cluster.simulation.advanceTime(SETTLING_TIME);
    }

    private static void shortenReplacementDelay(LogCluster cluster) {
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(1)));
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
