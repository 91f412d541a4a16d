package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.AsciiSplitter;
import io.stageflow.mail.mime.ByteSearch;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.mime.HeaderParser;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.mime.RepeatFilter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces one message at a time to its summary: the terms and column values that the index stores. The score stage
 * feeds it from its own parse, so that the index need not read and parse the body again. The package documentation has
 * the format. Not thread-safe.
 */
public final class MessageSummarizer extends MessageTokenizer implements RepeatFilter.WordHandler {
    private static final Map<String, Integer> COLUMN_INDEXES = Stream.concat(
                    IndexSchema.SUBSTRING_FIELDS.stream(), IndexSchema.HEADER_COLUMNS.stream())
            .collect(Collectors.toMap(
                    name -> name, name -> IndexSchema.HEADER_COLUMNS.indexOf(IndexSchema.getColumnName(name))));

    private final TermList headerWords;
    private final TermList bodyWords;
    private final List<HeaderColumn> columns =
            IndexSchema.HEADER_COLUMNS.stream().map(_ -> new HeaderColumn()).toList();

    /** Header fields that need no decoding. Tokenizing them together is faster than one at a time. */
    private final byte[] plainFields = new byte[4 * BLOCK_LENGTH];

    private final int[] numberBounds = new int[MAX_WORD_BYTES + BLOCK_LENGTH];
    private final int[] wordBounds = new int[AsciiSplitter.BOUNDS_LENGTH];
    private final int[] otherIndexes = new int[AsciiSplitter.BOUNDS_LENGTH / 2];
    private int plainFieldsLength;

    /** A message with {@code maxWordCount} distinct words in its body or in its header gets no summary. */
    public MessageSummarizer(int maxWordCount) {
        headerWords = new TermList(maxWordCount);
        bodyWords = new TermList(maxWordCount);
    }

    /** Precedes the events of a {@link MimeExtractor}. */
    @Override
    public void startMessage() {
        super.startMessage();
        headerWords.clear();
        bodyWords.clear();
        columns.forEach(HeaderColumn::clear);
        plainFieldsLength = 0;
    }

    /**
     * Follows the events, and returns the summary or null. {@code headerPrefix} holds the complete fields that precede
     * the stored body. None of them may be a Date field or have a column.
     */
    public byte @Nullable [] finishMessage(byte[] headerPrefix) throws IOException {
        HeaderParser.parseFields(headerPrefix, this);
        endMessage();
        return encodeSummary(headerPrefix);
    }

    /** Returns the summary or null. See {@link #tokenizeMessage} for the parameters. */
    byte @Nullable [] summarizeMessage(byte[] headerPrefix, Body body, List<Long> attachmentOffsets)
            throws IOException {
        tokenizeMessage(headerPrefix, body, attachmentOffsets);
        return encodeSummary(headerPrefix);
    }

    /** Whether {@code summary} has this analyzer's version and {@code headerPrefix}. */
    static boolean isUsable(ByteBuffer summary, ByteBuffer headerPrefix) {
        ByteBuffer input = summary.slice();
        int prefixLength = headerPrefix.remaining();
        return input.remaining() >= 2 * Integer.BYTES + prefixLength
                && input.getInt() == IndexSchema.ANALYZER_VERSION
                && input.getInt() == prefixLength
                && input.slice(input.position(), prefixLength).equals(headerPrefix);
    }

    /** Advances {@code summary} to its terms. */
    static void skipHeader(ByteBuffer summary) {
        summary.position(2 * Integer.BYTES + summary.getInt(Integer.BYTES));
    }

    private byte @Nullable [] encodeSummary(byte[] headerPrefix) {
        flushPlainFields();
        headerWords.endTerms();
        bodyWords.endTerms();
        if (isFinished()) {
            return null;
        }
        int sizeBytes = 2 * Integer.BYTES
                + headerPrefix.length
                + headerWords.measureEncoding()
                + bodyWords.measureEncoding()
                + TermBytes.PADDING_BYTES;
        for (HeaderColumn column : columns) {
            sizeBytes += column.measureEncoding();
        }
        ByteBuffer summary = ByteBuffer.allocate(sizeBytes)
                .putInt(IndexSchema.ANALYZER_VERSION)
                .putInt(headerPrefix.length)
                .put(headerPrefix);
        headerWords.encodeTerms(summary);
        bodyWords.encodeTerms(summary);
        columns.forEach(column -> column.encodeValues(summary));
        return summary.array();
    }

    @Override
    public boolean isFinished() {
        return headerWords.isFull() || bodyWords.isFull();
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
    void addText(char[] text, int offset, int length) {
        if (!isFinished()) {
            super.addText(text, offset, length);
        }
    }

    /** Symbols separate the words of the index. */
    @Override
    public void onFilteredText(char[] text, int offset, int length, RepeatFilter.Words words) {
        byte[] bytes = words.bytes();
        int boundCount = 0;
        int otherCount = isFinished() ? 0 : bodyWords.addShortLetterWords(words, otherIndexes);
        for (int position = 0; position < otherCount; position++) {
            int start = words.bounds()[2 * otherIndexes[position]];
            int end = words.bounds()[2 * otherIndexes[position] + 1];
            for (int symbol = findSymbol(bytes, start); symbol < end; symbol = findSymbol(bytes, start)) {
                wordBounds[boundCount] = start;
                wordBounds[boundCount + 1] = symbol;
                boundCount += symbol > start ? 2 : 0;
                start = symbol + 1;
            }
            wordBounds[boundCount] = start;
            wordBounds[boundCount + 1] = end;
            boundCount += end > start ? 2 : 0;
        }
        onWords(bytes, wordBounds, boundCount / 2);
    }

    /** Returns the first index from {@code start} on that has no letter or digit, which have bit 4 or 6. */
    private static int findSymbol(byte[] folded, int start) {
        if (folded[start] < '0') {
            return start;
        }
        for (int index = start + 1; ; index += Long.BYTES) {
            long bytes = ByteSearch.readWord(folded, index);
            long marks = ~(bytes | (bytes >>> 2)) & 0x1010101010101010L;
            if (marks != 0) {
                return index + (Long.numberOfTrailingZeros(marks) >>> 3);
            }
        }
    }

    @Override
    void onWords(byte[] text, int[] bounds, int wordCount) {
        if (isInBody) {
            bodyWords.addWords(text, bounds, wordCount);
            bodyWords.addWords(text, numberBounds, EmbeddedNumbers.findAll(text, bounds, wordCount, numberBounds));
        } else {
            headerWords.addWords(text, bounds, wordCount);
        }
    }

    @Override
    void onWord(byte[] word, int offset, int length) {
        wordBounds[0] = offset;
        wordBounds[1] = offset + length;
        onWords(word, wordBounds, 1);
    }

    @Override
    void onMessageField(String name, String value) {
        int columnIndex = COLUMN_INDEXES.getOrDefault(name, -1);
        if (columnIndex >= 0) {
            columns.get(columnIndex).addValue(name, TextFolding.foldText(value));
        }
    }

    private void flushPlainFields() {
        isInBody = false;
        addAsciiText(plainFields, plainFieldsLength);
        endWord();
        plainFieldsLength = 0;
    }
}
