package io.stageflow.mail.score;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.mime.MimePart;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Scores a message with the classifier and the signatures. Spam and viruses go to Junk; nothing is dropped. */
public final class ScoreStage implements StatelessStage<Envelope, Delivery> {
    private static final ThreadLocal<FeatureExtractor> FEATURE_EXTRACTOR =
            ThreadLocal.withInitial(FeatureExtractor::new);

    private final Supplier<SpamModel> model;
    private final Supplier<SignatureSet> signatures;

    public ScoreStage(SpamModel model, SignatureSet signatures) {
        this(() -> model, () -> signatures);
    }

    /** Calls both suppliers for each message, so that their values can be reloaded. */
    public ScoreStage(Supplier<SpamModel> model, Supplier<SignatureSet> signatures) {
        this.model = model;
        this.signatures = signatures;
    }

    @Override
    public Delivery processItem(Envelope envelope, Body body) throws IOException {
        FeatureExtractor extractor = FEATURE_EXTRACTOR.get();
        FeatureSet features = extractor.startMessage();
        SignatureScanner scanner = new SignatureScanner(signatures.get());
        List<Long> attachmentOffsets = MimeExtractor.extractMessage(body, new ScoringHandler(extractor, scanner));
        // Rounded down, so that the header shows the threshold only for spam.
        double score = Math.floor(model.get().computeScore(features) * 10) / 10;
        Signature signature = scanner.getMatch();
        boolean isJunk = signature != null || score >= SpamModel.SPAM_THRESHOLD;
        return createDelivery(
                        envelope,
                        isJunk,
                        (isJunk ? "Yes" : "No") + ", score=" + score
                                + (signature == null ? "" : " signature=" + signature.name()))
                .addAllAttachmentOffsets(attachmentOffsets)
                .build();
    }

    @Override
    public Delivery createFallback(Envelope envelope) {
        return createDelivery(envelope, false, "Unknown, scoring failed").build();
    }

    private static Delivery.Builder createDelivery(Envelope envelope, boolean isJunk, String status) {
        return Delivery.newBuilder()
                .setIsJunk(isJunk)
                .setHeaderPrefix(ByteString.copyFromUtf8("X-Spam-Status: " + status + "\r\n"))
                .setReceivedEpochMillis(envelope.getReceivedEpochMillis())
                .setBodySizeBytes(envelope.getBodySizeBytes());
    }

    private static final class ScoringHandler implements MimeHandler {
        private final FeatureExtractor extractor;
        private final SignatureScanner scanner;

        ScoringHandler(FeatureExtractor extractor, SignatureScanner scanner) {
            this.extractor = extractor;
            this.scanner = scanner;
        }

        @Override
        public void onHeader(HeaderField field) {
            extractor.onHeader(field);
        }

        @Override
        public void startPart(MimePart part) {
            extractor.startPart(part);
            scanner.startPart();
        }

        @Override
        public void onContent(byte[] bytes, int offset, int length) {
            scanner.scanChunk(bytes, offset, length);
        }

        @Override
        public void onText(char[] text, int offset, int length) {
            extractor.onText(text, offset, length);
        }

        @Override
        public void onLink(String url) {
            extractor.onLink(url);
        }

        @Override
        public void endPart() {
            extractor.endPart();
        }
    }
}
