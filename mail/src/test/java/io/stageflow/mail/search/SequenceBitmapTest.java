package io.stageflow.mail.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SequenceBitmapTest {
    @Test
    void equalsASetAfterAccessesInAnyOrder() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        SequenceBitmap bitmap = new SequenceBitmap();
        TreeSet<Long> expected = new TreeSet<>();
        for (int round = 0; round < 300; round++) {
            long start = random.nextLong(100_000);
            long[] added = random.longs(8, start, start + 200).toArray();
            bitmap.addAll(added, added.length);
            Arrays.stream(added).forEach(expected::add);
            for (long sequence = 0; sequence < 101_000; sequence = Math.max(0, sequence + random.nextInt(-100, 400))) {
                assertThat(bitmap.contains(sequence)).isEqualTo(expected.contains(sequence));
            }
        }
        SequenceBitmap decoded = new SequenceBitmap();
        decoded.addEncoded(bitmap.encodeWords());
        decoded.addEncoded(bitmap.encodeWords());
        assertThat(Arrays.stream(decoded.toArray())).containsExactlyElementsOf(expected);
    }
}
