package io.stageflow.control.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.load.NodeLoad;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 is the local node, and nodes 1 to 4 are its partners. */
class PeerHealthTest {
    private static final long MILLISECOND = 1_000_000;

    private long nowNanos;
    private final Set<Integer> suspectedIds = new HashSet<>();
    private final PeerHealth health = new PeerHealth(0, () -> nowNanos, suspectedIds::contains);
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

        assertThat(runTicks(6, 20)).isEqualTo(NodeCondition.BUSY);
        int[] counts = countSelections(Resource.STAGE);
        assertThat(counts[1] + counts[2]).isEqualTo(1000);
        assertThat(counts[2]).isBetween(50, 400);
    }

    @Test
    void overloadedNodeAttractsNoWorkByItsLowDelay() {
        health.setOverloadSignal(() -> true);
        reportPartners(30, 30);

        runTicks(6, 5);

        assertThat(health.isBusier(1, 0)).isFalse();
    }

    @Test
    void holdTimeDoublesWhenTheLoadReturns() {
        reportPartners(1, 1);
        runTicks(6, 20);
        assertThat(runTicks(25, 1)).isEqualTo(NodeCondition.HEALTHY);

        runTicks(6, 20);

        assertThat(runTicks(49, 1)).isEqualTo(NodeCondition.BUSY);
        assertThat(health.hasExcessLoad()).isFalse();
        assertThat(runTicks(1, 1)).isEqualTo(NodeCondition.HEALTHY);
    }

    @Test
    void partnerWithASlowDiskGetsNoProbeAndRegainsItsShareByReport() {
        reportPartners(1, 1, 1, 1);
        runTicks(1, 50);
        health.recordFailure(1, Resource.APPEND);
        health.recordReport(1, new HealthReport(MILLISECOND, 100 * MILLISECOND, 0, NodeCondition.HEALTHY));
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

        suspectedIds.add(2);

        assertThat(runTicks(6, 1)).isEqualTo(NodeCondition.SLOW);
    }

    private void reportPartners(int... cpuDelayMillis) {
        for (int index = 0; index < cpuDelayMillis.length; index++) {
            health.recordReport(
                    index + 1, new HealthReport(cpuDelayMillis[index] * MILLISECOND, 0, 0, NodeCondition.HEALTHY));
        }
    }

    private NodeCondition runTicks(int tickCount, int cpuDelayMillis) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowNanos += 200 * MILLISECOND;
            health.updateLocalReport(
                    new NodeLoad(cpuDelayMillis * MILLISECOND, 0, 0, 0, 0, 0, cpuDelayMillis > 80),
                    /* stallNanos= */ 0);
        }
        return health.getCondition(0);
    }

    /** Returns how often each node has the lowest cost in 1,000 selections. */
    private int[] countSelections(Resource resource) {
        int[] counts = new int[5];
        for (int selection = 0; selection < 1000; selection++) {
            double[] costs = IntStream.range(0, counts.length)
                    .mapToDouble(id -> selector.getCostNanos(id, resource, health.getLatencyNanos(id, resource)))
                    .toArray();
            counts[IntStream.range(0, counts.length).reduce(0, (best, id) -> costs[id] < costs[best] ? id : best)]++;
        }
        return counts;
    }
}
