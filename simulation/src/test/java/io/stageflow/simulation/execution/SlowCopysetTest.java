package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.OverloadReason;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All nodes send to one partition through relays, while two of its members lack the CPU to apply that load. */
class SlowCopysetTest {
    private static final int SLOW_APPLY_RATE = 20;
    private static final int CPU_SLOWDOWN = 100;
    private static final long APPLY_NANOS = 1_000_000_000 / SLOW_APPLY_RATE / CPU_SLOWDOWN;

    /** Gives a delivery the size of a mailbox record. */
    private static final String KEY_PREFIX = "k".repeat(400);

    private final LoadFixture fixture = new LoadFixture(9, false, (_, _) -> {});
    private final int partitionId = fixture.map.findPartitionId("key");

    SlowCopysetTest() {
        fixture.cluster
                .listRunningNodes()
                .forEach(node -> node.getDeliveryForwarder().setMinRelayNodeCount(0));
        List<String> keys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> KEY_PREFIX + index)
                .filter(key -> fixture.map.findPartitionId(key) == partitionId)
                .limit(100)
                .toList();
        fixture.keys = () -> keys.get(fixture.simulation.getRandom().nextInt(keys.size()));
    }

    @Test
    void admitsOnlyWhatThePartitionAppliesWithinThirtySeconds() {
        int requestRate = 5 * SLOW_APPLY_RATE;
        List<Integer> slowNodeIds = slowDownTwoMembers(requestRate);
        assertThat(measureOldestSeconds(requestRate, 60)).isLessThan(30);
        assertThat(fixture.runLoad(requestRate, 20).goodput).isGreaterThan(SLOW_APPLY_RATE / 2.0);

        slowNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).setCpuSlowdown(1));
        fixture.runLoad(requestRate, 10);
        assertThat(fixture.runLoad(requestRate, 2).getAdmittedShare(_ -> true)).isEqualTo(1);
    }

    @Test
    void appliesTheRequestsOfTheOnsetWithinThirtySeconds() {
        int requestRate = 15 * SLOW_APPLY_RATE;
        slowDownTwoMembers(requestRate);
        assertThat(measureOldestSeconds(requestRate, 33))
                .as("oldest request of the onset")
                .isLessThan(30);
    }

    @Test
    void appliesATenfoldOnsetWithinThirtySecondsIfNoMemberIsStarved() {
        assertOnsetIsAppliedWithoutABacklog(10 * SLOW_APPLY_RATE);
    }

    @Test
    @ExpectedFailure(issue = "KB30", message = "oldest request of the onset")
    void appliesAFifteenfoldOnsetWithinThirtySecondsIfNoMemberIsStarved() {
        assertOnsetIsAppliedWithoutABacklog(15 * SLOW_APPLY_RATE);
    }

    /** Members at a third of their speed are not starved, so they apply their entries at once. */
    private void assertOnsetIsAppliedWithoutABacklog(int requestRate) {
        slowDownTwoMembers(requestRate, 3);
        assertThat(measureOldestSeconds(requestRate, 45))
                .as("oldest request of the onset")
                .isLessThan(30);
    }

    @Test
    void healthyLeaderServesFifteenTimesWhatItsFollowersCouldApply() {
        int requestRate = 15 * SLOW_APPLY_RATE;
        List<Integer> slowNodeIds = slowDownTwoMembers(requestRate);
        assertThat(measureOldestSeconds(requestRate, 20)).isLessThan(10);

        // The starved nodes refuse their own clients.
        assertThat(fixture.runLoad(requestRate, 10).goodput)
                .isGreaterThan(0.9 * requestRate * (9 - slowNodeIds.size()) / 9);
    }

    @Test
    void grantsItsRateToPreferredRequestsFirst() {
        // Members at a third of their speed are not starved, so they apply their entries at once.
        slowDownTwoMembers(3 * SLOW_APPLY_RATE, 3);
        fixture.runLoad(3 * SLOW_APPLY_RATE, 20);
        Predicate<String> isPreferred = key -> key.hashCode() % 8 == 0;
        fixture.keyPriority = key -> isPreferred.test(key) ? 2 : 1;
        LoadFixture.Period period = fixture.runLoad(3 * SLOW_APPLY_RATE, 30);
        assertThat(period.getAdmittedShare(isPreferred))
                .isGreaterThan(2 * period.getAdmittedShare(isPreferred.negate()));
    }

    @Test
    void refusesEveryPriorityOnAllNodesSoonAfterTheMajorityIsLost() {
        assertAllNodesRefuseAfterTwoMembersAreKilled();
    }

    private void assertAllNodesRefuseAfterTwoMembersAreKilled() {
        listTwoMembers().forEach(nodeId -> fixture.cluster.getMachine(nodeId).kill());
        fixture.simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(fixture.cluster.listRunningNodes())
                .allMatch(node -> node.getSource().checkKey("key", 2) == OverloadReason.PARTITION_BEHIND);
    }

    @Test
    void slowMemberAlsoReportsThatTheMajorityIsLost() {
        int lastMemberId = fixture.map.getGroupCopyset(partitionId).nodeIds().getLast();
        fixture.cluster.getNetwork().setNodeDelay(lastMemberId, Duration.ofMillis(100));
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(fixture.sumMetric("raft_node_slow", nodeId -> nodeId == lastMemberId))
                .isEqualTo(1);
        assertAllNodesRefuseAfterTwoMembersAreKilled();
    }

    @Test
    void leaderOverridesAMemberThatIsCutOffFromTheOthers() {
        int isolatedId = fixture.map.getGroupCopyset(partitionId).nodeIds().getLast();
        for (int nodeId : listTwoMembers()) {
            fixture.cluster.getNetwork().setLinkBlocked(isolatedId, nodeId, true);
            fixture.cluster.getNetwork().setLinkBlocked(nodeId, isolatedId, true);
        }
        fixture.runLoad(100, 5);
        for (int second = 0; second < 15; second++) {
            fixture.runLoad(100, 1);
            assertThat(fixture.cluster.sumMetric("delivery_limited_partitions")).isZero();
        }
    }

    @Test
    void refusesNothingOnceAnOutageHasEnded() {
        List<Integer> pausedNodeIds = listTwoMembers();
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).pause());
        fixture.runLoad(5, 20);
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).resume());
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(fixture.runLoad(300, 2).getAdmittedShare(_ -> true)).isEqualTo(1);
    }

    @Test
    void refusesNothingOnceTwoOutagesHaveEnded() {
        for (int outage = 0; outage < 2; outage++) {
            listTwoMembers()
                    .forEach(nodeId -> fixture.cluster.getMachine(nodeId).pause());
            fixture.runLoad(10, 1);
            fixture.simulation.advanceTime(Duration.ofSeconds(30));
            listTwoMembers()
                    .forEach(nodeId -> fixture.cluster.getMachine(nodeId).resume());
            fixture.simulation.advanceTime(Duration.ofSeconds(8));
        }

        assertThat(fixture.runLoad(300, 2).getAdmittedShare(_ -> true))
                .as("admitted share after two outages")
                .isEqualTo(1);
    }

    private List<Integer> listTwoMembers() {
        return fixture.map.getGroupCopyset(partitionId).nodeIds().subList(0, 2);
    }

    private List<Integer> slowDownTwoMembers(int requestRate) {
        return slowDownTwoMembers(requestRate, CPU_SLOWDOWN);
    }

    private List<Integer> slowDownTwoMembers(int requestRate, int cpuSlowdown) {
        fixture.runLoad(requestRate, 3);
        List<Integer> slowNodeIds = listTwoMembers();
        fixture.onItemApplied = environment -> SimulatedProcess.consumeCpu(
                environment,
                slowNodeIds.contains(environment.getNodeId()) ? APPLY_NANOS * CPU_SLOWDOWN / cpuSlowdown : 0);
        for (int nodeId : slowNodeIds) {
            fixture.cluster.getMachine(nodeId).setCpuSlowdown(cpuSlowdown);
            chargeDuplicates(fixture.cluster.getMachine(nodeId).getProcess(), 0);
        }
        return slowNodeIds;
    }

    /** A duplicate never reaches the stage, but is received, logged and parsed. It costs a quarter of a delivery. */
    private static void chargeDuplicates(SimulatedProcess process, long chargedCount) {
        process.schedule(Duration.ofMillis(100).toNanos(), () -> {
            long duplicateCount = (long) process.sumMetric("keyed_duplicate_items");
            SimulatedProcess.consumeCpu(process, (duplicateCount - chargedCount) * APPLY_NANOS / 4);
            chargeDuplicates(process, duplicateCount);
        });
    }

    private double measureOldestSeconds(int requestRate, int durationSeconds) {
        double oldestSeconds = 0;
        for (int second = 0; second < durationSeconds; second++) {
            fixture.runLoad(requestRate, 1);
            oldestSeconds = fixture.cluster
                    .readMetric("source_oldest_undelivered_seconds")
                    .reduce(oldestSeconds, Math::max);
        }
        return oldestSeconds;
    }
}
