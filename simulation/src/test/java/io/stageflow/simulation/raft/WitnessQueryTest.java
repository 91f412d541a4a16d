package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries whose sender confirms the leader's term. */
class WitnessQueryTest {
    private static final int GROUP_ID = 0;
    private static final int NODE_COUNT = 4;
    private static final Duration LINK_DELAY = Duration.ofMillis(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final RaftCluster cluster = new RaftCluster(1, NODE_COUNT, _ -> {});
    private final SimulatedNetwork network = cluster.nodes.getNetwork();
    private final List<Integer> followerIds = new ArrayList<>();
    private int leaderId;
    private int outsiderId;

    @BeforeEach
    void findMembers() {
        cluster.waitUntilHealthy();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        followerIds.addAll(cluster.initialMap.getGroupCopyset(GROUP_ID).nodeIds());
        outsiderId = IntStream.range(0, NODE_COUNT)
                .filter(nodeId -> !followerIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
        leaderId = followerIds.stream().filter(this::isLeader).findFirst().orElseThrow();
        followerIds.remove(Integer.valueOf(leaderId));
        var _ = runQuery(outsiderId);
    }

    @Test
    void queryTakesOneRoundTripFromEveryNode() {
        for (int senderId = 0; senderId < NODE_COUNT; senderId++) {
            for (int targetId = 0; targetId < NODE_COUNT; targetId++) {
                network.setLinkDelay(senderId, targetId, LINK_DELAY);
            }
        }
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            assertThat(measureQuery(nodeId)).isBetween(LINK_DELAY.multipliedBy(2), LINK_DELAY.multipliedBy(3));
        }
    }

    @Test
    void pausedWitnessDelaysOnlyTheFirstQuery() {
        for (int followerId : followerIds) {
            cluster.nodes.getMachine(followerId).pause();
            assertThat(measureQuery(outsiderId)).isLessThan(Duration.ofMillis(40));
            assertThat(measureQuery(outsiderId)).isLessThan(Duration.ofMillis(10));
            cluster.nodes.getMachine(followerId).resume();
        }
    }

    @Test
    void leaderConfirmsForASenderThatReachesNoWitness() {
        long sequence = replicateOperation(leaderId);
        followerIds.forEach(followerId -> blockLinks(outsiderId, followerId));

        assertThat(runQuery(outsiderId)).isEqualTo(sequence);
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        assertThat(measureQuery(outsiderId)).isLessThan(Duration.ofMillis(10));
    }

    /** The pause keeps the deposed leader from stepping down, and it answers before it can learn of its successor. */
    @Test
    void resultOfADeposedLeaderIsDiscarded() {
        assertDeposedLeaderIsIgnored(WitnessQueryTest::startQuery);
    }

    @Test
    void loadedSenderOfCommandsChecksOnlyTheResultsOfQueries() {
        cluster.treatNodesAsLoaded();
        for (int count = 0; count < 50; count++) {
            byte[] operation = SequenceStateMachine.encodeNumber(++cluster.lastOperationId, 100);
            var _ = awaitSequence(
                    submitRequest(outsiderId, node -> node.groups().replicateOrQuery(GROUP_ID, operation, TIMEOUT)));
        }
        Function<RaftCluster.Node, CompletableFuture<byte[]>> query =
                node -> node.groups().replicateOrQuery(GROUP_ID, new byte[0], TIMEOUT);
        network.setNodeDelay(outsiderId, LINK_DELAY);
        long startNanos = cluster.simulation.getNanoTime();

        assertThat(awaitSequence(submitRequest(outsiderId, query))).isEqualTo(50);

        assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
                .isBetween(LINK_DELAY.multipliedBy(4), LINK_DELAY.multipliedBy(5));
        network.clearFaults();
        assertDeposedLeaderIsIgnored(query);
    }

    @Test
    void commandTakesOneRoundTripAfterAPreparationAndTwoWithAStaleClockSample() {
        network.setNodeDelay(outsiderId, LINK_DELAY);
        cluster.simulation.advanceTime(Duration.ofSeconds(100));
        assertThat(measureCommand()).isBetween(LINK_DELAY.multipliedBy(4), LINK_DELAY.multipliedBy(6));

        cluster.simulation.advanceTime(Duration.ofSeconds(100));
        prepareCommand();
        cluster.simulation.advanceTime(LINK_DELAY.multipliedBy(3));
        assertThat(measureCommand()).isBetween(LINK_DELAY.multipliedBy(2), LINK_DELAY.multipliedBy(3));

        cluster.simulation.advanceTime(Duration.ofSeconds(100));
        prepareCommand();
        cluster.simulation.advanceTime(LINK_DELAY.multipliedBy(3).dividedBy(2));
        assertThat(measureCommand())
                .as("a command waits for the rest of its preparation")
                .isLessThan(LINK_DELAY.multipliedBy(4));
    }

    @Test
    void commandReachesTheSuccessorOfALeaderThatIgnoresItsPreparation() {
        cluster.simulation.advanceTime(Duration.ofSeconds(100));
        cluster.nodes.getMachine(leaderId).pause();
        var _ = replicateOperation(followerIds.getFirst());
        prepareCommand();

        assertThat(measureCommand()).isLessThan(Duration.ofSeconds(1));
    }

    private void prepareCommand() {
        RaftCluster.Node node = cluster.nodes.getNode(outsiderId);
        node.environment().getEventLoop().execute(() -> node.groups().prepareCommand(GROUP_ID));
    }

    private Duration measureCommand() {
        long startNanos = cluster.simulation.getNanoTime();
        byte[] operation = SequenceStateMachine.encodeNumber(++cluster.lastOperationId, 100);
        var _ = awaitSequence(
                submitRequest(outsiderId, node -> node.groups().replicateWithDeadline(GROUP_ID, operation, TIMEOUT)));
        return Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    }

    private void assertDeposedLeaderIsIgnored(Function<RaftCluster.Node, CompletableFuture<byte[]>> query) {
        followerIds.forEach(followerId -> blockLinks(leaderId, followerId));
        cluster.nodes.getMachine(leaderId).pause();
        long sequence = replicateOperation(followerIds.getFirst());
        cluster.nodes.getMachine(leaderId).resume();

        assertThat(isLeader(leaderId)).isTrue();
        assertThat(cluster.nodes.getNode(outsiderId).groups().getLeaderHint(GROUP_ID))
                .isEqualTo(leaderId);
        assertThat(awaitSequence(submitRequest(outsiderId, query))).isEqualTo(sequence);
    }

    /** Its vote for the new leader is gone with its disk, and only the deposed leader reaches it. */
    @Test
    void witnessThatLostItsStateConfirmsNothing() {
        int wipedId = followerIds.getFirst();
        followerIds.forEach(followerId -> blockLinks(leaderId, followerId));
        cluster.nodes.getMachine(leaderId).pause();
        long sequence = replicateOperation(wipedId);
        network.clearFaults();
        network.setNodeIsolated(followerIds.getLast(), true);
        cluster.nodes.getMachine(wipedId).wipeStorage();
        cluster.nodes.getMachine(wipedId).start();
        cluster.nodes.getMachine(leaderId).resume();

        CompletableFuture<byte[]> result = submitRequest(outsiderId, WitnessQueryTest::startQuery);
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        assertThat(result).isNotDone();
        network.clearFaults();
        assertThat(awaitSequence(result)).isEqualTo(sequence);
    }

    /** It has the leader's term, but the two are no majority. */
    @Test
    void demotedMemberIsNoWitness() {
        int demotedId = followerIds.getFirst();
        cluster.setDemotionDelay(Duration.ofMillis(500));
        cluster.nodes.getMachine(demotedId).pause();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(cluster.nodes.getNode(leaderId).groups().listDemotedNodeIds())
                .contains(demotedId);
        cluster.nodes.getMachine(followerIds.getLast()).pause();
        cluster.nodes.getMachine(demotedId).resume();

        CompletableFuture<byte[]> result = submitRequest(demotedId, WitnessQueryTest::startQuery);
        cluster.simulation.advanceTime(Duration.ofMillis(900));
        assertThat(result).isNotDone();
        cluster.nodes.getMachine(followerIds.getLast()).resume();
        assertThat(awaitSequence(result)).isZero();
    }

    private boolean isLeader(int nodeId) {
        return cluster.nodes.getNode(nodeId).groups().isLocalLeader(GROUP_ID);
    }

    private void blockLinks(int nodeId, int otherNodeId) {
        network.setLinkBlocked(nodeId, otherNodeId, true);
        network.setLinkBlocked(otherNodeId, nodeId, true);
    }

    private Duration measureQuery(int nodeId) {
        long startNanos = cluster.simulation.getNanoTime();
        var _ = runQuery(nodeId);
        return Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    }

    private long runQuery(int nodeId) {
        return awaitSequence(submitRequest(nodeId, WitnessQueryTest::startQuery));
    }

    private static CompletableFuture<byte[]> startQuery(RaftCluster.Node node) {
        return node.groups().runQuery(GROUP_ID, new byte[0], TIMEOUT);
    }

    private long replicateOperation(int nodeId) {
        byte[] operation = SequenceStateMachine.encodeNumber(++cluster.lastOperationId, 100);
        return awaitSequence(submitRequest(nodeId, node -> node.groups().replicate(GROUP_ID, operation, TIMEOUT)));
    }

    private CompletableFuture<byte[]> submitRequest(
            int nodeId, Function<RaftCluster.Node, CompletableFuture<byte[]>> request) {
        RaftCluster.Node node = cluster.nodes.getNode(nodeId);
        return CompletableFuture.completedFuture(node)
                .thenComposeAsync(request, node.environment().getEventLoop());
    }

    private long awaitSequence(CompletableFuture<byte[]> result) {
        return SequenceStateMachine.decodeNumber(cluster.simulation.awaitResult(result));
    }
}
