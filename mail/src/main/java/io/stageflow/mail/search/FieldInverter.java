package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.mail.mime.ByteSearch;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.ArrayUtil;

/**
 * Inverts one field of a batch of documents. Not thread-safe.
 *
 * <p>A small cache drops most words that the document repeats. Each other word costs one hash lookup, which finds the
 * term and also tells whether the document already has it. Each step is a short loop without calls, so that its
 * variables stay in registers (journal/text-scanning.md).
 */
final class FieldInverter {
    private static final int INLINE_BYTES = 12;
    private static final int STAMP_BITS = 11;
    private static final long STAMP_MASK = (1 << STAMP_BITS) - 1;
    private static final int ID_MASK = TermSorter.MAX_TERM_COUNT - 1;
    private static final long LONG_TERM_BIT = 1L << 31;
    private static final long TAG_MASK = -LONG_TERM_BIT;
    private static final int BYTES_PER_TERM = 88;
    private static final int BYTES_PER_POSTING = 7;

    private static final int RECENT_TERM_BITS = 10;

    /** Fewer terms are added one by one, because each loop has a fixed cost. */
    private static final int MIN_BATCH_TERM_COUNT = 16;

    /** Random, so that a sender cannot choose terms that collide. */
    private final long hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;

    /**
     * Pairs of longs. The first has bytes 0 to 7 of a term, or 0 in a free slot. The second has the tag (bytes 8 to 11,
     * and a bit for a longer term), the term's id (20 bits) and the last document that had it.
     */
    private long[] slots = new long[2 * 1024];

    private byte[] termBytes = new byte[1024];
    private int[] termOffsets = new int[128];
    private int termCount;

    /** The ids of each document's distinct terms. */
    private int[] postings = new int[1024];

    private int postingCount;
    /** Two outputs with {@link SharedContent} make three documents. */
    private final int[] documentStarts = new int[DeferredBatch.MAX_OUTPUT_COUNT * 3 / 2 + 1];

    private int document;
    private int[] postingEnds = new int[0];
    private short[] sortedDocuments = new short[0];

    /** A direct-mapped cache of the current document's terms of up to eight bytes. A longer term stores 0. */
    private final long[] recentTerms = new long[1 << RECENT_TERM_BITS];

    private boolean hasRecentTerms;

    /** The indexes of the words in the current call of {@link #addTerms} that the cache does not have. */
    private int[] keptWords = new int[0];

    // By index in keptWords. The compiler vectorizes the hashing only if it stores longs.
    private long[] heads = new long[0];
    private long[] tags = new long[0];
    private long[] firstSlots = new long[0];

    /** Indexes into {@code keptWords}. */
    private int[] missedIndexes = new int[0];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchSum;

    /** Adds the padded terms {@code text[bounds[2n], bounds[2n + 1])} to the current document, truncated. */
    void addTerms(byte[] text, int[] bounds, int count) {
        if (count > firstSlots.length
                || 4 * (termCount + count) > slots.length
                || postingCount + count > postings.length) {
            reserveCapacity(count);
        }
        if (count < MIN_BATCH_TERM_COUNT) {
            for (int index = 0; index < count; index++) {
                addTerm(text, bounds[2 * index], getLength(bounds, index));
            }
            return;
        }
        hasRecentTerms = true;
        int keptCount = dropRepeats(text, bounds, count);
        loadTerms(text, bounds, keptCount);
        computeFirstSlots(keptCount);
        prefetchSlots(keptCount);
        int missCount = addFirstSlotTerms(keptCount);
        for (int miss = 0; miss < missCount; miss++) {
            int index = keptWords[missedIndexes[miss]];
            addTerm(text, bounds[2 * index], getLength(bounds, index));
        }
    }

    /** Stores the indexes of the words that are not in {@code recentTerms} in {@code keptWords}, and counts them. */
    private int dropRepeats(byte[] text, int[] bounds, int count) {
        long[] recent = recentTerms;
        int[] kept = keptWords;
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int start = bounds[2 * index];
            int unusedBits = Byte.SIZE * (start + Long.BYTES - bounds[2 * index + 1]);
            long longMask = unusedBits >> 31;
            long term = (ByteSearch.readWord(text, start) << unusedBits) & ~longMask;
            int slot = (int) ((term * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - RECENT_TERM_BITS));
            long difference = (recent[slot] ^ term) | longMask;
            recent[slot] = term;
            kept[keptCount] = index;
            keptCount += (Long.numberOfTrailingZeros(difference) - Long.SIZE) >>> 31;
        }
        return keptCount;
    }

    /** In this short loop the cache misses overlap. Fewer loads of the longer next loop would be in flight. */
    private void prefetchSlots(int count) {
        long[] table = slots;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += table[(int) firstSlots[index] & (table.length - 1)];
        }
        prefetchSum = sum;
    }

    /** Adds the terms that are in their first slots. Stores the others in {@code missedIndexes}, and counts them. */
    private int addFirstSlotTerms(int count) {
        long[] table = slots;
        int missCount = 0;
        int newPostingCount = postingCount;
        for (int index = 0; index < count; index++) {
            int slot = (int) firstSlots[index];
            long entry = table[slot + 1];
            long difference = (table[slot] ^ heads[index]) | ((entry ^ tags[index]) >>> 31) | (entry & LONG_TERM_BIT);
            long isMiss = (difference | -difference) >>> 63;
            long stampDifference = (entry ^ document) & STAMP_MASK & (isMiss - 1);
            table[slot + 1] = entry ^ stampDifference;
            postings[newPostingCount] = getTermId(entry);
            newPostingCount += (int) (-stampDifference >>> 63);
            missedIndexes[missCount] = index;
            missCount += (int) isMiss;
        }
        postingCount = newPostingCount;
        return missCount;
    }

    private void addTerm(byte[] text, int offset, int length) {
        long head = TermBytes.readHead(text, offset, length);
        long tag = createTag(text, offset, length);
        int slot = findOrAddTerm(computeSlot(head, tag, text, offset, length), head, tag, text, offset, length);
        long entry = slots[slot + 1];
        long stampDifference = (entry ^ document) & STAMP_MASK;
        slots[slot + 1] = entry ^ stampDifference;
        postings[postingCount] = getTermId(entry);
        // A branch would be mispredicted for every third word.
        postingCount += (int) (-stampDifference >>> 63);
    }

    /** Adds a document without terms before the current one, which must get no more terms. */
    void insertEmptyDocument() {
        documentStarts[document + 1] = documentStarts[document];
        document++;
    }

    int countDocumentTerms() {
        return postingCount - documentStarts[document];
    }

    /** Discards the terms of the current document, which must get no others before it ends. */
    void discardDocumentTerms() {
        postingCount = documentStarts[document];
    }

    void endDocument() {
        documentStarts[++document] = postingCount;
        if (hasRecentTerms) {
            Arrays.fill(recentTerms, 0);
            hasRecentTerms = false;
        }
    }

    long getSizeBytes() {
        return (long) BYTES_PER_TERM * termCount + (long) BYTES_PER_POSTING * postingCount;
    }

    /** Writes the field, and then empties it. */
    void flushField(TermSorter sorter, PostingsWriter writer) throws IOException {
        sortPostings();
        long[] sortedTerms = sorter.sortTerms(termBytes, termOffsets, termCount);
        TermEntry entry = new TermEntry(PostingsWriter.MAX_ENTRY_BYTES);
        for (int rank = 0; rank < termCount; rank++) {
            writeTerm((int) sortedTerms[rank] & ID_MASK, entry, writer);
        }
        writer.endField();
        // Clearing the table of a large batch would dominate the cost of a small one.
        if (slots.length > 2048 + 64 * termCount) {
            slots = new long[slots.length / 2];
        } else {
            Arrays.fill(slots, 0);
        }
        termCount = 0;
        postingCount = 0;
        document = 0;
    }

    private void writeTerm(int termId, TermEntry entry, PostingsWriter writer) throws IOException {
        int start = postingEnds[termId];
        int end = postingEnds[termId + 1];
        if (start < end) {
            entry.startEntry(
                    termBytes,
                    termOffsets[termId],
                    termOffsets[termId + 1] - termOffsets[termId],
                    sortedDocuments[start]);
            entry.addDocuments(sortedDocuments, start + 1, end);
            writer.writeEntry(entry);
        }
    }

    /** A counting sort, after which term n has {@code sortedDocuments[postingEnds[n], postingEnds[n + 1])}. */
    private void sortPostings() {
        postingEnds = ArrayUtil.growNoCopy(postingEnds, termCount + 2);
        sortedDocuments = ArrayUtil.grow(sortedDocuments, postingCount);
        int[] ends = postingEnds;
        Arrays.fill(ends, 0, termCount + 2, 0);
        for (int index = 0; index < postingCount; index++) {
            ends[postings[index] + 2]++;
        }
        for (int index = 2; index < termCount + 2; index++) {
            ends[index] += ends[index - 1];
        }
        for (short current = 0; current < document; current++) {
            scatterPostings(current);
        }
    }

    private void scatterPostings(short current) {
        for (int index = documentStarts[current], end = documentStarts[current + 1]; index < end; index++) {
            sortedDocuments[postingEnds[postings[index] + 1]++] = current;
        }
    }

    private void reserveCapacity(int count) {
        firstSlots = ArrayUtil.growNoCopy(firstSlots, count);
        keptWords = ArrayUtil.growNoCopy(keptWords, firstSlots.length);
        missedIndexes = ArrayUtil.growNoCopy(missedIndexes, firstSlots.length);
        heads = ArrayUtil.growNoCopy(heads, firstSlots.length);
        tags = ArrayUtil.growNoCopy(tags, firstSlots.length);
        postings = ArrayUtil.grow(postings, postingCount + count);
        while (4 * (termCount + count) > slots.length) {
            growTable();
        }
    }

    private void loadTerms(byte[] text, int[] bounds, int count) {
        for (int index = 0; index < count; index++) {
            int offset = bounds[2 * keptWords[index]];
            int length = getLength(bounds, keptWords[index]);
            heads[index] = TermBytes.readHead(text, offset, length);
            tags[index] = createTag(text, offset, length);
        }
    }

    private void computeFirstSlots(int count) {
        long mask = slots.length - 2L;
        for (int index = 0; index < count; index++) {
            firstSlots[index] = (hashInlineBytes(heads[index], tags[index]) >>> 40) & mask;
        }
    }

    private static int getLength(int[] bounds, int index) {
        return Math.min(bounds[2 * index + 1] - bounds[2 * index], IndexSchema.MAX_TERM_BYTES);
    }

    /** Returns the slot of a term. A new one has the stamp of no document. */
    private int findOrAddTerm(int firstSlot, long head, long tag, byte[] source, int offset, int length) {
        long[] table = slots;
        for (int slot = firstSlot; ; slot = (slot + 2) & (table.length - 2)) {
            if (table[slot] == 0) {
                table[slot] = head;
                table[slot + 1] = tag | ((long) termCount << STAMP_BITS) | STAMP_MASK;
                appendTerm(source, offset, length);
                return slot;
            }
            if (((table[slot] ^ head) | ((table[slot + 1] & TAG_MASK) ^ tag)) == 0
                    && (length <= INLINE_BYTES || hasBytes(table[slot + 1], source, offset, length))) {
                return slot;
            }
        }
    }

    private void appendTerm(byte[] source, int offset, int length) {
        int termId = termCount++;
        int end = termOffsets[termId] + length;
        if (termCount == termOffsets.length || end + 2 * TermBytes.PADDING_BYTES > termBytes.length) {
            termOffsets = ArrayUtil.grow(termOffsets, termCount + 1);
            termBytes = ArrayUtil.grow(termBytes, end + 2 * TermBytes.PADDING_BYTES);
        }
        termOffsets[termCount] = end;
        TermBytes.copyBytes(source, offset, termBytes, termOffsets[termId], length);
    }

    private void growTable() {
        long[] oldSlots = slots;
        slots = new long[2 * slots.length];
        for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += 2) {
            if (oldSlots[oldSlot] != 0) {
                long entry = oldSlots[oldSlot + 1];
                int termId = getTermId(entry);
                int slot = computeSlot(
                        oldSlots[oldSlot],
                        entry & TAG_MASK,
                        termBytes,
                        termOffsets[termId],
                        termOffsets[termId + 1] - termOffsets[termId]);
                while (slots[slot] != 0) {
                    slot = (slot + 2) & (slots.length - 2);
                }
                slots[slot] = oldSlots[oldSlot];
                slots[slot + 1] = entry;
            }
        }
    }

    private boolean hasBytes(long entry, byte[] source, int offset, int length) {
        int termId = getTermId(entry);
        return Arrays.equals(termBytes, termOffsets[termId], termOffsets[termId + 1], source, offset, offset + length);
    }

    private int computeSlot(long head, long tag, byte[] source, int offset, int length) {
        long hash = hashInlineBytes(head, tag);
        for (int position = INLINE_BYTES; position < length; position += Long.BYTES) {
            hash = mixBits(hash ^ TermBytes.readHead(source, offset + position, length - position));
        }
        return (int) (hash >>> 40) & (slots.length - 2);
    }

    private long hashInlineBytes(long head, long tag) {
        return mixBits(mixBits(head) ^ tag);
    }

    private long mixBits(long value) {
        return (value ^ (value >>> 32)) * hashMultiplier;
    }

    private static long createTag(byte[] source, int offset, int length) {
        return (TermBytes.readHead(source, offset + Long.BYTES, length - Long.BYTES) & (-1L << 32))
                | ((INLINE_BYTES - length) & LONG_TERM_BIT);
    }

    private static int getTermId(long entry) {
        return (int) (entry >>> STAMP_BITS) & ID_MASK;
    }
}
