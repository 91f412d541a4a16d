package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that cannot exchange frames with a partition's leader uses another member. */
class FailedLinkTest {
    private static final int NODE_COUNT = 4;

    @ParameterizedTest
    @CsvSource({"true, true, true", "true, false, true", "false, true, false", "false, false, true"})
    void servesQueriesCommandsAndWatches(boolean isClientMember, boolean blocksRequests, boolean blocksResponses) {
        LogCluster cluster = new LogCluster(1, NODE_COUNT);
        String key = cluster.findKey(0);
        List<Integer> memberIds = cluster.listMemberIds(key);
        int leaderId = memberIds.getFirst();
        int clientId = IntStream.range(0, NODE_COUNT)
                .filter(nodeId -> nodeId != leaderId && memberIds.contains(nodeId) == isClientMember)
                .findFirst()
                .orElseThrow();
        cluster.clientNodeId = clientId;
        cluster.sendRequests(leaderId, List.of(key), 1, 100);
        byte[] releaseCommand =
                cluster.awaitElements(key, 1).getFirst().reference().encoded();

        cluster.machines.getNetwork().setLinkBlocked(clientId, leaderId, blocksRequests);
        cluster.machines.getNetwork().setLinkBlocked(leaderId, clientId, blocksResponses);

        byte[] listing = cluster.runCall(node -> node.getKeyedClient().runQuery(key, new byte[0]));
        CompletableFuture<Void> change =
                cluster.startCall(clientId, node -> node.getKeyedClient().awaitChange(key, new byte[0], listing));
        cluster.simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(change).isNotDone();
        CompletableFuture<byte[]> command =
                cluster.startCall(clientId, node -> node.getKeyedClient().executeCommand(key, releaseCommand));
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(command).isCompleted();
        assertThat(change).isCompleted();

        cluster.machines.getNetwork().clearFaults();
        memberIds.stream()
                .filter(nodeId -> nodeId != leaderId && nodeId != clientId)
                .forEach(nodeId -> cluster.machines.getNetwork().setLinkBlocked(clientId, nodeId, true));
        assertThat(cluster.findFailure(node -> node.getKeyedClient().runQuery(key, new byte[0])))
                .isEmpty();
    }
}
