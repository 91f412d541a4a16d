package io.stageflow.examples.examples.event-totals.src;

import example.EventTotals.Event;
import example.EventTotals.HashedEvent;
import example.EventTotals.Total;
import io.stageflow.core.graph.Body;
import io.stageflow.core.testing.KeyedStageHarness;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

class EventTotalsTest {
    @Test
    void sumsEventsPerAccount() throws Exception {
        var harness = new KeyedStageHarness<>(EventTotals.TotalStage::new, EventTotals.HASHED_EVENT)
                .applyItem("alice", new HashedEvent(5, "a"))
                .applyItem("bob", new HashedEvent(100, "b"))
                .applyItem("alice", new HashedEvent(-2, "c"));

        assertThat(EventTotals.TOTAL.decode(harness.runQuery("alice", new byte[0]))).isEqualTo(new Total("alice", 2, 3, "c"));
        assertThat(harness.listOutputs()).hasSize(3);
    }

    @Test
    void hashesBodyRepeatedly() throws Exception {
        assertThat(new EventTotals.HashStage().processItem(new Event("alice", 5), Body.wrap(new byte[] {1})))
                .isEqualTo(new HashedEvent(5, "75e3e81cb5beb60403a5404ade724087f19861ee63f85eb3012720444c82c1d6"));
    }
}
