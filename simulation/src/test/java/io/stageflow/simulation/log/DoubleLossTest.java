package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.keyed.proto.LostItem;
import io.stageflow.cluster.keyed.proto.LostItemsResponse;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.partition.LostItemFinder;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.simulation.SimulatedBlobStore;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Loses two members of a copyset under load. The system property {@code seedCount} selects more seeds. */
class DoubleLossTest {
    private record Request(int requestId, SourceSession<Integer> session, List<String> keys, MessageId messageId) {}

    private final List<Request> acknowledgedRequests = new ArrayList<>();
    private final Map<ClusterNode<Integer>, SourceSession<Integer>> sessions = new HashMap<>();

    private final Set<MessageId> evictedIds = new HashSet<>();

    static LongStream listArchiveSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 2));
    }

    static LongStream listSeeds() {
        // In these seeds a record has a copy on another pair, has only a discarded copy, or is referenced at one.
        return LongStream.concat(LongStream.of(4, 13, 36, 196, 975), LongStream.range(0, Long.getLong("seedCount", 2)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deliversOrReportsEveryAcknowledgedRequest(long seed) {
        loseTwoMembers(new LogCluster(seed, 5 + (int) (seed % 4)), () -> {}, () -> {});
    }

    /** The survivor may lack rows of the catalog too. */
    @ParameterizedTest
    @MethodSource("listArchiveSeeds")
    void deliversEveryEvictedRequest(long seed) {
        LogCluster cluster = new LogCluster(seed, 5 + (int) (seed % 4));
        SimulatedBlobStore store = new SimulatedBlobStore(cluster.simulation, seed);
        cluster.archiveSettings =
                Optional.of(new ArchiveSettings(store, Duration.ofSeconds(1), /* evictsRecords= */ true));
        for (SimulatedMachine<?> machine : cluster.machines.listMachines()) {
            machine.kill();
            machine.setErasurePeriod(Duration.ofSeconds(30));
        }
        cluster.machines.startNodes();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        store.setFaultProbability(0.02);

        loseTwoMembers(
                cluster,
                () -> {
                    cluster.simulation.advanceTime(Duration.ofSeconds(12));
                    acknowledgedRequests.stream()
                            .map(Request::messageId)
                            .filter(messageId -> cluster.machines.listRunningNodes().stream()
                                    .anyMatch(node -> node.getLog().isEvicted(messageId)))
                            .forEach(evictedIds::add);
                },
                () -> {
                    cluster.waitUntil(() -> cluster.findFailure(
                                    node -> node.findArchive().orElseThrow().takeOverStore(false))
                            .isEmpty());
                    cluster.simulation.advanceTime(Duration.ofSeconds(10));
                    store.setFaultProbability(0);
                    cluster.simulation.advanceTime(Duration.ofSeconds(10));
                });

        assertThat(store.decryptRecords().keySet()).containsAll(evictedIds);
        assertThat(cluster.machines.sumMetric("log_evicted_records")).isPositive();
    }

    private void loseTwoMembers(LogCluster cluster, Runnable beforeLoss, Runnable beforeCheck) {
        ClusterMap map = cluster.initialMap;
        SplittableRandom random = cluster.simulation.getRandom().split();
        List<Integer> memberIds =
                map.copysets().get(random.nextInt(map.copysets().size())).nodeIds();
        List<Integer> lostIds = memberIds.subList(1, 3);
        List<SimulatedMachine<ClusterNode<Integer>>> survivors = cluster.machines.listMachines().stream()
                .filter(machine -> !lostIds.contains(machine.getNodeId()))
                .toList();
        cluster.clientNodeId = memberIds.getFirst();
        sendRequests(cluster, random);
        cluster.machines.getNetwork().setNodeIsolated(memberIds.getFirst(), random.nextBoolean());
        survivors.get(random.nextInt(survivors.size())).getDisk().setSlowdown(200);
        sendRequests(cluster, random);
        beforeLoss.run();
        lostIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).cutPower());
        cluster.machines.getNetwork().clearFaults();
        survivors.forEach(machine -> machine.getDisk().setSlowdown(1));
        for (int step = 0; step < 3; step++) {
            for (SimulatedMachine<ClusterNode<Integer>> machine : survivors) {
                if (random.nextInt(6) == 0) {
                    machine.cutPower();
                    machine.start();
                }
            }
            if (step < lostIds.size()) {
                cluster.declareLost(lostIds.get(step));
            }
            sendRequests(cluster, random);
        }
        cluster.waitUntil(() -> survivors.stream()
                .noneMatch(machine -> lostIds.stream()
                        .anyMatch(machine.getNode().getMembership().getMap()::holdsData)));
        cluster.awaitReady();
        cluster.waitUntil(() -> cluster.machines.sumMetric("takeover_unsealed_streams")
                        + cluster.machines.sumMetric("source_undelivered_requests")
                == 0);

        beforeCheck.run();
        List<StreamGaps> streamGaps = cluster.runCall(ClusterNode::listStreamGaps);
        assertThat(acknowledgedRequests).isNotEmpty();
        IntStream.range(0, map.getPartitionCount())
                .forEach(partitionId -> checkPartition(cluster, partitionId, streamGaps));
    }

    private void sendRequests(LogCluster cluster, SplittableRandom random) {
        long intervalMicros = 300L << random.nextInt(7);
        for (int count = random.nextInt(20, 150); count > 0; count--) {
            SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(
                    random.nextInt(cluster.machines.listMachines().size()));
            List<String> keys = random.ints(2, 0, cluster.initialMap.getPartitionCount())
                    .mapToObj(cluster::findKey)
                    .toList();
            if (machine.isRunning()) {
                SourceSession<Integer> session = sessions.computeIfAbsent(
                        machine.getNode(), node -> node.getSource().openSession());
                if (session.admitRequest(0, 1) instanceof Admission.Admitted<Integer>(Upload<Integer> upload)) {
                    int requestId = cluster.writeBody(machine.getNodeId(), upload, 100);
                    var _ = cluster.startCall(machine.getNodeId(), _ -> upload.commit(keys, requestId))
                            .thenAccept(messageId -> acknowledgedRequests.add(
                                    new Request(requestId, session, keys, MessageId.parseText(messageId))));
                }
            }
            cluster.simulation.advanceTime(Duration.ofNanos(1000 * intervalMicros));
        }
    }

    private void checkPartition(LogCluster cluster, int partitionId, List<StreamGaps> streamGaps) {
        String key = cluster.findKey(partitionId);
        List<Element> elements = cluster.queryKey(key).elements();
        List<Integer> deliveredIds = elements.stream().map(Element::requestId).toList();

        LostItemsResponse report = cluster.runCall(node -> node.listLostItems(partitionId, 1));
        List<String> listedIds =
                report.getItemsList().stream().map(LostItem::getMessageId).toList();
        List<StreamGaps> gaps = Stream.concat(streamGaps.stream(), LostItemFinder.decodeGaps(report).stream())
                .toList();
        assertThat(deliveredIds).doesNotHaveDuplicates();
        cluster.assertReadable(elements.stream()
                .filter(element -> !listedIds.contains(
                        MessageId.fromReference(element.reference()).toString()))
                .toList());
        Map<SourceSession<Integer>, List<Integer>> indexesBySession = new HashMap<>();
        for (Request request : acknowledgedRequests.stream()
                .filter(request -> request.keys.contains(key))
                .toList()) {
            boolean isListed = listedIds.contains(request.messageId.toString());
            boolean isInGap = gaps.stream()
                    .anyMatch(stream -> stream.streamId().equals(request.messageId.streamId())
                            && stream.sequences().contains(request.messageId.sequence()));
            if (deliveredIds.contains(request.requestId) && !isListed) {
                assertThat(isInGap).as("the readable %s is in a gap", request).isFalse();
                indexesBySession
                        .computeIfAbsent(request.session, _ -> new ArrayList<>())
                        .add(deliveredIds.indexOf(request.requestId));
                continue;
            }
            assertThat(evictedIds).doesNotContain(request.messageId);
            assertThat(isListed || isInGap)
                    .as("%s is reported for partitionId=%d", request, partitionId)
                    .isTrue();
            assertThat(cluster.machines.listMachines())
                    .as("machines with the bytes of the lost %s, isListed=%s", request, isListed)
                    .noneMatch(machine ->
                            machine.isRunning() && cluster.hasBodyBytes(machine.getNodeId(), request.requestId));
            for (ClusterNode<Integer> node : cluster.machines.listRunningNodes()) {
                assertThat(cluster.simulation.awaitResult(node.getLog().findLocalCopies(request.messageId)))
                        .as("copies of the lost %s, isListed=%s", request, isListed)
                        .noneMatch(copy -> cluster.findFailure(
                                        reader -> reader.getLog().readContent(copy, Priority.CATCH_UP))
                                .isEmpty());
            }
        }
        indexesBySession.values().forEach(indexes -> assertThat(indexes).isSorted());
    }
}
