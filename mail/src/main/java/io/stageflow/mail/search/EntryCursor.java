package io.stageflow.mail.search;

/** Reads the entries of one field in order, through a window on the segment. */
final class EntryCursor extends TermEntry {
    private static final int WINDOW_BYTES = 8192;

    private final Segment segment;
    private final int endOffset;
    private int windowOffset;
    private int position;

    /** An entry that starts before this position is completely in the window. */
    private int refillPosition;

    EntryCursor(Segment segment, int startOffset, int endOffset) {
        super(Math.min(WINDOW_BYTES, endOffset - startOffset));
        this.segment = segment;
        this.endOffset = endOffset;
        this.windowOffset = startOffset;
    }

    /** Moves to the next entry, or returns false at the end of the field. */
    boolean readEntry() {
        if (position >= refillPosition && !refillWindow()) {
            return false;
        }
        int lengthAndFlag = bytes[position];
        termLength = lengthAndFlag & 0x7f;
        termOffset = position + 1;
        head = TermBytes.readHead(bytes, termOffset, termLength);
        secondHead = TermBytes.readHead(bytes, termOffset + Long.BYTES, termLength - Long.BYTES);
        position = termOffset + termLength;
        firstDocument = readVarint(-1);
        lastDocument = firstDocument + readVarint(lengthAndFlag >> 7);
        gapsLength = readVarint(lengthAndFlag >> 7);
        gapsOffset = position;
        position += gapsLength;
        return true;
    }

    /** Reads nothing and returns 0 if {@code presenceMask} is 0. */
    private int readVarint(int presenceMask) {
        int varint = TermBytes.readVarint(bytes, position) & presenceMask;
        position += varint & 3;
        return varint >>> 2;
    }

    private boolean refillWindow() {
        windowOffset += position;
        position = 0;
        int remainingBytes = endOffset - windowOffset;
        segment.copyBytes(windowOffset, bytes, Math.min(WINDOW_BYTES, remainingBytes));
        refillPosition = remainingBytes <= WINDOW_BYTES ? remainingBytes : WINDOW_BYTES - SegmentWriter.MAX_ENTRY_BYTES;
        return remainingBytes > 0;
    }
}
