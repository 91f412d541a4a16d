package io.stageflow.mail.search;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.IndexedRange;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.KnnVectorsReader;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.TermVectorsReader;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** Presents an {@code IndexedRange} to Lucene, for queries and for {@code IndexWriter.addIndexes}. Thread-safe. */
final class RangeReader extends CodecReader {
    private final IndexedRange range;
    private final FieldInfos fieldInfos = IndexSchema.createFieldInfos();
    private final FixedBitSet liveDocuments;
    private final PostingsReader postings;

    /** The documents whose sequences are in {@code duplicates} count as deleted. */
    RangeReader(byte[] encoded, SequenceSet duplicates) throws IOException {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(encoded).newCodedInput();
        input.enableAliasing(true);
        range = IndexedRange.parseFrom(input);
        if (range.getAnalyzerVersion() != IndexSchema.ANALYZER_VERSION) {
            throw new IOException(
                    "analyzerVersion=" + range.getAnalyzerVersion() + " is not " + IndexSchema.ANALYZER_VERSION);
        }
        liveDocuments = new FixedBitSet(maxDoc());
        for (int document = 0; document < maxDoc(); document++) {
            if (!duplicates.contains(range.getSequences(document))) {
                liveDocuments.set(document);
            }
        }
        IndexInput content = new ByteBuffersIndexInput(
                new ByteBuffersDataInput(List.of(
                        range.getPostings().asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN))),
                "range");
        postings = new PostingsReader(content, content.length(), maxDoc()) {
            @Override
            public void checkIntegrity() {
                // The transport has verified the range.
            }
        };
        SharedContent.updateLiveContent(this, liveDocuments);
    }

    int getSizeBytes() {
        return range.getSerializedSize();
    }

    @Override
    public int maxDoc() {
        return range.getSequencesCount();
    }

    @Override
    public int numDocs() {
        return liveDocuments.cardinality();
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return hasDeletions() ? liveDocuments : null;
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fieldInfos;
    }

    @Override
    public LeafMetaData getMetaData() {
        return new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);
    }

    @Override
    public FieldsProducer getPostingsReader() {
        return postings;
    }

    @Override
    public DocValuesProducer getDocValuesReader() {
        return new RangeValues(range);
    }

    @Override
    public StoredFieldsReader getFieldsReader() {
        return new StoredFieldsReader() {
            @Override
            public void document(int document, StoredFieldVisitor visitor) {}

            @Override
            public StoredFieldsReader clone() {
                return this;
            }

            @Override
            public void checkIntegrity() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public @Nullable TermVectorsReader getTermVectorsReader() {
        return null;
    }

    @Override
    public @Nullable NormsProducer getNormsReader() {
        return null;
    }

    @Override
    public @Nullable PointsReader getPointsReader() {
        return null;
    }

    @Override
    public @Nullable KnnVectorsReader getVectorReader() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }
}
