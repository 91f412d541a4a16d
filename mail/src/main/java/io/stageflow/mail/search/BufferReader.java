package io.stageflow.mail.search;

import java.io.IOException;
import java.util.HashMap;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.ParallelLeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link DocumentBuffer} that no longer changes as a segment, to queries and to
 * {@code IndexWriter.addIndexes}. The empty reader that it wraps supplies the parts that the index does not use.
 */
final class BufferReader extends FilterLeafReader {
    private final DocumentBuffer buffer;
    private final BufferTerms terms;

    BufferReader(DocumentBuffer buffer) throws IOException {
        super(new ParallelLeafReader());
        this.buffer = buffer;
        this.terms = new BufferTerms(buffer);
    }

    @Override
    public FieldInfos getFieldInfos() {
        return new FieldInfos(new FieldInfo[] {
            createField(IndexSchema.TERMS_FIELD, 0, IndexOptions.DOCS, DocValuesType.NONE),
            createField(IndexSchema.SEQUENCE_FIELD, 1, IndexOptions.NONE, DocValuesType.NUMERIC),
            createField(IndexSchema.SUMMARY_FIELD, 2, IndexOptions.NONE, DocValuesType.BINARY)
        });
    }

    @Override
    public @Nullable Terms terms(String field) {
        return field.equals(IndexSchema.TERMS_FIELD) ? terms : null;
    }

    @Override
    public NumericDocValues getNumericDocValues(String field) {
        DocIdSetIterator documents = DocIdSetIterator.all(maxDoc());
        return new NumericDocValues() {
            @Override
            public long longValue() {
                return buffer.sequences.getLong(docID());
            }

            @Override
            public boolean advanceExact(int target) throws IOException {
                return advance(target) == target;
            }

            @Override
            public int docID() {
                return documents.docID();
            }

            @Override
            public int nextDoc() throws IOException {
                return documents.nextDoc();
            }

            @Override
            public int advance(int target) throws IOException {
                return documents.advance(target);
            }

            @Override
            public long cost() {
                return documents.cost();
            }
        };
    }

    @Override
    public BinaryDocValues getBinaryDocValues(String field) {
        DocIdSetIterator documents = DocIdSetIterator.all(maxDoc());
        return new BinaryDocValues() {
            @Override
            public BytesRef binaryValue() {
                return new BytesRef(buffer.summaries.get(docID()));
            }

            @Override
            public boolean advanceExact(int target) throws IOException {
                return advance(target) == target;
            }

            @Override
            public int docID() {
                return documents.docID();
            }

            @Override
            public int nextDoc() throws IOException {
                return documents.nextDoc();
            }

            @Override
            public int advance(int target) throws IOException {
                return documents.advance(target);
            }

            @Override
            public long cost() {
                return documents.cost();
            }
        };
    }

    @Override
    public int numDocs() {
        return maxDoc();
    }

    @Override
    public int maxDoc() {
        return buffer.getDocumentCount();
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    private static FieldInfo createField(String name, int number, IndexOptions options, DocValuesType docValuesType) {
        boolean omitsNorms = options != IndexOptions.NONE;
        return new FieldInfo(
                name,
                number,
                false,
                omitsNorms,
                false,
                options,
                docValuesType,
                DocValuesSkipIndexType.NONE,
                -1,
                new HashMap<>(),
                0,
                0,
                0,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                false);
    }
}
