package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of five nodes is paused. It has no clients, so its share of the load is 0. */
class PausedNodeTest {
    private static final int PAUSED_NODE_ID = 4;
    private static final int REQUEST_RATE = 1_500;

    private final LoadFixture fixture = new LoadFixture(PAUSED_NODE_ID + 1, false, (_, _) -> {});
    private final SimulatedMachine<?> machine = fixture.cluster.getMachine(PAUSED_NODE_ID);

    @BeforeEach
    void startLoad() {
        fixture.entryNodeCount = PAUSED_NODE_ID;
        fixture.runLoad(REQUEST_RATE, 2);
    }

    @ParameterizedTest
    @CsvSource({"2000,1000,0", "450,50,1"})
    void repeatedPausesDelayNoDeliveryForLong(long pauseMillis, long runMillis, int expectedStarvedCount) {
        pauseRepeatedly(Duration.ofMillis(pauseMillis), Duration.ofMillis(runMillis));
        LoadFixture.Period period = fixture.runLoad(REQUEST_RATE, 12);

        assertThat(period.getAdmittedShare(_ -> true)).isEqualTo(1);
        assertThat(LoadFixture.computePercentile(period.deliveryMillis, 1)).isLessThan(3_000);
        assertThat(fixture.cluster.sumMetric("raft_node_slow")).isEqualTo(1);
        assertThat(fixture.cluster.sumMetric("node_cpu_starved")).isEqualTo(expectedStarvedCount);
    }

    @Test
    void resumedLeaderPublishesNoLimitForItsOldOperations() {
        // Without its followers' answers, the leader has outstanding operations when the pause begins.
        setOutgoingLinksBlocked(true);
        fixture.simulation.schedule(Duration.ofMillis(450), machine::pause);
        fixture.runLoad(REQUEST_RATE, 5);

        setOutgoingLinksBlocked(false);
        machine.resume();

        assertThat(fixture.runLoad(REQUEST_RATE, 4).getAdmittedShare(_ -> true)).isEqualTo(1);
    }

    private void setOutgoingLinksBlocked(boolean isBlocked) {
        for (int nodeId = 0; nodeId < PAUSED_NODE_ID; nodeId++) {
            fixture.cluster.getNetwork().setLinkBlocked(PAUSED_NODE_ID, nodeId, isBlocked);
        }
    }

    private void pauseRepeatedly(Duration pauseDuration, Duration runDuration) {
        machine.pause();
        fixture.simulation.schedule(pauseDuration, machine::resume);
        fixture.simulation.schedule(pauseDuration.plus(runDuration), () -> pauseRepeatedly(pauseDuration, runDuration));
    }
}
