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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    private static final Map<String, Integer> COLUMN_INDEXES = Stream.concat(
                    IndexSchema.SUBSTRING_FIELDS.stream(), IndexSchema.HEADER_COLUMNS.stream())
            .collect(Collectors.toMap(
                    name -> name, name -> IndexSchema.HEADER_COLUMNS.indexOf(IndexSchema.getColumnName(name))));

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
    /** The outputs of the current message. Its document stays open, because more recipients may follow. */
    private final List<KeyedOutput> currentOutputs = new ArrayList<>();

    private @Nullable Body currentBody;
    private BytesRef partitionTerm = new BytesRef();

    void startRange(int partitionId) {
        partitionTerm = IndexSchema.createPartitionTerm(partitionId);
    }

    /** Adds a message; sequences must ascend. After an exception, the next call must be {@link #addUnanalyzed}. */
    void addMessage(KeyedOutput output, Body body) throws IOException {
        if (body.equals(currentBody) && isCurrentMessage(output)) {
            currentOutputs.add(output);
            return;
        }
        endMessage();
        plainFieldsLength = 0;
        IndexOutput stored = IndexOutputs.decodeOutput(output);
        tokenizeMessage(stored.getHeaderPrefix().toByteArray(), body, stored.getAttachmentOffsetsList());
        flushPlainFields();
        currentBody = body;
        currentOutputs.add(output);
    }

    /** Whether {@code output} is another recipient of the last message. */
    boolean isCurrentMessage(KeyedOutput output) {
        return !currentOutputs.isEmpty()
                && Arrays.equals(
                        output.body().encoded(),
                        currentOutputs.getFirst().body().encoded())
                && Arrays.equals(output.value(), currentOutputs.getFirst().value());
    }

    void addUnanalyzed(KeyedOutput output) {
        endMessage();
        endUnanalyzedDocument(output);
    }

    private void endMessage() {
        if (Math.max(headerWords.countDocumentTerms(), bodyWords.countDocumentTerms()) >= MAX_WORD_COUNT) {
            currentOutputs.forEach(this::endUnanalyzedDocument);
        } else if (currentOutputs.size() == 1) {
            endDocument(IndexSchema.createMailboxTerm(currentOutputs.getFirst().key()), currentOutputs.getFirst());
        } else if (!currentOutputs.isEmpty()) {
            currentOutputs.forEach(this::insertRecipientDocument);
            endDocument(IndexSchema.createContentTerm(), currentOutputs.getLast());
        }
        currentOutputs.clear();
        currentBody = null;
    }

    private void insertRecipientDocument(KeyedOutput output) {
        headerWords.insertEmptyDocument();
        bodyWords.insertEmptyDocument();
        columns.forEach(HeaderColumn::insertEmptyDocument);
        addKey(IndexSchema.createRecipientTerm());
        endKeys(IndexSchema.createMailboxTerm(output.key()), output);
    }

    private void endUnanalyzedDocument(KeyedOutput output) {
        headerWords.discardDocumentTerms();
        bodyWords.discardDocumentTerms();
        columns.forEach(HeaderColumn::discardDocumentValues);
        addKey(IndexSchema.createUnanalyzedTerm());
        endDocument(IndexSchema.createMailboxTerm(output.key()), output);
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
        endMessage();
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
            columns.get(columnIndex).addValue(name, TextFolding.foldText(value));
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

    private void endDocument(BytesRef key, KeyedOutput output) {
        headerWords.endDocument();
        bodyWords.endDocument();
        columns.forEach(HeaderColumn::endDocument);
        endKeys(key, output);
    }

    private void endKeys(BytesRef key, KeyedOutput output) {
        addKey(key);
        addKey(partitionTerm);
        keys.endDocument();
        range.addSequences(output.sequence());
    }

    private void addKey(BytesRef term) {
        keys.addTerms(TermBytes.addPadding(term), new int[] {0, term.length}, 1);
    }
}
