package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 have lost both copies of some records, which repair replaces with zeros. */
class LostRecordRepairTest {
    private static final int BODY_COUNT = 10;

    private final LogCluster cluster = new LogCluster(1, 3);

    @BeforeEach
    void loseBothCopies() {
        cluster.machines.getMachine(0).kill();
        cluster.sendRequests(1, List.of("a"), BODY_COUNT, 50_000);
        cluster.machines.getMachine(0).start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.awaitElements("a", BODY_COUNT);
        for (int index = 0; index < BODY_COUNT; index++) {
            cluster.machines.getMachine(1).getDisk().flipBit("log/00000001.segment", 25_000 + index * 50_000L);
        }
        cluster.machines.getMachine(2).wipeStorage();
        cluster.machines.getMachine(2).start();
    }

    @Test
    void repairBecomesIdle() {
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(cluster.machines.sumMetric("log_corrupt_batches"))
                .as("replacement attempts of two nodes in 10 s")
                .isBetween(1.0, 2.0 * 10 * BODY_COUNT);

        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        for (int second = 0; second < 30; second++) {
            cluster.simulation.advanceTime(Duration.ofSeconds(1));
            assertThat(cluster.machines.sumMetric("log_unrepaired_copysets")).isZero();
        }
    }

    @Test
    void laterPassesStoreNoFurtherZeros() {
        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        assertThat(cluster.getLogSizeBytes(2)).isBetween(BODY_COUNT * 50_000L, 2 * BODY_COUNT * 50_000L);
        assertThat(cluster.machines.sumMetric("log_deleted_bytes")).isLessThan(BODY_COUNT * 50_000.0);
    }
}
