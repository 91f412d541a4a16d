package io.stageflow.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.stageflow.cluster.io.Transport;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes frames, and decodes the frames of one connection. Each payload byte is copied once in each direction. */
final class FrameCodec {
    static final int MAX_FRAME_SIZE_BYTES = 256 << 20;

    private static final int MAX_HANDSHAKE_SIZE_BYTES = 1024;
    /** A larger part grows as its bytes arrive, so that a damaged length cannot exhaust the heap. */
    private static final int MAX_INITIAL_PART_SIZE_BYTES = 1 << 20;

    private List<byte[]> parts = new ArrayList<>();
    private long remainingFrameBytes = MAX_HANDSHAKE_SIZE_BYTES;
    private int remainingPartCount;
    private byte @Nullable [] currentPart;
    private int currentPartOffset;
    private int currentPartLength;
    private int currentInteger;
    private int currentIntegerByteCount;

    static long computeSizeBytes(Transport.Frame frame) {
        long sizeBytes = 2L * Integer.BYTES + frame.header().length;
        for (byte[] attachment : frame.attachments()) {
            sizeBytes += Integer.BYTES + attachment.length;
        }
        return sizeBytes;
    }

    static void encodeFrame(Transport.Frame frame, ByteBuf target) {
        target.writeInt(1 + frame.attachments().size())
                .writeInt(frame.header().length)
                .writeBytes(frame.header());
        for (byte[] attachment : frame.attachments()) {
            target.writeInt(attachment.length).writeBytes(attachment);
        }
    }

    /**
     * Consumes {@code source} up to the end of the next frame and returns that frame, or consumes all of it and returns
     * null.
     */
    Transport.@Nullable Frame decodeFrame(ByteBuf source) throws ProtocolException {
        if (remainingPartCount == 0) {
            if (!readInteger(source)) {
                return null;
            }
            if (currentInteger <= 0 || currentInteger > remainingFrameBytes / Integer.BYTES) {
                throw new ProtocolException("partCount=" + currentInteger + " is out of range");
            }
            remainingPartCount = currentInteger;
        }
        while (remainingPartCount > 0) {
            if (!readPart(source)) {
                return null;
            }
        }
        Transport.Frame frame = new Transport.Frame(parts.removeFirst(), parts);
        parts = new ArrayList<>();
        remainingFrameBytes = MAX_FRAME_SIZE_BYTES;
        return frame;
    }

    private boolean readPart(ByteBuf source) throws ProtocolException {
        if (currentPart == null) {
            if (!readInteger(source)) {
                return false;
            }
            if (currentInteger < 0 || currentInteger > remainingFrameBytes) {
                throw new ProtocolException(
                        "partLength=%d exceeds remainingFrameBytes=%d".formatted(currentInteger, remainingFrameBytes));
            }
            remainingFrameBytes -= currentInteger;
            currentPartLength = currentInteger;
            currentPart = new byte[Math.min(currentPartLength, MAX_INITIAL_PART_SIZE_BYTES)];
            currentPartOffset = 0;
        }
        int length = Math.min(source.readableBytes(), currentPartLength - currentPartOffset);
        if (currentPartOffset + length > currentPart.length) {
            currentPart = Arrays.copyOf(currentPart, Math.min(currentPartLength, 2 * (currentPartOffset + length)));
        }
        source.readBytes(currentPart, currentPartOffset, length);
        currentPartOffset += length;
        if (currentPartOffset < currentPartLength) {
            return false;
        }
        parts.add(currentPart);
        currentPart = null;
        remainingPartCount--;
        return true;
    }

    private boolean readInteger(ByteBuf source) {
        if (currentIntegerByteCount == 0 && source.isReadable(Integer.BYTES)) {
            currentInteger = source.readInt();
            return true;
        }
        while (source.isReadable()) {
            currentInteger = (currentInteger << Byte.SIZE) | source.readUnsignedByte();
            if (++currentIntegerByteCount == Integer.BYTES) {
                currentIntegerByteCount = 0;
                return true;
            }
        }
        return false;
    }
}
