package io.stageflow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.load.LoadStatistics.Percentiles;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportMergerTest {
    @Test
    void countsEachNodeOnceAndPoolsLatencies(@TempDir Path directory) throws IOException {
        List<Path> files = List.of(
                writeReport(directory.resolve("a.json"), 0, 100),
                writeReport(directory.resolve("b.json"), 0, 100),
                writeReport(directory.resolve("c.json"), 1, 200));

        Report merged = ReportMerger.mergeFiles(files, new LoadOptions());

        TimelinePoint point = merged.timeline().getFirst();
        assertThat(point.goodput()).isEqualTo(3 * 50 - 2 * 10);
        assertThat(point.indexBacklog()).isEqualTo(2 * 7);
        assertThat(point.nodeCores()).isEqualTo(2 * 0.5);
        assertThat(merged.figures()).containsEntry("load.delivery", new Percentiles(3, 0.1, 0.2, 0.2, 0.2));
    }

    @Test
    void rejectsPhaseWithoutTimeline(@TempDir Path directory) throws IOException {
        Report report = Report.createEmpty("surge", List.of(0));
        report.totalsByPhase()
                .put("first_peak", new LoadStatistics().takeInterval().encode());
        Path file = Files.write(directory.resolve("a.json"), ClusterMonitor.JSON.writeValueAsBytes(report));

        assertThatThrownBy(() -> ReportMerger.mergeFiles(List.of(file), new LoadOptions()))
                .hasMessageStartingWith("phase=first_peak has no timeline");
    }

    /** Writes one second in which 50 messages were accepted and the node's undelivered count grew by 10. */
    private static Path writeReport(Path file, int nodeId, long deliveryMicros) throws IOException {
        Report report = Report.createEmpty("load", List.of(nodeId));
        report.timeline().add(new TimelinePoint(1, "load", 50, 50, 40, 0, 0, 0, 0, 0, 7, 0, 0, 0.5, 0));
        Interval total = new LoadStatistics().takeInterval();
        Objects.requireNonNull(total.latencies().get(Latency.DELIVERY)).recordValue(deliveryMicros);
        report.totalsByPhase().put("load", total.encode());
        return Files.write(file, ClusterMonitor.JSON.writeValueAsBytes(report));
    }
}
