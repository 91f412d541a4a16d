package io.stageflow.mail.search;

import java.io.IOException;

/**
 * A tree of losers that orders the entries of several cursors by term, and then by the index of the cursor.
 *
 * <p>A node holds the loser's key, which is two non-negative longs: 13 bytes of its term, a bit for an exhausted
 * cursor, a bit for a term of at most 12 bytes, and the index. Most comparisons therefore need no branch, although many
 * cursors have the same term.
 */
final class EntryTree {
    private static final int INDEX_BITS = 20;
    private static final int MAX_CURSOR_COUNT = 1 << INDEX_BITS;
    private static final int KEY_TERM_BYTES = 13;
    private static final long COMPLETE_KEY_BIT = 1L << INDEX_BITS;
    private static final long EXHAUSTED_BIT = COMPLETE_KEY_BIT << 1;
    private static final long TERM_MASK = -(EXHAUSTED_BIT << 1);

    private final EntryCursor[] cursors;

    /**
     * Node n is the elements 2n and 2n + 1, and node 0 has the winner. The parent of node n is n / 2, and that of
     * cursor i is {@code (cursors.length + i) / 2}.
     */
    private final long[] keys;

    /** Reads the first entry of each of {@code cursors}. */
    EntryTree(EntryCursor[] cursors) throws IOException {
        if (cursors.length > MAX_CURSOR_COUNT) {
            throw new IllegalArgumentException("cursorCount=" + cursors.length + " exceeds " + MAX_CURSOR_COUNT);
        }
        this.cursors = cursors;
        keys = new long[2 * cursors.length];
        buildSubtree(1);
    }

    boolean isExhausted() {
        return (keys[1] & EXHAUSTED_BIT) != 0;
    }

    /** Returns the index of the cursor that has the first entry. */
    int getWinnerIndex() {
        return getIndex(keys[1]);
    }

    /** Moves the winner to its next entry, and finds the new winner. */
    void advanceWinner() throws IOException {
        int index = getWinnerIndex();
        readKey(index);
        for (int node = playShortKeys((cursors.length + index) >> 1); node > 0; node = playShortKeys(node >> 1)) {
            playMatch(node);
        }
    }

    /** Plays the key of node 0 from {@code firstNode} up. Returns the first node that needs whole terms, or 0. */
    private int playShortKeys(int firstNode) {
        long[] nodes = keys;
        long high = nodes[0];
        long low = nodes[1];
        int node = firstNode;
        for (; node > 0; node >>= 1) {
            long highDifference = nodes[2 * node] ^ high;
            long otherLow = nodes[2 * node + 1];
            if ((highDifference | ((low | otherLow) & COMPLETE_KEY_BIT)) == 0) {
                break;
            }
            long exchangeMask = computePrecedenceMask(nodes[2 * node], otherLow, high, low);
            highDifference &= exchangeMask;
            long lowDifference = (otherLow ^ low) & exchangeMask;
            nodes[2 * node] ^= highDifference;
            nodes[2 * node + 1] = otherLow ^ lowDifference;
            high ^= highDifference;
            low ^= lowDifference;
        }
        nodes[0] = high;
        nodes[1] = low;
        return node;
    }

    /** Exchanges the keys of {@code node} and node 0 if the former precedes the latter. */
    private void playMatch(int node) {
        long high = keys[2 * node];
        long low = keys[2 * node + 1];
        int order = ((low | keys[1]) & COMPLETE_KEY_BIT) == 0
                ? cursors[getIndex(low)].compareTerms(cursors[getWinnerIndex()])
                : 0;
        if (order < 0 || (order == 0 && computePrecedenceMask(high, low, keys[0], keys[1]) != 0)) {
            keys[2 * node] = keys[0];
            keys[2 * node + 1] = keys[1];
            keys[0] = high;
            keys[1] = low;
        }
    }

    /** Fills the subtree at {@code node}, and leaves its winner in node 0. */
    private void buildSubtree(int node) throws IOException {
        if (node >= cursors.length) {
            readKey(node - cursors.length);
            return;
        }
        buildSubtree(2 * node);
        keys[2 * node] = keys[0];
        keys[2 * node + 1] = keys[1];
        buildSubtree(2 * node + 1);
        playMatch(node);
    }

    /** Stores the key of the next entry of the cursor at {@code index} in node 0. */
    private void readKey(int index) throws IOException {
        EntryCursor cursor = cursors[index];
        if (cursor.readEntry()) {
            keys[0] = cursor.head >>> 1;
            keys[1] = ((cursor.head & 1) << 62)
                    | ((cursor.secondHead >>> 2) & TERM_MASK)
                    | (((cursor.termLength - KEY_TERM_BYTES) >> 31) & COMPLETE_KEY_BIT)
                    | index;
        } else {
            keys[0] = Long.MAX_VALUE;
            keys[1] = Long.MAX_VALUE;
        }
    }

    /** Returns -1 if the left key is less than the right one, and otherwise 0. */
    private static long computePrecedenceMask(long leftHigh, long leftLow, long rightHigh, long rightLow) {
        return (leftHigh - rightHigh + ((leftLow - rightLow) >> 63)) >> 63;
    }

    private static int getIndex(long lowKey) {
        return (int) lowKey & (MAX_CURSOR_COUNT - 1);
    }
}
