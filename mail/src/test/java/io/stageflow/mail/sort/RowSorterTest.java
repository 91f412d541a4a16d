package io.stageflow.mail.sort;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSorterTest {
    private static final int ROW_COUNT = 5000;

    /** The values span no digit of the radix sort, one, several, and all 64 bits. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3, 1025, 1L << 35, Long.MAX_VALUE - 1})
    void equalsAStableComparisonSort(long maxMagnitude) {
        SplittableRandom random = new SplittableRandom(maxMagnitude);
        long[] dates = random.longs(ROW_COUNT, -maxMagnitude, maxMagnitude + 1).toArray();
        long[] sizes = random.longs(ROW_COUNT, 0, 4).toArray();
        Comparator<Integer> order = Comparator.<Integer>comparingLong(row -> sizes[row])
                .thenComparing(
                        Comparator.<Integer>comparingLong(row -> dates[row]).reversed());

        int[] rows = RowSorter.sortRows(
                ROW_COUNT,
                List.of(
                        new RowSorter.Criterion(copyThroughCache(sizes), /* isReversed= */ false),
                        new RowSorter.Criterion(copyThroughCache(dates), /* isReversed= */ true)));

        assertThat(rows)
                .isEqualTo(IntStream.range(0, ROW_COUNT)
                        .boxed()
                        .sorted(order)
                        .mapToInt(row -> row)
                        .toArray());
    }

    private static KeyColumn copyThroughCache(long[] values) {
        KeyColumn cached = KeyColumn.createColumn(SortKey.DATE, values.length);
        for (long value : values) {
            cached.addValue(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
        }
        cached.trimCapacity();
        KeyColumn column = KeyColumn.createColumn(SortKey.DATE, values.length);
        column.copyValues(cached, 0, values.length);
        return column;
    }
}
