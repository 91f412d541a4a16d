package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.load.IdleDetector;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleNodeTest {
    private static final int NODE_COUNT = 5;

    @Test
    void nodesBecomeIdleAndWakeUpForTheFirstRequest() {
        LoadFixture fixture = createIdleCluster();
        fixture.entryNodeCount = 1;

        LoadFixture.Period period = fixture.runLoad(1, 1);

        assertThat(period.acknowledgmentMillis).singleElement().matches(millis -> millis < 20);
        assertThat(period.deliveryMillis).singleElement().matches(millis -> millis < 50);
        assertThat(listDetectors(fixture).getFirst().isIdle()).isFalse();
        fixture.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(listDetectors(fixture)).allMatch(IdleDetector::isIdle);
    }

    @Test
    void replacesSilentLeadersAsSoonAsAnActiveCluster() {
        assertEqualFailoverTime(
                (fixture, nodeId) -> fixture.cluster.getMachine(nodeId).cutPower());
    }

    @Test
    void movesLeadersFromASlowNetworkAsSoonAsAnActiveCluster() {
        assertEqualFailoverTime(
                (fixture, nodeId) -> fixture.cluster.getNetwork().setNodeDelay(nodeId, Duration.ofMillis(150)));
    }

    @Test
    void replacesLeadersThatOnlyReceiveAsSoonAsAnActiveCluster() {
        assertEqualFailoverTime((fixture, nodeId) -> IntStream.range(0, NODE_COUNT)
                .forEach(otherId -> fixture.cluster.getNetwork().setLinkBlocked(nodeId, otherId, true)));
    }

    private static void assertEqualFailoverTime(BiConsumer<LoadFixture, Integer> fault) {
        assertThat(measureMeanFailoverMillis(fault, /* staysActive= */ false))
                .isLessThan(measureMeanFailoverMillis(fault, /* staysActive= */ true) + 100);
    }

    /** Each node fails in a cluster of its own, at another phase of the idle ticks. */
    private static double measureMeanFailoverMillis(BiConsumer<LoadFixture, Integer> fault, boolean staysActive) {
        long totalMillis = 0;
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            int failedNodeId = nodeId;
            LoadFixture fixture = createIdleCluster();
            int groupCount = countLedGroups(fixture, -1);
            if (staysActive) {
                listDetectors(fixture).forEach(IdleDetector::recordActivity);
            }
            fixture.simulation.advanceTime(Duration.ofMillis(1000 + 130L * nodeId));
            long startNanos = fixture.simulation.getNanoTime();
            fault.accept(fixture, failedNodeId);
            fixture.simulation.runUntil(
                    () -> countLedGroups(fixture, failedNodeId) >= groupCount, Duration.ofSeconds(9));
            totalMillis += (fixture.simulation.getNanoTime() - startNanos) / 1_000_000;
        }
        return (double) totalMillis / NODE_COUNT;
    }

    private static int countLedGroups(LoadFixture fixture, int excludedNodeId) {
        return IntStream.range(0, NODE_COUNT)
                .filter(nodeId -> nodeId != excludedNodeId)
                .map(fixture::countLedGroups)
                .sum();
    }

    private static LoadFixture createIdleCluster() {
        LoadFixture fixture = new LoadFixture(NODE_COUNT, false, (_, _) -> {});
        fixture.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(listDetectors(fixture)).allMatch(IdleDetector::isIdle);
        assertThat(fixture.cluster.sumMetric("membership_node_idle")).isEqualTo(NODE_COUNT);
        return fixture;
    }

    private static List<IdleDetector> listDetectors(LoadFixture fixture) {
        return fixture.cluster.listMachines().stream()
                .map(machine -> machine.getProcess().getLoadMonitor().idleness)
                .toList();
    }
}
