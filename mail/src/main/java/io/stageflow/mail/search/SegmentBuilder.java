package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.proto.SegmentTrailer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Turns the messages of one range into a {@link Segment}. It keeps its arrays for the next range. Not thread-safe. */
final class SegmentBuilder extends MessageTokenizer implements DocumentTable {
    /** A message with this many distinct words in its body or in its header is scanned by each search instead. */
    private static final int MAX_WORD_COUNT = 40_000;

    private final FieldInverter keys = new FieldInverter();
    private final FieldInverter headerWords = new FieldInverter();
    private final FieldInverter bodyWords = new FieldInverter();

    /** In the order of {@link IndexSchema.Field}. */
    private final List<FieldInverter> fields = List.of(keys, headerWords, bodyWords);

    private final TermSorter sorter = new TermSorter();
    private final DocumentSummary summaries = new DocumentSummary();
    private final int[] summaryOffsets = new int[DeferredBatch.MAX_OUTPUT_COUNT + 1];
    private final long[] sequences = new long[DeferredBatch.MAX_OUTPUT_COUNT];
    private final ByteArrayOutputStream encoded = new ByteArrayOutputStream();

    /** Header fields that need no decoding. Tokenizing them together is faster than one at a time. */
    private final byte[] plainFields = new byte[4 * BLOCK_LENGTH];

    private int plainFieldsLength;
    /** The content of the previous document, if that was analyzed. */
    private @Nullable Body previousBody;

    private byte[] previousValue = new byte[0];
    private int partitionId;
    private byte[] partitionTerm = new byte[0];
    private int documentCount;

    void startSegment(int partitionId) {
        this.partitionId = partitionId;
        partitionTerm = IndexSchema.createPartitionTerm(partitionId);
        documentCount = 0;
        summaries.truncate(0);
    }

    /** Adds a message; sequences must ascend. After an exception, the next call must be {@link #addUnanalyzed}. */
    void addMessage(KeyedOutput output, Body body) throws IOException {
        if (body.equals(previousBody) && Arrays.equals(output.value(), previousValue)) {
            headerWords.repeatPreviousTerms();
            bodyWords.repeatPreviousTerms();
            summaries.repeatSummary(summaryOffsets[documentCount - 1]);
            endDocument(output);
            return;
        }
        previousBody = body;
        previousValue = output.value();
        plainFieldsLength = 0;
        tokenizeMessage(IndexOutputs.decodeOutput(output).getHeaderPrefix().toByteArray(), body);
        flushPlainFields();
        if (Math.max(headerWords.countDocumentTerms(), bodyWords.countDocumentTerms()) < MAX_WORD_COUNT) {
            endDocument(output);
        } else {
            addUnanalyzed(output);
        }
    }

    void addUnanalyzed(KeyedOutput output) {
        previousBody = null;
        headerWords.discardDocumentTerms();
        bodyWords.discardDocumentTerms();
        summaries.truncate(summaryOffsets[documentCount]);
        addKey(IndexSchema.createUnanalyzedTerm());
        endDocument(output);
    }

    /** Returns the estimated heap size of the documents so far. */
    long getSizeBytes() {
        return keys.getSizeBytes()
                + headerWords.getSizeBytes()
                + bodyWords.getSizeBytes()
                + 2L * summaryOffsets[documentCount];
    }

    byte[] finishSegment() throws IOException {
        previousBody = null;
        encoded.reset();
        SegmentWriter writer = new SegmentWriter(encoded);
        for (FieldInverter field : fields) {
            field.flushField(sorter, writer);
        }
        writer.finishSegment(
                List.of(this),
                List.of(SegmentTrailer.Span.newBuilder()
                        .setPartitionId(partitionId)
                        .setFirstSequence(sequences[0])
                        .setLastSequence(sequences[documentCount - 1])
                        .build()));
        return encoded.toByteArray();
    }

    @Override
    public void onHeader(HeaderField field) {
        if (field.getRawLength() >= plainFields.length || isDisplayed(field) || !field.isPlainAscii()) {
            super.onHeader(field);
            return;
        }
        if (plainFieldsLength + field.getRawLength() >= plainFields.length) {
            flushPlainFields();
        }
        field.copyRawBytes(plainFields, plainFieldsLength);
        plainFieldsLength += field.getRawLength();
        plainFields[plainFieldsLength++] = ' ';
        if (field.isTopLevel() && DocumentSummary.hasField(field.getName())) {
            addMessageField(field.getName(), field.decodeValue());
        }
    }

    @Override
    void onWords(byte[] text, int[] bounds, int wordCount) {
        FieldInverter field = isInBody ? bodyWords : headerWords;
        if (field.countDocumentTerms() < MAX_WORD_COUNT) {
            field.addTerms(text, bounds, wordCount);
        }
    }

    @Override
    void onMessageField(String name, String value) {
        summaries.addField(name, value);
    }

    @Override
    void onWord(byte[] word, int offset, int length) {
        onWords(word, new int[] {offset, offset + length}, 1);
    }

    @Override
    public int findNextDocument(int document) {
        return document < documentCount ? document : -1;
    }

    @Override
    public long getSequence(int document) {
        return sequences[document];
    }

    @Override
    public int getSummaryLength(int document) {
        return summaryOffsets[document + 1] - summaryOffsets[document];
    }

    @Override
    public void readSummary(int document, BytesRef summary) {
        summary.bytes = summaries.getBytes();
        summary.offset = summaryOffsets[document];
        summary.length = getSummaryLength(document);
    }

    private void flushPlainFields() {
        isInBody = false;
        addAsciiText(plainFields, plainFieldsLength);
        endWord();
        plainFieldsLength = 0;
    }

    private void endDocument(KeyedOutput output) {
        addKey(IndexSchema.createMailboxTerm(output.key()));
        addKey(partitionTerm);
        fields.forEach(FieldInverter::endDocument);
        sequences[documentCount++] = output.sequence();
        summaryOffsets[documentCount] = summaries.endSummary();
    }

    private void addKey(byte[] term) {
        keys.addTerms(TermBytes.addPadding(term), new int[] {0, term.length}, 1);
    }
}
