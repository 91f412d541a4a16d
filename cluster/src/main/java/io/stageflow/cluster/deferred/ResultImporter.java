package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.proto.CopyResultsRequest;
import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.proto.ReadExportRequest;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Adds the results of another member's {@link ResultExporter} to this node's store. Owned by the event loop. */
final class ResultImporter {
    private final DeferredContext context;
    private final LocalStore store;
    private final CopyTasks tasks;
    private final Map<DeferredTarget, CompletableFuture<?>> copiesByTarget = new HashMap<>();
    private long copiedCount;
    private long copiedBytes;

    ResultImporter(DeferredContext context, LocalStore store, CopyTasks tasks) {
        this.context = context;
        this.store = store;
        this.tasks = tasks;
        String[] labels = {"stage", context.vertex().name()};
        var metrics = context.environment().getMetrics();
        metrics.registerCounter(
                "deferred_copied_items",
                "Outputs whose results this node has copied from a store instead of computing them.",
                () -> (double) copiedCount,
                labels);
        metrics.registerCounter(
                "deferred_copied_bytes", "Bytes received for those copies.", () -> (double) copiedBytes, labels);
    }

    /** Starts the copy unless its partition has one in progress. Returns at its end, or else after some seconds. */
    CompletableFuture<CoverageStatus> copyResults(CopyResultsRequest request) {
        DeferredTarget target = request.getTarget();
        CompletableFuture<?> copy = copiesByTarget.get(target);
        if (copy == null) {
            copy = startCopy(request);
            copiesByTarget.put(target, copy);
            Futures.handleResult(
                    context.environment(),
                    copy,
                    _ -> copiesByTarget.remove(target),
                    _ -> copiesByTarget.remove(target));
        }
        return tasks.awaitBriefly(copy).thenApply(_ -> store.getStatus(target));
    }

    private CompletableFuture<?> startCopy(CopyResultsRequest request) {
        StoreSession session = store.requireCopySession(request.getTarget());
        SequenceSet missing = SequenceSets.computeDifference(
                SequenceSet.fromDeltas(request.getSequencesList()),
                session.coverage.getOrDefault(request.getTarget().getPartitionId(), new SequenceSet()));
        if (missing.isEmpty()) {
            return CompletableFuture.allOf();
        }
        ReadExportRequest first = ReadExportRequest.newBuilder()
                .setExportId(context.environment().getRandom().nextLong())
                .setCopy(request.toBuilder().clearSequences().addAllSequences(missing.toDeltas()))
                .build();
        return tasks.submitTransfer(() -> session.requireCopier().startImport())
                .thenCompose(received -> receiveChunks(first, received)
                        .thenCompose(sequences -> store.storeCopy(session, request.getTarget(), sequences, received)
                                .thenRun(() -> copiedCount += SequenceSets.countSequences(sequences)))
                        .whenComplete((_, _) -> tasks.closeLater(received)));
    }

    /** Returns the sequences of the export, after its last chunk. */
    private CompletableFuture<SequenceSet> receiveChunks(ReadExportRequest first, ResultCopier.Import received) {
        CompletableFuture<SequenceSet> result = new CompletableFuture<>();
        receiveChunk(first, received, result);
        return result;
    }

    private void receiveChunk(
            ReadExportRequest request, ResultCopier.Import received, CompletableFuture<SequenceSet> result) {
        Futures.handleResult(
                context.environment(),
                context.rpc()
                        .call(
                                request.getCopy().getSourceNodeId(),
                                DeferredMethods.READ_EXPORT,
                                Packet.of(request),
                                CopyTasks.CALL_TIMEOUT)
                        .thenCompose(reply -> {
                            store.requireCopySession(request.getCopy().getTarget());
                            return tasks.submitTransfer(() -> {
                                for (byte[] chunk : reply.attachments()) {
                                    received.writeChunk(chunk);
                                }
                                return reply;
                            });
                        }),
                reply -> {
                    if (reply.attachments().isEmpty()) {
                        receiveChunk(request, received, result);
                    } else if (reply.attachments().getFirst().length == 0) {
                        result.complete(SequenceSet.fromDeltas(reply.message().getSequencesList()));
                    } else {
                        copiedBytes += reply.attachments().getFirst().length;
                        receiveChunk(
                                request.toBuilder()
                                        .setChunkIndex(request.getChunkIndex() + 1)
                                        .build(),
                                received,
                                result);
                    }
                },
                result::completeExceptionally);
    }
}
