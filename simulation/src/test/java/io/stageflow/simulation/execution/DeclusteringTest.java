package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.scheduler.Priority;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeclusteringTest {
    private static final int SLOWDOWN = 100;

    private final LoadFixture fixture = new LoadFixture(3, false, (_, _) -> {});
    private int completedCount;
    private boolean isReading;

    @Test
    void saturatedReadsUseBothCopiesInProportionToSpeed() {
        fixture.cluster.getMachine(2).pause();
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        RecordContent content = new RecordContent(0, List.of("key"), null, List.of(), new byte[0]);
        BodyReference reference = fixture.simulation.awaitResult(
                fixture.cluster.getNode(0).getLog().append(content).durable());
        fixture.cluster.getMachine(2).resume();
        fixture.cluster.getMachine(0).getDisk().setSlowdown(SLOWDOWN);
        fixture.cluster.getMachine(1).getDisk().setSlowdown(4 * SLOWDOWN);
        double bothCopiesCount = countReads(reference);
        fixture.cluster.getMachine(1).kill();
        double fastCopyCount = countReads(reference);

        assertThat(bothCopiesCount).isGreaterThan(0.9 * 1.25 * fastCopyCount);
        assertThat(1 - fastCopyCount / bothCopiesCount)
                .as("share of the slow copy")
                .isBetween(0.15, 0.25);
    }

    private int countReads(BodyReference reference) {
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        completedCount = 0;
        isReading = true;
        IntStream.range(0, 256).forEach(_ -> readRepeatedly(reference));
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        isReading = false;
        return completedCount;
    }

    private void readRepeatedly(BodyReference reference) {
        fixture.cluster
                .getNode(2)
                .getBodyReader()
                .openBody(reference, Priority.INTERACTIVE)
                .thenRun(() -> {
                    completedCount++;
                    if (isReading) {
                        readRepeatedly(reference);
                    }
                });
    }
}
