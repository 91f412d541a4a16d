package io.stageflow.mail.sort;

/** The values of one {@link SortKey} for consecutive rows. Not thread-safe while it grows. */
public sealed interface KeyColumn permits BytesColumn, NumberColumn {
    static KeyColumn createColumn(SortKey key, int maxRowCount) {
        return key.isNumeric()
                ? new NumberColumn(maxRowCount)
                : new BytesColumn(maxRowCount, maxRowCount * key.estimatedBytes);
    }

    /** Adds a row with a result of {@link MessageKeys#encodeKey}. */
    void addValue(byte[] value);

    /** Adds a row whose value is never used. */
    void addPlaceholder();

    /** Adds the rows {@code [startRow, endRow)} of {@code source}, which is a trimmed column of the same key. */
    void copyValues(KeyColumn source, int startRow, int endRow);

    int getSizeBytes();

    /** Minimizes the size. Afterwards the column is only a source of {@link #copyValues}. */
    void trimCapacity();
}
