package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexCondition;
import io.stageflow.mail.proto.IndexHits;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.IOUtils;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexStoreTest {
    private static final byte[] QUERY = IndexQuery.newBuilder()
            .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
            .addConditions(IndexCondition.newBuilder().setBodyText("invoice"))
            .build()
            .toByteArray();

    @TempDir
    Path directory;

    @Test
    void losesDocumentsAndCoverageTogether() throws IOException {
        try (DeferredStore store = openStore()) {
            addMessage(store, 0, 1);
            addMessage(store, 0, 1);
            store.commit();
            addMessage(store, 0, 2);
        }
        try (DeferredStore store = openStore()) {
            assertThat(store.getCoverage()).isEqualTo(Map.of(0, SequenceSets.createRange(1, 2)));
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(1L);
        }
    }

    @Test
    void leavesOutWhatAnotherMemberHasAnswered() throws IOException {
        try (DeferredStore store = openStore()) {
            for (long sequence = 1; sequence <= 6; sequence++) {
                addMessage(store, 0, sequence);
                if (sequence == 3) {
                    store.commit();
                }
            }
            DeferredStore.Answer answer = store.runQuery(0, "user0", QUERY, SequenceSets.createRange(2, 6));

            assertThat(answer.coverage().listRanges())
                    .containsExactly(new SequenceSet.Range(1, 2), new SequenceSet.Range(6, 7));
            assertThat(decodeSequences(
                            IndexAnswer.parseFrom(answer.value()).getHits(0).getMatches()))
                    .containsExactly(1, 6);
        }
    }

    @Test
    void continuesInANewVolumeAndLosesOnlyADamagedOne() throws IOException {
        try (DeferredStore store = openSmallVolumes()) {
            for (long sequence = 1; sequence <= 7; sequence++) {
                addMessage(store, 0, sequence);
                store.commit();
            }
            store.removeResults(0, List.of(new DeferredStore.Retraction(5, "user0")));
            store.commit();
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(1, 2, 3, 4, 6, 7);
        }
        Files.write(directory.resolve("_0.pst"), new byte[100]);
        IOUtils.rm(directory.resolve("volume-1"));
        try (DeferredStore store = openSmallVolumes()) {
            assertThat(store.getCoverage()).isEqualTo(Map.of(0, SequenceSets.createRange(5, 8)));
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(6, 7);
            store.removePartition(0);
            addMessage(store, 0, 5);
            store.commit();
        }
        try (DeferredStore store = openSmallVolumes()) {
            assertThat(store.getCoverage()).isEqualTo(Map.of(0, SequenceSets.createRange(5, 6)));
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(5);
        }
    }

    @Test
    void coversNoEarlyResultOfAnotherVolume() throws IOException {
        try (DeferredStore store = openSmallVolumes()) {
            addMessage(store, 0, 1);
            store.addEarlyResults(0, SequenceSets.createRange(2, 3), indexMessage(0, 2));
            store.commit();
            store.addResults(0, new SequenceSet.Range(2, 3), List.of());
            Assertions.assertThatIOException().isThrownBy(store::commit);
        }
        try (DeferredStore store = openSmallVolumes()) {
            assertThat(store.getCoverage()).isEqualTo(Map.of(0, SequenceSets.createRange(1, 2)));
            store.addEarlyResults(0, SequenceSets.createRange(3, 4), indexMessage(0, 3));
            store.commit();
        }
    }

    @Test
    void removesAnEarlyResultThatIsRetracted() throws IOException {
        try (DeferredStore store = openStore()) {
            store.addEarlyResults(0, SequenceSets.createRange(2, 3), indexMessage(0, 2));
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(2);
            store.removeResults(0, List.of(new DeferredStore.Retraction(2, "user0")));
            store.commit();
            assertThat(decodeSequences(findHits(store, 0).getMatches())).isEmpty();
        }
    }

    @Test
    void discardsACorruptIndex() throws IOException {
        try (DeferredStore store = openStore()) {
            addMessage(store, 0, 1);
            store.commit();
        }
        Files.write(directory.resolve("segments_1"), new byte[100]);
        try (DeferredStore store = openStore()) {
            assertThat(store.getCoverage()).isEmpty();
            addMessage(store, 0, 1);
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(1L);
        }
    }

    @Test
    void discardsAnIndexWithAFlippedBit() throws IOException {
        try (DeferredStore store = openStore()) {
            addMessage(store, 0, 1);
            store.commit();
        }
        corruptIndexedTerm();
        try (DeferredStore store = openStore()) {
            assertThat(store.getCoverage()).isEmpty();
        }
    }

    @Test
    void discardsAnIndexWithDamageInAnyFile() throws IOException {
        try (DeferredStore store = openStore()) {
            addMessage(store, 0, 1);
            addMessage(store, 0, 2);
            store.commit();
        }
        Map<Path, byte[]> contents = new TreeMap<>();
        try (var files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                contents.put(file, Files.readAllBytes(file));
            }
        }
        for (Map.Entry<Path, byte[]> damaged : contents.entrySet()) {
            byte[] content = damaged.getValue();
            for (int offset = 0; offset < content.length; offset += 29) {
                content[offset] = (byte) ~content[offset];
                for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
                    Files.write(file.getKey(), file.getValue());
                }
                content[offset] = (byte) ~content[offset];
                try (DeferredStore store = openStore()) {
                    assertThat(store.getCoverage())
                            .as("file=%s offset=%d", damaged.getKey(), offset)
                            .isEmpty();
                }
            }
        }
    }

    @Test
    void failsAfterAMergeFindsDamage() throws IOException {
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            addMessage(store, 0, 1);
            addMessage(store, 0, 2);
            store.commit();
            corruptIndexedTerm();
            store.removeResults(0, List.of(new DeferredStore.Retraction(1, "user0")));
            try {
                store.commit();
            } catch (IOException failure) {
                // The commit starts the merge, which may find the damage before the commit returns.
                assertThat(failure).hasRootCauseInstanceOf(CorruptIndexException.class);
            }
            store.awaitMerges();
            assertThat(store.isCommitNeeded()).isTrue();
            assertThatIOException().isThrownBy(() -> findHits(store, 0));
            assertThatIOException().isThrownBy(store::commit);
        }
        try (DeferredStore store = openStore()) {
            assertThat(store.getCoverage()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"_0.pst", "_0_*.dvd"})
    void failsAQueryThatReadsDamageAndThenDiscardsTheIndex(String glob) throws IOException {
        for (boolean truncates : new boolean[] {false, true}) {
            try (DeferredStore store = openStore()) {
                assertThat(store.getCoverage()).isEmpty();
                addMessage(store, 0, 1);
                addMessage(store, 0, 2);
                store.commit();
                try (var files = Files.newDirectoryStream(directory, glob)) {
                    Path file = files.iterator().next();
                    byte[] content = Files.readAllBytes(file);
                    content[content.length / 2] ^= 1;
                    Files.write(file, truncates ? new byte[1] : content);
                }
                assertThatIOException().isThrownBy(() -> findHits(store, 0));
                assertThat(store.isCommitNeeded()).isTrue();
                assertThatIOException().isThrownBy(store::commit);
            }
            // A start does not read a large segment.
            try (var files = Files.newDirectoryStream(directory, glob)) {
                assertThat(files.iterator()).isExhausted();
            }
        }
    }

    @Test
    void storesTheWordsOfAMessageOnceUntilItsLastRecipientExpungesIt() throws IOException {
        String words = IntStream.range(0, 5000).mapToObj(index -> " " + index).collect(Collectors.joining());
        Body body = Body.wrap(("\r\ninvoice" + words).getBytes(UTF_8));
        DeferredBatch batch = new IndexStage(directory, 0).startBatch(0);
        List<DeferredStore.Retraction> retractions = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            batch.addOutput(SearchFixture.createOutput(index + 1L, "user" + index, new byte[0]), body);
            retractions.add(new DeferredStore.Retraction(index + 1L, "user" + index));
        }
        List<DeferredStore.Result> results = batch.finishBatch();
        assertThat(results.getFirst().value().length).isLessThan(4 * words.length());
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            // The last recipient is a duplicate.
            store.addResults(0, new SequenceSet.Range(500, 501), List.of());
            store.addResults(0, new SequenceSet.Range(1, 501), results);
            addMessage(store, 0, 501);
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(1, 501);
            store.commit();

            assertThat(removeAndReadPostings(store, retractions.subList(1, 500)))
                    .contains("4999");
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(1, 501);
            assertThat(removeAndReadPostings(store, retractions.subList(0, 1))).doesNotContain("4999");
            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(501);
        }
    }

    private String removeAndReadPostings(IndexStore store, List<DeferredStore.Retraction> retractions)
            throws IOException {
        store.removeResults(0, retractions);
        store.commit();
        store.awaitMerges();
        store.commit();
        try (var files = Files.newDirectoryStream(directory, "*.pst")) {
            return Files.readString(files.iterator().next(), StandardCharsets.ISO_8859_1);
        }
    }

    @Test
    void returnsNoCachedHitsOfARemovedPartition() throws IOException {
        try (DeferredStore store = openStore()) {
            // Partition 1 keeps the shared segment from being dropped or merged.
            int messageCount = SegmentAnswerCache.MIN_MESSAGE_COUNT;
            for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
                int partitionId = Math.min(batchIndex, 1);
                SequenceSet.Range range = new SequenceSet.Range(
                        (long) batchIndex * messageCount + 1, (batchIndex + 1L) * messageCount + 1);
                KeyedOutput output = SearchFixture.createOutput(1, "user" + partitionId, "\r\ninvoice".getBytes(UTF_8));
                DeferredBatch batch = new IndexStage(directory, 0).startBatch(partitionId);
                for (long sequence = range.start(); sequence < range.end(); sequence++) {
                    batch.addOutput(
                            new KeyedOutput(sequence, output.key(), output.value(), output.body()),
                            Body.wrap(output.body().encoded()));
                }
                store.addResults(partitionId, range, batch.finishBatch());
            }
            store.commit();
            assertThat(decodeSequences(findHits(store, 0).getMatches())).hasSize(SegmentAnswerCache.MIN_MESSAGE_COUNT);

            store.removePartition(0);
            addMessage(store, 0, 1);

            assertThat(decodeSequences(findHits(store, 0).getMatches())).containsExactly(1);
        }
    }

    @Test
    void removesOnePartitionAndSingleResults() throws IOException {
        try (DeferredStore store = openStore()) {
            addMessage(store, 0, 1);
            addMessage(store, 1, 1);
            addMessage(store, 1, 2);
            store.commit();
            addMessage(store, 0, 2);
            store.removePartition(0);
            store.removeResults(1, List.of(new DeferredStore.Retraction(1, "user1")));
            store.commit();
        }
        try (DeferredStore store = openStore()) {
            assertThat(store.getCoverage()).containsOnlyKeys(1);
            assertThat(decodeSequences(findHits(store, 0).getMatches())).isEmpty();
            assertThat(decodeSequences(findHits(store, 1).getMatches())).containsExactly(2L);
        }
    }

    @Test
    void keepsTheResultOfAChildWhenItsParentRetractsTheSameOutput() throws IOException {
        KeyedOutput output = SearchFixture.createOutput(1, "user12", "\r\ninvoice".getBytes(UTF_8));
        try (DeferredStore store = openStore()) {
            for (int partitionId : List.of(0, 12)) {
                DeferredBatch batch = new IndexStage(directory, 0).startBatch(partitionId);
                batch.addOutput(output, Body.wrap(output.body().encoded()));
                store.addResults(partitionId, new SequenceSet.Range(1, 2), batch.finishBatch());
            }

            store.removeResults(0, List.of(new DeferredStore.Retraction(1, "user12")));
            store.commit();

            assertThat(decodeSequences(findHits(store, 12).getMatches())).containsExactly(1L);
            assertThat(decodeSequences(IndexAnswer.parseFrom(
                                    store.runQuery(0, "user12", QUERY).value())
                            .getHits(0)
                            .getMatches()))
                    .isEmpty();
        }
    }

    @Test
    void namesAFallbackAsACandidate() throws IOException {
        try (DeferredStore store = openStore()) {
            DeferredBatch batch = new IndexStage(directory, 0).startBatch(0);
            batch.addFallback(SearchFixture.createOutput(1, "user0", new byte[0]));
            batch.addFallback(SearchFixture.createOutput(2, "user7", new byte[0]));
            store.addResults(0, new SequenceSet.Range(1, 3), batch.finishBatch());
            assertThat(decodeSequences(findHits(store, 0).getCandidates())).containsExactly(1L);
            store.commit();
            assertThat(decodeSequences(findHits(store, 0).getCandidates())).containsExactly(1L);
        }
    }

    @Test
    void sharesOneAnalysisBetweenRecipientsButNotAfterAFallback() throws IOException {
        Body body = Body.wrap("Subject: due\r\n\r\ninvoice".getBytes(UTF_8));
        DeferredBatch batch = new IndexStage(directory, 0).startBatch(0);
        batch.addOutput(SearchFixture.createOutput(1, "user7", new byte[0]), body);
        batch.addOutput(SearchFixture.createOutput(2, "user0", new byte[0]), body);
        batch.addFallback(SearchFixture.createOutput(3, "user0", new byte[0]));
        batch.addOutput(SearchFixture.createOutput(4, "user0", new byte[0]), body);
        try (DeferredStore store = openStore()) {
            store.addResults(0, new SequenceSet.Range(1, 5), batch.finishBatch());
            byte[] query = IndexQuery.parseFrom(QUERY).toBuilder()
                    .addConditions(
                            IndexCondition.newBuilder().setFieldName("subject").setHeaderText("due"))
                    .build()
                    .toByteArray();
            for (IndexHits hits : IndexAnswer.parseFrom(
                            store.runQuery(0, "user0", query).value())
                    .getHitsList()) {
                assertThat(decodeSequences(hits.getMatches())).containsExactly(2, 4);
            }
        }
    }

    @Test
    void answersCompletelyDuringUpdatesAndCommits() throws Exception {
        try (DeferredStore store = openStore();
                var threads = Executors.newFixedThreadPool(2)) {
            var commits = threads.submit(() -> {
                for (int count = 0; count < 25; count++) {
                    store.commit();
                }
                return true;
            });
            var updates = threads.submit(() -> {
                for (long sequence = 1; !commits.isDone(); sequence++) {
                    addMessage(store, 0, sequence);
                    LockSupport.parkNanos(50_000);
                }
                return true;
            });
            do {
                DeferredStore.Answer answer = store.runQuery(0, "user0", QUERY);
                SequenceSet missing = answer.coverage();
                for (long sequence : decodeSequences(
                        IndexAnswer.parseFrom(answer.value()).getHits(0).getMatches())) {
                    missing.removeRange(sequence, sequence + 1);
                }
                assertThat(missing.listRanges()).isEmpty();
            } while (!updates.isDone());
            assertThat(commits.get() && updates.get()).isTrue();
        }
    }

    private void corruptIndexedTerm() throws IOException {
        Path file = directory.resolve("_0.pst");
        Files.writeString(
                file,
                Files.readString(file, StandardCharsets.ISO_8859_1).replace("invoice", "invoica"),
                StandardCharsets.ISO_8859_1,
                StandardOpenOption.WRITE);
    }

    private DeferredStore openSmallVolumes() throws IOException {
        return new IndexStore(new IndexVolumes(directory, 2), 8 << 20);
    }

    private DeferredStore openStore() throws IOException {
        return new IndexStage(directory, 8 << 20).openStore();
    }

    private void addMessage(DeferredStore store, int partitionId, long sequence) throws IOException {
        store.addResults(
                partitionId, new SequenceSet.Range(sequence, sequence + 1), indexMessage(partitionId, sequence));
    }

    private List<DeferredStore.Result> indexMessage(int partitionId, long sequence) throws IOException {
        KeyedOutput output = SearchFixture.createOutput(sequence, "user" + partitionId, "\r\ninvoice".getBytes(UTF_8));
        DeferredBatch batch = new IndexStage(directory, 0).startBatch(partitionId);
        batch.addOutput(output, Body.wrap(output.body().encoded()));
        return batch.finishBatch();
    }

    static long[] decodeSequences(ByteString encoded) throws IOException {
        SequenceBitmap sequences = new SequenceBitmap();
        sequences.addEncoded(encoded);
        return sequences.toArray();
    }

    private static IndexHits findHits(DeferredStore store, int partitionId) throws IOException {
        return IndexAnswer.parseFrom(
                        store.runQuery(partitionId, "user" + partitionId, QUERY).value())
                .getHits(0);
    }
}
