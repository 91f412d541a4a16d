package io.stageflow.control.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.ControlSettings;
import org.junit.jupiter.api.Test;

class CyclePolicyTest {
    private final CyclePolicy policy = new CyclePolicy(0);

    @Test
    void intervalGrowsWithTheUtilizationOfASaturatedCpu() {
        assertThat(CyclePolicy.computeIntervalNanos(0.7, 1)).isStrictlyBetween(0L, ControlSettings.MAX_CYCLE_NANOS);
        assertThat(CyclePolicy.computeIntervalNanos(1, 1)).isEqualTo(ControlSettings.MAX_CYCLE_NANOS);
    }

    @Test
    void intervalIsZeroWithIdleCpuOrIfDeferredWorkCanYield() {
        assertThat(CyclePolicy.computeIntervalNanos(0.8, 0.85)).isZero();
        assertThat(CyclePolicy.computeIntervalNanos(0.5, 1)).isZero();
    }

    @Test
    void loopSleepsForTheRestOfTheIntervalAndNotAfterALongerCycle() {
        assertThat(policy.planCycle(3, 10)).isEqualTo(7);
        assertThat(policy.planCycle(25, 10)).isZero();
        assertThat(policy.planCycle(26, 10)).isEqualTo(9);
    }

    @Test
    void suspensionPreventsSleepsForOneInterval() {
        long intervalNanos = ControlSettings.MAX_CYCLE_NANOS;
        policy.suspendCycles(0);

        assertThat(policy.planCycle(intervalNanos - 1, intervalNanos)).isZero();
        assertThat(policy.planCycle(intervalNanos, intervalNanos)).isEqualTo(intervalNanos - 1);
    }

    @Test
    void delayOmitsTheSleepButNotALateWakeUp() {
        var _ = policy.planCycle(3, 10);

        assertThat(policy.measureDelayNanos(4, 10)).isZero();
        assertThat(policy.measureDelayNanos(4, 60)).isEqualTo(50);
        assertThat(policy.measureDelayNanos(40, 60)).isEqualTo(20);
    }
}
