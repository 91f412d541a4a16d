package io.stageflow.mail.search;

import java.io.IOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.FieldsConsumer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PostingsFormat;
import org.apache.lucene.codecs.lucene104.Lucene104Codec;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentReadState;
import org.apache.lucene.index.SegmentWriteState;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's codec with a postings format whose merge copies postings without decoding them.
 * {@code journal/index-on-lucene.md} compares it with the stock format.
 */
public final class IndexCodec extends FilterCodec {
    private static final String NAME = "StageflowMail";

    private final @Nullable BytesRef partitionTerm;

    private final PostingsFormat postingsFormat = new PostingsFormat(NAME) {
        @Override
        public FieldsConsumer fieldsConsumer(SegmentWriteState state) {
            return new FieldsConsumer() {
                @Override
                public void write(Fields fields, NormsProducer norms) {
                    throw new UnsupportedOperationException(
                            "documents must be added through addIndexes(RangeReader...)");
                }

                @Override
                public void merge(MergeState inputs, NormsProducer norms) throws IOException {
                    try (IndexOutput output =
                            state.directory.createOutput(getFileName(state.segmentInfo), state.context)) {
                        CodecUtil.writeIndexHeader(
                                output, NAME, IndexSchema.ANALYZER_VERSION, state.segmentInfo.getId(), "");
                        new PostingsMerger(inputs, new PostingsWriter(output), partitionTerm).mergeFields();
                        CodecUtil.writeFooter(output);
                    }
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public FieldsProducer fieldsProducer(SegmentReadState state) throws IOException {
            IndexInput input = state.directory.openInput(getFileName(state.segmentInfo), state.context);
            try {
                CodecUtil.checkIndexHeader(
                        input,
                        NAME,
                        IndexSchema.ANALYZER_VERSION,
                        IndexSchema.ANALYZER_VERSION,
                        state.segmentInfo.getId(),
                        "");
                CodecUtil.retrieveChecksum(input);
                return new PostingsReader(input, input.length() - CodecUtil.footerLength(), state.segmentInfo.maxDoc());
            } catch (IOException | RuntimeException failure) {
                input.close();
                throw new CorruptIndexException("the postings are unreadable", input, failure);
            }
        }
    };

    /** Lucene's service loader calls this constructor. */
    public IndexCodec() {
        this(null);
    }

    /**
     * Unless {@code partitionTerm} is null, it replaces that of the written documents, which must all have the same.
     */
    IndexCodec(@Nullable BytesRef partitionTerm) {
        super(NAME, new Lucene104Codec());
        this.partitionTerm = partitionTerm;
    }

    @Override
    public PostingsFormat postingsFormat() {
        return postingsFormat;
    }

    private static String getFileName(SegmentInfo segment) {
        return IndexFileNames.segmentFileName(segment.name, "", "pst");
    }
}
