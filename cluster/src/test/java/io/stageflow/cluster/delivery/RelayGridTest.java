package io.stageflow.cluster.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayGridTest {
    private static RelayGrid createGrid(int nodeCount, int writerId) {
        return new RelayGrid(
                IntStream.range(0, nodeCount).toArray(), writerId, DeliveryForwarder.DEFAULT_MIN_RELAY_NODE_COUNT);
    }

    @Test
    void eachLeaderIsItsOwnRelayInOneRow() {
        RelayGrid grid = createGrid(10, 3);
        assertThat(IntStream.range(0, 10))
                .allMatch(leaderId -> grid.selectRelayId(leaderId, 0, _ -> false) == leaderId);
        assertThat(grid.selectRelayId(9, 0, nodeId -> nodeId == 9)).isZero();
        assertThat(grid.selectRelayId(9, 0, _ -> true)).isEqualTo(9);
    }

    @Test
    void peerCountGrowsWithSquareRootOfNodeCount() {
        for (int nodeCount = 1; nodeCount <= 1000; nodeCount++) {
            RelayGrid grid = createGrid(nodeCount, nodeCount - 1);
            assertThat(IntStream.range(0, nodeCount)
                            .map(leaderId -> grid.selectRelayId(leaderId, 0, _ -> false))
                            .distinct()
                            .count())
                    .isEqualTo(grid.columnCount);
            assertThat(grid.columnCount + grid.rowCount).isLessThanOrEqualTo(18 + (int) (2 * Math.sqrt(nodeCount)));
        }
    }

    @Test
    void writersOfAnAvoidedRelaySpreadOverItsColumn() {
        int columnCount = createGrid(300, 0).columnCount;
        assertThat(IntStream.range(0, columnCount)
                        .map(writerId -> createGrid(300, writerId).selectRelayId(0, 0, nodeId -> nodeId == 0))
                        .distinct())
                .hasSize(createGrid(300, 0).rowCount - 1)
                .allMatch(relayId -> relayId % columnCount == 0);
    }
}
