package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.testing.InMemoryDeferredStage;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.IndexOutput;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One partition of mailboxes with a real index. Messages go straight to the outputs. */
final class SearchFixture implements AutoCloseable {
    static final String MAILBOX = "user1";
    static final ScoreStage SCORE_STAGE = createScoreStage();

    final InMemoryDeferredStage index;
    final Map<String, UnavailableException> readFailuresByMessage = new HashMap<>();
    int scannedCount;

    /** The unindexed messages from this sequence on have a summary. */
    long firstSummarizedSequence = Long.MAX_VALUE;

    private final List<KeyedOutput> outputs = new ArrayList<>();
    private final IndexStage stage;
    private final MailSearch search;

    /** Returns no more than the index asks for. */
    private static final class TruncatingReader implements BodyReader {
        @Override
        public CompletableFuture<Body> openBody(BodyReference reference, Priority priority) {
            return openPrefix(reference, WHOLE_BODY, priority);
        }

        @Override
        public CompletableFuture<Body> openPrefix(BodyReference reference, int prefixBytes, Priority priority) {
            byte[] message = reference.encoded();
            return CompletableFuture.completedFuture(
                    Body.wrap(Arrays.copyOf(message, Math.min(prefixBytes, message.length))));
        }
    }

    SearchFixture(Path directory) {
        BodyReader bodyReader = (reference, _) -> {
            scannedCount++;
            UnavailableException failure = readFailuresByMessage.get(new String(reference.encoded(), UTF_8));
            if (failure != null) {
                return CompletableFuture.failedFuture(failure);
            }
            return CompletableFuture.completedFuture(Body.wrap(reference.encoded()));
        };
        stage = new IndexStage(directory, 8 << 20);
        index = new InMemoryDeferredStage(stage, () -> outputs, new TruncatingReader());
        search = new IndexedMailSearch(new SummaryClient(), bodyReader);
    }

    /** Adds the summaries of a leader to {@link #index}. */
    private final class SummaryClient implements DeferredClient {
        @Override
        public CompletableFuture<List<DeferredStore.Answer>> runQuery(String key, byte[] query, long lastSequence) {
            return index.runQuery(key, query, lastSequence);
        }

        @Override
        public CompletableFuture<DeferredStore.Answer> querySummaries(
                String key, byte[] query, List<KeyedOutput> queried) {
            try {
                SortedMap<Long, ByteBuffer> summariesBySequence = new TreeMap<>();
                for (KeyedOutput output : queried) {
                    IndexOutput stored = IndexOutputs.decodeOutput(output);
                    byte[] summary = output.sequence() < firstSummarizedSequence
                            ? null
                            : new MessageSummarizer(8192)
                                    .summarizeMessage(
                                            stored.getHeaderPrefix().toByteArray(),
                                            Body.wrap(output.body().encoded()),
                                            stored.getAttachmentOffsetsList());
                    if (summary != null && stage.acceptsSummary(output, ByteBuffer.wrap(summary))) {
                        summariesBySequence.put(output.sequence(), ByteBuffer.wrap(summary));
                    }
                }
                return CompletableFuture.completedFuture(stage.querySummaries(query, summariesBySequence));
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }

        @Override
        public void storeEarlyResults(
                DeferredStore.Partition partition, SequenceSet sequences, List<DeferredStore.Result> results) {
            index.storeEarlyResults(partition, sequences, results);
        }

        @Override
        public CompletableFuture<Void> rebuildLocalStore() {
            return index.rebuildLocalStore();
        }
    }

    /** Returns an output whose body reference is the message itself. */
    static KeyedOutput createOutput(long sequence, String mailbox, byte[] message) {
        return new KeyedOutput(
                sequence,
                mailbox,
                IndexOutputs.encodeStored(scoreMessage(message)
                        .setHeaderPrefix(ByteString.copyFromUtf8("X-Verdict: clean\r\n"))
                        .build()),
                new BodyReference(message));
    }

    private static ScoreStage createScoreStage() {
        try {
            return new ScoreStage(SpamModel.loadDefault(), SignatureSet.loadFiles(List.of()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Delivery.Builder scoreMessage(byte[] message) {
        try {
            return SCORE_STAGE.processItem(Envelope.getDefaultInstance(), Body.wrap(message)).toBuilder();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    void addMessage(String mailbox, byte[] message) {
        outputs.add(createOutput(outputs.size() + 1L, mailbox, message));
    }

    void addMessages(String... messages) {
        Stream.of(messages)
                .forEach(message ->
                        addMessage(MAILBOX, message.replace("\n", "\r\n").getBytes(UTF_8)));
    }

    void expungeMessage(long sequence) {
        outputs.add(new KeyedOutput(
                outputs.size() + 1L,
                outputs.get((int) sequence - 1).key(),
                IndexOutputs.encodeExpunged(sequence),
                new BodyReference(new byte[0])));
    }

    long[] findMatches(String mailbox, TextCondition condition) {
        return search.findMatches(
                        mailbox,
                        List.of(condition),
                        outputs.size(),
                        sequences -> outputs.stream()
                                .filter(output -> output.key().equals(mailbox) && sequences.contains(output.sequence()))
                                .map(output -> new MailSearch.Candidate(
                                        output.sequence(),
                                        output.body(),
                                        IndexOutputs.decodeOutput(output)
                                                .getHeaderPrefix()
                                                .toByteArray(),
                                        output.body().encoded().length,
                                        IndexOutputs.decodeOutput(output).getAttachmentOffsetsList()))
                                .iterator())
                .getFirst()
                .toArray();
    }

    /** Checks the result with all messages summarized, unindexed, buffered and committed. */
    void assertMatches(TextCondition condition, long... expected) throws IOException {
        index.rebuildLocalStore().join();
        firstSummarizedSequence = 1;
        assertThat(findMatches(MAILBOX, condition))
                .as("summarized: %s", condition)
                .containsExactly(expected);
        firstSummarizedSequence = Long.MAX_VALUE;
        assertThat(findMatches(MAILBOX, condition)).as("scanned: %s", condition).containsExactly(expected);
        index.processBacklog();
        assertThat(findMatches(MAILBOX, condition))
                .as("buffered: %s", condition)
                .containsExactly(expected);
        index.commitStore();
        assertThat(findMatches(MAILBOX, condition))
                .as("committed: %s", condition)
                .containsExactly(expected);
    }

    @Override
    public void close() throws IOException {
        index.close();
    }
}
