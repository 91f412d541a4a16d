package io.stageflow.mail.sort;

/** What a message is ordered by. {@link MessageKeys} encodes a text so that unsigned bytes compare as the values do. */
public enum SortKey {
    ARRIVAL(Long.BYTES),
    SIZE(Long.BYTES),
    DATE(Long.BYTES),
    FROM(16),
    TO(16),
    CC(16),
    SUBJECT(48),

    /** The input of {@link ReferenceThreads}. It is no criterion of SORT. */
    THREAD_LINKS(48);

    /** The size of a typical value. */
    public final int estimatedBytes;

    SortKey(int estimatedBytes) {
        this.estimatedBytes = estimatedBytes;
    }

    boolean isNumeric() {
        return this == ARRIVAL || this == SIZE || this == DATE;
    }

    public boolean needsHeader() {
        return this != ARRIVAL && this != SIZE;
    }
}
