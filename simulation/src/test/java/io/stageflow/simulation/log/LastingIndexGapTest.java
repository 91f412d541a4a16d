package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One bad sector hides entries from a start of node 1, whose partners are intact. */
class LastingIndexGapTest {
    private final LogCluster cluster = new LogCluster(1, 3);

    @BeforeEach
    void restartWithABadSector() {
        cluster.sendRequests(1, List.of("a"), 10, 20_000);
        cluster.awaitElements("a", 10);
        var machine = cluster.machines.getMachine(1);
        machine.kill();
        machine.replaceKeyValueStore(null);
        machine.getDisk().makeSectorUnreadable("log/00000001.segment", 0);
        machine.start();
        cluster.awaitReady();
    }

    /** A local cluster's start waits for this metric. */
    @Test
    void reportsNoPendingTakeover() {
        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        assertThat(cluster.machines.sumMetric("takeover_unsealed_streams")).isZero();
    }

    @Test
    @ExpectedFailure(
            issue = "WZ1",
            message = "but was: [\"a read error on nodeId=1 may hide bodies that its partners lack\"]")
    void checkStopAllowsTheReplacementOfTheDisk() {
        assertDiskReplaceable();

        cluster.machines.getMachine(1).wipeStorage();
        cluster.assertReadable(cluster.awaitElements("a", 10));
    }

    @Test
    @ExpectedFailure(issue = "WZ1", message = "timeout; problems=[[], [refusing requests: not_ready], [], []]")
    void drainEnds() {
        cluster.joinMachine();
        cluster.runCall(node -> node.getAdministration().drainNode(1));

        cluster.waitUntil(() -> cluster.machines.getNode(1).getLog().isEvacuated());

        cluster.assertTwoCopies(cluster.awaitElements("a", 10));
    }

    @Test
    @ExpectedFailure(
            issue = "WZ1",
            message = "but was: [\"a read error on nodeId=1 may hide bodies that its partners lack\"]")
    void checkStopAllowsTheReplacementOfTheDiskAfterAPartnerRestarts() {
        cluster.machines.getMachine(2).kill();
        cluster.machines.startNodes();
        cluster.awaitReady();

        assertDiskReplaceable();
    }

    private void assertDiskReplaceable() {
        List<String> obstacles = cluster.runCall(node -> node.checkStop(1));
        for (int attemptIndex = 0; attemptIndex < 20 && !obstacles.isEmpty(); attemptIndex++) {
            cluster.simulation.advanceTime(Duration.ofSeconds(3));
            obstacles = cluster.runCall(node -> node.checkStop(1));
        }

        assertThat(obstacles).isEmpty();
    }
}
