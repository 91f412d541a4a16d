package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.log.ReferenceStage.Element;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class FullDiskTest {
    private static final int BODY_COUNT = 60;
    private static final int BODY_SIZE_BYTES = 100_000;

    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    @ExpectedFailure(issue = "FD1", message = "segment files after failed writes")
    void failedWritesLeaveNoFiles() {
        SimulatedDisk disk = cluster.machines.getMachine(2).getDisk();
        cluster.sendRequests(0, List.of("a"), 1, 100);
        int fileCount = disk.listFiles("log").size();
        disk.setCapacityBytes(0);
        for (int index = 0; index < 10; index++) {
            cluster.sendRequests(0, List.of("a"), 1, 100);
            cluster.simulation.advanceTime(Duration.ofSeconds(2));
        }
        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        cluster.awaitReady();
        assertThat(disk.listFiles("log"))
                .as("segment files after failed writes")
                .hasSizeLessThanOrEqualTo(fileCount + 1);
        cluster.assertTwoCopies(cluster.awaitElements("a", 11));
    }

    @Test
    @ExpectedFailure(issue = "FD1", message = "segment files after compaction")
    void compactionDeletesEmptySegments() throws IOException {
        SimulatedDisk disk = cluster.machines.getMachine(2).getDisk();
        disk.openFile("log/00000020.segment").close();
        cluster.machines.getMachine(2).kill();
        cluster.machines.getMachine(2).start();
        cluster.simulation.advanceTime(LogCluster.TIMEOUT);
        assertThat(disk.listFiles("log")).as("segment files after compaction").doesNotContain("00000020.segment");
    }

    @Test
    @ExpectedFailure(issue = "ME1", message = "log size after the releases")
    void fullNodesReclaimSegmentsThatAreAQuarterDead() {
        List<Element> elements = fillDisks();
        long sizeBytes = cluster.getTotalLogSizeBytes();
        Predicate<Element> isReleased = element -> element.requestId() % 4 == 0;
        cluster.releaseElements("a", elements.stream().filter(isReleased).toList());
        cluster.simulation.advanceTime(LogCluster.TIMEOUT);
        assertThat(cluster.getTotalLogSizeBytes())
                .as("log size after the releases")
                .isLessThan(sizeBytes * 4 / 5);
        cluster.sendRequests(0, List.of("b"), 1, 100);
        cluster.assertReadable(elements.stream().filter(isReleased.negate()).toList());
    }

    @Test
    @ExpectedFailure(issue = "FD2", message = "nodes with the released body")
    void fullNodesEraseWithinThePeriod() {
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(Duration.ofMinutes(1)));
        List<Element> elements = fillDisks();
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(Duration.ofMinutes(1));
        assertThat(List.of(0, 1, 2))
                .as("nodes with the released body")
                .noneMatch(nodeId -> cluster.hasBodyBytes(nodeId, 0));
    }

    /** Leaves each node 200 kB less than it needs to take bodies. */
    private List<Element> fillDisks() {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.sendRequests(nodeId, List.of("a"), BODY_COUNT / 3, BODY_SIZE_BYTES);
        }
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        cluster.machines
                .listMachines()
                .forEach(machine -> machine.getDisk()
                        .setCapacityBytes(machine.getDisk().getUsedBytes()
                                + machine.getProcess().getMemoryBudgetBytes()
                                - 200_000));
        cluster.waitUntil(() -> cluster.machines.listRunningNodes().stream()
                .allMatch(node -> node.getLog().checkWritable() != null));
        return cluster.awaitElements("a", BODY_COUNT);
    }
}
