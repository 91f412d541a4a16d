package io.stageflow.mail.search;

import io.stageflow.mail.proto.PostingsTrailer;
import java.io.IOException;
import java.util.Iterator;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.IndexInput;

/** The terms and postings of one range or segment. The package documentation has their format. Thread-safe. */
class PostingsReader extends FieldsProducer {
    private final IndexInput input;
    private final PostingsTrailer trailer;
    private final int documentCount;

    /** Takes over {@code input}, in which the output of a {@link PostingsWriter} ends at {@code endOffset}. */
    PostingsReader(IndexInput input, long endOffset, int documentCount) throws IOException {
        this.input = input;
        this.documentCount = documentCount;
        input.seek(endOffset - 1);
        byte[] encoded = new byte[input.readByte()];
        input.seek(endOffset - 1 - encoded.length);
        input.readBytes(encoded, 0, encoded.length);
        this.trailer = PostingsTrailer.parseFrom(encoded);
    }

    @Override
    public Iterator<String> iterator() {
        return IndexSchema.INVERTED_FIELDS.iterator();
    }

    @Override
    public int size() {
        return IndexSchema.INVERTED_FIELDS.size();
    }

    /** Searches do not rank, so the format stores no statistics. The counts of the result are upper bounds. */
    @Override
    public Terms terms(String field) {
        PostingsTrailer.Field layout = trailer.getFields(IndexSchema.INVERTED_FIELDS.indexOf(field));
        return new Terms() {
            @Override
            public TermsEnum iterator() {
                return new TermIterator(input, layout);
            }

            @Override
            public long size() {
                return -1;
            }

            @Override
            public long getSumTotalTermFreq() {
                return getSumDocFreq();
            }

            @Override
            public long getSumDocFreq() {
                return layout.getSeekTableOffset() - layout.getEntriesOffset();
            }

            @Override
            public int getDocCount() {
                return documentCount;
            }

            @Override
            public boolean hasFreqs() {
                return false;
            }

            @Override
            public boolean hasOffsets() {
                return false;
            }

            @Override
            public boolean hasPositions() {
                return false;
            }

            @Override
            public boolean hasPayloads() {
                return false;
            }
        };
    }

    EntryCursor openCursor(int fieldIndex) {
        return new EntryCursor(input, trailer.getFields(fieldIndex));
    }

    @Override
    public void checkIntegrity() throws IOException {
        CodecUtil.checksumEntireFile(input);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
