package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedProcess;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnequalNodesTest {
    private static final int CLUSTER_SIZE = 4;
    private static final double NODE_CAPACITY = 1000;

    private final LoadFixture fixture = new LoadFixture(
            CLUSTER_SIZE,
            false,
            (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 / NODE_CAPACITY)),
            machine -> machine.setSharesCores(true));

    @Test
    void workLeavesHalfSpeedNodesWhileTheyNeedTheirCpu() {
        fixture.cluster.getMachine(1).setCpuSlowdown(2);
        fixture.cluster.getMachine(3).setCpuSlowdown(2);
        double rate = 0.9 * 3 * NODE_CAPACITY;
        fixture.runLoad(rate, 20);

        double remoteCount = fixture.cluster.sumMetric("stage_remote_items");
        double utilizationSum = 0;
        for (int second = 0; second < 10; second++) {
            assertThat(fixture.runLoad(rate, 1).getAdmittedShare(_ -> true)).isEqualTo(1);
            utilizationSum += fixture.sumMetric("node_cpu_utilization_ratio", nodeId -> nodeId % 2 == 1) / 2;
        }
        assertThat(utilizationSum / 10).as("mean utilization of the slow nodes").isLessThan(0.97);
        // Equal utilization needs a sixth of the items to move.
        assertThat((fixture.cluster.sumMetric("stage_remote_items") - remoteCount) / (10 * rate))
                .isBetween(0.13, 0.2);
        assertThat(fixture.countLedGroups(1) + fixture.countLedGroups(3))
                .as("only the map group stays")
                .isLessThanOrEqualTo(1);

        fixture.runLoad(rate / 20, 40);
        assertThat(fixture.cluster.sumMetric("node_offload_level")).isZero();
        assertThat(IntStream.range(0, CLUSTER_SIZE).map(fixture::countLedGroups))
                .containsExactlyInAnyOrder(3, 3, 3, 4);
    }

    @Test
    void equalNodesOffloadNothingAtAnyLoad() {
        double transferCount = fixture.cluster.sumMetric("raft_leadership_transfers");

        for (double load : new double[] {0.8, 3}) {
            fixture.runLoad(load * CLUSTER_SIZE * NODE_CAPACITY, 10);
            assertThat(fixture.cluster.sumMetric("node_offload_level")).isZero();
        }

        assertThat(fixture.cluster.sumMetric("raft_leadership_transfers")).isEqualTo(transferCount);
    }
}
