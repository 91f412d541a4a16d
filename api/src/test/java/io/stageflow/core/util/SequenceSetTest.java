package io.stageflow.core.util;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class SequenceSetTest {
    @Property(seed = "1", tries = 300)
    void addAllComputesTheUnion(
            @ForAll List<@IntRange(max = 63) Integer> first, @ForAll List<@IntRange(max = 63) Integer> second) {
        SequenceSet actual = new SequenceSet();
        first.forEach(actual::add);
        SequenceSet other = new SequenceSet();
        second.forEach(other::add);
        SequenceSet expected = actual.copy();
        second.forEach(expected::add);
        actual.addAll(other);
        assertThat(actual).isEqualTo(expected);
    }

    @Property(seed = "1", tries = 300)
    void agreesWithBitSet(@ForAll List<@IntRange(max = 2047) Integer> operations) {
        SequenceSet actual = new SequenceSet();
        BitSet expected = new BitSet();
        for (int operation : operations) {
            int start = operation >> 4 & 63;
            int end = start + (operation >> 1 & 7);
            expected.set(start, end, operation % 2 == 0);
            if (operation % 2 == 0) {
                actual.addRange(start, end);
            } else {
                actual.removeRange(start, end);
            }
        }
        SequenceSet rebuilt = new SequenceSet();
        expected.stream().forEach(rebuilt::add);
        assertThat(actual).isEqualTo(rebuilt).isEqualTo(SequenceSet.fromDeltas(actual.toDeltas()));
        for (int sequence = 0; sequence < 80; sequence++) {
            assertThat(actual.contains(sequence)).isEqualTo(expected.get(sequence));
            assertThat(actual.findNextAbsent(sequence)).isEqualTo(expected.nextClearBit(sequence));
        }
    }
}
