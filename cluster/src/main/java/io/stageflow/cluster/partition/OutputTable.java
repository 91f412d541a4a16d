package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.LAST_OUTPUT_KEY;

import io.stageflow.cluster.keyed.proto.StoredOutput;
import io.stageflow.cluster.keyed.proto.StoredOutputs;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Deletes stored outputs. The others keep their sequences. */
final class OutputTable {
    static final StoredOutput DELETED =
            StoredOutput.newBuilder().setIsDeleted(true).build();

    private OutputTable() {}

    /** Returns the entry with only the outputs that {@code filter} accepts, or null if it has none. */
    static byte @Nullable [] retainOutputs(byte[] entryValue, Predicate<StoredOutput> filter) {
        List<StoredOutput> outputs = decodeOutputs(entryValue).stream()
                .map(output -> filter.test(output) ? output : DELETED)
                .toList();
        return outputs.stream().allMatch(StoredOutput::getIsDeleted) ? null : encodeOutputs(outputs);
    }

    /** Deletes the outputs of the moved keys from an entry, and emits one that retracts the results of each. */
    static void retractOutputs(
            KeyValueTransaction state, byte[] entryKey, byte[] entryValue, Predicate<String> hasMoved) {
        List<StoredOutput> outputs = decodeOutputs(entryValue);
        List<StoredOutput> retractions = new ArrayList<>();
        long sequence = getLastSequence(entryKey) - outputs.size();
        for (StoredOutput output : outputs) {
            sequence++;
            if (!output.getIsDeleted() && hasMoved.test(output.getKey())) {
                retractions.add(StoredOutput.newBuilder()
                        .setKey(output.getKey())
                        .setMovedSequence(sequence)
                        .build());
            }
        }
        if (retractions.isEmpty()) {
            return;
        }
        byte[] remainder =
                retainOutputs(entryValue, output -> output.getFollowsDeletion() || !hasMoved.test(output.getKey()));
        if (remainder == null) {
            state.delete(entryKey);
        } else {
            state.put(entryKey, remainder);
        }
        long lastSequence = PartitionLayout.readNumber(state, LAST_OUTPUT_KEY) + retractions.size();
        state.put(PartitionLayout.createOutputKey(lastSequence), encodeOutputs(retractions));
        PartitionLayout.writeNumber(state, LAST_OUTPUT_KEY, lastSequence);
    }

    /** Deletes the output {@code sequence} if it belongs to {@code key}. */
    static void deleteOutput(KeyValueTransaction state, String key, long sequence) {
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>(1);
        state.scan(
                PartitionLayout.createOutputKey(sequence),
                PartitionLayout.createOutputKey(sequence + StageTransaction.MAX_OUTPUTS_PER_ENTRY),
                (entryKey, value) -> {
                    entries.add(Map.entry(entryKey, value));
                    return false;
                });
        for (Map.Entry<byte[], byte[]> entry : entries) {
            List<StoredOutput> outputs = new ArrayList<>(decodeOutputs(entry.getValue()));
            int index = outputs.size() - 1 - (int) (getLastSequence(entry.getKey()) - sequence);
            if (index >= 0 && outputs.get(index).getKey().equals(key)) {
                outputs.set(index, DELETED);
                if (outputs.stream().allMatch(StoredOutput::getIsDeleted)) {
                    state.delete(entry.getKey());
                } else {
                    state.put(entry.getKey(), encodeOutputs(outputs));
                }
            }
        }
    }

    static long getLastSequence(byte[] entryKey) {
        return ByteBuffer.wrap(entryKey).getLong(1);
    }

    static List<StoredOutput> decodeOutputs(byte[] entryValue) {
        return Codec.decodeTrusted(StoredOutputs::parseFrom, entryValue).getOutputsList();
    }

    private static byte[] encodeOutputs(List<StoredOutput> outputs) {
        return StoredOutputs.newBuilder().addAllOutputs(outputs).build().toByteArray();
    }
}
