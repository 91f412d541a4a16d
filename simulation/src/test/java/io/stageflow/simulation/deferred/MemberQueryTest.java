package io.stageflow.simulation.deferred;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.control.peer.HealthReport;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MemberQueryTest {
    private final DeferredFixture fixture = new DeferredFixture(1, /* keepsResults= */ true);

    @Test
    void failsOnlyIfTwoLiveMembersAreTooBusyToAnswer() {
        fixture.emitOutputs(100, 1);
        fixture.awaitTwoCopies(Duration.ofSeconds(30));
        delayQueries(0);
        assertThat(fixture.findQueryGaps(2)).isEmpty();
        delayQueries(1);
        assertThatThrownBy(() -> fixture.findQueryGaps(2)).hasStackTraceContaining("live members did not answer");
    }

    @Test
    void asksSlowMemberIfUnsuspectedMemberDoesNotAnswer() {
        assertQueryEndsEarlyWithSlowMember(() -> delayQueries(0));
    }

    @Test
    void asksSlowMemberIfAnotherMemberHasJustPaused() {
        assertQueryEndsEarlyWithSlowMember(() -> fixture.cluster.getMachine(0).pause());
    }

    @Test
    void skipsSlowMemberIfBothOthersAnswer() {
        AtomicInteger queryCount = new AtomicInteger();
        Objects.requireNonNull(fixture.stores.get(1)).onQuery = queryCount::incrementAndGet;
        assertQueryEndsEarlyWithSlowMember(() -> {});
        fixture.simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(queryCount).hasValue(0);
    }

    @Test
    void oneMemberEvaluatesAnExpensiveQueryThatItsResultsAnswer() {
        fixture.emitOutputs(100, 1);
        fixture.awaitTwoCopies(Duration.ofSeconds(30));
        fixture.lastSequence++;
        AtomicInteger queryCount = countEvaluations();

        assertThat(fixture.findQueryGaps(2)).containsExactly(new SequenceSet.Range(101, 102));
        fixture.simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(queryCount).hasValue(1);
    }

    @Test
    void cheapQueryTakesOneRoundTripAlthoughEachMemberLacksResults() {
        spreadResults();
        fixture.cluster.getNetwork().setNodeDelay(2, Duration.ofMillis(2));
        long startNanos = fixture.simulation.getNanoTime();

        assertThat(fixture.findQueryGaps(2)).isEmpty();
        assertThat(Duration.ofNanos(fixture.simulation.getNanoTime() - startNanos))
                .isLessThan(Duration.ofMillis(7));
    }

    @Test
    void secondMemberEvaluatesWhatTheFirstLacks() {
        spreadResults();
        AtomicInteger queryCount = countEvaluations();

        assertThat(fixture.findQueryGaps(2)).isEmpty();
        fixture.simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(queryCount).hasValue(2);
    }

    @Test
    void queriesOfOneKeyBeyondItsShareOfTheCpuHaveLowPriority() {
        fixture.emitOutputs(100, 1);
        fixture.awaitTwoCopies(Duration.ofSeconds(30));
        fixture.stores.forEach((nodeId, store) -> store.onQuery = () -> SimulatedProcess.consumeCpu(
                fixture.cluster.getMachine(nodeId).getProcess(),
                Duration.ofMillis(50).toNanos()));
        runQueries(100, /* pause= */ Duration.ofMillis(400));
        assertThat(fixture.cluster.sumMetric("deferred_excess_queries")).isZero();

        // These 20 s allow 3 s of CPU time, and the burst 1.5 s.
        runQueries(400, /* pause= */ Duration.ZERO);
        assertThat(fixture.cluster.sumMetric("deferred_excess_queries")).isBetween(290.0, 330.0);
    }

    private void runQueries(int count, Duration pause) {
        for (int index = 0; index < count; index++) {
            assertThat(fixture.findQueryGaps(2)).isEmpty();
            fixture.simulation.advanceTime(pause);
        }
    }

    /** Leaves each member without a third of the results. */
    private void spreadResults() {
        for (int nodeId : List.of(0, 1, 2)) {
            fixture.fullDiskNodeId = nodeId;
            fixture.simulation.advanceTime(Duration.ofSeconds(7));
            fixture.emitOutputs(100, 1);
            fixture.simulation.advanceTime(Duration.ofSeconds(5));
        }
    }

    /** Makes the key expensive, and counts the evaluations after each member has found that out. */
    private AtomicInteger countEvaluations() {
        AtomicInteger queryCount = new AtomicInteger();
        fixture.stores.forEach((nodeId, store) -> store.onQuery = () -> {
            queryCount.incrementAndGet();
            SimulatedProcess.consumeCpu(
                    fixture.cluster.getMachine(nodeId).getProcess(),
                    Duration.ofMillis(10).toNanos());
        });
        fixture.findQueryGaps(2);
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        queryCount.set(0);
        return queryCount;
    }

    /** Node 2 queries while node 1 is slow, and no member has processed the last output. */
    private void assertQueryEndsEarlyWithSlowMember(Runnable injectFault) {
        fixture.emitOutputs(100, 1);
        fixture.awaitTwoCopies(Duration.ofSeconds(30));
        fixture.lastSequence++;
        injectFault.run();
        Objects.requireNonNull(fixture.peerHealthByNodeId.get(2))
                .recordReport(1, new HealthReport(0, 0, 0, 0, 0, NodeCondition.SLOW));
        long startNanos = fixture.simulation.getNanoTime();
        assertThat(fixture.findQueryGaps(2))
                .containsExactly(new SequenceSet.Range(fixture.lastSequence, fixture.lastSequence + 1));
        assertThat(Duration.ofNanos(fixture.simulation.getNanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(2));
    }

    private void delayQueries(int nodeId) {
        Objects.requireNonNull(fixture.stores.get(nodeId)).onQuery = () -> SimulatedProcess.consumeCpu(
                fixture.cluster.getMachine(nodeId).getProcess(),
                Duration.ofSeconds(20).toNanos());
    }
}
