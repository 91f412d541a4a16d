package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.StreamRecovery.OpenStream;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a writer loses its stream, and what its clients get then. */
class StreamChangeTest {
    @Test
    void partnerWithStaleEpochFencesNoStream() {
        StageCluster cluster = new StageCluster(5);
        int partnerId = cluster.map.listPartners(0).getFirst();
        cluster.machines.getNetwork().setLinkBlocked(0, partnerId, true);
        cluster.machines.getNetwork().setLinkBlocked(partnerId, 0, true);
        SimulatedMachine<?> writer = cluster.machines.getMachine(0);
        writer.kill();
        writer.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        StreamId streamId = getStream(cluster, 0);

        for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
            writer.pause();
            cluster.simulation.advanceTime(Duration.ofMillis(2600));
            writer.resume();
            cluster.simulation.advanceTime(Duration.ofSeconds(10));
        }

        assertThat(getStream(cluster, 0)).isEqualTo(streamId);
    }

    @Test
    void failedRegistrationCreatesNoFurtherStream() {
        StageCluster cluster = new StageCluster(3);
        cluster.machines.getMachine(2).getDisk().setCapacityBytes(0);
        cluster.machines.getMachine(0).kill();
        cluster.machines.getMachine(0).start();
        Set<StreamId> streamIds = new HashSet<>();
        for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
            cluster.simulation.advanceTime(Duration.ofMillis(100));
            cluster.machines.getNode(1).getLog().getRecovery().listOpenStreams().stream()
                    .map(OpenStream::streamId)
                    .filter(streamId -> streamId.nodeId() == 0)
                    .forEach(streamIds::add);
        }
        assertThat(streamIds).hasSizeLessThanOrEqualTo(2);

        cluster.machines.getMachine(2).getDisk().setCapacityBytes(1L << 40);
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        cluster.sendRequest(cluster.openSession(0), 1);
        cluster.awaitItemCount(1);
    }

    @Test
    void requestThatWaitsTooLongForItsPredecessorIsRefused() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        holdRequests(cluster);
        cluster.sendRequest(session, 1);
        Upload<Integer> upload = cluster.startUpload(session);
        fenceStream(cluster, 0);

        assertThat(awaitFailure(cluster, upload.commit(List.of("key"), 2)))
                .containsInstanceOf(RequestNotStoredException.class);

        cluster.work = (_, _) -> {};
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(cluster.appliedItems).containsExactly(1);
    }

    @Test
    void requestThatMayBeOnOneDiskIsNotRefused() {
        StageCluster cluster = new StageCluster(3);
        List.of(1, 2).forEach(nodeId -> cluster.machines.getMachine(nodeId).pause());
        CompletableFuture<String> commit =
                cluster.startUpload(cluster.openSession(0)).commit(List.of("key"), 1);
        cluster.simulation.advanceTime(Duration.ofMillis(200));
        StreamId streamId = getStream(cluster, 0);
        cluster.startCall(0, node -> node.getLog().getRecovery().fenceAndScanStream(streamId));

        assertThat(awaitFailure(cluster, commit)).get().isExactlyInstanceOf(UnavailableException.class);
    }

    @Test
    void requestThatSealingDeliversIsAcknowledged() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        List.of(1, 2).forEach(nodeId -> cluster.machines.getMachine(nodeId).setDiskStalled(true));
        List<Integer> acknowledgedIds = new ArrayList<>();
        for (int requestId : List.of(1, 2)) {
            var _ = cluster.startUpload(session)
                    .commit(List.of("key"), requestId)
                    .thenRun(() -> acknowledgedIds.add(requestId));
        }
        cluster.simulation.advanceTime(Duration.ofMillis(10));
        StreamId streamId = getStream(cluster, 0);
        cluster.startCall(0, node -> node.getLog().getRecovery().fenceAndScanStream(streamId));
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        List.of(1, 2).forEach(nodeId -> cluster.machines.getMachine(nodeId).setDiskStalled(false));

        cluster.simulation.advanceTime(Duration.ofSeconds(6));
        assertThat(acknowledgedIds).containsExactly(1, 2);
        cluster.sendRequest(session, 3);
        cluster.awaitItemCount(3);
        assertThat(cluster.appliedItems).containsExactly(1, 2, 3);
    }

    @Test
    @ExpectedFailure(issue = "KB9", message = "outcome of a request whose stream was closed without it")
    void requestThatSealingMissesIsAnswered() {
        StageCluster cluster = new StageCluster(3);
        Upload<Integer> upload = cluster.startUpload(cluster.openSession(0));
        StreamId streamId = getStream(cluster, 0);
        cluster.machines.getNetwork().setNodeIsolated(0, true);
        CompletableFuture<String> commit = upload.commit(List.of("key"), 1);
        cluster.startCall(1, node -> node.getLog().getRecovery().fenceAndScanStream(streamId));
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.machines.getNetwork().clearFaults();

        assertThat(awaitFailure(cluster, commit).filter(failure -> !(failure instanceof RequestNotStoredException)))
                .as("outcome of a request whose stream was closed without it")
                .isEmpty();
    }

    @Test
    void requestThatWasSentToNoPairIsRefused() {
        StageCluster cluster = new StageCluster(3);
        Upload<Integer> upload = cluster.startUpload(cluster.openSession(0));
        cluster.machines.getNetwork().setNodeIsolated(0, true);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        CompletableFuture<String> commit = upload.commit(List.of("key"), 1);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        StreamId streamId = getStream(cluster, 0);
        cluster.startCall(0, node -> node.getLog().getRecovery().fenceAndScanStream(streamId));

        assertThat(awaitFailure(cluster, commit)).containsInstanceOf(RequestNotStoredException.class);

        cluster.machines.getNetwork().clearFaults();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(cluster.appliedItems).isEmpty();
    }

    @Test
    void sessionContinuesAfterPredecessorThatTakeoverFinished() {
        StageCluster cluster = new StageCluster(12);
        List<Integer> stoppedIds = cluster.map
                .getGroupCopyset(cluster.map.findPartitionId("key"))
                .nodeIds()
                .subList(0, 2);
        int writerId = IntStream.range(0, 12)
                .filter(nodeId -> !stoppedIds.contains(nodeId)
                        && cluster.map.listPartners(nodeId).stream()
                                        .filter(stoppedIds::contains)
                                        .count()
                                < 2)
                .findFirst()
                .orElseThrow();
        SourceSession<Integer> session = cluster.openSession(writerId);
        holdRequests(cluster);
        cluster.sendRequest(session, 1);
        Upload<Integer> upload = cluster.startUpload(session);
        StreamId streamId = getStream(cluster, writerId);
        cluster.machines.getMachine(writerId).pause();
        cluster.simulation.advanceTime(Duration.ofMillis(200));
        cluster.work = (_, _) -> {};
        cluster.awaitItemCount(1);
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        cluster.simulation.awaitResult(cluster.startCall(
                cluster.map.listPartners(writerId).getFirst(),
                node -> node.getLog().getRecovery().fenceAndScanStream(streamId)));
        stoppedIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        cluster.machines.getMachine(writerId).resume();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(awaitFailure(cluster, upload.commit(List.of("key"), 2))).isEmpty();

        cluster.machines.startNodes();
        cluster.awaitItemCount(2);
        assertThat(cluster.appliedItems).containsExactly(1, 2);
    }

    @Test
    void recordWithTwoDamagedCopiesBlocksNoSuccessor() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        holdRequests(cluster);
        byte[] body = new byte[1000];
        cluster.simulation.getRandom().nextBytes(body);
        Upload<Integer> upload = cluster.startUpload(session);
        upload.writeBody(ByteBuffer.wrap(body));
        cluster.simulation.awaitResult(upload.commit(List.of("key"), 1));
        cluster.sendRequest(session, 2);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        // A start takes a damaged entry that its index lacks for an incomplete write.
        cluster.machines
                .listMachines()
                .forEach(machine -> machine.getProcess().getKeyValueStore().flush());
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        assertThat(cluster.machines.listMachines().stream()
                        .filter(machine -> damageBody(machine, body))
                        .count())
                .isEqualTo(2);
        cluster.work = (_, _) -> {};
        cluster.machines.startNodes();

        cluster.simulation.advanceTime(Duration.ofMinutes(3));

        assertThat(cluster.appliedItems).containsExactly(2);
        assertThat(cluster.machines.sumMetric("takeover_unsealed_streams")).isZero();
    }

    /** Returns whether the machine has a copy. Random bytes are stored uncompressed. */
    static boolean damageBody(SimulatedMachine<?> machine, byte[] body) {
        String marker = new String(body, 500, 100, StandardCharsets.ISO_8859_1);
        for (String name : machine.getDisk().listFiles("log")) {
            ByteBuffer content = ByteBuffer.allocate((int) machine.getDisk().getFileSizeBytes("log/" + name));
            try (var file = machine.getDisk().openFile("log/" + name)) {
                file.read(0, content);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
            int offset = new String(content.array(), StandardCharsets.ISO_8859_1).indexOf(marker);
            if (offset >= 0) {
                machine.getDisk().flipBit("log/" + name, offset);
                return true;
            }
        }
        return false;
    }

    static void holdRequests(StageCluster cluster) {
        cluster.work = (_, _) -> {
            throw new UnavailableException("the service does not answer");
        };
    }

    private static StreamId getStream(StageCluster cluster, int nodeId) {
        return Objects.requireNonNull(cluster.machines.getNode(nodeId).getLog().getCurrentStream());
    }

    private static void fenceStream(StageCluster cluster, int writerId) {
        StreamId streamId = getStream(cluster, writerId);
        cluster.simulation.awaitResult(
                cluster.startCall(writerId, node -> node.getLog().getRecovery().fenceAndScanStream(streamId)));
    }

    private static Optional<Throwable> awaitFailure(StageCluster cluster, CompletableFuture<String> commit) {
        return cluster.simulation.awaitResult(
                commit.handle((_, failure) -> Optional.ofNullable(failure).map(Futures::unwrapFailure)));
    }
}
