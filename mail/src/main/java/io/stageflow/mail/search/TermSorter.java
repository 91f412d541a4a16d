package io.stageflow.mail.search;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/** Sorts distinct terms, five bytes at a time, as longs that also hold the term's id. Not thread-safe. */
final class TermSorter {
    private static final int ID_BITS = 20;
    static final int MAX_TERM_COUNT = 1 << ID_BITS;

    private static final int KEY_BYTES = 5;
    private static final int KEY_SHIFT = Long.SIZE - Byte.SIZE * KEY_BYTES;
    private static final int DIGIT_BITS = 10;
    private static final int MAX_INSERTION_SORT_LENGTH = 96;

    private final int[] digitOffsets = new int[1 << DIGIT_BITS];
    private long[] keys = new long[0];
    private long[] temporaryKeys = new long[0];

    /**
     * Returns an array whose first {@code termCount} elements have the ids in their low bits, in term order. Term n is
     * {@code bytes[offsets[n], offsets[n + 1])}. The array is valid until the next call.
     */
    long[] sortTerms(byte[] bytes, int[] offsets, int termCount) {
        keys = ArrayUtil.growNoCopy(keys, termCount);
        temporaryKeys = ArrayUtil.growNoCopy(temporaryKeys, termCount);
        for (int termId = 0; termId < termCount; termId++) {
            keys[termId] = termId;
        }
        sortRange(bytes, offsets, 0, termCount, 0);
        return keys;
    }

    /** Sorts {@code keys[start, end)}, whose terms share their first {@code depth} bytes. */
    private void sortRange(byte[] bytes, int[] offsets, int start, int end, int depth) {
        for (int index = start; index < end; index++) {
            int termId = (int) keys[index] & (MAX_TERM_COUNT - 1);
            int offset = offsets[termId] + depth;
            keys[index] =
                    (TermBytes.readHead(bytes, offset, offsets[termId + 1] - offset) & (-1L << KEY_SHIFT)) | termId;
        }
        if (end - start <= MAX_INSERTION_SORT_LENGTH) {
            sortByInsertion(start, end);
        } else {
            for (int shift = KEY_SHIFT; shift < Long.SIZE; shift += 2 * DIGIT_BITS) {
                sortByDigit(keys, temporaryKeys, start, end, shift);
                sortByDigit(temporaryKeys, keys, start, end, shift + DIGIT_BITS);
            }
        }
        int runStart = start;
        for (int index = start + 1; index <= end; index++) {
            if (index == end || (keys[index] ^ keys[runStart]) >>> KEY_SHIFT != 0) {
                if (index - runStart > 1) {
                    sortRange(bytes, offsets, runStart, index, depth + KEY_BYTES);
                }
                runStart = index;
            }
        }
    }

    private void sortByInsertion(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            long key = keys[index];
            int position = index;
            for (; position > start && Long.compareUnsigned(keys[position - 1], key) > 0; position--) {
                keys[position] = keys[position - 1];
            }
            keys[position] = key;
        }
    }

    private void sortByDigit(long[] source, long[] target, int start, int end, int shift) {
        int mask = digitOffsets.length - 1;
        Arrays.fill(digitOffsets, 0);
        for (int index = start; index < end; index++) {
            digitOffsets[(int) (source[index] >>> shift) & mask]++;
        }
        int offset = start;
        for (int digit = 0; digit < digitOffsets.length; digit++) {
            int count = digitOffsets[digit];
            digitOffsets[digit] = offset;
            offset += count;
        }
        for (int index = start; index < end; index++) {
            target[digitOffsets[(int) (source[index] >>> shift) & mask]++] = source[index];
        }
    }
}
