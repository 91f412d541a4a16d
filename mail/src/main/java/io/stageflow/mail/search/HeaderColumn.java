package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.IndexedRange;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The folded values of one header field for the documents of a range. They become Lucene doc values, so that a
 * substring search reads no body. Not thread-safe.
 *
 * <p>Folded text has no byte below the space, so such bytes can end values.
 */
final class HeaderColumn {
    static final byte VALUE_END = '\n';
    /** The last byte of a document whose remaining values did not fit. */
    static final byte OMISSION_MARK = 0;

    private static final int MAX_DOCUMENT_BYTES = 2048;

    private final BytesRefBuilder values = new BytesRefBuilder();
    private final IndexedRange.Column.Builder column = IndexedRange.Column.newBuilder();
    private int documentStart;
    private boolean hasOmission;

    void addValue(byte[] folded) {
        if (values.length() - documentStart + folded.length < MAX_DOCUMENT_BYTES) {
            values.append(folded, 0, folded.length);
            values.append(VALUE_END);
        } else {
            hasOmission = true;
        }
    }

    /** Adds a document without values before the current one. */
    void insertEmptyDocument() {
        column.addLengths(0);
    }

    void discardDocumentValues() {
        values.setLength(documentStart);
    }

    void endDocument() {
        if (hasOmission) {
            values.append(OMISSION_MARK);
            hasOmission = false;
        }
        column.addLengths(values.length() - documentStart);
        documentStart = values.length();
    }

    int getSizeBytes() {
        return values.length();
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
