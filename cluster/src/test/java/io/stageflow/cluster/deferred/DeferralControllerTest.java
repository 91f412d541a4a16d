package io.stageflow.cluster.deferred;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeferralControllerTest {
    private static final int OUTPUTS_PER_SECOND = 500;
    private final DeferralController controller = new DeferralController(new SplittableRandom(1), 0, 0);
    private SequenceSet backlog = new SequenceSet();
    private long lastSequence;
    private long nowNanos;
    private long capCount = 100_000;
    private boolean isOverloaded = true;

    @Test
    void defersAllOutputsOfAShortOverload() {
        assertThat(emitOutputs(60)).isEqualTo(60 * OUTPUTS_PER_SECOND);
        assertThat(controller.isLimited()).isFalse();
    }

    @Test
    void spreadsTheRestOfTheCapEvenlyOverFifteenMinutes() {
        emitOutputs(60);
        for (int minute = 1; minute < 15; minute++) {
            emitOutputs(60);
            assertThat(SequenceSets.countSequences(backlog)).isCloseTo(30_000L + 5000L * minute, within(1500L));
        }
        emitOutputs(3600);
        assertThat(SequenceSets.countSequences(backlog)).isBetween(98_500L, capCount);
        assertThat(backlog.getRangeCount()).isLessThan(100);
    }

    @Test
    void holdsTheBacklogWhenTheCapFalls() {
        emitOutputs(120);
        capCount = 10_000;
        assertThat(emitOutputs(120)).isZero();
    }

    @Test
    void usesARaisedCapGradually() {
        emitOutputs(300);
        capCount += 100_000;
        assertThat(emitOutputs(60)).isCloseTo(15_000L, withinPercentage(20));
    }

    @Test
    void defersUpToTheCapWithoutOverload() {
        isOverloaded = false;
        assertThat(emitOutputs(400)).isEqualTo(capCount);
        assertThat(controller.isLimited()).isTrue();
        backlog.removeRange(1, 20_001);
        assertThat(emitOutputs(60)).isEqualTo(20_000);
    }

    /** Processes each output as soon as it is due, and returns the growth of the backlog. */
    private long emitOutputs(int seconds) {
        long initialCount = SequenceSets.countSequences(backlog);
        for (int tick = 0; tick < 5 * seconds; tick++) {
            nowNanos += 200_000_000;
            backlog.addRange(lastSequence + 1, lastSequence + 1 + OUTPUTS_PER_SECOND / 5);
            lastSequence += OUTPUTS_PER_SECOND / 5;
            long ageNanos = (lastSequence - backlog.getRange(0).start()) * 1_000_000_000 / OUTPUTS_PER_SECOND;
            controller.updateState(nowNanos, isOverloaded, backlog, ageNanos, (double) capCount);
            backlog = SequenceSets.computeDifference(backlog, controller.selectDueOutputs(backlog));
        }
        return SequenceSets.countSequences(backlog) - initialCount;
    }
}
