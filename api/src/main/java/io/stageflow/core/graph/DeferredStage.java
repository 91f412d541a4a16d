package io.stageflow.core.graph;

import java.io.IOException;

/**
 * A stage that follows a keyed stage's output sequence from disk, at low priority. Each output is processed at least
 * once, in no particular order, on any member of its partition. A stage that is not blocking may also run on their
 * partners. An export is one lambda:
 *
 * <pre>{@code
 * graph.addDeferredStage("export", (output, body) -> {
 *     Files.write(directory.resolve(output.key() + "-" + output.sequence()), output.value());
 *     return new byte[0];
 * });
 * }</pre>
 *
 * <p>A stage whose results are queried, such as an index, also has a {@link DeferredStore}. Implementations are
 * thread-safe.
 */
public interface DeferredStage extends BatchedDeferredStage {
    /**
     * Returns the result that the stores of two members receive. An {@link IOException} or {@link UnavailableException}
     * causes a later retry. After any other exception the output takes {@link #createFallback}.
     */
    byte[] processOutput(KeyedOutput output, Body body) throws IOException;

    /**
     * Makes the side effects of this node's {@link #processOutput} calls durable. It runs after each batch, before the
     * batch counts as processed. After any exception, the batch is retried.
     */
    default void flushOutputs() throws IOException {}

    /**
     * Returns the result of an output whose body has been reclaimed, or that {@link #processOutput} cannot process. An
     * {@link UnavailableException} causes a later retry. After any other exception the output has no result.
     */
    default byte[] createFallback(KeyedOutput output) {
        return new byte[0];
    }

    @Override
    default DeferredBatch startBatch(int partitionId) {
        return new PerOutputBatch(this);
    }
}
