package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.log.ReferenceStage.Element;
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
    void compactionDeletesEmptySegments() throws IOException {
        SimulatedDisk disk = cluster.machines.getMachine(2).getDisk();
        disk.openFile("log/00000020.segment").close();
        cluster.machines.getMachine(2).kill();
        cluster.machines.getMachine(2).start();
        cluster.simulation.advanceTime(LogCluster.TIMEOUT);
        assertThat(disk.listFiles("log")).as("segment files after compaction").doesNotContain("00000020.segment");
    }

    @Test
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
    void fullNodesEraseWithinThePeriod() {
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(Duration.ofMinutes(1)));
        List<Element> elements = fillDisks();
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(Duration.ofMinutes(1));
        assertThat(List.of(0, 1, 2))
                .as("nodes with the released body")
                .noneMatch(nodeId -> cluster.hasBodyBytes(nodeId, 0));
    }

    @Test
    void restartedNodeAcceptsRequestsWhileAPartnerTakesNoWrites() {
        cluster.machines.getMachine(2).getDisk().setCapacityBytes(0);
        cluster.sendRequests(0, List.of("a"), 1, 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        restartNode(0);

        cluster.sendRequests(0, List.of("a"), 1, 100);

        cluster.assertReadable(cluster.awaitElements("a", 2));
    }

    @Test
    void fullNodeRepairsItsOwnSlots() {
        List<Element> elements = fillDisks();
        SimulatedDisk disk = cluster.machines.getMachine(2).getDisk();
        disk.destroyFile("log/" + disk.listFiles("log").getFirst());
        disk.setCapacityBytes(disk.getUsedBytes()
                + cluster.machines.getMachine(2).getProcess().getMemoryBudgetBytes() * 9 / 10);
        restartNode(2);
        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        assertThat(cluster.machines.sumMetric("log_unrepaired_copysets")).isZero();
        cluster.machines.getMachine(1).kill();
        cluster.assertReadable(elements);
    }

    private void restartNode(int nodeId) {
        cluster.machines.getMachine(nodeId).kill();
        cluster.machines.getMachine(nodeId).start();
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
