package io.stageflow.simulation.scenario;

import io.stageflow.cluster.graph.proto.StageAttempt;
import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.simulation.ProcessTerminatedError;
import io.stageflow.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The graph of one simulated process. A stateless stage computes the checksum of a request's body, the keyed stage
 * appends the request to the list of each of its keys, and a deferred stage computes the checksum again from the stored
 * body.
 *
 * <p>A replica stores only the length of each list, and reports every element to the {@link History}.
 */
final class ListGraph implements StatelessStage<Integer, ListGraph.Item>, KeyedStage<ListGraph.Item>, DeferredStage {
    static final String DEFERRED_STAGE_NAME = "verify";
    static final int FALLBACK_CHECKSUM = 0;

    private static final int FATAL_ATTEMPT_COUNT = 3;
    private static final long STAGE_CPU_NANOS = 200_000;
    private static final byte[] LENGTH_KEY = {0};

    record Item(int operationId, int checksum) {
        byte[] encode() {
            return ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(operationId)
                    .putInt(checksum)
                    .array();
        }

        static Item decode(byte[] bytes) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            return new Item(buffer.getInt(), buffer.getInt());
        }
    }

    private final NodeEnvironment environment;
    private final History history;
    private final ChecksumStore store;
    private final int version;

    private ListGraph(NodeEnvironment environment, History history, ChecksumStore store) {
        this.environment = environment;
        this.history = history;
        this.store = store;
        this.version = history.application.installedVersion;
    }

    static Graph<Integer> createGraph(NodeEnvironment environment, History history, ChecksumStore store) {
        history.onProcessStart(environment.getNodeId());
        ListGraph stages = new ListGraph(environment, history, store);
        return Graph.fromSource("submit", Codec.of(ListGraph::encodeInteger, ListGraph::decodeInteger))
                .addStatelessStage("checksum", stages, Codec.of(Item::encode, Item::decode))
                .addKeyedStage("append", stages)
                .addDeferredStage(DEFERRED_STAGE_NAME, stages);
    }

    static byte[] encodeCommand(Operation operation, BodyReference reference) {
        return ByteBuffer.allocate(Integer.BYTES + reference.encoded().length)
                .putInt(operation.id)
                .put(reference.encoded())
                .array();
    }

    static int decodeInteger(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getInt();
    }

    @Override
    public Item processItem(Integer operationId, Body body) {
        Operation operation = history.getOperation(operationId);
        if (operation.kind == Operation.Kind.FAILING_REQUEST) {
            throw new IllegalArgumentException("operationId=" + operationId + " always fails");
        }
        return new Item(operationId, computeChecksum(operation, body));
    }

    @Override
    public Item createFallback(Integer operationId) {
        return new Item(operationId, FALLBACK_CHECKSUM);
    }

    @Override
    public boolean isBlocking() {
        return false;
    }

    @Override
    public boolean needsReleasedBodies() {
        return history.application.needsReleasedBodies;
    }

    @Override
    public int getVersion() {
        return version;
    }

    @Override
    public int getOldestVersion() {
        return 1;
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    @Override
    public void applyItem(KeyedState state, Item item, BodyReference reference) {
        Operation operation = history.getOperation(item.operationId());
        Invariant.STAGE_OUTPUT_CORRECT.check(
                history.getSimulation(),
                item.checksum() == FALLBACK_CHECKSUM || item.checksum() == Arrays.hashCode(operation.body),
                operation::toString);
        if (history.application.hasThrowingItems && state.getStageVersion() == 1 && operation.id % 8 == 0) {
            // The other checks fail if any of these changes survives the exception.
            state.put(LENGTH_KEY, encodeInteger(0));
            state.emitOutput(encodeInteger(operation.id), reference);
            state.releaseBody(reference);
            operation.failedKeys.add(state.getKey());
            throw new ArithmeticException("version=1 cannot apply operationId=" + operation.id);
        }
        appendOperation(state, operation, reference);
    }

    @Override
    public byte[] applyCommand(KeyedState state, byte[] command) {
        BodyReference reference = new BodyReference(Arrays.copyOfRange(command, Integer.BYTES, command.length));
        return encodeInteger(appendOperation(state, history.getOperation(decodeInteger(command)), reference));
    }

    @Override
    public byte[] runQuery(KeyedView state, byte[] query) {
        return Objects.requireNonNullElse(state.get(LENGTH_KEY), encodeInteger(0));
    }

    @Override
    public byte[] processOutput(KeyedOutput output, Body body) {
        Operation operation = history.getOperation(decodeInteger(output.value()));
        operation.processedKeys.add(output.key());
        return encodeInteger(computeChecksum(operation, body));
    }

    @Override
    public byte[] createFallback(KeyedOutput output) {
        Operation operation = history.getOperation(decodeInteger(output.value()));
        boolean needsResult = !operation.releasingKeys.contains(output.key())
                || (needsReleasedBodies() && !operation.processedKeys.contains(output.key()));
        if (needsResult && hasDiedInThreeAttempts(operation, output.sequence())) {
            operation.interruptedKeys.add(output.key());
            return encodeInteger(FALLBACK_CHECKSUM);
        }
        Invariant.I5_BODY_STAYS_UNTIL_PROCESSED.check(
                history.getSimulation(),
                !needsReleasedBodies() || operation.processedKeys.contains(output.key()),
                operation::toString);
        return new byte[0];
    }

    /** The only cause for which an output with a body may take the fallback. One attempt must have run alone. */
    private boolean hasDiedInThreeAttempts(Operation operation, long sequence) {
        if (history.countLaterStarts(environment.getNodeId(), operation) < FATAL_ATTEMPT_COUNT) {
            return false;
        }
        try {
            return AttemptJournal.readInterruptedAttempts(environment.getDisk()).stream()
                    .filter(attempt -> attempt.getStartSequence() <= sequence && sequence < attempt.getEndSequence())
                    .filter(attempt -> attempt.getScope().startsWith("deferred " + DEFERRED_STAGE_NAME + " "))
                    .collect(Collectors.groupingBy(StageAttempt::getScope))
                    .values()
                    .stream()
                    .anyMatch(attempts -> attempts.size() >= FATAL_ATTEMPT_COUNT
                            && attempts.stream().anyMatch(StageAttempt::getIsIsolated));
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public DeferredStore openStore() {
        return store;
    }

    /** Returns the index of {@code operation} in the key's list. */
    private int appendOperation(KeyedState state, Operation operation, BodyReference reference) {
        // A real process would have ended at its halt. This one finishes its task on a store that was rolled back.
        if (!((SimulatedProcess) environment).isAlive()) {
            throw new ProcessTerminatedError();
        }
        Invariant.I8_LOSS_GENERATION_UNCHANGED.check(
                history.getSimulation(), state.getLossGeneration() == 0, () -> "key=" + state.getKey());
        int index = decodeInteger(runQuery(state, new byte[0]));
        state.put(LENGTH_KEY, encodeInteger(index + 1));
        history.onStageVersion(state.getKey(), index, state.getStageVersion());
        history.onApply(state.getKey(), index, operation, reference);
        if (operation.kind == Operation.Kind.RELEASE) {
            state.releaseBody(reference);
        } else {
            history.getOutputs(state.getKey()).put(state.emitOutput(encodeInteger(operation.id), reference), operation);
        }
        return index;
    }

    /**
     * A simulated task cannot block on the network, so of a body that is not in memory only the size is verified here.
     */
    private int computeChecksum(Operation operation, Body body) {
        SimulatedProcess.consumeCpu(environment, STAGE_CPU_NANOS);
        byte[] bytes = body.getBytesIfInMemory();
        return Arrays.hashCode(bytes != null ? bytes : Arrays.copyOf(operation.body, (int) body.getSizeBytes()));
    }

    private static byte[] encodeInteger(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }
}
