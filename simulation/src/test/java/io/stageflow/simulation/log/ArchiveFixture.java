package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.archive.Archive;
import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.keyed.proto.CatalogRow;
import io.stageflow.cluster.keyed.proto.CatalogUpdate;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.core.graph.Body;
import io.stageflow.simulation.SimulatedBlobStore;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;

/** Three simulated nodes that archive to a simulated store. */
abstract class ArchiveFixture {
    static final Duration MIN_AGE = Duration.ofSeconds(8);
    static final Duration ERASURE_PERIOD = Duration.ofSeconds(48);
    static final int LARGE_BODY_SIZE_BYTES = 2 * Body.CHUNK_SIZE_BYTES + 7;

    LogCluster cluster = new LogCluster(1, 3);
    SimulatedBlobStore store = new SimulatedBlobStore(cluster.simulation, 1);
    private final boolean evictsRecords;

    ArchiveFixture(boolean evictsRecords) {
        this.evictsRecords = evictsRecords;
    }

    @BeforeEach
    void enableArchive() {
        cluster.archiveSettings = Optional.of(createSettings(store));
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(ERASURE_PERIOD));
        cluster.machines.listMachines().forEach(this::restartMachine);
        cluster.waitUntil(() -> cluster.machines.listRunningNodes().stream()
                .allMatch(node -> node.getMembership().getMap().hasArchive()));
    }

    ArchiveSettings createSettings(SimulatedBlobStore usedStore) {
        return new ArchiveSettings(usedStore, MIN_AGE, evictsRecords);
    }

    Optional<Throwable> findTakeoverFailure(boolean allowsEmptyStore) {
        return cluster.findFailure(node -> node.findArchive().orElseThrow().takeOverStore(allowsEmptyStore));
    }

    Optional<Throwable> findResumeFailure() {
        return cluster.findFailure(node -> node.findArchive().orElseThrow().resumeWrites());
    }

    /** Counts the later requests for the objects of blocks. */
    AtomicInteger countBlockRequests() {
        AtomicInteger requestCount = new AtomicInteger();
        store.setRequestListener(name -> requestCount.addAndGet(name.contains("/owner/") ? 0 : 1));
        return requestCount;
    }

    void restartAsCopies() {
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        cluster.machines.startNodes();
        cluster.initialMap
                .nodes()
                .keySet()
                .forEach(nodeId ->
                        cluster.machines.getNode(nodeId).getKeyedClient().setCopyEpochMicros(1 + nodeId));
        cluster.awaitReady();
    }

    Optional<Throwable> findVerificationFailure() {
        return cluster.findFailure(node -> node.findArchive().orElseThrow().startVerification());
    }

    List<String> listMarkers() {
        return listObjects("").stream().filter(name -> name.contains("/owner/")).toList();
    }

    List<Integer> listHolderIds(Element element) {
        MessageId messageId = MessageId.fromReference(element.reference());
        return cluster.initialMap.nodes().keySet().stream()
                .filter(nodeId -> cluster.machines.getMachine(nodeId).isRunning())
                .filter(nodeId -> !cluster.simulation
                        .awaitResult(
                                cluster.startCall(nodeId, node -> node.getLog().findLocalCopies(messageId)))
                        .isEmpty())
                .toList();
    }

    /** Gives a row an earlier value, as the loss of two members of its partition would. */
    void rollBackRow(String key, ByteString oldValue) {
        CatalogUpdate rollback = CatalogUpdate.newBuilder()
                .setKey(key)
                .setExpectedValue(readCatalogRow(key).getValue())
                .setNewValue(oldValue)
                .build();
        assertThat(cluster.runCall(node -> node.getKeyedClient().updateCatalogRow(rollback))
                        .getValue())
                .isEqualTo(oldValue)
                .isNotEqualTo(rollback.getExpectedValue());
    }

    CatalogRow readCatalogRow(String key) {
        return cluster.runCall(node -> node.getKeyedClient().readCatalogRow(key, false, Duration.ofSeconds(5)));
    }

    /** Returns all elements of {@code key}. */
    List<Element> sendRequests(String key, int requestCount, int sizeBytes) {
        int elementCount = cluster.queryKey(key).elements().size() + requestCount;
        cluster.sendRequests(0, List.of(key), requestCount, sizeBytes);
        return cluster.awaitElements(key, elementCount);
    }

    static List<MessageId> listMessageIds(List<Element> elements) {
        return elements.stream()
                .map(element -> MessageId.fromReference(element.reference()))
                .toList();
    }

    void awaitArchived(List<Element> elements) {
        cluster.waitUntil(() -> store.decryptRecords().keySet().containsAll(listMessageIds(elements)));
        // An index is in the store before it is committed.
        cluster.simulation.advanceTime(MIN_AGE);
    }

    /** Cuts the power of node 0, which archives its own stream, before that request for an object of a block. */
    AtomicBoolean crashBeforeBlockRequest(int requestNumber) {
        AtomicInteger remainingCount = new AtomicInteger(requestNumber);
        AtomicBoolean hasCrashed = new AtomicBoolean();
        store.setRequestListener(name -> {
            if (name.chars().filter(character -> character == '/').count() == 4
                    && remainingCount.decrementAndGet() == 0) {
                hasCrashed.set(true);
                cluster.machines.getMachine(0).cutPower();
                cluster.simulation.schedule(Duration.ofSeconds(1), cluster.machines.getMachine(0)::start);
                throw new IllegalStateException("the process has ended");
            }
        });
        return hasCrashed;
    }

    void destroyNodeCopies() {
        for (SimulatedMachine<?> machine : cluster.machines.listMachines()) {
            machine.kill();
            machine.getDisk().listFiles("log").forEach(name -> machine.getDisk().destroyFile("log/" + name));
        }
        cluster.machines.startNodes();
        cluster.awaitReady();
        assertThat(findResumeFailure()).isEmpty();
    }

    /** A second call for a damaged object restores it. */
    void damageObject(String name, boolean isMissing) {
        if (isMissing) {
            store.removeBlob(name);
        } else {
            Objects.requireNonNull(store.getContents().get(name))[100] ^= 1;
        }
    }

    Throwable findReadFailure(Element element) {
        return cluster.findFailure(node -> LogCluster.readBody(node, element)).orElseThrow();
    }

    List<String> listObjects(String suffix) {
        return store.getContents().keySet().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }

    int countPacks() {
        return listObjects(".pack").size();
    }

    /** Returns the result of each block of node 0. */
    List<Archive.Verification> verifyArchive(boolean isRepair) {
        return verifyArchive(isRepair ? Archive.Repair.FROM_COPIES : Archive.Repair.NONE);
    }

    List<Archive.Verification> verifyArchive(Archive.Repair repair) {
        return cluster.runCall(node -> node.findArchive().orElseThrow().listBlocks(0)).stream()
                .map(block ->
                        cluster.runCall(node -> node.findArchive().orElseThrow().verifyBlock(block, repair)))
                .toList();
    }

    void restartMachine(SimulatedMachine<?> machine) {
        machine.kill();
        machine.start();
        cluster.awaitReady();
    }
}
