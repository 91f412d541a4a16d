package io.stageflow.control.load;

import static io.stageflow.control.ControlSettings.MAX_IDLE_CPU_ALLOWANCE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleCpuAllowanceTest {
    private final IdleCpuAllowance allowance = new IdleCpuAllowance();

    @Test
    void growsInStepsToItsBoundWhileAnOverloadedNodeIsIdle() {
        assertThat(recordSamples(2, true, 0.9)).isEqualTo(MAX_IDLE_CPU_ALLOWANCE_NANOS / 4);
        assertThat(recordSamples(10, true, 0.1)).isEqualTo(MAX_IDLE_CPU_ALLOWANCE_NANOS);
    }

    @Test
    void ignoresTheIdleTimeBeforeASurge() {
        assertThat(recordSamples(10, false, 0.5)).isZero();
        assertThat(recordSamples(1, true, 0.4)).isZero();
        assertThat(recordSamples(10, true, 0)).isZero();
    }

    @Test
    void shrinksOnASaturatedCpuAndMoreSlowlyWithoutAnOverload() {
        recordSamples(10, true, 0.1);
        assertThat(recordSamples(10, true, 0)).isZero();
        recordSamples(10, true, 0.1);
        assertThat(recordSamples(25, false, 0.1)).isEqualTo(MAX_IDLE_CPU_ALLOWANCE_NANOS / 2);
        assertThat(recordSamples(25, false, 0.1)).isZero();
    }

    @Test
    void endsWhenMostRequestsAreRefused() {
        recordSamples(10, true, 0.1);
        allowance.recordTick(true, 101, 100);
        allowance.endSample(0.1);
        assertThat(allowance.getAllowanceNanos()).isZero();
    }

    /** Returns the allowance afterwards. */
    private long recordSamples(int sampleCount, boolean isOverloaded, double idleShare) {
        for (int sample = 0; sample < sampleCount; sample++) {
            allowance.recordTick(isOverloaded, isOverloaded ? 10 : 0, 100);
            allowance.endSample(idleShare);
        }
        return allowance.getAllowanceNanos();
    }
}
