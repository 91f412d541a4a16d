package io.stageflow.control.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.load.NodeLoad;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 is the local node, and nodes 1 to 4 are its partners. */
class PeerHealthTest {
    private static final long MILLISECOND = 1_000_000;

    private long nowNanos;
    private double utilization;
    private double partnerUtilization;
    private final Set<Integer> livePartnerIds = new HashSet<>();
    private final PeerHealth health = new PeerHealth(0, () -> nowNanos, Duration.ofMillis(200));
    private final PeerSelector selector = new PeerSelector(health, new SplittableRandom(1));

    @Test
    void uniformStarvationMovesNoWork() {
        reportPartners(200, 200, 200, 200);

        assertThat(runTicks(50, 200)).isEqualTo(NodeCondition.HEALTHY);
        assertThat(countSelections(Resource.STAGE)[0]).isEqualTo(1000);
    }

    @Test
    void starvedNodeIsSlowAlthoughAnotherOneIsToo() {
        reportPartners(200, 2);

        assertThat(runTicks(1, 200)).isEqualTo(NodeCondition.HEALTHY);
        assertThat(runTicks(1, 200)).isEqualTo(NodeCondition.SLOW);
        assertThat(runTicks(25, 2)).isEqualTo(NodeCondition.HEALTHY);
    }

    @Test
    void busyNodeSpreadsItsWorkOverThePartnersWithSpareCpu() {
        reportPartners(1, 2, 20, 20);

        utilization = 1;
        assertThat(runTicks(16, 20)).isEqualTo(NodeCondition.BUSY);
        int[] counts = countSelections(Resource.STAGE);
        assertThat(counts[1] + counts[2]).isEqualTo(1000);
        assertThat(counts[2]).isBetween(50, 400);
    }

    @Test
    void overloadedNodeAttractsNoWorkByItsLowDelay() {
        health.setOverloadSignal(() -> true);
        reportPartners(30, 30);

        runTicks(6, 5);

        assertThat(health.getReport(0).cpuDelayNanos()).isEqualTo(20 * MILLISECOND);
        assertThat(health.getReport(0).cpuUtilization()).isEqualTo(1);
    }

    @Test
    void nodeDeclinesItsPartnersWorkBeforeItSendsItsOwnAway() {
        partnerUtilization = 0.8;
        reportPartners(1, 1, 1, 1);
        utilization = 0.95;

        assertThat(runTicks(45, 1)).isEqualTo(NodeCondition.BUSY);
        assertThat(countSelections(Resource.STAGE)[0]).isEqualTo(1000);

        runTicks(20, 1);
        assertThat(health.getReport(0).offloadLevel()).isBetween(1.29, 1.31);
        assertThat(countSelections(Resource.STAGE)[0]).isBetween(650, 750);
        assertThat(countSelections(Resource.READ)[0]).isEqualTo(1000);
    }

    @Test
    void nodeWithSpareCpuOffloadsNothingToIdlePartners() {
        reportPartners(1, 1, 1, 1);
        utilization = 0.55;

        assertThat(runTicks(500, 1)).isEqualTo(NodeCondition.HEALTHY);
        assertThat(health.getReport(0).offloadLevel()).isZero();
    }

    @Test
    void partnerGetsLessWorkInProportionToItsOffloadLevel() {
        reportPartners(1, 1, 1, 1);
        runTicks(6, 100);
        health.recordReport(1, new HealthReport(MILLISECOND, 0, 0, 0.9, 0.6, NodeCondition.BUSY));

        assertThat(countSelections(Resource.APPEND)[1])
                .as("two fifths of a quarter")
                .isBetween(70, 130);
    }

    @Test
    void pauseOfThisNodeRaisesNoSuspicion() {
        reportPartners(1, 1);
        runTicks(1, 1);
        livePartnerIds.remove(2);
        nowNanos += 60_000 * MILLISECOND;

        assertThat(runTicks(1, 1)).isEqualTo(NodeCondition.STALLED);
        assertThat(health.isSuspected(2)).isFalse();
        runTicks(2, 1);
        assertThat(health.isSuspected(2)).isTrue();
    }

    @Test
    void holdTimeDoublesWhenTheLoadReturns() {
        reportPartners(1, 1);

        for (int holdTickCount : new int[] {25, 50}) {
            utilization = 1;
            assertThat(runTicks(16, 1)).isEqualTo(NodeCondition.BUSY);
            utilization = 0;
            while (health.hasExcessLoad()) {
                runTicks(1, 1);
            }

            assertThat(runTicks(holdTickCount - 2, 1)).isEqualTo(NodeCondition.BUSY);
            assertThat(runTicks(1, 1)).isEqualTo(NodeCondition.HEALTHY);
        }
    }

    @Test
    void partnerWithASlowDiskGetsNoProbeAndRegainsItsShareByReport() {
        reportPartners(1, 1, 1, 1);
        runTicks(6, 50);
        health.recordFailure(1, Resource.APPEND);
        health.recordReport(1, new HealthReport(MILLISECOND, 100 * MILLISECOND, 0, 0, 0, NodeCondition.HEALTHY));
        nowNanos += 60_000 * MILLISECOND;
        assertThat(countSelections(Resource.APPEND)[1]).isZero();

        reportPartners(1, 1, 1, 1);

        assertThat(countSelections(Resource.APPEND)[1]).isBetween(200, 300);
    }

    @Test
    void oneSlowSyncIsIgnoredButAHangingOneIsNot() {
        reportPartners(1, 1);
        health.recordLatency(0, Resource.SYNC, 900e6);
        assertThat(runTicks(8, 1)).isEqualTo(NodeCondition.HEALTHY);

        var _ = health.trackRequest(0, Resource.SYNC, new CompletableFuture<>());

        assertThat(runTicks(8, 1)).isEqualTo(NodeCondition.SLOW);
    }

    @Test
    void networkIsSlowOnlyIfEveryLivePartnerAnswersLate() {
        reportPartners(1, 1);
        IntStream.range(0, 3).forEach(_ -> health.recordLatency(1, Resource.HEARTBEAT, 100e6));
        assertThat(runTicks(6, 1)).isEqualTo(NodeCondition.HEALTHY);

        livePartnerIds.remove(2);
        runTicks(3, 1);

        assertThat(runTicks(6, 1)).isEqualTo(NodeCondition.SLOW);
    }

    private void reportPartners(int... cpuDelayMillis) {
        for (int index = 0; index < cpuDelayMillis.length; index++) {
            livePartnerIds.add(index + 1);
            health.recordReport(
                    index + 1,
                    new HealthReport(
                            cpuDelayMillis[index] * MILLISECOND, 0, 0, partnerUtilization, 0, NodeCondition.HEALTHY));
        }
        health.setPartners(List.copyOf(livePartnerIds));
    }

    private NodeCondition runTicks(int tickCount, int cpuDelayMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowNanos += 200 * MILLISECOND;
            livePartnerIds.forEach(health::recordHeartbeat);
            health.updateLocalReport(
                    new NodeLoad(cpuDelayMillis * MILLISECOND, 0, 0, 0, 0, utilization, cpuDelayMillis > 80, 0));
        }
        return health.getCondition(0);
    }

    /** Returns how often each node has the lowest cost in 1,000 selections. */
    private int[] countSelections(Resource resource) {
        int[] counts = new int[5];
        for (int selection = 0; selection < 1000; selection++) {
            nowNanos += 10 * MILLISECOND;
            double[] costs = IntStream.range(0, counts.length)
                    .mapToDouble(id -> selector.getCostNanos(id, resource, health.getLatencyNanos(id, resource)))
                    .toArray();
            counts[IntStream.range(0, counts.length).reduce(0, (best, id) -> costs[id] < costs[best] ? id : best)]++;
        }
        return counts;
    }
}
