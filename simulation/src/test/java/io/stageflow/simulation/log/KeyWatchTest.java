package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyWatchTest {
    private static final byte[] QUERY = {};

    enum Fault {
        NONE,
        LOST_RESPONSE,
        ISOLATED_LEADER,
        RESTARTED_LEADER,
        PAUSED_LEADER
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void lastingWatchEndsOnlyAtAChangeAndSurvivesFaults(Fault fault) {
        LogCluster cluster = new LogCluster(1, 3);
        String key = cluster.findKey(0);
        cluster.queryKey(key);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        int leaderId = cluster.listMemberIds(key).getFirst();
        int clientId = (leaderId + 1) % 3;
        cluster.clientNodeId = clientId;
        KeyedClient client = cluster.machines.getNode(clientId).getKeyedClient();
        CompletableFuture<Void> watch = client.watchKey(key, QUERY, cluster.runCall(_ -> client.runQuery(key, QUERY)));
        cluster.simulation.advanceTime(Duration.ofSeconds(121));
        assertThat(watch).isNotDone();

        switch (fault) {
            case NONE -> {}
            case LOST_RESPONSE -> cluster.machines.getNetwork().setLinkBlocked(leaderId, clientId, true);
            case ISOLATED_LEADER -> cluster.machines.getNetwork().setNodeIsolated(leaderId, true);
            case PAUSED_LEADER -> cluster.machines.getMachine(leaderId).pause();
            case RESTARTED_LEADER -> {
                cluster.machines.getMachine(leaderId).cutPower();
                cluster.machines.getMachine(leaderId).start();
            }
        }
        cluster.sendRequests((leaderId + 2) % 3, List.of(key), 1, 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        if (fault == Fault.LOST_RESPONSE) {
            cluster.machines.getNetwork().clearFaults();
        }
        cluster.simulation.advanceTime(Duration.ofSeconds(fault == Fault.NONE ? 0 : 19));
        assertThat(watch).isCompleted();
    }

    @Test
    void lastingWatchLeavesNodesIdle() {
        LogCluster cluster = new LogCluster(1, 3);
        String key = cluster.findKey(0);
        cluster.queryKey(key);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        KeyedClient client = cluster.machines.getNode(0).getKeyedClient();
        CompletableFuture<Void> watch = client.watchKey(key, QUERY, cluster.runCall(_ -> client.runQuery(key, QUERY)));
        cluster.simulation.advanceTime(Duration.ofSeconds(12));

        for (int second = 0; second < 30; second++) {
            cluster.simulation.advanceTime(Duration.ofSeconds(1));
            assertThat(cluster.machines.sumMetric("membership_node_idle")).isEqualTo(3);
        }
        assertThat(watch).isNotDone();
    }

    /** A replay changes what a stage can answer, without an entry for the key. */
    @Test
    void lastingWatchEndsAfterAReplay() {
        LogCluster cluster = new LogCluster(1, 3);
        String key = cluster.findKey(0);
        cluster.queryKey(key);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        KeyedClient client = cluster.machines.getNode(0).getKeyedClient();
        CompletableFuture<Void> watch = client.watchKey(key, QUERY, cluster.runCall(_ -> client.runQuery(key, QUERY)));
        cluster.simulation.advanceTime(Duration.ofSeconds(60));
        assertThat(watch).isNotDone();

        cluster.simulation.awaitResult(
                cluster.machines.getNode(0).getKeyedClient().declareRestore(0));
        cluster.simulation.advanceTime(Duration.ofSeconds(16));
        assertThat(watch).isCompleted();
    }

    @Test
    void lastingWatchOfAChangedKeyEndsAtOnce() {
        LogCluster cluster = new LogCluster(1, 3);
        String key = cluster.findKey(0);
        cluster.queryKey(key);
        CompletableFuture<Void> watch =
                cluster.machines.getNode(0).getKeyedClient().watchKey(key, QUERY, new byte[] {1});
        cluster.simulation.advanceTime(Duration.ofMillis(100));
        assertThat(watch).isCompleted();
    }

    @Test
    void cancelledWatchesDoNotUseUpTheWatcherLimit() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.queryKey("a");
        KeyedClient client = cluster.machines.getNode(0).getKeyedClient();
        byte[] result = cluster.runCall(_ -> client.runQuery("a", QUERY));
        CompletableFuture<Void> first = client.awaitChange("a", QUERY, result);
        for (int index = 0; index < 60_000; index++) {
            client.awaitChange("a", QUERY, result).cancel(false);
        }
        List<CompletableFuture<Void>> watches = List.of(first, client.awaitChange("a", QUERY, result));
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(watches).noneMatch(CompletableFuture::isDone);

        cluster.sendRequests(0, List.of("a"), 1, 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(watches).allMatch(CompletableFuture::isDone);
    }
}
