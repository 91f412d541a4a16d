package io.stageflow.mail.sort;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Values of any length in two arrays. */
final class BytesColumn implements KeyColumn {
    /** The start of each row, and then the end of the last. */
    private final int[] offsets;

    private byte[] bytes;
    private int rowCount;

    BytesColumn(int maxRowCount, int initialBytes) {
        offsets = new int[maxRowCount + 1];
        bytes = new byte[initialBytes];
    }

    @Override
    public void addValue(byte[] value) {
        addBytes(value, 0, value.length);
    }

    @Override
    public void addPlaceholder() {
        addValue(new byte[0]);
    }

    @Override
    public void copyValues(KeyColumn column, int startRow, int endRow) {
        BytesColumn source = (BytesColumn) column;
        for (int row = startRow; row < endRow; row++) {
            addBytes(source.bytes, source.offsets[row], source.offsets[row + 1] - source.offsets[row]);
        }
    }

    int compareRows(int row, int otherRow) {
        return Arrays.compareUnsigned(
                bytes, offsets[row], offsets[row + 1], bytes, offsets[otherRow], offsets[otherRow + 1]);
    }

    int getRowCount() {
        return rowCount;
    }

    @Override
    public int getSizeBytes() {
        return bytes.length + offsets.length * Integer.BYTES;
    }

    @Override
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
