package io.stageflow.mail.search;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.MSBRadixSorter;

/**
 * Assigns consecutive ids to distinct terms. Not thread-safe.
 *
 * <p>This lookup is the largest cost of indexing. A slot holds a term's first 12 bytes and its length beside the id, so
 * most lookups touch one cache line ({@code journal/index-inversion.md}).
 */
final class TermDictionary {
    /** Terms are read 16 bytes at a time, so an array must have this many bytes after its last term. */
    static final int PADDING_BYTES = 2 * Long.BYTES;
    /** Ids have 24 bits. The owner stops adding terms well before this count. */
    static final int MAX_TERM_COUNT = 1 << 24;

    private static final int INLINE_BYTES = 12;
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    /** By term length. A table avoids a branch that the processor cannot predict. */
    private static final long[] HEAD_MASKS = IntStream.rangeClosed(0, INLINE_BYTES)
            .mapToLong(length -> length >= Long.BYTES ? -1 : ~(-1L >>> (Byte.SIZE * length)))
            .toArray();

    private static final long[] TAG_MASKS = IntStream.rangeClosed(0, INLINE_BYTES)
            .mapToLong(length -> HEAD_MASKS[Math.max(0, length - Long.BYTES)])
            .toArray();

    /** Random, so that a sender cannot choose terms that collide. */
    private final long hashMultiplier =
            java.util.concurrent.ThreadLocalRandom.current().nextLong() | 1;
    /** Pairs of a head (bytes 0 to 7) and a tag (bytes 8 to 11, the length, the id). A tag of 0 is a free slot. */
    private long[] slots;

    private byte[] bytes = new byte[1024];
    private int[] offsets = new int[128];
    private int termCount;
    private int[] prefetchSlots = new int[0];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of prefetchTerms.
    private long prefetchSum;

    /** Creates a dictionary; {@code slotCount} is a power of two. */
    TermDictionary(int slotCount) {
        slots = new long[2 * slotCount];
    }

    /** Returns the id of a term that is not empty. */
    int addTerm(byte[] source, int offset, int length) {
        long head = readWord(source, offset, length);
        long tag = createTag(source, offset, length);
        int mask = slots.length - 2;
        for (int slot = findFirstSlot(head, tag, source, offset, length); ; slot = (slot + 2) & mask) {
            long entry = slots[slot + 1];
            if (entry == 0) {
                return insertTerm(slot, head, tag, source, offset, length);
            }
            int termId = (int) entry & (MAX_TERM_COUNT - 1);
            if (((slots[slot] ^ head) | (entry ^ tag ^ termId)) == 0
                    && (length <= INLINE_BYTES
                            || Arrays.equals(
                                    bytes, offsets[termId], offsets[termId + 1], source, offset, offset + length))) {
                return termId;
            }
        }
    }

    /** Loads the slots of length-prefixed terms into the cache. In this short loop the cache misses overlap. */
    void prefetchTerms(byte[] terms, int termBytes) {
        prefetchSlots = ArrayUtil.growNoCopy(prefetchSlots, termBytes / 2);
        int count = 0;
        for (int offset = 0; offset < termBytes; offset += 1 + terms[offset]) {
            int length = terms[offset];
            prefetchSlots[count++] = findFirstSlot(
                    readWord(terms, offset + 1, length),
                    createTag(terms, offset + 1, length),
                    terms,
                    offset + 1,
                    length);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += slots[prefetchSlots[index]];
        }
        prefetchSum = sum;
    }

    /** Copies a term between padded arrays. Most terms take two loads and two stores. */
    static void copyTerm(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        LONG_VIEW.set(target, targetOffset, (long) LONG_VIEW.get(source, sourceOffset));
        LONG_VIEW.set(target, targetOffset + Long.BYTES, (long) LONG_VIEW.get(source, sourceOffset + Long.BYTES));
        if (length > 2 * Long.BYTES) {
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
        int[] termIds = IntStream.range(0, termCount).toArray();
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

    private int insertTerm(int slot, long head, long tag, byte[] source, int offset, int length) {
        int termId = termCount++;
        int end = offsets[termId] + length;
        if (termCount == offsets.length || end + PADDING_BYTES > bytes.length) {
            offsets = ArrayUtil.grow(offsets, termCount + 1);
            bytes = ArrayUtil.grow(bytes, end + PADDING_BYTES);
        }
        offsets[termCount] = end;
        copyTerm(source, offset, bytes, offsets[termId], length);
        slots[slot] = head;
        slots[slot + 1] = tag | termId;
        if (3L * termCount > slots.length) {
            growTable();
        }
        return termId;
    }

    private void growTable() {
        long[] oldSlots = slots;
        slots = new long[2 * slots.length];
        for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += 2) {
            long entry = oldSlots[oldSlot + 1];
            if (entry != 0) {
                int termId = (int) entry & (MAX_TERM_COUNT - 1);
                int slot = findFirstSlot(
                        oldSlots[oldSlot],
                        entry ^ termId,
                        bytes,
                        offsets[termId],
                        offsets[termId + 1] - offsets[termId]);
                while (slots[slot + 1] != 0) {
                    slot = (slot + 2) & (slots.length - 2);
                }
                slots[slot] = oldSlots[oldSlot];
                slots[slot + 1] = entry;
            }
        }
    }

    private int findFirstSlot(long head, long tag, byte[] source, int offset, int length) {
        long hash = mixBits(head ^ (tag * hashMultiplier));
        for (int position = INLINE_BYTES; position < length; position += Long.BYTES) {
            hash = mixBits(hash ^ readWord(source, offset + position, length - position));
        }
        return (int) ((hash * 0x9e3779b97f4a7c15L) >>> 32) & (slots.length - 2);
    }

    private long mixBits(long value) {
        return Math.multiplyHigh(value, hashMultiplier) ^ (value * hashMultiplier);
    }

    private static long createTag(byte[] source, int offset, int length) {
        return ((long) LONG_VIEW.get(source, offset + Long.BYTES) & TAG_MASKS[Math.min(length, INLINE_BYTES)])
                | ((long) Math.min(length, 0xff) << 24);
    }

    /** Returns the first {@code length} bytes at {@code offset}, at most eight, followed by zeros. */
    private static long readWord(byte[] source, int offset, int length) {
        return (long) LONG_VIEW.get(source, offset) & HEAD_MASKS[Math.min(length, INLINE_BYTES)];
    }
}
