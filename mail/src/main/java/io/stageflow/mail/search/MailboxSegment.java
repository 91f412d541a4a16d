package io.stageflow.mail.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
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
 */
final class MailboxSegment implements MessageSet {
    /** Postings are skipped between documents that are at least this far apart. */
    private static final int MIN_SKIP_LENGTH = 1024;

    private static final int VALUE_BATCH_SIZE = 1024;

    private final LeafReader segment;
    private final int[] documents;

    /** For each of {@code documents}, the one that has its words and columns. */
    private final int[] contentDocuments;

    private final List<Span> spans = new ArrayList<>();
    private final int[] spanEndDocuments;
    private int bitCount;

    /**
     * The messages up to {@code endIndex} whose content documents are close together. Postings are read into a bit set
     * in which the spans are adjacent, so a document's bit is {@code bitOffset} below it.
     */
    private record Span(int endIndex, int startDocument, int endDocument, int bitOffset) {}

    /** {@code documents} ascend, and are not empty. */
    MailboxSegment(LeafReader segment, int[] documents) throws IOException {
        this.segment = segment;
        this.documents = documents;
        this.contentDocuments = SharedContent.findContentDocuments(segment, documents);
        for (int start = 0, end = 1; start < documents.length; start = end++) {
            while (end < documents.length && contentDocuments[end] - contentDocuments[end - 1] < MIN_SKIP_LENGTH) {
                end++;
            }
            Span span = new Span(
                    end, contentDocuments[start], contentDocuments[end - 1] + 1, contentDocuments[start] - bitCount);
            spans.add(span);
            bitCount = span.endDocument() - span.bitOffset();
        }
        this.spanEndDocuments = spans.stream().mapToInt(Span::endDocument).toArray();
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

    /** Lucene's {@code PrefixQuery} would decode the postings of all mailboxes. */
    @Override
    public FixedBitSet filterByTerm(FixedBitSet messages, List<String> fields, BytesRef term, boolean isPrefix)
            throws IOException {
        FixedBitSet matches = selectNone();
        if (messages.scanIsEmpty()) {
            return matches;
        }
        FixedBitSet bits = new FixedBitSet(bitCount);
        for (String field : fields) {
            TermsEnum terms = segment.terms(field).iterator();
            PostingsEnum postings = null;
            for (BytesRef current = terms.seekCeil(term) == TermsEnum.SeekStatus.END ? null : terms.term();
                    current != null && (isPrefix ? StringHelper.startsWith(current, term) : current.equals(term));
                    current = isPrefix ? terms.next() : null) {
                if (TextFolding.isCharacterEnd(
                        current.bytes, current.offset + term.length, current.offset + current.length)) {
                    postings = terms.postings(postings, PostingsEnum.NONE);
                    readPostings(postings, bits);
                }
            }
        }
        if (bits.scanIsEmpty()) {
            return matches;
        }
        long[] words = matches.getBits();
        int index = 0;
        for (Span span : spans) {
            for (; index < span.endIndex(); index++) {
                int bit = contentDocuments[index] - span.bitOffset();
                // The processor could not predict a branch here.
                words[index >> 6] |= ((bits.getBits()[bit >> 6] >>> bit) & 1) << index;
            }
        }
        matches.and(messages);
        return matches;
    }

    @Override
    public void visitColumn(FixedBitSet messages, String columnName, ValueVisitor visitor) throws IOException {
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

    private void readPostings(PostingsEnum postings, FixedBitSet bits) throws IOException {
        for (int index = 0; index < spans.size(); ) {
            Span span = spans.get(index);
            if (postings.docID() < span.startDocument()) {
                postings.advance(span.startDocument());
            }
            postings.intoBitSet(span.endDocument(), bits, span.bitOffset());
            int found = Arrays.binarySearch(spanEndDocuments, index, spans.size(), postings.docID());
            index = found < 0 ? ~found : found + 1;
        }
    }
}
