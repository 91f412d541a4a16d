package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.keyed.proto.Release;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleaseCostTest {
    private static final List<String> KEYS =
            IntStream.range(0, 100).mapToObj(index -> "key" + index).toList();

    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    void indexValuesStaySmallWhileABurstOfBulkRequestsIsReleased() {
        List<Element> elements = sendBurst(KEYS, 40);
        releaseDirectly(elements, KEYS.subList(1, KEYS.size()));
        assertThat(listIndexValueSizes()).isNotEmpty().allMatch(sizeBytes -> sizeBytes < 4096);
        cluster.assertReadable(elements);

        releaseDirectly(elements, KEYS.subList(0, 1));
        assertThat(elements).allSatisfy(this::assertReclaimed);
    }

    @Test
    void repeatedReleasesWriteNothing() {
        List<Element> elements = sendBurst(KEYS, 4);
        releaseDirectly(elements, KEYS.subList(0, 10));
        double syncCount = cluster.machines.sumMetric("log_syncs");
        releaseDirectly(elements, KEYS.subList(0, 10));
        assertThat(cluster.machines.sumMetric("log_syncs")).isEqualTo(syncCount);
    }

    @Test
    void emptyDisksGetAllReleasesOfAListingThatExceedsItsSizeLimit() {
        List<String> keys =
                KEYS.stream().limit(40).map(key -> key + "x".repeat(480)).toList();
        List<Element> elements = sendBurst(keys, 250);
        releaseDirectly(elements, keys.subList(1, keys.size()));
        for (SimulatedMachine<?> machine : cluster.machines.listMachines()) {
            machine.wipeStorage();
            machine.start();
            cluster.awaitReady();
        }
        cluster.assertReadable(elements);
        releaseDirectly(elements, keys.subList(0, 1));
        assertThat(elements).allSatisfy(this::assertReclaimed);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void partnersOfAStoppedNodeBecomeIdleAndCompleteTheReleasesOnItsReturn(int stoppedNodeId) {
        List<Element> elements = sendToEachNode(20, 20_000);
        cluster.machines.getMachine(stoppedNodeId).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.releaseElements("a", elements);
        cluster.simulation.advanceTime(Duration.ofSeconds(90));
        double syncCount = countSyncs();
        cluster.simulation.advanceTime(Duration.ofSeconds(60));
        assertThat(countSyncs()).isEqualTo(syncCount);
        assertThat(countOutboxEntries(elements)).isPositive();

        cluster.machines.getMachine(stoppedNodeId).start();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(countOutboxEntries(elements)).isZero();
        assertThat(elements).allSatisfy(this::assertReclaimed);
    }

    /** With {@code losesDisk}, the only node that has the releases of some chunks loses them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningNodesEraseChunkedBodiesWhileANodeIsDown(boolean losesDisk) {
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(Duration.ofMinutes(1)));
        List<Element> elements = sendToEachNode(4, Body.CHUNK_SIZE_BYTES + 100_000);
        cluster.machines.getMachine(2).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.releaseElements("a", elements);
        cluster.simulation.advanceTime(Duration.ofMinutes(1));
        assertThat(cluster.getLogSizeBytes(0) + cluster.getLogSizeBytes(1)).isLessThan(100_000);

        if (losesDisk) {
            cluster.machines.getMachine(1).wipeStorage();
            cluster.machines.getMachine(1).start();
        }
        cluster.machines.getMachine(2).start();
        cluster.awaitReady();
        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < 100_000);
    }

    /** Finds the entries by their value, which has the encoded key "a" and a body reference. */
    private int countOutboxEntries(List<Element> elements) {
        List<ByteString> values = new ArrayList<>();
        cluster.machines
                .getMachine(0)
                .getProcess()
                .getKeyValueStore()
                .scan(
                        new byte[0],
                        new byte[] {RecordLocation.INDEX_PREFIX},
                        (_, value) -> values.add(ByteString.copyFrom(value)));
        return (int) elements.stream()
                .map(element -> Release.newBuilder()
                        .setKey("a")
                        .setBodyReference(
                                ByteString.copyFrom(element.reference().encoded()))
                        .build()
                        .toByteString()
                        .toString(StandardCharsets.ISO_8859_1))
                .filter(release -> values.stream()
                        .anyMatch(value ->
                                value.toString(StandardCharsets.ISO_8859_1).contains(release)))
                .count();
    }

    private double countSyncs() {
        return cluster.machines.sumMetric("log_syncs") + cluster.machines.sumMetric("raft_wal_syncs");
    }

    private List<Element> sendToEachNode(int requestCount, int sizeBytes) {
        IntStream.range(0, 3).forEach(nodeId -> cluster.sendRequests(nodeId, List.of("a"), requestCount, sizeBytes));
        return cluster.awaitElements("a", 3 * requestCount);
    }

    /** Commits the requests of {@code requestCount} sessions in one task. */
    private List<Element> sendBurst(List<String> keys, int requestCount) {
        List<Upload<Integer>> uploads = IntStream.range(0, requestCount)
                .mapToObj(_ -> cluster.uploadBody(
                        0, cluster.machines.getNode(0).getSource().openSession(), 100))
                .toList();
        cluster.runCall(_ -> Futures.awaitAll(IntStream.range(0, requestCount)
                .mapToObj(requestId -> uploads.get(requestId).commit(keys, requestId))
                .toList()));
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        return cluster.awaitElements(keys.getFirst(), requestCount);
    }

    private void releaseDirectly(List<Element> elements, List<String> keys) {
        keys.forEach(key -> cluster.runCall(node -> Futures.awaitAll(elements.stream()
                .map(element -> node.getLog().releaseBody(element.reference(), key))
                .toList())));
    }

    private void assertReclaimed(Element element) {
        assertThat(cluster.findFailure(node -> LogCluster.readBody(node, element)))
                .containsInstanceOf(BodyReclaimedException.class);
    }

    private List<Integer> listIndexValueSizes() {
        List<Integer> sizes = new ArrayList<>();
        cluster.machines
                .listMachines()
                .forEach(machine -> machine.getKeyValueStore()
                        .scan(
                                RecordLocation.createPairKey(0, 0),
                                RecordLocation.createPairKey(Integer.MAX_VALUE, 0),
                                (_, value) -> sizes.add(value.length)));
        return sizes;
    }
}
