package io.stageflow.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.StageVersion;
import io.stageflow.cluster.keyed.proto.StoredOutput;
import io.stageflow.cluster.raft.GroupTransaction;
import io.stageflow.core.graph.BodyReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class MovedOutputsTest {
    private final GroupTransaction state = new GroupTransaction(new EmptyState());

    @Test
    void parentKeepsTheRetractionOfADeletedOutputAndRetractsTheOthers() {
        StageTransaction transaction = new StageTransaction(
                0,
                state,
                GraphVersion.newBuilder()
                        .addStages(
                                StageVersion.newBuilder().setStageName("stage").setNumber(1))
                        .build());
        for (int sequence = 1; sequence <= 3; sequence++) {
            StageTransaction.KeyState key = transaction.openState("stage", "moved");
            key.emitOutput(new byte[0], BodyReference.EMPTY);
            if (sequence == 3) {
                key.deleteOutput(1);
            }
            key.commitChanges();
        }
        transaction.flushOutputs();

        for (long lastSequence : List.of(2L, 3L)) {
            byte[] entryKey = PartitionLayout.createOutputKey(lastSequence);
            OutputTable.retractOutputs(state, entryKey, Objects.requireNonNull(state.get(entryKey)), "moved"::equals);
        }

        List<StoredOutput> outputs = new ArrayList<>();
        PartitionLayout.scanTable(
                state, PartitionLayout.OUTPUT_TABLE, (_, value) -> outputs.addAll(OutputTable.decodeOutputs(value)));
        assertThat(outputs).extracting(StoredOutput::getMovedSequence).containsExactly(0L, 2L, 3L);
        assertThat(outputs.getFirst().getKey()).isEqualTo("moved");
    }
}
