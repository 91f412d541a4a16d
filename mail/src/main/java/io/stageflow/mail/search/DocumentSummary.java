package io.stageflow.mail.search;

import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The folded values of the header fields that clients search most, stored with each document so that a substring search
 * reads no body. Each entry is the field's index in {@link #FIELD_NAMES}, a length of two bytes and the value.
 */
final class DocumentSummary {
    static final List<String> FIELD_NAMES = List.of("from", "to", "cc", "bcc", "subject", "date", "message-id");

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
    private int summaryStart;

    /** Discards the bytes from {@code offset}, where the next summary then starts. */
    void truncate(int offset) {
        entries.setLength(offset);
        summaryStart = offset;
        omittedFieldMask = 0;
    }

    /** Starts the next summary and returns its offset. */
    int endSummary() {
        truncate(entries.length());
        return summaryStart;
    }

    /** Appends a copy of the previous summary, which starts at {@code offset}. */
    void repeatSummary(int offset) {
        entries.append(entries.bytes(), offset, summaryStart - offset);
    }

    static boolean hasField(String name) {
        // Comparing lengths first is faster than hashing the name.
        return switch (name.length()) {
            case 2, 3, 4, 7, 10 -> FIELD_NAMES.contains(name);
            default -> false;
        };
    }

    void addField(String name, String value) {
        int fieldIndex = FIELD_NAMES.indexOf(name);
        if (fieldIndex < 0 || (omittedFieldMask & (1 << fieldIndex)) != 0) {
            return;
        }
        byte[] folded = TextFolding.foldText(value);
        int length = entries.length() - summaryStart + folded.length <= MAX_VALUE_BYTES ? folded.length : OMITTED;
        entries.append((byte) fieldIndex);
        entries.append((byte) (length >> 8));
        entries.append((byte) length);
        if (length == OMITTED) {
            omittedFieldMask |= 1 << fieldIndex;
        } else {
            entries.append(folded, 0, length);
        }
    }

    byte[] getBytes() {
        return entries.bytes();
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
