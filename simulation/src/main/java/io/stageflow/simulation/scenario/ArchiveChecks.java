package io.stageflow.simulation.scenario;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.archive.Archive;
import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.simulation.SimulatedBlobStore;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The archive of a scenario: its store, and what must hold of it once the faults have ended. */
final class ArchiveChecks {
    private static final Duration MIN_AGE = Duration.ofSeconds(2);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final double FAULT_PROBABILITY = 0.04;

    private final ScenarioCluster cluster;
    private final SimulatedBlobStore store;

    /** Precedes the start of the nodes. */
    ArchiveChecks(ScenarioCluster cluster, long seed) {
        this.cluster = cluster;
        store = new SimulatedBlobStore(cluster.simulation, seed);
        store.setFaultProbability(FAULT_PROBABILITY);
        cluster.archiveSettings = Optional.of(new ArchiveSettings(store, MIN_AGE, /* evictsRecords= */ true));
    }

    /** Checks from now on that the store has every referenced record that any node would delete. */
    void checkEvictionsRepeatedly() {
        List<Operation> evicted = listEvictedOperations().stream()
                .filter(ArchiveChecks::isReferenced)
                .toList();
        Map<MessageId, byte[]> records = evicted.isEmpty() ? Map.of() : store.decryptRecords();
        evicted.forEach(operation -> Invariant.EVICTED_RECORD_IS_ARCHIVED.check(
                cluster.simulation, records.containsKey(getMessageId(operation)), operation::toString));
        resumeIfAllWereDown();
        cluster.simulation.schedule(CHECK_INTERVAL, this::checkEvictionsRepeatedly);
    }

    /** Acts as the operator. A failed command is repeated with the next check. */
    private void resumeIfAllWereDown() {
        List<SimulatedMachine<Client>> running = cluster.listMachines().stream()
                .filter(SimulatedMachine::isRunning)
                .toList();
        if (!running.isEmpty()
                && running.stream()
                        .allMatch(machine ->
                                machine.getNode().node.findArchive().orElseThrow().getStatus().problems().stream()
                                        .anyMatch(problem -> problem.contains("archive resume")))) {
            running.forEach(machine -> Futures.handleResult(
                    machine.getProcess(),
                    CompletableFuture.completedFuture(
                                    machine.getNode().node.findArchive().orElseThrow())
                            .thenComposeAsync(
                                    Archive::resumeWrites, machine.getProcess().getEventLoop()),
                    _ -> {},
                    _ -> {}));
        }
    }

    /** Returns the evicted operations whose body is in the files of some node. */
    List<Operation> listUndeletedOperations() {
        Set<Operation> evicted = new HashSet<>(listEvictedOperations());
        return cluster.listMachines().stream()
                .flatMap(machine -> cluster.history.findBodies(machine.getDisk().readFiles("log")).stream())
                .filter(evicted::contains)
                .toList();
    }

    /** Returns the last operation unless it is evicted. No fault has interrupted it, so it is finished. */
    List<Operation> listUnevictedProbes() {
        Operation probe = cluster.history.listOperations().stream()
                .filter(operation -> operation.state == Operation.State.ACKNOWLEDGED && isReferenced(operation))
                .toList()
                .getLast();
        return listEvictedOperations().contains(probe) ? List.of() : List.of(probe);
    }

    private List<Operation> listEvictedOperations() {
        return cluster.history.listOperations().stream()
                .filter(operation -> operation.kind != Operation.Kind.RELEASE && !operation.referencesByKey.isEmpty())
                .filter(operation -> cluster.machines.listRunningNodes().stream()
                        .anyMatch(client -> client.node.getLog().isEvicted(getMessageId(operation))))
                .toList();
    }

    private static MessageId getMessageId(Operation operation) {
        return MessageId.fromReference(
                operation.referencesByKey.values().iterator().next());
    }

    private static boolean isReferenced(Operation operation) {
        return operation.kind != Operation.Kind.RELEASE
                && operation.releasingKeys.size() < operation.referencesByKey.size();
    }

    void endFaults() {
        store.setFaultProbability(0);
    }

    /** Returns the operations to which a key refers, and whose body the store alone does not yield. */
    List<Operation> listUnarchivedOperations() {
        Map<MessageId, byte[]> records = store.decryptRecords();
        return cluster.history.listOperations().stream()
                .filter(ArchiveChecks::isReferenced)
                .filter(operation -> !Arrays.equals(
                        operation.body,
                        assembleBody(
                                        records,
                                        operation
                                                .referencesByKey
                                                .values()
                                                .iterator()
                                                .next())
                                .toByteArray()))
                .toList();
    }

    /** Returns the operations to which no key refers, and whose body some index still decrypts. */
    List<Operation> listUnerasedOperations() {
        return store.decryptRecords().values().stream()
                .flatMap(record -> cluster.history.findBodies(record).stream())
                .filter(Operation::isUnreferenced)
                .toList();
    }

    /** Runs the production verification of every block, and returns its findings or its failure. */
    List<String> verifyArchive() {
        SimulatedMachine<Client> machine = cluster.drawMachine();
        List<String> problems = new ArrayList<>();
        if (!machine.isRunning()) {
            return List.of("nodeId=" + machine.getNodeId() + " is down");
        }
        NodeEnvironment environment = machine.getProcess();
        Archive archive = machine.getNode().node.findArchive().orElseThrow();
        CompletableFuture<Void> verified = CompletableFuture.completedFuture(archive)
                .thenComposeAsync(Archive::startVerification, environment.getEventLoop())
                .thenCompose(nodeIds -> Futures.runSequentially(
                        environment,
                        nodeIds,
                        nodeId -> archive.listBlocks(nodeId)
                                .thenCompose(blocks -> Futures.runSequentially(
                                        environment,
                                        blocks,
                                        block -> archive.verifyBlock(block, Archive.Repair.NONE)
                                                .thenAccept(found -> problems.addAll(found.problems()))))));
        cluster.simulation.awaitResult(verified.exceptionally(failure -> {
            problems.add(failure.toString());
            return null;
        }));
        return problems;
    }

    private static ByteString assembleBody(Map<MessageId, byte[]> records, BodyReference reference) {
        byte[] record = records.get(MessageId.fromReference(reference));
        if (record == null) {
            return ByteString.EMPTY;
        }
        RecordContent content = RecordCodec.decodeRecord(record);
        return content.chunks().stream()
                .map(chunk -> assembleBody(records, chunk))
                .reduce(ByteString.EMPTY, ByteString::concat)
                .concat(ByteString.copyFrom(content.tail()));
    }
}
