package io.stageflow.control.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadMonitorTest {
    private final LoadMonitor monitor = new LoadMonitor();

    @Test
    void isStarvedOnlyByALastingDelayThatItsOwnRequestsDoNotCause() {
        assertThat(runTicks(1, 60_000, 0).isStarved()).isFalse();
        assertThat(runTicks(100, 200, 500).isStarved()).isFalse();
        assertThat(runTicks(1, 200, 0).isStarved()).isTrue();
        assertThat(runTicks(60, 0, 0).isStarved()).isTrue();
        assertThat(runTicks(100, 0, 0).isStarved()).isFalse();
    }

    @Test
    void includesTheDelayOfFrontEndLoops() {
        monitor.recordFrontEndDelay(100_000_000);
        assertThat(runTicks(1, 0, 0).eventLoopDelayNanos()).isEqualTo(10_000_000);
    }

    @Test
    void countsABacklogOnlyIfMostRequestsWait() {
        BacklogTracker tracker = new BacklogTracker();
        for (int second = 0; second < 6; second++) {
            for (int index = 0; index < 90; index++) {
                BacklogTracker.Cohort cohort = tracker.addRequest();
                if (second < 3 && index % 3 == 0) {
                    cohort.recordDelivery();
                }
            }
            assertThat(tracker.updateAgeNanos(second * 1_000_000_000L))
                    .isEqualTo(Math.max(0, second - 3) * 1_000_000_000L);
        }
    }

    private NodeLoad runTicks(int tickCount, long delayMillis, int inFlightCount) {
        IntStream.range(0, tickCount).forEach(_ -> monitor.endTick(delayMillis * 1_000_000, inFlightCount, 0, 0, 0));
        return monitor.getLoad();
    }
}
