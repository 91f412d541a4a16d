package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.log.read.SummarizedBody;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageSummarizerTest {
    private static final List<String> PIECES = List.of(
            " ",
            " ",
            " ",
            " ",
            "\r\n",
            ", ",
            "-",
            "'",
            "$",
            "!",
            "%",
            "the",
            "The",
            "a",
            "invoice",
            "INV0042",
            "7",
            "abcdefgh",
            "abcdefghi",
            "international",
            "internationalisation",
            "x".repeat(40),
            "y".repeat(300),
            "Straße",
            "привет",
            "日本語",
            "語 ",
            "e\u0301",
            "\u00a0",
            "😀",
            "<b>",
            "</b>",
            "<p>",
            "<a href=\"https://a.example/\">",
            "<!-- c -->",
            "&amp;",
            "&eacute;",
            "<style>p{}</style>");
    private static final List<String> HEADERS = List.of(
            "Content-Type: text/html\r\n",
            "Content-Type: text/plain; name=\"report 7.txt\"\r\n",
            "Content-Type: application/pdf; name=x.pdf\r\n",
            "Content-Type: message/rfc822\r\n\r\nSubject: inner the invoice\r\nDate: 2 Feb 2020\r\n");

    private final IndexStage stage = new IndexStage(Path.of("unused"), 8 << 20);
    private final SplittableRandom random = new SplittableRandom(1);

    private record Scored(KeyedOutput output, Delivery delivery, List<ByteBuffer> summaries) {}

    @Test
    void scoringWithASummaryChangesNeitherTheVerdictNorTheIndex() throws IOException {
        RangeBuilder fromBodies = new RangeBuilder();
        RangeBuilder fromSummaries = new RangeBuilder();
        fromBodies.startRange(0);
        fromSummaries.startRange(0);
        for (int sequence = 1; sequence <= 1000; sequence++) {
            byte[] message = createMessage();
            Scored scored = scoreMessage(sequence, message);
            assertThat(scored.delivery())
                    .isEqualTo(
                            SearchFixture.SCORE_STAGE.processItem(Envelope.getDefaultInstance(), Body.wrap(message)));
            assertThat(stage.acceptsSummary(scored.output(), scored.summaries().getFirst()))
                    .isTrue();
            fromBodies.addMessage(scored.output(), Body.wrap(message));
            fromSummaries.addSummary(scored.output(), scored.summaries().getFirst());
            if (sequence % 10 == 0) {
                assertThat(fromSummaries.finishRange().getFirst().value())
                        .isEqualTo(fromBodies.finishRange().getFirst().value());
            }
        }
    }

    @Test
    void rejectsASummaryOfAnotherVerdictOrAnalyzer() throws IOException {
        Scored scored = scoreMessage(1, createMessage());
        ByteBuffer summary = scored.summaries().getFirst();

        assertThat(stage.acceptsSummary(SearchFixture.createOutput(1, "user1", createMessage()), summary))
                .isFalse();
        assertThat(stage.acceptsSummary(scored.output(), summary.putInt(0, IndexSchema.ANALYZER_VERSION + 1)))
                .isFalse();
    }

    @Test
    void onlyDistinctWordsCountTowardTheLimit() throws IOException {
        assertThat(scoreMessage(1, listWords(3000, 30)).summaries()).hasSize(1);
        assertThat(scoreMessage(1, listWords(9000, 1)).summaries()).isEmpty();
    }

    @Test
    void theLongestRangeWithSharedContentListsEveryDocument() throws IOException {
        RangeBuilder builder = new RangeBuilder();
        builder.startRange(0);
        for (int sequence = 1; sequence < DeferredBatch.MAX_OUTPUT_COUNT; sequence += 2) {
            Scored scored = scoreMessage(sequence, ("Subject: " + sequence + "\r\n\r\nword").getBytes(UTF_8));
            KeyedOutput first = scored.output();
            builder.addSummary(first, scored.summaries().getFirst());
            builder.addSummary(
                    new KeyedOutput(sequence + 1, "user2", first.value(), first.body()),
                    scored.summaries().getFirst());
        }
        try (RangeReader range =
                new RangeReader(builder.finishRange().getFirst().value(), new SequenceSet())) {
            assertThat(MailboxSegment.listDocuments(range, IndexSchema.createPartitionTerm(0)))
                    .containsExactly(IntStream.range(0, DeferredBatch.MAX_OUTPUT_COUNT * 3 / 2)
                            .toArray());
        }
    }

    private static byte[] listWords(int distinctCount, int repeatCount) {
        String words = IntStream.range(0, distinctCount)
                .mapToObj(number -> number + (number % 2 == 0 ? "" : "z".repeat(20)))
                .collect(Collectors.joining(" ", "", " "));
        return ("Subject: a\r\n\r\n" + words.repeat(repeatCount)).getBytes(UTF_8);
    }

    private static Scored scoreMessage(long sequence, byte[] message) throws IOException {
        List<ByteBuffer> summaries = new ArrayList<>();
        Delivery delivery = SearchFixture.SCORE_STAGE.processItem(
                Envelope.getDefaultInstance(),
                new SummarizedBody(Body.wrap(message), summary -> summaries.add(ByteBuffer.wrap(summary))));
        return new Scored(
                new KeyedOutput(sequence, "user1", IndexOutputs.encodeStored(delivery), new BodyReference(message)),
                delivery,
                summaries);
    }

    private byte[] createMessage() {
        StringBuilder message = new StringBuilder("Subject: ")
                .append(createText(5).replace("\r\n", ""))
                .append("\r\nTo: ")
                .append("a@b.example, ".repeat(random.nextInt(200)))
                .append("\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n");
        for (int partCount = random.nextInt(1, 4); partCount > 0; partCount--) {
            message.append("--b\r\n")
                    .append(HEADERS.get(random.nextInt(HEADERS.size())))
                    .append("\r\n")
                    .append(createText(1 << random.nextInt(13)))
                    .append("\r\n");
        }
        return message.toString().getBytes(UTF_8);
    }

    private String createText(int pieceCount) {
        StringBuilder text = new StringBuilder();
        // Long runs of ASCII take other paths than mixed text.
        int variety = random.nextBoolean() ? PIECES.indexOf("Straße") : PIECES.size();
        for (int index = 0; index < pieceCount; index++) {
            text.append(
                    random.nextInt(8) == 0
                            ? Integer.toString(random.nextInt(2000), Character.MAX_RADIX)
                            : PIECES.get(random.nextInt(variety)));
        }
        return text.toString();
    }
}
