package io.stageflow.simulation.keyed;

import static io.stageflow.simulation.SimulatedCluster.INTEGER_CODEC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.KeyedCommand;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.ReplayEnd;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.partition.KeyedStateMachine;
import io.stageflow.cluster.raft.GroupTransaction;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.simulation.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The caller reports a refusal at once, so a delayed duplicate can arrive afterwards and before its deadline. */
class RefusedCommandTest {
    @Test
    void refusesTheDuplicateOfACommandThatAReplayRefused() {
        ClusterMap map = SimulatedCluster.createMap(3);
        int partitionId = map.findPartitionId(LedgerCluster.KEY);
        KeyedStateMachine stateMachine = new KeyedStateMachine(
                Graph.fromSource("submit", INTEGER_CODEC)
                        .addKeyedStage("ledger", new LedgerStage())
                        .addDeferredStage("export", (_, _) -> new byte[0]),
                map.partitioning(),
                new Metrics());
        GroupTransaction state = new GroupTransaction(
                new SimulatedCluster<>(1, 1, _ -> "").getMachine(0).getKeyValueStore());
        stateMachine.applyOperation(partitionId, state, stateMachine.createTermOperation(List.of()));
        stateMachine.applyPossibleLoss(partitionId, state, /* hasLostMajority= */ false);
        assertThat(stateMachine.applyOperation(partitionId, state, encodeCommand(1)))
                .isEmpty();

        stateMachine.applyOperation(
                partitionId,
                state,
                PartitionOperation.newBuilder()
                        .setReplayEnd(ReplayEnd.newBuilder().setReplayId(1))
                        .build()
                        .toByteArray());

        assertThat(stateMachine.applyOperation(partitionId, state, encodeCommand(1)))
                .as("result of the duplicate")
                .isEmpty();
        assertThat(stateMachine.applyOperation(partitionId, state, encodeCommand(2)))
                .isNotEmpty();
    }

    private static byte[] encodeCommand(long commandId) {
        return PartitionOperation.newBuilder()
                .setFormatVersion(FormatVersions.FORMAT_2)
                .setCommand(KeyedCommand.newBuilder()
                        .setCommandId(commandId)
                        .setLowestPendingId(commandId)
                        .setKey(LedgerCluster.KEY)
                        .setCommand(ByteString.copyFrom(INTEGER_CODEC.encode(1))))
                .build()
                .toByteArray();
    }
}
