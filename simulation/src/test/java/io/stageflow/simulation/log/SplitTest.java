package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The system property {@code seedCount} selects more seeds, and {@code nodeCount} a larger cluster. */
class SplitTest {
    private static final List<String> KEYS =
            IntStream.range(0, 60).mapToObj(index -> "key" + index).toList();

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 3));
    }

    @Test
    void everyJoinedNodeGetsPartitions() {
        int nodeCount = Integer.getInteger("nodeCount", 7);
        LogCluster cluster = new LogCluster(1, 3);
        SourceSession<Integer> session = cluster.machines.getNode(0).getSource().openSession();
        List<Integer> requestIds = new ArrayList<>(cluster.sendRequests(0, session, KEYS, 5, 100));
        for (int nodeId = 3; nodeId < nodeCount; nodeId++) {
            cluster.joinMachine();
        }

        BooleanSupplier hasGrown = () -> getMap(cluster).getPartitionCount() >= 2 * nodeCount
                && IntStream.range(0, nodeCount)
                        .allMatch(nodeId -> getMap(cluster).listCopysets(nodeId).size() >= 2)
                && isSettled(cluster);
        while (!hasGrown.getAsBoolean()) {
            long epoch = getMap(cluster).epoch();
            cluster.waitUntil(() -> {
                requestIds.addAll(cluster.sendRequests(0, session, KEYS, 1, 100));
                cluster.runCall(
                        node -> node.getKeyedClient().runQuery(KEYS.get(requestIds.size() % KEYS.size()), new byte[0]));
                return getMap(cluster).epoch() > epoch || hasGrown.getAsBoolean();
            });
        }

        assertThat(getMap(cluster).getPartitionCount())
                .isEqualTo(3 * getMap(cluster).copysets().size());
        KEYS.forEach(key -> assertThat(cluster.awaitElements(key, requestIds.size()))
                .extracting(Element::requestId)
                .isEqualTo(requestIds));
    }

    @Test
    void listsEachKeyOnceAndCopiesValuesThatExceedAChunk() {
        LogCluster cluster = new LogCluster(1, 3);
        List<Integer> requestIds = cluster.sendRequests(0, KEYS, 50, 10);
        for (var machine : cluster.machines.listMachines()) {
            machine.kill();
            machine.setMemoryBudgetBytes(128 << 10);
            machine.start();
        }
        cluster.awaitReady();
        startSplits(cluster, 9);

        cluster.waitUntil(() -> {
            for (int partitionCount : List.of(12, getMap(cluster).getPartitionCount())) {
                assertThat(listKeys(cluster, partitionCount)).containsExactlyInAnyOrderElementsOf(KEYS);
            }
            return getMap(cluster).getPartitionCount() == 48 && isSettled(cluster);
        });

        KEYS.forEach(key -> assertThat(cluster.queryKey(key).elements())
                .extracting(Element::requestId)
                .isEqualTo(requestIds));
    }

    /** Node 0 misses a random part of the splits, and then the other two members of one of its copysets are lost. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void replayDeliversEveryRequestAfterTwoLossesDuringASplit(long seed) {
        LogCluster cluster = new LogCluster(seed, 6);
        SplittableRandom random = cluster.simulation.getRandom().split();
        List<Integer> lostIds = cluster.initialMap.listCopysets(0).get(random.nextInt(4)).nodeIds().stream()
                .filter(nodeId -> nodeId != 0)
                .toList();
        int writerId = IntStream.range(1, 6)
                .filter(nodeId -> !lostIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
        cluster.clientNodeId = writerId;
        SourceSession<Integer> session =
                cluster.machines.getNode(writerId).getSource().openSession();
        List<Integer> requestIds = new ArrayList<>(cluster.sendRequests(writerId, session, KEYS, 3, 100));
        startSplits(cluster, 5);
        cluster.waitUntil(() -> getMap(cluster).getPartitionCount() == 48);
        for (boolean isIsolated : List.of(false, true)) {
            cluster.machines.getNetwork().setNodeIsolated(0, isIsolated);
            for (int count = random.nextInt(60); count > 0; count--) {
                requestIds.addAll(cluster.sendRequests(writerId, session, KEYS, 1, 100));
                cluster.simulation.advanceTime(Duration.ofMillis(random.nextInt(100)));
            }
        }

        lostIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).cutPower());
        cluster.machines.getNetwork().clearFaults();
        lostIds.forEach(cluster::declareLost);
        cluster.waitUntil(() -> isSettled(cluster) && cluster.machines.sumMetric("source_undelivered_requests") == 0);
        cluster.awaitReady();

        requestIds.removeIf(requestId -> IntStream.range(0, 6)
                .noneMatch(nodeId -> !lostIds.contains(nodeId) && cluster.hasBodyBytes(nodeId, requestId)));
        KEYS.forEach(key -> assertThat(cluster.queryKey(key).elements())
                .extracting(Element::requestId)
                .doesNotHaveDuplicates()
                .containsSubsequence(requestIds));
    }

    private static void startSplits(LogCluster cluster, int minPartitionsPerNode) {
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(minPartitionsPerNode));
    }

    private static ClusterMap getMap(LogCluster cluster) {
        return cluster.machines.getNode(cluster.clientNodeId).getMembership().getMap();
    }

    private static boolean isSettled(LogCluster cluster) {
        return Stream.of("membership_pending_partitions", "keyed_splitting_replicas", "membership_unsettled_copysets")
                .allMatch(name -> cluster.machines.sumMetric(name) == 0);
    }

    private static List<String> listKeys(LogCluster cluster, int partitionCount) {
        return IntStream.range(0, partitionCount)
                .boxed()
                .flatMap(partitionId -> Stream.<List<String>>iterate(
                        cluster.runCall(node -> node.getKeyedClient().listKeys(partitionId, partitionCount, null)),
                        page -> !page.isEmpty(),
                        page -> cluster.runCall(
                                node -> node.getKeyedClient().listKeys(partitionId, partitionCount, page.getLast()))))
                .flatMap(List::stream)
                .toList();
    }
}
