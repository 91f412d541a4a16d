package io.stageflow.mail.search;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * A segment without its deleted documents. Immutable: a deletion creates a new view.
 *
 * @param deletions null if there are none
 */
record SegmentView(Segment segment, @Nullable FixedBitSet deletions) implements DocumentTable {
    int countLiveDocuments() {
        return segment.getDocumentCount() - (deletions == null ? 0 : deletions.cardinality());
    }

    boolean isDeleted(int document) {
        return deletions != null && deletions.get(document);
    }

    /** Visits the documents, deleted or not, that have {@code term} in the field {@code KEYS}. */
    void visitKey(byte[] term, IntConsumer visitor) {
        for (EntryCursor cursor = segment.openCursor(IndexSchema.Field.KEYS, term);
                readMatchingEntry(cursor, term, false); ) {
            int[] documents = new int[cursor.gapsLength + 1];
            Arrays.stream(documents, 0, cursor.decodeDocuments(documents)).forEach(visitor);
        }
    }

    /** Returns a view without {@code documents}, which it takes over. */
    SegmentView deleteDocuments(FixedBitSet documents) {
        if (deletions != null && !documents.scanIsEmpty()) {
            documents.or(deletions);
        }
        return documents.scanIsEmpty() ? this : new SegmentView(segment, documents);
    }

    /**
     * Returns the live documents that have {@code term} in the field {@code KEYS}, or null if the segment lacks the
     * term.
     */
    @Nullable
    FixedBitSet findKey(byte[] term) {
        EntryCursor cursor = segment.openCursor(IndexSchema.Field.KEYS, term);
        if (!readMatchingEntry(cursor, term, false)) {
            return null;
        }
        FixedBitSet matches = new FixedBitSet(segment.getDocumentCount());
        int[] documents = new int[SegmentWriter.MAX_GAPS_BYTES + 1];
        do {
            addDocuments(cursor, documents, matches);
        } while (readMatchingEntry(cursor, term, false));
        if (deletions != null) {
            matches.andNot(deletions);
        }
        return matches;
    }

    /**
     * Returns the documents of {@code filter} that have {@code term}, or if {@code isPrefix} a term that starts with
     * it.
     */
    FixedBitSet findWord(IndexSchema.Field field, byte[] term, boolean isPrefix, FixedBitSet filter) {
        // By 64-bit word of the filter: the number of earlier words that are not 0.
        long[] filterWords = filter.getBits();
        int[] ranks = new int[filterWords.length + 1];
        for (int index = 0; index < filterWords.length; index++) {
            ranks[index + 1] = ranks[index] + (filterWords[index] == 0 ? 0 : 1);
        }
        FixedBitSet matches = new FixedBitSet(filter.length());
        int[] documents = new int[SegmentWriter.MAX_GAPS_BYTES + 1];
        for (EntryCursor cursor = segment.openCursor(field, term); readMatchingEntry(cursor, term, isPrefix); ) {
            if (ranks[cursor.firstDocument / Long.SIZE] != ranks[cursor.lastDocument / Long.SIZE + 1]) {
                addDocuments(cursor, documents, matches);
            }
        }
        matches.and(filter);
        return matches;
    }

    @Override
    public int findNextDocument(int document) {
        for (int next = document; next < segment.getDocumentCount(); next++) {
            if (!isDeleted(next)) {
                return next;
            }
        }
        return -1;
    }

    @Override
    public long getSequence(int document) {
        return segment.getSequence(document);
    }

    @Override
    public int getSummaryLength(int document) {
        return segment.getSummaryLength(document);
    }

    @Override
    public void readSummary(int document, BytesRef summary) {
        segment.readSummary(document, summary);
    }

    private static boolean readMatchingEntry(EntryCursor cursor, byte[] term, boolean isPrefix) {
        while (cursor.readEntry()) {
            int length = isPrefix ? Math.min(cursor.termLength, term.length) : cursor.termLength;
            int order = Arrays.compareUnsigned(
                    cursor.bytes, cursor.termOffset, cursor.termOffset + length, term, 0, term.length);
            if (order >= 0) {
                return order == 0;
            }
        }
        return false;
    }

    private static void addDocuments(TermEntry entry, int[] documents, FixedBitSet target) {
        int count = entry.decodeDocuments(documents);
        for (int index = 0; index < count; index++) {
            target.set(documents[index]);
        }
    }
}
