package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.Release;
import io.stageflow.cluster.keyed.proto.StoredOutput;
import io.stageflow.cluster.keyed.proto.StoredOutputs;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.OverlayTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls of the keyed stage within one Raft operation. Each takes effect completely or not at all, and their outputs
 * share store entries.
 */
final class StageTransaction {
    private static final int MAX_OUTPUTS_PER_ENTRY = 64;

    final StageInvoker invoker;
    final KeyValueTransaction partition;

    private final StoredOutputs.Builder outputs = StoredOutputs.newBuilder();
    private final int stageVersion;
    private final long replayCount;
    private long lastOutputSequence;

    StageTransaction(KeyValueTransaction partition, int stageVersion) {
        this.partition = partition;
        this.invoker = new StageInvoker(partition);
        this.stageVersion = stageVersion;
        this.replayCount = PartitionLayout.readNumber(partition, PartitionLayout.REPLAY_COUNT_KEY);
        this.lastOutputSequence = PartitionLayout.readNumber(partition, PartitionLayout.LAST_OUTPUT_KEY);
    }

    /** Runs {@code call} on the state of {@code key}. Returns null, or what it threw, and then nothing has changed. */
    @Nullable
    Throwable applyCall(String key, Consumer<KeyedState> call) {
        KeyState state = new KeyState(new OverlayTransaction(invoker), key);
        Throwable failure = invoker.invokeStage(() -> call.accept(state));
        if (failure == null) {
            state.commitChanges();
        }
        return failure;
    }

    /** Releases a body as soon as the deferred stages have processed the outputs so far. */
    void addRelease(String key, ByteString bodyReference) {
        long releaseId = PartitionLayout.readNumber(partition, PartitionLayout.LAST_RELEASE_KEY) + 1;
        PartitionLayout.writeNumber(partition, PartitionLayout.LAST_RELEASE_KEY, releaseId);
        Release release = Release.newBuilder()
                .setReleaseId(releaseId)
                .setKey(key)
                .setBodyReference(bodyReference)
                .setLastOutputSequence(lastOutputSequence)
                .build();
        partition.put(PartitionLayout.createReleaseKey(releaseId), release.toByteArray());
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

    /** Buffers the changes of one call. */
    private final class KeyState extends PrefixedView implements KeyedState {
        private final OverlayTransaction writes;
        private final List<StoredOutput> newOutputs = new ArrayList<>(1);
        private final List<ByteString> releasedBodies = new ArrayList<>();

        KeyState(OverlayTransaction writes, String key) {
            super(writes, key);
            this.writes = writes;
        }

        void commitChanges() {
            writes.copyWritesTo(partition);
            for (StoredOutput output : newOutputs) {
                if (outputs.getOutputsCount() == MAX_OUTPUTS_PER_ENTRY) {
                    flushOutputs();
                }
                outputs.addOutputs(output);
                lastOutputSequence++;
            }
            releasedBodies.forEach(bodyReference -> addRelease(getKey(), bodyReference));
        }

        @Override
        public int getStageVersion() {
            return stageVersion;
        }

        @Override
        public long getReplayCount() {
            return replayCount;
        }

        @Override
        public void put(byte[] entryKey, byte[] value) {
            writes.put(addPrefix(entryKey), value);
        }

        @Override
        public void delete(byte[] entryKey) {
            writes.delete(addPrefix(entryKey));
        }

        @Override
        public long emitOutput(byte[] value, BodyReference body) {
            newOutputs.add(StoredOutput.newBuilder()
                    .setKey(getKey())
                    .setValue(ByteString.copyFrom(value))
                    .setBodyReference(ByteString.copyFrom(body.encoded()))
                    .build());
            return lastOutputSequence + newOutputs.size();
        }

        @Override
        public void releaseBody(BodyReference body) {
            releasedBodies.add(ByteString.copyFrom(body.encoded()));
        }
    }
}
