package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.control.ControlSettings;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On loaded nodes, one follower gets its entries in batches, and stores the leader's writes. */
class LoadedGroupTest {
    private static final int GROUP_ID = 0;
    private static final byte[] LAST_SEQUENCE_KEY = {0, 0, 0, GROUP_ID, 0};
    private static final int OPERATION_COUNT = 160;
    private static final Duration OPERATION_INTERVAL = Duration.ofMillis(50);

    private RaftCluster cluster = startCluster(1);
    private long lastOperationId;

    private static RaftCluster startCluster(int coreCount) {
        RaftCluster cluster =
                new RaftCluster(1, 3, machine -> machine.setCoreCount(coreCount), /* hasChecksums= */ true);
        cluster.waitUntilHealthy();
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        return cluster;
    }

    @ParameterizedTest(name = "coreCount={0}")
    @ValueSource(ints = {1, 4})
    void oneFollowerStoresTheWritesOfTheOtherTwoMembers(int coreCount) {
        cluster = startCluster(coreCount);
        replicateOperations(OPERATION_COUNT);
        assertThat(cluster.sumMetric("raft_copied_entries")).isZero();

        loadNodes();
        double copiedCount = cluster.sumMetric("raft_copied_entries");
        replicateOperations(OPERATION_COUNT);
        cluster.simulation.advanceTime(Duration.ofSeconds(2));

        assertThat(cluster.sumMetric("raft_copied_entries") - copiedCount).isEqualTo(OPERATION_COUNT);
        assertThat(cluster.nodes.listRunningNodes().stream()
                        .flatMap(node -> node.groups().listReplicaStatuses().stream()))
                .allMatch(status -> status.divergentNodeIds().isEmpty());
        assertReplicasHaveAllOperations();
    }

    @Test
    void batchesSaveAlmostAThirdOfTheSyncs() {
        loadNodes();
        double syncCount = cluster.sumMetric("raft_wal_syncs");

        replicateOperations(OPERATION_COUNT);

        assertThat(cluster.sumMetric("raft_wal_syncs") - syncCount).isLessThan(2.15 * OPERATION_COUNT);
    }

    @ParameterizedTest(name = "offsetFromLeader={0}")
    @ValueSource(ints = {0, 1, 2})
    void stalledDiskOfAnyMemberDelaysCommitsByMilliseconds(int offsetFromLeader) {
        loadNodes();
        replicateOperations(10);

        getMember(offsetFromLeader).setDiskStalled(true);

        assertThat(replicateOperations(20)).isLessThan(Duration.ofMillis(50));
    }

    /** One of the two followers lacks committed entries, and the other must win the election. */
    @ParameterizedTest(name = "operationCount={0}")
    @ValueSource(ints = {7, 14})
    void operationsOutlastTheLeadersDisk(int operationCount) {
        loadNodes();
        replicateOperations(operationCount);

        getMember(0).wipeStorage();
        cluster.nodes.startNodes();

        assertThat(replicateOperations(1)).isLessThan(Duration.ofSeconds(2));
    }

    @ParameterizedTest(name = "offsetFromLeader={0}")
    @ValueSource(ints = {1, 2})
    void followerWithOtherStateChangesNoResult(int offsetFromLeader) {
        loadNodes();
        SimulatedMachine<RaftCluster.Node> follower = getMember(offsetFromLeader);
        byte[] entryKey = {0, 0, 0, GROUP_ID, 0, 0, 0, 0, 0, 0, 0, 0, 0};
        // The follower takes all later operations for duplicates, if it executes them.
        for (long id = lastOperationId + 1; id <= lastOperationId + 20; id++) {
            entryKey[entryKey.length - 1] = (byte) id;
            overwriteEntry(follower, entryKey.clone(), -id);
        }

        replicateOperations(20);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertReplicasHaveAllOperations();
    }

    @Test
    void leaderThatHasDivergedIsOutvoted() {
        SimulatedMachine<RaftCluster.Node> leader = getMember(0);
        overwriteEntry(leader, LAST_SEQUENCE_KEY, 100);
        replicateOperation();
        cluster.treatNodesAsLoaded();
        for (int count = 0; count < 100; count++) {
            replicateOperation();
            cluster.simulation.advanceTime(OPERATION_INTERVAL);
        }

        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertReplicasHaveAllOperations();
    }

    @Test
    void leaderThatDivergesUnderLoadIsOutvoted() {
        loadNodes();
        overwriteEntry(getMember(0), LAST_SEQUENCE_KEY, 100);
        for (int count = 0; count < 100; count++) {
            replicateOperation();
            cluster.simulation.advanceTime(OPERATION_INTERVAL);
        }

        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(cluster.listStates(GROUP_ID))
                .extracting(state -> SequenceStateMachine.findSequence(state, lastOperationId))
                .as("replicas with a wrong result")
                .containsOnly(lastOperationId);
    }

    @ParameterizedTest(name = "offsetFromLeader={0}")
    @ValueSource(ints = {1, 2})
    void followerAppliesItsEntriesWhileTheOtherCannotVerifyThem(int offsetFromLeader) {
        loadNodes();
        SimulatedMachine<RaftCluster.Node> follower = getMember(3 - offsetFromLeader);
        cluster.nodes
                .getNetwork()
                .setLinkBlocked(
                        getMember(offsetFromLeader).getNodeId(), getMember(0).getNodeId(), true);

        replicateOperations(10);
        cluster.simulation.advanceTime(Duration.ofSeconds(2));

        assertThat(SequenceStateMachine.findSequence(
                        follower.getNode().groups().getLocalState(GROUP_ID), lastOperationId))
                .isEqualTo(lastOperationId);
    }

    @Test
    void overloadedNodesSyncAtMostTwentyTimesASecond() {
        cluster.nodes
                .listRunningNodes()
                .forEach(node -> IntStream.range(0, 20)
                        .forEach(_ -> node.environment().getLoadMonitor().recordCpuUtilization(1, 1)));
        cluster.nodes
                .listRunningNodes()
                .forEach(node -> node.membership().getPeerHealth().setOverloadSignal(() -> true));
        cluster.startLoad(Duration.ofMillis(5), 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(2));
        double syncCount = cluster.sumMetric("raft_wal_syncs");

        // A request may wait for the answer to the previous one, then for a sync of its own, and for six cycles.
        assertThat(cluster.measureLatency(Duration.ofSeconds(5), 0.99))
                .isLessThan(Duration.ofMillis(110).plusNanos(6 * ControlSettings.MAX_CYCLE_NANOS));

        assertThat(cluster.sumMetric("raft_wal_syncs") - syncCount).isLessThanOrEqualTo(3 * (5 * 20 + 1));
        cluster.verifyReplicas();
    }

    /** A follower supports one uncommitted membership entry, so it must learn of that commit before the next one. */
    @ParameterizedTest(name = "nodeId={0}")
    @ValueSource(ints = {0, 2})
    void wipedMemberAppliesItsDemotionAndPromotion(int nodeId) {
        cluster.treatNodesAsLoaded();
        cluster.setDemotionDelay(Duration.ofMillis(500));
        cluster.startLoad(Duration.ofMillis(40), 100);
        for (int count = 0; count < 3; count++) {
            cluster.nodes.getMachine(nodeId).wipeStorage();
            cluster.simulation.advanceTime(Duration.ofMillis(700));
            cluster.nodes.startNodes();
            cluster.simulation.advanceTime(Duration.ofSeconds(1));
            cluster.waitUntilHealthy();
        }

        cluster.verifyReplicas();
    }

    private void assertReplicasHaveAllOperations() {
        assertThat(cluster.listStates(GROUP_ID))
                .allSatisfy(state -> assertThat(LongStream.rangeClosed(1, lastOperationId))
                        .allMatch(id -> SequenceStateMachine.findSequence(state, id) == id));
    }

    private void loadNodes() {
        cluster.treatNodesAsLoaded();
        replicateOperations(10);
        cluster.simulation.advanceTime(Duration.ofSeconds(2));
    }

    private SimulatedMachine<RaftCluster.Node> getMember(int offsetFromLeader) {
        return cluster.nodes.getMachine(
                (cluster.nodes.getNode(0).groups().getLeaderHint(GROUP_ID) + offsetFromLeader) % 3);
    }

    private static void overwriteEntry(SimulatedMachine<RaftCluster.Node> machine, byte[] entryKey, long number) {
        machine.getNode()
                .environment()
                .getKeyValueStore()
                .write(List.of(
                        new KeyValueStore.Mutation(entryKey, SequenceStateMachine.encodeNumber(number, Long.BYTES))));
    }

    /** Returns the longest latency. */
    private Duration replicateOperations(int operationCount) {
        return Duration.ofNanos(IntStream.range(0, operationCount)
                .mapToLong(_ -> {
                    long startNanos = cluster.simulation.getNanoTime();
                    assertThat(replicateOperation()).isEqualTo(lastOperationId);
                    long latencyNanos = cluster.simulation.getNanoTime() - startNanos;
                    cluster.simulation.advanceTime(OPERATION_INTERVAL);
                    return latencyNanos;
                })
                .max()
                .orElseThrow());
    }

    private long replicateOperation() {
        byte[] operation = SequenceStateMachine.encodeNumber(++lastOperationId, Long.BYTES);
        return SequenceStateMachine.decodeNumber(cluster.simulation.awaitResult(
                cluster.nodes.getNode(0).groups().replicate(GROUP_ID, operation, Duration.ofSeconds(10))));
    }
}
