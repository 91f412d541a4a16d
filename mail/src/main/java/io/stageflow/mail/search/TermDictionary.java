package io.stageflow.mail.search;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.MSBRadixSorter;

/**
 * Assigns consecutive ids to distinct terms. Not thread-safe.
 *
 * <p>This lookup is the largest cost of indexing. A slot holds a term's first eight bytes and its length beside the id,
 * so most lookups touch one cache line; Lucene's {@code BytesRefHash} touches three
 * ({@code journal/index-inversion.md}).
 */
final class TermDictionary {
    /** Terms are read a word at a time, so an array must have this many bytes after its last term. */
    static final int PADDING_BYTES = Long.BYTES;

    private static final VarHandle LONG_VIEW = BitUtil.VH_BE_LONG;

    /** Random, so that a sender cannot choose terms that collide. */
    private final long hashMultiplier =
            java.util.concurrent.ThreadLocalRandom.current().nextLong() | 1;
    /** Pairs of head and {@code length << 32 | id}. A length of 0 is a free slot. */
    private long[] slots;

    private byte[] bytes = new byte[1024];
    private int[] offsets = new int[128];
    private int termCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of prefetchTerm.
    private long prefetchSum;

    /** Creates a dictionary; {@code slotCount} is a power of two. */
    TermDictionary(int slotCount) {
        slots = new long[2 * slotCount];
    }

    /** Returns the id of a term that is not empty. */
    int addTerm(byte[] source, int offset, int length) {
        long head = readWord(source, offset, length);
        int mask = slots.length - 2;
        for (int slot = findFirstSlot(head, source, offset, length); ; slot = (slot + 2) & mask) {
            long entry = slots[slot + 1];
            if (entry == 0) {
                return insertTerm(slot, head, source, offset, length);
            }
            if (slots[slot] == head
                    && (entry >>> 32) == length
                    && (length <= Long.BYTES || hasTail((int) entry, source, offset, length))) {
                return (int) entry;
            }
        }
    }

    /**
     * Loads the slot of a term into the cache. The misses of consecutive calls overlap, unlike those of
     * {@link #addTerm}.
     */
    void prefetchTerm(byte[] source, int offset, int length) {
        prefetchSum += slots[findFirstSlot(readWord(source, offset, length), source, offset, length)];
    }

    /** Copies a term between padded arrays. Most terms take one load and one store. */
    static void copyTerm(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        LONG_VIEW.set(target, targetOffset, (long) LONG_VIEW.get(source, sourceOffset));
        if (length > Long.BYTES) {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    int getTermCount() {
        return termCount;
    }

    /** Points {@code term} at the bytes of {@code termId} and returns it. */
    BytesRef getTerm(int termId, BytesRef term) {
        term.bytes = bytes;
        term.offset = offsets[termId];
        term.length = offsets[termId + 1] - term.offset;
        return term;
    }

    long getSizeBytes() {
        return (long) Long.BYTES * slots.length + bytes.length + (long) Integer.BYTES * offsets.length;
    }

    /** Removes all terms and shrinks the table to {@code slotCount}. */
    void clear(int slotCount) {
        if (slots.length == 2 * slotCount) {
            Arrays.fill(slots, 0);
        } else {
            slots = new long[2 * slotCount];
        }
        termCount = 0;
    }

    /** Returns the ids in the order of their terms. */
    int[] sortTermIds() {
        int[] termIds = java.util.stream.IntStream.range(0, termCount).toArray();
        long[] heads = new long[termCount];
        Arrays.setAll(heads, termId -> readWord(bytes, offsets[termId], offsets[termId + 1] - offsets[termId]));
        new MSBRadixSorter(Integer.MAX_VALUE) {
            @Override
            protected int byteAt(int index, int position) {
                int value = position < Long.BYTES ? (int) (heads[index] >>> (56 - Byte.SIZE * position)) & 0xff : 0;
                if (value != 0) {
                    return value;
                }
                int offset = offsets[termIds[index]] + position;
                return offset < offsets[termIds[index] + 1] ? bytes[offset] & 0xff : -1;
            }

            @Override
            protected void swap(int left, int right) {
                it.unimi.dsi.fastutil.ints.IntArrays.swap(termIds, left, right);
                it.unimi.dsi.fastutil.longs.LongArrays.swap(heads, left, right);
            }
        }.sort(0, termCount);
        return termIds;
    }

    private boolean hasTail(int termId, byte[] source, int offset, int length) {
        for (int position = Long.BYTES; position < length; position += Long.BYTES) {
            if (readWord(bytes, offsets[termId] + position, length - position)
                    != readWord(source, offset + position, length - position)) {
                return false;
            }
        }
        return true;
    }

    private int insertTerm(int slot, long head, byte[] source, int offset, int length) {
        int termId = termCount++;
        offsets = ArrayUtil.grow(offsets, termCount + 1);
        offsets[termCount] = offsets[termId] + length;
        bytes = ArrayUtil.grow(bytes, offsets[termCount] + PADDING_BYTES);
        copyTerm(source, offset, bytes, offsets[termId], length);
        slots[slot] = head;
        slots[slot + 1] = ((long) length << 32) | termId;
        if (3L * termCount > slots.length) {
            growTable();
        }
        return termId;
    }

    private void growTable() {
        slots = new long[2 * slots.length];
        for (int termId = 0; termId < termCount; termId++) {
            int length = offsets[termId + 1] - offsets[termId];
            long head = readWord(bytes, offsets[termId], length);
            int slot = findFirstSlot(head, bytes, offsets[termId], length);
            while (slots[slot + 1] != 0) {
                slot = (slot + 2) & (slots.length - 2);
            }
            slots[slot] = head;
            slots[slot + 1] = ((long) length << 32) | termId;
        }
    }

    private int findFirstSlot(long head, byte[] source, int offset, int length) {
        long hash = mixBits(head);
        for (int position = Long.BYTES; position < length; position += Long.BYTES) {
            hash = mixBits(hash ^ readWord(source, offset + position, length - position));
        }
        return (int) ((hash * 0x9e3779b97f4a7c15L) >>> 32) & (slots.length - 2);
    }

    private long mixBits(long value) {
        return Math.multiplyHigh(value, hashMultiplier) ^ (value * hashMultiplier);
    }

    /** Returns the first {@code length} bytes at {@code offset}, at most eight, followed by zeros. */
    private static long readWord(byte[] source, int offset, int length) {
        return (long) LONG_VIEW.get(source, offset) & (-1L << (Long.SIZE - Byte.SIZE * Math.min(length, Long.BYTES)));
    }
}
