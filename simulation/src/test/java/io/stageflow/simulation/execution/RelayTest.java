package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.ControlSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final int CLUSTER_SIZE = 16;
    private static final int RATE = 1600;
    private static final int FAULTY_NODE_ID = CLUSTER_SIZE - 1;

    private final LoadFixture fixture = new LoadFixture(CLUSTER_SIZE, false, (_, _) -> {});

    /** The faulty node takes no request and holds no partition of any key, so it matters only as a relay. */
    RelayTest() {
        fixture.cluster.listRunningNodes().forEach(node -> {
            node.getDeliveryForwarder().setMinRelayNodeCount(0);
            node.getDeliveryForwarder().setMaxRound(Duration.ofMillis(128));
        });
        fixture.entryNodeCount = FAULTY_NODE_ID;
        Supplier<String> allKeys = fixture.keys;
        fixture.keys = () -> Stream.generate(allKeys)
                .filter(key -> !fixture.map
                        .getGroupCopyset(fixture.map.findPartitionId(key))
                        .nodeIds()
                        .contains(FAULTY_NODE_ID))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void pausedRelayCostsOneTimeoutAndIsUsedAgainAfterItResumes() {
        fixture.runLoad(RATE, 1);
        assertThat(fixture.sumMetric("delivery_hop_retries", _ -> true)).isZero();

        fixture.cluster.getMachine(FAULTY_NODE_ID).pause();
        assertThat(Collections.max(fixture.runLoad(RATE, 2).deliveryMillis)).isBetween(500L, 1000L);
        assertThat(fixture.sumMetric("delivery_hop_retries", _ -> true)).isPositive();
        // This period includes a probe of the paused relay.
        assertThat(Collections.max(fixture.runLoad(RATE / 8.0, 12).deliveryMillis))
                .isLessThan(300);

        fixture.cluster.getMachine(FAULTY_NODE_ID).resume();
        fixture.simulation.advanceTime(Duration.ofSeconds(25));
        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
        double requestCount = fixture.sumMetric("delivery_hop_requests", nodeId -> nodeId == FAULTY_NODE_ID);
        fixture.runLoad(RATE, 1);
        assertThat(fixture.sumMetric("delivery_hop_requests", nodeId -> nodeId == FAULTY_NODE_ID))
                .isGreaterThan(requestCount + 10);
    }

    /** Such an operation bypasses the leader's round, and the leader does not get its summaries. */
    @Test
    void relayThatWasSlowSubmitsNoOperationsForOtherLeaders() {
        fixture.keys = () -> "key" + fixture.simulation.getRandom().nextInt(10_000);
        fixture.entryNodeCount = CLUSTER_SIZE;
        double expectedCount = countOperations();
        // A slow node relays through the others of its column, and these requests fail.
        fixture.cluster.getNetwork().setNodeDelay(FAULTY_NODE_ID, Duration.ofMillis(50));
        fixture.runLoad(RATE / 4.0, 4);
        fixture.cluster.getNetwork().setNodeIsolated(FAULTY_NODE_ID, true);
        fixture.runLoad(RATE / 4.0, 4);
        fixture.cluster.getNetwork().clearFaults();
        fixture.runLoad(RATE / 80.0, 40);

        assertThat(countOperations()).isBetween(0.7 * expectedCount, 1.3 * expectedCount);
    }

    private double countOperations() {
        double startCount = fixture.sumMetric("delivery_requests", nodeId -> nodeId == FAULTY_NODE_ID);
        fixture.runLoad(RATE, 2);
        return fixture.sumMetric("delivery_requests", nodeId -> nodeId == FAULTY_NODE_ID) - startCount;
    }

    @Test
    void unavailablePartitionDoesNotDelayOthersThatShareItsRelay() {
        List<Integer> pausedNodeIds =
                fixture.map.listCopysets(FAULTY_NODE_ID).getFirst().nodeIds().subList(0, 2);
        fixture.keys = () -> "key" + fixture.simulation.getRandom().nextInt(10_000);
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).cutPower());
        fixture.runLoad(RATE, 2);

        LoadFixture.Period period = fixture.runLoad(RATE, 3);

        assertThat(fixture.undeliveredAcknowledgmentNanos).isNotEmpty();
        assertThat(LoadFixture.computePercentile(period.deliveryMillis, 0.99)).isLessThan(300);
        assertThat(period.getAdmittedShare(key -> !fixture.map
                        .getGroupCopyset(fixture.map.findPartitionId(key))
                        .nodeIds()
                        .containsAll(pausedNodeIds)))
                .isEqualTo(1);
    }

    @Test
    void holdersDeliverTheRequestsOfAPausedWriterThroughRelays() {
        fixture.entryNodeCount = CLUSTER_SIZE;
        fixture.runLoad(RATE, 1);
        fixture.cluster.getMachine(FAULTY_NODE_ID).pause();
        fixture.simulation.advanceTime(Duration.ofSeconds(3));

        assertThat(fixture.cluster.sumMetric("takeover_passes")).isPositive();
        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
    }

    @Test
    void defaultRoundKeepsTheFailoverLimitWithAPausedRelayAndWriter() {
        useDefaultRound();
        fixture.entryNodeCount = CLUSTER_SIZE;
        fixture.runLoad(RATE, 2);
        List<Integer> requestIds = List.copyOf(fixture.undeliveredAcknowledgmentNanos.keySet());
        fixture.entryNodeCount = FAULTY_NODE_ID;
        fixture.cluster.getMachine(FAULTY_NODE_ID).pause();
        assertThat(Collections.max(fixture.runLoad(RATE, 3).deliveryMillis)).isLessThan(3000);
        assertThat(fixture.undeliveredAcknowledgmentNanos.keySet()).doesNotContainAnyElementsOf(requestIds);
    }

    @Test
    void defaultRoundKeepsTheDeliveryBudgetWithClockSkew() {
        useDefaultRound();
        fixture.cluster
                .listMachines()
                .forEach(machine -> machine.shiftWallClock(Duration.ofMillis(1037L * machine.getNodeId())));
        assertThat(Collections.max(fixture.runLoad(RATE, 4).deliveryMillis)).isLessThan(2000);
        assertThat(fixture.sumMetric("delivery_hop_retries", _ -> true)).isZero();
    }

    @Test
    void defaultRoundKeepsTheDeliveryBudgetBesideAnUnavailablePartition() {
        useDefaultRound();
        fixture.keys = () -> "key" + fixture.simulation.getRandom().nextInt(10_000);
        fixture.map
                .listCopysets(FAULTY_NODE_ID)
                .getFirst()
                .nodeIds()
                .subList(0, 2)
                .forEach(nodeId -> fixture.cluster.getMachine(nodeId).cutPower());
        fixture.runLoad(RATE, 2);
        assertThat(LoadFixture.computePercentile(fixture.runLoad(RATE, 3).deliveryMillis, 0.99))
                .isLessThan(2000);
    }

    @Test
    void queriesUseTheLeadersThatDeliveriesHaveFound() {
        fixture.keys = () -> "key" + fixture.simulation.getRandom().nextInt(10_000);
        fixture.cluster.getMachine(FAULTY_NODE_ID).kill();
        fixture.runLoad(RATE, 6);
        double retryCount = fixture.sumMetric("raft_request_retries", nodeId -> nodeId != FAULTY_NODE_ID);

        for (int index = 0; index < 600; index++) {
            fixture.simulation.awaitResult(fixture.cluster
                    .getNode(index % FAULTY_NODE_ID)
                    .getKeyedClient()
                    .runQuery("key" + index, new byte[1]));
        }

        assertThat(fixture.sumMetric("raft_request_retries", nodeId -> nodeId != FAULTY_NODE_ID))
                .isEqualTo(retryCount);
    }

    @Test
    void relaysFollowMovedLeadersWithoutARetryOfTheWriter() {
        fixture.keys = () -> "key" + fixture.simulation.getRandom().nextInt(10_000);
        fixture.runLoad(RATE, 1);
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        fixture.cluster.getNode(FAULTY_NODE_ID).getMembership().getPeerHealth().markStopping();
        fixture.simulation.runUntil(() -> fixture.countLedGroups(FAULTY_NODE_ID) == 0, Duration.ofSeconds(5));
        fixture.simulation.advanceTime(Duration.ofSeconds(1));

        LoadFixture.Period period = fixture.runLoad(RATE, 2);

        assertThat(fixture.sumMetric("delivery_hop_retries", _ -> true)).isZero();
        assertThat(Collections.max(period.deliveryMillis)).isLessThan(400);
    }

    private void useDefaultRound() {
        fixture.cluster
                .listRunningNodes()
                .forEach(node -> node.getDeliveryForwarder().setMaxRound(ControlSettings.MAX_ROUND));
    }

    @Test
    void partitionCommitsOneOperationPerRound() {
        fixture.runLoad(RATE, 2);

        // 2 s are 16 rounds of 128 ms.
        assertThat(fixture.sumMetric("delivery_requests", _ -> true))
                .isLessThanOrEqualTo(16.0 * fixture.map.getPartitionCount());
    }

    @Test
    void clockSkewCausesNoRetry() {
        fixture.cluster
                .listMachines()
                .forEach(machine -> machine.shiftWallClock(Duration.ofMillis(1037L * machine.getNodeId())));

        LoadFixture.Period period = fixture.runLoad(RATE, 2);

        assertThat(fixture.sumMetric("delivery_hop_retries", _ -> true)).isZero();
        assertThat(Collections.max(period.deliveryMillis)).isLessThan(500);
    }
}
