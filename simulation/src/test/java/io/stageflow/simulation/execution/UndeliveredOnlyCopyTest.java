package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One holder of an accepted, undelivered request loses its disk, and the other temporarily cannot read its copy. */
class UndeliveredOnlyCopyTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";
    private static final int BODY_SIZE_BYTES = 20_000;

    private final StageCluster cluster = new StageCluster(4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestSurvivesADrainOfItsHolder(boolean hasIndexGap) {
        SimulatedMachine<ClusterNode<Integer>> holder = startReadError(hasIndexGap);
        int nodeId = holder.getNodeId();

        cluster.simulation.awaitResult(
                cluster.startCall(nodeId, node -> node.getAdministration().drainNode(nodeId)));
        cluster.simulation.advanceTime(Duration.ofSeconds(40));
        holder.getDisk().endReadErrors();

        assertDelivered();
        cluster.simulation.runUntil(() -> holder.getNode().getLog().isEvacuated(), StageCluster.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestSurvivesARestartOfItsHolder(boolean hasIndexGap) {
        SimulatedMachine<ClusterNode<Integer>> holder = startReadError(hasIndexGap);

        holder.kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        holder.getDisk().endReadErrors();
        holder.start();

        assertDelivered();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestIsListedWhileTheErrorLasts(boolean hasIndexGap) {
        SimulatedMachine<ClusterNode<Integer>> holder = startReadError(hasIndexGap);

        assertThat(listLostRanges())
                .singleElement()
                .matches(gaps ->
                        gaps.sequences().contains(1) && !gaps.sequences().contains(2));

        holder.getDisk().endReadErrors();
        assertDelivered();
        assertThat(listLostRanges()).isEmpty();
    }

    private List<StreamGaps> listLostRanges() {
        return cluster.simulation.awaitResult(cluster.startCall(0, ClusterNode::listStreamGaps));
    }

    private void assertDelivered() {
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(cluster.appliedItems).as("deliveries after the read error").containsExactly(1);
    }

    /** Returns the machine with the only copy. */
    private SimulatedMachine<ClusterNode<Integer>> startReadError(boolean hasIndexGap) {
        StreamChangeTest.holdRequests(cluster);
        byte[] body = new byte[BODY_SIZE_BYTES];
        cluster.simulation.getRandom().nextBytes(body);
        Upload<Integer> upload = cluster.startUpload(cluster.openSession(0));
        upload.writeBody(ByteBuffer.wrap(body));
        cluster.simulation.awaitResult(upload.commit(List.of("key"), 1));
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        List<SimulatedMachine<ClusterNode<Integer>>> holders = cluster.machines.listMachines().stream()
                .filter(machine -> machine.getDisk().getFileSizeBytes(SEGMENT_PATH) > BODY_SIZE_BYTES)
                .toList();
        assertThat(holders).hasSize(2);

        SimulatedMachine<ClusterNode<Integer>> holder = holders.getFirst();
        holder.getProcess().getKeyValueStore().flush();
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        if (hasIndexGap) {
            holder.replaceKeyValueStore(null);
        }
        holder.getDisk().makeSectorUnreadable(SEGMENT_PATH, hasIndexGap ? 0 : BODY_SIZE_BYTES / 2);
        holders.getLast().wipeStorage();
        cluster.work = (_, _) -> {};
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofSeconds(25));
        assertThat(cluster.appliedItems).isEmpty();
        return holder;
    }
}
