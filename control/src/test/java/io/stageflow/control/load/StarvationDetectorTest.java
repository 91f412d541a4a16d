package io.stageflow.control.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The partners have one core each. */
class StarvationDetectorTest {
    private static final long TICK_NANOS = 200_000_000;
    private static final long LATE_NANOS = 200_000_000;

    private final StarvationDetector detector = new StarvationDetector();
    private long nowNanos;

    StarvationDetectorTest() {
        detector.setWaitingForCpu(true);
    }

    @Test
    void pausedNodeOnAHostWithoutIdleTimeIsNotStarved() {
        detector.setWaitingForCpu(false);
        detector.recordCpu(0.01, 0);

        assertThat(runTicks(50, LATE_NANOS)).isFalse();
    }

    @Test
    void lastsWhileTheProcessIsMostlyPaused() {
        detector.setWaitingForCpu(false);
        detector.recordCpu(1, 0);
        detector.recordRunShare(0.4);
        assertThat(runTicks(50, LATE_NANOS)).isFalse();
        detector.recordRunShare(0.1);
        assertThat(runTicks(4, LATE_NANOS)).isTrue();
        assertThat(runTicks(100, 0)).isTrue();
        detector.recordRunShare(1);
        assertThat(runTicks(5, 0)).isFalse();
    }

    @Test
    void detectsAQuotaAtOnceWhileTheEventLoopRunsNoTimer() {
        detector.recordCpu(1, 1);
        runTicks(5, 0);

        detector.recordQuota(nowNanos + TICK_NANOS, 0.1);
        assertThat(detector.isStarved()).isFalse();
        detector.recordQuota(nowNanos + 3 * TICK_NANOS, 0.1);
        assertThat(detector.isStarved()).isTrue();
    }

    @Test
    void detectsAMeasuredShortageThatLasts() {
        runTicks(5, 0);
        detector.recordCpu(0.1, 1);

        for (int pollCount = 1; pollCount <= 6; pollCount++) {
            detector.evaluate(nowNanos + pollCount * TICK_NANOS);
            assertThat(detector.isStarved()).isEqualTo(pollCount == 6);
        }
    }

    @Test
    void overloadAndHalfSpeedAreNoStarvation() {
        detector.recordCpu(0.5, 1);

        assertThat(runTicks(50, LATE_NANOS)).isFalse();
    }

    @Test
    void smallNodeThatKeepsUpIsNotStarvedByOneLateTick() {
        detector.recordCpu(0.1, 0.9);
        runTicks(5, 0);

        assertThat(runTicks(1, LATE_NANOS)).isFalse();
        assertThat(runTicks(5, 0)).isFalse();
    }

    @Test
    void lastsWithoutTheDelayUntilTheCpuIsBack() {
        detector.recordCpu(0.1, 0.9);
        runTicks(4, LATE_NANOS);

        assertThat(runTicks(500, 0)).isTrue();
        detector.recordCpu(1, 1);
        assertThat(runTicks(5, LATE_NANOS)).isFalse();
    }

    @Test
    void endsWhenTheRemainingWorkLeavesSpareCpu() {
        detector.recordCpu(0.1, 0.2);
        runTicks(4, LATE_NANOS);
        detector.setBacklogged(true);

        assertThat(runTicks(100, 0)).isTrue();
        detector.setBacklogged(false);
        assertThat(runTicks(24, 0)).isTrue();
        assertThat(runTicks(1, 0)).isFalse();
    }

    private boolean runTicks(int tickCount, long loopDelayNanos) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowNanos += TICK_NANOS;
            detector.recordTick(nowNanos, loopDelayNanos, 1);
        }
        return detector.isStarved();
    }
}
