package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexedRange;
import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;

/**
 * The sequences and the header columns of an {@code IndexedRange} as Lucene doc values. Every document has all of them.
 */
final class RangeValues extends EmptyDocValuesProducer {
    private final IndexedRange range;

    RangeValues(IndexedRange range) {
        this.range = range;
    }

    @Override
    public NumericDocValues getNumeric(FieldInfo field) {
        DocIdSetIterator documents = DocIdSetIterator.all(range.getSequencesCount());
        return new NumericDocValues() {
            @Override
            public long longValue() {
                return range.getSequences(docID());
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
            public boolean advanceExact(int target) throws IOException {
                return advance(target) == target;
            }

            @Override
            public long cost() {
                return documents.cost();
            }
        };
    }

    @Override
    public BinaryDocValues getBinary(FieldInfo field) {
        IndexedRange.Column column = range.getColumns(IndexSchema.HEADER_COLUMNS.indexOf(field.name));
        BytesRef value = new BytesRef(column.getValues().toByteArray(), 0, 0);
        DocIdSetIterator documents = DocIdSetIterator.all(range.getSequencesCount());
        return new BinaryDocValues() {
            @Override
            public BytesRef binaryValue() {
                return value;
            }

            @Override
            public int docID() {
                return documents.docID();
            }

            @Override
            public int nextDoc() throws IOException {
                if (documents.nextDoc() != NO_MORE_DOCS) {
                    value.offset += value.length;
                    value.length = column.getLengths(docID());
                }
                return docID();
            }

            @Override
            public int advance(int target) throws IOException {
                return slowAdvance(target);
            }

            @Override
            public boolean advanceExact(int target) throws IOException {
                return docID() == target || advance(target) == target;
            }

            @Override
            public long cost() {
                return documents.cost();
            }
        };
    }

    @Override
    public void checkIntegrity() {}
}
