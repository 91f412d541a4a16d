package io.stageflow.mail.search;

import io.stageflow.mail.proto.PostingsTrailer;
import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms of one field of a {@link PostingsReader}. */
final class TermIterator extends BaseTermsEnum {
    private static final int SEEK_POINT_BYTES = 2 * Long.BYTES;

    private final IndexInput input;
    private final PostingsTrailer.Field layout;
    /** At the first entry of the current term. */
    private final EntryCursor cursor;

    private final TermEntry current = new TermEntry(IndexSchema.MAX_TERM_BYTES);
    private final BytesRef term = new BytesRef(current.bytes);

    TermIterator(IndexInput input, PostingsTrailer.Field layout) {
        this.input = input.clone();
        this.layout = layout;
        // A lookup reads about 1 KiB, and each further page would cost a system call.
        this.cursor = new EntryCursor(input, layout, 2 * PostingsWriter.MAX_ENTRY_BYTES);
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) throws IOException {
        long head = TermBytes.readHead(TermBytes.addPadding(target), 0, Math.min(target.length, Long.BYTES));
        long startOffset = layout.getEntriesOffset();
        for (int low = 0, high = layout.getSeekPointCount(); low < high; ) {
            int middle = (low + high) >>> 1;
            input.seek(layout.getSeekTableOffset() + (long) SEEK_POINT_BYTES * middle);
            if (Long.compareUnsigned(input.readLong(), head) < 0) {
                startOffset = input.readLong();
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        cursor.seekEntry(startOffset);
        current.head = 0;
        while (next() != null) {
            int order = term.compareTo(target);
            if (order >= 0) {
                return order == 0 ? SeekStatus.FOUND : SeekStatus.NOT_FOUND;
            }
        }
        return SeekStatus.END;
    }

    @Override
    public @Nullable BytesRef next() throws IOException {
        while (cursor.readEntry()) {
            if (cursor.compareTerms(current) != 0) {
                current.startEntry(cursor.bytes, cursor.termOffset, cursor.termLength, 0);
                term.length = cursor.termLength;
                return term;
            }
        }
        return null;
    }

    @Override
    public BytesRef term() {
        return term;
    }

    @Override
    public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
        PostingsIterator postings = reuse instanceof PostingsIterator reusable && reusable.owner.equals(this)
                ? reusable
                : new PostingsIterator(this, new EntryCursor(input, layout));
        postings.startTerm(cursor);
        return postings;
    }

    @Override
    public int docFreq() throws IOException {
        int documentCount = 0;
        for (PostingsEnum postings = postings(null, PostingsEnum.NONE);
                postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; ) {
            documentCount++;
        }
        return documentCount;
    }

    @Override
    public long totalTermFreq() throws IOException {
        return docFreq();
    }

    @Override
    public ImpactsEnum impacts(int flags) throws IOException {
        return new SlowImpactsEnum(postings(null, flags));
    }

    @Override
    public void seekExact(long ordinal) {
        throw new UnsupportedOperationException("terms have no ordinals");
    }

    @Override
    public long ord() {
        throw new UnsupportedOperationException("terms have no ordinals");
    }
}
