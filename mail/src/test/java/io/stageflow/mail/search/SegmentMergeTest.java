package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexCondition;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the index with a map of each document's words, through flushes, merges, deletions and restarts. */
class SegmentMergeTest {
    private final SplittableRandom random = new SplittableRandom(5);
    private final Map<Long, List<String>> wordsBySequence = new TreeMap<>();
    private long nextSequence = 1;

    @TempDir
    Path directory;

    @Test
    void keepsResultsThroughMergesWithConcurrentDeletions() throws IOException {
        IndexStage stage = new IndexStage(directory, 8 << 20);
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            for (int round = 0; round < CommittedIndex.MERGE_FACTOR + 8; round++) {
                addRange(stage, store, round % 4 == 0 ? DeferredBatch.MAX_OUTPUT_COUNT : 500);
                addRange(stage, store, 1 + random.nextInt(5));
                retractSequences(
                        store,
                        random.longs(round % 8 == 0 ? 40 : 0, 1, nextSequence)
                                .boxed()
                                .toList());
                store.commit();
            }
            assertSameResults(store);
            store.awaitMerges();
            store.commit();
        }
        try (Directory files = new IndexDirectory(directory)) {
            assertThat(SegmentInfos.readLatestCommit(files).size()).isLessThan(10);
        }
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            assertSameResults(store);
        }
    }

    @Test
    void keepsResultsWhenCoresShareALargeSegment() throws IOException {
        IndexStage stage = new IndexStage(directory, 8 << 20);
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            while (nextSequence < 135_000) {
                addRange(stage, store, 1001);
            }
            store.commit();
            assertSameResults(store);
        }
    }

    @Test
    void freesTheSpaceOfRetractedDocuments() throws IOException {
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            addRange(new IndexStage(directory, 8 << 20), store, 1000);
            store.commit();
            long fullSizeBytes = measureDirectoryBytes();
            retractSequences(
                    store,
                    wordsBySequence.keySet().stream()
                            .filter(sequence -> sequence % 4 != 0)
                            .toList());
            store.commit();
            store.awaitMerges();
            store.commit();
            assertThat(measureDirectoryBytes()).isLessThan(fullSizeBytes / 3);
            assertSameResults(store);
            retractSequences(store, List.copyOf(wordsBySequence.keySet()));
            store.commit();
            store.awaitMerges();
            assertThat(directory.toFile().list()).singleElement().asString().startsWith("segments_");
        }
    }

    @Test
    void erasesTheWordsOfOneRetractedDocumentWithoutAnotherUpdate() throws IOException {
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            addRange(new IndexStage(directory, 8 << 20), store, 100);
            store.commit();
            String word = wordsBySequence.values().stream()
                    .flatMap(List::stream)
                    .max(Comparator.comparingInt(String::length))
                    .orElseThrow();
            retractSequences(
                    store,
                    wordsBySequence.keySet().stream()
                            .filter(sequence -> wordsBySequence.get(sequence).contains(word))
                            .toList());
            store.commit();
            store.awaitMerges();
            store.commit();
            assertThat(readIndexFiles()).contains(word);

            store.startErasure(Duration.ofSeconds(1));

            Awaitility.await()
                    .atMost(Duration.ofMinutes(1))
                    .ignoreException(NoSuchFileException.class)
                    .until(() -> !readIndexFiles().contains(word));
        }
        try (IndexStore store = new IndexStore(directory, 8 << 20)) {
            assertThat(store.getCoverage()).containsEntry(0, SequenceSets.createRange(1, 101));
            assertSameResults(store);
        }
    }

    private String readIndexFiles() throws IOException {
        StringBuilder content = new StringBuilder();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                content.append(new String(Files.readAllBytes(file), UTF_8));
            }
        }
        return content.toString();
    }

    private long measureDirectoryBytes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    private void addRange(IndexStage stage, IndexStore store, int length) throws IOException {
        DeferredBatch batch = stage.startBatch(0);
        for (int count = 0; count < length; count++) {
            List<String> words = Stream.generate(this::drawWord).limit(4).toList();
            byte[] message = ("\r\n" + String.join(" ", words)).getBytes(UTF_8);
            batch.addOutput(
                    SearchFixture.createOutput(nextSequence, getMailbox(nextSequence), message), Body.wrap(message));
            wordsBySequence.put(nextSequence++, words);
        }
        store.addResults(0, new SequenceSet.Range(nextSequence - length, nextSequence), batch.finishBatch());
    }

    /**
     * Returns frequent and rare words of up to 32 bytes, with long common prefixes. A digit would start another word.
     */
    private String drawWord() {
        return "x".repeat(random.nextBoolean() ? 0 : random.nextInt(25))
                + (random.nextInt(8) == 0 ? "ж" : "")
                + Integer.toString(random.nextInt(1 << random.nextInt(18)))
                        .chars()
                        .mapToObj(digit -> Character.toString(digit - '0' + 'a'))
                        .collect(Collectors.joining());
    }

    private static String getMailbox(long sequence) {
        return "user" + Long.numberOfTrailingZeros(sequence);
    }

    private void retractSequences(IndexStore store, List<Long> sequences) {
        store.removeResults(
                0,
                sequences.stream()
                        .map(sequence -> new DeferredStore.Retraction(sequence, getMailbox(sequence)))
                        .toList());
        sequences.forEach(wordsBySequence::remove);
    }

    private void assertSameResults(IndexStore store) throws IOException {
        int matchCount = 0;
        for (int count = 0; count < 100; count++) {
            String word = drawWord();
            String prefix = random.nextBoolean() ? word : word.substring(0, 1 + random.nextInt(word.length()));
            int mailboxNumber = random.nextInt(1 + random.nextInt(12));
            byte[] query = IndexQuery.newBuilder()
                    .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                    .addConditions(IndexCondition.newBuilder().setBodyText(prefix))
                    .build()
                    .toByteArray();
            SequenceBitmap matches = new SequenceBitmap();
            matches.addEncoded(IndexAnswer.parseFrom(
                            store.runQuery(0, "user" + mailboxNumber, query).value())
                    .getHits(0)
                    .getMatches());
            long[] expected = wordsBySequence.entrySet().stream()
                    .filter(entry -> Long.numberOfTrailingZeros(entry.getKey()) == mailboxNumber
                            && entry.getValue().stream().anyMatch(candidate -> candidate.startsWith(prefix)))
                    .mapToLong(Map.Entry::getKey)
                    .toArray();
            assertThat(matches.toArray())
                    .as("prefix=%s mailboxNumber=%d", prefix, mailboxNumber)
                    .isEqualTo(expected);
            matchCount += expected.length;
        }
        assertThat(matchCount).isGreaterThan(200);
    }
}
