package io.stageflow.simulation.deferred;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class MemberQueryTest {
    private final DeferredFixture fixture = new DeferredFixture(1, /* keepsResults= */ true);

    @Test
    void failsOnlyIfTwoLiveMembersAreTooBusyToAnswer() {
        fixture.emitOutputs(100, 1);
        fixture.awaitTwoCopies(Duration.ofSeconds(30));
        delayQueries(0);
        assertThat(fixture.findQueryGaps(2)).isEmpty();
        delayQueries(1);
        assertThatThrownBy(() -> fixture.findQueryGaps(2)).hasStackTraceContaining("live members did not answer");
    }

    private void delayQueries(int nodeId) {
        Objects.requireNonNull(fixture.stores.get(nodeId)).onQuery = () -> SimulatedProcess.consumeCpu(
                fixture.cluster.getMachine(nodeId).getProcess(),
                Duration.ofSeconds(20).toNanos());
    }
}
