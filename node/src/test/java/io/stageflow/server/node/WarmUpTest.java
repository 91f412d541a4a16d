package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private long nanos = Duration.ofHours(1).toNanos();
    private double cpuSeconds = 100;
    private boolean isAccepting = true;
    private final WarmUp warmUp = new WarmUp(() -> nanos, () -> cpuSeconds, () -> isAccepting);

    @Test
    void staysColdUntilTheNodeFirstAcceptsRequests() {
        isAccepting = false;
        warmUp.measureColdness();
        cpuSeconds += 100;
        assertThat(warmUp.measureColdness()).isEqualTo(1);
        isAccepting = true;
        warmUp.measureColdness();
        isAccepting = false;
        cpuSeconds += 22.5;
        assertThat(warmUp.measureColdness()).isEqualTo(0.5);
    }

    @Test
    void raisesTheWeightWithTheCpuTimeSinceTheFirstCheck() {
        assertThat(warmUp.scaleWeight(100)).isEqualTo(5);
        cpuSeconds += 22.5;
        assertThat(warmUp.scaleWeight(80)).isEqualTo(40);
        cpuSeconds += 100;
        assertThat(warmUp.scaleWeight(100)).isEqualTo(100);
    }

    @Test
    void givesAnIdleNodeItsFullWeightAfterFiveMinutes() {
        warmUp.scaleWeight(100);
        nanos += Duration.ofMinutes(5).toNanos();
        assertThat(warmUp.scaleWeight(100)).isEqualTo(100);
    }
}
