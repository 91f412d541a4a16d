package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionShedderTest {
    private final ConnectionShedder shedder = new ConnectionShedder(0);

    @Test
    void keepsHalfOfTheConnectionsThroughOneSecondOfRefusals() {
        int connectionCount = 1000;
        for (long nowNanos = 0; nowNanos < 1_000_000_000; nowNanos += 10_000) {
            connectionCount -= shedder.recordRefusal(connectionCount, nowNanos) ? 1 : 0;
        }
        assertThat(connectionCount).isBetween(480, 540);
    }

    @Test
    void toleratesOneRefusalPerFourAdmissions() {
        for (long nowNanos = 0; nowNanos < 10_000_000_000L; nowNanos += 10_000_000) {
            IntStream.range(0, 4).forEach(_ -> shedder.recordAdmission());
            assertThat(shedder.recordRefusal(10, nowNanos)).isFalse();
        }
    }
}
