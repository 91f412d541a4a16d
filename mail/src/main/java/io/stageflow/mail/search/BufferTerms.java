package io.stageflow.mail.search;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/// The sorted terms of a [DocumentBuffer] and their postings, from a counting sort.
final class BufferTerms extends Terms {
    private final DocumentBuffer buffer;
    private final int[] sortedTermIds;
    /// The postings of term id n are `documents[postingOffsets[n], postingOffsets[n + 1])`.
    private final int[] postingOffsets;
    private final int[] documents;

    BufferTerms(DocumentBuffer buffer) {
        this.buffer = buffer;
        this.sortedTermIds = buffer.dictionary.sortTermIds();
        this.postingOffsets = new int[sortedTermIds.length + 1];
        buffer.termIdsByDocument.forEach(this::countPostings);
        for (int termId = 1; termId < postingOffsets.length; termId++) {
            postingOffsets[termId] += postingOffsets[termId - 1];
        }
        this.documents = new int[postingOffsets[sortedTermIds.length]];
        for (int document = buffer.getDocumentCount() - 1; document >= 0; document--) {
            prependPostings(document);
        }
    }

    private void countPostings(int[] termIds) {
        for (int termId : termIds) {
            postingOffsets[termId]++;
        }
    }

    private void prependPostings(int document) {
        for (int termId : buffer.termIdsByDocument.get(document)) {
            documents[--postingOffsets[termId]] = document;
        }
    }

    @Override public TermsEnum iterator() { return new TermIterator(); }
    @Override public long size() { return sortedTermIds.length; }
    @Override public long getSumTotalTermFreq() { return documents.length; }
    @Override public long getSumDocFreq() { return documents.length; }
    @Override public int getDocCount() { return buffer.getDocumentCount(); }
    @Override public boolean hasFreqs() { return false; }
    @Override public boolean hasOffsets() { return false; }
    @Override public boolean hasPositions() { return false; }
    @Override public boolean hasPayloads() { return false; }

    private final class TermIterator extends BaseTermsEnum {
        private final BytesRef term = new BytesRef();
        private int rank = -1;

        @Override
        public @Nullable BytesRef next() {
            return ++rank < sortedTermIds.length ? term() : null;
        }

        @Override
        public SeekStatus seekCeil(BytesRef target) {
            rank = 0;
            for (int end = sortedTermIds.length; rank < end; ) {
                int middle = (rank + end) >>> 1;
                if (buffer.dictionary.getTerm(sortedTermIds[middle], term).compareTo(target) < 0) {
                    rank = middle + 1;
                } else {
                    end = middle;
                }
            }
            return rank == sortedTermIds.length ? SeekStatus.END : term().equals(target) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
        }

        @Override public void seekExact(long ord) { rank = (int) ord; }
        @Override public BytesRef term() { return buffer.dictionary.getTerm(sortedTermIds[rank], term); }
        @Override public long ord() { return rank; }
        @Override public int docFreq() { return postingOffsets[sortedTermIds[rank] + 1] - postingOffsets[sortedTermIds[rank]]; }
        @Override public long totalTermFreq() { return docFreq(); }
        @Override public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) { return new PostingIterator(postingOffsets[sortedTermIds[rank]], docFreq()); }
        @Override public ImpactsEnum impacts(int flags) { return new SlowImpactsEnum(postings(null, flags)); }
    }

    private final class PostingIterator extends PostingsEnum {
        private final int offset;
        private final int count;
        private int index;
        private int document = -1;

        PostingIterator(int offset, int count) {
            this.offset = offset;
            this.count = count;
        }

        @Override
        public int nextDoc() {
            document = index < count ? documents[offset + index++] : NO_MORE_DOCS;
            return document;
        }

        @Override public int docID() { return document; }
        @Override public int advance(int target) throws IOException { return slowAdvance(target); }
        @Override public long cost() { return count; }
        @Override public int freq() { return 1; }
        @Override public int nextPosition() { return -1; }
        @Override public int startOffset() { return -1; }
        @Override public int endOffset() { return -1; }
        @Override public @Nullable BytesRef getPayload() { return null; }
    }
}
