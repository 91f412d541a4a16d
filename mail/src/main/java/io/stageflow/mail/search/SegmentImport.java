package io.stageflow.mail.search;

import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.IndexFilePart;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of a {@link SegmentExport} to a temporary directory, and verifies them before the store gets them.
 */
final class SegmentImport implements ResultCopier.Import {
    /** One sync of a whole segment would delay the syncs that acknowledgments wait for. */
    private static final int CHUNKS_PER_SYNC = 8;

    private final IndexStore store;
    private final Path path;
    private @Nullable DirectoryReader reader;
    private int chunkCount;
    private boolean isAdded;

    /** Takes over the empty directory {@code path}. */
    SegmentImport(IndexStore store, Path path) {
        this.store = store;
        this.path = path;
    }

    @Override
    public void writeChunk(byte[] chunk) throws IOException {
        if (chunk.length == 0) {
            reader = DirectoryReader.open(new IndexDirectory(path));
            for (LeafReaderContext leaf : reader.leaves()) {
                leaf.reader().checkIntegrity();
            }
            return;
        }
        IndexFilePart part = IndexFilePart.parseFrom(chunk);
        if (part.getAnalyzerVersion() != IndexSchema.ANALYZER_VERSION
                || !part.getFileName().matches("\\w+(\\.\\w+)?")) {
            throw new IOException(
                    "cannot use fileName=" + part.getFileName() + " of analyzerVersion=" + part.getAnalyzerVersion());
        }
        try (FileChannel file = FileChannel.open(
                path.resolve(part.getFileName()), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (var data = part.getData().asReadOnlyByteBuffer(); data.hasRemaining(); ) {
                file.write(data);
            }
            if (++chunkCount % CHUNKS_PER_SYNC == 0) {
                file.force(/* metaData= */ false);
            }
        }
    }

    @Override
    public void addResults(int partitionId, SequenceSet sequences) {
        DirectoryReader verified = Objects.requireNonNull(reader, "the last chunk is missing");
        isAdded = store.addCopy(partitionId, sequences, new ReceivedIndex(verified, path));
    }

    @Override
    public void close() throws IOException {
        if (!isAdded) {
            IOUtils.close(reader, () -> IOUtils.rm(path));
        }
    }
}
