package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.proto.IndexDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;

/**
 * Measures the alternatives of {@code journal/index-trade-offs.md} alternately. Arguments: corpus and output directory.
 */
final class IndexAlternatives {
    private static final int MESSAGE_COUNT = 48_000;
    private static final long BUFFER_BYTES = 25 << 20;

    private interface Variant {
        void run() throws IOException;
    }

    private IndexAlternatives() {}

    static void main(String[] arguments) throws IOException {
        IndexBenchmark benchmark = new IndexBenchmark(Path.of(arguments[0]), 40_000_000);
        List<KeyedOutput> outputs = java.util.stream.LongStream.rangeClosed(1, MESSAGE_COUNT)
                .mapToObj(benchmark::createOutput)
                .toList();
        for (int round = 0; round < 4; round++) {
            Path root = Path.of(arguments[1], "round" + round);
            List<DeferredStore.Result> results = new ArrayList<>();
            measureVariant("parse only", () -> {
                for (KeyedOutput output : outputs) {
                    MimeExtractor.extractMessage(Body.wrap(output.body().encoded()), new MimeHandler() {});
                }
            });
            measureVariant("parse and analyze", () -> {
                for (KeyedOutput output : outputs) {
                    results.add(new DeferredStore.Result(
                            output.sequence(),
                            output.key(),
                            new IndexStage(root, 0)
                                    .processOutput(
                                            output, Body.wrap(output.body().encoded()))));
                }
            });
            measureVariant("invert, one index", () -> storeResults(root.resolve("node"), 1, results));
            measureVariant("copy its segments", () -> copySegments(root.resolve("node"), 1, root.resolve("copy")));
            measureVariant("merge them once", () -> mergeSegments(root.resolve("copy")));
            for (int indexCount : List.of(4, 8)) {
                Path split = root.resolve("split" + indexCount);
                measureVariant("invert, " + indexCount + " indexes", () -> storeResults(split, indexCount, results));
                measureVariant("merge " + indexCount + " indexes once", () -> {
                    for (int index = 0; index < indexCount; index++) {
                        mergeSegments(split.resolve("index" + index));
                    }
                });
            }
            List<DeferredStore.Result> termLists = new ArrayList<>();
            for (DeferredStore.Result result : results) {
                termLists.add(new DeferredStore.Result(
                        result.sequence(),
                        result.key(),
                        IndexDocument.newBuilder()
                                .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                                .setSummary(ByteString.copyFrom(result.value()))
                                .build()
                                .toByteArray()));
            }
            measureVariant("store term lists", () -> storeResults(root.resolve("lists"), 1, termLists));
            measureVariant("merge term lists once", () -> mergeSegments(root.resolve("lists", "index0")));
            measureVariant("parse and index positions", () -> indexPositions(root.resolve("positions"), outputs));
            org.apache.lucene.util.IOUtils.rm(root);
        }
    }

    private static void measureVariant(String name, Variant variant) throws IOException {
        System.gc();
        long startNanos = IndexBenchmark.getProcessCpuNanos();
        long startBytes = IndexBenchmark.readWrittenBytes();
        variant.run();
        System.out.printf(
                "%s: %.1f us %d B%n",
                name,
                (IndexBenchmark.getProcessCpuNanos() - startNanos) / 1e3 / MESSAGE_COUNT,
                (IndexBenchmark.readWrittenBytes() - startBytes) / MESSAGE_COUNT);
    }

    private static void storeResults(Path directory, int indexCount, List<DeferredStore.Result> results)
            throws IOException {
        List<DeferredStore> stores = new ArrayList<>();
        for (int index = 0; index < indexCount; index++) {
            stores.add(new IndexStore(directory.resolve("index" + index), BUFFER_BYTES / indexCount));
        }
        for (int start = 0; start < results.size(); start += 64) {
            DeferredStore store = stores.get(start / 64 % indexCount);
            store.addResults(0, new SequenceSet.Range(start + 1L, start + 65L), results.subList(start, start + 64));
            if (store.isCommitNeeded()) {
                store.commit();
            }
        }
        for (DeferredStore store : stores) {
            store.commit();
            store.close();
        }
    }

    private static void copySegments(Path directory, int indexCount, Path target) throws IOException {
        try (IndexWriter writer = openWriter(target)) {
            for (int index = 0; index < indexCount; index++) {
                writer.addIndexes(FSDirectory.open(directory.resolve("index" + index)));
            }
        }
    }

    private static void mergeSegments(Path directory) throws IOException {
        try (IndexWriter writer = openWriter(directory)) {
            writer.forceMerge(1);
        }
    }

    private static IndexWriter openWriter(Path directory) throws IOException {
        var policy = new org.apache.lucene.index.TieredMergePolicy().setSegmentsPerTier(32);
        policy.setNoCFSRatio(0);
        return new IndexWriter(
                FSDirectory.open(directory),
                new IndexWriterConfig(null)
                        .setRAMBufferSizeMB(25)
                        .setUseCompoundFile(false)
                        .setMergePolicy(policy));
    }

    private static void indexPositions(Path directory, List<KeyedOutput> outputs) throws IOException {
        ArrayDeque<BytesRef> words = new ArrayDeque<>();
        MessageTokenizer tokenizer = new MessageTokenizer() {
            @Override
            void onMessageField(String name, String value) {}

            @Override
            void onWord(byte[] word, int offset, int length) {
                words.add(new BytesRef(Arrays.copyOfRange(word, offset, offset + length)));
            }
        };
        TokenStream stream = new TokenStream() {
            private final BytesTermAttribute term = addAttribute(BytesTermAttribute.class);

            @Override
            public boolean incrementToken() {
                clearAttributes();
                term.setBytesRef(words.peek());
                return words.poll() != null;
            }
        };
        FieldType type = new FieldType();
        type.setIndexOptions(IndexOptions.DOCS_AND_FREQS_AND_POSITIONS);
        type.setOmitNorms(true);
        try (IndexWriter writer = openWriter(directory)) {
            for (KeyedOutput output : outputs) {
                tokenizer.tokenizeMessage(new byte[0], Body.wrap(output.body().encoded()));
                writer.addDocument(List.of(new Field("terms", stream, type)));
            }
        }
    }
}
