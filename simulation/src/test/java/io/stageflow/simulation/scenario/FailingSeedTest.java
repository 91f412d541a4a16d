package io.stageflow.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Seeds that show an open bug. A change of the timing can hide the bug, so a pass alone proves no fix. */
class FailingSeedTest {
    @Test
    @ExpectedFailure(issue = "RC1", message = "I5_EVERY_COPY_RECLAIMED")
    void reclaimsTheUnacknowledgedRecordsOfAReplacedWriter() {
        assertThat(new Scenario(302055, _ -> {}).run().acknowledgedCount()).isPositive();
    }
}
