package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.ChecksummedFile;
import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.proto.CoverageFile;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The store of a stage that keeps no results: it records only which outputs have been processed. */
final class CoverageFileStore implements DeferredStore {
    private static final String DIRECTORY = "deferred";
    private static final int FORMAT_VERSION = 1;

    private final ChecksummedFile file;
    private final Map<Integer, SequenceSet> coverage = new TreeMap<>();

    /** Reads the file. A damaged file or another version counts as empty, so its outputs are processed again. */
    CoverageFileStore(Disk disk, String stageName) throws IOException {
        this.file = new ChecksummedFile(disk, DIRECTORY, stageName + ".coverage");
        ByteBuffer payload = file.readPayload();
        if (payload != null) {
            CoverageFile content = CoverageFile.parseFrom(payload);
            if (content.getFormatVersion() == FORMAT_VERSION) {
                content.getPartitionsList()
                        .forEach(partition -> coverage.put(
                                partition.getPartitionId(), SequenceSet.fromDeltas(partition.getCoverageList())));
            }
        }
    }

    @Override
    public synchronized Map<Integer, SequenceSet> getCoverage() {
        return SequenceSet.copySets(coverage);
    }

    @Override
    public synchronized void addResults(
            int partitionId, SequenceSet.Range sequences, List<DeferredStore.Result> results) {
        coverage.computeIfAbsent(partitionId, _ -> new SequenceSet()).addRange(sequences.start(), sequences.end());
    }

    @Override
    public void removeResults(int partitionId, List<DeferredStore.Retraction> retractions) {}

    @Override
    public long getRetractionCursor(int partitionId) {
        return Long.MAX_VALUE;
    }

    @Override
    public void setRetractionCursor(int partitionId, long sequence) {}

    @Override
    public synchronized void removePartition(int partitionId) {
        coverage.remove(partitionId);
    }

    @Override
    public boolean isCommitNeeded() {
        return false;
    }

    @Override
    public void commit() throws IOException {
        CoverageFile.Builder content = CoverageFile.newBuilder().setFormatVersion(FORMAT_VERSION);
        getCoverage()
                .forEach((partitionId, sequences) -> content.addPartitionsBuilder()
                        .setPartitionId(partitionId)
                        .addAllCoverage(sequences.toDeltas()));
        file.writePayload(content.build().toByteArray());
    }

    @Override
    public DeferredStore.Answer runQuery(int partitionId, String key, byte[] query) {
        return new DeferredStore.Answer(getCoverage().getOrDefault(partitionId, new SequenceSet()), new byte[0]);
    }

    @Override
    public void close() {}
}
