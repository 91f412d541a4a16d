package io.stageflow.mail.search;

import io.stageflow.mail.proto.SegmentTrailer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Writes one {@link Segment}. The caller supplies its parts in the order of the format. */
final class SegmentWriter {
    /** An entry has at most this many bytes of gaps, and therefore one more document. */
    static final int MAX_GAPS_BYTES = 1024;

    static final int MAX_ENTRY_BYTES = IndexSchema.MAX_TERM_BYTES + 16 + MAX_GAPS_BYTES;

    /** Entries of a term are joined up to this size. A query skips those without a document of its mailbox. */
    private static final int JOINED_GAPS_BYTES = 512;

    private static final int SEEK_INTERVAL_BYTES = 2048;
    private static final int BUFFER_BYTES = 64 * 1024;

    private final OutputStream output;
    private final byte[] buffer = new byte[BUFFER_BYTES + MAX_ENTRY_BYTES + TermBytes.PADDING_BYTES];
    private final ByteBuffer bufferView = ByteBuffer.wrap(buffer);
    private final SegmentTrailer.Builder trailer = SegmentTrailer.newBuilder();
    private final TermEntry pending = new TermEntry(MAX_ENTRY_BYTES);

    /** Pairs of a term's head and its entry's offset. */
    private final LongArrayList seekPoints = new LongArrayList();

    private int position;
    private int flushedBytes;
    private int entriesOffset;
    private int nextSeekOffset;

    SegmentWriter(OutputStream output) throws IOException {
        this.output = output;
        writeInt(Segment.MAGIC_NUMBER);
        writeInt(IndexSchema.ANALYZER_VERSION);
        entriesOffset = getOffset();
    }

    /**
     * Adds {@code entry} with {@code documentBase} added to its documents. Entries must ascend by term, and then by
     * document.
     */
    void addEntry(TermEntry entry, int documentBase) throws IOException {
        if (pending.compareTerms(entry) == 0 && pending.gapsLength + entry.gapsLength <= JOINED_GAPS_BYTES) {
            pending.addDocument(documentBase + entry.firstDocument);
        } else {
            if (pending.head != 0) {
                writeEntry(pending);
            }
            pending.startEntry(entry.bytes, entry.termOffset, entry.termLength, documentBase + entry.firstDocument);
        }
        TermBytes.copyBytes(
                entry.bytes,
                entry.gapsOffset,
                pending.bytes,
                pending.gapsOffset + pending.gapsLength,
                entry.gapsLength);
        pending.gapsLength += entry.gapsLength;
        pending.lastDocument = documentBase + entry.lastDocument;
    }

    /** Writes {@code entry} without joining it to another. One field uses either this method or {@link #addEntry}. */
    void writeEntry(TermEntry entry) throws IOException {
        if (getOffset() >= nextSeekOffset) {
            seekPoints.add(entry.head);
            seekPoints.add(getOffset());
            nextSeekOffset = getOffset() + SEEK_INTERVAL_BYTES;
        }
        int gapsMask = -entry.gapsLength >> 31;
        buffer[position] = (byte) (entry.termLength | (gapsMask & 0x80));
        TermBytes.copyBytes(entry.bytes, entry.termOffset, buffer, position + 1, entry.termLength);
        int shortEnd = TermBytes.writeVarint(buffer, position + 1 + entry.termLength, entry.firstDocument);
        int gapsOffset = TermBytes.writeVarint(
                buffer,
                TermBytes.writeVarint(buffer, shortEnd, entry.lastDocument - entry.firstDocument),
                entry.gapsLength);
        TermBytes.copyBytes(entry.bytes, entry.gapsOffset, buffer, gapsOffset, entry.gapsLength);
        setPosition(shortEnd + ((gapsOffset + entry.gapsLength - shortEnd) & gapsMask));
    }

    void endField() throws IOException {
        if (pending.head != 0) {
            writeEntry(pending);
            pending.head = 0;
        }
        trailer.addFieldsBuilder()
                .setEntriesOffset(entriesOffset)
                .setSeekTableOffset(getOffset())
                .setSeekPointCount(seekPoints.size() / 2);
        for (int index = 0; index < seekPoints.size(); index += 2) {
            writeLong(seekPoints.getLong(index));
            writeInt((int) seekPoints.getLong(index + 1));
        }
        seekPoints.clear();
        entriesOffset = getOffset();
    }

    /**
     * Writes the documents of {@code tables} and the trailer. It reads {@code tables} once per column, and keeps
     * nothing per document.
     */
    void finishSegment(List<? extends DocumentTable> tables, Iterable<SegmentTrailer.Span> spans) throws IOException {
        int summaryOffset = getOffset();
        BytesRef summary = new BytesRef();
        for (DocumentTable table : tables) {
            for (int document = table.findNextDocument(0);
                    document >= 0;
                    document = table.findNextDocument(document + 1)) {
                table.readSummary(document, summary);
                writeBytes(summary.bytes, summary.offset, summary.length);
            }
        }
        trailer.setSummaryTableOffset(getOffset());
        writeInt(summaryOffset);
        for (DocumentTable table : tables) {
            for (int document = table.findNextDocument(0);
                    document >= 0;
                    document = table.findNextDocument(document + 1)) {
                summaryOffset += table.getSummaryLength(document);
                writeInt(summaryOffset);
            }
        }
        trailer.setSequencesOffset(getOffset());
        for (DocumentTable table : tables) {
            for (int document = table.findNextDocument(0);
                    document >= 0;
                    document = table.findNextDocument(document + 1)) {
                writeLong(table.getSequence(document));
            }
        }
        int trailerOffset = getOffset();
        byte[] encoded = trailer.setDocumentCount((trailerOffset - trailer.getSequencesOffset()) / Long.BYTES)
                .addAllSpans(spans)
                .build()
                .toByteArray();
        writeBytes(encoded, 0, encoded.length);
        writeInt(trailerOffset);
        output.write(buffer, 0, position);
    }

    private int getOffset() {
        return flushedBytes + position;
    }

    private void writeInt(int value) throws IOException {
        bufferView.putInt(position, value);
        setPosition(position + Integer.BYTES);
    }

    private void writeLong(long value) throws IOException {
        bufferView.putLong(position, value);
        setPosition(position + Long.BYTES);
    }

    private void writeBytes(byte[] source, int offset, int length) throws IOException {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int count = Math.min(length - copiedBytes, BUFFER_BYTES - position);
            System.arraycopy(source, offset + copiedBytes, buffer, position, count);
            copiedBytes += count;
            setPosition(position + count);
        }
    }

    private void setPosition(int newPosition) throws IOException {
        position = newPosition;
        if (position >= BUFFER_BYTES) {
            output.write(buffer, 0, position);
            flushedBytes = Math.addExact(flushedBytes, position);
            position = 0;
        }
    }
}
