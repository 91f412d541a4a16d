package io.stageflow.simulation.scenario;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Calls one process's {@link GraphRuntime} on its event loop, and reports the results to the {@link History}. */
final class Client {
    final SimulatedProcess environment;
    final ClusterNode<Integer> node;
    private final History history;
    private final Simulation simulation;
    private final Set<Operation> pendingCommits = new LinkedHashSet<>();

    Client(SimulatedProcess environment, ClusterNode<Integer> node, History history) {
        this.environment = environment;
        this.node = node;
        this.history = history;
        this.simulation = history.getSimulation();
    }

    Set<Operation> getPendingCommits() {
        return pendingCommits;
    }

    SourceSession<Integer> openSession() {
        return node.getSource().openSession();
    }

    /** Calls {@code onUploaded} unless the request is refused or its body cannot be stored. */
    void uploadBody(SourceSession<Integer> session, Operation operation, Consumer<Upload<Integer>> onUploaded) {
        operation.nodeId = environment.getNodeId();
        if (session.admitRequest(operation.body.length, 1)
                instanceof Admission.Admitted<Integer>(Upload<Integer> upload)) {
            Futures.handleResult(
                    environment,
                    upload.writeBody(ByteBuffer.wrap(operation.body)),
                    _ -> onUploaded.accept(upload),
                    _ -> upload.abort());
        }
    }

    void commitUpload(Upload<Integer> upload, Operation operation) {
        operation.state = Operation.State.SUBMITTED;
        pendingCommits.add(operation);
        Futures.handleResult(
                environment,
                upload.commit(operation.keys, operation.id).whenComplete((_, _) -> pendingCommits.remove(operation)),
                _ -> history.onAcknowledgment(operation),
                _ -> operation.state = Operation.State.INDETERMINATE);
    }

    void attachBody(Operation operation) {
        MessageLog log = node.getLog();
        if (log.checkWritable() != null) {
            return;
        }
        operation.nodeId = environment.getNodeId();
        List<CompletableFuture<BodyReference>> chunks = new ArrayList<>();
        int offset = 0;
        for (; operation.body.length - offset > Body.CHUNK_SIZE_BYTES; offset += Body.CHUNK_SIZE_BYTES) {
            chunks.add(log.appendChunk(Arrays.copyOfRange(operation.body, offset, offset + Body.CHUNK_SIZE_BYTES)));
        }
        byte[] tail = Arrays.copyOfRange(operation.body, offset, operation.body.length);
        handleSuccess(Futures.collectResults(chunks), references -> {
            if (log.getCurrentStream() != null) {
                RecordContent content = new RecordContent(0, operation.keys, null, references, tail);
                handleSuccess(log.append(content).durable(), reference -> executeCommand(operation, reference));
            }
        });
    }

    void releaseBody(String key, Operation target) {
        Operation release =
                history.createOperation(Operation.Kind.RELEASE, List.of(key), Operation.MIN_BODY_SIZE_BYTES);
        release.target = target;
        executeCommand(release, Objects.requireNonNull(target.referencesByKey.get(key)));
    }

    void queryLength(String key) {
        int minCount = history.listAppliedOperations(key).size();
        handleSuccess(
                node.getKeyedClient().runQuery(key, new byte[0]),
                result -> history.onQueryResult(key, minCount, ListGraph.decodeInteger(result)));
    }

    /** Passes the union of the answers' coverage to {@code onCoverage}. */
    void queryDeferredStage(String key, Consumer<SequenceSet> onCoverage) {
        long lastSequence =
                history.getOutputs(key).isEmpty() ? 0 : history.getOutputs(key).lastKey();
        handleSuccess(
                node.getDeferredClient(ListGraph.DEFERRED_STAGE_NAME).runQuery(key, new byte[0], lastSequence),
                answers -> {
                    SequenceSet coverage = new SequenceSet();
                    for (DeferredStore.Answer answer : answers) {
                        history.onDeferredAnswer(key, answer.coverage(), ChecksumStore.decodeChecksums(answer.value()));
                        coverage.addAll(answer.coverage());
                    }
                    onCoverage.accept(coverage);
                });
    }

    void readBody(String key, Operation operation, Runnable onRead) {
        BodyReference reference = Objects.requireNonNull(operation.referencesByKey.get(key));
        probeReclamation(
                reference,
                () -> Invariant.I5_REFERENCED_BODY_READABLE.check(
                        simulation, operation.releasingKeys.contains(key), () -> "reclaimed " + operation));
        handleSuccess(
                node.getBodyReader()
                        .openBody(reference, Priority.INTERACTIVE)
                        .thenCompose(body -> body.readRange(0, operation.body.length + 1)),
                bytes -> {
                    Invariant.I5_REFERENCED_BODY_READABLE.check(
                            simulation, Arrays.equals(bytes, operation.body), () -> operation + " has other bytes");
                    onRead.run();
                });
    }

    /** Calls {@code onReclaimed} if the log reports that it has reclaimed {@code reference}. */
    void probeReclamation(BodyReference reference, Runnable onReclaimed) {
        var _ = node.getBodyReader().openBody(reference, Priority.INTERACTIVE).whenComplete((_, failure) -> {
            if (failure != null && Futures.unwrapFailure(failure) instanceof BodyReclaimedException) {
                onReclaimed.run();
            }
        });
    }

    private void executeCommand(Operation operation, BodyReference reference) {
        String key = operation.keys.getFirst();
        operation.nodeId = environment.getNodeId();
        operation.state = Operation.State.SUBMITTED;
        handleSuccess(
                node.getKeyedClient().executeCommand(key, ListGraph.encodeCommand(operation, reference)), result -> {
                    operation.state = Operation.State.ACKNOWLEDGED;
                    Invariant.I8_LINEARIZABLE_READS.check(
                            simulation,
                            history.listAppliedOperations(key).indexOf(operation) == ListGraph.decodeInteger(result),
                            () -> operation + " returned another index");
                });
    }

    private <T> void handleSuccess(CompletableFuture<T> future, Consumer<T> onSuccess) {
        Futures.handleResult(environment, future, onSuccess, _ -> {});
    }
}
