package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.proto.CopyResultsRequest;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.proto.ReadExportRequest;
import io.stageflow.cluster.proto.ReadExportResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves this node's results to the {@link ResultImporter}s of other members. Owned by the event loop. */
final class ResultExporter {
    private static final int MAX_EXPORT_COUNT = 32;
    private static final int STEP_LENGTH = 256;

    private final DeferredContext context;
    private final EventLoop eventLoop;
    private final LocalStore store;
    private final CopyTasks tasks;
    private final Map<Long, Transfer> transfersById = new HashMap<>();

    ResultExporter(DeferredContext context, LocalStore store, CopyTasks tasks) {
        this.context = context;
        this.eventLoop = context.environment().getEventLoop();
        this.store = store;
        this.tasks = tasks;
    }

    CompletableFuture<Packet<ReadExportResponse>> readExport(ReadExportRequest request) {
        Transfer transfer = transfersById.get(request.getExportId());
        if (transfer == null && request.getChunkIndex() == 0 && transfersById.size() < MAX_EXPORT_COUNT) {
            transfer = new Transfer(request.getExportId(), request.getCopy());
            transfersById.put(request.getExportId(), transfer);
        }
        if (transfer == null) {
            throw new UnavailableException("exportId=" + request.getExportId() + " has expired or cannot start");
        }
        return transfer.readChunk(request.getChunkIndex());
    }

    private final class Transfer {
        private final long exportId;
        private final DeferredTarget target;
        private final DeferredTarget source;
        private final SequenceSet omittedSequences = new SequenceSet();
        private ResultCopier.@Nullable Export export;
        private EventLoop.@Nullable Timer expiry;
        private CompletableFuture<byte[]> chunk;
        private long chunkIndex;
        private boolean isClosed;

        Transfer(long exportId, CopyResultsRequest request) {
            this.exportId = exportId;
            this.target = request.getTarget();
            this.source = context.createTarget(request.getSourcePartitionId(), target.getLossGeneration());
            StoreSession session = store.requireCopySession(source);
            long incarnation = session.incarnation;
            SequenceSet sequences = SequenceSet.fromDeltas(request.getSequencesList());
            if (isSplit()) {
                // The store can be ahead of the replica, and both partitions use the sequences after the handover.
                long lastSequence = context.outputs().getLastSequence(source.getPartitionId());
                sequences.removeRange(lastSequence + 1, Long.MAX_VALUE);
            }
            chunk = tasks.submitPreparation(
                            () -> session.requireCopier().startExport(source.getPartitionId(), sequences))
                    .thenCompose(started -> {
                        export = started;
                        if (store.requireCopySession(source).incarnation != incarnation
                                || started.getSequences().isEmpty()) {
                            throw new UnavailableException("the store has no results for target=" + target);
                        }
                        return prepareChunks(started);
                    });
        }

        private boolean isSplit() {
            return source.getPartitionId() != target.getPartitionId();
        }

        private CompletableFuture<byte[]> prepareChunks(ResultCopier.Export started) {
            return (isSplit() ? findParentOutputs(started.getSequences().copy()) : CompletableFuture.allOf())
                    .thenCompose(_ -> tasks.submitPreparation(() -> {
                        started.prepareChunks(target.getPartitionId(), omittedSequences);
                        return started.readChunk();
                    }));
        }

        /**
         * Omits those of {@code remaining} that stay with the parent. The parent removes the others' results after the
         * handover, so the export counts only if that had not happened when it started.
         */
        private CompletableFuture<Void> findParentOutputs(SequenceSet remaining) {
            CompletableFuture<Void> result = new CompletableFuture<>();
            runStep(remaining, result);
            return result;
        }

        private void runStep(SequenceSet remaining, CompletableFuture<Void> result) {
            SequenceSet.Range first = remaining.getRange(0);
            long endSequence = Math.min(first.end(), first.start() + STEP_LENGTH);
            List<KeyedOutput> outputs =
                    context.outputs().readOutputs(target.getPartitionId(), first.start(), endSequence);
            List<KeyedOutput> received =
                    outputs.stream().filter(context.vertex()::receivesOutput).toList();
            if (isClosed
                    || !context.hasLocalGeneration(target)
                    || outputs.size() != endSequence - first.start()
                    || (!received.isEmpty()
                            && context.outputs()
                                    .lacksKey(
                                            source.getPartitionId(),
                                            received.getFirst().key()))) {
                result.completeExceptionally(
                        new UnavailableException("the local replicas cannot supply target=" + target));
                return;
            }
            SequenceSet omitted = SequenceSets.createRange(first.start(), endSequence);
            received.forEach(output -> omitted.removeRange(output.sequence(), output.sequence() + 1));
            omittedSequences.addAll(omitted);
            remaining.removeRange(first.start(), endSequence);
            if (remaining.isEmpty()) {
                result.complete(null);
            } else {
                eventLoop.schedule(0, () -> runStep(remaining, result));
            }
        }

        CompletableFuture<Packet<ReadExportResponse>> readChunk(long index) {
            ResultCopier.Export started = export;
            if (started != null && index == chunkIndex + 1 && chunk.isDone()) {
                chunkIndex = index;
                chunk = chunk.thenCompose(_ -> tasks.submitTransfer(started::readChunk));
            } else if (index != chunkIndex) {
                throw new UnavailableException("chunkIndex=" + index + " does not follow " + chunkIndex);
            }
            if (expiry != null) {
                expiry.cancel();
            }
            expiry = eventLoop.schedule(2 * CopyTasks.CALL_TIMEOUT.toNanos(), this::close);
            CompletableFuture<byte[]> requested = chunk;
            return tasks.awaitBriefly(requested)
                    .thenApply(isDone -> isDone
                            ? createResponse(requested.resultNow())
                            : Packet.of(ReadExportResponse.getDefaultInstance()))
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            close();
                        }
                    });
        }

        private Packet<ReadExportResponse> createResponse(byte[] bytes) {
            ReadExportResponse.Builder response = ReadExportResponse.newBuilder();
            if (bytes.length == 0 && export != null) {
                response.addAllSequences(export.getSequences().toDeltas());
                close();
            }
            return new Packet<>(response.build(), List.of(bytes));
        }

        private void close() {
            if (!isClosed) {
                isClosed = true;
                Futures.handleResult(context.environment(), chunk, _ -> releaseExport(), _ -> releaseExport());
            }
        }

        private void releaseExport() {
            transfersById.remove(exportId);
            if (export != null) {
                tasks.closeLater(export);
            }
        }
    }
}
