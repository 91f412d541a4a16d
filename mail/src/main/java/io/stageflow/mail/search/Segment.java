package io.stageflow.mail.search;

import io.stageflow.mail.proto.SegmentTrailer;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** An immutable inverted index in memory or in a mapped file. The package documentation has its format. Thread-safe. */
final class Segment {
    /** The first byte is 0, so a node that expects the protobuf message of version 2 rejects it. */
    static final int MAGIC_NUMBER = 0x00534958;

    /** Document numbers fit a varint of three bytes. */
    static final int MAX_DOCUMENT_COUNT = 1 << 21;

    private static final int SEEK_POINT_BYTES = Long.BYTES + Integer.BYTES;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private final MemorySegment content;
    private final SegmentTrailer trailer;

    Segment(MemorySegment content) throws IOException {
        this.content = content;
        long trailerEnd = content.byteSize() - Integer.BYTES;
        if (trailerEnd < 2 * Integer.BYTES
                || content.get(INT, 0) != MAGIC_NUMBER
                || content.get(INT, Integer.BYTES) != IndexSchema.ANALYZER_VERSION) {
            throw new IOException("the segment does not have analyzerVersion=" + IndexSchema.ANALYZER_VERSION);
        }
        int trailerOffset = content.get(INT, trailerEnd);
        this.trailer = SegmentTrailer.parseFrom(
                content.asSlice(trailerOffset, trailerEnd - trailerOffset).toArray(ValueLayout.JAVA_BYTE));
    }

    long getSizeBytes() {
        return content.byteSize();
    }

    int getDocumentCount() {
        return trailer.getDocumentCount();
    }

    List<SegmentTrailer.Span> listSpans() {
        return trailer.getSpansList();
    }

    long getSequence(int document) {
        return content.get(LONG, trailer.getSequencesOffset() + (long) Long.BYTES * document);
    }

    /** Copies the {@link DocumentSummary} of {@code document} into {@code summary}, and returns that. */
    BytesRef readSummary(int document, BytesRef summary) {
        long tableOffset = trailer.getSummaryTableOffset() + (long) Integer.BYTES * document;
        summary.length = getSummaryLength(document);
        summary.bytes = ArrayUtil.growNoCopy(summary.bytes, summary.length);
        copyBytes(content.get(INT, tableOffset), summary.bytes, summary.length);
        return summary;
    }

    int getSummaryLength(int document) {
        long tableOffset = trailer.getSummaryTableOffset() + (long) Integer.BYTES * document;
        return content.get(INT, tableOffset + Integer.BYTES) - content.get(INT, tableOffset);
    }

    /** Returns a cursor that starts shortly before the first entry whose term is at least {@code term}. */
    EntryCursor openCursor(IndexSchema.Field field, byte[] term) {
        SegmentTrailer.Field layout = trailer.getFields(field.number);
        long head = TermBytes.readHead(TermBytes.addPadding(term), 0, term.length);
        int startOffset = layout.getEntriesOffset();
        for (int low = 0, high = layout.getSeekPointCount(); low < high; ) {
            int middle = (low + high) >>> 1;
            long pointOffset = layout.getSeekTableOffset() + (long) SEEK_POINT_BYTES * middle;
            if (Long.compareUnsigned(content.get(LONG, pointOffset), head) < 0) {
                startOffset = content.get(INT, pointOffset + Long.BYTES);
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return new EntryCursor(this, startOffset, layout.getSeekTableOffset());
    }

    void copyBytes(int offset, byte[] target, int length) {
        MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    }
}
