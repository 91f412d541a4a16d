package io.stageflow.mail.search;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The documents of one term. {@code advance} skips whole entries without reading them. */
final class PostingsIterator extends PostingsEnum {
    final TermIterator owner;
    private final EntryCursor cursor;
    private final TermEntry term = new TermEntry(IndexSchema.MAX_TERM_BYTES);
    private final int[] documents = new int[PostingsWriter.MAX_GAPS_BYTES + 1];
    /** The last document in {@code documents}, or -1 before the first entry. */
    private int lastDocument;

    private int nextIndex;
    private int document;
    private int estimatedCount;
    private boolean hasEntry;

    PostingsIterator(TermIterator owner, EntryCursor cursor) {
        this.owner = owner;
        this.cursor = cursor;
    }

    void startTerm(EntryCursor firstEntry) {
        term.startEntry(firstEntry.bytes, firstEntry.termOffset, firstEntry.termLength, 0);
        cursor.seekEntry(firstEntry);
        estimatedCount = firstEntry.gapsLength + 1;
        lastDocument = -1;
        document = -1;
    }

    @Override
    public int nextDoc() throws IOException {
        return advance(document + 1);
    }

    @Override
    public int advance(int target) throws IOException {
        if (target > lastDocument) {
            readEntry(target);
            decodeEntry();
        }
        while (document < target) {
            document = documents[nextIndex++];
        }
        return document;
    }

    @Override
    public void intoBitSet(int endDocument, FixedBitSet target, int offset) throws IOException {
        while (document < endDocument) {
            target.set(document - offset);
            if (document == lastDocument) {
                // Whole entries need no array of documents.
                while (readEntry(0) && cursor.lastDocument < endDocument) {
                    cursor.setDocumentBits(target.getBits(), offset);
                }
                decodeEntry();
            }
            nextDoc();
        }
    }

    private boolean readEntry(int target) throws IOException {
        hasEntry = cursor.advanceEntry(term, target) && cursor.compareTerms(term) == 0;
        return hasEntry;
    }

    private void decodeEntry() {
        documents[0] = NO_MORE_DOCS;
        lastDocument = documents[hasEntry ? cursor.decodeDocuments(documents) - 1 : 0];
        nextIndex = 0;
    }

    @Override
    public int docID() {
        return document;
    }

    @Override
    public long cost() {
        return estimatedCount;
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
