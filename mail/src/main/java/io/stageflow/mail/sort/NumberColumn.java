package io.stageflow.mail.sort;

import io.stageflow.mail.net.TimeSlice;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;

/** Dates or sizes. A trimmed column takes about three bytes per row, so a node can cache a million of them. */
final class NumberColumn implements KeyColumn {
    private static final int DIGIT_BIT_COUNT = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BIT_COUNT) - 1;
    private static final PackedLongValues NO_VALUES =
            PackedLongValues.packedBuilder(PackedInts.COMPACT).build();

    private long[] values;
    private PackedLongValues packedValues = NO_VALUES;
    private int rowCount;

    NumberColumn(int maxRowCount) {
        values = new long[maxRowCount];
    }

    @Override
    public void addValue(byte[] value) {
        values[rowCount++] = ByteBuffer.wrap(value).getLong();
    }

    @Override
    public void addPlaceholder() {
        values[rowCount] = rowCount == 0 ? 0 : values[rowCount - 1];
        rowCount++;
    }

    @Override
    public void copyValues(KeyColumn source, int startRow, int endRow) {
        PackedLongValues sourceValues = ((NumberColumn) source).packedValues;
        for (int row = startRow; row < endRow; row++) {
            values[rowCount++] = sourceValues.get(row);
        }
    }

    @Override
    public int getSizeBytes() {
        return values.length * Long.BYTES + (int) packedValues.ramBytesUsed();
    }

    @Override
    public void trimCapacity() {
        PackedLongValues.Builder builder = PackedLongValues.deltaPackedBuilder(PackedInts.COMPACT);
        Arrays.stream(values, 0, rowCount).forEach(builder::add);
        packedValues = builder.build();
        values = LongArrays.EMPTY_ARRAY;
    }

    /**
     * A stable radix sort, which may overwrite {@code rows}. Those of fastutil and Lucene are unstable or compare
     * through callbacks. See journal/sort-and-thread.md.
     */
    int[] sortRows(int[] rows, boolean isReversed) {
        long minValue = Long.MAX_VALUE;
        long maxValue = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            minValue = Math.min(minValue, values[row]);
            maxValue = Math.max(maxValue, values[row]);
        }
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maxValue - minValue);
        int reversalMask = isReversed ? DIGIT_MASK : 0;
        int[] source = rows;
        int[] target = new int[rows.length];
        for (int shift = 0; shift < bitCount; shift += DIGIT_BIT_COUNT) {
            distributeRows(source, target, minValue, shift, reversalMask);
            int[] previousSource = source;
            source = target;
            target = previousSource;
            TimeSlice.yieldIfExpired();
        }
        return source;
    }

    private void distributeRows(int[] source, int[] target, long minValue, int shift, int reversalMask) {
        int[] starts = new int[DIGIT_MASK + 2];
        for (int row = 0; row < rowCount; row++) {
            starts[getDigit(row, minValue, shift, reversalMask) + 1]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int row : source) {
            target[starts[getDigit(row, minValue, shift, reversalMask)]++] = row;
        }
    }

    private int getDigit(int row, long minValue, int shift, int reversalMask) {
        return ((int) ((values[row] - minValue) >>> shift) & DIGIT_MASK) ^ reversalMask;
    }
}
