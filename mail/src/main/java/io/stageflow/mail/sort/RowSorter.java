package io.stageflow.mail.sort;

import io.stageflow.mail.net.TimeSlice;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/** Orders the rows of {@link KeyColumn}s. */
public final class RowSorter {
    private static final int COMPARISONS_PER_YIELD = 1 << 14;

    public record Criterion(KeyColumn column, boolean isReversed) {}

    private RowSorter() {}

    /** Returns the rows below {@code rowCount}, ordered by the first criterion that differs, or else ascending. */
    public static int[] sortRows(int rowCount, List<Criterion> criteria) {
        int[] rows = new int[rowCount];
        Arrays.setAll(rows, row -> row);
        // Each pass is stable.
        for (Criterion criterion : criteria.reversed()) {
            switch (criterion.column()) {
                case NumberColumn numbers -> rows = numbers.sortRows(rows, criterion.isReversed());
                case BytesColumn texts -> mergeRows(rows, texts, criterion.isReversed());
            }
        }
        return rows;
    }

    private static void mergeRows(int[] rows, BytesColumn column, boolean isReversed) {
        int[] comparisonCount = {0};
        IntArrays.mergeSort(rows, (row, otherRow) -> {
            if (++comparisonCount[0] % COMPARISONS_PER_YIELD == 0) {
                TimeSlice.yieldIfExpired();
            }
            return isReversed ? column.compareRows(otherRow, row) : column.compareRows(row, otherRow);
        });
    }
}
