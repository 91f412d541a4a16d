package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.scheduler.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 reads about two bodies per writer, as an index range in a large cluster does. */
class ScatteredReadTest {
    private static final int CLUSTER_SIZE = 40;

    private final LoadFixture fixture = new LoadFixture(CLUSTER_SIZE, false, (_, _) -> {});
    private final List<BodyReference> references = IntStream.range(0, 2 * CLUSTER_SIZE)
            .mapToObj(_ -> fixture.simulation.awaitResult(fixture.cluster
                    .getNode(fixture.simulation.getRandom().nextInt(CLUSTER_SIZE))
                    .getLog()
                    .append(new RecordContent(0, List.of("key"), null, List.of(), new byte[0]))
                    .durable()))
            .toList();

    @Test
    void prefersCopiesThatShareARequest() {
        readBodies(references);

        // Independent choices need (1 - e^-2) / 2 = 0.43 requests per read, and greedy ones 1/3.
        assertThat(fixture.cluster.sumMetric("log_read_requests")).isBetween(1.0, 0.39 * references.size());
    }

    @Test
    void uniformDelayCausesNoLastingHedges() {
        fixture.cluster.getNetwork().setNodeDelay(0, Duration.ofMillis(50));

        references.forEach(reference -> readBodies(List.of(reference)));

        assertThat(fixture.cluster.sumMetric("log_hedged_reads")).isLessThan(0.1 * references.size());
    }

    private void readBodies(List<BodyReference> bodies) {
        fixture.simulation.awaitResult(CompletableFuture.allOf(bodies.stream()
                        .map(body -> fixture.cluster.getNode(0).getBodyReader().openBody(body, Priority.DEFERRED))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true));
    }
}
