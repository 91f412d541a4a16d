package io.stageflow.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies the results of a {@link ChecksumStore}, one per chunk. Its exports are short, so that a copy takes several.
 */
final class ChecksumCopier implements ResultCopier {
    private static final int MAX_EXPORT_LENGTH = 8;

    private final ChecksumStore store;

    ChecksumCopier(ChecksumStore store) {
        this.store = store;
    }

    @Override
    public Export startExport(int partitionId, SequenceSet requested) {
        SequenceSet sequences = SequenceSets.computeIntersection(
                requested, store.getCoverage().getOrDefault(partitionId, new SequenceSet()));
        if (!sequences.isEmpty()) {
            sequences.removeRange(sequences.getRange(0).start() + MAX_EXPORT_LENGTH, Long.MAX_VALUE);
        }
        ArrayDeque<DeferredStore.Result> results = new ArrayDeque<>(store.listResults(partitionId));
        return new Export() {
            @Override
            public SequenceSet getSequences() {
                return sequences;
            }

            @Override
            public void prepareChunks(int targetPartitionId, SequenceSet omittedSequences) {
                results.removeIf(result ->
                        !sequences.contains(result.sequence()) || omittedSequences.contains(result.sequence()));
            }

            @Override
            public byte[] readChunk() {
                return results.isEmpty() ? new byte[0] : encodeResult(results.remove());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public Import startImport() {
        List<DeferredStore.Result> results = new ArrayList<>();
        return new Import() {
            @Override
            public void writeChunk(byte[] chunk) {
                if (chunk.length > 0) {
                    results.add(decodeResult(ByteBuffer.wrap(chunk)));
                }
            }

            @Override
            public void addResults(int partitionId, SequenceSet sequences) {
                sequences.listRanges().forEach(range -> store.addResults(partitionId, range, results));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public int getMinOutputCount() {
        return 2;
    }

    private static byte[] encodeResult(DeferredStore.Result result) {
        byte[] key = result.key().getBytes(UTF_8);
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES + result.value().length + key.length)
                .putLong(result.sequence())
                .putInt(result.value().length)
                .put(result.value())
                .put(key)
                .array();
    }

    private static DeferredStore.Result decodeResult(ByteBuffer chunk) {
        long sequence = chunk.getLong();
        byte[] value = new byte[chunk.getInt()];
        chunk.get(value);
        return new DeferredStore.Result(sequence, UTF_8.decode(chunk).toString(), value);
    }
}
