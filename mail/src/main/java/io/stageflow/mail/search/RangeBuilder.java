package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.mail.proto.IndexOutput;
import io.stageflow.mail.proto.IndexedRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Turns the messages of one range into an {@code IndexedRange}. It keeps its arrays for the next range. Not
 * thread-safe.
 */
final class RangeBuilder {
    /** A message with this many distinct words in its body or in its header is scanned by each search instead. */
    private static final int MAX_WORD_COUNT = 40_000;

    /** The values of one {@link HeaderColumn} for the documents so far. */
    private static final class RangeColumn {
        final BytesRefBuilder values = new BytesRefBuilder();
        final IndexedRange.Column.Builder column = IndexedRange.Column.newBuilder();
        int documentStart;

        void endDocument() {
            column.addLengths(values.length() - documentStart);
            documentStart = values.length();
        }

        /** Returns the column, and then empties it. */
        IndexedRange.Column flushColumn() {
            IndexedRange.Column result = column.setValues(ByteString.copyFrom(values.bytes(), 0, documentStart))
                    .build();
            column.clear();
            values.clear();
            documentStart = 0;
            return result;
        }
    }

    private final FieldInverter keys = new FieldInverter();
    private final FieldInverter headerWords = new FieldInverter();
    private final FieldInverter bodyWords = new FieldInverter();

    /** In the order of {@link IndexSchema#INVERTED_FIELDS}. */
    private final List<FieldInverter> fields = List.of(bodyWords, headerWords, keys);

    private final TermSorter sorter = new TermSorter();
    private final List<RangeColumn> columns =
            IndexSchema.HEADER_COLUMNS.stream().map(_ -> new RangeColumn()).toList();
    private final IndexedRange.Builder range = IndexedRange.newBuilder();
    private final ByteBuffersDataOutput postings = ByteBuffersDataOutput.newResettableInstance();
    private final MessageSummarizer summarizer = new MessageSummarizer(MAX_WORD_COUNT);

    /** The outputs of the current message. Its document stays open, because more recipients may follow. */
    private final List<KeyedOutput> currentOutputs = new ArrayList<>();

    /** The body or the summary from which the current message was added. */
    private @Nullable Object currentSource;

    private int readCount;
    private int summarizedCount;
    private boolean isCurrentAnalyzed;
    private byte[] summaryBytes = {};
    private BytesRef partitionTerm = new BytesRef();

    void startRange(int partitionId) {
        partitionTerm = IndexSchema.createPartitionTerm(partitionId);
        readCount = 0;
        summarizedCount = 0;
    }

    double getSummarizedShare() {
        return (double) summarizedCount / Math.max(1, summarizedCount + readCount);
    }

    /** Adds a message; sequences must ascend. After an exception, the next call must be {@link #addUnanalyzed}. */
    void addMessage(KeyedOutput output, Body body) throws IOException {
        if (!addRecipient(output, body)) {
            readCount++;
            IndexOutput stored = IndexOutputs.decodeOutput(output);
            byte[] summary = summarizer.summarizeMessage(
                    stored.getHeaderPrefix().toByteArray(), body, stored.getAttachmentOffsetsList());
            startMessage(output, body, summary == null ? null : ByteBuffer.wrap(summary));
        }
    }

    /** Like {@link #addMessage}, for a {@code summary} that {@linkplain MessageSummarizer#isUsable is usable}. */
    void addSummary(KeyedOutput output, ByteBuffer summary) {
        if (!addRecipient(output, summary)) {
            summarizedCount++;
            int length = summary.remaining();
            summaryBytes = ArrayUtil.growNoCopy(summaryBytes, length);
            summary.get(summary.position(), summaryBytes, 0, length);
            startMessage(output, summary, ByteBuffer.wrap(summaryBytes, 0, length));
        }
    }

    /** Adds {@code output} to the current message if it belongs there, and otherwise ends that message. */
    private boolean addRecipient(KeyedOutput output, Object source) {
        if (isCurrentMessage(output) && source.equals(currentSource)) {
            currentOutputs.add(output);
            return true;
        }
        endMessage();
        return false;
    }

    private void startMessage(KeyedOutput output, Object source, @Nullable ByteBuffer summary) {
        if (summary != null) {
            MessageSummarizer.skipHeader(summary);
            headerWords.addEncodedTerms(summary);
            bodyWords.addEncodedTerms(summary);
            columns.forEach(column -> column.values.append(HeaderColumn.decodeValues(summary)));
        }
        isCurrentAnalyzed = summary != null;
        currentSource = source;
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
        if (!isCurrentAnalyzed) {
            currentOutputs.forEach(this::endUnanalyzedDocument);
        } else if (currentOutputs.size() == 1) {
            endDocument(IndexSchema.createMailboxTerm(currentOutputs.getFirst().key()), currentOutputs.getFirst());
        } else if (!currentOutputs.isEmpty()) {
            currentOutputs.forEach(this::insertRecipientDocument);
            endDocument(IndexSchema.createContentTerm(), currentOutputs.getLast());
        }
        currentOutputs.clear();
        currentSource = null;
    }

    private void insertRecipientDocument(KeyedOutput output) {
        headerWords.insertEmptyDocument();
        bodyWords.insertEmptyDocument();
        columns.forEach(column -> column.column.addLengths(0));
        addKey(IndexSchema.createRecipientTerm());
        endKeys(IndexSchema.createMailboxTerm(output.key()), output);
    }

    private void endUnanalyzedDocument(KeyedOutput output) {
        headerWords.discardDocumentTerms();
        bodyWords.discardDocumentTerms();
        columns.forEach(column -> column.values.setLength(column.documentStart));
        addKey(IndexSchema.createUnanalyzedTerm());
        endDocument(IndexSchema.createMailboxTerm(output.key()), output);
    }

    /** Returns the estimated heap size of the documents so far. */
    long getSizeBytes() {
        long sizeBytes = keys.getSizeBytes() + headerWords.getSizeBytes() + bodyWords.getSizeBytes();
        for (RangeColumn column : columns) {
            sizeBytes += 2L * column.values.length();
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

    private void endDocument(BytesRef key, KeyedOutput output) {
        headerWords.endDocument();
        bodyWords.endDocument();
        columns.forEach(RangeColumn::endDocument);
        endKeys(key, output);
    }

    private void endKeys(BytesRef key, KeyedOutput output) {
        addKey(key);
        addKey(partitionTerm);
        keys.endDocument();
        range.addSequences(output.sequence());
    }

    private void addKey(BytesRef term) {
        keys.addTerm(TermBytes.addPadding(term), term.length);
    }
}
