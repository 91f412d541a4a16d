package io.stageflow.mail.search;

import io.stageflow.mail.proto.PostingsTrailer;
import java.io.IOException;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.IndexOutput;

/** Writes the fields of {@code IndexSchema.INVERTED_FIELDS} in order, for a {@link PostingsReader}. */
final class PostingsWriter {
    /** An entry has at most this many bytes of gaps, and therefore one more document. */
    static final int MAX_GAPS_BYTES = 1024;

    static final int MAX_HEADER_BYTES = IndexSchema.MAX_TERM_BYTES + 16;
    static final int MAX_ENTRY_BYTES = MAX_HEADER_BYTES + MAX_GAPS_BYTES;
    static final int SEEK_INTERVAL_BYTES = 2048;
    static final int SEEK_POINT_BYTES = 2 * Long.BYTES;
    /** Entries of a term are joined up to this size. A query skips those without a document of its mailbox. */
    private static final int JOINED_GAPS_BYTES = 512;

    private static final int BUFFER_BYTES = 64 * 1024;

    private final IndexOutput output;
    private final byte[] buffer = new byte[BUFFER_BYTES + MAX_ENTRY_BYTES + TermBytes.PADDING_BYTES];
    private final PostingsTrailer.Builder trailer = PostingsTrailer.newBuilder();
    private final TermEntry pending = new TermEntry(MAX_ENTRY_BYTES);
    private final ByteBuffersDataOutput seekPoints = new ByteBuffersDataOutput();

    private int position;
    private long bufferOffset;
    private long entriesOffset;
    private long nextSeekOffset;

    PostingsWriter(IndexOutput output) {
        this.output = output;
        bufferOffset = output.getFilePointer();
        entriesOffset = bufferOffset;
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
        long offset = bufferOffset + position;
        if (offset >= nextSeekOffset) {
            seekPoints.writeLong(entry.head);
            seekPoints.writeLong(offset);
            nextSeekOffset = offset + SEEK_INTERVAL_BYTES;
        }
        int termLength = entry.termLength;
        int gapsLength = entry.gapsLength;
        int start = position;
        TermBytes.copyBytes(entry.bytes, entry.termOffset, buffer, start + 1, termLength);
        int end = TermBytes.writeVarint(buffer, start + 1 + termLength, entry.firstDocument);
        if (gapsLength == 0) {
            buffer[start] = (byte) termLength;
        } else {
            buffer[start] = (byte) (termLength | 0x80);
            end = TermBytes.writeVarint(buffer, end, entry.lastDocument - entry.firstDocument);
            end = TermBytes.writeVarint(buffer, end, gapsLength);
            TermBytes.copyBytes(entry.bytes, entry.gapsOffset, buffer, end, gapsLength);
        }
        position = end + gapsLength;
        if (position >= BUFFER_BYTES) {
            flushBuffer();
        }
    }

    /** Ends a field, and after the last one writes the trailer. */
    void endField() throws IOException {
        if (pending.head != 0) {
            writeEntry(pending);
            pending.head = 0;
        }
        flushBuffer();
        trailer.addFieldsBuilder()
                .setEntriesOffset(entriesOffset)
                .setSeekTableOffset(bufferOffset)
                .setSeekPointCount((int) (seekPoints.size() / SEEK_POINT_BYTES));
        seekPoints.copyTo(output);
        seekPoints.reset();
        bufferOffset = output.getFilePointer();
        entriesOffset = bufferOffset;
        if (trailer.getFieldsCount() == IndexSchema.INVERTED_FIELDS.size()) {
            byte[] encoded = trailer.build().toByteArray();
            output.writeBytes(encoded, encoded.length);
            output.writeByte((byte) encoded.length);
        }
    }

    private void flushBuffer() throws IOException {
        output.writeBytes(buffer, position);
        bufferOffset += position;
        position = 0;
    }
}
