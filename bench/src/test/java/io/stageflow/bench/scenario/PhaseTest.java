package io.stageflow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseTest {
    @Test
    void countsADeliveryInThePhaseThatAcceptedItsMessage() {
        Report report = Report.createEmpty("load", List.of(0));
        Phase phase = new Phase(
                "load",
                List.of(new TimelinePoint(100, "load", 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)),
                List.of(new LoadStatistics().takeInterval()));

        phase.reportDeliveries(
                report,
                List.of(
                        new LoadStatistics.DeliverySample(98_999, 1_000),
                        new LoadStatistics.DeliverySample(99_999, 45_000_000),
                        new LoadStatistics.DeliverySample(100_000, 1_000)));

        assertThat(report.figures().get("load.delivery")).hasFieldOrPropertyWithValue("count", 1L);
        assertThat(report.failures()).containsExactly("Delivery p99 exceeds 30 s in phase=load");
    }
}
