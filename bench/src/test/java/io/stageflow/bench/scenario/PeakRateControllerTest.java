package io.stageflow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.TimelinePoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeakRateControllerTest {
    /** The model has one core, on which a message costs 1 ms in all. Indexing gets the time that acceptance leaves. */
    @ParameterizedTest
    @CsvSource({"500, 0.5", "1300, 0.5", "700, 0.2", "700, 0.95"})
    void keepsAModelBusyWithoutOverload(double initialRate, double acceptanceMillis) {
        PeakRateController controller = new PeakRateController(initialRate);
        List<TimelinePoint> points = new ArrayList<>();
        double backlog = 0;
        for (int second = 0; second < 55; second++) {
            double offered = controller.getRate();
            double accepted = Math.min(offered, 1_000 / acceptanceMillis);
            backlog = Math.max(0, backlog + accepted - (1_000 - accepted * acceptanceMillis) / (1 - acceptanceMillis));
            points.add(new TimelinePoint(
                    second,
                    "peak",
                    offered,
                    accepted,
                    accepted,
                    offered - accepted,
                    0,
                    0,
                    0,
                    0,
                    backlog * Recipients.MEAN_COUNT,
                    0,
                    0,
                    0,
                    0));
            controller.recordPoint(points.getLast());
        }
        assertThat(points.subList(20, 55)).allSatisfy(point -> {
            assertThat(point.indexBacklog()).isBetween(1.0, 20_000.0);
            assertThat(point.refused()).isLessThan(0.1 * point.offered());
        });
    }
}
