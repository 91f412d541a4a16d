package io.stageflow.cluster.keyed;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.Release;
import io.stageflow.cluster.keyed.proto.StoredOutput;
import io.stageflow.cluster.keyed.proto.StoredOutputs;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.KeyedState;

/** The calls of the keyed stage within one Raft operation. Their outputs share store entries. */
final class StageTransaction {
    private static final int MAX_OUTPUTS_PER_ENTRY = 64;

    private final KeyValueTransaction partition;
    private final StoredOutputs.Builder outputs = StoredOutputs.newBuilder();
    private final long replayCount;
    private long lastOutputSequence;

    StageTransaction(KeyValueTransaction partition) {
        this.partition = partition;
        this.replayCount = PartitionLayout.readNumber(partition, PartitionLayout.REPLAY_COUNT_KEY);
        this.lastOutputSequence = PartitionLayout.readNumber(partition, PartitionLayout.LAST_OUTPUT_KEY);
    }

    KeyedState openKey(String key) {
        return new KeyState(key);
    }

    /** Writes the outputs that were emitted so far; the operation must end with this call. */
    void flushOutputs() {
        if (outputs.getOutputsCount() > 0) {
            partition.put(
                    PartitionLayout.createOutputKey(lastOutputSequence),
                    outputs.build().toByteArray());
            PartitionLayout.writeNumber(partition, PartitionLayout.LAST_OUTPUT_KEY, lastOutputSequence);
            outputs.clear();
        }
    }

    private final class KeyState extends PrefixedView implements KeyedState {
        KeyState(String key) {
            super(partition, key);
        }

        @Override
        public long getReplayCount() {
            return replayCount;
        }

        @Override
        public void put(byte[] entryKey, byte[] value) {
            partition.put(addPrefix(entryKey), value);
        }

        @Override
        public void delete(byte[] entryKey) {
            partition.delete(addPrefix(entryKey));
        }

        @Override
        public long emitOutput(byte[] value, BodyReference body) {
            if (outputs.getOutputsCount() == MAX_OUTPUTS_PER_ENTRY) {
                flushOutputs();
            }
            outputs.addOutputs(StoredOutput.newBuilder()
                    .setKey(getKey())
                    .setValue(ByteString.copyFrom(value))
                    .setBodyReference(ByteString.copyFrom(body.encoded())));
            return ++lastOutputSequence;
        }

        @Override
        public void releaseBody(BodyReference body) {
            long releaseId = PartitionLayout.readNumber(partition, PartitionLayout.LAST_RELEASE_KEY) + 1;
            PartitionLayout.writeNumber(partition, PartitionLayout.LAST_RELEASE_KEY, releaseId);
            Release release = Release.newBuilder()
                    .setReleaseId(releaseId)
                    .setKey(getKey())
                    .setBodyReference(ByteString.copyFrom(body.encoded()))
                    .build();
            partition.put(PartitionLayout.createReleaseKey(releaseId), release.toByteArray());
        }
    }
}
