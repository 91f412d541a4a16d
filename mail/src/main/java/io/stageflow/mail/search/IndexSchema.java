package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.util.BytesRef;

/** The fields and terms of the index. A term has 1 to {@link #MAX_TERM_BYTES} bytes, none of which is 0. */
final class IndexSchema {
    /**
     * Increase it with a change to text extraction, tokenization or a format of this package that justifies a rebuild.
     * Nodes with different values cannot share index work.
     */
    static final int ANALYZER_VERSION = 7;
    /** Longer words are truncated in the index, and a search for one verifies its candidates. */
    static final int MAX_TERM_BYTES = 32;

    static final String BODY_WORDS = "body_words";
    static final String HEADER_WORDS = "header_words";
    /** Each document's mailbox and partition, and whether it is unanalyzed or shares content. */
    static final String KEYS = "keys";
    /** Sorted, as Lucene requires. */
    static final List<String> INVERTED_FIELDS = List.of(BODY_WORDS, HEADER_WORDS, KEYS);
    /** The numeric doc value with the output sequence. */
    static final String SEQUENCE = "sequence";
    /** The fields in which TEXT matches any substring, as their own search keys do. */
    static final List<String> SUBSTRING_FIELDS = List.of("subject", "from", "to", "cc", "bcc");

    /**
     * The column of all {@link #SUBSTRING_FIELDS}, so that TEXT reads one value per message. No field has this name.
     */
    static final String SUBSTRING_COLUMN = "SUBSTRINGS";

    /** The header fields that clients search most. Each has a {@link HeaderColumn}. */
    static final List<String> HEADER_COLUMNS =
            List.of(SUBSTRING_COLUMN, SentDays.FIELD_NAME, "message-id", "in-reply-to", "references", "list-id");

    /** No other term of {@link #KEYS} starts with it. */
    static final char PARTITION_PREFIX = 'p';

    private static final int MAILBOX_TERM_BYTES = 12;

    /** A clone avoids the search through the security providers. */
    private static final MessageDigest EMPTY_DIGEST = DigestUtils.getSha256Digest();

    private IndexSchema() {}

    /** Returns the name that the column of {@code fieldName} has, if there is one. */
    static String getColumnName(String fieldName) {
        return SUBSTRING_FIELDS.contains(fieldName) ? SUBSTRING_COLUMN : fieldName;
    }

    static FieldInfos createFieldInfos() {
        List<FieldInfo> fields = new ArrayList<>();
        INVERTED_FIELDS.forEach(name -> addField(fields, name, IndexOptions.DOCS, DocValuesType.NONE));
        HEADER_COLUMNS.forEach(name -> addField(fields, name, IndexOptions.NONE, DocValuesType.BINARY));
        addField(fields, SEQUENCE, IndexOptions.NONE, DocValuesType.NUMERIC);
        return new FieldInfos(fields.toArray(FieldInfo[]::new));
    }

    /** Returns 84 bits of a hash, because a name may be longer than a term. */
    static BytesRef createMailboxTerm(String mailbox) {
        try {
            byte[] term = ((MessageDigest) EMPTY_DIGEST.clone()).digest(mailbox.getBytes(UTF_8));
            for (int index = 0; index < MAILBOX_TERM_BYTES; index++) {
                term[index] |= Byte.MIN_VALUE;
            }
            return new BytesRef(term, 0, MAILBOX_TERM_BYTES);
        } catch (CloneNotSupportedException failure) {
            throw new IllegalStateException("the JDK's SHA-256 can be cloned", failure);
        }
    }

    static BytesRef createPartitionTerm(int partitionId) {
        return new BytesRef(PARTITION_PREFIX + Integer.toString(partitionId));
    }

    /** Returns the term of the documents whose words are not indexed, which each search scans. */
    static BytesRef createUnanalyzedTerm() {
        return new BytesRef("u");
    }

    /** See {@link SharedContent}. */
    static BytesRef createRecipientTerm() {
        return new BytesRef("r");
    }

    /** See {@link SharedContent}. */
    static BytesRef createContentTerm() {
        return new BytesRef("c");
    }

    private static void addField(List<FieldInfo> fields, String name, IndexOptions options, DocValuesType valuesType) {
        fields.add(new FieldInfo(
                name,
                fields.size(),
                false,
                options == IndexOptions.DOCS,
                false,
                options,
                valuesType,
                DocValuesSkipIndexType.NONE,
                -1,
                new HashMap<>(),
                0,
                0,
                0,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                false));
    }
}
