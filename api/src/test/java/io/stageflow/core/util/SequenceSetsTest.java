package io.stageflow.core.util;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SequenceSetsTest {
    @Test
    void agreesWithBitOperations() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            long left = random.nextLong();
            left |= random.nextLong();
            long right = random.nextLong() >>> random.nextInt(Long.SIZE);
            assertThat(SequenceSets.computeDifference(createSet(left), createSet(right)))
                    .isEqualTo(createSet(left & ~right));
            assertThat(SequenceSets.computeIntersection(createSet(right), createSet(left)))
                    .isEqualTo(createSet(left & right));
            assertThat(SequenceSets.countSequences(createSet(left))).isEqualTo(Long.bitCount(left));
        }
    }

    private static SequenceSet createSet(long bits) {
        SequenceSet set = new SequenceSet();
        BitSet.valueOf(new long[] {bits}).stream().forEach(set::add);
        return set;
    }
}
