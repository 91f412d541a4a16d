package io.stageflow.mail.search;

import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.IndexFilePart;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;

/** Merges the selected documents of one partition into a temporary index of one segment, and reads its files. */
final class SegmentExport implements ResultCopier.Export {
    private static final int CHUNK_BYTES = 512 << 10;

    private final ExportSelection selection;
    private final Closeable snapshot;
    private final Path path;
    private final ArrayDeque<String> fileNames = new ArrayDeque<>();
    private long fileOffset;

    /** Takes over {@code snapshot}, which keeps the selected segments open, and the empty directory {@code path}. */
    SegmentExport(ExportSelection selection, Closeable snapshot, Path path) {
        this.selection = selection;
        this.snapshot = snapshot;
        this.path = path;
    }

    @Override
    public SequenceSet getSequences() {
        return selection.sequences();
    }

    @Override
    public void prepareChunks(int targetPartitionId, SequenceSet omittedSequences) throws IOException {
        List<CodecReader> inputs = new ArrayList<>();
        for (CodecReader segment : selection.segments()) {
            FixedBitSet documents = new FixedBitSet(segment.maxDoc());
            ExportSelection.visitMessages(segment, selection.partitionId(), (document, sequence) -> {
                if (selection.sequences().contains(sequence) && !omittedSequences.contains(sequence)) {
                    documents.set(document);
                }
            });
            inputs.add(SharedContent.selectDocuments(segment, documents));
        }
        try (Directory directory = new IndexDirectory(path)) {
            try (IndexWriter writer = new IndexWriter(
                    directory,
                    new IndexWriterConfig()
                            .setCodec(new IndexCodec(IndexSchema.createPartitionTerm(targetPartitionId)))
                            .setMergeScheduler(new SerialMergeScheduler())
                            .setMergePolicy(createMergePolicy()))) {
                writer.addIndexes(inputs.toArray(CodecReader[]::new));
            }
            fileNames.addAll(List.of(directory.listAll()));
        }
    }

    /** A compound file would write the segment twice. */
    private static MergePolicy createMergePolicy() {
        MergePolicy policy = new TieredMergePolicy();
        policy.setNoCFSRatio(0);
        return policy;
    }

    @Override
    public byte[] readChunk() throws IOException {
        String name = fileNames.peek();
        if (name == null) {
            return new byte[0];
        }
        try (InputStream file = Files.newInputStream(path.resolve(name))) {
            file.skipNBytes(fileOffset);
            byte[] data = new byte[CHUNK_BYTES];
            int length = file.readNBytes(data, 0, CHUNK_BYTES);
            fileOffset += length;
            if (length < CHUNK_BYTES) {
                fileNames.remove();
                fileOffset = 0;
            }
            return IndexFilePart.newBuilder()
                    .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                    .setFileName(name)
                    .setData(UnsafeByteOperations.unsafeWrap(data, 0, length))
                    .build()
                    .toByteArray();
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(snapshot, () -> IOUtils.rm(path));
    }
}
