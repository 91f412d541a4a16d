package io.stageflow.core.testing;

import io.stageflow.core.graph.BatchedDeferredStage;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A deferred stage of an {@link InMemoryRuntime}. Its backlog grows until the test calls {@link #processBacklog}.
 * Thread-safe.
 */
public final class InMemoryDeferredStage implements DeferredClient, Closeable {
    private static final int PARTITION_ID = 0;

    private final BatchedDeferredStage stage;
    private final Supplier<List<KeyedOutput>> outputs;
    private final BodyReader bodyReader;
    private @Nullable DeferredStore store;
    private int processedCount;

    public InMemoryDeferredStage(
            BatchedDeferredStage stage, Supplier<List<KeyedOutput>> outputs, BodyReader bodyReader) {
        this.stage = stage;
        this.outputs = outputs;
        this.bodyReader = bodyReader;
    }

    /** Processes the outputs that were emitted since the previous call. */
    public synchronized void processBacklog() throws IOException {
        if (store == null) {
            store = stage.openStore();
        }
        for (KeyedOutput output : outputs.get().stream().skip(processedCount).toList()) {
            long retractedSequence = stage.findRetractedSequence(output);
            DeferredBatch batch = stage.startBatch(PARTITION_ID);
            if (retractedSequence == 0) {
                Body body = bodyReader
                        .openPrefix(output.body(), stage.findPrefixSizeBytes(output), Priority.DEFERRED)
                        .join();
                batch.addOutput(output, body);
            }
            List<DeferredStore.Result> results = batch.finishBatch();
            if (store != null) {
                store.addResults(
                        PARTITION_ID, new SequenceSet.Range(output.sequence(), output.sequence() + 1), results);
                store.removeResults(
                        PARTITION_ID,
                        retractedSequence == 0
                                ? List.of()
                                : List.of(new DeferredStore.Retraction(retractedSequence, output.key())));
            }
            processedCount++;
        }
    }

    public synchronized void commitStore() throws IOException {
        if (store != null) {
            store.commit();
        }
    }

    @Override
    public synchronized CompletableFuture<List<DeferredStore.Answer>> runQuery(
            String key, byte[] query, long lastSequence) {
        try {
            if (store == null) {
                return CompletableFuture.completedFuture(List.of());
            }
            DeferredStore.Answer answer = store.runQuery(PARTITION_ID, key, query);
            return CompletableFuture.completedFuture(List.of(new DeferredStore.Answer(
                    answer.coverage(), answer.value(), new DeferredStore.Partition(PARTITION_ID, 0))));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public synchronized void storeEarlyResults(
            DeferredStore.Partition partition, SequenceSet sequences, List<DeferredStore.Result> results) {
        Objects.requireNonNull(store).addEarlyResults(PARTITION_ID, sequences, results);
    }

    @Override
    public synchronized CompletableFuture<Void> rebuildLocalStore() {
        try {
            if (store != null) {
                store.removePartition(PARTITION_ID);
            }
            processedCount = 0;
            return CompletableFuture.allOf();
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (store != null) {
            store.close();
        }
    }
}
