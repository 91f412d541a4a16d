package io.stageflow.mail.search;

import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.util.IOUtils;

/** Copies the documents of a partition between the indexes of two nodes. See {@code journal/index-copies.md}. */
final class IndexCopier implements ResultCopier {
    static final String DIRECTORY_NAME = "copies";

    /** About 80 MB. */
    static final int MIN_MESSAGE_COUNT = 1 << 16;

    private final IndexStore store;
    private final Path path;
    private final BooleanSupplier canExport;
    private final int minMessageCount;

    /** By segment and partition. Without it, each export would read the sequences of the whole partition. */
    private final Map<IndexReader.CacheKey, Map<Integer, SequenceSet.Range>> spans =
            Collections.synchronizedMap(new WeakHashMap<>());

    IndexCopier(IndexStore store, Path indexDirectory, BooleanSupplier canExport, int minMessageCount) {
        this.store = store;
        this.path = indexDirectory.resolve(DIRECTORY_NAME);
        this.canExport = canExport;
        this.minMessageCount = minMessageCount;
    }

    @Override
    public Export startExport(int partitionId, SequenceSet sequences) throws IOException {
        IndexStore.Snapshot snapshot = store.acquireSnapshot(partitionId);
        try {
            List<ExportSelection.Candidate> candidates = new ArrayList<>();
            for (CodecReader segment : snapshot.listSegments()) {
                candidates.add(new ExportSelection.Candidate(segment, findSpan(segment, partitionId)));
            }
            SequenceSet requested = canExport.getAsBoolean()
                    ? SequenceSets.computeIntersection(sequences, snapshot.coverage())
                    : new SequenceSet();
            return new SegmentExport(
                    ExportSelection.selectSegments(partitionId, candidates, requested, minMessageCount),
                    snapshot,
                    createDirectory());
        } catch (IOException | RuntimeException failure) {
            IOUtils.closeWhileHandlingException(snapshot);
            throw failure;
        }
    }

    @Override
    public Import startImport() throws IOException {
        return new SegmentImport(store, createDirectory());
    }

    private Path createDirectory() throws IOException {
        return Files.createTempDirectory(Files.createDirectories(path), "");
    }

    private SequenceSet.Range findSpan(CodecReader segment, int partitionId) throws IOException {
        IndexReader.CacheHelper cache = segment.getCoreCacheHelper();
        Map<Integer, SequenceSet.Range> known = cache == null
                ? new ConcurrentHashMap<>()
                : spans.computeIfAbsent(cache.getKey(), _ -> new ConcurrentHashMap<>());
        SequenceSet.Range span = known.get(partitionId);
        if (span == null) {
            span = ExportSelection.findSpan(segment, partitionId);
            known.put(partitionId, span);
        }
        return span;
    }
}
