package io.stageflow.simulation.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.BodyUnreadableException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeferredReadErrorTest {
    private final DeferredFixture fixture = new DeferredFixture(1);

    @Test
    void takesNoFallbackDuringAReadError() {
        fixture.readFailures.put(5L, new BodyUnreadableException("read error"));
        fixture.emitOutputs(100, 1);
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        fixture.readFailures.remove(5L);
        fixture.awaitTwoCopies(Duration.ofSeconds(10));

        assertThat(fixture.fallbackSequences).isEmpty();
    }
}
