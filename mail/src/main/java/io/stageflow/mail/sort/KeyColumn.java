package io.stageflow.mail.sort;

import io.stageflow.mail.net.TimeSlice;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The values of one {@link SortKey} for consecutive rows, in two arrays. Not thread-safe while it grows. */
public final class KeyColumn {
    private static final int COMPARISONS_PER_YIELD = 1 << 14;

    /** The start of each row, and then the end of the last. */
    private final int[] offsets;

    private byte[] bytes;
    private int rowCount;

    public KeyColumn(int maxRowCount, int initialBytes) {
        offsets = new int[maxRowCount + 1];
        bytes = new byte[initialBytes];
    }

    /** Returns the rows below {@code rowCount} in {@code order}. Equal rows keep their order. */
    public static int[] sortRows(int rowCount, IntComparator order) {
        int[] rows = IntStream.range(0, rowCount).toArray();
        int[] comparisonCount = {0};
        IntArrays.mergeSort(rows, (row, otherRow) -> {
            if (++comparisonCount[0] % COMPARISONS_PER_YIELD == 0) {
                TimeSlice.yieldIfExpired();
            }
            return order.compare(row, otherRow);
        });
        return rows;
    }

    public void addValue(byte[] value) {
        addBytes(value, 0, value.length);
    }

    public void copyValue(KeyColumn source, int row) {
        addBytes(source.bytes, source.offsets[row], source.offsets[row + 1] - source.offsets[row]);
    }

    public int compareRows(int row, int otherRow) {
        return Arrays.compareUnsigned(
                bytes, offsets[row], offsets[row + 1], bytes, offsets[otherRow], offsets[otherRow + 1]);
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getSizeBytes() {
        return bytes.length + offsets.length * Integer.BYTES;
    }

    /** Releases the capacity for further values. */
    public void trimCapacity() {
        bytes = ByteArrays.trim(bytes, offsets[rowCount]);
    }

    ByteBuffer getValue(int row) {
        return ByteBuffer.wrap(bytes, offsets[row], offsets[row + 1] - offsets[row]);
    }

    private void addBytes(byte[] source, int start, int length) {
        int offset = offsets[rowCount];
        bytes = ByteArrays.grow(bytes, offset + length);
        System.arraycopy(source, start, bytes, offset, length);
        offsets[++rowCount] = offset + length;
    }
}
