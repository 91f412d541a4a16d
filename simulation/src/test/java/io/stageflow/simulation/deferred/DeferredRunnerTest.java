package io.stageflow.simulation.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.deferred.DeferredRunner;
import io.stageflow.control.ControlSettings;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.api.Test;

class DeferredRunnerTest {
    private final DeferredFixture fixture = new DeferredFixture(1);

    @Test
    void processesEachOutputOnceWithinSeconds() {
        fixture.emitOutputs(500, 10);
        fixture.awaitTwoCopies(Duration.ofSeconds(4));
        assertThat(fixture.sumProcessedCounts()).isEqualTo(5000);
        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isZero();
    }

    @Test
    void processesReassignedSequencesAgainAfterALoss() {
        fixture.emitOutputs(500, 2);
        fixture.awaitTwoCopies(Duration.ofSeconds(3));
        fixture.lossGeneration = 7;
        fixture.simulation.advanceTime(Duration.ofSeconds(70));
        fixture.cluster.getMachine(1).cutPower();
        fixture.cluster.getMachine(1).start();
        fixture.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(fixture.sumProcessedCounts()).isEqualTo(2000);
        assertThat(fixture.findQueryGaps(1)).isEmpty();
    }

    @Test
    void addsRepeatedOutputsToAFullBatch() {
        fixture.repeatsOutputs = true;
        fixture.lastSequence = 500;
        fixture.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(fixture.findQueryGaps(0)).isEmpty();
        assertThat(fixture.batchCount).isLessThan(50);
    }

    @Test
    void rebuildsAnIdleStoreInWhichAQueryFindsDamage() {
        DeferredFixture run = new DeferredFixture(1, /* keepsResults= */ true);
        run.emitOutputs(100, 1);
        run.simulation.advanceTime(Duration.ofSeconds(70));
        run.stores.values().forEach(store -> store.isDamaged = true);
        assertThat(run.findQueryGaps(0)).containsExactly(new SequenceSet.Range(1, 101));
        run.simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(run.findQueryGaps(0)).isEmpty();
    }

    /** A node that is slightly overloaded catches up within a second of deferring. */
    @Test
    void keepsTheBacklogWhileRefusalsRecur() {
        assertBacklogGrowsWhileRefusalsRecur(90);
    }

    @Test
    @ExpectedFailure(issue = "KB7", message = "backlog after the refusals")
    void keepsARecentBacklogWhileRefusalsRecur() {
        assertBacklogGrowsWhileRefusalsRecur(5);
    }

    private void assertBacklogGrowsWhileRefusalsRecur(int backlogAgeSeconds) {
        fixture.emitOutputs(500, 10);
        fixture.isOverloaded = true;
        fixture.emitOutputs(500, backlogAgeSeconds);
        double backlogCount = fixture.getLeaderMetric("deferred_backlog_items");
        for (int second = 0; second < 60; second++) {
            fixture.isOverloaded = second % 2 == 1;
            fixture.emitOutputs(500, 1);
        }
        assertThat(fixture.getLeaderMetric("deferred_backlog_items"))
                .as("backlog after the refusals")
                .isGreaterThan(backlogCount);
    }

    /** The leader of a hot partition is the first node to refuse requests. */
    @Test
    @ExpectedFailure(issue = "AG1", message = "lowest age of the backlog after the change")
    void backlogKeepsItsAgeAcrossAChangeOfLeader() {
        fixture.isOverloaded = true;
        fixture.emitOutputs(500, 20);
        assertThat(fixture.getLeaderMetric("deferred_backlog_age_seconds")).isGreaterThan(10);

        fixture.leaderId = (fixture.leaderId + 1) % 3;
        DoubleSummaryStatistics ages = new DoubleSummaryStatistics();
        for (int step = 0; step < 300; step++) {
            fixture.simulation.advanceTime(Duration.ofMillis(10));
            ages.accept(fixture.cluster.sumMetric("deferred_backlog_age_seconds"));
        }
        assertThat(fixture.getLeaderMetric("deferred_backlog_age_seconds")).isGreaterThan(10);
        assertThat(ages.getMin())
                .as("lowest age of the backlog after the change")
                .isGreaterThan(10);
    }

    @Test
    void partnersProcessTheOutputsOfALeaderThatIsOverloadedAlone() {
        fixture.emitOutputs(500, 10);
        fixture.overloadedNodeIds.add(fixture.leaderId);
        fixture.emitOutputs(500, 5);
        long leaderCount = fixture.processedCounts[fixture.leaderId];

        fixture.emitOutputs(500, 50);

        assertThat(fixture.getLeaderMetric("deferred_backlog_age_seconds")).isLessThan(5);
        assertThat(fixture.processedCounts[fixture.leaderId]).isEqualTo(leaderCount);
    }

    @Test
    void briefRefusalDoesNotTurnResultsWithOneCopyIntoABacklog() {
        DeferredFixture run = new DeferredFixture(1, /* keepsResults= */ true, /* nodeCount= */ 7);
        run.leaderId = run.memberIds.getFirst();
        run.memberIds.subList(1, 3).forEach(id -> run.cluster.getNetwork().setNodeDelay(id, Duration.ofMillis(100)));
        run.emitOutputs(500, 60);
        assertThat(run.getLeaderMetric("deferred_under_replicated_items")).isGreaterThan(20_000);

        // For a second, the only holder refuses the results of new ranges, and a poll of its coverage.
        double maxAgeSeconds = 0;
        for (int step = 0; step < 100; step++) {
            run.fullDiskNodeId = step == 0 ? run.leaderId : -1;
            run.lastSequence += step == 0 ? 2_000 : 50;
            run.simulation.advanceTime(Duration.ofMillis(step == 0 ? 1_000 : 100));
            maxAgeSeconds = Math.max(maxAgeSeconds, run.getLeaderMetric("deferred_backlog_age_seconds"));
        }
        assertThat(maxAgeSeconds).isLessThan(10);
    }

    @Test
    void givesASlowMemberASmallShare() {
        fixture.cluster.getMachine(1).setCpuSlowdown(10);
        fixture.emitOutputs(1800, 20);
        fixture.awaitTwoCopies(Duration.ofSeconds(4));
        assertThat(fixture.processedCounts[1]).isLessThan(fixture.lastSequence / 12);
    }

    @Test
    void usesPartnersOnlyWhenTheMembersDoNotKeepUp() {
        DeferredFixture run = new DeferredFixture(1, /* keepsResults= */ true, /* nodeCount= */ 5);
        run.leaderId = run.memberIds.getFirst();
        run.emitOutputs(300, 10);
        run.awaitTwoCopies(Duration.ofSeconds(4));
        assertThat(run.memberIds.stream()
                        .mapToLong(nodeId -> run.processedCounts[nodeId])
                        .sum())
                .isEqualTo(3000);

        // The members alone would need 20 s.
        run.memberIds.forEach(nodeId -> run.cluster.getMachine(nodeId).setCpuSlowdown(3));
        run.emitOutputs(20_000, 1);
        run.awaitTwoCopies(Duration.ofSeconds(8));
        assertThat(run.sumProcessedCounts()).isEqualTo(run.lastSequence);
        assertThat(run.findQueryGaps(0)).isEmpty();
    }

    @Test
    void reportsTheAgeOfTheBacklogOnALeaderWhoseReplicaLagged() {
        fixture.isOverloaded = true;
        fixture.laggingNodeId = 1;
        fixture.emitOutputs(100, 40);
        fixture.laggingNodeId = -1;
        fixture.leaderId = 1;
        fixture.emitOutputs(100, 2);
        assertThat(fixture.getLeaderMetric("deferred_backlog_age_seconds")).isBetween(38.0, 43.0);
    }

    @Test
    void storesNothingOnAMemberWithoutDiskSpace() {
        fixture.fullDiskNodeId = 1;
        fixture.emitOutputs(500, 3);
        fixture.awaitTwoCopies(Duration.ofSeconds(3));
        fixture.cluster.getMachine(0).pause();
        fixture.cluster.getMachine(2).pause();
        assertThat(fixture.findQueryGaps(1)).containsExactly(new SequenceSet.Range(1, 1501));
    }

    @Test
    void keepsUpWhileAMemberIsPaused() {
        fixture.emitOutputs(500, 3);
        fixture.cluster.getMachine(1).pause();
        fixture.emitOutputs(500, 10);
        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isLessThan(500);
        assertThat(fixture.sumProcessedCounts()).isLessThan(fixture.lastSequence + 500);
    }

    @Test
    void continuesPastReclaimedUnreadableAndPoisonOutputs() {
        fixture.readFailures.put(5L, new BodyReclaimedException("reclaimed"));
        fixture.readFailures.put(300L, new UnavailableException("no copy answers"));
        fixture.poisonSequence = 7;
        fixture.emitOutputs(500, 5);
        fixture.simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isBetween(1.0, 256.0);
        fixture.readFailures.remove(300L);
        fixture.awaitTwoCopies(Duration.ofSeconds(3));
        assertThat(fixture.fallbackSequences).containsExactly(5L, 7L);
    }

    @Test
    void defersUnderOverloadUpToTheCap() {
        fixture.emitOutputs(2000, 10);
        fixture.isOverloaded = true;
        fixture.emitOutputs(500, 3);
        long processedCount = fixture.sumProcessedCounts();
        fixture.emitOutputs(500, 45);
        assertThat(fixture.sumProcessedCounts()).isEqualTo(processedCount);
        fixture.emitOutputs(500, 420);
        assertThat(fixture.getLeaderMetric("deferred_backlog_pressure_ratio")).isBetween(0.5, 0.65);
        fixture.emitOutputs(500, 450);
        for (int second = 0; second < 10; second++) {
            processedCount = fixture.sumProcessedCounts();
            fixture.emitOutputs(500, 2);
            assertThat(fixture.sumProcessedCounts() - processedCount).isBetween(850L, 1150L);
            assertThat(fixture.getLeaderMetric("deferred_backlog_pressure_ratio"))
                    .isBetween(0.95, 1.05);
            assertThat(fixture.cluster.getNode(0).getAdmissionPressure()).isZero();
        }
        fixture.isOverloaded = false;
        fixture.awaitTwoCopies(Duration.ofNanos(ControlSettings.MAX_DEFERRED_WORK_NANOS));
    }

    @Test
    void drainsAFullBacklogInTheSameTimeWithUnequalMembers() {
        fixture.cluster.getMachine(1).setCpuSlowdown(3);
        fixture.cluster.getMachine(2).setCpuSlowdown(3);
        fixture.emitOutputs(1500, 30);
        fixture.isOverloaded = true;
        fixture.emitOutputs(300, 920);
        assertThat(fixture.getLeaderMetric("deferred_backlog_pressure_ratio")).isBetween(0.95, 1.05);
        fixture.isOverloaded = false;
        fixture.awaitTwoCopies(Duration.ofNanos(ControlSettings.MAX_DEFERRED_WORK_NANOS));
    }

    @Test
    void keepsTheCapInAnOverloadThatOutlastsTheHistory() {
        fixture.cluster.listMachines().forEach(machine -> machine.setCpuSlowdown(5));
        fixture.emitOutputs(500, 60);
        fixture.isOverloaded = true;
        fixture.emitOutputs(100, 920);
        double cappedCount = fixture.getLeaderMetric("deferred_backlog_items");
        fixture.emitOutputs(100, 1100);
        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isLessThan(1.05 * cappedCount);
    }

    @Test
    void stopsAdmissionWhenDueOutputsExceedTheCapacity() {
        fixture.cluster.listMachines().forEach(machine -> machine.setCpuSlowdown(5));
        fixture.emitOutputs(1000, 60);
        assertThat(fixture.cluster.getNode(0).getAdmissionPressure()).isZero();
        fixture.emitOutputs(1000, 60);
        assertThat(fixture.cluster.getNode(0).getAdmissionPressure()).isGreaterThan(1);
    }

    @Test
    void restoresTwoCopiesAfterRandomFaults() {
        for (long seed = 1; seed <= 8; seed++) {
            DeferredFixture run = new DeferredFixture(seed);
            run.cluster.getNetwork().setLossProbability(0.01);
            run.cluster.getNetwork().setDuplicationProbability(0.02);
            run.cluster.getNetwork().setReordering(0.05, Duration.ofMillis(300));
            for (int round = 0; round < 12; round++) {
                injectFault(run);
            }
            run.cluster.getNetwork().clearFaults();
            run.simulation.advanceTime(Duration.ofSeconds(6));
            run.awaitTwoCopies(Duration.ofSeconds(60));
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                run.cluster.getMachine(nodeId).pause();
                assertThat(run.findQueryGaps((nodeId + 1) % 3))
                        .as("seed=%d pausedNodeId=%d", seed, nodeId)
                        .isEmpty();
                run.cluster.getMachine(nodeId).resume();
                run.simulation.advanceTime(Duration.ofSeconds(1));
            }
        }
    }

    @Test
    void removesRetractedResultsFromEveryMemberAfterRandomFaults() {
        for (long seed = 1; seed <= 6; seed++) {
            DeferredFixture run = new DeferredFixture(seed, true);
            for (long sequence = 10; sequence <= 9000; sequence += 10) {
                run.retractedSequences.put(
                        sequence, sequence - 1 - 10 * run.simulation.getRandom().nextLong(sequence / 10));
            }
            run.cluster.getNetwork().setReordering(0.05, Duration.ofMillis(300));
            for (int round = 0; round < 10; round++) {
                injectFault(run);
            }
            run.simulation.advanceTime(Duration.ofSeconds(6));
            run.awaitTwoCopies(Duration.ofSeconds(60));
            run.simulation.advanceTime(Duration.ofSeconds(12));
            SequenceSet stored = new SequenceSet();
            run.stores.values().forEach(store -> stored.addAll(store.resultSequences));
            SequenceSet expected = SequenceSets.createRange(1, run.lastSequence + 1);
            run.retractedSequences.forEach((retraction, retracted) -> {
                expected.removeRange(retraction, retraction + 1);
                expected.removeRange(retracted, retracted + 1);
            });
            assertThat(stored).as("seed=%d", seed).isEqualTo(expected);
        }
    }

    @Test
    void spareMemberWithResultsReadsOnlyTheRetractions() {
        DeferredFixture run = new DeferredFixture(1, /* keepsResults= */ true);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            run.fullDiskNodeId = nodeId;
            run.emitOutputs(100, 10);
        }
        run.fullDiskNodeId = -1;
        run.emitOutputs(100, 10);
        run.readOutputCount = 0;
        run.retractedSequences.put(run.lastSequence + 1000, 500L);
        run.emitOutputs(100, 60);

        // The leader reads each output for its range.
        assertThat(run.readOutputCount).isBetween(5500L, 7500L);
        assertThat(run.stores.values()).noneMatch(store -> store.resultSequences.contains(500));
    }

    @Test
    void postponesRetractionsForFifteenMinutesOfOverload() {
        DeferredFixture run = new DeferredFixture(1, /* keepsResults= */ true);
        run.retractedSequences.put(101L, 1L);
        run.emitOutputs(100, 1);
        run.awaitTwoCopies(Duration.ofSeconds(4));
        run.isOverloaded = true;
        run.emitOutputs(10, 60);
        assertThat(run.stores.values()).anyMatch(store -> store.resultSequences.contains(1));
        run.simulation.advanceTime(Duration.ofMinutes(15));
        assertThat(run.stores.values()).noneMatch(store -> store.resultSequences.contains(1));
    }

    private static void injectFault(DeferredFixture run) {
        SimulatedMachine<DeferredRunner> machine =
                run.cluster.getMachine(run.simulation.getRandom().nextInt(3));
        switch (run.simulation.getRandom().nextInt(4)) {
            case 0 -> machine.cutPower();
            case 1 -> {
                machine.kill();
                machine.wipeStorage();
            }
            case 2 ->
                run.simulation.awaitResult(machine.getNode().getClient("export").rebuildLocalStore());
            default -> run.cluster.getNetwork().setNodeIsolated(machine.getNodeId(), true);
        }
        run.leaderId = run.simulation.getRandom().nextInt(3);
        run.emitOutputs(100, 4);
        run.cluster.getNetwork().setNodeIsolated(machine.getNodeId(), false);
        if (!machine.isRunning()) {
            machine.start();
        }
        run.emitOutputs(100, 5);
    }
}
