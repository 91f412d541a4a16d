package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** The fields and terms of the index. A term has 1 to {@link #MAX_TERM_BYTES} bytes, none of which is 0. */
final class IndexSchema {
    /** Increase it with any change to text extraction, tokenization or a format of this package. */
    static final int ANALYZER_VERSION = 3;

    /** Longer words are truncated in the index, and a search for one verifies its candidates. */
    static final int MAX_TERM_BYTES = 32;

    private static final int MAILBOX_TERM_BYTES = 12;

    enum Field {
        /** Each document's mailbox and partition, and whether it is unanalyzed. */
        KEYS(0),
        HEADER_WORDS(1),
        BODY_WORDS(2);

        /** The field's position in a segment. */
        final int number;

        Field(int number) {
            this.number = number;
        }
    }

    private IndexSchema() {}

    /** Returns 84 bits of a hash, because a name may be longer than a term. */
    static byte[] createMailboxTerm(String mailbox) {
        try {
            byte[] term = Arrays.copyOf(
                    MessageDigest.getInstance("SHA-256").digest(mailbox.getBytes(UTF_8)), MAILBOX_TERM_BYTES);
            for (int index = 0; index < term.length; index++) {
                term[index] |= Byte.MIN_VALUE;
            }
            return term;
        } catch (NoSuchAlgorithmException failure) {
            throw new IllegalStateException("every Java platform has SHA-256", failure);
        }
    }

    static byte[] createPartitionTerm(int partitionId) {
        return ("p" + partitionId).getBytes(UTF_8);
    }

    /** Returns the term of the documents whose words are not indexed, which each search scans. */
    static byte[] createUnanalyzedTerm() {
        return new byte[] {'u'};
    }
}
