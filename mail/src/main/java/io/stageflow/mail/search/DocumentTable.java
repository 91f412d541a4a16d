package io.stageflow.mail.search;

import org.apache.lucene.util.BytesRef;

/** The stored values of the documents that go into a new segment. */
interface DocumentTable {
    /** Returns the first document at or after {@code document} that is not deleted, or -1. */
    int findNextDocument(int document);

    long getSequence(int document);

    int getSummaryLength(int document);

    /** Makes {@code summary} refer to the {@link DocumentSummary} of {@code document}. */
    void readSummary(int document, BytesRef summary);
}
