package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The folded values of the header fields that clients search most, stored with each document so that a substring search
 * reads no body, and the words that are only partly inverted. Each entry is the field's index in {@link #FIELD_NAMES},
 * a length of two bytes and the value.
 */
final class DocumentSummary {
    static final List<String> FIELD_NAMES = List.of("from", "to", "cc", "bcc", "subject", "date", "message-id");
    /** The index of entries that hold partly inverted words, each preceded by the separator of its kind. */
    static final int WORDS_INDEX = 127;

    static final byte BODY_SEPARATOR = 1;
    static final byte HEADER_SEPARATOR = 2;
    private static final int MAX_VALUE_BYTES = 4096;
    /** The length of an entry without a value: the field's remaining values did not fit. */
    private static final int OMITTED = 0xffff;

    /** What the index knows about one condition and one message. */
    enum Verdict {
        MATCH,
        NO_MATCH,
        UNKNOWN
    }

    private final BytesRefBuilder entries = new BytesRefBuilder();
    private int omittedFieldMask;
    private int wordsStart;

    void clear() {
        entries.clear();
        omittedFieldMask = 0;
        wordsStart = 0;
    }

    void addField(String name, String value) {
        int fieldIndex = FIELD_NAMES.indexOf(name);
        if (fieldIndex < 0 || (omittedFieldMask & (1 << fieldIndex)) != 0) {
            return;
        }
        byte[] folded = TextFolding.foldText(value);
        int length = entries.length() + folded.length <= MAX_VALUE_BYTES ? folded.length : OMITTED;
        entries.append((byte) fieldIndex);
        entries.append((byte) (length >> 8));
        entries.append((byte) length);
        if (length == OMITTED) {
            omittedFieldMask |= 1 << fieldIndex;
        } else {
            entries.append(folded, 0, length);
        }
    }

    /** Adds a word. No field may follow it. */
    void addWord(BytesRef word, boolean isInBody) {
        int end = entries.length();
        entries.grow(end + 4 + word.length + TermDictionary.PADDING_BYTES);
        byte[] bytes = entries.bytes();
        if (wordsStart == 0 || end - wordsStart > MAX_VALUE_BYTES) {
            bytes[end] = WORDS_INDEX;
            end += 3;
            wordsStart = end;
        }
        bytes[end++] = isInBody ? BODY_SEPARATOR : HEADER_SEPARATOR;
        TermDictionary.copyTerm(word.bytes, word.offset, bytes, end, word.length);
        end += word.length;
        bytes[wordsStart - 2] = (byte) ((end - wordsStart) >> 8);
        bytes[wordsStart - 1] = (byte) (end - wordsStart);
        entries.setLength(end);
    }

    ByteString toByteString() {
        return ByteString.copyFrom(entries.bytes(), 0, entries.length());
    }

    static Verdict evaluateField(BytesRef summary, int fieldIndex, Predicate<BytesRef> predicate) {
        BytesRef value = new BytesRef(summary.bytes, summary.offset, 0);
        for (int offset = summary.offset;
                offset < summary.offset + summary.length;
                offset = value.offset + value.length) {
            int length = ((summary.bytes[offset + 1] & 0xff) << 8) | (summary.bytes[offset + 2] & 0xff);
            value.offset = offset + 3;
            value.length = length == OMITTED ? 0 : length;
            if (summary.bytes[offset] == fieldIndex && (length == OMITTED || predicate.test(value))) {
                return length == OMITTED ? Verdict.UNKNOWN : Verdict.MATCH;
            }
        }
        return Verdict.NO_MATCH;
    }
}
