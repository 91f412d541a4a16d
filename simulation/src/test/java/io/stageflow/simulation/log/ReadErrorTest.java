package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 has a sector that fails every read. Nodes 1 and 2 hold the only copies. */
class ReadErrorTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";
    private static final int BODY_COUNT = 60;

    private final LogCluster cluster = new LogCluster(1, 3);
    private final SimulatedMachine<?> machine = cluster.machines.getMachine(1);
    private final SimulatedDisk disk = machine.getDisk();

    @Test
    void scrubbingRepairsABadSectorAndContinues() {
        List<Element> elements = storeBodies();
        disk.makeSectorUnreadable(SEGMENT_PATH, disk.getFileSizeBytes(SEGMENT_PATH) / 4);
        disk.flipBit(SEGMENT_PATH, disk.getFileSizeBytes(SEGMENT_PATH) * 3 / 4);
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(cluster.machines.sumMetric("log_corrupt_batches")).isPositive();
        assertReadableWithoutNode2(elements);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log/", "raft/", ""})
    void nodeStartsWithABadSectorInEachFile(String pathPrefix) {
        List<Element> elements = storeBodies();
        machine.kill();
        disk.listPaths().stream()
                .filter(path -> path.startsWith(pathPrefix))
                .forEach(path -> disk.makeSectorUnreadable(path, disk.getFileSizeBytes(path) / 2));
        machine.replaceKeyValueStore(null);
        machine.start();
        cluster.awaitReady();
        assertReadableWithoutNode2(elements);
    }

    @Test
    void compactionDeletesASegmentWithAnUnreadableEntryHeader() {
        List<Element> elements = storeBodies();
        disk.makeSectorUnreadable(SEGMENT_PATH, 0);
        cluster.releaseElements("a", elements.subList(5, BODY_COUNT));
        cluster.waitUntil(() -> !disk.listPaths().contains(SEGMENT_PATH));
        assertReadableWithoutNode2(elements.subList(0, 5));
    }

    @Test
    void recordWithTwoUnreadableCopiesIsNotReportedAsLost() {
        List<Element> elements = storeBodies();
        for (int nodeId : List.of(1, 2)) {
            for (int offset = 0; offset < 16_384; offset += 512) {
                cluster.machines.getMachine(nodeId).getDisk().makeSectorUnreadable(SEGMENT_PATH, offset);
            }
        }
        String outcome = cluster.runCall(node -> LogCluster.readBody(node, elements.getFirst())
                .handle((_, failure) -> failure == null
                        ? "read"
                        : UnavailableException.isPermanentLoss(failure) ? "lost" : "unavailable"));
        assertThat(outcome).isEqualTo("unavailable");
    }

    @Test
    void badSectorInTheOnlyCopyCostsOnlyItsRecord() {
        List<Element> elements = storeBodies();
        disk.makeSectorUnreadable(SEGMENT_PATH, 10_000);
        cluster.machines.getMachine(2).wipeStorage();
        cluster.machines.getMachine(2).start();
        cluster.awaitReady();

        assertThat(cluster.findFailure(node -> LogCluster.readBody(node, elements.getFirst())))
                .containsInstanceOf(BodyUnreadableException.class);
        machine.cutPower();
        cluster.assertReadable(elements.subList(1, BODY_COUNT));
    }

    @Test
    void onlyCopySurvivesALongReadErrorDuringARebuild() {
        List<Element> elements = storeBodies();
        disk.makeSectorUnreadable(SEGMENT_PATH, 10_000);
        cluster.machines.getMachine(2).wipeStorage();
        cluster.machines.getMachine(2).start();
        cluster.awaitReady();
        // After a restart, the node repairs itself from the rebuilt partner's listing.
        machine.kill();
        machine.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(40));

        disk.endReadErrors();

        cluster.assertReadable(elements);
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        machine.cutPower();
        cluster.assertReadable(elements);
    }

    @Test
    void onlyCopySurvivesAReadErrorDuringAStart() {
        List<Element> elements = storeBodies();
        machine.kill();
        machine.replaceKeyValueStore(null);
        disk.makeSectorUnreadable(SEGMENT_PATH, 0);
        cluster.machines.getMachine(2).wipeStorage();
        cluster.machines.startNodes();
        cluster.awaitReady();
        // The next start no longer replays that segment.
        machine.getProcess().getKeyValueStore().flush();
        machine.kill();
        machine.start();
        cluster.awaitReady();
        assertThat(cluster.findFailure(node -> LogCluster.readBody(node, elements.getFirst())))
                .containsInstanceOf(BodyUnreadableException.class);

        disk.endReadErrors();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        machine.cutPower();
        cluster.assertReadable(elements);
    }

    private List<Element> storeBodies() {
        cluster.machines.getMachine(0).kill();
        cluster.sendRequests(1, List.of("a"), BODY_COUNT, 20_000);
        cluster.machines.getMachine(0).start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        return cluster.awaitElements("a", BODY_COUNT);
    }

    private void assertReadableWithoutNode2(List<Element> elements) {
        cluster.machines.getMachine(2).cutPower();
        cluster.assertReadable(elements);
    }
}
