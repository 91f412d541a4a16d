package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class CongestionTest {
    private static final int CLUSTER_SIZE = 25;

    private final LoadFixture fixture = new LoadFixture(CLUSTER_SIZE, false, (_, _) -> {});

    CongestionTest() {
        fixture.cluster
                .listRunningNodes()
                .forEach(node -> node.getDeliveryForwarder().setMinRelayNodeCount(0));
    }

    /** Every response is later than the shortest timeout, as in a cluster whose nodes are all saturated. */
    @Test
    void uniformDelayCausesNoLastingRetries() {
        for (int senderId = 0; senderId < CLUSTER_SIZE; senderId++) {
            for (int targetId = 0; targetId < CLUSTER_SIZE; targetId++) {
                if (!fixture.map.listPartners(senderId).contains(targetId)) {
                    fixture.cluster.getNetwork().setLinkDelay(senderId, targetId, Duration.ofMillis(600));
                }
            }
        }
        fixture.runLoad(500, 8);
        double retryCount = fixture.cluster.sumMetric("delivery_hop_retries");
        LoadFixture.Period period = fixture.runLoad(500, 4);

        assertThat(fixture.cluster.sumMetric("delivery_hop_retries") - retryCount)
                .isLessThan(period.deliveryMillis.size() / 50.0);
        assertThat(Collections.max(period.deliveryMillis)).isLessThan(6000);
    }

    @Test
    void unavailablePartitionAddsFewSocketWrites() {
        long idleWriteCount = countWrites();
        fixture.map
                .copysets()
                .getLast()
                .nodeIds()
                .subList(0, 2)
                .forEach(nodeId -> fixture.cluster.getMachine(nodeId).pause());
        fixture.runLoad(1000, 3);
        fixture.simulation.advanceTime(Duration.ofSeconds(5));

        assertThat(fixture.undeliveredAcknowledgmentNanos).isNotEmpty();
        assertThat(countWrites()).isLessThan(idleWriteCount * 5 / 4);
    }

    private long countWrites() {
        long startCount = fixture.cluster.getNetwork().getWriteCount();
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        return fixture.cluster.getNetwork().getWriteCount() - startCount;
    }
}
