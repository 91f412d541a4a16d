package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.StoredOutput;
import io.stageflow.cluster.keyed.proto.StoredOutputs;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyedOutput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads output sequences from the replicas on this node. */
public final class LocalPartitionOutputs implements PartitionOutputs {
    private final RaftGroups groups;
    private final StageVersions versions;

    public LocalPartitionOutputs(RaftGroups groups, KeyedStateMachine stateMachine) {
        this.versions = stateMachine.versions;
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
        String firstStageName = versions.readVersion(state).getStages(0).getStageName();
        state.scan(
                PartitionLayout.createOutputKey(startSequence), PartitionLayout.LAST_OUTPUT_KEY, (entryKey, value) -> {
                    List<StoredOutput> stored =
                            Codec.decodeTrusted(StoredOutputs::parseFrom, value).getOutputsList();
                    long sequence = ByteBuffer.wrap(entryKey).getLong(1) - stored.size() + 1;
                    for (StoredOutput output : stored) {
                        if (sequence >= startSequence && sequence < endSequence) {
                            outputs.add(new KeyedOutput(
                                    sequence,
                                    output.getKey(),
                                    output.getValue().toByteArray(),
                                    new BodyReference(output.getBodyReference().toByteArray()),
                                    output.getStageName().isEmpty() ? firstStageName : output.getStageName()));
                        }
                        sequence++;
                    }
                    return sequence < endSequence;
                });
        return outputs;
    }
}
