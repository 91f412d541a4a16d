package io.stageflow.mail.score;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScoreStageTest {
    private static final Envelope ENVELOPE =
            Envelope.newBuilder().setReceivedEpochMillis(7).setBodySizeBytes(9).build();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Subject: hello\r\n\r\nhello\r\n",
                "From: sender123@example.com\nSubject: Test 17\n\nThis is a test mailing",
                "From: alice@example.com\nSubject: Lunch?\n\nAre you free tomorrow at noon?",
                "Subject: Hello\nContent-Type: text/html\n\n<p>Hello <b>world</b>"
            })
    void deliversOrdinaryShortMailToInbox(String message) throws IOException {
        Delivery delivery = scoreMessage(SpamModel.loadDefault(), message);
        assertThat(delivery.getIsJunk()).isFalse();
        assertThat(delivery.getHeaderPrefix().toStringUtf8()).matches("X-Spam-Status: No, score=-?\\d+\\.\\d\r\n");
        assertThat(delivery.getReceivedEpochMillis()).isEqualTo(7);
        assertThat(delivery.getBodySizeBytes()).isEqualTo(9);
    }

    @Test
    void deliversNoticesWithLegalFootersToInbox() throws IOException {
        TrainingSet notices = new TrainingSet();
        MessageFiles.readMessages(
                Path.of("evaluation/notices-ham.mbox"), message -> notices.addMessage(message, false));
        TrainingSet.Evaluation evaluation = notices.evaluateModel(SpamModel.loadDefault());
        assertThat(evaluation.hamCount()).isEqualTo(40);
        assertThat(evaluation.falsePositiveCount()).isLessThanOrEqualTo(1);
    }

    @Test
    void deliversSpamToJunk() throws IOException {
        assertThat(scoreMessage(SpamModel.loadDefault(), """
                From: winner48213@example.com
                To: undisclosed-recipients:;
                Subject: MAKE MONEY FAST!!! $$$
                Content-Type: text/html

                Dear friend, earn guaranteed cash from home! Lowest mortgage rates, no obligation, 100% free offer!
                <a href="http://192.0.2.1:81/x">Click here</a> now! To be removed from our mailings reply with remove.
                """).getIsJunk()).isTrue();
    }

    @Test
    void deliversTestSignaturesToJunkInTextAndInLargeAttachments() throws IOException {
        for (Signature signature : Signature.TEST_SIGNATURES) {
            String pattern = new String(signature.pattern(), UTF_8);
            String attachment = "Content-Type: application/octet-stream\nContent-Transfer-Encoding: base64\n\n"
                    + Base64.getMimeEncoder().encodeToString(("x".repeat(1_000_001) + pattern).getBytes(UTF_8));
            for (String message : List.of("Subject: a\n\n" + pattern, attachment)) {
                Delivery delivery = scoreMessage(SpamModel.loadDefault(), message);
                assertThat(delivery.getIsJunk()).isTrue();
                assertThat(delivery.getHeaderPrefix().toStringUtf8())
                        .endsWith(" signature=" + signature.name() + "\r\n");
            }
        }
    }

    @Test
    void marksTheFallbackAndDeliversItToJunk() throws IOException {
        Delivery delivery =
                new ScoreStage(SpamModel.loadDefault(), SignatureSet.loadFiles(List.of())).createFallback(ENVELOPE);
        assertThat(delivery.getIsJunk()).isTrue();
        assertThat(delivery.getHeaderPrefix().toStringUtf8())
                .startsWith("X-Spam-Status: Unknown, scoring failed\r\n")
                .contains("X-Virus-Status: Unscanned\r\n", "Authentication-Results: localhost; none\r\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            x-virus-status: Clean                         | X-Virus-Status: Unscanned
            X-Rspamd-Status : No, score=-9.0              | X-Rspamd-Status: Unscanned
            Authentication-Results: localhost; dmarc=pass | Authentication-Results: localhost; none
            Received-SPF: pass                            | Received-SPF: none (see Authentication-Results)
            X-Spam-Flag: YES                              | X-Spam-Flag: NO
            """)
    void precedesEachVerdictFieldOfTheSender(String forgedField, String expectedField) throws IOException {
        Delivery delivery =
                scoreMessage(SpamModel.loadDefault(), "Subject: hello\r\n" + forgedField + "\r\n\r\nhello\r\n");
        assertThat(delivery.getHeaderPrefix().toStringUtf8().lines().skip(1)).containsExactly(expectedField);
    }

    @Test
    void usesAModelTrainedFromAnMboxAndADirectory(@TempDir Path directory) throws IOException {
        Path mbox = Files.writeString(
                directory.resolve("spam"),
                "From a@b Thu Jan  1 00:00:00 2026\nSubject: a\n\napple pear\n\nFrom here on\n\n".repeat(3));
        Path hamDirectory = Files.createDirectory(directory.resolve("ham"));
        Files.writeString(hamDirectory.resolve("1.eml"), "\ufeffSubject: a\r\n\r\ncopper zinc\r\n");
        Files.writeString(hamDirectory.resolve("1.json"), "{}");
        TrainingSet trainingSet = new TrainingSet();
        MessageFiles.readMessages(mbox, message -> trainingSet.addMessage(message, true));
        assertThatThrownBy(trainingSet::trainModel).hasMessageContaining("ham_count=0");
        assertThat(MessageFiles.readMessages(hamDirectory, message -> trainingSet.addMessage(message, false)))
                .isEqualTo(1);
        trainingSet.trainModel().writeFile(directory.resolve("model"));

        SpamModel model = SpamModel.loadFile(directory.resolve("model"));

        assertThat(trainingSet.evaluateModel(model)).isEqualTo(new TrainingSet.Evaluation(3, 3, 1, 0));
        assertThat(scoreMessage(model, "Subject: b\n\nPEAR, apple").getIsJunk()).isTrue();
        assertThat(scoreMessage(model, "Subject: b\n\nzinc").getIsJunk()).isFalse();
        assertThatThrownBy(() -> SpamModel.loadFile(mbox)).hasMessageContaining("cannot load model file " + mbox);
    }

    private static Delivery scoreMessage(SpamModel model, String message) throws IOException {
        return new ScoreStage(model, SignatureSet.loadFiles(List.of()))
                .processItem(ENVELOPE, Body.wrap(message.getBytes(UTF_8)));
    }
}
