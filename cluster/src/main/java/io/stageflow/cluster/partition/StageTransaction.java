package io.stageflow.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.graph.proto.GraphItem;
import io.stageflow.cluster.graph.proto.PendingItem;
import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.Release;
import io.stageflow.cluster.keyed.proto.StageVersion;
import io.stageflow.cluster.keyed.proto.StoredChange;
import io.stageflow.cluster.keyed.proto.StoredOutput;
import io.stageflow.cluster.keyed.proto.StoredOutputs;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.raft.GroupTransaction;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.OverlayTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The calls of keyed stages within one Raft operation. Each takes effect completely or not at all, and their outputs
 * share store entries.
 */
final class StageTransaction {
    static final int MAX_OUTPUTS_PER_ENTRY = 64;

    final int partitionId;
    final GraphVersion version;
    final StageInvoker invoker;
    final GroupTransaction partition;
    final OperationEffects effects = new OperationEffects();

    /** See {@code PartitionOperation.format_version}. */
    int formatVersion;

    /** The items that the operation has added to the outbox so far. */
    int forwardedCount;

    private final StoredOutputs.Builder outputs = StoredOutputs.newBuilder();

    /** By stage name, since the last change of the outbox. */
    private final Map<String, Boolean> fullOutputQueues = new HashMap<>();

    private final long replayCount;
    private long lastOutputSequence;

    StageTransaction(int partitionId, GroupTransaction partition, GraphVersion version) {
        this.partitionId = partitionId;
        this.partition = partition;
        this.invoker = new StageInvoker(partition);
        this.version = version;
        this.replayCount = PartitionLayout.readNumber(partition, PartitionLayout.REPLAY_COUNT_KEY);
        this.lastOutputSequence = PartitionLayout.readNumber(partition, PartitionLayout.LAST_OUTPUT_KEY);
    }

    /** Whether the partition has switched to a graph with the keyed stage {@code stageName}. */
    boolean hasStage(String stageName) {
        return StageVersions.findStage(version, stageName).getNumber() != 0;
    }

    /** Whether the queue of the items that the keyed stage {@code stageName} emits is full. */
    boolean isOutputQueueFull(String stageName) {
        return fullOutputQueues.computeIfAbsent(
                stageName, _ -> OutboxTable.isFull(partition, ItemApplier.createOutputPosition(stageName)));
    }

    void addToOutbox(PendingItem pending, int targetPartitionId) {
        OutboxTable.addItem(partition, pending, targetPartitionId);
        forwardedCount++;
        fullOutputQueues.clear();
    }

    KeyState openState(String stageName, String key) {
        return new KeyState(new OverlayTransaction(invoker), key, StageVersions.findStage(version, stageName));
    }

    /** Releases a body as soon as the deferred stages have processed the outputs so far. */
    void addRelease(String key, ByteString bodyReference) {
        if (bodyReference.isEmpty()) {
            return;
        }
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

    private void deleteStoredOutput(String key, long sequence) {
        if (sequence > lastOutputSequence - outputs.getOutputsCount()) {
            flushOutputs();
        }
        if (sequence >= 1 && sequence <= lastOutputSequence) {
            OutputTable.deleteOutput(partition, key, sequence);
        }
    }

    /** Buffers the changes of one call. */
    final class KeyState extends PrefixedView implements KeyedState {
        final List<PendingItem.Builder> emittedItems = new ArrayList<>();

        @Nullable
        ByteString result;

        private final String stageName;
        private final OverlayTransaction writes;
        private final List<StoredOutput> newOutputs = new ArrayList<>(1);
        private final List<ByteString> releasedBodies = new ArrayList<>();
        private final List<Long> deletedSequences = new ArrayList<>();
        private @Nullable List<StoredChange> changes;

        KeyState(OverlayTransaction writes, String key, StageVersion stage) {
            super(writes, key, PartitionLayout.createStatePrefix(version, stage, key), stage::getNumber);
            this.stageName = stage.getStageName();
            this.writes = writes;
        }

        /** Takes over the writes, outputs and releases. The caller passes on the emitted items and the result. */
        void commitChanges() {
            writes.copyWritesTo(partition);
            deletedSequences.forEach(sequence -> deleteStoredOutput(getKey(), sequence));
            for (StoredOutput output : newOutputs) {
                if (outputs.getOutputsCount() == MAX_OUTPUTS_PER_ENTRY) {
                    flushOutputs();
                }
                outputs.addOutputs(
                        deletedSequences.isEmpty()
                                ? output
                                : output.toBuilder().setFollowsDeletion(true).build());
                lastOutputSequence++;
            }
            releasedBodies.forEach(bodyReference -> addRelease(getKey(), bodyReference));
            if (changes != null) {
                ChangeTable.addChanges(partition, changes);
            }
        }

        @Override
        public boolean isRecordingChanges() {
            return version.getRecordsChanges();
        }

        @Override
        public void recordChange(byte[] change) {
            if (isRecordingChanges()) {
                changes = Objects.requireNonNullElseGet(changes, ArrayList::new);
                changes.add(StoredChange.newBuilder()
                        .setKey(getKey())
                        .setValue(ByteString.copyFrom(Graph.checkItemSize(change)))
                        .build());
            }
        }

        @Override
        public <T> Optional<T> findValue(String name, Codec<T> codec) {
            return super.findValue(applyFormerEncoding(name), codec);
        }

        @Override
        public <T> void putValue(String name, Codec<T> codec, T value) {
            KeyedState.super.putValue(applyFormerEncoding(name), codec, value);
        }

        /** Below format version 2, all replicas must take an unpaired surrogate for {@code ?} (I14). */
        private String applyFormerEncoding(String text) {
            return formatVersion >= FormatVersions.FORMAT_2 ? text : new String(text.getBytes(UTF_8), UTF_8);
        }

        @Override
        public void emitEncodedItem(String key, byte[] item) {
            addEmittedItem(Graph.checkUnicode(applyFormerEncoding(key)), item, BodyReference.EMPTY);
        }

        @Override
        public void emitFeedback(byte[] item, BodyReference body) {
            addEmittedItem(getKey(), Graph.checkItemSize(item), body);
        }

        private void addEmittedItem(String key, byte[] item, BodyReference body) {
            emittedItems.add(PendingItem.newBuilder()
                    .setItem(GraphItem.newBuilder()
                            .setPosition(ItemApplier.createOutputPosition(stageName))
                            .setKey(key)
                            .setValue(ByteString.copyFrom(item)))
                    .setBodyReference(ByteString.copyFrom(body.encoded())));
        }

        @Override
        public void setMark(String mark, boolean isSet) {
            MarkTable.setMark(writes, Graph.checkKey(mark), getKey(), isSet);
        }

        @Override
        public <T> void setResult(Codec<T> codec, T value) {
            if (result == null) {
                result = ByteString.copyFrom(Graph.checkItemSize(codec.encode(value)));
            }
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
                    .setStageName(stageName.equals(version.getStages(0).getStageName()) ? "" : stageName)
                    .setValue(ByteString.copyFrom(value))
                    .setBodyReference(ByteString.copyFrom(body.encoded()))
                    .build());
            return lastOutputSequence + newOutputs.size();
        }

        @Override
        public void deleteOutput(long sequence) {
            deletedSequences.add(sequence);
        }

        @Override
        public void releaseBody(BodyReference body) {
            releasedBodies.add(ByteString.copyFrom(body.encoded()));
        }
    }
}
