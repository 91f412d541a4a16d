package io.stageflow.mail.score;

import java.util.Arrays;

/** The distinct features of one message, as indexes into a model's weights. Features past the capacity are ignored. */
final class FeatureSet {
    static final int INDEX_BITS = 18;
    static final int INDEX_COUNT = 1 << INDEX_BITS;
    private static final int CAPACITY = 4096;

    private final long[] presenceBits = new long[INDEX_COUNT / Long.SIZE];
    private final int[] indexes = new int[CAPACITY];
    private int count;

    void addFeature(int hash) {
        addIndex((hash * 0x9e3779b1) >>> (Integer.SIZE - INDEX_BITS));
    }

    /** Adds the first {@code wordCount} of {@code wordHashes}, of which 0 stands for no word. */
    void addWords(int namespace, int[] wordHashes, int wordCount) {
        for (int position = 0; position < wordCount; position++) {
            if (wordHashes[position] != 0) {
                addFeature(wordHashes[position] + namespace);
            }
        }
    }

    void addIndex(int index) {
        if (count < CAPACITY) {
            long word = presenceBits[index >>> 6];
            presenceBits[index >>> 6] = word | (1L << index);
            indexes[count] = index;
            count += (int) (~word >>> index) & 1; // A branch here is mispredicted for every other word.
        }
    }

    int getCount() {
        return count;
    }

    int sumWeights(byte[] weights) {
        int sum = 0;
        for (int position = 0; position < count; position++) {
            sum += weights[indexes[position]];
        }
        return sum;
    }

    int[] copySortedIndexes() {
        return Arrays.stream(indexes, 0, count).sorted().toArray();
    }

    void clear() {
        for (int position = 0; position < count; position++) {
            presenceBits[indexes[position] >>> 6] = 0;
        }
        count = 0;
    }
}
