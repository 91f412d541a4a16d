package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.microraft.impl.RaftNodeImpl;
import io.stageflow.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class RaftExceptionFilterTest {
    @Test
    void exceptionThatMicroRaftLogsFailsTheRun() {
        Simulation simulation = new Simulation(1);
        IllegalStateException exception = new IllegalStateException("injected");
        simulation.schedule(Duration.ZERO, () -> {
            // Like an RPC handler, the future catches every exception.
            var _ = CompletableFuture.runAsync(
                    () -> LoggerFactory.getLogger(RaftNodeImpl.class).error("{} failed", "task", exception),
                    Runnable::run);
        });

        assertThatThrownBy(() -> simulation.advanceTime(Duration.ofSeconds(1))).hasRootCause(exception);
    }
}
