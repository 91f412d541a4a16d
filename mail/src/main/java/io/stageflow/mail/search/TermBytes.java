package io.stageflow.mail.search;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;

/** Operations on terms, eight bytes at a time. Every array must have {@link #PADDING_BYTES} after its last term. */
final class TermBytes {
    static final int PADDING_BYTES = 2 * Long.BYTES;
    static final int MAX_VARINT = (1 << 28) - 1;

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

    static byte[] addPadding(BytesRef term) {
        return Arrays.copyOfRange(term.bytes, term.offset, term.offset + term.length + PADDING_BYTES);
    }

    /**
     * Writes {@code value}, which is at most {@link #MAX_VARINT}, and returns the next offset. A varint of n bytes has
     * n - 1 zero bits, a one bit and 7n bits of the value.
     */
    static int writeVarint(byte[] target, int offset, int value) {
        int length = ((38 - Integer.numberOfLeadingZeros(value | 1)) * 37) >>> 8; // Divides by 7.
        LONG_VIEW.set(target, offset, (long) (value | (1 << (7 * length))) << (Long.SIZE - Byte.SIZE * length));
        return offset + length;
    }

    /** Returns the value of the varint at {@code offset} times 8, plus its length. */
    static int readVarint(byte[] source, int offset) {
        long encoded = (long) LONG_VIEW.get(source, offset);
        int length = Long.numberOfLeadingZeros(encoded) + 1;
        return 8 * (int) ((encoded << length) >>> (Long.SIZE - 7 * length)) + length;
    }
}
