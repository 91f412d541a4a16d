package io.stageflow.simulation.scenario;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The operations of a scenario and the one order in which each key applies them. Each method checks the safety
 * invariants at the event that it reports.
 */
final class History {
    final ApplicationSettings application = new ApplicationSettings();

    private final Simulation simulation;
    private final List<Operation> operations = new ArrayList<>();
    private final Map<String, List<Operation>> appliedOperationsByKey = new TreeMap<>();
    private final Map<String, NavigableMap<Long, Operation>> outputsByKey = new TreeMap<>();
    private final Map<String, Integer> versionsByElement = new TreeMap<>();
    private final List<Integer> processNodeIds = new ArrayList<>();

    History(Simulation simulation) {
        this.simulation = simulation;
    }

    Simulation getSimulation() {
        return simulation;
    }

    Operation createOperation(Operation.Kind kind, List<String> keys, int bodySizeBytes) {
        operations.add(new Operation(operations.size(), kind, keys, bodySizeBytes));
        return operations.getLast();
    }

    Operation getOperation(int operationId) {
        return operations.get(operationId);
    }

    List<Operation> listOperations() {
        return operations;
    }

    List<Operation> listAppliedOperations(String key) {
        return appliedOperationsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    }

    /** Returns the operations of {@code key} by output sequence. */
    NavigableMap<Long, Operation> getOutputs(String key) {
        return outputsByKey.computeIfAbsent(key, _ -> new TreeMap<>());
    }

    void onProcessStart(int nodeId) {
        processNodeIds.add(nodeId);
    }

    /** Returns how often {@code nodeId} has started since a key first applied {@code operation}. */
    int countLaterStarts(int nodeId, Operation operation) {
        return Collections.frequency(
                processNodeIds.subList(operation.earlierProcessCount, processNodeIds.size()), nodeId);
    }

    void onSync(int nodeId, byte[] sectors) {
        findBodies(sectors).forEach(operation -> operation.durableNodeIds.set(nodeId));
    }

    /** Returns the operations whose bodies end in {@code sectors}. */
    List<Operation> findBodies(byte[] sectors) {
        List<Operation> found = new ArrayList<>();
        ByteBuffer bytes = ByteBuffer.wrap(sectors);
        for (int offset = 0; offset <= sectors.length - Operation.MIN_BODY_SIZE_BYTES; offset++) {
            if (bytes.getLong(offset) == Operation.BODY_MARKER) {
                int operationId = bytes.getInt(offset + Long.BYTES);
                if (operationId >= 0 && operationId < operations.size()) {
                    found.add(getOperation(operationId));
                }
            }
        }
        return found;
    }

    void onAcknowledgment(Operation operation) {
        Operation predecessor = operation.predecessor;
        Invariant.I2_TWO_DURABLE_COPIES_AT_ACKNOWLEDGMENT.check(
                simulation, operation.durableNodeIds.cardinality() >= 2, operation::toString);
        Invariant.I2_ACKNOWLEDGMENTS_IN_SESSION_ORDER.check(
                simulation,
                predecessor == null || predecessor.state == Operation.State.ACKNOWLEDGED,
                () -> operation + " follows " + predecessor);
        operation.state = Operation.State.ACKNOWLEDGED;
    }

    /**
     * Called whenever any replica applies {@code operation} as element {@code index} of {@code key}, also in a replay.
     */
    void onApply(String key, int index, Operation operation, BodyReference reference) {
        List<Operation> applied = listAppliedOperations(key);
        if (index != applied.size()) {
            Invariant.I11_REPLICAS_AGREE.check(
                    simulation,
                    applied.get(index).equals(operation) && reference.equals(operation.referencesByKey.get(key)),
                    () -> "key=%s index=%d has %s and %s".formatted(key, index, applied.get(index), operation));
            return;
        }
        Invariant.I3_ABORTED_REQUEST_NOT_APPLIED.check(
                simulation,
                operation.state != Operation.State.CREATED && operation.keys.contains(key),
                operation::toString);
        Invariant.I4_REFERENCED_BODY_HAD_TWO_DURABLE_COPIES.check(
                simulation,
                operation.kind == Operation.Kind.RELEASE || operation.durableNodeIds.cardinality() >= 2,
                operation::toString);
        if (operation.referencesByKey.isEmpty()) {
            operation.earlierProcessCount = processNodeIds.size();
        }
        Invariant.I6_APPLIED_AT_MOST_ONCE.check(
                simulation, operation.referencesByKey.put(key, reference) == null, () -> operation + " key=" + key);
        checkPredecessors(key, operation);
        applied.add(operation);
        if (operation.target != null) {
            operation.target.releasingKeys.add(key);
        }
    }

    /** Called with the version in effect whenever any replica computes element {@code index} of {@code key}. */
    void onStageVersion(String key, int index, int version) {
        String element = "key=" + key + " index=" + index;
        Invariant.I14_ONE_VERSION_PER_POSITION.check(
                simulation, versionsByElement.computeIfAbsent(element, _ -> version) == version, () -> element);
    }

    /** Checks a read of {@code key} that began when {@code minCount} operations were applied on some replica. */
    void onQueryResult(String key, int minCount, int count) {
        Invariant.I8_LINEARIZABLE_READS.check(
                simulation,
                count >= minCount && count <= listAppliedOperations(key).size(),
                () -> "key=%s count=%d minCount=%d".formatted(key, count, minCount));
    }

    /** Checks a deferred stage's answer, which maps output sequences to body checksums. */
    void onDeferredAnswer(String key, SequenceSet coverage, Map<Long, Integer> checksums) {
        getOutputs(key)
                .forEach((sequence, operation) -> Invariant.I12_ANSWER_COMPLETE_FOR_COVERAGE.check(
                        simulation,
                        !coverage.contains(sequence)
                                || operation.releasingKeys.contains(key)
                                || Objects.equals(checksums.get(sequence), Arrays.hashCode(operation.body))
                                || (operation.interruptedKeys.contains(key)
                                        && Objects.equals(checksums.get(sequence), ListGraph.FALLBACK_CHECKSUM)),
                        () -> "%s key=%s sequence=%d checksum=%s"
                                .formatted(operation, key, sequence, checksums.get(sequence))));
    }

    private void checkPredecessors(String key, Operation operation) {
        for (Operation earlier = operation.predecessor; earlier != null; earlier = earlier.predecessor) {
            Operation predecessor = earlier;
            Invariant invariant = predecessor.state == Operation.State.ACKNOWLEDGED
                    ? Invariant.I7_APPLIED_IN_SESSION_ORDER
                    : Invariant.I9_NO_DELIVERY_PAST_A_GAP;
            invariant.check(
                    simulation,
                    !predecessor.keys.contains(key)
                            || predecessor.referencesByKey.containsKey(key)
                            || predecessor.failedKeys.contains(key),
                    () -> operation + " precedes " + predecessor + " in key=" + key);
        }
    }
}
