package io.stageflow.simulation.execution;

import static io.stageflow.simulation.execution.LoadFixture.computePercentile;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Admission and routing by speed, in virtual time. */
class OverloadTest {
    private static final double NODE_CAPACITY = 250;

    private static LoadFixture createFixture(int nodeCount, Mechanism... disabledMechanisms) {
        return new LoadFixture(
                nodeCount,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 / NODE_CAPACITY)),
                disabledMechanisms);
    }

    @Test
    void holdsGoodputWithinOneSecondOfTenfoldLoad() {
        LoadFixture fixture = createFixture(3);
        fixture.shortenRounds();
        for (int cycle = 0; cycle < 2; cycle++) {
            fixture.runLoad(30 * NODE_CAPACITY, cycle == 0 ? 2 : 1);
            for (int second = 0; second < 3; second++) {
                LoadFixture.Period period = fixture.runLoad(30 * NODE_CAPACITY, 1);
                assertThat(period.goodput).isGreaterThan(0.9 * 3 * NODE_CAPACITY);
                assertThat(computePercentile(period.deliveryMillis, 0.99)).isLessThan(500);
            }
            fixture.runLoad(1.5 * NODE_CAPACITY, 1);
            assertThat(fixture.runLoad(1.5 * NODE_CAPACITY, 2).getAdmittedShare(_ -> true))
                    .isEqualTo(1);
        }
    }

    /** Deliveries complete in rounds, of which 2 s hold a whole number. */
    @Test
    void holdsGoodputAtTenfoldLoadWithDefaultRound() {
        LoadFixture fixture = createFixture(3);
        fixture.runLoad(30 * NODE_CAPACITY, 2);
        LoadFixture.Period period = fixture.runLoad(30 * NODE_CAPACITY, 2);
        assertThat(period.goodput).isGreaterThan(0.9 * 3 * NODE_CAPACITY);
        assertThat(computePercentile(period.deliveryMillis, 0.99)).isLessThan(2000);
    }

    @Test
    void slowNodeCostsItsOwnShare() {
        LoadFixture fixture = createFixture(6);
        fixture.cluster.getMachine(2).setCpuSlowdown(10);
        fixture.runLoad(6.5 * NODE_CAPACITY, 8);
        LoadFixture.Period period = fixture.runLoad(6.5 * NODE_CAPACITY, 4);
        assertThat(period.goodput).isGreaterThan(0.97 * 5.1 * NODE_CAPACITY);
        assertThat(computePercentile(period.deliveryMillis, 0.99)).isLessThan(1000);
    }

    @Test
    void cpuStarvedNodesGetOnlyRaftWorkUntilTheyRecover() {
        LoadFixture fixture = createFixture(6);
        List<Integer> slowNodeIds = fixture.map.getGroupCopyset(0).nodeIds().subList(0, 2);
        Runnable runStalledSecond = () -> {
            for (int nodeId : slowNodeIds) {
                var machine = fixture.cluster.getMachine(nodeId);
                // A burst of clients overloads the node.
                IntStream.range(0, 256)
                        .forEach(
                                _ -> machine.getNode().getSource().openSession().setRequestExpected(true));
                for (int startMillis = 0; startMillis < 1000; startMillis += 250) {
                    fixture.simulation.schedule(Duration.ofMillis(startMillis), machine::pause);
                    fixture.simulation.schedule(Duration.ofMillis(startMillis + 225L), machine::resume);
                }
            }
            fixture.runLoad(2 * NODE_CAPACITY, 1);
        };
        Supplier<List<Double>> readWorkCounts = () -> Stream.of("source_accepted_requests", "stage_processed_items")
                .map(name -> fixture.sumMetric(name, slowNodeIds::contains))
                .toList();
        IntStream.range(0, 8).forEach(_ -> runStalledSecond.run());
        List<Double> workCounts = readWorkCounts.get();

        for (int second = 0; second < 8; second++) {
            runStalledSecond.run();
            assertThat(fixture.undeliveredAcknowledgmentNanos.values())
                    .allMatch(nanos -> fixture.simulation.getNanoTime() - nanos < 1e9);
        }
        assertThat(readWorkCounts.get()).isEqualTo(workCounts);

        fixture.runLoad(2 * NODE_CAPACITY, 6);
        assertThat(fixture.sumMetric("node_cpu_starved", _ -> true)).isZero();
    }

    @Test
    void distributedQueueSpreadsUnevenEntryLoad() {
        LoadFixture fixture = createFixture(4);
        fixture.entryNodeCount = 1;
        assertThat(fixture.runLoad(5 * NODE_CAPACITY, 6).goodput).isGreaterThan(0.85 * 4 * NODE_CAPACITY);

        LoadFixture staticFixture = createFixture(4, Mechanism.DISTRIBUTED_QUEUE);
        staticFixture.entryNodeCount = 1;
        assertThat(staticFixture.runLoad(5 * NODE_CAPACITY, 6).goodput).isLessThanOrEqualTo(NODE_CAPACITY);
    }

    @Test
    void stageThatWaitsGetsEnoughConcurrency() {
        LoadFixture fixture = createBlockingFixture();
        fixture.shortenRounds();
        assertBlockingStageKeepsUp(fixture, 500);
    }

    /** A delivery lingers for at most two rounds, and the default round of three nodes is 400 ms instead of 100. */
    @Test
    void stageThatWaitsGetsEnoughConcurrencyWithDefaultRound() {
        assertBlockingStageKeepsUp(createBlockingFixture(), 500 + 2 * (400 - 100));
    }

    private static LoadFixture createBlockingFixture() {
        return new LoadFixture(3, true, (environment, _) -> SimulatedProcess.blockTask(environment, 200_000_000));
    }

    private static void assertBlockingStageKeepsUp(LoadFixture fixture, long maxDeliveryMillis) {
        fixture.runLoad(1500, 5);
        LoadFixture.Period period = fixture.runLoad(1500, 4);
        assertThat(period.getAdmittedShare(_ -> true)).isGreaterThan(0.99);
        assertThat(computePercentile(period.deliveryMillis, 0.99)).isLessThan(maxDeliveryMillis);
    }

    @Test
    void floodedKeyDoesNotDisplaceOtherKeys() {
        LoadFixture fixture = createFixture(3);
        Supplier<String> otherKeys = fixture.keys;
        fixture.keys = () -> fixture.simulation.getRandom().nextInt(10) == 0 ? otherKeys.get() : "flooded";
        assertThat(fixture.runLoad(15 * NODE_CAPACITY, 6).getAdmittedShare(key -> !key.equals("flooded")))
                .isGreaterThan(0.99);
    }

    @Test
    void limitsAKeyBeforeItsBodiesArrive() {
        LoadFixture fixture = createFixture(3);
        fixture.runLoad(6 * NODE_CAPACITY, 1);
        Source<Integer> source = fixture.cluster.getNode(0).getSource();
        assertThat(IntStream.range(0, 1000)
                        .filter(_ -> source.checkKey("flooded") == null)
                        .count())
                .isBetween(8L, source.getWindowSize() / 4L);
    }

    @Test
    void lightLoadOnOneKeyIsAdmittedDespiteLatency() {
        LoadFixture fixture = createFixture(3);
        fixture.keys = () -> "key";
        IntStream.range(0, 3)
                .forEach(nodeId -> fixture.cluster.getNetwork().setNodeDelay(nodeId, Duration.ofMillis(30)));
        assertThat(fixture.runLoad(150, 3).getAdmittedShare(_ -> true)).isEqualTo(1);
    }

    @Test
    void fullClusterRefusesNewRequestsAndDeliversAcceptedOnes() {
        LoadFixture fixture = createFixture(3);
        fixture.runLoad(6 * NODE_CAPACITY, 1);
        fixture.cluster
                .listMachines()
                .forEach(machine ->
                        machine.getDisk().setCapacityBytes(machine.getProcess().getMemoryBudgetBytes()));
        fixture.runLoad(6 * NODE_CAPACITY, 1);
        assertThat(fixture.cluster.getNode(0).getSource().openSession().admitRequest(0, 1))
                .isEqualTo(new Admission.Refused<Integer>(OverloadReason.STORAGE_FULL));
        fixture.simulation.runUntil(fixture.undeliveredAcknowledgmentNanos::isEmpty, Duration.ofSeconds(5));
    }

    @Test
    void partitionWithoutMajorityDelaysOnlyItsOwnKeys() {
        LoadFixture fixture = createFixture(9);
        List<Integer> pausedNodeIds = fixture.map.getGroupCopyset(0).nodeIds().subList(0, 2);
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).kill());
        Predicate<String> isUnavailable = key -> fixture.map
                .getGroupCopyset(fixture.map.findPartitionId(key))
                .nodeIds()
                .containsAll(pausedNodeIds);
        fixture.runLoad(4 * NODE_CAPACITY, 5);
        LoadFixture.Period period = fixture.runLoad(4 * NODE_CAPACITY, 5);
        assertThat(period.getAdmittedShare(isUnavailable)).isZero();
        assertThat(period.getAdmittedShare(isUnavailable.negate())).isEqualTo(1);

        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).start());
        fixture.simulation.runUntil(fixture.undeliveredAcknowledgmentNanos::isEmpty, Duration.ofSeconds(30));
    }
}
