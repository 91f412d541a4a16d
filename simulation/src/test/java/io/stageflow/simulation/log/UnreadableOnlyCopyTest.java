package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 has lost its disk, and node 1 temporarily cannot read the remaining copy of the first body. */
class UnreadableOnlyCopyTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";
    private static final int BODY_SIZE_BYTES = 20_000;

    private final LogCluster cluster = new LogCluster(1, 3);
    private final SimulatedMachine<ClusterNode<Integer>> holder = cluster.machines.getMachine(1);
    private final List<Element> elements = storeBodies();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainedNodeKeepsTheCopyUntilItIsReadable(boolean hasIndexGap) {
        startReadError(hasIndexGap);
        drainHolder();

        // The next process does not know of the error.
        holder.getProcess().getKeyValueStore().flush();
        holder.kill();
        holder.getDisk().endReadErrors();
        holder.start();
        cluster.waitUntil(() -> holder.getNode().getLog().isEvacuated());

        assertThat(cluster.hasBodyBytes(1, elements.getFirst().requestId())).isFalse();
        cluster.assertTwoCopies(elements);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkStopRefusesUntilThePartnerHasACopy(boolean hasIndexGap) {
        startReadError(hasIndexGap);
        for (int attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
            cluster.simulation.advanceTime(Duration.ofSeconds(2));
            assertThat(listObstacles()).isNotEmpty();
        }
        cluster.waitUntil(() -> listObstacles().stream().anyMatch(obstacle -> obstacle.contains("read error")));

        holder.getDisk().endReadErrors();
        cluster.waitUntil(() -> listObstacles().isEmpty());

        holder.wipeStorage();
        cluster.assertReadable(elements);
    }

    @Test
    void bodyReleasedDuringAnIndexGapIsErased() {
        startReadError(/* hasIndexGap= */ true);
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        holder.getDisk().endReadErrors();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        Duration erasurePeriod = Duration.ofSeconds(30);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(erasurePeriod));
        cluster.simulation.advanceTime(erasurePeriod);

        assertThat(List.of(0, 1, 2))
                .noneMatch(nodeId ->
                        cluster.hasBodyBytes(nodeId, elements.getFirst().requestId()));
        cluster.assertReadable(elements.subList(1, elements.size()));
    }

    @Test
    void copyOnAFormerMemberIsNotReportedAsLost() {
        startReadError(/* hasIndexGap= */ false);
        drainHolder();

        assertThat(cluster.findFailure(node -> LogCluster.readBody(node, elements.getFirst())))
                .as("failure of a read after the move")
                .containsInstanceOf(BodyUnreadableException.class);
    }

    @Test
    void bodyReleasedDuringADrainIsErased() {
        startReadError(/* hasIndexGap= */ true);
        drainHolder();
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        holder.getDisk().endReadErrors();
        cluster.waitUntil(() -> holder.getNode().getLog().isEvacuated());

        Duration erasurePeriod = Duration.ofSeconds(30);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(erasurePeriod));
        cluster.simulation.advanceTime(erasurePeriod);

        assertThat(List.of(0, 1, 2, 3))
                .noneMatch(nodeId ->
                        cluster.hasBodyBytes(nodeId, elements.getFirst().requestId()));
    }

    @Test
    void moveWaitsAcrossARestartOfItsTargetUntilTheSourceIsDeclaredLost() {
        startReadError(/* hasIndexGap= */ false);
        drainHolder();
        cluster.machines.getMachine(3).kill();
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(isMoveWaiting()).isTrue();

        holder.kill();
        cluster.declareLost(1);

        cluster.waitUntil(
                () -> !cluster.machines.getNode(0).getMembership().getMap().holdsData(1));
        cluster.assertReadable(elements.subList(1, elements.size()));
    }

    @Test
    void repairStoresNoZerosForAHiddenOnlyCopy() {
        hideCopyAndCorruptPartner();
        holder.getDisk().endReadErrors();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        cluster.assertReadable(elements);
    }

    @Test
    void drainKeepsAHiddenCopyThatARunningPartnerHasLost() {
        hideCopyAndCorruptPartner();
        assertThat(listObstacles()).contains("a read error on nodeId=1 may hide bodies that its partners lack");
        drainHolder();

        holder.getDisk().endReadErrors();
        cluster.waitUntil(() -> holder.getNode().getLog().isEvacuated());

        cluster.assertReadable(elements);
    }

    /** Only a round of the compactor recovers hidden batches, and its pause is four times the previous round. */
    @Test
    @ExpectedFailure(issue = "PC1", message = "time from the end of the read error to the recovery")
    void drainedNodeRecoversTheCopySoonAfterASlowRound() {
        startReadError(/* hasIndexGap= */ true);
        drainHolder();
        holder.setDiskStalled(true);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        holder.setDiskStalled(false);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        holder.getDisk().endReadErrors();
        long startNanos = cluster.simulation.getNanoTime();
        cluster.waitUntil(() -> cluster.hasBodyBytes(2, elements.getFirst().requestId()));

        assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
                .as("time from the end of the read error to the recovery")
                .isLessThan(Duration.ofSeconds(15));
    }

    private void hideCopyAndCorruptPartner() {
        holder.kill();
        holder.replaceKeyValueStore(null);
        holder.getDisk().makeSectorUnreadable(SEGMENT_PATH, 0);
        cluster.machines.getMachine(2).getDisk().flipBit(SEGMENT_PATH, BODY_SIZE_BYTES / 2);
        holder.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
    }

    private boolean isMoveWaiting() {
        return cluster.machines
                .getNode(3)
                .listProblems()
                .contains("a slot move to this node awaits the end of a read error on nodeId=1;"
                        + " if that node is down, start it or declare it lost");
    }

    private void drainHolder() {
        cluster.joinMachine();
        cluster.runCall(node -> node.getAdministration().drainNode(1));
        cluster.waitUntil(
                () -> holder.getNode().getMembership().getMap().listCopysets(1).isEmpty() || isMoveWaiting());
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
    }

    private List<String> listObstacles() {
        return cluster.runCall(node -> node.checkStop(1));
    }

    private void startReadError(boolean hasIndexGap) {
        if (hasIndexGap) {
            holder.kill();
            holder.replaceKeyValueStore(null);
        }
        holder.getDisk().makeSectorUnreadable(SEGMENT_PATH, hasIndexGap ? 0 : BODY_SIZE_BYTES / 2);
        cluster.machines.getMachine(2).wipeStorage();
        cluster.machines.startNodes();
        cluster.awaitReady();
    }

    private List<Element> storeBodies() {
        cluster.machines.getMachine(0).kill();
        cluster.sendRequests(1, List.of("a"), 3, BODY_SIZE_BYTES);
        cluster.machines.getMachine(0).start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        return cluster.awaitElements("a", 3);
    }
}
