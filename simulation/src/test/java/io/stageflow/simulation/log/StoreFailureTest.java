package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.RestartRequiredException;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreFailureTest {
    private final LogCluster cluster = new LogCluster(1, 3);
    private final SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(2);

    @Test
    void failedStoreIsReportedAndCausesARestartOnceTheDiskTakesWrites() {
        List<Throwable> haltCauses = new ArrayList<>();
        machine.setHaltHandler(haltCauses::add);
        cluster.sendRequests(2, List.of("a"), 20, 1000);
        machine.getDisk().setSyncFailureProbability(1);
        machine.getKeyValueStore().failInBackground();
        assertServiceWithoutStore("the state store has failed");
        assertThat(haltCauses).isEmpty();
        machine.getDisk().setSyncFailureProbability(0);
        cluster.waitUntil(() -> !machine.isRunning());
        assertThat(haltCauses).singleElement().isInstanceOf(RestartRequiredException.class);
        machine.start();
        cluster.awaitReady();
        cluster.assertTwoCopies(cluster.awaitElements("a", 40));
    }

    @Test
    void stalledStoreIsReportedAndResumesWithoutARestart() {
        cluster.sendRequests(2, List.of("a"), 20, 1000);
        machine.getKeyValueStore().setStalled(true);
        assertServiceWithoutStore("the state store is stalled");
        machine.getKeyValueStore().setStalled(false);
        cluster.awaitReady();
        cluster.assertTwoCopies(cluster.awaitElements("a", 40));
    }

    @Test
    void twoStalledStoresAreNotReportedAsFullDisks() {
        machine.getKeyValueStore().setStalled(true);
        cluster.machines.getMachine(1).getKeyValueStore().setStalled(true);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(cluster.machines.listRunningNodes())
                .allSatisfy(node -> assertThat(node.listProblems()).contains("refusing requests: not_ready"));
    }

    private void assertServiceWithoutStore(String expectedProblem) {
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.sendRequests(2, List.of("a"), 20, 1000);
        cluster.assertReadable(cluster.awaitElements("a", 40));
        assertThat(machine.getNode().listProblems()).anyMatch(problem -> problem.startsWith(expectedProblem));
        assertThat(cluster.machines.sumMetric("state_store_unwritable")).isEqualTo(1);
        assertThat(cluster.<List<String>>runCall(node -> node.checkStop(1)))
                .anyMatch(obstacle -> obstacle.contains(expectedProblem));
    }
}
