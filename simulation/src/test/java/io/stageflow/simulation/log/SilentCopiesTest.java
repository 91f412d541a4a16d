package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.simulation.log.ReferenceStage.Element;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client's read holds memory that other clients need, so it does not wait for nodes that are silent. */
class SilentCopiesTest {
    private final LogCluster cluster = new LogCluster(1, 3);
    private List<Element> elements;
    private List<Integer> holderIds;

    @BeforeEach
    void pauseBothCopies() {
        cluster.sendRequests(0, List.of("a"), 1, 1000);
        elements = cluster.awaitElements("a", 1);
        holderIds =
                RecordLocation.decode(elements.getFirst().reference().encoded()).listNodeIds(cluster.initialMap);
        cluster.clientNodeId = IntStream.range(0, 3)
                .filter(nodeId -> !holderIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
        holderIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).pause());
    }

    @Test
    void readsFailAtOnceAfterATimeoutUntilACopyAnswers() {
        measureFailingRead();
        for (int index = 0; index < 3; index++) {
            assertThat(measureFailingRead()).isLessThan(Duration.ofMillis(100));
            cluster.simulation.advanceTime(Duration.ofSeconds(4));
        }

        cluster.machines.getMachine(holderIds.getLast()).resume();
        cluster.simulation.advanceTime(Duration.ofMillis(500));

        assertThat(findReadFailure()).isEmpty();
    }

    @Test
    @ExpectedFailure(issue = "HI4", message = "duration of the first read from silent nodes")
    void firstReadFailsQuickly() {
        assertThat(measureFailingRead())
                .as("duration of the first read from silent nodes")
                .isLessThan(Duration.ofSeconds(2));
    }

    private Optional<Throwable> findReadFailure() {
        return cluster.findFailure(
                node -> node.getLog().openBody(elements.getFirst().reference(), Priority.INTERACTIVE));
    }

    private Duration measureFailingRead() {
        long startNanos = cluster.simulation.getNanoTime();
        assertThat(findReadFailure().orElseThrow()).isExactlyInstanceOf(UnavailableException.class);
        return Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    }
}
