package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of three nodes get a twentieth of their CPU, and applying their entries would take three times that. */
class StarvedFollowerTest {
    private static final List<Integer> STARVED_NODE_IDS = List.of(1, 2);
    private static final int SLOWDOWN = 20;
    private static final long MEMORY_BUDGET_BYTES = 8_000_000;

    @ParameterizedTest(name = "coreCount={0}")
    @ValueSource(ints = {1, 4})
    void leaderKeepsItsPaceAndTheFollowersCatchUpFromTheirOwnLogs(int coreCount) {
        RaftCluster cluster = starveFollowers(machine -> machine.setCoreCount(coreCount));

        assertThat(cluster.measureLatency(Duration.ofSeconds(20), 0.99)).isLessThan(Duration.ofMillis(500));
        assertThat(getMetric(cluster, 1, "raft_backlog_entries")).isGreaterThan(2_000);
        assertThat(getMetric(cluster, 1, "raft_log_memory_bytes")).isLessThan(MEMORY_BUDGET_BYTES / 20.0);

        restoreCpu(cluster);
        assertThat(cluster.sumMetric("node_cpu_starved")).isZero();
        assertThat(cluster.sumMetric("raft_state_sent_bytes")).isZero();
        assertThat(cluster.countLedPartitions(1)).isEqualTo(cluster.countLedPartitions(0));
        cluster.verifyReplicas();
    }

    @Test
    void backlogOutlastsAPowerLossOfAllNodes() {
        RaftCluster cluster = starveFollowers(_ -> {});
        cluster.simulation.advanceTime(Duration.ofSeconds(40));

        cluster.nodes.listMachines().forEach(SimulatedMachine::cutPower);
        cluster.nodes.getMachine(0).wipeStorage();
        STARVED_NODE_IDS.forEach(nodeId -> cluster.nodes.getMachine(nodeId).setCpuSlowdown(1));
        cluster.nodes.listMachines().forEach(SimulatedMachine::start);

        assertThat(getMetric(cluster, 1, "raft_backlog_entries")).isGreaterThan(2_000);
        assertThat(getMetric(cluster, 1, "raft_log_memory_bytes")).isLessThan(MEMORY_BUDGET_BYTES / 20.0);
        restoreCpu(cluster);
        cluster.verifyReplicas();
    }

    @Test
    void replicaThatAwaitsItsPartnersStillAppliesItsBacklog() {
        RaftCluster cluster = starveFollowers(_ -> {});
        cluster.nodes.listMachines().forEach(SimulatedMachine::cutPower);
        cluster.stopLoad();
        cluster.nodes.getMachine(1).setCpuSlowdown(1);
        cluster.nodes.getMachine(1).start();
        assertThat(getMetric(cluster, 1, "raft_backlog_entries")).isGreaterThan(1_000);

        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        // Each replica may keep 64 KiB of it in memory.
        assertThat(cluster.nodes.getNode(1).groups().listReplicaStatuses())
                .allMatch(status -> status.phase() == ReplicaStatus.Phase.PROBING);
        assertThat(getMetric(cluster, 1, "raft_backlog_entries")).isLessThan(600);
    }

    /** The clients check that no answer precedes an acknowledged operation. */
    @Test
    void followerThatMustLeadAnswersAfterItsBacklog() {
        RaftCluster cluster = starveFollowers(_ -> {});
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.nodes.getMachine(0).kill();
        cluster.startLoad(Duration.ofMillis(100), 100);

        cluster.simulation.advanceTime(Duration.ofSeconds(80));

        assertThat(cluster.measureLatency(Duration.ofSeconds(10), 0.9)).isLessThan(Duration.ofSeconds(1));
        assertThat(cluster.latenciesNanos).hasSizeGreaterThan(90);
        cluster.nodes.getMachine(0).start();
        restoreCpu(cluster);
        cluster.verifyReplicas();
    }

    @Test
    void backlogSpansNoMoreSegmentsThanTheErasurePeriodAllows() {
        // The log may retain four segments.
        RaftCluster cluster = starveFollowers(machine -> machine.setErasurePeriod(Duration.ofMinutes(12)));

        cluster.simulation.advanceTime(Duration.ofSeconds(40));

        assertThat(cluster.nodes.getMachine(1).getDisk().listFiles("raft"))
                .filteredOn(name -> name.endsWith(".wal"))
                .hasSizeLessThanOrEqualTo(6);
        restoreCpu(cluster);
        cluster.verifyReplicas();
    }

    @Test
    void damagedBacklogIsFetchedAgain() {
        RaftCluster cluster = starveFollowers(_ -> {});
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        SimulatedMachine<RaftCluster.Node> machine = cluster.nodes.getMachine(1);
        long incarnation = machine.getNode().membership().getIncarnation();

        cluster.damagedLogNodeIds.add(1);
        IntStream.range(0, 20).forEach(_ -> machine.getDisk().flipRandomBit("raft/"));
        restoreCpu(cluster);

        assertThat(machine.getNode().membership().getIncarnation()).isNotEqualTo(incarnation);
        cluster.verifyReplicas();
    }

    @Test
    void followerThatNoCommitNeedsSyncsRarelyAndTakesOverAtOnce() {
        RaftCluster cluster = startCluster(_ -> {});
        cluster.nodes.getMachine(1).setCpuSlowdown(SLOWDOWN);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        double syncCount = getMetric(cluster, 1, "raft_wal_syncs");
        double healthySyncCount = getMetric(cluster, 2, "raft_wal_syncs");

        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(getMetric(cluster, 1, "raft_wal_syncs") - syncCount)
                .isLessThan((getMetric(cluster, 2, "raft_wal_syncs") - healthySyncCount) / 20);
        cluster.nodes.getMachine(2).pause();
        assertThat(cluster.measureLatency(Duration.ofSeconds(5), 0.99)).isLessThan(Duration.ofSeconds(2));
    }

    private static RaftCluster startCluster(Consumer<SimulatedMachine<RaftCluster.Node>> configuration) {
        RaftCluster cluster = new RaftCluster(
                1, 3, configuration.andThen(machine -> machine.setMemoryBudgetBytes(MEMORY_BUDGET_BYTES)), true);
        cluster.applyCpuNanos = 800_000;
        cluster.startLoad(Duration.ofMillis(4), 1_000);
        cluster.simulation.advanceTime(Duration.ofSeconds(4));
        return cluster;
    }

    private static RaftCluster starveFollowers(Consumer<SimulatedMachine<RaftCluster.Node>> configuration) {
        RaftCluster cluster = startCluster(configuration);
        STARVED_NODE_IDS.forEach(nodeId -> cluster.nodes.getMachine(nodeId).setCpuSlowdown(SLOWDOWN));
        cluster.simulation.runUntil(
                () -> cluster.sumMetric("node_cpu_starved") == STARVED_NODE_IDS.size(), Duration.ofSeconds(3));
        cluster.simulation.advanceTime(Duration.ofSeconds(8));
        return cluster;
    }

    private static void restoreCpu(RaftCluster cluster) {
        STARVED_NODE_IDS.forEach(nodeId -> cluster.nodes.getMachine(nodeId).setCpuSlowdown(1));
        cluster.startLoad(Duration.ofMillis(50), 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
    }

    private static double getMetric(RaftCluster cluster, int nodeId, String name) {
        return cluster.nodes.getMachine(nodeId).getProcess().sumMetric(name);
    }
}
