package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedPredecessorTest {
    /** Of a segment and of each of its entries. */
    private static final int PREFIX_SIZE_BYTES = 12;

    /** Unlike in {@link StreamChangeTest}, the nodes stop before their indexes hold the record durably. */
    @Test
    void recentRecordWithTwoDamagedCopiesLosesNoSuccessor() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        StreamChangeTest.holdRequests(cluster);
        byte[] body = new byte[1000];
        cluster.simulation.getRandom().nextBytes(body);
        Upload<Integer> upload = cluster.startUpload(session);
        upload.writeBody(ByteBuffer.wrap(body));
        cluster.simulation.awaitResult(upload.commit(List.of("key"), 1));
        cluster.sendRequest(session, 2);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        assertThat(cluster.machines.listMachines().stream()
                        .filter(machine -> StreamChangeTest.damageBody(machine, body))
                        .count())
                .isEqualTo(2);
        cluster.work = (_, _) -> {};
        cluster.machines.startNodes();

        cluster.simulation.advanceTime(Duration.ofMinutes(3));

        assertThat(cluster.appliedItems)
                .as("delivered successors of the damaged record")
                .containsExactly(2);
    }

    @Test
    void damagedEntryHeadersLoseNoSuccessor() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        StreamChangeTest.holdRequests(cluster);
        cluster.simulation.awaitResult(commitRequest(cluster, session, 1));
        cluster.simulation.awaitResult(commitRequest(cluster, session, 2));
        cluster.simulation.awaitResult(commitRequest(cluster, session, 3));

        restartWithDamage(cluster, machine -> damageEntryHeader(machine.getDisk(), createBody(2)));

        assertThat(cluster.appliedItems).containsExactly(1, 3);
        List<StreamGaps> lostRanges = cluster.simulation.awaitResult(
                cluster.startCall(0, node -> node.getLog().getInventory().listGaps()));
        assertThat(lostRanges)
                .singleElement()
                .matches(gaps ->
                        gaps.sequences().contains(2) && !gaps.sequences().contains(3));
    }

    @Test
    void damagedEntryHeadersLoseNoPipelinedSuccessor() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        StreamChangeTest.holdRequests(cluster);
        commitRequest(cluster, session, 1);
        cluster.startCall(0, node -> {
            node.getLog().endLinger();
            return CompletableFuture.completedFuture(true);
        });
        cluster.simulation.advanceTime(Duration.ofNanos(200_000));
        cluster.simulation.awaitResult(commitRequest(cluster, session, 2));
        cluster.simulation.advanceTime(Duration.ofSeconds(3));

        restartWithDamage(cluster, machine -> damageEntryHeader(machine.getDisk(), createBody(1)));

        assertThat(cluster.appliedItems).containsExactly(2);
    }

    @Test
    void damagedRecordLosesNoOtherRecordOfItsBatch() {
        StageCluster cluster = new StageCluster(3);
        StreamChangeTest.holdRequests(cluster);
        cluster.sendRequest(cluster.openSession(0), 1);
        commitRequest(cluster, cluster.openSession(0), 2);
        cluster.simulation.awaitResult(commitRequest(cluster, cluster.openSession(0), 3));
        cluster.simulation.advanceTime(Duration.ofSeconds(3));

        restartWithDamage(cluster, machine -> StreamChangeTest.damageBody(machine, createBody(2)));

        assertThat(cluster.appliedItems).containsExactlyInAnyOrder(1, 3);
    }

    /** A takeover waits a minute before it gives up such a record. */
    @Test
    void recordWithTwoDamagedCopiesIsListedBeforeItIsGivenUp() {
        StageCluster cluster = storeUndeliveredRequest();

        restartWithDamage(cluster, machine -> StreamChangeTest.damageBody(machine, createBody(1)));

        assertThat(listLostRanges(cluster))
                .singleElement()
                .matches(gaps -> gaps.sequences().contains(1));
        cluster.simulation.advanceTime(Duration.ofMinutes(2));
        assertThat(listLostRanges(cluster))
                .singleElement()
                .matches(gaps -> gaps.sequences().contains(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lastRecordWithOneDamagedAndOneWipedCopyIsListed(int wipedIndex) {
        StageCluster cluster = storeUndeliveredRequest();
        AtomicInteger holderCount = new AtomicInteger();

        restartWithDamage(cluster, machine -> {
            boolean hasCopy = StreamChangeTest.damageBody(machine, createBody(1));
            if (hasCopy && holderCount.getAndIncrement() == wipedIndex) {
                machine.wipeStorage();
            }
            return hasCopy;
        });
        cluster.simulation.advanceTime(Duration.ofMinutes(2));

        assertThat(listLostRanges(cluster))
                .as("lost ranges after damage and a wipe")
                .anyMatch(gaps -> gaps.sequences().contains(1));
    }

    @Test
    void damageInTheLastCommitLosesNoOtherRecordOfItsBatch() {
        StageCluster cluster = storeBatchInLastCommit();

        restartWithDamage(cluster, machine -> StreamChangeTest.damageBody(machine, createBody(2)));

        assertThat(cluster.appliedItems).containsExactlyInAnyOrder(1, 3);
    }

    @Test
    void damageToDifferentRecordsOfTheLastCommitLosesNothing() {
        StageCluster cluster = storeBatchInLastCommit();
        AtomicInteger requestId = new AtomicInteger(2);

        restartWithDamage(cluster, machine -> {
            boolean hasCopy = StreamChangeTest.damageBody(machine, createBody(requestId.get()));
            requestId.addAndGet(hasCopy ? 1 : 0);
            return hasCopy;
        });

        assertThat(cluster.appliedItems).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    @ExpectedFailure(issue = "DR1", message = "lost ranges after damage to the last commit")
    void recordWithTwoDamagedCopiesInTheLastCommitIsListed() {
        StageCluster cluster = storeBatchInLastCommit();

        restartWithDamage(cluster, machine -> StreamChangeTest.damageBody(machine, createBody(3)));

        List<StreamGaps> lostRanges = cluster.simulation.awaitResult(
                cluster.startCall(0, node -> node.getLog().getInventory().listGaps()));
        assertThat(lostRanges)
                .as("lost ranges after damage to the last commit")
                .anyMatch(gaps -> gaps.sequences().contains(3));
    }

    /** Returns after the checkpoint that follows request 1, which is therefore not in the last commit. */
    private static StageCluster storeUndeliveredRequest() {
        StageCluster cluster = new StageCluster(3);
        StreamChangeTest.holdRequests(cluster);
        cluster.simulation.awaitResult(commitRequest(cluster, cluster.openSession(0), 1));
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        return cluster;
    }

    private static List<StreamGaps> listLostRanges(StageCluster cluster) {
        return cluster.simulation.awaitResult(cluster.startCall(0, ClusterNode::listStreamGaps));
    }

    /** Returns when requests 2 and 3, which share a batch, have just been acknowledged. */
    private static StageCluster storeBatchInLastCommit() {
        StageCluster cluster = new StageCluster(3);
        StreamChangeTest.holdRequests(cluster);
        cluster.sendRequest(cluster.openSession(0), 1);
        commitRequest(cluster, cluster.openSession(0), 2);
        cluster.simulation.awaitResult(commitRequest(cluster, cluster.openSession(0), 3));
        return cluster;
    }

    private static byte[] createBody(int requestId) {
        byte[] body = new byte[1000];
        new SplittableRandom(requestId).nextBytes(body);
        return body;
    }

    private static CompletableFuture<String> commitRequest(
            StageCluster cluster, SourceSession<Integer> session, int requestId) {
        Upload<Integer> upload = cluster.startUpload(session);
        upload.writeBody(ByteBuffer.wrap(createBody(requestId)));
        return upload.commit(List.of("key"), requestId);
    }

    private static void restartWithDamage(StageCluster cluster, Predicate<SimulatedMachine<?>> damage) {
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        assertThat(cluster.machines.listMachines().stream().filter(damage).count())
                .isEqualTo(2);
        cluster.work = (_, _) -> {};
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
    }

    /** Damages the checksum of the entry whose only record has {@code body}. Returns whether the disk has one. */
    private static boolean damageEntryHeader(SimulatedDisk disk, byte[] body) {
        assertThat(disk.listFiles("log")).hasSize(1);
        ByteBuffer content = ByteBuffer.wrap(disk.readFiles("log"));
        int bodyOffset = new String(content.array(), StandardCharsets.ISO_8859_1)
                .indexOf(new String(body, 500, 100, StandardCharsets.ISO_8859_1));
        for (int offset = PREFIX_SIZE_BYTES; offset < bodyOffset; ) {
            int endOffset = offset + PREFIX_SIZE_BYTES + content.getInt(offset) + content.getInt(offset + 4);
            if (endOffset > bodyOffset) {
                disk.flipBit("log/" + disk.listFiles("log").getFirst(), offset + 8);
                return true;
            }
            offset = endOffset;
        }
        return false;
    }
}
