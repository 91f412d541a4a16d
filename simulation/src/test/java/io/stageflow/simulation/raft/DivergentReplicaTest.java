package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.KeyValueStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica diverges because its last sequence number is overwritten. */
class DivergentReplicaTest {
    private static final int GROUP_ID = 0;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final RaftCluster cluster = new RaftCluster(1, 3, _ -> {}, /* hasChecksums= */ true);
    private long lastOperationId;

    DivergentReplicaTest() {
        cluster.waitUntilHealthy();
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
    }

    @ParameterizedTest(name = "offsetFromLeader={0}")
    @ValueSource(ints = {0, 1})
    void replicaThatDiffersFromBothOthersIsRebuiltDuringWrites(int offsetFromLeader) {
        int nodeId = (cluster.nodes.getNode(0).groups().getLeaderHint(GROUP_ID) + offsetFromLeader) % 3;
        overwriteSequence(nodeId, 100);
        for (int step = 0; step < 300; step++) {
            replicateOperation();
            cluster.simulation.advanceTime(Duration.ofMillis(30));
        }
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        long sequence = readSequence(nodeId);
        assertThat(sequence).isEqualTo(300);
        assertAllReplicasServe(sequence);

        cluster.nodes.getMachine(nodeId).kill();
        cluster.nodes.startNodes();
        cluster.waitUntilHealthy();
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        assertAllReplicasServe(sequence);
    }

    @ParameterizedTest(name = "offsetFromLeader={0}")
    @ValueSource(ints = {0, 1})
    void replicaThatDiffersAgainAfterItsRebuildAnswersNoClient(int offsetFromLeader) {
        int nodeId = (cluster.nodes.getNode(0).groups().getLeaderHint(GROUP_ID) + offsetFromLeader) % 3;
        overwriteSequence(nodeId, 100);
        replicateOperation();
        assertReadsReturn(nodeId, 1);
        assertAllReplicasServe(1);

        overwriteSequence(nodeId, 1, 100);
        replicateOperation();
        assertReadsReturn(nodeId, 2);
        assertThat(listServingNodeIds()).hasSize(2).doesNotContain(nodeId);

        // The replica still votes, and stores the entries of the other.
        cluster.nodes.getMachine((nodeId + 1) % 3).kill();
        assertThat(readSequence(nodeId)).isEqualTo(2);

        cluster.nodes.getMachine(nodeId).wipeStorage();
        cluster.nodes.startNodes();
        cluster.waitUntilHealthy();
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(listServingNodeIds()).hasSize(3);
    }

    @Test
    void threeDifferentReplicasKeepServing() {
        IntStream.range(0, 3).forEach(nodeId -> overwriteSequence(nodeId, 100L * nodeId));
        replicateOperation();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        replicateOperation();
        assertThat(listServingNodeIds()).hasSize(3);
    }

    /** Allows the members one second to compare their checksums, and then reads for 20 s. */
    private void assertReadsReturn(int nodeId, long sequence) {
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        for (int step = 0; step < 100; step++) {
            assertThat(readSequence(nodeId)).isEqualTo(sequence);
            cluster.simulation.advanceTime(Duration.ofMillis(200));
        }
    }

    private void assertAllReplicasServe(long sequence) {
        assertThat(listServingNodeIds())
                .hasSize(3)
                .allSatisfy(nodeId -> assertThat(SequenceStateMachine.decodeNumber(cluster.nodes
                                .getNode(nodeId)
                                .groups()
                                .getLocalState(GROUP_ID)
                                .get(new byte[0])))
                        .isEqualTo(sequence));
    }

    private void overwriteSequence(int nodeId, long sequence) {
        overwriteSequence(nodeId, 0, sequence);
    }

    private void overwriteSequence(int nodeId, int generation, long sequence) {
        cluster.nodes
                .getNode(nodeId)
                .environment()
                .getKeyValueStore()
                .write(List.of(new KeyValueStore.Mutation(
                        new byte[] {0, 0, 0, GROUP_ID, (byte) generation},
                        SequenceStateMachine.encodeNumber(sequence, Long.BYTES))));
    }

    private void replicateOperation() {
        byte[] operation = SequenceStateMachine.encodeNumber(++lastOperationId, Long.BYTES);
        cluster.simulation.awaitResult(cluster.nodes.getNode(0).groups().replicate(GROUP_ID, operation, TIMEOUT));
    }

    private long readSequence(int nodeId) {
        return SequenceStateMachine.decodeNumber(cluster.simulation.awaitResult(
                cluster.nodes.getNode(nodeId).groups().runQuery(GROUP_ID, new byte[0], TIMEOUT)));
    }

    private List<Integer> listServingNodeIds() {
        return IntStream.range(0, 3)
                .filter(nodeId -> cluster.nodes.getNode(nodeId).groups().getLocalState(GROUP_ID) != null)
                .boxed()
                .toList();
    }
}
