package io.stageflow.mail.score;

import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.mime.HeaderExcerpt;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.mime.MimePart;
import io.stageflow.mail.mime.RepeatFilter;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.search.MessageSummarizer;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Scores a message with the classifier and the signatures. Spam and viruses go to Junk; nothing is dropped. */
public final class ScoreStage implements StatelessStage<Envelope, Delivery> {
    private static final ThreadLocal<FeatureExtractor> FEATURE_EXTRACTOR =
            ThreadLocal.withInitial(FeatureExtractor::new);

    /** The summary of a message with more distinct words would exceed {@link Body#MAX_SUMMARY_BYTES}. */
    private static final int MAX_SUMMARY_WORD_COUNT = 8192;

    private static final ThreadLocal<MessageSummarizer> SUMMARIZER =
            ThreadLocal.withInitial(() -> new MessageSummarizer(MAX_SUMMARY_WORD_COUNT));

    private static final ThreadLocal<RepeatFilter> REPEAT_FILTER = ThreadLocal.withInitial(RepeatFilter::new);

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
        Consumer<byte[]> summaryConsumer = body.getSummaryConsumer();
        if (summaryConsumer == null) {
            return scoreMessage(envelope, body, /* summarizer= */ null);
        }
        try {
            MessageSummarizer summarizer = SUMMARIZER.get();
            summarizer.startMessage();
            Delivery delivery = scoreMessage(envelope, body, summarizer);
            byte[] summary = summarizer.finishMessage(delivery.getHeaderPrefix().toByteArray());
            if (summary != null) {
                summaryConsumer.accept(summary);
            }
            return delivery;
        } catch (UnavailableException failure) {
            throw failure;
        } catch (RuntimeException _) {
            // A defect of the analyzer must not send mail to Junk. The index stage meets it again, and reports it.
            return scoreMessage(envelope, body, /* summarizer= */ null);
        }
    }

    private Delivery scoreMessage(Envelope envelope, Body body, @Nullable MessageSummarizer summarizer)
            throws IOException {
        HeaderExcerpt excerpt = new HeaderExcerpt();
        Verdicts verdicts = computeVerdicts(envelope, body, excerpt, summarizer);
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

    private Verdicts computeVerdicts(
            Envelope envelope, Body body, HeaderExcerpt excerpt, @Nullable MessageSummarizer summarizer)
            throws IOException {
        FeatureExtractor extractor = FEATURE_EXTRACTOR.get();
        FeatureSet features = extractor.startMessage();
        SignatureScanner scanner = new SignatureScanner(signatures.get());
        Verdicts verdicts = new Verdicts(hostname);
        if (envelope.hasRelay()) {
            verdicts.trustRelay(envelope.getRelay());
        }
        RepeatFilter filter = REPEAT_FILTER.get();
        filter.startMessage();
        verdicts.setAttachmentOffsets(MimeExtractor.extractMessage(
                body, new ScoringHandler(extractor, scanner, verdicts, excerpt, filter, summarizer)));
        double score = model.get().computeScore(features);
        verdicts.setSpamVerdict(score >= SpamModel.SPAM_THRESHOLD, score);
        verdicts.setSignature(scanner.getMatch());
        return verdicts;
    }

    private record ScoringHandler(
            FeatureExtractor extractor,
            SignatureScanner scanner,
            Verdicts verdicts,
            HeaderExcerpt excerpt,
            RepeatFilter filter,
            @Nullable MessageSummarizer summarizer)
            implements MimeHandler {

        @Override
        public void onHeader(HeaderField field) {
            extractor.onHeader(field);
            excerpt.onHeader(field);
            if (summarizer != null) {
                summarizer.onHeader(field);
            }
            if (field.isTopLevel()) {
                verdicts.recordSenderField(field);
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
            if (summarizer != null) {
                summarizer.startPart(part);
            }
        }

        @Override
        public void onAttachedMessage(String fileName) {
            if (summarizer != null) {
                summarizer.onAttachedMessage(fileName);
            }
        }

        @Override
        public void onInlineBoundary() {
            if (summarizer != null) {
                summarizer.onInlineBoundary();
            }
        }

        @Override
        public void onContent(byte[] bytes, int offset, int length) {
            scanner.scanChunk(bytes, offset, length);
        }

        @Override
        public void onText(char[] text, int offset, int length) {
            filter.filterText(
                    text, offset, length, summarizer == null ? extractor : new BothHandlers(extractor, summarizer));
        }

        @Override
        public void onLink(String url) {
            extractor.onLink(url);
        }

        @Override
        public void endPart() {
            extractor.endPart();
            if (summarizer != null) {
                summarizer.endPart();
            }
        }
    }

    private record BothHandlers(FeatureExtractor extractor, MessageSummarizer summarizer)
            implements RepeatFilter.WordHandler {
        @Override
        public void onText(char[] text, int offset, int length) {
            extractor.onText(text, offset, length);
            summarizer.onText(text, offset, length);
        }

        @Override
        public void onFilteredText(char[] text, int offset, int length, RepeatFilter.Words words) {
            extractor.onFilteredText(text, offset, length, words);
            summarizer.onFilteredText(text, offset, length, words);
        }
    }
}
