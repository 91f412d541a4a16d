package io.stageflow.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FieldFingerprintTest {
    private record ConfiguredStage(Object setting) implements KeyedStage<String> {
        @Override
        public void applyItem(KeyedState state, String item, BodyReference body) {}
    }

    private record Limit(long amount) {}

    @Test
    void distinguishesImmutableValues() {
        assertThat(Stream.of(
                                1,
                                2,
                                "",
                                Duration.ofDays(1),
                                new Limit(1),
                                new Limit(2),
                                List.of("a", "b"),
                                List.of("ab"),
                                Map.of("a", 1),
                                Map.of("a", 2),
                                Optional.of(1),
                                Optional.empty())
                        .map(FieldFingerprintTest::computeFingerprint))
                .doesNotHaveDuplicates()
                .doesNotContain(0);
    }

    @Test
    void ignoresMutableObjects() {
        assertThat(Stream.of(new AtomicLong(1), new HashMap<>(Map.of("a", 1)), new Object())
                        .map(FieldFingerprintTest::computeFingerprint))
                .containsOnly(0);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void visitsASharedValueOnce() {
        assertThat(computeFingerprint(createSharedLists(1))).isNotEqualTo(computeFingerprint(createSharedLists(2)));
    }

    /** Returns 40 lists with 2^40 paths to {@code leaf}. */
    private static Object createSharedLists(Object leaf) {
        return Stream.iterate(leaf, value -> List.of(value, value))
                .skip(40)
                .findFirst()
                .orElseThrow();
    }

    private static int computeFingerprint(Object setting) {
        return FieldFingerprint.computeFingerprint(new ConfiguredStage(setting));
    }
}
