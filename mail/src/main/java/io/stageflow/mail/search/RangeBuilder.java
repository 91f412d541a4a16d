package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.proto.IndexOutput;
import io.stageflow.mail.proto.IndexedRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Turns the messages of one range into an {@code IndexedRange}. It keeps its arrays for the next range. Not
 * thread-safe.
 */
final class RangeBuilder extends MessageTokenizer {
    /** A message with this many distinct words in its body or in its header is scanned by each search instead. */
    private static final int MAX_WORD_COUNT = 40_000;

    private static final Map<String, Integer> COLUMN_INDEXES = IndexSchema.HEADER_COLUMNS.stream()
            .collect(Collectors.toMap(name -> name, IndexSchema.HEADER_COLUMNS::indexOf));

    private final FieldInverter keys = new FieldInverter();
    private final FieldInverter headerWords = new FieldInverter();
    private final FieldInverter bodyWords = new FieldInverter();

    /** In the order of {@link IndexSchema#INVERTED_FIELDS}. */
    private final List<FieldInverter> fields = List.of(bodyWords, headerWords, keys);

    private final TermSorter sorter = new TermSorter();
    private final List<HeaderColumn> columns =
            IndexSchema.HEADER_COLUMNS.stream().map(_ -> new HeaderColumn()).toList();
    private final IndexedRange.Builder range = IndexedRange.newBuilder();
    private final ByteBuffersDataOutput postings = ByteBuffersDataOutput.newResettableInstance();

    /** Header fields that need no decoding. Tokenizing them together is faster than one at a time. */
    private final byte[] plainFields = new byte[4 * BLOCK_LENGTH];

    private final int[] numberBounds = new int[MAX_WORD_BYTES + BLOCK_LENGTH];

    private int plainFieldsLength;
    /** The content of the previous document, if that was analyzed. */
    private @Nullable Body previousBody;

    private byte[] previousValue = new byte[0];
    private BytesRef partitionTerm = new BytesRef();

    void startRange(int partitionId) {
        partitionTerm = IndexSchema.createPartitionTerm(partitionId);
    }

    /** Adds a message; sequences must ascend. After an exception, the next call must be {@link #addUnanalyzed}. */
    void addMessage(KeyedOutput output, Body body) throws IOException {
        if (body.equals(previousBody) && Arrays.equals(output.value(), previousValue)) {
            headerWords.repeatPreviousTerms();
            bodyWords.repeatPreviousTerms();
            columns.forEach(HeaderColumn::repeatPreviousValues);
            endDocument(output);
            return;
        }
        previousBody = body;
        previousValue = output.value();
        plainFieldsLength = 0;
        IndexOutput stored = IndexOutputs.decodeOutput(output);
        tokenizeMessage(stored.getHeaderPrefix().toByteArray(), body, stored.getAttachmentOffsetsList());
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
        columns.forEach(HeaderColumn::discardDocumentValues);
        addKey(IndexSchema.createUnanalyzedTerm());
        endDocument(output);
    }

    /** Returns the estimated heap size of the documents so far. */
    long getSizeBytes() {
        long sizeBytes = keys.getSizeBytes() + headerWords.getSizeBytes() + bodyWords.getSizeBytes();
        for (HeaderColumn column : columns) {
            sizeBytes += 2L * column.getSizeBytes();
        }
        return sizeBytes;
    }

    List<DeferredStore.Result> finishRange() throws IOException {
        previousBody = null;
        if (range.getSequencesCount() == 0) {
            return List.of();
        }
        PostingsWriter writer = new PostingsWriter(new ByteBuffersIndexOutput(postings, "range", "range"));
        for (FieldInverter field : fields) {
            field.flushField(sorter, writer);
        }
        range.setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                .setPostings(ByteString.copyFrom(postings.toWriteableBufferList().stream()
                        .map(UnsafeByteOperations::unsafeWrap)
                        .toList()));
        columns.forEach(column -> range.addColumns(column.flushColumn()));
        DeferredStore.Result result = new DeferredStore.Result(
                range.getSequences(0), "", range.build().toByteArray());
        range.clear();
        postings.reset();
        return List.of(result);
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
        if (field.isTopLevel()
                && (COLUMN_INDEXES.containsKey(field.getName())
                        || field.getName().equals(SentDays.SOURCE_NAME))) {
            addMessageField(field.getName(), field.decodeValue());
        }
    }

    @Override
    void onWords(byte[] text, int[] bounds, int wordCount) {
        FieldInverter field = isInBody ? bodyWords : headerWords;
        if (field.countDocumentTerms() < MAX_WORD_COUNT) {
            field.addTerms(text, bounds, wordCount);
            if (isInBody) {
                field.addTerms(text, numberBounds, EmbeddedNumbers.findAll(text, bounds, wordCount, numberBounds));
            }
        }
    }

    @Override
    void onMessageField(String name, String value) {
        int columnIndex = COLUMN_INDEXES.getOrDefault(name, -1);
        if (columnIndex >= 0) {
            columns.get(columnIndex).addValue(TextFolding.foldText(value));
        }
    }

    @Override
    void onWord(byte[] word, int offset, int length) {
        onWords(word, new int[] {offset, offset + length}, 1);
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
        columns.forEach(HeaderColumn::endDocument);
        range.addSequences(output.sequence());
    }

    private void addKey(BytesRef term) {
        keys.addTerms(TermBytes.addPadding(term), new int[] {0, term.length}, 1);
    }
}
