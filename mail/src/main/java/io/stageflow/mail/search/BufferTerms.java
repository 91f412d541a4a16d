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

/** The sorted terms of a {@link DocumentBuffer} and their postings, from a counting sort. */
final class BufferTerms extends Terms {
    private final DocumentBuffer buffer;
    private final int termCount;
    /**
     * The term of rank n is {@code termBytes[termOffsets[n], termOffsets[n + 1])}, and its postings are laid out
     * likewise. Lucene then reads memory sequentially; the cache misses happen in the short loops below, where they
     * overlap.
     */
    private final int[] termOffsets;

    private final byte[] termBytes;
    private final int[] postingOffsets;
    private final int[] documents;

    BufferTerms(DocumentBuffer buffer) {
        this.buffer = buffer;
        int[] sortedTermIds = buffer.dictionary.sortTermIds();
        termCount = sortedTermIds.length;
        termOffsets = new int[termCount + 1];
        postingOffsets = new int[termCount + 1];
        // By term id: first the number of postings, then the position of the next one.
        int[] cursors = new int[termCount];
        buffer.termIdsByDocument.forEach(termIds -> countPostings(termIds, cursors));
        BytesRef term = new BytesRef();
        for (int rank = 0; rank < termCount; rank++) {
            termOffsets[rank + 1] = termOffsets[rank] + buffer.dictionary.getTerm(sortedTermIds[rank], term).length;
            postingOffsets[rank + 1] = postingOffsets[rank] + cursors[sortedTermIds[rank]];
            cursors[sortedTermIds[rank]] = postingOffsets[rank];
        }
        termBytes = new byte[termOffsets[termCount] + TermDictionary.PADDING_BYTES];
        for (int rank = 0; rank < termCount; rank++) {
            buffer.dictionary.getTerm(sortedTermIds[rank], term);
            TermDictionary.copyTerm(term.bytes, term.offset, termBytes, termOffsets[rank], term.length);
        }
        documents = new int[postingOffsets[termCount]];
        for (int document = 0; document < buffer.getDocumentCount(); document++) {
            appendPostings(document, cursors);
        }
    }

    private static void countPostings(int[] termIds, int[] counts) {
        for (int termId : termIds) {
            counts[termId]++;
        }
    }

    private void appendPostings(int document, int[] cursors) {
        for (int termId : buffer.termIdsByDocument.get(document)) {
            documents[cursors[termId]++] = document;
        }
    }

    @Override
    public TermsEnum iterator() {
        return new TermIterator();
    }

    @Override
    public long size() {
        return termCount;
    }

    @Override
    public long getSumTotalTermFreq() {
        return documents.length;
    }

    @Override
    public long getSumDocFreq() {
        return documents.length;
    }

    @Override
    public int getDocCount() {
        return buffer.getDocumentCount();
    }

    @Override
    public boolean hasFreqs() {
        return false;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPositions() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    private final class TermIterator extends BaseTermsEnum {
        private final BytesRef term = new BytesRef(termBytes);
        private int rank = -1;

        @Override
        public @Nullable BytesRef next() {
            return ++rank < termCount ? term() : null;
        }

        @Override
        public SeekStatus seekCeil(BytesRef target) {
            rank = 0;
            for (int end = termCount; rank < end; ) {
                int middle = (rank + end) >>> 1;
                if (getTerm(middle).compareTo(target) < 0) {
                    rank = middle + 1;
                } else {
                    end = middle;
                }
            }
            return rank == termCount ? SeekStatus.END : term().equals(target) ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
        }

        private BytesRef getTerm(int termRank) {
            term.offset = termOffsets[termRank];
            term.length = termOffsets[termRank + 1] - term.offset;
            return term;
        }

        @Override
        public void seekExact(long ord) {
            rank = (int) ord;
        }

        @Override
        public BytesRef term() {
            return getTerm(rank);
        }

        @Override
        public long ord() {
            return rank;
        }

        @Override
        public int docFreq() {
            return postingOffsets[rank + 1] - postingOffsets[rank];
        }

        @Override
        public long totalTermFreq() {
            return docFreq();
        }

        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) {
            return new PostingIterator(postingOffsets[rank], docFreq());
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            return new SlowImpactsEnum(postings(null, flags));
        }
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

        @Override
        public int docID() {
            return document;
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public long cost() {
            return count;
        }

        @Override
        public int freq() {
            return 1;
        }

        @Override
        public int nextPosition() {
            return -1;
        }

        @Override
        public int startOffset() {
            return -1;
        }

        @Override
        public int endOffset() {
            return -1;
        }

        @Override
        public @Nullable BytesRef getPayload() {
            return null;
        }
    }
}
