package io.stageflow.simulation.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyResultsTest {
    private final DeferredFixture fixture = new DeferredFixture(1, /* keepsResults= */ true);

    @Test
    void processesOnlyTheOutputsWithoutEarlyResults() {
        storeEarlyResults(0);
        processOutputs();
        assertThat(fixture.sumProcessedCounts()).isEqualTo(500);
    }

    @Test
    void ignoresEarlyResultsOfAnotherLossGeneration() {
        storeEarlyResults(1);
        processOutputs();
        assertThat(fixture.sumProcessedCounts()).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replacesTheEarlyResultsThatAHolderHasLost(int nodeId) {
        storeEarlyResults(0);
        fixture.cluster.getMachine(nodeId).cutPower();
        fixture.cluster.getMachine(nodeId).start();
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        processOutputs();
    }

    @Test
    void rejectsARangeWhoseOmittedResultsWereDiscardedMeanwhile() {
        storeEarlyResults(0);
        fixture.lastSequence = 1000;
        fixture.simulation.runUntil(() -> fixture.sumProcessedCounts() > 0, Duration.ofSeconds(10));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            var _ = fixture.cluster.getNode(nodeId).getClient("export").rebuildLocalStore();
        }
        processOutputs();
    }

    private void storeEarlyResults(long lossGeneration) {
        SequenceSet sequences = new SequenceSet();
        LongStream.rangeClosed(1, 500).forEach(index -> sequences.add(2 * index));
        fixture.cluster
                .getNode(2)
                .getClient("export")
                .storeEarlyResults(new DeferredStore.Partition(0, lossGeneration), sequences, List.of());
        fixture.simulation.advanceTime(Duration.ofMillis(100));
    }

    /** Checks that 1,000 outputs end with results on two members. */
    private void processOutputs() {
        fixture.lastSequence = 1000;
        fixture.simulation.advanceTime(Duration.ofSeconds(30));
        for (long sequence : LongStream.rangeClosed(1, 1000).toArray()) {
            assertThat(fixture.stores.values().stream().filter(store -> store.resultSequences.contains(sequence)))
                    .as("sequence=%d", sequence)
                    .hasSizeGreaterThanOrEqualTo(2);
        }
    }
}
