package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.archive.Archive;
import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.keyed.proto.LostItem;
import io.stageflow.cluster.keyed.proto.LostItemsResponse;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedBlobStore;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive while the nodes delete their copies. */
class EvictionTest extends ArchiveFixture {
    EvictionTest() {
        super(/* evictsRecords= */ true);
    }

    @Test
    void deletesBodiesAndIndexEntriesAndReadsEachWithOneRequest() {
        sendRequests("a", 20, 20_000);
        List<Element> elements = sendRequests("a", 1, LARGE_BODY_SIZE_BYTES);

        awaitEvicted(elements);

        cluster.waitUntil(() -> cluster.getTotalLogSizeBytes() < 10_000);
        cluster.assertReadable(elements);
        AtomicInteger requestCount = countBlockRequests();
        double nodeReadCount = cluster.machines.sumMetric("log_reads");
        cluster.assertReadable(elements.subList(0, 20));
        assertThat(requestCount).hasValue(20);
        assertThat(cluster.machines.sumMetric("log_reads")).isEqualTo(nodeReadCount);
        assertThat(cluster.runCall(node -> node.listLostItems(cluster.initialMap.findPartitionId("a"), 1))
                        .getItemsList())
                .isEmpty();
    }

    @Test
    void anErasurePassReadsNoIndexWithoutReleasesButFindsAMissingPack() {
        awaitEvicted(sendRequests("a", 2, 1000));
        List<String> requestedNames = new ArrayList<>();
        store.setRequestListener(requestedNames::add);

        cluster.simulation.advanceTime(ERASURE_PERIOD.dividedBy(2));

        assertThat(requestedNames).noneMatch(name -> name.endsWith(".index"));
        store.removeBlob(listObjects(".pack").getFirst());
        cluster.waitUntil(() -> cluster.machines.sumMetric("archive_failing") == 1);
    }

    @Test
    void aSampleForLossesTakesABodyOnTheNodesInPlaceOfAnEvictedOne() {
        awaitEvicted(sendRequests("a", 5, 1000));
        int partitionId = cluster.initialMap.findPartitionId("a");
        AtomicInteger requestCount = countBlockRequests();
        assertThat(cluster.<Boolean>runCall(node -> node.getLostItemFinder().isOutputLost(partitionId, 1)))
                .isFalse();
        assertThat(requestCount).hasValue(0);

        sendRequests("a", 1, 1000);
        destroyNodeCopies();

        // The local replica applies the last delivery again after its start.
        cluster.waitUntil(() -> cluster.runCall(node -> node.getLostItemFinder().isOutputLost(partitionId, 1)));
    }

    @Test
    void keepsItsCopiesUntilAListingShowsTheIndex() {
        store.setUnlistedNames(name -> name.endsWith(".index"));
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitArchived(elements);

        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(listHolderIds(elements.getFirst())).hasSizeGreaterThanOrEqualTo(2);
        store.setUnlistedNames(_ -> false);
        awaitEvicted(elements);
    }

    @Test
    void keepsItsCopiesOfAPackThatFailsTheReadBack() {
        store.setRequestListener(name -> {
            if (name.endsWith(".pack")) {
                store.removeBlob(name);
            }
        });
        List<Element> elements = sendRequests("a", 1, 1000);

        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(1);
        cluster.assertTwoCopies(elements);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void evictsAfterACrashBeforeEachRequest(int requestNumber) {
        List<Element> elements = sendRequests("a", 3, 1000);
        AtomicBoolean hasCrashed = crashBeforeBlockRequest(requestNumber);

        cluster.waitUntil(hasCrashed::get);
        cluster.simulation.advanceTime(Duration.ofSeconds(2));
        awaitEvicted(elements);

        cluster.assertReadable(elements);
    }

    @Test
    void erasesEvictedRecordsAndTheirChunksAfterTheLastKey() {
        cluster.sendRequests(0, List.of("a", "b"), 2, LARGE_BODY_SIZE_BYTES);
        List<Element> elements = cluster.awaitElements("a", 2);
        cluster.releaseElements("b", cluster.awaitElements("b", 2).subList(0, 1));
        awaitEvicted(elements);

        cluster.releaseElements("a", elements);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).hasSize(3);
        assertThat(findReadFailure(elements.getFirst())).isInstanceOf(BodyReclaimedException.class);
        cluster.assertReadable(elements.subList(1, 2));
    }

    @Test
    void erasesTheEvictedChunksOfARecordThatWasNeverArchived() {
        Upload<Integer> upload = uploadUntilEvicted();
        cluster.runCall(_ -> upload.commit(List.of("a"), 0));

        cluster.releaseElements("a", cluster.awaitElements("a", 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasesTheEvictedChunksOfAnUploadThatNeverEnds(boolean isCrash) {
        Upload<Integer> upload = uploadUntilEvicted();

        if (isCrash) {
            restartMachine(cluster.machines.getMachine(0));
        } else {
            upload.abort();
        }
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).isEmpty();
    }

    @Test
    void takesNoChunkOfAnEvictedRecordForAnOrphan() {
        Upload<Integer> upload =
                cluster.uploadBody(0, cluster.machines.getNode(0).getSource().openSession(), LARGE_BODY_SIZE_BYTES);
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
        List<SimulatedMachine.StorageImage> images = snapshotMachines();
        cluster.runCall(_ -> upload.commit(List.of("a"), 0));
        List<Element> elements = cluster.awaitElements("a", 1);
        awaitEvicted(elements);

        // That disk has the chunks, but not their record.
        restoreMachine(1, images);
        restartMachine(cluster.machines.getMachine(0));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).hasSize(3);
        cluster.assertReadable(elements);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairCopiesNoEvictedRecord(boolean isWiped) {
        List<Element> elements = sendRequests("a", 20, 10_000);
        List<SimulatedMachine.StorageImage> images = snapshotMachines();
        awaitEvicted(elements);

        if (isWiped) {
            cluster.machines.getMachine(1).cutPower();
            cluster.machines.getMachine(1).wipeStorage();
            cluster.machines.getMachine(1).start();
        } else {
            restoreMachine(1, images);
        }
        restartMachine(cluster.machines.getMachine(2));

        awaitEvicted(elements);
        assertThat(cluster.machines.sumMetric("log_repaired_bytes")).isZero();
        cluster.clientNodeId = 1;
        cluster.assertReadable(elements);
    }

    @ParameterizedTest
    @ValueSource(strings = {"down", "missing", "other"})
    void aNodeWithoutTheStoreGivesATemporaryErrorAndAnAlert(String cause) {
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitEvicted(elements);
        switch (cause) {
            case "down" -> store.setUnavailableNames(_ -> true);
            case "missing" -> cluster.archiveSettings = Optional.empty();
            default ->
                cluster.archiveSettings = Optional.of(createSettings(new SimulatedBlobStore(cluster.simulation, 2)));
        }

        restartMachine(cluster.machines.getMachine(0));

        assertThat(findReadFailure(elements.getFirst())).isExactlyInstanceOf(UnavailableException.class);
        assertThat(cluster.findFailure(
                        node -> node.getLog().isBodyLost(elements.getFirst().reference())))
                .isPresent();
        cluster.assertReadable(sendRequests("b", 1, 1000));
        cluster.waitUntil(() -> cluster.machines.getMachine(0).getProcess().sumMetric("archive_failing") == 1);
    }

    @Test
    void raisesTheAlertWhileOnlyReadsOfPacksFail() {
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitEvicted(elements);
        store.setUnavailableNames(name -> name.endsWith(".pack"));

        assertThat(findReadFailure(elements.getFirst())).isExactlyInstanceOf(UnavailableException.class);

        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(1);
        store.setUnavailableNames(_ -> false);
        cluster.waitUntil(() -> cluster.machines.sumMetric("archive_failing") == 0);
    }

    @Test
    void nodesWithoutTheStoreStillRecordReleases() {
        List<Element> elements = sendRequests("a", 2, 1000);
        awaitEvicted(elements);
        cluster.archiveSettings = Optional.empty();
        cluster.machines.listMachines().forEach(this::restartMachine);

        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        enableArchive();
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).containsOnlyKeys(listMessageIds(elements.subList(1, 2)));
    }

    @Test
    void evictsNothingToAStoreThatOnlyOneNodeReaches() {
        for (int nodeId : List.of(1, 2)) {
            cluster.archiveSettings = Optional.of(createSettings(new SimulatedBlobStore(cluster.simulation, nodeId)));
            restartMachine(cluster.machines.getMachine(nodeId));
        }
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitArchived(elements);

        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(listHolderIds(elements.getFirst())).hasSizeGreaterThanOrEqualTo(2);
    }

    @Test
    void takesOverAnEmptyStoreOnlyIfAllowed() {
        awaitEvicted(sendRequests("a", 1, 1000));
        cluster.archiveSettings = Optional.of(createSettings(new SimulatedBlobStore(cluster.simulation, 2)));
        restartMachine(cluster.machines.getMachine(0));

        assertThat(findTakeoverFailure(false)).get().asString().contains("--allow-empty");
        assertThat(findTakeoverFailure(true)).isEmpty();

        assertThat(verifyArchive(true).getFirst().problems()).anyMatch(problem -> problem.contains("--accept-loss"));
    }

    @ParameterizedTest
    @CsvSource({".pack, true", ".pack, false", ".index, true", ".index, false"})
    void givesUpRecordsOnlyIfTheLossIsAccepted(String suffix, boolean isMissing) {
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitEvicted(elements);
        damageObject(listObjects(suffix).getFirst(), isMissing);
        List<String> packNames = listObjects(".pack");

        assertThat(verifyArchive(true).getFirst().problems()).isNotEmpty();
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        assertThat(listObjects(".pack")).isEqualTo(packNames);
        assertThat(findReadFailure(elements.getFirst())).isInstanceOf(BodyUnreadableException.class);

        assertThat(verifyArchive(Archive.Repair.ACCEPT_LOSS).getFirst().problems())
                .isEmpty();
        assertThat(findReadFailure(elements.getFirst())).isInstanceOf(RecordLostException.class);
        List<Element> later = sendRequests("b", 1, 1000);
        awaitEvicted(later);
        cluster.assertReadable(later);
    }

    @Test
    void keepsTheIntactRecordsOfAPackWhoseLossIsAccepted() {
        List<Element> elements = sendRequests("a", 3, 1000);
        awaitEvicted(elements);
        assertThat(listObjects(".pack")).hasSize(1);
        damageObject(listObjects(".pack").getFirst(), /* isMissing= */ false);

        assertThat(verifyArchive(Archive.Repair.ACCEPT_LOSS))
                .containsExactly(new Archive.Verification(1, 2, 2, 0, List.of()));

        cluster.assertReadable(elements.subList(1, 3));
    }

    @Test
    void keepsTheRecordsOfAnEarlierIndexWhenTheLossOfTheCurrentOneIsAccepted() {
        List<Element> earlier = sendRequests("a", 2, 1000);
        awaitEvicted(earlier);
        String earlierName = listObjects(".index").getFirst();
        byte[] earlierIndex = Objects.requireNonNull(store.getContents().get(earlierName));
        List<Element> later = sendRequests("b", 1, 1000);
        awaitEvicted(later);
        listObjects(".index").forEach(store::removeBlob);
        store.restoreBlob(earlierName, earlierIndex);

        assertThat(verifyArchive(Archive.Repair.ACCEPT_LOSS).getFirst().problems())
                .isEmpty();

        cluster.assertReadable(earlier);
        assertThat(findReadFailure(later.getFirst())).isInstanceOf(RecordLostException.class);
    }

    @Test
    void changesNoBlockWhoseRowIsLostUntilAListingShowsItsIndex() {
        List<Element> evicted = sendRequests("a", 2, 1000);
        awaitEvicted(evicted);
        store.setUnlistedNames(listObjects(".index")::contains);
        rollBackRow(
                BlockId.fromMessageId(listMessageIds(evicted).getFirst()).getPath(),
                BlockRow.newBuilder().setGeneration(1).build().toByteString());
        List<String> packNames = listObjects(".pack");

        List<Element> recent = sendRequests("b", 1, 1000);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(listObjects(".pack")).isEqualTo(packNames);
        assertThat(UnavailableException.isPermanentLoss(findReadFailure(evicted.getFirst())))
                .isFalse();
        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(1);
        store.setUnlistedNames(_ -> false);
        cluster.assertReadable(evicted);
        awaitEvicted(recent);
        assertThat(verifyArchive(false).getFirst().recordCount()).isEqualTo(3);
    }

    @Test
    void snapshotsOfAllVolumesChangeNothingUntilATakeoverAndThenKeepWhatTheyHave() {
        List<Element> evicted = sendRequests("a", 2, 1000);
        awaitEvicted(evicted);
        cluster.sendRequests(0, List.of("b", "c"), 2, 1000);
        List<Element> onNodes = cluster.awaitElements("b", 2);
        List<SimulatedMachine.StorageImage> images = snapshotMachines();
        awaitEvicted(onNodes);
        cluster.releaseElements("b", onNodes);
        cluster.releaseElements("c", cluster.awaitElements("c", 2).subList(0, 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        restoreCluster(images);
        List<String> objectNames = listObjects("");
        cluster.releaseElements("a", evicted.subList(0, 1));
        cluster.releaseElements("c", cluster.awaitElements("c", 2));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(listObjects("")).isEqualTo(objectNames);
        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(3);
        cluster.assertReadable(evicted.subList(1, 2));
        assertThat(findTakeoverFailure(false)).isEmpty();
        awaitEvicted(onNodes);
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        cluster.assertReadable(onNodes);
        assertThat(store.decryptRecords())
                .hasSize(3)
                .doesNotContainKey(listMessageIds(evicted).getFirst());
    }

    @Test
    void aCloneOfAllVolumesChangesNothingWhileItsOriginalIsStopped() {
        List<Element> elements = sendRequests("a", 2, 1000);
        awaitEvicted(elements);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        List<SimulatedMachine.StorageImage> original = snapshotMachines();
        List<String> objectNames = listObjects("");

        cluster.machines.startNodes();
        cluster.awaitReady();
        cluster.assertReadable(elements);
        cluster.releaseElements("a", elements);
        sendRequests("b", 1, 1000);
        cluster.simulation.advanceTime(ERASURE_PERIOD.multipliedBy(2));

        assertThat(listObjects("")).isEqualTo(objectNames);
        assertThat(cluster.machines.sumMetric("archive_failing")).isEqualTo(3);

        restoreCluster(original);
        cluster.assertReadable(elements);
        assertThat(findResumeFailure()).isEmpty();
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.sendRequests(1, List.of("c"), 1, 1000);
        awaitEvicted(cluster.awaitElements("c", 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        assertThat(store.decryptRecords())
                .hasSize(2)
                .containsKey(listMessageIds(elements).getLast());
        assertThat(cluster.machines.sumMetric("archive_failing")).isZero();
    }

    @Test
    void aCloneCannotResumeOnceItsOriginalHasReplacedTheMarker() {
        awaitEvicted(sendRequests("a", 1, 1000));
        List<SimulatedMachine.StorageImage> images = snapshotMachines();
        cluster.simulation.advanceTime(MIN_AGE);

        restoreCluster(images);

        assertThat(findResumeFailure()).get().asString().contains("another copy of this cluster has used it");
    }

    @Test
    void aRollingRestartNeedsNoResumeEvenWhileTheStoreIsDown() {
        store.setUnavailableNames(_ -> true);
        for (int round = 0; round < 3; round++) {
            cluster.machines.listMachines().forEach(this::restartMachine);
        }
        store.setUnavailableNames(_ -> false);

        awaitEvicted(sendRequests("a", 1, 1000));
        cluster.waitUntil(() -> cluster.machines.sumMetric("archive_failing") == 0);
    }

    @Test
    void aRestoreUndoesTheLaterReleasesOfAnEvictedRecordButNotTheEarlierOnes() {
        cluster.sendRequests(0, List.of("a", "b", "c"), 1, LARGE_BODY_SIZE_BYTES);
        List<Element> elements = cluster.awaitElements("b", 1);
        awaitEvicted(elements);
        cluster.releaseElements("a", cluster.awaitElements("a", 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        List<SimulatedMachine.StorageImage> images = snapshotMachines();
        cluster.releaseElements("b", elements);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        restoreCluster(images);
        assertThat(findTakeoverFailure(false)).isEmpty();
        cluster.releaseElements("c", cluster.awaitElements("c", 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        cluster.assertReadable(cluster.awaitElements("b", 1));

        cluster.releaseElements("b", elements);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).isEmpty();
    }

    @Test
    void listsARecordAsReclaimedThatWasErasedAfterTheRestoredCopy() {
        List<Element> elements = sendRequests("a", 2, 1000);
        awaitEvicted(elements);
        List<SimulatedMachine.StorageImage> images = snapshotMachines();
        cluster.releaseElements("a", elements.subList(0, 1));
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        restoreCluster(images);
        assertThat(findTakeoverFailure(false)).isEmpty();
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(cluster.queryKey("a").elements()).hasSize(2);
        assertThat(cluster.runCall(node -> node.listLostItems(cluster.initialMap.findPartitionId("a"), 1))
                        .getReclaimedItemsList())
                .map(LostItem::getMessageId)
                .containsExactly(
                        MessageId.fromReference(elements.getFirst().reference()).toString());
    }

    @Test
    @ExpectedFailure(issue = "AR2", message = "records that no key refers to")
    void erasesARecordWhoseDeliveryARestoreUndid() {
        awaitEvicted(sendRequests("a", 1, 1000));
        List<SimulatedMachine.StorageImage> images = snapshotMachines();
        List<Element> undone = sendRequests("b", 1, 1000);
        awaitEvicted(undone);

        restoreCluster(images);
        assertThat(findTakeoverFailure(false)).isEmpty();
        cluster.simulation.advanceTime(ERASURE_PERIOD.multipliedBy(2));

        assertThat(cluster.queryKey("b").elements()).isEmpty();
        assertThat(store.decryptRecords().keySet())
                .as("records that no key refers to")
                .doesNotContainAnyElementsOf(listMessageIds(undone));
    }

    @Test
    void aClusterThatStartsChangesNothingWhileARunningOriginalCouldReplaceTheMarker() {
        List<Element> elements = sendRequests("a", 1, 1000);
        awaitEvicted(elements);
        cluster.releaseElements("a", elements);
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        cluster.simulation.advanceTime(ERASURE_PERIOD);
        List<String> objectNames = listObjects("");

        cluster.machines.startNodes();
        // An original replaces its marker within two intervals of 2 s.
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(listObjects("")).isEqualTo(objectNames);
        listMarkers().forEach(store::removeBlob);
        cluster.simulation.advanceTime(ERASURE_PERIOD);

        assertThat(store.decryptRecords()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 9, 12, 15})
    void replaysEvictedRecordsAfterTwoMembersAreLost(int partitionId) {
        cluster = new LogCluster(1, 7);
        store = new SimulatedBlobStore(cluster.simulation, 1);
        enableArchive();
        String key = cluster.findKey(partitionId);
        List<Integer> memberIds = cluster.listMemberIds(key);
        int writerId = IntStream.range(0, 7)
                .filter(nodeId -> !memberIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
        cluster.clientNodeId = writerId;
        SimulatedMachine<?> survivor = cluster.machines.getMachine(memberIds.getFirst());
        survivor.kill();
        List<Integer> expectedIds = cluster.sendRequests(writerId, List.of(key), 10, 1000);
        expectedIds.addAll(cluster.sendRequests(writerId, List.of(key), 1, LARGE_BODY_SIZE_BYTES));
        List<Element> elements = cluster.awaitElements(key, 11);
        cluster.releaseElements(key, elements.subList(0, 1));
        awaitEvicted(elements);

        memberIds
                .subList(1, 3)
                .forEach(nodeId -> cluster.machines.getMachine(nodeId).kill());
        survivor.start();
        store.setUnavailableNames(_ -> true);
        memberIds.subList(1, 3).forEach(cluster::declareLost);
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        assertThat(cluster.findFailure(node -> node.getKeyedClient().runQuery(key, new byte[0])))
                .isPresent();
        store.setUnavailableNames(_ -> false);

        List<Element> replayed = cluster.queryKey(key).elements();
        assertThat(replayed).map(Element::requestId).isEqualTo(expectedIds.subList(1, 11));
        cluster.assertReadable(replayed);
        cluster.awaitReady();
        LostItemsResponse lost = cluster.runCall(node -> node.listLostItems(partitionId, 1));
        assertThat(lost.getItemsList()).isEmpty();
        assertThat(lost.getGapsList()).isEmpty();
    }

    private Upload<Integer> uploadUntilEvicted() {
        Upload<Integer> upload =
                cluster.uploadBody(0, cluster.machines.getNode(0).getSource().openSession(), LARGE_BODY_SIZE_BYTES);
        cluster.waitUntil(() -> cluster.machines.sumMetric("log_evicted_records") >= 4);
        return upload;
    }

    /** Waits until no running node has an index entry of any of {@code elements}. */
    private void awaitEvicted(List<Element> elements) {
        cluster.waitUntil(() -> elements.reversed().stream()
                .allMatch(element -> listHolderIds(element).isEmpty()));
    }

    private List<SimulatedMachine.StorageImage> snapshotMachines() {
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        return cluster.machines.listMachines().stream()
                .map(SimulatedMachine::snapshotStorage)
                .toList();
    }

    private void restoreMachine(int nodeId, List<SimulatedMachine.StorageImage> images) {
        SimulatedMachine<?> machine = cluster.machines.getMachine(nodeId);
        machine.cutPower();
        machine.restoreStorage(images.get(nodeId));
        machine.start();
        cluster.awaitReady();
    }

    private void restoreCluster(List<SimulatedMachine.StorageImage> images) {
        for (SimulatedMachine<?> machine : cluster.machines.listMachines()) {
            machine.cutPower();
            machine.restoreStorage(images.get(machine.getNodeId()));
        }
        cluster.machines.startNodes();
        cluster.awaitReady();
    }
}
