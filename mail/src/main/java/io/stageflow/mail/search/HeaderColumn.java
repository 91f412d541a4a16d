package io.stageflow.mail.search;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The folded values of one or several header fields of one message. They become Lucene doc values, so that a substring
 * search reads no body. Not thread-safe.
 *
 * <p>Folded text has no byte below the space, so such a byte ends each value and tells the fields of a column apart.
 */
final class HeaderColumn {
    /** Replaces the values of a field that did not fit. A document with such a field also ends with this byte. */
    private static final byte OMISSION_MARK = 0;

    private static final int MAX_FIELD_BYTES = 2048;

    private final BytesRefBuilder values = new BytesRefBuilder();
    /** The bytes of the fields, by their terminators. */
    private final int[] fieldBytes = new int[IndexSchema.SUBSTRING_FIELDS.size() + 2];

    private boolean hasOmission;

    void addValue(String fieldName, byte[] folded) {
        byte terminator = getTerminator(fieldName);
        if (fieldBytes[terminator] > MAX_FIELD_BYTES) {
            return;
        }
        fieldBytes[terminator] += folded.length + 1;
        if (fieldBytes[terminator] <= MAX_FIELD_BYTES) {
            values.append(folded, 0, folded.length);
        } else {
            values.append(OMISSION_MARK);
            hasOmission = true;
        }
        values.append(terminator);
    }

    /** Whether one of a document's {@code values} satisfies {@code field}. */
    static boolean hasMatch(BytesRef values, CompiledCondition.FieldValue field) {
        return values.length > 0
                && field.predicate().test(values)
                && isInField(values, field.name(), field.predicate());
    }

    /** Whether a document's {@code values} lack one of {@code fieldName}. */
    static boolean hasOmission(BytesRef values, String fieldName) {
        return endsWithOmission(values) && isInField(values, fieldName, HeaderColumn::endsWithOmission);
    }

    private static boolean endsWithOmission(BytesRef values) {
        return values.length > 0 && values.bytes[values.offset + values.length - 1] == OMISSION_MARK;
    }

    /** Whether {@code predicate}, which holds for {@code values} as a whole, holds for a value of {@code fieldName}. */
    private static boolean isInField(BytesRef values, String fieldName, Predicate<BytesRef> predicate) {
        if (!IndexSchema.SUBSTRING_FIELDS.contains(fieldName)) {
            return true;
        }
        byte terminator = getTerminator(fieldName);
        for (int start = values.offset, index = start; index < values.offset + values.length; index++) {
            if (values.bytes[index] > OMISSION_MARK && values.bytes[index] < ' ') {
                if (values.bytes[index] == terminator
                        && predicate.test(new BytesRef(values.bytes, start, index - start))) {
                    return true;
                }
                start = index + 1;
            }
        }
        return false;
    }

    private static byte getTerminator(String fieldName) {
        return (byte) (IndexSchema.SUBSTRING_FIELDS.indexOf(fieldName) + 2);
    }

    void clear() {
        values.clear();
        Arrays.fill(fieldBytes, 0);
        hasOmission = false;
    }

    int measureEncoding() {
        return Character.BYTES + values.length() + (hasOmission ? 1 : 0);
    }

    void encodeValues(ByteBuffer target) {
        target.putChar((char) (measureEncoding() - Character.BYTES)).put(values.bytes(), 0, values.length());
        if (hasOmission) {
            target.put(OMISSION_MARK);
        }
    }

    /** Returns a view of the encoded values at the position of {@code source}, and advances the position. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer of a summary wraps an array from its start.
    static BytesRef decodeValues(ByteBuffer source) {
        int length = source.getChar();
        source.position(source.position() + length);
        return new BytesRef(source.array(), source.position() - length, length);
    }
}
