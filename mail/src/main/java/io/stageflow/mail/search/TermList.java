package io.stageflow.mail.search;

import io.stageflow.mail.mime.ByteSearch;
import io.stageflow.mail.mime.RepeatFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Collects the terms of one field of one message. Direct-mapped caches drop most repeats; the list may have the others.
 * The package documentation has the encoding. Not thread-safe.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer of a summary wraps an array from its start.
final class TermList {
    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
    private static final long LETTER_BITS = 0x4040404040404040L;
    private static final int SHORT_CACHE_BITS = 10;
    private static final int LONG_CACHE_BITS = 9;

    /** The length and the count before each run of terms. */
    private static final int RUN_HEADER_BYTES = 1 + Integer.BYTES;

    /** Receives {@code count} adjacent terms of {@code length} bytes each. */
    interface RunConsumer {
        void addTerms(byte[] source, int offset, int length, int count);
    }

    private final int maxTermCount;

    /** Terms of up to eight bytes, in the high bytes of little-endian longs. */
    private long[] shortTerms = new long[256];

    private int shortCount;
    private final long[] shortCache = new long[1 << SHORT_CACHE_BITS];

    /** The other terms, each after its length. */
    private byte[] longTerms = new byte[256];

    private int longLength;
    private int longCount;

    /** Pairs of longs with terms of 9 to 16 bytes. */
    private final long[] longCache = new long[2 << LONG_CACHE_BITS];

    /** The indexes of the long words in the current call of {@link #addWords}. */
    private int[] longWords = new int[0];

    /** By length: the number of terms, and then the offset of the next one. */
    private final int[] runOffsets = new int[IndexSchema.MAX_TERM_BYTES + 1];

    private boolean isFull;

    TermList(int maxTermCount) {
        this.maxTermCount = maxTermCount;
    }

    void clear() {
        Arrays.fill(shortCache, 0);
        if (longCount > 0) {
            Arrays.fill(longCache, 0);
        }
        shortCount = 0;
        longLength = 0;
        longCount = 0;
        isFull = false;
    }

    /** Whether the list is known to have {@code maxTermCount} distinct terms, after which it takes no more. */
    boolean isFull() {
        return isFull;
    }

    /** Adds the padded words {@code text[bounds[2n], bounds[2n + 1])}, truncated. */
    void addWords(byte[] text, int[] bounds, int wordCount) {
        if (isFull) {
            return;
        }
        reserveCapacity(wordCount);
        int longWordCount = addShortWords(text, bounds, wordCount);
        for (int position = 0; position < longWordCount; position++) {
            int bound = 2 * longWords[position];
            addLongTerm(text, bounds[bound], Math.min(bounds[bound + 1] - bounds[bound], IndexSchema.MAX_TERM_BYTES));
        }
    }

    /**
     * Adds those of {@code words} that consist of up to eight letters, without a search for repeats. Stores the indexes
     * of the others in {@code otherIndexes}, and counts them.
     */
    int addShortLetterWords(RepeatFilter.Words words, int[] otherIndexes) {
        reserveCapacity(words.count());
        byte[] text = words.bytes();
        int[] bounds = words.bounds();
        long[] terms = shortTerms;
        int termCount = shortCount;
        int otherCount = 0;
        for (int index = 0; index < words.count(); index++) {
            int start = bounds[2 * index];
            int unusedBits = Byte.SIZE * (start + Long.BYTES - bounds[2 * index + 1]);
            long bytes = ByteSearch.readWord(text, start);
            int isOther = (int) ((-((~bytes & LETTER_BITS) << unusedBits) | unusedBits) >>> 63);
            terms[termCount] = bytes << unusedBits;
            termCount += 1 - isOther;
            otherIndexes[otherCount] = index;
            otherCount += isOther;
        }
        shortCount = termCount;
        return otherCount;
    }

    private void reserveCapacity(int wordCount) {
        if (shortCount + longCount >= 2 * maxTermCount) {
            removeRepeats();
        }
        if (wordCount >= longWords.length || shortCount + wordCount >= shortTerms.length) {
            longWords = ArrayUtil.growNoCopy(longWords, wordCount + 1);
            shortTerms = ArrayUtil.grow(shortTerms, shortCount + wordCount + 1);
        }
    }

    /** Makes {@link #isFull} exact. */
    void endTerms() {
        if (!isFull && shortCount + longCount >= maxTermCount) {
            removeRepeats();
        }
    }

    /** Returns the size of the encoding, and prepares {@link #encodeTerms}. */
    int measureEncoding() {
        int[] counts = runOffsets;
        Arrays.fill(counts, 0);
        for (int index = 0; index < shortCount; index++) {
            counts[measureShortTerm(shortTerms[index])]++;
        }
        for (int offset = 0; offset < longLength; offset += 1 + longTerms[offset]) {
            counts[longTerms[offset]]++;
        }
        int sizeBytes = 1;
        for (int length = 1; length < counts.length; length++) {
            sizeBytes += counts[length] == 0 ? 0 : RUN_HEADER_BYTES + measureRun(length, counts[length]);
        }
        return sizeBytes;
    }

    /** Follows {@link #measureEncoding}. */
    void encodeTerms(ByteBuffer target) {
        int[] offsets = runOffsets;
        for (int length = 1; length < offsets.length; length++) {
            int count = offsets[length];
            if (count > 0) {
                offsets[length] = target.put((byte) length).putInt(count).position();
                target.position(offsets[length] + measureRun(length, count));
            }
        }
        target.put((byte) 0);
        byte[] bytes = target.array();
        for (int index = 0; index < shortCount; index++) {
            long term = shortTerms[index];
            int length = measureShortTerm(term);
            int offset = offsets[length];
            ByteSearch.writeWord(bytes, offset, term >>> (Long.SIZE - Byte.SIZE * length));
            offsets[length] = offset + length;
        }
        for (int offset = 0; offset < longLength; offset += 1 + longTerms[offset]) {
            int length = longTerms[offset];
            System.arraycopy(longTerms, offset + 1, bytes, offsets[length], length);
            offsets[length] += length;
        }
    }

    /** Passes the encoded terms at the position of {@code source} to {@code consumer}, and advances the position. */
    static void decodeTerms(ByteBuffer source, RunConsumer consumer) {
        for (int length = source.get(); length != 0; length = source.get()) {
            int count = source.getInt();
            if (length < 0 || length > IndexSchema.MAX_TERM_BYTES || count < 0 || count > source.remaining() / length) {
                throw new IllegalArgumentException("a run of terms has length=" + length + " and count=" + count);
            }
            consumer.addTerms(source.array(), source.position(), length, count);
            source.position(source.position() + measureRun(length, count));
        }
    }

    /** The last term of a run is padded to eight bytes, so that one store writes any short term. */
    private static int measureRun(int length, int count) {
        return length * count + Math.max(0, Long.BYTES - length);
    }

    private static int measureShortTerm(long term) {
        return Long.BYTES - (Long.numberOfTrailingZeros(term) >>> 3);
    }

    /**
     * Adds the new words of up to eight bytes. Stores the indexes of longer ones in {@code longWords}, and counts them.
     * The processor would mispredict a branch for every third word.
     */
    private int addShortWords(byte[] text, int[] bounds, int wordCount) {
        long[] cache = shortCache;
        long[] terms = shortTerms;
        int[] others = longWords;
        int termCount = shortCount;
        int otherCount = 0;
        for (int index = 0; index < wordCount; index++) {
            int start = bounds[2 * index];
            int unusedBits = Byte.SIZE * (start + Long.BYTES - bounds[2 * index + 1]);
            int longMask = unusedBits >> 31;
            // A long word becomes 0, whose slot has 0 unless a term has displaced it.
            long term = (ByteSearch.readWord(text, start) << unusedBits) & ~longMask;
            int slot = (int) ((term * HASH_MULTIPLIER) >>> (Long.SIZE - SHORT_CACHE_BITS)) & (cache.length - 1);
            long difference = (cache[slot] ^ term) & ~longMask;
            cache[slot] = term;
            terms[termCount] = term;
            termCount += (Long.numberOfTrailingZeros(difference) - Long.SIZE) >>> 31;
            others[otherCount] = index;
            otherCount -= longMask;
        }
        shortCount = termCount;
        return otherCount;
    }

    private void addLongTerm(byte[] text, int offset, int length) {
        if (length <= 2 * Long.BYTES) {
            long head = ByteSearch.readWord(text, offset);
            long rest = TermBytes.readHead(text, offset + Long.BYTES, length - Long.BYTES);
            int slot =
                    2 * (int) (((head + Long.reverseBytes(rest)) * HASH_MULTIPLIER) >>> (Long.SIZE - LONG_CACHE_BITS));
            if (((longCache[slot] ^ head) | (longCache[slot + 1] ^ rest)) == 0) {
                return;
            }
            longCache[slot] = head;
            longCache[slot + 1] = rest;
        }
        appendLongTerm(text, offset, length);
    }

    private void appendLongTerm(byte[] text, int offset, int length) {
        if (longLength + 1 + length + TermBytes.PADDING_BYTES > longTerms.length) {
            longTerms = Arrays.copyOf(longTerms, 2 * longTerms.length);
        }
        longTerms[longLength] = (byte) length;
        TermBytes.copyBytes(text, offset, longTerms, longLength + 1, length);
        longLength += 1 + length;
        longCount++;
    }

    private void removeRepeats() {
        Arrays.sort(shortTerms, 0, shortCount);
        int distinctCount = 0;
        for (int index = 0; index < shortCount; index++) {
            if (distinctCount == 0 || shortTerms[index] != shortTerms[distinctCount - 1]) {
                shortTerms[distinctCount++] = shortTerms[index];
            }
        }
        shortCount = distinctCount;
        byte[] source = longTerms.clone();
        int sourceLength = longLength;
        longLength = 0;
        longCount = 0;
        Set<BytesRef> distinctTerms = new HashSet<>();
        for (int offset = 0; offset < sourceLength; offset += 1 + source[offset]) {
            if (distinctTerms.add(new BytesRef(source, offset + 1, source[offset]))) {
                appendLongTerm(source, offset + 1, source[offset]);
            }
        }
        isFull = shortCount + longCount >= maxTermCount;
    }
}
