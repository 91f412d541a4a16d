package io.stageflow.simulation.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition whose members have less spare CPU than the other nodes. See journal/commit-priority.md. */
class BusyPartitionTest {
    private final DeferredFixture fixture = new DeferredFixture(1, /* keepsResults= */ true, /* nodeCount= */ 7);

    BusyPartitionTest() {
        fixture.leaderId = fixture.memberIds.getFirst();
    }

    @Test
    void commitWithoutSpareCpuDoesNotDelayResults() {
        fixture.resultSizeBytes = 2000;
        fixture.areLowPrioritiesStarved = true;
        for (int second = 0; second < 60; second++) {
            fixture.emitOutputs(500, 1);
            assertThat(fixture.getLeaderMetric("deferred_backlog_age_seconds")).isLessThan(5);
        }
        fixture.awaitTwoCopies(Duration.ofSeconds(5));
    }

    @Test
    void saturatedMemberGetsNoRangeOfTheBacklog() {
        int saturatedId = fixture.memberIds.get(1);
        fixture.overloadedNodeIds.add(saturatedId);
        fixture.emitOutputs(100, 5);
        long processedCount = fixture.processedCounts[saturatedId];

        fixture.lastSequence += 30_000;
        fixture.awaitTwoCopies(Duration.ofSeconds(20));

        assertThat(fixture.processedCounts[saturatedId]).isEqualTo(processedCount);
    }

    @Test
    void membersThatAreEquallyLoadedKeepTwoCopiesWhileTwoAreSlow() {
        fixture.overloadedNodeIds.addAll(fixture.memberIds);
        List<Integer> slowIds = fixture.memberIds.subList(1, 3);
        slowIds.forEach(nodeId -> fixture.cluster.getNetwork().setNodeDelay(nodeId, Duration.ofMillis(200)));
        fixture.emitOutputs(500, 40);

        assertThat(slowIds).allMatch(fixture.peerHealthByNodeId.get(fixture.leaderId)::isSlow);
        assertThat(fixture.getLeaderMetric("deferred_under_replicated_items")).isLessThan(5000);
    }

    @Test
    void overloadDoesNotDeferABacklogThatQueriesKeepReading() {
        // The members measure their rates, from which the cap follows.
        fixture.emitOutputs(5000, 10);
        fixture.awaitTwoCopies(Duration.ofSeconds(20));
        fixture.isOverloaded = true;
        fixture.pushesSummaries = true;
        fixture.emitOutputs(100, 5);
        long startSequence = fixture.lastSequence + 1;
        fixture.lastSequence += 30_000;
        fixture.emitOutputs(100, 25);
        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isGreaterThan(29_000);

        for (int second = 0; second < 20; second++) {
            fixture.querySummaries(fixture.leaderId, startSequence + 25_000);
            fixture.emitOutputs(100, 1);
        }

        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isLessThan(1000);
    }
}
