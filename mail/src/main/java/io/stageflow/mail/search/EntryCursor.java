package io.stageflow.mail.search;

import io.stageflow.mail.proto.PostingsTrailer;
import java.io.IOException;
import org.apache.lucene.store.IndexInput;

/** Reads the entries of one field in order, through a window on its input. */
final class EntryCursor extends TermEntry {
    private static final int WINDOW_BYTES = 8192;

    /** Reading this far costs about as much as a search of the seek table. */
    private static final int MAX_SCAN_BYTES = 2 * PostingsWriter.SEEK_INTERVAL_BYTES;

    private final IndexInput input;
    private final IndexInput seekTable;
    private final PostingsTrailer.Field layout;
    private final long endOffset;
    private final int windowBytes;
    private long windowOffset;
    private int position;
    /** An entry that starts before this position is completely in the window. */
    private int refillPosition;
    /** The seek points before this index do not follow the current entry. */
    private int firstPointIndex;

    EntryCursor(IndexInput input, PostingsTrailer.Field layout) {
        this(input, layout, WINDOW_BYTES);
    }

    /** {@code windowBytes} must exceed {@link PostingsWriter#MAX_ENTRY_BYTES}. */
    EntryCursor(IndexInput input, PostingsTrailer.Field layout, int windowBytes) {
        super((int) Math.min(windowBytes, layout.getSeekTableOffset() - layout.getEntriesOffset()));
        this.input = input.clone();
        this.seekTable = input.clone();
        this.layout = layout;
        this.windowBytes = windowBytes;
        this.endOffset = layout.getSeekTableOffset();
        this.windowOffset = layout.getEntriesOffset();
    }

    /** Makes the current entry of {@code other} the next one. */
    void seekEntry(EntryCursor other) {
        firstPointIndex = other.firstPointIndex;
        seekOffset(other.windowOffset + other.termOffset - 1);
    }

    /** Moves, in either direction, to within one seek interval before the first entry of {@code term}. */
    void seekBefore(TermEntry term) throws IOException {
        firstPointIndex = 0;
        searchSeekTable(layout.getEntriesOffset(), term, 0, layout.getSeekPointCount());
    }

    /**
     * Moves to the next entry that has a term after {@code term}, or {@code term} and a document of at least
     * {@code document}. Returns false at the end of the field. The cost is logarithmic in the distance.
     */
    boolean advanceEntry(TermEntry term, int document) throws IOException {
        long searchOffset = windowOffset + position + MAX_SCAN_BYTES;
        while (readEntry()) {
            if (!isBefore(term, document)) {
                return true;
            }
            if (windowOffset + position >= searchOffset) {
                searchOffset = Long.MAX_VALUE;
                // The densest postings take about one byte per document.
                int step = 1 + (document - lastDocument) / PostingsWriter.SEEK_INTERVAL_BYTES;
                searchSeekTable(windowOffset + position, term, document, step);
            }
        }
        return false;
    }

    private boolean isBefore(TermEntry term, int document) {
        int order = compareTerms(term);
        return order < 0 || (order == 0 && lastDocument < document);
    }

    /**
     * Moves to the last seek point that {@link #isBefore}, or to {@code startOffset} if that is later. The search is
     * exponential, with a first step of {@code firstStep} seek points.
     */
    private void searchSeekTable(long startOffset, TermEntry term, int document, int firstStep) throws IOException {
        long foundOffset = startOffset;
        int endIndex = layout.getSeekPointCount();
        for (int step = firstStep; firstPointIndex < endIndex; step = 2 * step + 1) {
            step = Math.min(step, (endIndex - firstPointIndex) / 2);
            int index = firstPointIndex + step;
            seekTable.seek(layout.getSeekTableOffset() + (long) PostingsWriter.SEEK_POINT_BYTES * index);
            int headOrder = Long.compareUnsigned(seekTable.readLong(), term.head);
            long offset = seekTable.readLong();
            if (headOrder < 0 || offset < startOffset || (headOrder == 0 && probeEntry(offset, term, document))) {
                foundOffset = Math.max(startOffset, offset);
                firstPointIndex = index + 1;
            } else {
                endIndex = index;
            }
        }
        seekOffset(foundOffset);
    }

    /** Returns {@link #isBefore} of the entry at {@code offset}. Reads only its header, and discards the window. */
    private boolean probeEntry(long offset, TermEntry term, int document) throws IOException {
        input.seek(offset);
        input.readBytes(bytes, 0, (int) Math.min(PostingsWriter.MAX_HEADER_BYTES, endOffset - offset));
        position = 0;
        refillPosition = 0;
        parseEntry();
        return isBefore(term, document);
    }

    private void seekOffset(long offset) {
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
        parseEntry();
        return true;
    }

    private void parseEntry() {
        byte[] window = bytes;
        int offset = position + 1;
        int lengthAndFlag = window[offset - 1];
        int length = lengthAndFlag & 0x7f;
        termOffset = offset;
        termLength = length;
        head = TermBytes.readHead(window, offset, length);
        secondHead = TermBytes.readHead(window, offset + Long.BYTES, length - Long.BYTES);
        int first = TermBytes.readVarint(window, offset + length);
        offset += length + (first & 7);
        firstDocument = first >>> 3;
        if (lengthAndFlag < 0) {
            int span = TermBytes.readVarint(window, offset);
            int gaps = TermBytes.readVarint(window, offset + (span & 7));
            offset += (span & 7) + (gaps & 7);
            lastDocument = (first >>> 3) + (span >>> 3);
            gapsLength = gaps >>> 3;
        } else {
            lastDocument = first >>> 3;
            gapsLength = 0;
        }
        gapsOffset = offset;
        position = offset + gapsLength;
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
