package io.stageflow.mail.score;

import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.mime.HeaderExcerpt;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.mime.MimePart;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.util.function.Supplier;

/** Scores a message with the classifier and the signatures. Spam and viruses go to Junk; nothing is dropped. */
public final class ScoreStage implements StatelessStage<Envelope, Delivery> {
    private static final ThreadLocal<FeatureExtractor> FEATURE_EXTRACTOR =
            ThreadLocal.withInitial(FeatureExtractor::new);

    private final String hostname;
    private final Supplier<SpamModel> model;
    private final Supplier<SignatureSet> signatures;

    public ScoreStage(SpamModel model, SignatureSet signatures) {
        this("localhost", () -> model, () -> signatures);
    }

    /** Calls both suppliers for each message, so that their values can be reloaded. */
    public ScoreStage(String hostname, Supplier<SpamModel> model, Supplier<SignatureSet> signatures) {
        this.hostname = hostname;
        this.model = model;
        this.signatures = signatures;
    }

    @Override
    public Delivery processItem(Envelope envelope, Body body) throws IOException {
        if (envelope.getFindings().getHasFailed()) {
            return createFallback(envelope);
        }
        HeaderExcerpt excerpt = new HeaderExcerpt();
        Verdicts verdicts = computeVerdicts(body, excerpt);
        verdicts.applyFindings(envelope.getFindings());
        Delivery delivery = verdicts.createDelivery(envelope);
        // Few people list their Junk folder.
        return delivery.getIsJunk()
                ? delivery
                : delivery.toBuilder()
                        .setHeaderExcerpt(UnsafeByteOperations.unsafeWrap(excerpt.toByteArray()))
                        .build();
    }

    @Override
    public Delivery createFallback(Envelope envelope) {
        return Verdicts.createUnknown(hostname).createDelivery(envelope);
    }

    private Verdicts computeVerdicts(Body body, HeaderExcerpt excerpt) throws IOException {
        FeatureExtractor extractor = FEATURE_EXTRACTOR.get();
        FeatureSet features = extractor.startMessage();
        SignatureScanner scanner = new SignatureScanner(signatures.get());
        Verdicts verdicts = new Verdicts(hostname);
        verdicts.setAttachmentOffsets(
                MimeExtractor.extractMessage(body, new ScoringHandler(extractor, scanner, verdicts, excerpt)));
        double score = model.get().computeScore(features);
        verdicts.setSpamVerdict(score >= SpamModel.SPAM_THRESHOLD, score);
        verdicts.setSignature(scanner.getMatch());
        return verdicts;
    }

    private static final class ScoringHandler implements MimeHandler {
        private final FeatureExtractor extractor;
        private final SignatureScanner scanner;
        private final Verdicts verdicts;
        private final HeaderExcerpt excerpt;

        ScoringHandler(FeatureExtractor extractor, SignatureScanner scanner, Verdicts verdicts, HeaderExcerpt excerpt) {
            this.extractor = extractor;
            this.scanner = scanner;
            this.verdicts = verdicts;
            this.excerpt = excerpt;
        }

        @Override
        public void onHeader(HeaderField field) {
            extractor.onHeader(field);
            excerpt.onHeader(field);
            if (field.isTopLevel()) {
                verdicts.recordSenderField(field.getName());
            }
        }

        @Override
        public void startBody(boolean followsCarriageReturn) {
            excerpt.startBody(followsCarriageReturn);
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
