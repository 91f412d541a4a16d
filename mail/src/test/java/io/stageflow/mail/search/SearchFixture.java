package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.testing.InMemoryDeferredStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One partition of mailboxes with a real index. Messages go straight to the outputs. */
final class SearchFixture implements AutoCloseable {
    static final String MAILBOX = "user1";
    static final ScoreStage SCORE_STAGE = createScoreStage();

    final InMemoryDeferredStage index;
    final Map<String, UnavailableException> readFailuresByMessage = new HashMap<>();
    int scannedCount;
    private final List<KeyedOutput> outputs = new ArrayList<>();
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
        index = new InMemoryDeferredStage(new IndexStage(directory, 8 << 20), () -> outputs, new TruncatingReader());
        search = new IndexedMailSearch(index, bodyReader);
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

    /** Checks the result with no message indexed, with all of them buffered and with all of them committed. */
    void assertMatches(TextCondition condition, long... expected) throws IOException {
        index.rebuildLocalStore().join();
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
