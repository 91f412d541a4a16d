package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.apache.lucene.util.BytesRef;

/** The fields and terms of the index. */
final class IndexSchema {
    /** Increase it with any change to text extraction, tokenization, {@link DocumentSummary} or this class. */
    static final int ANALYZER_VERSION = 2;

    /** The only inverted field, without frequencies or positions. The first byte of a term is its kind. */
    static final String TERMS_FIELD = "terms";
    /** Numeric doc values: the output sequence. */
    static final String SEQUENCE_FIELD = "sequence";
    /** Binary doc values: the {@link DocumentSummary}. */
    static final String SUMMARY_FIELD = "summary";

    /** Term kind: a word of the body. */
    static final byte BODY_WORD = 'b';
    /** Term kind: a word that occurs only in header fields. */
    static final byte HEADER_WORD = 'h';
    /** Term kind, with an empty value: the words are not indexed, so each search scans the message. */
    static final byte UNANALYZED = 'u';
    /** The encoded terms of such a message. */
    static final ByteString UNANALYZED_TERMS = ByteString.copyFrom(new byte[] {1, UNANALYZED});
    /** Longer words are truncated in the index, and a search for one verifies its candidates. */
    static final int MAX_WORD_BYTES = 32;

    private static final int MIN_INVERTED_BYTES = 3;
    private static final byte MAILBOX = 'm';
    private static final byte IDENTIFIER = 'i';

    private IndexSchema() {}

    /**
     * Returns how much of a padded word is inverted: up to its first digit, but at least three bytes. Most distinct
     * words of mail are numbers and identifiers that occur once, and a term costs far more than a posting, so the
     * document stores such words whole in its {@link DocumentSummary} instead.
     */
    static int findInvertedLength(byte[] word, int offset, int length) {
        for (int index = 0; index < length; index += Long.BYTES) {
            // Of the bytes of a word, only digits have both high bits clear.
            long bytes = (long) TermDictionary.LONG_VIEW.get(word, offset + index);
            int digitIndex =
                    index + Long.numberOfLeadingZeros(~(bytes | (bytes << 1)) & 0x8080808080808080L) / Byte.SIZE;
            if (digitIndex < Math.min(length, index + Long.BYTES)) {
                return Math.min(length, Math.max(digitIndex + 1, MIN_INVERTED_BYTES));
            }
        }
        return length;
    }

    static BytesRef createTerm(byte kind, byte[] value) {
        return new BytesRef(
                ByteBuffer.allocate(1 + value.length).put(kind).put(value).array());
    }

    static BytesRef createMailboxTerm(String mailbox) {
        return createTerm(MAILBOX, mailbox.getBytes(UTF_8));
    }

    static BytesRef createIdentifierTerm(int partitionId, long sequence) {
        return createTerm(
                IDENTIFIER,
                ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                        .putInt(partitionId)
                        .putLong(sequence)
                        .array());
    }

    /** Returns the common prefix of the identifier terms of a partition. */
    static BytesRef createPartitionPrefix(int partitionId) {
        return createTerm(
                IDENTIFIER,
                ByteBuffer.allocate(Integer.BYTES).putInt(partitionId).array());
    }
}
