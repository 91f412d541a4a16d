package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamEpochTest {
    @Test
    void wipedWriterWithAnOldClockAndNewPartnersOpensAHigherEpoch() {
        LogCluster cluster = new LogCluster(1, 24);
        int writerId = 5;
        SimulatedMachine<ClusterNode<Integer>> writer = cluster.machines.getMachine(writerId);
        // Sealing the first stream raises the writer's floor, which the delivery carries to the partition.
        writer.kill();
        writer.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        cluster.sendRequests(writerId, List.of("a"), 1, 10);
        cluster.awaitElements("a", 1);

        writer.wipeStorage();
        writer.shiftWallClock(Duration.ofDays(-1));
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(1)));
        MembershipService membership = cluster.machines.getNode(0).getMembership();
        cluster.waitUntil(() -> !membership.getMap().holdsData(writerId));
        // With this weight the writer keeps exactly one slot.
        cluster.runCall(client -> client.getAdministration().getMapGroup().changeMap(map -> {
            Copyset copyset = map.copysets().stream()
                    .filter(candidate -> Collections.disjoint(
                            candidate.nodeIds(),
                            cluster.initialMap.listCopysets(writerId).stream()
                                    .flatMap(former -> map.copysets().get(former.copysetId()).nodeIds().stream())
                                    .toList()))
                    .findFirst()
                    .orElseThrow();
            NodeInfo node = map.getNode(writerId);
            return map.withNode(new NodeInfo(writerId, node.address(), node.failureDomain(), 0.25, node.state()))
                    .withCopyset(
                            copyset.replaceMember(copyset.nodeIds().getFirst(), writerId, /* targetIncarnation= */ 0));
        }));
        writer.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        cluster.sendRequests(writerId, List.of("a"), 1, 10);
        assertThat(cluster.awaitElements("a", 2)).hasSize(2);
    }
}
