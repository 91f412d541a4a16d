package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.Copyset;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveredPartitionTest {
    /** Node 0 is the only writer, so the partition is not behind for the holders of its stream. */
    @Test
    void liveWriterIsNotTakenOverWhenItsStalledPartitionRecovers() {
        LoadFixture fixture = new LoadFixture(16, false, (_, _) -> {});
        fixture.entryNodeCount = 1;
        fixture.reusesSessions = true;
        List<Integer> pausedNodeIds = fixture.map.copysets().stream()
                .map(Copyset::nodeIds)
                .filter(nodeIds -> !nodeIds.contains(0))
                .findFirst()
                .orElseThrow()
                .subList(0, 2);

        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).pause());
        fixture.runLoad(100, 12);
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).resume());
        fixture.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
        assertThat(fixture.sumMetric("takeover_passes", _ -> true)).isZero();
    }
}
