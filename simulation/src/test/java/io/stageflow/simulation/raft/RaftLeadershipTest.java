package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** All times are virtual, so the limits do not depend on the machine. */
class RaftLeadershipTest {
    private static final int CLUSTER_SIZE = 5;
    private static final long PARTITIONS_PER_NODE = 3;

    enum Resource {
        CPU,
        DISK,
        NETWORK
    }

    private boolean isThrottled;

    @Test
    void idleGroupsAreBalancedAndAddNoFrameOrSync() {
        RaftCluster cluster = startCluster(_ -> {});
        cluster.stopLoad();
        assertThat(IntStream.range(0, CLUSTER_SIZE).mapToLong(cluster::countLedPartitions))
                .containsOnly(PARTITIONS_PER_NODE);
        long frameCount = cluster.nodes.getNetwork().getFrameCount();
        double syncCount = cluster.sumMetric("raft_wal_syncs");
        int heartbeatCount = 50;
        cluster.simulation.advanceTime(Membership.HEARTBEAT_INTERVAL.multipliedBy(heartbeatCount));
        assertThat(cluster.nodes.getNetwork().getFrameCount() - frameCount)
                .isLessThanOrEqualTo((long) heartbeatCount * CLUSTER_SIZE * (CLUSTER_SIZE - 1));
        assertThat(cluster.sumMetric("raft_wal_syncs")).isEqualTo(syncCount);
    }

    @Test
    void pausedLeaderDelaysRequestsForAboutOneSecond() {
        RaftCluster cluster = startCluster(_ -> {});
        // The random load may reach one of these groups only shortly before its election.
        RaftCluster.Node sender = cluster.nodes.getNode(1);
        IntStream.range(0, cluster.initialMap.getPartitionCount())
                .filter(cluster.nodes.getNode(0).groups()::isLocalLeader)
                .forEach(groupId -> sender.environment()
                        .getEventLoop()
                        .execute(() -> cluster.sendRequest(sender, groupId, /* isQuery= */ true, 0)));
        cluster.nodes.getMachine(0).pause();
        assertThat(cluster.measureLatency(Duration.ofSeconds(6), 1))
                .isBetween(Duration.ofMillis(500), Duration.ofMillis(1_500));
    }

    @Test
    void killedLeaderIsReplacedBeforeTheElectionTimeout() {
        RaftCluster cluster = startCluster(_ -> {});
        cluster.nodes.getMachine(0).kill();
        assertThat(cluster.measureLatency(Duration.ofSeconds(3), 1)).isLessThan(Duration.ofMillis(500));
    }

    @Test
    void groupWithTwoCongestedMembersKeepsCommitting() {
        RaftCluster cluster = startCluster(_ -> {});
        cluster.startLoad(Duration.ofMillis(2), 100);
        cluster.applyCpuNanos = 330_000;
        cluster.initialMap
                .getGroupCopyset(0)
                .nodeIds()
                .subList(0, 2)
                .forEach(nodeId -> cluster.nodes.getMachine(nodeId).setCpuSlowdown(12));
        cluster.simulation.advanceTime(Duration.ofSeconds(12));
        assertThat(cluster.measureLatency(Duration.ofSeconds(10), 0.99)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void candidateWaitsForVotesThatAreUnexpectedlyLate() {
        RaftCluster cluster = startCluster(_ -> {});
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        List<Integer> followerIds = listFollowerIds(cluster, leaderId);
        Supplier<Stream<ReplicaStatus>> statuses = () -> followerIds.stream()
                .flatMap(nodeId -> cluster.nodes.getNode(nodeId).groups().listReplicaStatuses().stream())
                .filter(status -> status.groupId() == 0);
        int nextTerm = statuses.get().findFirst().orElseThrow().term() + 1;
        cluster.nodes.getMachine(leaderId).pause();
        cluster.simulation.runUntil(
                () -> statuses.get().anyMatch(status -> status.term() == nextTerm), Duration.ofSeconds(2));

        cluster.nodes.getNetwork().setNodeDelay(followerIds.getFirst(), Duration.ofSeconds(1));
        cluster.simulation.runUntil(
                () -> statuses.get().anyMatch(status -> status.phase() == ReplicaStatus.Phase.LEADER),
                Duration.ofSeconds(30));

        assertThat(statuses.get()).allMatch(status -> status.term() == nextTerm);
    }

    @Test
    void candidateKeepsItsTermWhileAVoteTakesTenSeconds() {
        RaftCluster cluster = startCluster(_ -> {});
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        List<Integer> followerIds = listFollowerIds(cluster, leaderId);
        int nextTerm = getStatus(cluster, leaderId).term() + 1;
        cluster.stopLoad();
        SimulatedMachine<RaftCluster.Node> voter = cluster.nodes.getMachine(followerIds.getFirst());
        cluster.nodes.getMachine(leaderId).pause();
        // The pause keeps the voter from campaigning first.
        voter.pause();
        cluster.simulation.schedule(Duration.ofMillis(1_500), voter::resume);
        voter.setDiskStalled(true);
        cluster.simulation.schedule(Duration.ofMillis(11_500), () -> voter.setDiskStalled(false));

        cluster.simulation.runUntil(
                () -> getStatus(cluster, followerIds.getLast()).phase() == ReplicaStatus.Phase.LEADER,
                Duration.ofSeconds(15));

        assertThat(getStatus(cluster, followerIds.getLast()).term()).isEqualTo(nextTerm);
    }

    @Test
    void lateEntriesOfTheOldLeaderDoNotCancelAPreVote() {
        RaftCluster cluster = startCluster(_ -> {});
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        int voterId = listFollowerIds(cluster, leaderId).getFirst();
        int candidateId = listFollowerIds(cluster, leaderId).getLast();
        int nextTerm = getStatus(cluster, leaderId).term() + 1;
        cluster.nodes.getMachine(leaderId).pause();
        cluster.simulation.advanceTime(Duration.ofMillis(10));
        cluster.nodes.getMachine(voterId).pause();
        cluster.simulation.schedule(Duration.ofMillis(1_500), cluster.nodes.getMachine(voterId)::resume);
        cluster.nodes.getNetwork().setLinkDelay(candidateId, voterId, Duration.ofMillis(100));
        cluster.simulation.runUntil(() -> getStatus(cluster, candidateId).term() == nextTerm, Duration.ofSeconds(2));

        cluster.nodes.getNetwork().setLinkBlocked(leaderId, candidateId, true);
        cluster.nodes.getMachine(leaderId).resume();
        cluster.simulation.advanceTime(Duration.ofMillis(200));

        assertThat(getStatus(cluster, candidateId).phase()).isEqualTo(ReplicaStatus.Phase.LEADER);
    }

    @Test
    void leaderWaitsForFollowersWhoseEventLoopsAreLate() {
        RaftCluster cluster = startCluster(_ -> {});
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        int term = getStatus(cluster, leaderId).term();
        var followers = listFollowerIds(cluster, leaderId).stream()
                .map(cluster.nodes::getMachine)
                .toList();

        for (int pauseMillis : new int[] {500, 500, 500, 8_000}) {
            followers.forEach(SimulatedMachine::pause);
            cluster.simulation.advanceTime(Duration.ofMillis(pauseMillis));
            followers.forEach(SimulatedMachine::resume);
            cluster.simulation.advanceTime(Duration.ofMillis(20));
        }

        assertThat(getStatus(cluster, leaderId).phase()).isEqualTo(ReplicaStatus.Phase.LEADER);
        assertThat(getStatus(cluster, leaderId).term()).isEqualTo(term);
    }

    @Test
    void electionOutlastsARoundTripOfSeveralSeconds() {
        RaftCluster cluster = startCluster(_ -> {});
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        List<Integer> followerIds = listFollowerIds(cluster, leaderId);
        cluster.nodes.getNetwork().setNodeDelay(followerIds.getFirst(), Duration.ofMillis(1_500));
        cluster.nodes.getMachine(leaderId).kill();
        cluster.simulation.runUntil(
                () -> followerIds.stream()
                        .anyMatch(
                                nodeId -> cluster.nodes.getNode(nodeId).groups().isLocalLeader(0)),
                Duration.ofSeconds(60));
        assertThat(followerIds)
                .anyMatch(nodeId -> cluster.nodes.getNode(nodeId).groups().isLocalLeader(0));
    }

    @ParameterizedTest
    @EnumSource
    void slowNodeGivesUpLeadershipAndRegainsIt(Resource resource) {
        RaftCluster cluster = startCluster(_ -> {});
        setSlow(cluster, 0, resource, true);
        cluster.simulation.advanceTime(Duration.ofSeconds(4));
        for (int second = 0; second < 10; second++) {
            assertThat(cluster.countLedPartitions(0)).isZero();
            cluster.simulation.advanceTime(Duration.ofSeconds(1));
        }
        setSlow(cluster, 0, resource, false);
        cluster.simulation.advanceTime(Duration.ofSeconds(12));
        assertThat(cluster.countLedPartitions(0)).isEqualTo(PARTITIONS_PER_NODE);
        cluster.verifyReplicas();
    }

    @ParameterizedTest(name = "{0} ms of every {1}")
    @CsvSource({"2000, 3000", "200, 400"})
    void nodeThatPausesRepeatedlyIsSlowAndLeadsNothing(int pauseMillis, int periodMillis) {
        RaftCluster cluster = startCluster(_ -> {});
        SimulatedMachine<RaftCluster.Node> machine = cluster.nodes.getMachine(0);
        for (int millis = 0; millis < 30_000; millis += periodMillis) {
            machine.pause();
            cluster.simulation.advanceTime(Duration.ofMillis(pauseMillis));
            machine.resume();
            cluster.simulation.advanceTime(Duration.ofMillis(periodMillis - pauseMillis));
            if (millis > 6_000) {
                assertThat(machine.getProcess().sumMetric("raft_node_slow")).isOne();
                assertThat(cluster.sumMetric("raft_node_slow")).isOne();
                assertThat(cluster.countLedPartitions(0)).isZero();
            }
        }
        assertThat(cluster.sumMetric("node_cpu_starved")).isZero();
    }

    @Test
    void everyNodeLearnsThatANodeIsSlowAndThatItHasRecovered() {
        RaftCluster cluster = new RaftCluster(1, 40, _ -> {});
        LongSupplier observerCount = () -> cluster.nodes.listRunningNodes().stream()
                .filter(node -> node.membership().getPeerHealth().isSlow(0))
                .count();
        cluster.simulation.advanceTime(Duration.ofSeconds(2));

        setSlow(cluster, 0, Resource.NETWORK, true);
        cluster.simulation.runUntil(() -> observerCount.getAsLong() > 0, Duration.ofSeconds(10));
        cluster.simulation.advanceTime(Duration.ofMillis(1_500));
        assertThat(observerCount.getAsLong()).isEqualTo(40);

        setSlow(cluster, 0, Resource.NETWORK, false);
        cluster.simulation.runUntil(() -> observerCount.getAsLong() == 0, Duration.ofSeconds(12));
    }

    @Test
    void singleShortPauseMovesNoLeader() {
        RaftCluster cluster = startCluster(_ -> {});
        double transferCount = cluster.sumMetric("raft_leadership_transfers");

        cluster.nodes.getMachine(0).pause();
        cluster.simulation.advanceTime(Duration.ofMillis(400));
        cluster.nodes.getMachine(0).resume();
        cluster.simulation.advanceTime(Duration.ofSeconds(4));

        assertThat(cluster.sumMetric("raft_leadership_transfers")).isEqualTo(transferCount);
    }

    @Test
    void slowCpuBelowTheTransferMarginKeepsLatencyLow() {
        RaftCluster cluster = startCluster(_ -> {});
        cluster.nodes.getMachine(0).setCpuSlowdown(200);
        assertThat(cluster.measureLatency(Duration.ofSeconds(14), 0.99)).isLessThan(Duration.ofMillis(20));
        cluster.verifyReplicas();
    }

    @Test
    void followerWithoutCpuForItsEntriesLagsAndStaysResponsive() {
        RaftCluster cluster = startCluster(_ -> {});
        cluster.startLoad(Duration.ofMillis(1), 1_000);
        cluster.applyCpuNanos = 400_000;
        int slowNodeId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        cluster.nodes.getMachine(slowNodeId).setCpuSlowdown(10);
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        // A fifth of the requests start on the slow node.
        Duration latency = cluster.measureLatency(Duration.ofSeconds(20), 0.95);
        assertThat(latency).isLessThan(Duration.ofMillis(500));
        cluster.nodes.getMachine(slowNodeId).setCpuSlowdown(1);
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        cluster.verifyReplicas();
    }

    @Test
    void queryDoesNotWaitForTheFollowersToSyncTheirEntries() {
        RaftCluster cluster = startCluster(_ -> {});
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        cluster.nodes.listMachines().forEach(machine -> machine.setDiskStalled(machine.getNodeId() != leaderId));
        cluster.simulation.advanceTime(Duration.ofMillis(100));

        var result = cluster.nodes.getNode(leaderId).groups().runQuery(0, new byte[0], Duration.ofSeconds(5));
        cluster.simulation.advanceTime(Duration.ofMillis(20));

        assertThat(result).isCompleted();
    }

    @Test
    void leaderDoesNotRepeatItsOwnSlowOperation() {
        RaftCluster cluster = startCluster(_ -> {});
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(0);
        List<Integer> followerIds = listFollowerIds(cluster, leaderId);
        followerIds.forEach(nodeId -> setSlow(cluster, nodeId, Resource.NETWORK, true));
        cluster.simulation.advanceTime(Duration.ofSeconds(4));
        cluster.startLoad(Duration.ofHours(1), 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        long nextIndex = getStatus(cluster, leaderId).appliedIndex() + 1;

        followerIds.forEach(nodeId -> cluster.nodes.getMachine(nodeId).setDiskStalled(true));
        var result = cluster.nodes
                .getNode(leaderId)
                .groups()
                .replicate(0, SequenceStateMachine.encodeNumber(0, 100), Duration.ofSeconds(3));
        cluster.simulation.advanceTime(Duration.ofSeconds(2));
        followerIds.forEach(nodeId -> cluster.nodes.getMachine(nodeId).setDiskStalled(false));
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        assertThat(result).isCompleted();
        assertThat(getStatus(cluster, leaderId).appliedIndex()).isEqualTo(nextIndex);
    }

    @Test
    void membersThatAreSlowInTurnKeepTheirLeader() {
        RaftCluster cluster = startCluster(_ -> {});
        List<Integer> memberIds = cluster.initialMap.getGroupCopyset(0).nodeIds();
        int term = 0;
        for (int round = 0; round < 6; round++) {
            // By the last two rounds, the members stay busy between their turns.
            term = round <= 4
                    ? cluster.nodes.getNode(memberIds.getFirst()).groups().getLeaderTerm(0)
                    : term;
            for (int memberId : memberIds) {
                setSlow(cluster, memberId, Resource.DISK, true);
                cluster.simulation.advanceTime(Duration.ofSeconds(3));
                setSlow(cluster, memberId, Resource.DISK, false);
                cluster.simulation.advanceTime(Duration.ofSeconds(3));
            }
        }
        assertThat(cluster.nodes.getNode(memberIds.getFirst()).groups().getLeaderTerm(0))
                .isEqualTo(term);
    }

    @Test
    void uniformSlownessMovesNoLeader() {
        RaftCluster cluster = startCluster(_ -> {});
        double transferCount = cluster.sumMetric("raft_leadership_transfers");
        IntStream.range(0, CLUSTER_SIZE).forEach(nodeId -> setSlow(cluster, nodeId, Resource.DISK, true));
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(cluster.sumMetric("raft_leadership_transfers")).isEqualTo(transferCount);
    }

    @Test
    void slowNodeKeepsLeadingWhenTransferIsDisabled() {
        RaftCluster cluster = startCluster(machine -> machine.disableMechanism(Mechanism.LEADERSHIP_TRANSFER));
        setSlow(cluster, 0, Resource.NETWORK, true);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(cluster.countLedPartitions(0)).isEqualTo(PARTITIONS_PER_NODE);
    }

    private static RaftCluster startCluster(Consumer<SimulatedMachine<RaftCluster.Node>> configuration) {
        RaftCluster cluster = new RaftCluster(1, CLUSTER_SIZE, configuration);
        cluster.startLoad(Duration.ofMillis(4), 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(4));
        return cluster;
    }

    private static List<Integer> listFollowerIds(RaftCluster cluster, int leaderId) {
        return cluster.initialMap.getGroupCopyset(0).nodeIds().stream()
                .filter(nodeId -> nodeId != leaderId)
                .toList();
    }

    private static ReplicaStatus getStatus(RaftCluster cluster, int nodeId) {
        return cluster.nodes.getNode(nodeId).groups().listReplicaStatuses().stream()
                .filter(status -> status.groupId() == 0)
                .findFirst()
                .orElseThrow();
    }

    /** Acts as a CPU quota of 10% with a period of 20 ms does on a saturated node. */
    private void throttleCpu(RaftCluster cluster, SimulatedMachine<RaftCluster.Node> machine) {
        if (isThrottled) {
            machine.pause();
            cluster.simulation.schedule(Duration.ofMillis(18), machine::resume);
            cluster.simulation.schedule(Duration.ofMillis(20), () -> throttleCpu(cluster, machine));
        }
    }

    private void setSlow(RaftCluster cluster, int nodeId, Resource resource, boolean isSlow) {
        switch (resource) {
            case CPU -> {
                isThrottled = isSlow;
                throttleCpu(cluster, cluster.nodes.getMachine(nodeId));
            }
            case DISK -> cluster.nodes.getMachine(nodeId).getDisk().setSlowdown(isSlow ? 100 : 1);
            case NETWORK -> cluster.nodes.getNetwork().setNodeDelay(nodeId, Duration.ofMillis(isSlow ? 50 : 0));
        }
    }
}
