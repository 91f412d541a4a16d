package io.stageflow.mail.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** The terms and columns of some analyzed messages. Subsets of them are bits by their index here. */
interface MessageSet {
    interface ValueVisitor {
        void visitValue(int index, BytesRef value);
    }

    /**
     * Returns the {@code messages} that have {@code term} in one of {@code fields}, or if {@code isPrefix} a term that
     * starts with it.
     */
    FixedBitSet filterByTerm(FixedBitSet messages, List<String> fields, BytesRef term, boolean isPrefix)
            throws IOException;

    void visitColumn(FixedBitSet messages, String columnName, ValueVisitor visitor) throws IOException;
}
