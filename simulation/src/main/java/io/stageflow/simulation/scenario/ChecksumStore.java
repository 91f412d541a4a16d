package io.stageflow.simulation.scenario;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The deferred stage's store on one machine. The next process sees what the last {@link #commit} saw. */
final class ChecksumStore implements DeferredStore {
    private record Partition(SequenceSet coverage, Map<Long, DeferredStore.Result> results, long retractionCursor) {}

    private Map<Integer, Partition> partitions = new TreeMap<>();
    private Map<Integer, Partition> committedPartitions = new TreeMap<>();

    /** Decodes the value of an answer into checksums by output sequence. */
    static Map<Long, Integer> decodeChecksums(byte[] value) {
        Map<Long, Integer> checksums = new TreeMap<>();
        for (ByteBuffer buffer = ByteBuffer.wrap(value); buffer.hasRemaining(); ) {
            checksums.put(buffer.getLong(), buffer.getInt());
        }
        return checksums;
    }

    Stream<DeferredStore.Result> streamMovedResults(ClusterMap map) {
        return partitions.entrySet().stream()
                .flatMap(entry -> entry.getValue().results().values().stream()
                        .filter(result -> map.findPartitionId(result.key()) != entry.getKey()));
    }

    List<DeferredStore.Result> listResults(int partitionId) {
        return List.copyOf(partitions
                .getOrDefault(partitionId, createPartition())
                .results()
                .values());
    }

    @Override
    public ResultCopier getCopier() {
        return new ChecksumCopier(this);
    }

    void discardUncommittedResults() {
        partitions = copyPartitions(committedPartitions);
    }

    @Override
    public Map<Integer, SequenceSet> getCoverage() {
        Map<Integer, SequenceSet> coverage = new TreeMap<>();
        partitions.forEach((partitionId, partition) ->
                coverage.put(partitionId, partition.coverage().copy()));
        return coverage;
    }

    @Override
    public void addResults(int partitionId, SequenceSet.Range sequences, List<DeferredStore.Result> results) {
        Partition partition = partitions.computeIfAbsent(partitionId, _ -> createPartition());
        results.stream()
                .filter(result -> !partition.coverage().contains(result.sequence()))
                .forEach(result -> partition.results().put(result.sequence(), result));
        partition.coverage().addRange(sequences.start(), sequences.end());
    }

    @Override
    public void removeResults(int partitionId, List<DeferredStore.Retraction> retractions) {
        retractions.stream()
                .map(DeferredStore.Retraction::sequence)
                .forEach(partitions.getOrDefault(partitionId, createPartition()).results()::remove);
    }

    @Override
    public long getRetractionCursor(int partitionId) {
        return partitions.getOrDefault(partitionId, createPartition()).retractionCursor();
    }

    @Override
    public void setRetractionCursor(int partitionId, long sequence) {
        Partition partition = partitions.getOrDefault(partitionId, createPartition());
        partitions.put(partitionId, new Partition(partition.coverage(), partition.results(), sequence));
    }

    @Override
    public void removePartition(int partitionId) {
        partitions.remove(partitionId);
    }

    @Override
    public boolean isCommitNeeded() {
        return false;
    }

    @Override
    public void commit() {
        committedPartitions = copyPartitions(partitions);
    }

    @Override
    public DeferredStore.Answer runQuery(int partitionId, String key, byte[] query) {
        Partition partition = partitions.getOrDefault(partitionId, createPartition());
        List<DeferredStore.Result> matches = partition.results().values().stream()
                .filter(result -> result.key().equals(key) && result.value().length > 0)
                .toList();
        ByteBuffer value = ByteBuffer.allocate(matches.size() * (Long.BYTES + Integer.BYTES));
        matches.forEach(result -> value.putLong(result.sequence()).put(result.value()));
        return new DeferredStore.Answer(partition.coverage().copy(), value.array());
    }

    @Override
    public void close() {}

    private static Partition createPartition() {
        return new Partition(new SequenceSet(), new TreeMap<>(), Long.MAX_VALUE);
    }

    private static Map<Integer, Partition> copyPartitions(Map<Integer, Partition> source) {
        Map<Integer, Partition> copy = new TreeMap<>(source);
        copy.replaceAll((_, partition) -> new Partition(
                partition.coverage().copy(), new TreeMap<>(partition.results()), partition.retractionCursor()));
        return copy;
    }
}
