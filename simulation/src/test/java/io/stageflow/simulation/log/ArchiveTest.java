package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.archive.Archive;
import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.io.Compression;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.keyed.proto.CatalogRow;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.AppendRequest;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.simulation.SimulatedBlobStore;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive while the nodes keep their copies. */
class ArchiveTest extends ArchiveFixture {
    ArchiveTest() {
        super(/* evictsRecords= */ false);
    }

    @Test
    void archivesTheRecordsOfAQuietNodeOnlyOnceTheyAreOldEnough() {
        List<Element> elements = sendRequests("a", 3, 1000);

        cluster.simulation.advanceTime(MIN_AGE.minusSeconds(1));
        assertThat(store.decryptRecords()).isEmpty();

        awaitArchived(elements);
        assertThat(verifyArchive(false)).containsExactly(new Archive.Verification(countPacks(), 3, 0, 0, List.of()));
        cluster.assertTwoCopies(elements);
    }

    @Test
    void readsARecordThatNoNodeHasWithOneRequestOnceItsIndexIsCached() {
        sendRequests("a", 2, 1000);
        List<Element> elements = sendRequests("a", 1, LARGE_BODY_SIZE_BYTES);
        awaitArchived(elements);
        destroyNodeCopies();

        cluster.assertReadable(elements);
        AtomicInteger requestCount = countBlockRequests();
        cluster.assertReadable(elements.subList(0, 1));

        assertThat(requestCount).hasValue(1);
        assertThat(cluster.<Boolean>runCall(
                        node -> node.getLog().isBodyLost(elements.getLast().reference())))
                .isFalse();
        assertThat(verifyArchive(false).getFirst().archiveOnlyCount()).isEqualTo(5);
    }

    @Test
    void aStoreThatIsDownFailsOnlyTheReadsThatNeedItAndRaisesTheAlert() {
        List<Element> old = sendRequests("a", 1, 1000);
        awaitArchived(old);
        destroyNodeCopies();
        store.setUnavailableNames(_ -> true);

        List<Element> recent = sendRequests("b", 2, 1000);
        cluster.assertReadable(recent);
        assertThat(findReadFailure(old.getFirst())).isExactlyInstanceOf(UnavailableException.class);
        cluster.waitUntil(() -> cluster.machines.sumMetric("archive_failing") == 3);
        assertThat(cluster.machines.listRunningNodes())
                .allMatch(node -> node.listProblems().isEmpty());

        store.setUnavailableNames(_ -> false);
        cluster.assertReadable(old);
        awaitArchived(recent);
        cluster.waitUntil(() -> cluster.machines.sumMetric("archive_failing") == 0);
    }

    @Test
    void erasesARecordOnlyAfterItsLastKeyWithoutRewritingItsPack() {
        cluster.sendRequests(0, List.of("a", "b"), 4, 1000);
        List<Element> elements = cluster.awaitElements("a", 4);
        awaitArchived(elements);
        List<String> packNames = listObjects(".pack");

        cluster.releaseElements("a", elements);
        cluster.releaseElements("b", cluster.awaitElements("b", 4).subList(0, 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).containsOnlyKeys(listMessageIds(elements.subList(1, 4)));
        assertThat(listObjects(".pack")).isEqualTo(packNames);
        assertThat(listObjects(".index")).hasSize(1);
    }

    @Test
    void erasesAndCompactsRecordsAndChunksThatNoNodeHas() {
        sendRequests("a", 1, LARGE_BODY_SIZE_BYTES);
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitArchived(elements);
        destroyNodeCopies();
        cluster.assertReadable(elements);

        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).containsOnlyKeys(listMessageIds(elements.subList(1, 2)));
        assertThat(store.getContents().values()).allMatch(object -> object.length < 2000);
        cluster.assertReadable(elements.subList(1, 2));
    }

    @Test
    void erasesTheChunksOfAnUploadThatACrashInterrupted() {
        cluster.uploadBody(0, cluster.machines.getNode(0).getSource().openSession(), LARGE_BODY_SIZE_BYTES);
        cluster.waitUntil(() -> store.decryptRecords().size() == 2);

        restartMachine(cluster.machines.getMachine(0));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).isEmpty();
    }

    @Test
    void anotherNodeArchivesAndErasesForANodeThatIsDown() {
        List<Element> elements = sendRequests("a", 2, 1000);
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        cluster.machines.getMachine(0).cutPower();
        cluster.clientNodeId = 1;
        awaitArchived(elements.subList(1, 2));

        cluster.releaseElements("a", elements.subList(1, 2));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).isEmpty();
    }

    @Test
    void anotherNodeErasesForANodeWithoutAnArchive() {
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitArchived(elements);
        cluster.archiveSettings = Optional.empty();
        restartMachine(cluster.machines.getMachine(0));

        cluster.releaseElements("a", elements);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).isEmpty();
    }

    @Test
    void anObjectThatAlwaysFailsStopsNeitherTheArchivingNorTheErasureOfOtherBlocks() {
        awaitArchived(sendRequests("a", 1, 1000));
        restartMachine(cluster.machines.getMachine(0));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        store.setUnavailableNames(listObjects(".index").getFirst()::equals);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        List<Element> elements = sendRequests("b", 1, 1000);
        awaitArchived(elements);
        cluster.releaseElements("b", elements);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords())
                .hasSize(1)
                .doesNotContainKey(listMessageIds(elements).getFirst());
        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(1);
        assertThat(cluster.machines.getMachine(0).getProcess().sumMetric("archive_erasure_age_seconds"))
                .isGreaterThan((double) ERASURE_PERIOD.toSeconds());
    }

    /** Archiving takes 5 requests, so each crash of it is tried at least twice. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void survivesACrashBeforeEachRequest(int requestNumber) {
        List<Element> elements = sendRequests("a", 3, 1000);
        crashBeforeBlockRequest(1 + requestNumber % 5);
        awaitArchived(elements);

        cluster.releaseElements("a", elements.subList(0, 2));
        AtomicBoolean hasCrashed = crashBeforeBlockRequest(requestNumber);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(hasCrashed).isTrue();
        assertThat(store.decryptRecords()).containsOnlyKeys(listMessageIds(elements.subList(2, 3)));
        assertThat(verifyArchive(false)).containsExactly(new Archive.Verification(1, 1, 0, 0, List.of()));
        assertThat(listObjects(".pack")).hasSize(1);
        assertThat(listObjects(".index")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({".pack, true", ".pack, false", ".index, true", ".index, false"})
    void reportsAndRepairsAnObject(String suffix, boolean isMissing) {
        List<Element> elements = sendRequests("a", 3, 1000);
        awaitArchived(elements);
        String name = listObjects(suffix).getFirst();

        damageObject(name, isMissing);

        assertThat(verifyArchive(false).getFirst().problems())
                .containsExactly("object=" + name.substring(17) + (isMissing ? " is missing" : " is damaged"));
        if (isMissing) {
            cluster.waitUntil(() -> cluster.machines.sumMetric("archive_failing") == 1);
        }
        assertThat(verifyArchive(true).getFirst().problems()).isEmpty();
        cluster.waitUntil(() -> cluster.machines.sumMetric("archive_failing") == 0);
        assertThat(store.getContents()).doesNotContainKey(name);
        destroyNodeCopies();
        cluster.assertReadable(elements);
    }

    @ParameterizedTest
    @ValueSource(strings = {".pack", ".index"})
    void keepsADamagedObjectThatHasTheOnlyCopies(String suffix) {
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitArchived(elements);
        destroyNodeCopies();
        String name = listObjects(suffix).getFirst();

        damageObject(name, /* isMissing= */ false);

        assertThat(findReadFailure(elements.getFirst())).isInstanceOf(BodyUnreadableException.class);

        assertThat(verifyArchive(true).getFirst().problems()).isNotEmpty();
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        damageObject(name, /* isMissing= */ false);
        cluster.assertReadable(elements);
    }

    @Test
    void readsWithoutTheCatalogButThenReportsNoRecordAsLost() {
        List<Element> archived = sendRequests("a", 1, 1000);
        awaitArchived(archived);
        Element recent = sendRequests("a", 1, 1000).getLast();
        destroyNodeCopies();
        assertThat(findReadFailure(recent)).isInstanceOf(RecordLostException.class);

        cluster.machines.getMachine(1).kill();
        cluster.machines.getMachine(2).kill();

        cluster.assertReadable(archived);
        assertThat(findReadFailure(recent)).hasMessageContaining("catalog does not answer");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 17, 26, 44})
    void readsAndErasesEveryRecordAfterBothHoldersOfOneAreLost(int startIndex) {
        cluster = new LogCluster(1, 5);
        store = new SimulatedBlobStore(cluster.simulation, 1);
        enableArchive();
        for (int nodeId = 0; nodeId < 5; nodeId++) {
            cluster.sendRequests(nodeId, List.of("a"), 8, 1000);
            cluster.sendRequests(nodeId, List.of("a"), 1, LARGE_BODY_SIZE_BYTES);
        }
        List<Element> elements = cluster.awaitElements("a", 45);
        awaitArchived(elements);

        // A hedged append can leave a copy on a third node, which readers would find.
        List<Integer> holderIds = elements.stream()
                .skip(startIndex)
                .map(this::listHolderIds)
                .filter(nodeIds -> nodeIds.size() == 2)
                .findFirst()
                .orElseThrow();
        cluster.clientNodeId = IntStream.range(0, 5)
                .filter(nodeId -> !holderIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
        holderIds.forEach(nodeId -> cluster.machines.getMachine(nodeId).cutPower());
        holderIds.forEach(cluster::declareLost);
        cluster.awaitReady();
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        // The first read may consume a record that was pushed to the client's node with its delivery.
        cluster.assertReadable(elements);
        cluster.assertReadable(elements);
        assertThat(cluster.machines.sumMetric("archive_reads")).isPositive();
        cluster.releaseElements("a", cluster.awaitElements("a", 45));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        assertThat(store.decryptRecords()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, BlockId.SEQUENCE_COUNT + 5})
    void archivesARecordThatAppearsAfterItsClosedStreamWasArchived(int sequence) {
        StreamId streamId =
                listMessageIds(sendRequests("a", 1, 1000)).getFirst().streamId();
        restartMachine(cluster.machines.getMachine(0));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        RecordLocation location = new RecordLocation(0, 0, /* isCopy= */ true, new MessageId(streamId, sequence));
        byte[] record = RecordCodec.encodeRecord(
                location.messageId(),
                new RecordContent(0, List.of("a"), null, List.of(), new byte[10]),
                Compression.NONE);
        AppendRequest request = AppendRequest.newBuilder()
                .setBatch(BatchHeader.newBuilder()
                        .setFirstLocation(location.toByteString())
                        .addRecordSizes(record.length)
                        .addPredecessorDistances(-1))
                .build();

        for (int nodeId : location.listNodeIds(cluster.initialMap)) {
            cluster.runCall(node -> node.getRpc()
                    .call(nodeId, LogMethods.APPEND, new Packet<>(request, List.of(record)), LogMethods.TIMEOUT));
        }

        cluster.waitUntil(() -> store.decryptRecords().containsKey(location.messageId()));
    }

    @Test
    void refusesAnotherStore() {
        awaitArchived(sendRequests("a", 1, 1000));
        SimulatedBlobStore otherStore = new SimulatedBlobStore(cluster.simulation, 2);
        cluster.archiveSettings = Optional.of(createSettings(otherStore));
        restartMachine(cluster.machines.getMachine(0));

        sendRequests("a", 1, 1000);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(otherStore.getContents()).isEmpty();
        assertThat(cluster.machines
                        .getNode(0)
                        .findArchive()
                        .orElseThrow()
                        .getStatus()
                        .problems())
                .singleElement()
                .asString()
                .contains("not the one that this cluster has archived to");
    }

    @Test
    void refusesTheFormerStoreAfterATakeoverOfAnother() {
        awaitArchived(sendRequests("a", 1, 1000));
        cluster.archiveSettings = Optional.of(createSettings(new SimulatedBlobStore(cluster.simulation, 2)));
        restartMachine(cluster.machines.getMachine(0));
        assertThat(findTakeoverFailure(false)).isEmpty();
        assertThat(verifyArchive(true).getFirst().problems()).isEmpty();
        List<String> objectNames = listObjects("");

        cluster.sendRequests(1, List.of("b"), 1, 1000);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(listObjects("")).isEqualTo(objectNames);
        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(2);
    }

    @Test
    void aCloneChangesNothingInTheStoreOfItsOriginal() {
        List<Element> elements = sendRequests("a", 2, 1000);
        awaitArchived(elements);
        restartAsCopies();
        List<String> objectNames = listObjects("");

        cluster.releaseElements("a", elements);
        sendRequests("b", 1, 1000);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).containsOnlyKeys(listMessageIds(elements));
        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(3);
        assertThat(findVerificationFailure()).get().asString().contains("may belong to another copy");
        assertThat(listObjects("")).isEqualTo(objectNames);
    }

    @Test
    void aRestoredClusterTakesOverTheStoreOnCommand() {
        List<Element> elements = sendRequests("a", 2, 1000);
        awaitArchived(elements);
        restartAsCopies();
        assertThat(listMarkers()).hasSize(1);
        String originalMarker = listMarkers().getFirst();

        assertThat(findVerificationFailure()).get().asString().contains("copies of data directories");

        assertThat(findTakeoverFailure(false)).isEmpty();
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).containsOnlyKeys(listMessageIds(elements.subList(1, 2)));
        assertThat(listMarkers()).doesNotContain(originalMarker);
        // The store has two while one replaces the other.
        cluster.waitUntil(() -> listMarkers().size() == 1);
        assertThat(cluster.machines.sumMetric("archive_failing")).isZero();
    }

    @Test
    void callsNoRecordLostThatOnlyAListingFinds() {
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitArchived(elements);
        destroyNodeCopies();

        rollBackRow(
                BlockId.fromMessageId(listMessageIds(elements).getFirst()).getPath(),
                BlockRow.newBuilder().setGeneration(1).build().toByteString());

        cluster.assertReadable(elements);
    }

    @Test
    void recoversACatalogThatWasRolledBack() {
        List<Element> elements = sendRequests("a", 3, 1000);
        awaitArchived(elements);
        destroyNodeCopies();
        String key = BlockId.fromMessageId(listMessageIds(elements).getFirst()).getPath();
        CatalogRow oldRow = readCatalogRow(key);
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        rollBackRow(key, oldRow.getValue());

        cluster.assertReadable(elements.subList(1, 3));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        assertThat(verifyArchive(false).getFirst().problems()).isEmpty();
        assertThat(store.decryptRecords()).containsOnlyKeys(listMessageIds(elements.subList(1, 3)));
    }

    @Test
    void archivesAClosedStreamOfSeveralBlocksInFewRequests() {
        int requestCount = BlockId.SEQUENCE_COUNT + 100;
        cluster.runCall(node -> Futures.runSequentially(
                cluster.machines.getMachine(0).getProcess(),
                IntStream.range(0, requestCount)
                        .boxed()
                        .gather(Gatherers.windowFixed(256))
                        .toList(),
                batch -> Futures.awaitAll(batch.stream()
                        .map(_ -> node.getLog()
                                .append(new RecordContent(0, List.of("a"), null, List.of(), new byte[10]))
                                .durable())
                        .toList())));
        restartMachine(cluster.machines.getMachine(0));

        cluster.waitUntil(() -> cluster.machines.sumMetric("archive_records") == requestCount);

        assertThat(listObjects(".pack")).hasSizeLessThanOrEqualTo(3);
        assertThat(verifyArchive(false))
                .extracting(Archive.Verification::recordCount)
                .containsExactly(BlockId.SEQUENCE_COUNT - 1, 101);
    }
}
