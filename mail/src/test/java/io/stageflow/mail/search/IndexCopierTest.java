package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexCondition;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IndexCopierTest {
    private static final int RANGE_LENGTH = 8;
    private static final int RANGE_COUNT = 20;
    private static final int CHILD_ID = 12;
    private static final SequenceSet ALL = SequenceSets.createRange(1, RANGE_COUNT * RANGE_LENGTH + 1);
    private static final byte[] QUERY = IndexQuery.newBuilder()
            .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
            .addConditions(IndexCondition.newBuilder().setBodyText("word1"))
            .addConditions(IndexCondition.newBuilder().setBodyText("word"))
            .addConditions(IndexCondition.newBuilder().setFieldName("subject").setHeaderText("ic2"))
            .build()
            .toByteArray();

    @TempDir
    Path directory;

    static IntStream listSeeds() {
        return IntStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersLikeItsSourceAfterEachPartAndAfterARestart(int seed) throws IOException {
        try (IndexStore source = openStore("source")) {
            fillStore(source, new Random(seed));
            SequenceSet missing = ALL.copy();
            int partCount = 0;
            try (IndexStore target = openStore("target")) {
                for (; !missing.isEmpty(); partCount++) {
                    SequenceSet copied = copyPart(source, target, 0, missing, new SequenceSet(), chunk -> chunk);
                    assertThat(copied.isEmpty()).isFalse();
                    missing = SequenceSets.computeDifference(missing, copied);
                    assertSameAnswers(source, target, 0, missing);
                    if (partCount % 2 == 0) {
                        target.commit();
                    }
                }
                target.commit();
            }
            assertThat(partCount).isGreaterThan(1);
            try (IndexStore target = openStore("target")) {
                assertThat(target.getCoverage()).containsOnlyKeys(0).containsValue(ALL);
                assertSameAnswers(source, target, 0, new SequenceSet());
                assertThat(listHits(target, 1, 0)).allMatch(SequenceSet::isEmpty);
            }
            assertThat(directory.resolve("source/copies")).isEmptyDirectory();
            assertThat(directory.resolve("target/copies")).isEmptyDirectory();
        }
    }

    @Test
    void givesAChildOnlyItsPartOfTheSameIndex() throws IOException {
        try (IndexStore store = openStore("source")) {
            fillStore(store, new Random(1));
            SequenceSet omitted = new SequenceSet();
            IntStream.range(1, 200).filter(sequence -> sequence % 3 != 1).forEach(omitted::add);
            for (SequenceSet missing = ALL; !missing.isEmpty(); ) {
                missing = SequenceSets.computeDifference(
                        missing, copyPart(store, store, CHILD_ID, missing, omitted, chunk -> chunk));
            }
            assertSameAnswers(store, store, CHILD_ID, omitted);
            List<SequenceSet> expected = listHits(store, CHILD_ID, 1);

            store.removePartition(0);

            assertThat(listHits(store, CHILD_ID, 1)).isEqualTo(expected).anyMatch(hits -> !hits.isEmpty());
        }
    }

    @Test
    void coversSequencesWithoutDocumentsButNotThoseThatTheSourceLacks() throws IOException {
        try (IndexStore source = openStore("source");
                IndexStore target = openStore("target")) {
            source.addResults(0, new SequenceSet.Range(3, 9), List.of());

            copyPart(source, target, 0, ALL, new SequenceSet(), chunk -> chunk);
            target.commit();

            assertThat(target.getCoverage().get(0)).isEqualTo(SequenceSets.createRange(3, 9));
        }
    }

    @Test
    void rejectsADamagedCopyAndKeepsItsOwnIndex() throws IOException {
        try (IndexStore source = openStore("source");
                IndexStore target = openStore("target")) {
            fillStore(source, new Random(1));

            assertThatIOException()
                    .isThrownBy(() -> copyPart(source, target, 0, ALL, new SequenceSet(), chunk -> {
                        if (new String(chunk, UTF_8).contains(".pst")) {
                            chunk[chunk.length / 2] ^= 1;
                        }
                        return chunk;
                    }));

            target.commit();
            assertThat(target.getCoverage()).isEmpty();
            assertThat(directory.resolve("target/copies")).isEmptyDirectory();
        }
    }

    @Test
    void exportsNothingWhileTheIndexAwaitsARebuild() throws IOException {
        IndexStage stage = new IndexStage(directory, 8 << 20);
        stage.setExportCondition(() -> false);
        try (DeferredStore store = stage.openStore()) {
            fillStore(store, new Random(1));
            try (ResultCopier.Export export = store.getCopier().startExport(0, ALL)) {
                assertThat(export.getSequences().isEmpty()).isTrue();
            }
        }
    }

    private IndexStore openStore(String name) throws IOException {
        IndexStore store = new IndexStore(directory.resolve(name), 8 << 20);
        store.setCopier(new IndexCopier(store, directory.resolve(name), () -> true, /* minMessageCount= */ 10));
        return store;
    }

    /** Interleaves two partitions in several segments, with shared content, fallbacks, duplicates and expunges. */
    private void fillStore(DeferredStore store, Random random) throws IOException {
        List<Integer> rangeIds =
                new ArrayList<>(IntStream.range(0, 2 * RANGE_COUNT).boxed().toList());
        Collections.shuffle(rangeIds, random);
        for (int rangeId : rangeIds) {
            int partitionId = rangeId % 2;
            long start = 1 + (long) (rangeId / 2) * RANGE_LENGTH;
            DeferredBatch batch = new IndexStage(directory, 0).startBatch(partitionId);
            Body body = null;
            for (long sequence = start; sequence < start + RANGE_LENGTH; sequence++) {
                if (body == null || random.nextBoolean()) {
                    body = Body.wrap("Subject: topic%d\r\n\r\nword%d"
                            .formatted(random.nextInt(4), random.nextInt(4))
                            .getBytes(UTF_8));
                }
                var output = SearchFixture.createOutput(sequence, "user" + sequence % 3, new byte[0]);
                if (random.nextInt(10) == 0) {
                    batch.addFallback(output);
                } else {
                    batch.addOutput(output, body);
                }
            }
            List<DeferredStore.Result> results = batch.finishBatch();
            if (random.nextInt(6) == 0) {
                store.addEarlyResults(partitionId, SequenceSets.createRange(start, start + 3), results);
                store.commit();
            }
            store.addResults(partitionId, new SequenceSet.Range(start, start + RANGE_LENGTH), results);
            if (random.nextInt(6) == 0) {
                long sequence = start + random.nextInt(RANGE_LENGTH);
                store.removeResults(
                        partitionId, List.of(new DeferredStore.Retraction(sequence, "user" + sequence % 3)));
                store.commit();
            }
        }
    }

    private static SequenceSet copyPart(
            IndexStore source,
            IndexStore target,
            int targetPartitionId,
            SequenceSet requested,
            SequenceSet omitted,
            UnaryOperator<byte[]> network)
            throws IOException {
        try (ResultCopier.Export export = source.getCopier().startExport(0, requested);
                ResultCopier.Import received = target.getCopier().startImport()) {
            export.prepareChunks(targetPartitionId, omitted);
            byte[] chunk;
            do {
                chunk = export.readChunk();
                received.writeChunk(network.apply(chunk));
            } while (chunk.length > 0);
            received.addResults(targetPartitionId, export.getSequences());
            return export.getSequences();
        }
    }

    private static void assertSameAnswers(
            IndexStore source, IndexStore target, int targetPartitionId, SequenceSet absent) throws IOException {
        for (int userIndex = 0; userIndex < 3; userIndex++) {
            assertThat(listHits(target, targetPartitionId, userIndex))
                    .isEqualTo(listHits(source, 0, userIndex).stream()
                            .map(hits -> SequenceSets.computeDifference(hits, absent))
                            .toList());
        }
    }

    private static List<SequenceSet> listHits(IndexStore store, int partitionId, int userIndex) throws IOException {
        List<SequenceSet> sets = new ArrayList<>();
        for (var hits : IndexAnswer.parseFrom(
                        store.runQuery(partitionId, "user" + userIndex, QUERY).value())
                .getHitsList()) {
            for (var encoded : List.of(hits.getMatches(), hits.getCandidates())) {
                SequenceSet sequences = new SequenceSet();
                for (long sequence : IndexStoreTest.decodeSequences(encoded)) {
                    sequences.add(sequence);
                }
                sets.add(sequences);
            }
        }
        return sets;
    }
}
