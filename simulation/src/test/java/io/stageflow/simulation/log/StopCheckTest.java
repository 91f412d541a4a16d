package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.topology.StopCheck;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedKeyValueStore;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StopCheckTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void diskCanBeReplacedAsSoonAsAPartnerWithALostSegmentAllowsIt(boolean deletesSegment, boolean restartsPartner)
            throws IOException {
        LogCluster cluster = new LogCluster(1, 3);
        List<Element> elements = storeBodiesOnNodes1And2(cluster);
        SimulatedMachine<?> partner = cluster.machines.getMachine(1);
        if (deletesSegment) {
            partner.getDisk().deleteFile(SEGMENT_PATH);
        } else {
            truncateSegment(partner);
        }
        if (restartsPartner) {
            partner.kill();
            partner.start();
        }
        assertDiskOfNode2Replaceable(cluster, elements);
    }

    @Test
    void laterAppendsDoNotHideATruncation() throws IOException {
        LogCluster cluster = new LogCluster(1, 3);
        List<Element> elements = storeBodiesOnNodes1And2(cluster);
        truncateSegment(cluster.machines.getMachine(1));
        cluster.sendRequests(1, List.of("b"), 10, 1000);
        assertDiskOfNode2Replaceable(cluster, elements);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneChecksumFailureCausesTheVerificationOfItsSegment(boolean restartsPartner) throws IOException {
        LogCluster cluster = new LogCluster(1, 3);
        List<Element> elements = storeBodiesOnNodes1And2(cluster);
        try (DiskFile file = cluster.machines.getMachine(1).getDisk().openFile(SEGMENT_PATH)) {
            file.write(0, ByteBuffer.allocate((int) file.getSizeBytes()));
        }
        if (restartsPartner) {
            cluster.machines.getMachine(1).kill();
            cluster.machines.getMachine(1).start();
        } else {
            cluster.waitUntil(() -> cluster.machines.sumMetric("log_corrupt_batches") > 0);
        }
        assertDiskOfNode2Replaceable(cluster, elements);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskIsGivenUpOnlyAfterThePartnersHaveReadTheirCopies(boolean failsReads) {
        LogCluster cluster = new LogCluster(1, 3);
        List<Element> elements = storeBodiesOnNodes1And2(cluster);
        SimulatedDisk disk = cluster.machines.getMachine(1).getDisk();
        // The second round must not rely on the reads of the first.
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < 20; index++) {
                long offset = disk.getFileSizeBytes(SEGMENT_PATH) * (900 + 40 * round + index) / 1000;
                if (failsReads) {
                    disk.makeSectorUnreadable(SEGMENT_PATH, offset);
                } else {
                    disk.flipBit(SEGMENT_PATH, offset);
                }
            }
            cluster.waitUntil(() -> listDiskObstacles(cluster, 2).isEmpty());
        }
        cluster.machines.getMachine(2).wipeStorage();
        cluster.assertReadable(elements);
    }

    @Test
    void verificationContinuesAcrossRequests() {
        LogCluster cluster = new LogCluster(1, 3);
        storeBodiesOnNodes1And2(cluster);
        cluster.machines.getMachine(1).getDisk().setSlowdown(100);
        assertThat(listDiskObstacles(cluster, 2)).containsExactly("nodeId=1 " + StopCheck.VERIFYING_DESCRIPTION);
        cluster.waitUntil(() -> listDiskObstacles(cluster, 2).isEmpty());
    }

    @Test
    void diskIsNotGivenUpWhileAPartnerCannotReadItsState() {
        LogCluster cluster = new LogCluster(1, 3);
        SimulatedKeyValueStore store = cluster.machines.getMachine(1).getKeyValueStore();
        store.setUnreadableBlock(true);
        assertThat(listDiskObstacles(cluster, 2))
                .isNotEmpty()
                .allMatch(obstacle -> obstacle.matches("nodeId=1 .* cannot verify .*"));

        store.setUnreadableBlock(false);
        assertThat(listDiskObstacles(cluster, 2)).isEmpty();
    }

    @Test
    void refusesToStopTheSourceOfAMove() {
        LogCluster cluster = new LogCluster(1, 4);
        cluster.runCall(node -> node.getAdministration().drainNode(3));
        Membership membership = cluster.machines.getNode(0).getMembership();
        cluster.waitUntil(() -> cluster.machines.listRunningNodes().stream()
                .allMatch(node -> node.getMembership().getMap().listCopysets(3).isEmpty()));
        assertThat(membership.getMap().holdsData(3)).isTrue();
        assertThat(listObstacles(cluster, 3)).anyMatch(obstacle -> obstacle.contains("is moving from nodeIds=[3]"));
        cluster.waitUntil(() -> listObstacles(cluster, 3).isEmpty());
        assertThat(membership.getMap().holdsData(3)).isFalse();
    }

    /** The paused member learns of its demotion only some time after it has resumed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void voterMayStopOnlyOnceADemotedMemberVotesAgain(int pausedId) {
        LogCluster cluster = new LogCluster(1, 3);
        int stoppedId = (pausedId + 1) % 3;
        cluster.clientNodeId = (pausedId + 2) % 3;
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.machines.getMachine(pausedId).pause();
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        cluster.machines.getMachine(pausedId).resume();

        cluster.waitUntil(() -> listObstacles(cluster, stoppedId).isEmpty());
        cluster.machines.getMachine(stoppedId).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));

        for (int partitionId = 0; partitionId < cluster.initialMap.getPartitionCount(); partitionId++) {
            String key = cluster.findKey(partitionId);
            assertThat(cluster.findFailure(node -> node.getKeyedClient().runQuery(key, new byte[0])))
                    .as("failure of a query in partitionId=%d", partitionId)
                    .isEmpty();
        }
    }

    /** Stores more batches than scrubbing verifies during a test. */
    private static List<Element> storeBodiesOnNodes1And2(LogCluster cluster) {
        cluster.machines.getMachine(0).kill();
        cluster.sendRequests(1, List.of("a"), 1500, 200);
        cluster.machines.getMachine(0).start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        return cluster.awaitElements("a", 1500);
    }

    private static void truncateSegment(SimulatedMachine<?> machine) throws IOException {
        try (DiskFile file = machine.getDisk().openFile(SEGMENT_PATH)) {
            file.truncate(file.getSizeBytes() / 2);
        }
    }

    private static void assertDiskOfNode2Replaceable(LogCluster cluster, List<Element> elements) {
        cluster.waitUntil(() -> listObstacles(cluster, 2).isEmpty());
        cluster.machines.getMachine(2).wipeStorage();
        cluster.assertReadable(elements);
    }

    private static List<String> listObstacles(LogCluster cluster, int nodeId) {
        return cluster.runCall(node -> node.checkRestart(nodeId));
    }

    private static List<String> listDiskObstacles(LogCluster cluster, int nodeId) {
        return cluster.runCall(node -> node.checkStop(nodeId));
    }
}
