package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.server.node.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
    private static final List<ClusterStatus.Node> NODES = IntStream.range(0, 9)
            .mapToObj(nodeId -> new ClusterStatus.Node(
                    nodeId,
                    "host:7400",
                    "zone-" + nodeId % 3,
                    NodeInfo.State.ACTIVE,
                    true,
                    true,
                    true,
                    List.of(),
                    0,
                    Map.of()))
            .toList();

    @Test
    void restartsOneNodeAndThenZoneByZone() {
        assertThat(RollingRestart.planSteps(NODES, Integer.MAX_VALUE))
                .hasToString("[[0], [3, 6], [1, 4, 7], [2, 5, 8]]");
    }

    @Test
    void smallerStepsNeverSpanZones() {
        assertThat(RollingRestart.planSteps(NODES, 2)).hasToString("[[0], [3, 6], [1, 4], [7], [2, 5], [8]]");
    }
}
