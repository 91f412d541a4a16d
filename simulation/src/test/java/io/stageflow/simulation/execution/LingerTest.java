package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LingerTest {
    private final LoadFixture fixture = new LoadFixture(5, false, (_, _) -> {});
    private final SourceSession<Integer> session =
            fixture.cluster.getNode(0).getSource().openSession();

    @Test
    void idleClusterDeliversAtOnce() {
        LoadFixture.Period period = fixture.runLoad(1, 20);
        assertThat(Collections.max(period.acknowledgmentMillis)).isLessThan(15);
        assertThat(Collections.max(period.deliveryMillis)).isLessThan(15);
    }

    @Test
    void syncRateDoesNotGrowWithLoad() {
        for (int rate : new int[] {250, 2500}) {
            fixture.runLoad(rate, 1);
            double startCount = countSyncs();
            LoadFixture.Period period = fixture.runLoad(rate, 2);
            assertThat((countSyncs() - startCount) / 2 / 5).isLessThan(65);
            assertThat(Collections.max(period.acknowledgmentMillis)).isLessThan(60);
            assertThat(Collections.max(period.deliveryMillis)).isLessThan(500);
        }
    }

    @Test
    void onlySessionIsNotLimitedToOneRequestPerInterval() {
        long startNanos = fixture.simulation.getNanoTime();
        for (int index = 1; index <= 200; index++) {
            fixture.simulation.awaitResult(startUpload().commit(List.of("key"), index));
        }
        assertThat((fixture.simulation.getNanoTime() - startNanos) / 200).isLessThan(10_000_000);
    }

    @Test
    void awaitedRequestSkipsEveryLingerOfABusyCluster() {
        fixture.cluster
                .listRunningNodes()
                .forEach(node -> node.getDeliveryForwarder().setMinRelayNodeCount(0));
        List<Long> latencyMillis = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            fixture.runLoad(500, 1);
            long startNanos = fixture.simulation.getNanoTime();
            CompletableFuture<Long> appliedNanos = new CompletableFuture<>();
            var _ = startUpload()
                    .commit(List.of("key" + index), 0, () -> appliedNanos.complete(fixture.simulation.getNanoTime()));
            latencyMillis.add((fixture.simulation.awaitResult(appliedNanos) - startNanos) / 1_000_000);
        }
        assertThat(Collections.min(latencyMillis)).isLessThan(15);
        // It may wait for its partition's outstanding batch, which takes a quarter of a round.
        assertThat(Collections.max(latencyMillis)).isLessThan(125);
    }

    private Upload<Integer> startUpload() {
        return ((Admission.Admitted<Integer>) session.admitRequest(0, 1)).upload();
    }

    private double countSyncs() {
        return fixture.cluster.sumMetric("log_syncs") + fixture.cluster.sumMetric("raft_wal_syncs");
    }
}
