package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Source;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The part of {@code bin/simulate --bad-day N --cold} that reaches the copyset with two slow members, with the same CPU
 * costs and pauses. Its members get the whole storm. The other nodes send only that copyset's share of their requests,
 * because simulating the rest takes minutes.
 */
class ColdClusterStormTest {
    private static final int NODE_COUNT = 150;
    private static final int KEY_COUNT = 100_000;

    /** Requests per node and second before the storm. */
    private static final int NORMAL_RATE = 50;

    /** About what a cold node accepts of the storm's 500 requests per second. */
    private static final int ACCEPTED_STORM_RATE = 100;

    private static final long STORM_INTERVAL_NANOS = 2_000_000;
    private static final int LISTEN_BACKLOG = 32;
    private static final long OFFER_CPU_NANOS = 200_000;
    private static final long REQUEST_CPU_NANOS = 2_000_000;
    private static final long STAGE_CPU_NANOS = 400_000;
    private static final int ONSET_SECONDS = 3;
    private static final int STEP_SECONDS = 10;

    private final LoadFixture fixture = new LoadFixture(
            NODE_COUNT, false, (environment, _) -> SimulatedProcess.consumeCpu(environment, STAGE_CPU_NANOS));

    @Test
    void deliversTheOnsetWithinThirtySecondsOnWarmNodes() {
        assertOnsetIsDelivered(1, 1, 1, 1, 1);
    }

    @Test
    void deliversTheOnsetWithinThirtySecondsOnColdNodes() {
        assertOnsetIsDelivered(4, 3, 2, 1.5, 1);
    }

    /** {@code cpuSlowdowns} has one factor for the time before the storm, and one for each of its steps. */
    private void assertOnsetIsDelivered(double... cpuSlowdowns) {
        List<Integer> memberIds = fixture.map.copysets().getLast().nodeIds();
        List<String> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "key" + index)
                .filter(key -> fixture.map
                        .getGroupCopyset(fixture.map.findPartitionId(key))
                        .nodeIds()
                        .equals(memberIds))
                .toList();
        fixture.keys = () -> keys.get(fixture.simulation.getRandom().nextInt(keys.size()));
        double keyShare = (double) keys.size() / KEY_COUNT;
        fixture.cluster.getNetwork().setCpuCosts(Duration.ofNanos(250_000), Duration.ofMillis(3));
        setCpuSlowdown(cpuSlowdowns[0]);
        fixture.runLoad(NORMAL_RATE * NODE_COUNT * keyShare, STEP_SECONDS);

        memberIds.forEach(this::scheduleStorm);
        memberIds.subList(0, 2).forEach(nodeId -> pauseRepeatedly(fixture.cluster.getMachine(nodeId)));
        setCpuSlowdown(cpuSlowdowns[1]);
        double requestRate = ACCEPTED_STORM_RATE * NODE_COUNT * keyShare;
        int firstOnsetId = fixture.lastRequestId + 1;
        int acceptedCount =
                fixture.runLoad(requestRate, ONSET_SECONDS).acknowledgmentMillis.size();
        Set<Integer> undeliveredIds = new HashSet<>(fixture.undeliveredAcknowledgmentNanos.keySet());
        undeliveredIds.removeIf(requestId -> requestId < firstOnsetId);
        for (int second = ONSET_SECONDS; second < ONSET_SECONDS + 30 && !undeliveredIds.isEmpty(); second++) {
            setCpuSlowdown(cpuSlowdowns[1 + second / STEP_SECONDS]);
            fixture.runLoad(requestRate, 1);
            undeliveredIds.retainAll(fixture.undeliveredAcknowledgmentNanos.keySet());
        }
        assertThat(acceptedCount).isPositive();
        assertThat((double) undeliveredIds.size() / acceptedCount)
                .as("share of the onset that is undelivered after 30 s, of acceptedCount=%d", acceptedCount)
                .isLessThan(0.01);
    }

    private void setCpuSlowdown(double factor) {
        fixture.cluster.listMachines().forEach(machine -> machine.setCpuSlowdown(factor));
    }

    private void pauseRepeatedly(SimulatedMachine<?> machine) {
        machine.pause();
        fixture.simulation.schedule(Duration.ofMillis(90), machine::resume);
        fixture.simulation.schedule(Duration.ofMillis(100), () -> pauseRepeatedly(machine));
    }

    /** The requests that arrive while the event loop is busy wait for it, up to {@link #LISTEN_BACKLOG}. */
    private void scheduleStorm(int nodeId) {
        SimulatedProcess process = fixture.cluster.getMachine(nodeId).getProcess();
        long startNanos = fixture.simulation.getNanoTime();
        process.schedule(STORM_INTERVAL_NANOS, () -> {
            long dueCount = (fixture.simulation.getNanoTime() - startNanos) / STORM_INTERVAL_NANOS;
            scheduleStorm(nodeId);
            for (int index = 0; index < Math.min(dueCount, LISTEN_BACKLOG); index++) {
                offerRequest(process, fixture.cluster.getNode(nodeId).getSource());
            }
        });
    }

    private void offerRequest(SimulatedProcess process, Source<Integer> source) {
        String key = "key" + fixture.simulation.getRandom().nextInt(KEY_COUNT);
        SimulatedProcess.consumeCpu(process, OFFER_CPU_NANOS);
        if (source.checkKey(key) == null
                && source.openSession().admitRequest(0, 1) instanceof Admission.Admitted<Integer>(var upload)) {
            SimulatedProcess.consumeCpu(process, REQUEST_CPU_NANOS);
            // These requests are load only: the assertion covers those of LoadFixture.runLoad.
            var _ = upload.commit(List.of(key), ++fixture.lastRequestId);
        }
    }
}
