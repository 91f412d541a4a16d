package io.stageflow.mail.search;

import io.stageflow.mail.proto.PostingsTrailer;
import java.io.IOException;
import org.apache.lucene.store.IndexInput;

/** Reads the entries of one field in order, through a window on its input. */
final class EntryCursor extends TermEntry {
    private static final int WINDOW_BYTES = 8192;

    private final IndexInput input;
    private final long endOffset;
    private final int windowBytes;
    private long windowOffset;
    private int position;
    /** An entry that starts before this position is completely in the window. */
    private int refillPosition;

    EntryCursor(IndexInput input, PostingsTrailer.Field layout) {
        this(input, layout, WINDOW_BYTES);
    }

    /** {@code windowBytes} must exceed {@link PostingsWriter#MAX_ENTRY_BYTES}. */
    EntryCursor(IndexInput input, PostingsTrailer.Field layout, int windowBytes) {
        super((int) Math.min(windowBytes, layout.getSeekTableOffset() - layout.getEntriesOffset()));
        this.input = input.clone();
        this.windowBytes = windowBytes;
        this.endOffset = layout.getSeekTableOffset();
        this.windowOffset = layout.getEntriesOffset();
    }

    long getEntryOffset() {
        return windowOffset + termOffset - 1;
    }

    /** Makes the entry at {@code offset} the next one. */
    void seekEntry(long offset) {
        if (offset < windowOffset || offset >= windowOffset + refillPosition) {
            windowOffset = offset;
            refillPosition = 0;
        }
        position = (int) (offset - windowOffset);
    }

    /** Moves to the next entry, or returns false at the end of the field. */
    boolean readEntry() throws IOException {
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
        position += varint & 7;
        return varint >>> 3;
    }

    private boolean refillWindow() throws IOException {
        windowOffset += position;
        position = 0;
        long remainingBytes = endOffset - windowOffset;
        input.seek(windowOffset);
        input.readBytes(bytes, 0, (int) Math.min(windowBytes, remainingBytes));
        refillPosition =
                remainingBytes <= windowBytes ? (int) remainingBytes : windowBytes - PostingsWriter.MAX_ENTRY_BYTES;
        return remainingBytes > 0;
    }
}
