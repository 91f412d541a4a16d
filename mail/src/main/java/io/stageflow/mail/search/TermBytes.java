package io.stageflow.mail.search;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Operations on terms, eight bytes at a time. Every array must have {@link #PADDING_BYTES} after its last term. */
final class TermBytes {
    static final int PADDING_BYTES = 2 * Long.BYTES;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** By length plus 8. A table avoids a branch that the processor cannot predict. */
    private static final long[] MASKS = IntStream.range(-Long.BYTES, 64 - Long.BYTES)
            .mapToLong(length -> length >= Long.BYTES ? -1 : ~(-1L >>> (Byte.SIZE * Math.max(0, length))))
            .toArray();

    private TermBytes() {}

    /**
     * Returns up to eight of the {@code length} bytes at {@code offset}, followed by zeros. {@code length} is in
     * {@code [-8, 55]}. Unsigned order is term order.
     */
    static long readHead(byte[] source, int offset, int length) {
        return (long) LONG_VIEW.get(source, offset) & MASKS[(length + Long.BYTES) & 63];
    }

    /** Copies at least {@code length} bytes. Most calls take two loads and two stores. */
    static void copyBytes(byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        LONG_VIEW.set(target, targetOffset, (long) LONG_VIEW.get(source, sourceOffset));
        LONG_VIEW.set(target, targetOffset + Long.BYTES, (long) LONG_VIEW.get(source, sourceOffset + Long.BYTES));
        if (length > PADDING_BYTES) {
            System.arraycopy(source, sourceOffset, target, targetOffset, length);
        }
    }

    static byte[] addPadding(byte[] term) {
        return Arrays.copyOf(term, term.length + PADDING_BYTES);
    }

    /** Writes {@code value}, which is below 2^21, as a varint, and returns the next offset. */
    static int writeVarint(byte[] target, int offset, int value) {
        int hasSecond = (0x7f - value) >>> 31;
        int hasThird = (0x3fff - value) >>> 31;
        int encoded = ((value & 0x7f) << 16)
                | (hasSecond << 23)
                | ((value << 1) & 0x7f00)
                | (hasThird << 15)
                | (value >>> 14);
        LONG_VIEW.set(target, offset, (long) encoded << 40);
        return offset + 1 + hasSecond + hasThird;
    }

    /** Returns the value of the varint at {@code offset} times 4, plus its length. */
    static int readVarint(byte[] source, int offset) {
        int encoded = (int) ((long) LONG_VIEW.get(source, offset) >>> 40);
        int hasSecond = encoded >>> 23;
        int hasThird = (encoded >>> 15) & hasSecond;
        int value = ((encoded >>> 16) & 0x7f)
                | ((encoded >>> 1) & 0x3f80 & -hasSecond)
                | (((encoded & 0x7f) << 14) & -hasThird);
        return 4 * value + 1 + hasSecond + hasThird;
    }
}
