package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskBalanceTest {
    private static final int NODE_COUNT = 4;
    private static final int BODY_SIZE_BYTES = 200_000;

    /** The first node accepts half of all bodies, and would keep a copy of each. */
    @Test
    void busiestWriterStoresLittleMoreThanTheMean() {
        LogCluster cluster = new LogCluster(1, NODE_COUNT);
        cluster.machines.listMachines().forEach(machine -> machine.getDisk().setCapacityBytes(100L << 30));
        for (int round = 0; round < 50; round++) {
            for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
                cluster.sendRequests(nodeId, List.of("key"), nodeId == 0 ? 9 : 3, BODY_SIZE_BYTES);
            }
            cluster.simulation.advanceTime(Duration.ofMillis(500));
        }
        DoubleSummaryStatistics writtenBytes =
                cluster.machines.readMetric("log_written_bytes").summaryStatistics();
        assertThat(writtenBytes.getMax() / writtenBytes.getAverage()).isLessThan(1.15);
    }
}
