package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.control.peer.NodeCondition;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that is told to stop moves its work to its partners first. */
class HandoverTest {
    private static final List<String> KEYS =
            IntStream.range(0, 40).mapToObj(index -> "key" + index).toList();

    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    void noCommandWaitsForAnElectionAfterAHandover() {
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(cluster.machines.getNode(2).isHandoverComplete()).isFalse();
        beginHandover(List.of(2));
        cluster.sendRequests(2, KEYS, 5, 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(cluster.machines.getNode(2).isHandoverComplete()).isTrue();

        cluster.machines.getMachine(2).cutPower();
        for (String key : KEYS) {
            long startNanos = cluster.simulation.getNanoTime();
            cluster.runCall(node -> node.getKeyedClient().executeCommand(key, new byte[] {1}));
            assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
                    .as("latency of key=%s", key)
                    .isLessThan(Duration.ofMillis(300));
        }
    }

    /** Beside a partner that is slow after its own restart, a second slow member would limit their partitions. */
    @Test
    void stoppingNodeIsBusyButNotSlow() {
        beginHandover(List.of(2));
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        assertThat(cluster.machines.getNode(0).getMembership().getPeerHealth().getCondition(2))
                .isEqualTo(NodeCondition.BUSY);
    }

    @Test
    void partnerOfAStoppingNodeMustNotStop() {
        cluster.waitUntil(() -> cluster.runCall(node -> node.checkRestart(1)).isEmpty());
        beginHandover(List.of(2));

        List<String> obstacles = cluster.runCall(node -> node.checkRestart(1));
        assertThat(obstacles).isNotEmpty().allMatch(obstacle -> obstacle.matches("nodeId=2 .*: stopping"));
    }

    @Test
    void partnersNeverBothReserveARestart() {
        cluster.waitUntil(() -> cluster.runCall(node -> node.checkRestart(1)).isEmpty());
        var first = cluster.startCall(1, ClusterNode::reserveRestart);
        var second = cluster.startCall(2, ClusterNode::reserveRestart);
        assertThat(cluster.simulation.awaitResult(first)).isNotEmpty().allMatch(text -> text.startsWith("nodeId=2"));
        assertThat(cluster.simulation.awaitResult(second)).isNotEmpty().allMatch(text -> text.startsWith("nodeId=1"));

        assertThat(reserveRestart(1)).as("obstacles after both refusals").isEmpty();
        assertThat(reserveRestart(2)).isNotEmpty().allMatch(obstacle -> obstacle.matches("nodeId=1 .*: stopping"));
    }

    @Test
    void nodesDoNotWaitIfAllOfThemStop() {
        beginHandover(List.of(0, 1, 2));
        cluster.simulation.advanceTime(Duration.ofMillis(500));

        assertThat(cluster.machines.listRunningNodes()).allMatch(ClusterNode::isHandoverComplete);
    }

    private List<String> reserveRestart(int nodeId) {
        return cluster.simulation.awaitResult(cluster.startCall(nodeId, ClusterNode::reserveRestart));
    }

    private void beginHandover(List<Integer> nodeIds) {
        nodeIds.forEach(
                nodeId -> cluster.simulation.awaitResult(cluster.startCall(nodeId, ClusterNode::beginHandover)));
    }
}
