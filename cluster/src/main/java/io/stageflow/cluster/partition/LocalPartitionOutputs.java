package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.StoredOutput;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyedOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads output sequences from the replicas on this node. */
public final class LocalPartitionOutputs implements PartitionOutputs {
    private final RaftGroups groups;
    private final KeyedStateMachine stateMachine;

    public LocalPartitionOutputs(RaftGroups groups, KeyedStateMachine stateMachine) {
        this.stateMachine = stateMachine;
        this.groups = groups;
    }

    @Override
    public long getLastSequence(int partitionId) {
        KeyValueReader state = groups.getLocalState(partitionId);
        return state == null ? 0 : PartitionLayout.readNumber(state, PartitionLayout.LAST_OUTPUT_KEY);
    }

    @Override
    public long getLossGeneration(int partitionId) {
        KeyValueReader state = groups.getLocalState(partitionId);
        return state == null ? -1 : PartitionLayout.readOutputGeneration(state);
    }

    @Override
    public List<KeyedOutput> readOutputs(int partitionId, long startSequence, long endSequence) {
        List<KeyedOutput> outputs = new ArrayList<>();
        KeyValueReader state = groups.getLocalState(partitionId);
        if (state == null) {
            return outputs;
        }
        String firstStageName =
                stateMachine.versions.readVersion(state).getStages(0).getStageName();
        long firstSequence = Math.max(1, startSequence);
        long count = Math.min(endSequence, PartitionLayout.readNumber(state, PartitionLayout.LAST_OUTPUT_KEY) + 1)
                - firstSequence;
        StoredOutput[] stored = new StoredOutput[(int) Math.max(0, count)];
        Arrays.fill(stored, OutputTable.DELETED);
        byte[] endKey =
                PartitionLayout.createOutputKey(firstSequence + stored.length + StageTransaction.MAX_OUTPUTS_PER_ENTRY);
        state.scan(PartitionLayout.createOutputKey(firstSequence), endKey, (entryKey, value) -> {
            List<StoredOutput> entry = OutputTable.decodeOutputs(value);
            long index = OutputTable.getLastSequence(entryKey) - entry.size() + 1 - firstSequence;
            for (StoredOutput output : entry) {
                if (index >= 0 && index < stored.length) {
                    stored[(int) index] = output;
                }
                index++;
            }
            return index < stored.length;
        });
        for (StoredOutput output : stored) {
            outputs.add(decodeOutput(firstSequence + outputs.size(), output, firstStageName));
        }
        return outputs;
    }

    @Override
    public boolean lacksKey(int partitionId, String key) {
        KeyValueReader state = groups.getLocalState(partitionId);
        return state == null || !stateMachine.readRange(partitionId, state).containsKey(key);
    }

    private static KeyedOutput decodeOutput(long sequence, StoredOutput output, String firstStageName) {
        if (output.getMovedSequence() != 0) {
            byte[] value = ByteBuffer.allocate(Long.BYTES)
                    .putLong(output.getMovedSequence())
                    .array();
            return new KeyedOutput(sequence, output.getKey(), value, BodyReference.EMPTY, MOVED_STAGE_NAME);
        }
        String stageName = output.getStageName().isEmpty() ? firstStageName : output.getStageName();
        return new KeyedOutput(
                sequence,
                output.getKey(),
                output.getValue().toByteArray(),
                new BodyReference(output.getBodyReference().toByteArray()),
                output.getIsDeleted() ? DELETED_STAGE_NAME : stageName);
    }
}
