package io.stageflow.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.RestartRequiredException;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.membership.NodeExcludedException;
import io.stageflow.cluster.membership.proto.StorageReport;
import io.stageflow.cluster.raft.replica.MicroRaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.topology.ClusterAdministration;
import io.stageflow.cluster.topology.MapStateMachine;
import io.stageflow.cluster.topology.StopCheck;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** A node with Raft groups and without a message log. */
    private static final class TestNode {
        final MembershipService membership;
        final MicroRaftGroups groups;
        final ClusterAdministration administration;
        final StopCheck stopCheck;

        TestNode(NodeEnvironment environment, ClusterMap map) {
            Rpc rpc = new Rpc(environment);
            membership = new MembershipService(environment, rpc, map);
            groups = new MicroRaftGroups(environment, rpc, membership, new MapStateMachine(), new MapStateMachine());
            administration = new ClusterAdministration(
                    environment, rpc, membership, groups, groups::isCopysetComplete, () -> false);
            administration.setReplacementDelay(Duration.ofSeconds(20));
            stopCheck = new StopCheck(
                    environment,
                    rpc,
                    membership,
                    _ -> CompletableFuture.completedFuture(StorageReport.newBuilder()
                            .setMapEpoch(membership.getMap().epoch())
                            .addAllIntactCopysetIds(membership.getMap().copysets().stream()
                                    .map(Copyset::copysetId)
                                    .filter(groups::isCopysetComplete)
                                    .toList())
                            .build()));
            groups.start();
            membership.startHeartbeats();
            administration.start();
        }
    }

    private ClusterMap initialMap = SimulatedCluster.createMap(6);
    private final SimulatedCluster<TestNode> cluster =
            new SimulatedCluster<>(1, 0, environment -> new TestNode(environment, initialMap));
    private final Simulation simulation = cluster.getSimulation();

    @Test
    void suspectsASilentPartnerButNotAfterItsOwnPause() {
        startCluster();
        int partnerId = initialMap.listPartners(0).getFirst();
        cluster.getMachine(0).pause();
        simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(cluster.getNode(partnerId).membership.isSuspected(0)).isTrue();
        assertThat(cluster.getNode(0).membership.isSuspected(partnerId)).isFalse();
        cluster.getMachine(0).resume();
        simulation.runUntil(() -> !cluster.getNode(partnerId).membership.isSuspected(0), Membership.HEARTBEAT_INTERVAL);
    }

    @Test
    void joinedNodeReceivesSlotsAndTheMapSurvivesRestartAndWipe() {
        startCluster();
        simulation.awaitResult(getAdministration(0).joinNode(SimulatedCluster.createNodeInfo(6)));
        cluster.addMachine().start();
        simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(getMap(6).listCopysets(6)).hasSize(3).allMatch(copyset -> copyset.move() == null);
        cluster.getMachine(1).cutPower();
        cluster.getMachine(2).wipeStorage();
        cluster.startNodes();
        assertThat(getMap(1)).isEqualTo(getMap(0));
        simulation.runUntil(() -> getMap(2).equals(getMap(0)), Duration.ofSeconds(1));
    }

    @Test
    void readErrorInAMapListenerRestartsTheNodeInsteadOfSkippingTheOtherListeners() {
        startCluster();
        int leaderId = IntStream.range(0, 6)
                .filter(nodeId -> cluster.getNode(nodeId).groups.isLocalLeader(ClusterMap.MAP_GROUP_ID))
                .findFirst()
                .orElseThrow();
        List<Throwable> haltCauses = new ArrayList<>();
        cluster.getMachine(leaderId).setHaltHandler(haltCauses::add);
        cluster.getNode(leaderId).membership.addMapListener(_ -> {
            throw new UncheckedIOException(new IOException("Input/output error"));
        });
        var _ = getAdministration(leaderId).drainNode(5);
        simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(haltCauses).singleElement().matches(RestartRequiredException::isResolvedByRestart);
    }

    @Test
    void removesANodeOnlyAfterItsDrainAndNeverReusesItsId() {
        startCluster();
        List<Throwable> haltCauses = new ArrayList<>();
        cluster.getMachine(5).setHaltHandler(haltCauses::add);
        assertRefused(getAdministration(0).removeNode(5), "is active");
        simulation.awaitResult(getAdministration(0).drainNode(5));
        assertRefused(getAdministration(0).removeNode(5), "not yet copied");
        simulation.runUntil(() -> !getMap(0).holdsData(5), TIMEOUT);
        simulation.awaitResult(getAdministration(0).removeNode(5));
        simulation.runUntil(() -> !haltCauses.isEmpty(), TIMEOUT);
        assertThat(haltCauses).singleElement().isInstanceOf(NodeExcludedException.class);
        assertThat(simulation
                        .awaitResult(getAdministration(0).joinNode(SimulatedCluster.createNodeInfo(5)))
                        .isExcluded(5))
                .isTrue();
    }

    @Test
    void replacesANodeThatStaysDownAndReportsUnsafeStopsMeanwhile() {
        startCluster();
        int partnerId = initialMap.listPartners(0).getFirst();
        assertThat(simulation.awaitResult(cluster.getNode(0).stopCheck.listObstacles(0)))
                .isEmpty();
        cluster.getMachine(partnerId).cutPower();
        simulation.advanceTime(Duration.ofSeconds(15));
        assertThat(getMap(0)).isEqualTo(initialMap);
        assertThat(simulation.awaitResult(cluster.getNode(0).stopCheck.listObstacles(0)))
                .isNotEmpty()
                .allMatch(obstacle -> obstacle.startsWith("nodeId=" + partnerId));
        simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(getMap(0).holdsData(partnerId)).isFalse();
        assertThat(simulation.awaitResult(cluster.getNode(0).stopCheck.listObstacles(0)))
                .isEmpty();
    }

    @Test
    void declarationsRestoreTheMapGroupAfterItsMajorityIsLost() {
        startCluster();
        List<Integer> memberIds =
                initialMap.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds();
        int survivorId = memberIds.getFirst();
        List<Integer> lostNodeIds = memberIds.subList(1, 3);
        assertRefused(getAdministration(survivorId).declareLost(lostNodeIds.getFirst()), "is running");
        lostNodeIds.forEach(nodeId -> cluster.getMachine(nodeId).wipeStorage());
        lostNodeIds.forEach(
                nodeId -> simulation.awaitResult(getAdministration(survivorId).declareLost(nodeId)));
        simulation.runUntil(() -> lostNodeIds.stream().noneMatch(getMap(survivorId)::holdsData), TIMEOUT);
    }

    @Test
    void mapChangeReachesThreeHundredNodesWithinTwoSeconds() {
        initialMap = SimulatedCluster.createMap(300);
        startCluster();
        long epoch = simulation
                .awaitResult(cluster.getNode(0).administration.getMapGroup().changeMap(map -> map))
                .epoch();
        long commitNanos = simulation.getNanoTime();
        for (TestNode node : cluster.listRunningNodes()) {
            simulation.runUntil(() -> node.membership.getMap().epoch() == epoch, TIMEOUT);
        }
        assertThat(Duration.ofNanos(simulation.getNanoTime() - commitNanos)).isLessThan(Duration.ofSeconds(2));
    }

    private void startCluster() {
        initialMap.nodes().forEach((_, _) -> cluster.addMachine());
        cluster.startNodes();
        simulation.advanceTime(Duration.ofSeconds(1));
    }

    private void assertRefused(CompletableFuture<?> command, String reason) {
        assertThatThrownBy(() -> simulation.awaitResult(command))
                .cause()
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(reason);
    }

    private ClusterAdministration getAdministration(int nodeId) {
        return cluster.getNode(nodeId).administration;
    }

    private ClusterMap getMap(int nodeId) {
        return cluster.getNode(nodeId).membership.getMap();
    }
}
