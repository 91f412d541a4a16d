package io.stageflow.mail.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;

/**
 * Some or all messages of one mailbox in one segment. Sets of them are bits by their index here, so they cost what the
 * mailbox holds, not what the segment does.
 *
 * @param documents ascending
 * @param contentDocuments for each of {@code documents}, the one that has its words and columns
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing compares or modifies them.
record MailboxSegment(LeafReader segment, int[] documents, int[] contentDocuments) {
    /** Postings are skipped between documents that are at least this far apart. */
    private static final int MIN_SKIP_LENGTH = 1024;

    private static final int VALUE_BATCH_SIZE = 1024;

    interface ValueVisitor {
        void visitValue(int index, BytesRef value);
    }

    /** Returns the live documents of {@code segment} that have {@code mailboxTerm}. */
    static int[] listDocuments(LeafReader segment, BytesRef mailboxTerm) throws IOException {
        IntList documents = new IntArrayList();
        DocIdSetIterator postings = SharedContent.findDocuments(segment, mailboxTerm);
        Bits liveDocuments = segment.getLiveDocs();
        while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            if (liveDocuments == null || liveDocuments.get(postings.docID())) {
                documents.add(postings.docID());
            }
        }
        return documents.toIntArray();
    }

    FixedBitSet selectAll() {
        FixedBitSet messages = selectNone();
        messages.set(0, documents.length);
        return messages;
    }

    FixedBitSet selectNone() {
        return new FixedBitSet(documents.length);
    }

    /**
     * Returns the {@code messages} that have {@code term} in one of {@code fields}, or if {@code isPrefix} a term that
     * starts with it. Lucene's {@code PrefixQuery} would decode the postings of all mailboxes.
     */
    FixedBitSet filterByTerm(FixedBitSet messages, List<String> fields, BytesRef term, boolean isPrefix)
            throws IOException {
        Spans spans = new Spans();
        messages.forEach(0, documents.length, 0, index -> spans.addDocument(contentDocuments[index]));
        FixedBitSet matches = selectNone();
        if (spans.starts.isEmpty()) {
            return matches;
        }
        FixedBitSet bits = new FixedBitSet(spans.bitCount);
        for (String field : fields) {
            TermsEnum terms = segment.terms(field).iterator();
            PostingsEnum postings = null;
            for (BytesRef current = terms.seekCeil(term) == TermsEnum.SeekStatus.END ? null : terms.term();
                    current != null && (isPrefix ? StringHelper.startsWith(current, term) : current.equals(term));
                    current = isPrefix ? terms.next() : null) {
                postings = terms.postings(postings, PostingsEnum.NONE);
                spans.readPostings(postings, bits);
            }
        }
        if (!bits.scanIsEmpty()) {
            for (int index = 0, span = 0; index < documents.length; index++) {
                if (messages.get(index)) {
                    span += contentDocuments[index] >= spans.ends.getInt(span) ? 1 : 0;
                    if (bits.get(contentDocuments[index] - spans.offsets.getInt(span))) {
                        matches.set(index);
                    }
                }
            }
        }
        return matches;
    }

    void visitColumn(FixedBitSet messages, String columnName, ValueVisitor visitor) throws IOException {
        BinaryDocValues column = segment.getBinaryDocValues(columnName);
        messages.forEach(0, documents.length, 0, index -> {
            column.advanceExact(contentDocuments[index]);
            visitor.visitValue(index, column.binaryValue());
        });
    }

    /** Other threads may add to {@code sequences} through this method meanwhile. */
    void collectSequences(FixedBitSet messages, SequenceBitmap sequences) throws IOException {
        if (messages.scanIsEmpty()) {
            return;
        }
        NumericDocValues values = segment.getNumericDocValues(IndexSchema.SEQUENCE);
        int[] batch = new int[Math.min(VALUE_BATCH_SIZE, documents.length) + 1];
        long[] batchSequences = new long[batch.length];
        for (int start = 0; start < documents.length; start += VALUE_BATCH_SIZE) {
            int count = messages.intoArray(start, Math.min(start + VALUE_BATCH_SIZE, documents.length), 0, batch);
            for (int index = 0; index < count; index++) {
                batch[index] = documents[batch[index]];
            }
            values.longValues(count, batch, batchSequences, 0);
            synchronized (sequences) {
                sequences.addAll(batchSequences, count);
            }
        }
    }

    /** Ascending ranges of documents, which are adjacent in a bit set. */
    private static final class Spans {
        final IntArrayList starts = new IntArrayList();
        final IntArrayList ends = new IntArrayList();

        /** A document minus the offset of its span is its bit. */
        final IntArrayList offsets = new IntArrayList();

        int bitCount;

        void addDocument(int document) {
            if (ends.isEmpty() || document - ends.topInt() >= MIN_SKIP_LENGTH) {
                starts.add(document);
                ends.add(document);
                offsets.add(document - bitCount);
            }
            ends.set(ends.size() - 1, document + 1);
            bitCount = document + 1 - offsets.topInt();
        }

        void readPostings(PostingsEnum postings, FixedBitSet bits) throws IOException {
            for (int span = 0; span < starts.size(); ) {
                if (postings.docID() < starts.getInt(span)) {
                    postings.advance(starts.getInt(span));
                }
                postings.intoBitSet(ends.getInt(span), bits, offsets.getInt(span));
                int found = Arrays.binarySearch(ends.elements(), span, ends.size(), postings.docID());
                span = found < 0 ? ~found : found + 1;
            }
        }
    }
}
