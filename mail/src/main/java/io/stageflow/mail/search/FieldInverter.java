package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.ArrayUtil;

/**
 * Inverts one field of a batch of documents. Not thread-safe.
 *
 * <p>Each term costs one hash lookup. Each step is a short loop without calls, so that its variables stay in registers
 * (journal/text-scanning.md).
 */
final class FieldInverter {
    private static final int INLINE_BYTES = 12;
    private static final int ID_MASK = TermSorter.MAX_TERM_COUNT - 1;
    private static final long LONG_TERM_BIT = 1L << 31;
    private static final long TAG_MASK = -LONG_TERM_BIT;
    private static final int BYTES_PER_TERM = 88;
    private static final int BYTES_PER_POSTING = 7;
    private static final int LENGTH_BITS = 6;

    /** The lookups of one step. Their slots stay in the first-level cache between the loops. */
    private static final int STEP_LENGTH = 256;

    /** Random, so that a sender cannot choose terms that collide. */
    private final long hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;

    /**
     * Pairs of longs. The first has bytes 0 to 7 of a term, or 0 in a free slot. The second has the tag (bytes 8 to 11,
     * and a bit for a longer term) and the term's id.
     */
    private long[] slots = new long[2 * 1024];

    private byte[] termBytes = new byte[1024];
    private int[] termOffsets = new int[128];
    private int termCount;

    /** The ids of each document's terms, which may repeat. */
    private int[] postings = new int[1024];

    private int postingCount;
    /** Two outputs with {@link SharedContent} make three documents. */
    private final int[] documentStarts = new int[DeferredBatch.MAX_OUTPUT_COUNT * 3 / 2 + 1];

    private int document;
    private int[] postingEnds = new int[0];
    private short[] sortedDocuments = new short[0];

    // The terms of the current step. The compiler vectorizes the hashing only if it stores longs.
    private final long[] heads = new long[STEP_LENGTH];
    private final long[] tags = new long[STEP_LENGTH];
    private final long[] firstSlots = new long[STEP_LENGTH];

    /** The offset of each term in its source, and its length in the low bits. */
    private final int[] sourceRanges = new int[STEP_LENGTH];

    private final int[] missedIndexes = new int[STEP_LENGTH];
    private int stepCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchSum;

    /** Adds the {@link TermList} at the position of the padded {@code source} to the current document. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer of a summary wraps an array from its start.
    void addEncodedTerms(ByteBuffer source) {
        stepCount = 0;
        TermList.decodeTerms(source, this::addRun);
        runStep(source.array());
    }

    /** Adds the first {@code length} bytes of the padded {@code term} to the current document. */
    void addTerm(byte[] term, int length) {
        reserveCapacity(1);
        postings[postingCount++] =
                findOrAddTerm(TermBytes.readHead(term, 0, length), createTag(term, 0, length), term, 0, length);
    }

    private void addRun(byte[] source, int offset, int length, int count) {
        for (int addedCount = 0; addedCount < count; ) {
            int loadedCount = Math.min(count - addedCount, STEP_LENGTH - stepCount);
            loadTerms(source, offset + length * addedCount, length, loadedCount);
            addedCount += loadedCount;
            if (stepCount == STEP_LENGTH) {
                runStep(source);
            }
        }
    }

    private void loadTerms(byte[] source, int start, int length, int count) {
        int firstIndex = stepCount;
        for (int index = 0; index < count; index++) {
            int offset = start + length * index;
            heads[firstIndex + index] = TermBytes.readHead(source, offset, length);
            sourceRanges[firstIndex + index] = (offset << LENGTH_BITS) | length;
        }
        if (length <= Long.BYTES) {
            Arrays.fill(tags, firstIndex, firstIndex + count, 0);
        } else {
            for (int index = 0; index < count; index++) {
                tags[firstIndex + index] = createTag(source, start + length * index, length);
            }
        }
        stepCount += count;
    }

    private void runStep(byte[] source) {
        int count = stepCount;
        stepCount = 0;
        reserveCapacity(count);
        computeFirstSlots(count);
        prefetchSlots(count);
        int missCount = addFirstSlotTerms(count);
        for (int miss = 0; miss < missCount; miss++) {
            int index = missedIndexes[miss];
            int range = sourceRanges[index];
            postings[postingCount + index] = findOrAddTerm(
                    heads[index], tags[index], source, range >>> LENGTH_BITS, range & ((1 << LENGTH_BITS) - 1));
        }
        postingCount += count;
    }

    private void computeFirstSlots(int count) {
        long mask = slots.length - 2L;
        for (int index = 0; index < count; index++) {
            firstSlots[index] = (hashInlineBytes(heads[index], tags[index]) >>> 40) & mask;
        }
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

    /**
     * Stores the id in each term's first slot as its posting. Stores the terms for which that is wrong in
     * {@code missedIndexes}, and counts them.
     */
    private int addFirstSlotTerms(int count) {
        long[] table = slots;
        int[] ids = postings;
        int firstPosting = postingCount;
        int missCount = 0;
        for (int index = 0; index < count; index++) {
            int slot = (int) firstSlots[index];
            long entry = table[slot + 1];
            long difference = (table[slot] ^ heads[index]) | ((entry ^ tags[index]) >>> 31) | (entry & LONG_TERM_BIT);
            ids[firstPosting + index] = getTermId(entry);
            missedIndexes[missCount & (STEP_LENGTH - 1)] = index;
            missCount += (int) ((difference | -difference) >>> 63);
        }
        return missCount;
    }

    /** Adds a document without terms before the current one, which must get no more terms. */
    void insertEmptyDocument() {
        documentStarts[document + 1] = documentStarts[document];
        document++;
    }

    void discardDocumentTerms() {
        postingCount = documentStarts[document];
    }

    void endDocument() {
        documentStarts[++document] = postingCount;
    }

    long getSizeBytes() {
        return (long) BYTES_PER_TERM * termCount + (long) BYTES_PER_POSTING * postingCount;
    }

    /** Writes the field, and then empties it. */
    void flushField(TermSorter sorter, PostingsWriter writer) throws IOException {
        sortPostings();
        long[] sortedTerms = sorter.sortTerms(termBytes, termOffsets, termCount);
        TermEntry entry = new TermEntry(PostingsWriter.MAX_ENTRY_BYTES);
        for (int start = 0; start < termCount; start += STEP_LENGTH) {
            int end = Math.min(termCount, start + STEP_LENGTH);
            prefetchTerms(sortedTerms, start, end);
            for (int rank = start; rank < end; rank++) {
                writeTerm((int) sortedTerms[rank] & ID_MASK, entry, writer);
            }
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

    /** Terms are stored in the order of their ids, so each one that is written would wait for four cache misses. */
    private void prefetchTerms(long[] sortedTerms, int start, int end) {
        long sum = 0;
        for (int rank = start; rank < end; rank++) {
            int termId = (int) sortedTerms[rank] & ID_MASK;
            sum += termBytes[termOffsets[termId]] + sortedDocuments[postingEnds[termId]];
        }
        prefetchSum = sum;
    }

    private void writeTerm(int termId, TermEntry entry, PostingsWriter writer) throws IOException {
        int start = postingEnds[termId];
        int end = postingEnds[termId + 1];
        // No gap takes more bytes than its value.
        for (int entryEnd; start < end; start = entryEnd) {
            entryEnd = end;
            while (sortedDocuments[entryEnd - 1] - sortedDocuments[start] > PostingsWriter.MAX_GAPS_BYTES) {
                entryEnd--;
            }
            entry.startEntry(
                    termBytes,
                    termOffsets[termId],
                    termOffsets[termId + 1] - termOffsets[termId],
                    sortedDocuments[start]);
            entry.addDocuments(sortedDocuments, start + 1, entryEnd);
            writer.writeEntry(entry);
        }
    }

    /** A counting sort, after which term n has {@code sortedDocuments[postingEnds[n], postingEnds[n + 1])}. */
    private void sortPostings() {
        postingEnds = ArrayUtil.growNoCopy(postingEnds, termCount + 2);
        sortedDocuments = ArrayUtil.grow(sortedDocuments, postingCount + 1);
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
        if (postingCount + count > postings.length) {
            postings = ArrayUtil.grow(postings, postingCount + count);
        }
        while (4 * (termCount + count) > slots.length) {
            growTable();
        }
    }

    /** Returns the id of a term. */
    private int findOrAddTerm(long head, long tag, byte[] source, int offset, int length) {
        long[] table = slots;
        for (int slot = computeSlot(head, tag, source, offset, length); ; slot = (slot + 2) & (table.length - 2)) {
            if (table[slot] == 0) {
                table[slot] = head;
                table[slot + 1] = tag | termCount;
                appendTerm(source, offset, length);
                return termCount - 1;
            }
            if (((table[slot] ^ head) | ((table[slot + 1] & TAG_MASK) ^ tag)) == 0
                    && (length <= INLINE_BYTES || hasBytes(table[slot + 1], source, offset, length))) {
                return getTermId(table[slot + 1]);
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
        return (int) entry & ID_MASK;
    }
}
