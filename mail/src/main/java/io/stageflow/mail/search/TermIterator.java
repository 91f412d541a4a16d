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
    private final IndexInput input;
    private final PostingsTrailer.Field layout;
    /** At the first entry of the current term. */
    private final EntryCursor cursor;

    private final TermEntry current = new TermEntry(IndexSchema.MAX_TERM_BYTES);
    private final BytesRef term = new BytesRef(current.bytes);

    TermIterator(IndexInput input, PostingsTrailer.Field layout) {
        this.input = input;
        this.layout = layout;
        // A lookup reads about 1 KiB, and each further page would cost a system call.
        this.cursor = new EntryCursor(input, layout, 2 * PostingsWriter.MAX_ENTRY_BYTES);
    }

    @Override
    public SeekStatus seekCeil(BytesRef target) throws IOException {
        current.startEntry(TermBytes.addPadding(target), 0, Math.min(target.length, IndexSchema.MAX_TERM_BYTES), 0);
        cursor.seekBefore(current);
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
        if (!cursor.advanceEntry(current, DocIdSetIterator.NO_MORE_DOCS)) {
            return null;
        }
        current.startEntry(cursor.bytes, cursor.termOffset, cursor.termLength, 0);
        term.length = cursor.termLength;
        return term;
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
